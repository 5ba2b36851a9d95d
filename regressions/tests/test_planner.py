"""Shard moves and the control group: redundancy is restored, and then the cluster settles."""

import os
import signal
import subprocess
import threading
import time

from harness.cluster import Cluster
from harness.devices import count_unsent_blobs, create_groups
from harness.faults import inject_fault, stall_fsync
from harness.isolation import fill_volume, mount_volume
from harness.processes import MIB, map_in_parallel, require, require_condition, wait_until

REPLACE_AFTER_S = 5


def create_cluster(root, zones, *options, shard_count=64):
    settings = ["--replace-after", f"{REPLACE_AFTER_S}s", "--shards", shard_count, *options]
    return Cluster(root, zones, settings)


def fill_mailboxes(cluster, blob_bytes):
    """Stores a blob in each of 96 mailboxes, so that the shards have similar sizes."""
    senders = [group[0] for group in create_groups(cluster, 12, 9)]
    map_in_parallel(lambda sender: sender.send_blobs([os.urandom(blob_bytes)]), senders)
    cluster.wait_until_healthy()
    return senders


def has_all_replicas(cluster, shard_count=64):
    return sum(cluster.list_node_values("voting_shard_count").values()) >= 3 * shard_count


def wait_for_all_replicas(cluster, timeout_s, shard_count=64):
    return wait_until(lambda: has_all_replicas(cluster, shard_count), timeout_s, 1)


