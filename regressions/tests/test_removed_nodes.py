"""The return of a removed node with a map from before all disks were erased."""

import re
import shutil
import time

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


def test_gateway_ignores_the_node_list_of_a_removed_node_with_a_higher_version(root, has_trigger):
    """The trigger is the return of node-3, whose map lists neither node-4 nor node-5."""
    cluster = Cluster(root, "abc", ["--shards", 8]).start_all()
    cluster.start_processes(*cluster.add_nodes("a"))
    cluster.wait_until_healthy()
    # A new control group adds 2^20 to the version.
    cluster.erase_nodes(*cluster.nodes[:3])
    require_condition(lambda: cluster.get_metric("node-3", "map_version") >> 20, "no new group")
    cluster.wait_until_healthy()
    cluster.stop_processes("node-3")
    cluster.start_processes(*cluster.add_nodes("bc"))
    cluster.run_command("remove", 3)
    cluster.erase_nodes(*(name for name in cluster.nodes if name != "node-3"))
    require_condition(lambda: cluster.get_metric("node-5", "voting_shards"), "node-5 has no shard")
    cluster.wait_until_healthy()

    def list_node_counts():
        log = (root / "gateway-0.log").read_text()
        return [int(count) for count in re.findall(r"node list changed node_count=(\d+)", log)]

    # The gateway accepts the lower version after 10 s.
    time.sleep(12)
    require_condition(lambda: list_node_counts()[-1] == 5, "the gateway lacks a node")
    change_count = len(list_node_counts())
    if has_trigger:
        cluster.start_processes("node-3")
    # A failed dial makes the gateway ask the nodes that are no longer listed.
    cluster.stop_processes("node-1", "node-4")
    assert not wait_until(lambda: list_node_counts()[change_count:], 45)


def test_gateway_follows_a_restored_cluster_that_uses_removed_ids(root, has_trigger, timeout_s):
    """The trigger is the replacement of all founders after the backup."""
    cluster = Cluster(root, "abc", ["--shards", 4])
    founders, backup_directory = list(cluster.nodes), root / "backup"
    shutil.copytree(cluster.directory, backup_directory)
    cluster.start_all()
    if has_trigger:
        cluster.start_processes(*cluster.add_nodes("abc"))
        cluster.wait_until_healthy()
        cluster.run_command("remove", 0, 1, 2)
        # The gateway asks for the removed IDs about every 4 s.
        time.sleep(12)
    cluster.stop_processes(*cluster.nodes)
    shutil.rmtree(cluster.directory)
    shutil.copytree(backup_directory, cluster.directory)
    require_condition(lambda: not cluster.is_healthy("gateway-0"), "the gateway has a node")
    cluster.start_processes(*founders)
    cluster.run_command("form", "--no-other-nodes")

    assert wait_until(lambda: cluster.is_healthy("gateway-0"), min(timeout_s, 200))
