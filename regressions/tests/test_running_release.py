"""A process of 0.4.0 that is still running when the current program first writes to its directory."""

from harness.cluster import Cluster
from harness.deletions import send_blob
from harness.devices import Session, create_group, decode_blobs, sync_devices
from harness.processes import SORREL, wait_until


def test_running_process_of_0_4_0_repeats_no_blob(root, has_trigger, timeout_s, fourth_release):
    """Bug 73.3. In the control, the running process is the current program."""
    cluster = Cluster(root).start_all()
    cluster.program = fourth_release
    laptop, phone = create_group(cluster, "laptop phone")
    send_blob(laptop, b"secret")
    backup = laptop.copy_directory("backup")
    send_blob(laptop, b"later")
    cursor = phone.receive_synced_inbox()[-1]["cursor"]
    sync_devices([laptop, phone], 2)
    cluster.program = fourth_release if has_trigger else SORREL
    session = Session(phone, "--after", cursor)
    session.require_event("synced")

    cluster.program = SORREL
    phone.run_command("prune", "--through", cursor)
    # The backup's heads name a record that the phone has pruned.
    sync_devices([backup], 3)
    with Session(backup):
        send_blob(backup, b"last")
        session.send_blob(b"own")
        wait_until(
            lambda: session.list_events("error") or b"last" in session.list_blobs(), timeout_s
        )
        session.kill_process()

        assert decode_blobs(phone.receive_synced_inbox()) == [b"last"]
    assert bool(session.list_events("error")) == has_trigger
