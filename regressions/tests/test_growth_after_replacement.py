"""A machine that was replaced earlier costs no zone redundancy when another zone grows."""

import os
import signal
import time

from harness.cluster import Cluster
from harness.devices import count_unsent_blobs, create_groups
from harness.processes import map_in_parallel, require, require_condition


def test_sends_survive_a_zone_loss_after_a_replacement_and_growth(root, has_trigger, timeout_s):
    """The trigger is that a node of zone b was replaced while the cluster was empty."""
    cluster = Cluster(root, "abcabc", ["--shards=32"]).start_all()
    if has_trigger:
        cluster.start_processes(*cluster.add_nodes("b"))
        cluster.run_command("remove", 4)
        cluster.stop_processes("node-4")
        cluster.wait_until_healthy()
    senders = [group[0] for group in create_groups(cluster, 16, 4)]
    map_in_parallel(lambda sender: sender.send_blobs([os.urandom(8_000)] * 30), senders)
    cluster.wait_until_healthy()
    cell_counts = cluster.list_node_values("cell_count")
    names = list(cluster.processes)
    for name, cell_count in cell_counts.items():
        cluster.set_option([name], "capacity", 1024 * cell_count * 100 // 77)
    cluster.stop_processes(*names, signal_number=signal.SIGTERM)
    cluster.start_processes(*names)
    cluster.wait_until_healthy()
    used_percents = cluster.list_node_values("used_percent")
    require(all(75 < value < 80 for value in used_percents.values()), f"{used_percents=}")

    [added_name] = cluster.add_nodes("a")
    cluster.set_option([added_name], "capacity", 1024 * max(cell_counts.values()) * 100 // 77)
    cluster.start_processes(added_name)
    require_condition(lambda: cluster.get_metric(added_name, "voting_shards"), "no shard moves")
    time.sleep(10)
    require_condition(lambda: cluster.get_status()["is_replicated"], "a replica is behind")
    status = cluster.run_command("status", check=False)
    cluster.stop_processes("node-0", "node-3", added_name)

    unsent_count = count_unsent_blobs(senders, timeout_s)
    assert unsent_count == 0, f"exit_code={status.returncode} {status.stderr}"
