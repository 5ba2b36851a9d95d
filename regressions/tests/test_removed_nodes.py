"""The return of a removed node with a map from before all disks were erased."""

from harness.cluster import Cluster
from harness.devices import count_unsent_blobs, create_groups, create_notes
from harness.processes import map_in_parallel, require_condition, wait_until

NOTES = create_notes(3)


def test_returning_removed_node_does_not_stop_the_cluster(root, has_trigger, timeout_s):
    """The trigger is the erasure. In the control, node-5 returns to the history that removed it."""
    cluster = Cluster(root, "abc", ["--shards", 8]).start_all()
    cluster.start_processes(*cluster.add_nodes("abc"))
    cluster.wait_until_healthy()
    outdated_version = cluster.get_metric("node-5", "map_version")
    # The disk of node-5 cannot be erased, because its machine is down.
    cluster.stop_processes("node-5")
    cluster.run_command("remove", 5)
    cluster.run_command("remove", 4)
    cluster.stop_processes("node-4")
    live_nodes = cluster.nodes[:4]
    if has_trigger:
        cluster.erase_nodes(*live_nodes)
    require_condition(lambda: cluster.get_metric("node-3", "voting_shards"), "node-3 has no shard")
    cluster.wait_until_healthy()
    # Only for the comparison with 0.2.0, which orders maps by their version.
    while cluster.get_metric("node-0", "map_version") <= outdated_version + 10:
        cluster.run_command("drain", 3)
        cluster.run_command("drain", "--cancel", 3)
        cluster.wait_until_healthy()
    groups = create_groups(cluster, 6)
    map_in_parallel(lambda group: group[0].send_blobs(NOTES), groups)

    cluster.start_processes("node-5")
    wait_until(lambda: not any(cluster.get_metric(n, "voting_shards") for n in live_nodes), 10)
    unsent_count = count_unsent_blobs([sender for sender, _ in groups], min(timeout_s, 60))
    assert unsent_count == 0