def start_half_full_cluster(root, zones):
    cluster = create_cluster(root, zones).start_all()
    fill_mailboxes(cluster, 190_000)
    mean_bytes = 1024 * cluster.get_status()["stored_cells"] // len(zones)
    cluster.set_option(cluster.nodes, "capacity", mean_bytes * 100 // 48)
    cluster.stop_processes(*cluster.processes, signal_number=signal.SIGTERM)
    return cluster.start_all()


def retire_key_of_node(cluster, name):
    """Rotates the relay key while `name` is stopped, so that it exits after each start."""
    cluster.stop_processes(name)
    require(wait_for_all_replicas(cluster, 240), f"{name} was not replaced")
    secrets_file = cluster.directory / name / "credentials/secrets.toml"
    old_secrets = secrets_file.read_bytes()
    other_names = [other for other in cluster.nodes if other != name]
    for step in ("start", "activate", "finish"):
        cluster.run_command("rotate-key", step)
        cluster.reload_gateways()
        if step != "activate":
            cluster.restart_nodes(*other_names)
    secrets_file.write_bytes(old_secrets)


def run_crash_loop(cluster, name, duration_s, is_done=lambda: False):
    """Starts `name` again and again, as its systemd unit does, and ends it once it has a peer."""

    def restart_node():
        cluster.start_processes(name)
        process = cluster.processes[name]
        wait_until(lambda: process.poll() or cluster.get_metric(name, "peer_links"), 10, 0.01)
        time.sleep(0.1)
        cluster.stop_processes(name)
        return is_done()

    return wait_until(restart_node, duration_s, 1)


def test_dead_node_does_not_fill_its_zone_peer(root, has_trigger, timeout_s):
    cluster = start_half_full_cluster(root, "abcabc" if has_trigger else "aaaaaa")

    cluster.stop_processes("node-5")
    require(wait_for_all_replicas(cluster, 240), "node-5 was not replaced")

    assert wait_until(
        lambda: max(cluster.list_node_values("used_percent").values()) <= 75, timeout_s
    )


def test_dead_node_is_replaced_while_added_nodes_are_absent(root, has_trigger, timeout_s):
    cluster = create_cluster(root, "abcabc").start_all()
    cluster.add_nodes("abc" if has_trigger else "ab")
    time.sleep(2 * REPLACE_AFTER_S + 2)

    cluster.stop_processes("node-1")

    assert wait_for_all_replicas(cluster, timeout_s)


def test_raised_move_limit_does_not_stop_moves(root, has_trigger, timeout_s):
    cluster = create_cluster(root, "aaaa", shard_count=16)
    cluster.set_option(cluster.nodes, "max_moves_per_node", 24 if has_trigger else 2)
    for name in cluster.nodes:
        mount_volume(cluster.get_data_directory(name), "256m")
    fill_mailboxes(cluster.start_all(), 500_000)
    cluster.restart_nodes(*cluster.nodes)
    for name in cluster.nodes:
        fill_volume(cluster.get_data_directory(name), 120 * MIB)
    time.sleep(3)

    cluster.stop_processes("node-3")

    assert wait_for_all_replicas(cluster, timeout_s, 16)


def test_slow_drain_does_not_delay_the_replacement_of_a_dead_node(root, has_trigger, timeout_s):
    cluster = create_cluster(root, "a" * 8, shard_count=16)
    cluster.set_option(cluster.nodes, "move_rate", "1KiB")
    fill_mailboxes(cluster.start_all(), 400_000)
    if has_trigger:
        cluster.run_command("drain", 0, "--timeout=5s", check=False)

    counts = cluster.list_node_values("incoming_shard_count")
    cluster.stop_processes(max(name for name, count in counts.items() if count == 0))

    assert wait_for_all_replicas(cluster, timeout_s, 16)


def test_partition_during_a_move_stops_a_shard_only_until_it_heals(root, has_trigger, timeout_s):
    """The trigger is the move. Without it, each shard has a side that confirms."""
    cluster = Cluster(root, "aaaa", ["--shards", 16]).start_all()
    senders = [group[0] for group in create_groups(cluster, 16, 4)]

    def count_joining_replicas():
        statuses = [node["status"] for node in cluster.get_status()["nodes"] if node["status"]]
        return sum(status["shard_count"] - status["voting_shard_count"] for status in statuses)

    # A source answers the target after an fsync, so slow disks extend the time in which it is fenced.
    for name in cluster.nodes[2:]:
        inject_fault(cluster.processes[name].pid, "fdatasync", "delay_enter=300ms")

    # Only some partitions separate the two voters of a shard whose third replica is joining.
    for _ in range(3 if has_trigger else 1):
        if has_trigger:
            cluster.run_command("drain", 3, "--timeout=1ms", check=False)
            wait_until(count_joining_replicas, 10, 0)
        cluster.network.partition_hosts(cluster.nodes[:2], cluster.nodes[2:])
        time.sleep(4)
        healing = threading.Timer(4, cluster.network.heal_partitions)
        if has_trigger:
            healing.start()

        assert count_unsent_blobs(senders, timeout_s) == 0

        if has_trigger:
            healing.join()
        cluster.network.heal_partitions()
        cluster.run_command("drain", "--cancel", 3)
        cluster.wait_until_healthy()


def test_status_wait_returns_on_an_idle_healthy_cluster(root, has_trigger, timeout_s):
    cluster = start_half_full_cluster(root, "abcabc" if has_trigger else "aaaaaa")

    cluster.run_command("remove", 5, "--timeout=240s")
    cluster.stop_processes("node-5")
    time.sleep(10)

    result = cluster.run_command("status", "--wait", f"--timeout={timeout_s}s", check=False)
    assert result.returncode == 0


def test_voters_return_to_a_zone_that_was_down(root, has_trigger, timeout_s):
    cluster = Cluster(root, "abcabc").start_all()

    def count_voter_zones():
        nodes = cluster.get_status()["nodes"]
        return len({node["zone"] for node in nodes if node["control_role"] in ("voter", "leader")})

    def has_replaced_voter():
        return len(cluster.list_control_nodes("voter")) == 2

    cluster.stop_processes("node-2", "node-5")
    if has_trigger:
        require_condition(has_replaced_voter, "the voter of zone c was not replaced")
    cluster.start_processes("node-2", "node-5")
    cluster.wait_until_healthy()

    assert wait_until(lambda: count_voter_zones() == 3, timeout_s, 1)


def test_node_that_cannot_reach_the_leader_rejoins(root, has_trigger, timeout_s):
    cluster = Cluster(root, "aaaaa").start_all()
    erased_name = cluster.list_control_nodes(None)[0]
    peer_name = cluster.list_control_nodes("leader" if has_trigger else "voter")[0]

    cluster.network.partition_hosts([peer_name], [erased_name])
    cluster.erase_nodes(erased_name)

    assert wait_until(lambda: cluster.get_metric(erased_name, "voting_shards"), timeout_s, 1)


def test_short_stop_does_not_count_as_a_death(root, has_trigger):
    cluster = Cluster(root, "aaaaa", ["--replace-after", "60s"]).start_all()
    stopped_name, peer_name = cluster.list_control_nodes(None)
    if has_trigger:
        cluster.network.partition_hosts([stopped_name], [peer_name])
        time.sleep(65)
    counts = cluster.list_node_values("shard_count")
    del counts[stopped_name]

    cluster.stop_processes(stopped_name)

    assert not wait_until(lambda: cluster.list_node_values("shard_count") != counts, 45, 1)


def test_crash_looping_node_is_replaced(root, has_trigger, timeout_s):
    cluster = Cluster(root, "aaaaa", ["--replace-after", "15s", "--shards", 64]).start_all()

    cluster.stop_processes("node-4")

    if has_trigger:
        assert run_crash_loop(cluster, "node-4", 2 * timeout_s, lambda: has_all_replicas(cluster))
    else:
        assert wait_for_all_replicas(cluster, timeout_s)


def test_crash_looping_node_does_not_block_the_replacement_of_another(root, has_trigger, timeout_s):
    cluster = Cluster(root, "a" * 6, ["--replace-after", "15s", "--shards", 64]).start_all()
    retire_key_of_node(cluster, "node-5")
    if has_trigger:
        run_crash_loop(cluster, "node-5", 10)

    cluster.stop_processes("node-1")

    if has_trigger:
        assert run_crash_loop(cluster, "node-5", 2 * timeout_s, lambda: has_all_replicas(cluster))
    else:
        assert wait_for_all_replicas(cluster, timeout_s)


def test_move_to_a_node_with_a_hung_disk_is_cancelled(root, has_trigger, timeout_s):
    cluster = create_cluster(root, "aaaaa").start_all()
    faulty_name, removed_name = cluster.list_control_nodes(None)
    if has_trigger:
        stall_fsync(cluster.processes[faulty_name].pid)
    else:
        cluster.stop_processes(faulty_name)
    time.sleep(15)

    removed_id = removed_name.removeprefix("node-")
    timeout = f"--timeout={2 * timeout_s}s"
    try:
        result = cluster.run_command("remove", removed_id, timeout, check=False)
    except subprocess.TimeoutExpired as error:
        raise AssertionError(f"`remove` exceeded {timeout}") from error

    assert result.returncode == 0


def test_dead_node_is_replaced_while_a_link_of_the_leader_is_down(root, has_trigger, timeout_s):
    cluster = create_cluster(root, "a" * 6).start_all()
    peer_name, dead_name, _ = cluster.list_control_nodes(None)
    if has_trigger:
        cluster.network.partition_hosts(cluster.list_control_nodes("leader"), [peer_name])
        time.sleep(5)

    cluster.stop_processes(dead_name)

    assert wait_for_all_replicas(cluster, timeout_s)


def test_concurrent_drains_leave_enough_nodes(root, has_trigger):
    cluster = Cluster(root, "aaaa", ["--shards", 16]).start_all()

    def start_drain(node_id):
        time.sleep(0 if has_trigger else 5 * node_id)
        cluster.run_command("drain", node_id, "--timeout=1ms", check=False)

    # The commands must overlap, so the race is repeated.
    for _ in range(50 if has_trigger else 1):
        map_in_parallel(start_drain, [0, 1])

        assert [node["state"] for node in cluster.get_status()["nodes"]].count("active") >= 3

        cluster.run_command("drain", "--cancel", 0, 1)
