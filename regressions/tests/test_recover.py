"""`recover --lost` for a node that runs, cannot write, and has rejoined since its last start."""

import time

from harness.cluster import Cluster
from harness.devices import Session, create_group
from harness.faults import stall_fsync
from harness.processes import require_condition, wait_until


def start_cluster_with_replaced_disk(root, zones, has_trigger):
    """Replaces the disk of node-2. Without `has_trigger`, node-2 restarts once more afterwards."""
    cluster = Cluster(root, zones).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    old_incarnation = cluster.list_node_values("incarnation")["node-2"]
    cluster.erase_nodes("node-2")
    require_condition(
        lambda: (
            cluster.list_node_values("incarnation").get("node-2", old_incarnation)
            != old_incarnation
        ),
        "node-2 has not drawn a new incarnation",
    )
    cluster.wait_until_healthy()
    if not has_trigger:
        cluster.restart_nodes("node-2")
        cluster.wait_until_healthy()
    return cluster, phone, laptop


def declare_stalled_node_lost(cluster):
    require_condition(
        lambda: cluster.run_command("recover", "--lost", 2, check=False).returncode == 0,
        "`recover --lost 2` does not succeed",
    )


def test_erased_node_joins_once_a_stalled_replica_is_declared_lost(root, has_trigger, timeout_s):
    cluster, phone, laptop = start_cluster_with_replaced_disk(root, "abc", has_trigger)
    tracer = stall_fsync(cluster.processes["node-2"].pid)
    cluster.erase_nodes("node-1")
    declare_stalled_node_lost(cluster)

    # Two of three replicas are lost, so `sent` also needs the laptop's answer.
    with Session(laptop):
        assert phone.try_send(b"note", timeout_s)
    tracer.terminate()


def test_shards_leave_a_stalled_node_that_is_declared_lost(root, has_trigger, timeout_s):
    cluster, phone, _ = start_cluster_with_replaced_disk(root, "abcd", has_trigger)
    tracer = stall_fsync(cluster.processes["node-2"].pid)
    phone.send_blobs([b"note"])
    declare_stalled_node_lost(cluster)

    def have_shards_moved():
        shard_counts = cluster.list_node_values("voting_shard_count")
        return all(shard_counts.get(f"node-{node_id}") == 256 for node_id in (0, 1, 3))

    assert wait_until(have_shards_moved, timeout_s)
    tracer.terminate()


def test_stalled_node_with_unregistered_incarnation_stays_lost(root, has_trigger, timeout_s):
    """The trigger is the erasure, after which node-2 draws an incarnation without a leader."""
    cluster = Cluster(root).start_all()
    create_group(cluster, "phone laptop")
    cluster.stop_processes("node-1")
    if has_trigger:
        cluster.erase_nodes("node-2")
        require_condition(lambda: cluster.get_metric("node-2", "rejoins_total"), "no rejoin")
        time.sleep(2)
    tracer = stall_fsync(cluster.processes["node-2"].pid)
    cluster.network.partition_hosts(["node-2"], ["node-0", "node-1"])
    cluster.start_processes("node-1")
    declare_stalled_node_lost(cluster)

    def is_lost():
        return cluster.get_status()["nodes"][2]["is_lost"]

    require_condition(is_lost, "node-2 is not lost")
    cluster.network.heal_partitions()
    assert not wait_until(lambda: not is_lost(), 20)
    tracer.terminate()
    assert wait_until(lambda: cluster.get_metric("node-2", "voting_shards") == 256, timeout_s)
