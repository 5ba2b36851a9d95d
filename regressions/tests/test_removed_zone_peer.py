"""A zone that has lost a node must not make a half-empty cluster refuse sends."""

import os
import signal
import time

from harness.cluster import Cluster
from harness.devices import Session, create_groups
from harness.processes import map_in_parallel, require_condition, wait_until

ROUND_COUNT = 8


def test_sends_continue_after_a_replaced_node_is_removed(root, has_trigger, timeout_s):
    """The trigger is `remove` of the dead node, which has no shard by then."""
    cluster = Cluster(root, "abcabc", ["--shards=64", "--replace-after=5s"]).start_all()
    senders = [group[0] for group in create_groups(cluster, 12, 5)]
    map_in_parallel(lambda sender: sender.send_blobs([os.urandom(190_000)]), senders)
    cluster.wait_until_healthy()
    mean_bytes = 1024 * cluster.get_status()["stored_cells"] // len(cluster.nodes)
    cluster.set_option(cluster.nodes, "capacity", mean_bytes * 100 // 40)
    cluster.stop_processes(*cluster.processes, signal_number=signal.SIGTERM)
    cluster.start_all()
    cluster.stop_processes("node-5")
    require_condition(lambda: cluster.get_status()["is_replicated"], "node-5 was not replaced")
    if has_trigger:
        cluster.run_command("remove", 5)

    # Each round adds 1.7% of the capacity of the five nodes, which start at 48%.
    sessions = [Session(sender) for sender in senders]
    for round_index in range(ROUND_COUNT):
        time.sleep(5)
        keys = [session.send_blob(os.urandom(6_000)) for session in sessions]

        def count_unsent(keys=keys):
            pairs = zip(sessions, keys, strict=True)
            return sum(not session.list_events("sent", key=key) for session, key in pairs)

        is_sent = wait_until(lambda: count_unsent() == 0, timeout_s)
        used_percents = cluster.list_node_values("used_percent")
        assert is_sent, f"unsent_count={count_unsent()} {round_index=} {used_percents=}"
