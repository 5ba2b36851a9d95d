"""A device that is added after a deletion does not get the deleted blob."""

import time

from harness.cluster import Cluster
from harness.deletions import send_blob
from harness.devices import Session, create_group, select_events, sync_devices
from harness.processes import require, require_condition, wait_until

DELETED_NOTE = b"the deleted note"
KEPT_NOTE = b"a kept note"


def send_notes(sender, devices):
    """Returns the ID of `DELETED_NOTE`, once all of `devices` have both notes."""
    sender.send_blobs([DELETED_NOTE, KEPT_NOTE])
    sync_devices(devices, 2)
    return select_events(devices[0].receive_synced_inbox(), "blob", seq=1)[0]["id"]


def receive_history(new_device, outdated_device, deleter):
    """Returns the blobs that the app of `new_device` gets. `deleter` connects last."""
    with Session(outdated_device) as outdated_session, Session(new_device) as session:
        require_condition(outdated_session.get_sync_state, "the mailbox is not drained")
        wait_until(session.list_blobs, 20)
        with Session(deleter):
            session.require_event("deletion")
            session.require_event("synced")
    require(KEPT_NOTE in session.list_blobs(), f"{new_device.name} has no history")
    return session.list_blobs()


def test_new_device_gets_no_deleted_blob_from_a_dormant_member(root, has_trigger):
    cluster = Cluster(root).start_all()
    # The trigger is the eviction of the deletion from the mailbox of the dormant laptop.
    release_after = "2s" if has_trigger else "7d"
    phone, tablet, laptop = create_group(cluster, "phone tablet laptop", release_after)
    phone.run_command("delete", send_notes(laptop, [phone, tablet, laptop]))
    with Session(phone), Session(tablet) as tablet_session:
        tablet_session.require_event("deletion")
        # The tablet acknowledges within 8 s, and the phone releases within 2 `release_after`.
        time.sleep(25)

    desktop = phone.add_device("desktop")

    assert DELETED_NOTE not in receive_history(desktop, laptop, phone)


def test_new_device_gets_no_deleted_blob_from_a_restored_backup(root, has_trigger):
    cluster = Cluster(root).start_all()
    phone, tablet, laptop = create_group(cluster, "phone tablet laptop")
    blob_id = send_notes(laptop, [phone, tablet, laptop])
    backup = laptop.copy_directory("backup")
    phone.run_command("delete", blob_id)
    sync_devices([tablet, laptop, phone], 2)

    desktop = phone.add_device("desktop")

    assert DELETED_NOTE not in receive_history(desktop, backup if has_trigger else laptop, phone)


def test_device_that_is_added_after_a_deletion_does_not_get_the_blob(root, has_trigger):
    cluster = Cluster(root).start_all()
    release_after = "2s" if has_trigger else "7d"
    phone, tablet, laptop = create_group(cluster, "phone tablet laptop", release_after)
    secret_id = send_blob(laptop, b"secret")
    sync_devices([phone, tablet])
    phone.run_command("delete", secret_id)
    send_blob(phone, bytes(100_000))
    require_condition(lambda: cluster.get_metric("node-0", "cells") >= 200, "no copies are stored")
    with Session(phone), Session(tablet):
        require_condition(
            lambda: not has_trigger or cluster.get_metric("node-0", "cells") < 50,
            "the laptop's copies are not evicted",
        )

    new_device = phone.add_device("new")
    with Session(laptop), Session(new_device) as session:
        wait_until(lambda: b"secret" in session.list_blobs(), 20)
        with Session(phone):
            session.require_event("deletion")

    assert b"secret" not in session.list_blobs()
