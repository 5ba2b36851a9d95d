"""The last holder must deposit a refused copy again after it has released the whole copy."""

import os
import time

from harness.cluster import Cluster
from harness.devices import Session, create_group, decode_blobs, select_events
from harness.processes import MIB, require_condition


def test_last_holder_deposits_a_refused_copy_that_it_has_released(root, has_trigger):
    cluster = Cluster(root, options=["--mailbox-quota", "512KiB"]).start_all()
    phone, tablet, desktop, laptop = create_group(cluster, "phone tablet desktop laptop", "10s")
    # The partial blob of a destroyed desktop fills the mailbox of the dormant laptop.
    desktop_session = Session(desktop)
    desktop_session.send_blob(os.urandom(MIB))
    require_condition(
        lambda: len({e["recipient"] for e in desktop_session.list_events("refused")}) == 3,
        "the relay has not refused every copy",
    )
    desktop_session.kill_process()
    blob = os.urandom(40_000)
    with Session(tablet) as tablet_session:
        tablet_session.require_event("synced")
        with Session(phone) as session:
            # The blob may stay queued, until the roster change gives the laptop an empty mailbox.
            session.wait_for_event("sent", 15, key=session.send_blob(blob))
            if not has_trigger:
                # The next custody plan raises the released watermark.
                time.sleep(8)

    # The phone is the last holder, and stays online for 2.5 times `release_after`.
    tablet.run_command("leave")
    phone.remove_device(desktop.get_id(), "--force")
    with Session(phone):
        require_condition(lambda: not phone.get_status()["outbox"]["queued"], "the blob is queued")
        time.sleep(60)
    laptop.remove_device(phone.get_id(), "--force")

    inbox = laptop.receive_inbox(60)[1]
    assert len(decode_blobs(inbox)) == 1, select_events(inbox, "lost")
    assert decode_blobs(inbox) == [blob]


def test_last_holder_deposits_a_copy_whose_prefix_it_has_released(root, has_trigger):
    cluster = Cluster(root, options=["--mailbox-quota", "512KiB"]).start_all()
    phone, tablet, desktop, laptop = create_group(cluster, "phone tablet desktop laptop", "20s")
    # The blob of an offline desktop takes 60% of the quota of the dormant laptop.
    blobs = [os.urandom(300_000), os.urandom(250_000)]
    desktop.run_command("send", data=blobs[0])
    with Session(tablet) as tablet_session:
        tablet_session.require_event("synced")
        with Session(phone) as session:
            session.require_event("sent", key=session.send_blob(blobs[1]))
            if not has_trigger:
                # The next custody plan raises the released watermark.
                time.sleep(45)

    # The phone is the last holder, and stays online for longer than `release_after`.
    tablet.run_command("leave")
    with Session(phone):
        time.sleep(60)
    for device in (phone, desktop):
        laptop.remove_device(device.get_id(), "--force")

    inbox = laptop.receive_inbox(60)[1]
    assert select_events(inbox, "lost") == []
    assert sorted(decode_blobs(inbox)) == sorted(blobs)
