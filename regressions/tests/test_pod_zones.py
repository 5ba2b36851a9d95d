"""Clusters of three equal zones grow or replace machines. With `--pod-size=8`, pods form at 13 nodes."""

import os
import signal
import time
from collections import Counter

import pytest
from harness.cluster import Cluster
from harness.devices import count_unsent_blobs, create_groups, decode_blobs
from harness.processes import SORREL, map_in_parallel, require_condition, wait_until

GROUP_COUNT = 12
TIMEOUT_S = 180
WARNING = "zone redundancy is lost"

# The planner surveys the nodes at least every 4 s while it has work.
QUIET_PERIOD_S = 12


def start_cluster(root):
    """Returns a cluster of nine nodes, and the senders of its groups."""
    cluster = Cluster(root, "abc" * 3, ["--pod-size=8", "--shards=64"]).start_all()
    return cluster, [group[0] for group in create_groups(cluster, GROUP_COUNT)]


def wait_until_moves_end(cluster):
    """Returns the status once no shard has been changing for QUIET_PERIOD_S."""
    changed_at = time.monotonic()

    def is_quiet():
        nonlocal changed_at
        if cluster.get_status()["changing_shards"]:
            changed_at = time.monotonic()
        time.sleep(0.5)
        return time.monotonic() - changed_at > QUIET_PERIOD_S

    require_condition(is_quiet, "shards keep moving")
    return cluster.get_status()


def list_running_nodes(status):
    return [node for node in status["nodes"] if node["status"]]


def assert_sends_survive_zone_loss(cluster, senders):
    """Kills the zone that has a majority of the most shards."""
    nodes = list_running_nodes(wait_until_moves_end(cluster))
    replica_counts = Counter(
        (node["zone"], shard)
        for node in nodes
        for shard in node["status"]["details"]["shard_cell_counts"]
    )
    majority_counts = Counter(zone for (zone, _), count in replica_counts.items() if count > 1)
    zone = max("abc", key=majority_counts.__getitem__)
    cluster.stop_processes(*(f"node-{node['node_id']}" for node in nodes if node["zone"] == zone))

    unsent_count = count_unsent_blobs(senders, TIMEOUT_S)
    assert (unsent_count, majority_counts[zone]) == (0, 0), f"zone={zone}"


def test_sends_survive_a_zone_loss_after_one_zone_has_grown(root, has_trigger):
    """The trigger is that all six added nodes are in one zone."""
    cluster, senders = start_cluster(root)
    cluster.start_processes(*cluster.add_nodes("aaaaaa" if has_trigger else "abcabc"))
    cluster.wait_until_healthy()

    assert_sends_survive_zone_loss(cluster, senders)


def test_sends_survive_a_zone_loss_while_added_nodes_start_zone_by_zone(root, has_trigger):
    """The trigger is that only the added nodes of the first zone have been started."""
    cluster, senders = start_cluster(root)
    added_names = cluster.add_nodes("abc" * 3)
    cluster.start_processes(*(added_names[::3] if has_trigger else added_names))

    assert_sends_survive_zone_loss(cluster, senders)


def test_sent_notes_survive_the_disks_of_one_zone_while_added_nodes_start(root, has_trigger):
    """The trigger is the same. The senders stay offline, so only the relay has the notes."""
    cluster = Cluster(root, "abc" * 3, ["--pod-size=9", "--shards=64"]).start_all()
    groups = create_groups(cluster, GROUP_COUNT)
    map_in_parallel(lambda group: group[0].send_blobs([b"note"]), groups)
    added_names = cluster.add_nodes("abc" * 3)
    cluster.start_processes(*(added_names[::3] if has_trigger else added_names))
    wait_until_moves_end(cluster)

    cluster.erase_nodes(*cluster.nodes[::3])
    cluster.start_processes(*(name for name in added_names if name not in cluster.processes))
    cluster.wait_until_healthy()

    inboxes = map_in_parallel(lambda group: group[1].receive_inbox(TIMEOUT_S)[1], groups)
    assert sum(decode_blobs(inbox) != [b"note"] for inbox in inboxes) == 0


def test_added_nodes_that_never_ran_do_not_unbalance_the_others(root, has_trigger):
    """The trigger is an `add-node` whose machines have not been started yet."""
    cluster, _ = start_cluster(root)
    if has_trigger:
        cluster.add_nodes("abca")

    nodes = list_running_nodes(wait_until_moves_end(cluster))
    shard_counts = [node["status"]["shard_count"] for node in nodes]
    assert max(shard_counts) <= 1.25 * min(shard_counts), shard_counts


def test_node_restarts_while_one_other_is_down_after_add_node(root, has_trigger):
    """The trigger is the same. The two nodes are from the pod with the fewest running nodes."""
    cluster, senders = start_cluster(root)
    if has_trigger:
        cluster.add_nodes("abca")
    nodes = list_running_nodes(wait_until_moves_end(cluster))
    pod_sizes = Counter(node["pod"] for node in nodes)
    nodes.sort(key=lambda node: pod_sizes[node["pod"]])
    stopped_name, restarted_name = (f"node-{node['node_id']}" for node in nodes[:2])

    cluster.stop_processes(stopped_name)
    time.sleep(6)
    cluster.stop_processes(restarted_name, signal_number=signal.SIGTERM)
    cluster.start_processes(restarted_name)

    is_healthy = wait_until(lambda: cluster.is_healthy(restarted_name), TIMEOUT_S)
    unsent_count = count_unsent_blobs(senders, TIMEOUT_S)
    assert (is_healthy, unsent_count) == (True, 0), cluster.get_status()["problems"]


