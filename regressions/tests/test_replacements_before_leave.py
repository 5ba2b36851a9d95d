"""A `leave` discards no deletion of a replaced blob."""

import time

from harness.cluster import Cluster
from harness.deletions import send_blob
from harness.devices import Session, create_group, decode_blobs, sync_devices
from harness.processes import SETUP_TIMEOUT_S, require, require_condition

TIMEOUT_OPTION = f"--timeout={SETUP_TIMEOUT_S}s"
DELETION_ACK_TIMEOUT_S = 16


def test_leave_signs_the_batched_replacements(root, has_trigger):
    phone, tablet = devices = create_group(Cluster(root).start_all(), "phone tablet")
    blob_id = send_blob(phone, b"version 1", "--retain")
    send_blob(phone, b"version 2", "--retain", "--replaces", blob_id)
    sync_devices(devices, 2)

    with Session(tablet):
        if not has_trigger:
            phone.run_command("handover", TIMEOUT_OPTION)
        start_time = time.monotonic()
        result = phone.run_command("leave", TIMEOUT_OPTION, check=False)
        if result.returncode != 0 and time.monotonic() - start_time >= DELETION_ACK_TIMEOUT_S:
            # On a slow machine, the tablet's acknowledgment can miss that timeout.
            with Session(phone):
                require_condition(lambda: phone.get_status()["exclusive"] == 0, "exclusive > 0")
            result = phone.run_command("leave", TIMEOUT_OPTION, check=False)

    blobs = decode_blobs(tablet.receive_synced_inbox())
    require(b"version 2" in blobs, "the tablet lacks the replacement")
    assert result.returncode == 0, result.stderr
    assert b"version 1" not in blobs


def test_forced_leave_sends_the_batched_replacements(root, has_trigger):
    """Bug 81.1. The tablet is dormant."""
    phone, tablet = devices = create_group(Cluster(root).start_all(), "phone tablet")
    blob_id = send_blob(phone, b"version 1", "--retain")
    sync_devices(devices, 2)
    send_blob(phone, b"version 2", "--retain", "--replaces", blob_id)
    if not has_trigger:
        phone.run_command("delete")

    phone.run_command("leave", "--force", TIMEOUT_OPTION)

    assert decode_blobs(tablet.receive_synced_inbox()) == [b"version 2"]
