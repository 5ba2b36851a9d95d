"""A restored backup erases the blobs that were deleted after it was made."""

import shutil

from harness.cluster import Cluster
from harness.deletions import list_deleted_ids, request_deletion, send_blob
from harness.devices import (
    Session,
    create_group,
    create_notes,
    decode_blobs,
    select_events,
    sync_devices,
)
from harness.faults import SlowLink
from harness.processes import SETUP_TIMEOUT_S, require, require_condition, wait_until

TIMEOUT_OPTION = f"--timeout={SETUP_TIMEOUT_S}s"


def test_restored_device_gets_the_deletions_that_its_peer_has_pruned(root, has_trigger, timeout_s):
    phone, tablet = devices = create_group(Cluster(root).start_all(), "phone tablet")
    phone.send_blobs(create_notes(6000))
    ids = [event["id"] for event in tablet.receive_synced_inbox()]
    backup = tablet.copy_directory("backup")
    with Session(phone) as session:
        request_deletion(session, ids)
        require_condition(lambda: len(list_deleted_ids(session)) == len(ids), "none is signed")
    send_blob(phone, b"later")
    sync_devices(devices, 3)
    for device in devices:
        device.prune_inbox()

    # The tablet is destroyed, and its backup joins.
    backup.receive_inbox(1)
    phone.remove_device(tablet.get_id(), "--force")
    if not has_trigger:
        # The whole answer is then in the mailbox before the backup connects.
        for device in [backup, phone] * 3:
            device.receive_inbox(3)
    session = Session(backup, f"--proxy={SlowLink(20_000, 0.05).url}")
    require_condition(session.get_sync_state, "the backup has not drained its mailbox")
    Session(phone)
    session.require_event("synced")

    wait_until(lambda: len(list_deleted_ids(session)) == len(ids), timeout_s)
    assert len(decode_blobs(backup.receive_synced_inbox())) == 0


def test_backup_erases_a_deleted_blob_after_its_peer_was_replaced(root, has_trigger, timeout_s):
    """The tablet breaks, the phone is replaced without force, and the tablet is restored."""
    phone, tablet = create_group(Cluster(root).start_all(), "phone tablet")
    tablet_id = tablet.get_id()
    send_blob(phone, b"kept")
    deleted_id = send_blob(phone, b"deleted")
    tablet.receive_synced_inbox()
    backup = tablet.copy_directory("backup")

    phone.run_command("delete", TIMEOUT_OPTION, deleted_id)
    send_blob(phone, b"later")
    with Session(phone), Session(tablet):
        require_condition(lambda: phone.get_status()["outbox"]["sent"] == 0, "no acknowledgment")
    phone.prune_inbox()
    shutil.rmtree(tablet.directory)

    peer = phone
    if has_trigger:
        peer = phone.add_device("new-phone")
        with Session(peer):
            phone.run_command("handover", TIMEOUT_OPTION, "--to", peer.get_id())
            phone.run_command("leave", TIMEOUT_OPTION)

    with Session(peer):
        sync_devices([backup])
        backup.remove_device(tablet_id, "--force")
        with Session(backup) as session:
            session.require_event("synced")
            require(b"kept" in session.list_blobs(), "the backup lacks its inbox")
            has_deletion = wait_until(lambda: session.list_events("deletion"), timeout_s / 3)
        is_synced, inbox = backup.receive_inbox()

    require(is_synced, "the backup is not synced")
    assert has_deletion and b"deleted" not in decode_blobs(inbox), (
        decode_blobs(inbox),
        select_events(inbox, "lost"),
    )
