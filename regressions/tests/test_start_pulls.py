"""A restored node fetches the writes that a rejoining partner still has, before it votes."""

import shutil
import signal
from pathlib import Path

from harness.cluster import Cluster
from harness.devices import Session, create_groups
from harness.nodes import erase_runtime_files, remove_cluster
from harness.processes import require, require_condition, wait_until

# Each imported shard stays open until its turn, so more shards keep more imports open.
SHARD_COUNT = 1024
GROUP_COUNT = 16
MAX_TRIAL_COUNT = 5


def restore_machine(directory, snapshot_directory):
    """Rewrites the files in place, so `directory` keeps its birth time as on a restored volume."""
    for path in (directory / "data").iterdir():
        path.unlink()
    for source in filter(Path.is_file, snapshot_directory.rglob("*")):
        target = directory / source.relative_to(snapshot_directory)
        if not target.exists() or target.read_bytes() != source.read_bytes():
            target.write_bytes(source.read_bytes())


def count_falsely_synced_devices(root, has_trigger, timeout_s):
    """Returns None if node-0 rejoins, because node-1 has had time to store its later log position."""
    root.mkdir()
    cluster = Cluster(root, options=["--shards", SHARD_COUNT]).start_all()
    phones, laptops = zip(*create_groups(cluster, GROUP_COUNT), strict=True)
    sessions = [Session(phone) for phone in phones]
    for session in sessions:
        session.require_event("synced")
    cluster.stop_processes("node-2")
    cluster.processes["node-0"].send_signal(signal.SIGSTOP)
    shutil.copytree(cluster.directory / "node-0", root / "snapshot")
    cluster.processes["node-0"].send_signal(signal.SIGCONT)

    keys = [session.send_blob(b"note") for session in sessions]
    for session, key in zip(sessions, keys, strict=True):
        require(session.wait_for_event("sent", timeout_s, key=key), "a note is not sent")
    cluster.stop_processes("node-0", "gateway-0")
    for session in sessions:
        session.kill_process()
    # Its last checkpoint writes the notes to runs.
    cluster.stop_processes("node-1", signal_number=signal.SIGTERM)

    # All machines reboot, and that of node-0 is restored.
    restore_machine(cluster.directory / "node-0", root / "snapshot")
    erase_runtime_files()
    for path in cluster.get_data_directory("node-1").glob("log-*" if has_trigger else "none"):
        path.unlink()
    cluster.start_processes(*cluster.nodes, "gateway-0")

    sessions = [Session(laptop) for laptop in laptops]
    for session in sessions:
        require_condition(session.get_sync_state, "a laptop has not drained its mailbox")
    cluster.wait_until_healthy()
    require(
        wait_until(lambda: all(s.list_blobs() == [b"note"] for s in sessions), timeout_s),
        "the relay has lost a note",
    )

    first_kinds = [
        next(e["event"] for e in session.events if e["event"] in ("blob", "synced", "lost"))
        for session in sessions
    ]
    has_rejoined = cluster.get_metric("node-0", "rejoins_total") > 0
    for session in sessions:
        session.kill_process()
    remove_cluster(cluster)
    return first_kinds.count("synced") or (None if has_rejoined else 0)


def test_restored_node_pulls_from_a_partner_that_has_lost_its_log(root, has_trigger, timeout_s):
    for index in range(MAX_TRIAL_COUNT):
        device_count = count_falsely_synced_devices(root / str(index), has_trigger, timeout_s)
        if device_count is not None:
            break

    require(device_count is not None, f"node-0 has rejoined in all {MAX_TRIAL_COUNT} trials")
    assert device_count == 0
