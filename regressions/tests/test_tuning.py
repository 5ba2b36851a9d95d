"""A `tune` that has failed must not take effect through a later `status`."""

import signal

from harness.cluster import Cluster
from harness.processes import require, wait_until


def test_failed_pause_does_not_block_a_replacement(root, has_trigger, timeout_s):
    """The trigger is a `tune --pause` while no node answers."""
    cluster = Cluster(root, "abca", ["--shards", 8, "--replace-after", "5s"]).start_all()
    cluster.stop_processes(*cluster.nodes, signal_number=signal.SIGTERM)
    if has_trigger:
        result = cluster.run_command("tune", "--pause", "24h", check=False)
        require(result.returncode != 0, "`tune` succeeded without a node")
    cluster.start_processes(*cluster.nodes)
    cluster.wait_until_healthy()

    cluster.stop_processes("node-3")

    assert wait_until(lambda: cluster.get_status()["is_replicated"], timeout_s)
