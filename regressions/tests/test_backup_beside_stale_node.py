"""A node that has missed a root rotation does not confirm the backup from before it."""

import signal

from harness.cluster import Cluster
from harness.operator import copy_directory
from harness.processes import require_condition


def restart_running_processes(cluster):
    names = list(cluster.processes)
    cluster.stop_processes(*names, signal_number=signal.SIGTERM)
    cluster.start_processes(*names)
    require_condition(lambda: all(map(cluster.is_healthy, names)), "a process is unhealthy")


def test_outdated_backup_is_not_confirmed_by_one_node_of_three(root, has_trigger):
    """Nodes 0 and 1 are down. The trigger is that node-2 runs with its old files."""
    cluster = Cluster(root, options=["--shards", 8]).start_all()
    backup = copy_directory(cluster.directory, root / "backup")
    cluster.stop_processes("node-2", signal_number=signal.SIGTERM)
    cluster.run_command("rotate-root", "start")
    restart_running_processes(cluster)
    require_condition(
        lambda: cluster.run_command("rotate-root", "finish", check=False).returncode == 0,
        "`rotate-root finish` failed",
    )
    restart_running_processes(cluster)
    cluster.stop_processes("node-0", "node-1")
    cluster.directory = backup
    if has_trigger:
        cluster.start_processes("node-2")
        require_condition(lambda: cluster.list_node_values("log_position"), "node-2 is silent")

    result = cluster.run_command("rotate-root", "start", check=False)

    assert result.returncode == has_trigger
    assert ("only 1 of" if has_trigger else "warning: no node answers") in result.stderr
