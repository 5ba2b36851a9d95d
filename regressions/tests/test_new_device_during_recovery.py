"""A new device of a group that has a deletion and a dormant member, after relay data loss."""

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, create_notes, select_events, sync_devices
from harness.processes import wait_until


@pytest.mark.parametrize("addition", ["before_loss", "after_loss"])
def test_new_device_gets_the_blobs_after_a_deletion(root, has_trigger, timeout_s, addition):
    """The phone and the laptop run, and the tablet is dormant. The control has no deletion."""
    cluster = Cluster(root).start_all()
    phone, laptop, tablet = create_group(cluster, "phone laptop tablet")
    phone.send_blobs([b"first", b"deleted"])
    deleted_id = select_events(laptop.receive_synced_inbox(), "blob")[1]["id"]
    if has_trigger:
        phone.run_command("delete", deleted_id)
    phone.send_blobs(create_notes(3))
    sync_devices([laptop, tablet, phone], 2)
    desktop = phone.add_device("desktop") if addition == "before_loss" else None
    sync_devices([laptop, phone])
    cluster.erase_all_nodes()

    with Session(phone) as sender, Session(laptop) as holder:
        sender.require_event("waiting")
        holder.require_event("waiting")
        desktop = desktop or phone.add_device("desktop")
        with Session(desktop) as session:
            sender.send_blob(b"new")
            expected_blobs = {b"first", *create_notes(3), b"new"}
            is_complete = wait_until(lambda: expected_blobs <= set(session.list_blobs()), timeout_s)
            kinds = [event["event"] for event in session.events]
            assert is_complete, (session.list_blobs(), holder.list_blobs()[-1], kinds)


def test_new_device_gets_the_blobs_of_a_restored_adder(root, has_trigger, timeout_s):
    """The relay loses nothing, and the laptop is dormant. The control has no deletion."""
    cluster = Cluster(root).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    phone.send_blobs([b"first", b"deleted"])
    deleted_id = select_events(laptop.receive_synced_inbox(), "blob")[1]["id"]
    if has_trigger:
        phone.run_command("delete", deleted_id)
    phone.send_blobs(create_notes(3))
    sync_devices([laptop, phone], 2)
    backup = phone.copy_directory("backup")
    phone.send_blobs([b"after the backup"])

    with Session(backup) as sender:
        sender.require_event("restored")
        sender.require_event("waiting")
        with Session(backup.add_device("desktop")) as session:
            sender.send_blob(b"new")
            expected_blobs = {b"first", *create_notes(3), b"new"}
            is_complete = wait_until(lambda: expected_blobs <= set(session.list_blobs()), timeout_s)
            assert is_complete, (session.list_blobs(), [event["event"] for event in session.events])
