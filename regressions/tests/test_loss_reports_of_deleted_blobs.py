"""Loss reports and waits that the deletion of a pruned blob causes."""

from harness.cluster import Cluster
from harness.deletions import prune_devices, send_blob
from harness.devices import Session, create_group, create_notes, select_events
from harness.processes import require


def test_new_device_gets_no_loss_report_if_every_blob_is_deleted(root, has_trigger):
    """Bug 30.17."""
    phone, tablet = devices = create_group(Cluster(root).start_all(), "phone tablet")
    phone.run_command("delete", send_blob(phone, b"first"))
    second_id = send_blob(phone, b"second")
    if has_trigger:
        prune_devices(devices)
    phone.run_command("delete", second_id)

    laptop = phone.add_device("laptop")
    with Session(phone), Session(tablet):
        inbox = laptop.receive_synced_inbox()

    assert select_events(inbox, "lost") == []


def test_deletion_of_a_lost_blob_does_not_reopen_its_report(root, has_trigger, timeout_s):
    """Bug 30.18."""
    phone, tablet, laptop = devices = create_group(Cluster(root).start_all(), "phone tablet laptop")
    backup = phone.copy_directory("backup")
    ids = [send_blob(phone, note) for note in create_notes(5)]
    prune_devices(devices)
    with Session(phone), Session(tablet), Session(laptop):
        reports = select_events(backup.receive_synced_inbox(), "lost")
    require([(r["first_seq"], r["last_seq"]) for r in reports] == [(1, 5)], f"reports={reports}")

    tablet.run_command("delete", ids[-1] if has_trigger else ids[0])
    # The laptop is dormant.
    with Session(phone), Session(tablet):
        is_synced, inbox = backup.receive_inbox(timeout_s)

    assert is_synced, backup.get_status()["silent"]
    assert select_events(inbox, "lost") + select_events(inbox, "deferred") == reports
