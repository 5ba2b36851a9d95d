"""A new device gets the blobs of connected members while its adder is dormant."""

import subprocess
import time

from harness.cluster import Cluster
from harness.deletions import send_blob
from harness.devices import Device, Session, create_group, sync_devices
from harness.faults import SlowLink
from harness.processes import SETUP_TIMEOUT_S, require, require_condition, wait_until

BYTES_PER_S = 40_000
"""The link forwards 2,000 bytes at a time, which bounds the excess over `max_bytes`."""
SLOT_BYTES = 16_384
SINGLE_CLAIM_BYTES = 30_000
"""A connection with this limit carries one claim of a slot, but not a second."""


def test_new_device_gets_blobs_after_an_interrupted_add(root, has_trigger, timeout_s):
    """The group has never deleted a blob. The tablet stays connected."""
    cluster = Cluster(root).start_all()
    phone, tablet = devices = create_group(cluster, "phone tablet")
    send_blob(tablet, b"earlier")
    sync_devices(devices)
    new_device = Device(cluster, "new", phone.options)
    link = SlowLink(round_trip_s=3)
    options = [f"--proxy={link.url}", f"--timeout={SETUP_TIMEOUT_S}s"]
    command = phone.build_command("add", *options, new_device.create_identity("link"))

    with Session(tablet) as tablet_session:
        adder = subprocess.Popen(command)
        if has_trigger:
            require_condition(lambda: len(tablet.get_status()["members"]) == 3, "no roster change")
            adder.kill()
        require((adder.wait() != 0) == has_trigger, f"`add` has exit_code={adder.returncode}")
        with Session(new_device) as session:
            require_condition(session.get_sync_state, "the new device has not joined")
            tablet_session.send_blob(b"later")
            wait_until(lambda: len(session.list_blobs()) == 2, timeout_s)

    assert session.list_blobs() == [b"earlier", b"later"], session.events[-1:]


def test_new_device_reads_no_blob_whose_deletion_follows_the_reservation(root, has_trigger):
    """The dormant tablet keeps the blob. In the control, the deletion precedes the reservation."""
    cluster = Cluster(root).start_all()
    names = "phone tablet laptop desktop"
    phone, tablet, laptop, desktop = devices = create_group(cluster, names, release_after="2s")
    blob_id = send_blob(tablet, b"deleted")
    sync_devices(devices, 3)
    new_device = Device(cluster, "new", phone.options)
    code = new_device.create_identity("link")

    def interrupt_addition():
        """Returns whether the only connection has lasted until the claim of the entry."""
        link = SlowLink(BYTES_PER_S, max_bytes=SINGLE_CLAIM_BYTES, max_connection_count=1)
        options = [f"--proxy={link.url}", f"--timeout={SETUP_TIMEOUT_S}s"]
        adder = subprocess.Popen(phone.build_command("add", *options, code))
        is_reserved = wait_until(lambda: link.uploaded_bytes >= SINGLE_CLAIM_BYTES, 40)
        adder.kill()
        adder.wait()
        return is_reserved

    if has_trigger:
        require_condition(interrupt_addition, "no reservation")
    laptop.run_command("delete", f"--timeout={SETUP_TIMEOUT_S}s", blob_id)
    session = Session(phone, f"--proxy={SlowLink(BYTES_PER_S, max_bytes=SLOT_BYTES // 2).url}")
    session.require_event("deletion")
    session.kill_process()
    if not has_trigger:
        require_condition(interrupt_addition, "no reservation")
    with Session(laptop), Session(desktop):
        # The holders evict the tablet's copy. Without that, the tablet only erases the blob earlier.
        time.sleep(15)
        require(len(laptop.get_status()["members"]) == 4, "the roster entry precedes the deletion")
        session = Session(phone, f"--proxy={SlowLink(round_trip_s=2).url}")
        require_condition(lambda: len(laptop.get_status()["members"]) == 5, "no roster change")
        session.kill_process()

    with Session(tablet), Session(new_device) as new_session:
        require_condition(new_session.get_sync_state, "the new device has not joined")
        wait_until(new_session.list_blobs, 20)
        with Session(phone):
            new_session.require_event("synced")

    assert new_session.list_blobs() == []