def test_failed_zone_is_not_replaced_after_add_node(root, has_trigger):
    """The trigger is an `add-node` whose machines have not been started yet. There is one pod."""
    cluster = Cluster(root, "abc" * 3, ["--replace-after=5s", "--shards=64"]).start_all()
    zone_names = cluster.nodes[::3]
    if has_trigger:
        cluster.add_nodes("abc")
    cluster.stop_processes(*zone_names)

    def count_running_replicas():
        return sum(cluster.list_node_values("shard_count").values())

    assert not wait_until(lambda: count_running_replicas() > 2 * 64, 45, 1)


def test_sends_survive_a_zone_loss_after_machines_were_replaced(root, has_trigger):
    """Six machines are replaced in their zones, as docs/operations.md says. Each zone keeps six.

    The trigger is their order: zone a of the second pod alternates with zone b of the first.
    """
    cluster = Cluster(root, "abc" * 6, ["--pod-size=9", "--shards=64"]).start_all()
    senders = [group[0] for group in create_groups(cluster, GROUP_COUNT)]
    nodes = cluster.get_status()["nodes"]

    def list_nodes(zone, pod):
        return [node for node in nodes if (node["zone"], node["pod"]) == (zone, pod)]

    pairs = zip(list_nodes("a", 1 if has_trigger else 0), list_nodes("b", 0), strict=True)
    for node in (node for pair in pairs for node in pair):
        cluster.start_processes(*cluster.add_nodes(node["zone"]))
        cluster.wait_until_healthy()
        cluster.run_command("remove", node["node_id"])
        cluster.stop_processes(f"node-{node['node_id']}")
    cluster.wait_until_healthy()

    assert_sends_survive_zone_loss(cluster, senders)


def test_sends_survive_a_zone_loss_after_the_split_of_a_full_cluster(root, has_trigger):
    """The 13th node splits the pod. The trigger is that the others are 72% full, and not 50%."""
    cluster = Cluster(root, "abc" * 4, ["--pod-size=8", "--shards=64"]).start_all()
    senders = [group[0] for group in create_groups(cluster, GROUP_COUNT, 9)]
    map_in_parallel(lambda sender: sender.send_blobs([os.urandom(8000)] * 20), senders)
    cluster.wait_until_healthy()
    fullness = 0.725 if has_trigger else 0.5
    cell_counts = cluster.list_node_values("cell_count")
    cluster.stop_processes(*cluster.nodes, signal_number=signal.SIGTERM)
    for name, cell_count in cell_counts.items():
        cluster.set_option([name], "capacity", f"{int(cell_count / fullness)}KiB")
    cluster.start_processes(*cluster.nodes)
    cluster.wait_until_healthy()

    added_names = cluster.add_nodes("a")
    cluster.set_option(added_names, "capacity", f"{int(max(cell_counts.values()) / fullness)}KiB")
    cluster.start_processes(*added_names)

    assert_sends_survive_zone_loss(cluster, senders)


@pytest.mark.parametrize("departure", ["remove", "crash"])
def test_half_full_cluster_warns_of_lost_zone_redundancy(root, has_trigger, departure):
    """The trigger is that the other node of the zone has no room for all of its replicas."""
    options = ["--shards", 64, *(["--replace-after=5s"] if departure == "crash" else [])]
    cluster = Cluster(root, "abcabc", options).start_all()
    senders = [group[0] for group in create_groups(cluster, 12, 9)]
    map_in_parallel(lambda sender: sender.send_blobs([os.urandom(190_000)]), senders)
    cluster.wait_until_healthy()
    mean_bytes = 1024 * cluster.get_status()["stored_cells"] // len(cluster.nodes)
    used_percent = 50 if has_trigger else 25
    cluster.set_option(cluster.nodes, "capacity", mean_bytes * 100 // used_percent)
    cluster.stop_processes(*cluster.processes, signal_number=signal.SIGTERM)
    cluster.start_all()

    if departure == "remove":
        assert (WARNING in cluster.run_command("remove", 5).stderr) == has_trigger
    cluster.stop_processes("node-5")
    require_condition(lambda: cluster.get_status()["is_replicated"], "node-5 was not replaced")
    status = cluster.run_command("status", check=False)

    assert (WARNING in status.stderr) == has_trigger, status.stderr
    cluster.start_processes(*cluster.add_nodes("c"))
    assert_sends_survive_zone_loss(cluster, senders)


def test_status_is_unhealthy_until_the_zones_of_a_map_of_0_4_0_are_repaired(root, fourth_release):
    """The added nodes are all in one zone, so that release has given it the majority of many shards."""
    options = ["--pod-size=8", "--shards=64"]
    cluster = Cluster(root, "abc" * 3, options, program=fourth_release).start_all()
    senders = [group[0] for group in create_groups(cluster, GROUP_COUNT)]
    cluster.start_processes(*cluster.add_nodes("aaaaaa"))
    cluster.wait_until_healthy()
    cluster.run_command("tune", "--pause=1h")
    cluster.stop_processes(*cluster.processes, signal_number=signal.SIGTERM)
    cluster.program = SORREL
    cluster.start_processes(*cluster.nodes, *cluster.gateways)
    require_condition(lambda: cluster.get_status()["is_replicated"], "the replicas are behind")

    assert "one zone has a majority" in " ".join(cluster.get_status()["problems"])
    cluster.run_command("tune", "--reset")
    cluster.wait_until_healthy()
    assert_sends_survive_zone_loss(cluster, senders)
