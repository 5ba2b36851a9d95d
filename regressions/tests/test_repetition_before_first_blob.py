"""An app that reads after a deletion has arrived gets no repetition of the deleted blob."""

import pytest
from harness.cluster import Cluster
from harness.deletions import prune_devices, send_blob
from harness.devices import Session, create_group, decode_blobs, select_events, sync_devices
from harness.processes import require_condition


def test_repetition_that_overtakes_the_first_blob_is_not_shown(root, has_trigger):
    """Bug 55.2. The trigger is that the tablet applies the repetition before the first blob."""
    cluster = Cluster(root).start_all()
    phone, tablet = create_group(cluster, "phone tablet")
    backup = phone.copy_directory("backup")
    # This blob makes the backup take a new ID.
    send_blob(phone, b"earlier")
    with Session(tablet):
        backup.receive_synced_inbox()
    cluster.stop_processes(*cluster.gateways)
    with Session(phone) as session:
        key = session.send_blob(b"message")
        session.require_event("queued", key=key)
    first_id = session.list_events("queued", key=key)[0]["id"]
    cluster.start_processes(*cluster.gateways)
    cluster.wait_until_healthy()
    for sender in (backup, phone) if has_trigger else (phone, backup):
        send_blob(sender, b"message", f"--key={key}")
        tablet.receive_synced_inbox()

    phone.run_command("delete", first_id)
    sync_devices([phone, tablet])

    require_condition(
        lambda: select_events(tablet.receive_synced_inbox(), "deletion"), "no deletion arrives"
    )
    inbox = tablet.receive_synced_inbox()
    assert decode_blobs(inbox) == [b"earlier"]
    # An app that has read the repetition as a blob learns of it too.
    repetition_ids = [event["id"] for event in select_events(inbox, "duplicate")]
    late_ids = [event["id"] for event in select_events(inbox, "late_duplicate")]
    assert late_ids == (repetition_ids if has_trigger else [])


@pytest.mark.parametrize("is_pruned", [False, True])
def test_deletion_of_a_repetition_with_an_alias_ends_the_first_blob(
    root, has_trigger, third_release, is_pruned
):
    """The trigger is that the backup of 0.3.0 sends before its first sync."""
    cluster = Cluster(root, program=third_release).start_all()
    phone, tablet = devices = create_group(cluster, "phone tablet")
    backup = phone.copy_directory("backup")
    cluster.upgrade_program()
    sync_devices(devices, 2)
    send_blob(phone, b"message", "--key=1", "--retain")
    if not has_trigger:
        sync_devices([backup, tablet], 3)
    # Its upload waits for a member's answer.
    with Session(tablet):
        repetition_id = send_blob(backup, b"message", "--key=1")
    if is_pruned:
        sync_devices([backup, phone, tablet], 3)
        prune_devices([backup, phone, tablet])

    backup.run_command("delete", repetition_id)
    sync_devices([backup, phone, tablet], 2)
    laptop = tablet.add_device("laptop")

    with Session(tablet):
        assert decode_blobs(laptop.receive_synced_inbox()) == []
