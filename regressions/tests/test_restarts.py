"""A full restart of four nodes, of which one is drained and another stays down."""

import signal

from harness.cluster import Cluster
from harness.devices import create_group
from harness.processes import require_condition


def test_four_nodes_with_a_drained_one_restart_without_one_witness(root, has_trigger, timeout_s):
    cluster = Cluster(root, "abca").start_all()
    phone, _ = create_group(cluster, "phone laptop")
    if has_trigger:
        cluster.run_command("drain", 3)
        require_condition(
            lambda: cluster.list_node_values("shard_count").get("node-3") == 0,
            "node-3 still has shards",
        )
        cluster.wait_until_healthy()
    phone.send_blobs([b"before"])

    cluster.stop_processes(*cluster.nodes, signal_number=signal.SIGTERM)
    cluster.start_processes("node-0", "node-1", "node-3")

    assert phone.try_send(b"after", timeout_s)
