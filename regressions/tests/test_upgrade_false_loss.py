"""A device that has received every blob must get only the report that each device of 0.1.0 gets."""

from harness.cluster import Cluster
from harness.devices import (
    Session,
    create_group,
    create_notes,
    decode_blobs,
    omit_snapshot_report,
    select_events,
    sync_devices,
)
from harness.processes import require


def test_pruned_own_fork_is_not_reported_as_lost(
    root, first_release, previous_release, has_trigger
):
    """Without the trigger, the devices skip 0.2.0."""
    cluster = Cluster(root, program=first_release).start_all()
    original, laptop = create_group(cluster, "phone laptop")
    phone = original.copy_directory("restored")
    original.send_blobs([b"after the backup"])
    sync_devices([laptop, original], 2)
    phone.send_blobs([b"after the restore"])
    sync_devices([laptop, phone], 4)
    phone.prune_inbox()
    if has_trigger:
        cluster.stop_processes(*cluster.nodes, *cluster.gateways)
        cluster.program = previous_release
        cluster.start_all()
        sync_devices([phone, laptop], 2)

    cluster.upgrade_program()
    sync_devices([phone, laptop], 2)

    assert select_events(omit_snapshot_report(phone.receive_synced_inbox()), "lost") == []


def test_pruned_own_fork_does_not_make_received_blobs_exclusive(
    root, first_release, previous_release, has_trigger
):
    """Without the trigger, the devices skip 0.2.0."""
    cluster = Cluster(root, program=first_release).start_all()
    original, laptop, tablet = create_group(cluster, "phone laptop tablet")
    phone = original.copy_directory("restored")
    notes = create_notes(5)
    laptop.send_blobs(notes[:3])
    tablet.send_blobs(notes[3:])
    original.send_blobs([b"after the backup"])
    sync_devices([laptop, tablet, original], 2)
    phone.send_blobs([b"after the restore"])
    sync_devices([laptop, tablet, phone], 4)
    require(sorted(decode_blobs(phone.receive_inbox()[1])) == notes, "the phone lacks notes")
    phone.prune_inbox()
    tablet.prune_inbox()
    if has_trigger:
        cluster.stop_processes(*cluster.nodes, *cluster.gateways)
        cluster.program = previous_release
        cluster.start_all()
        sync_devices([phone, laptop, tablet], 2)

    cluster.upgrade_program()
    sync_devices([phone, laptop, tablet], 2)

    with Session(phone), Session(tablet):
        result = laptop.run_command("handover", "--timeout=20s", check=False)
    assert result.returncode == 0, result.stderr
