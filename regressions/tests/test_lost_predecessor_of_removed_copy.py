"""A predecessor that is already reported as lost must not block a removed sender's `sent` blob."""

from harness.cluster import Cluster
from harness.devices import Session, create_group, create_notes, select_events, sync_devices
from harness.processes import require, require_condition, wait_until


def test_member_gets_blob_of_a_removed_restored_device_while_another_is_dormant(root, has_trigger):
    phone, tablet = create_group(Cluster(root).start_all(), "phone tablet")
    old_id = phone.get_id()
    phone.send_blobs(create_notes(5))
    sync_devices([tablet, phone], 2)
    if has_trigger:
        restored = phone.copy_directory("restored")
    phone.send_blobs(create_notes(5, "later"))
    sync_devices([tablet, phone], 2)
    if not has_trigger:
        # The predecessor is then the last record of the lost range.
        restored = phone.copy_directory("restored")
        tablet.send_blobs([b"makes the phone ack after the backup"])
        sync_devices([phone, tablet], 2)
    sync_devices([restored, tablet], 3)
    require(restored.get_id() != old_id, "the restore is not detected")
    restored.remove_device(old_id, "--force")
    sync_devices([tablet, restored], 3)
    restored.prune_inbox()
    tablet.prune_inbox()
    laptop = restored.add_device("laptop")
    with Session(restored), Session(tablet):
        require_condition(lambda: laptop.receive_inbox(5)[0], "the laptop is not synced")
    losses = select_events(laptop.receive_inbox()[1], "lost", sender=old_id)
    require([(e["first_seq"], e["last_seq"]) for e in losses] == [(1, 10)], f"losses={losses}")

    # The tablet is dormant from here on. The restored phone sends one blob, and is destroyed.
    restored.run_command("send", data=b"new note")
    laptop.remove_device(restored.get_id(), "--force")
    session = Session(laptop)

    assert wait_until(lambda: b"new note" in session.list_blobs(), 120), session.events[-1]
