"""The failure of one pod must not affect the nodes and shards of the other pods."""

import signal
import time

from harness.cluster import Cluster
from harness.processes import require, wait_until

REPLACE_AFTER_S = 8


def test_node_of_an_intact_pod_restarts_while_another_pod_is_down(root, has_trigger, timeout_s):
    """The trigger is automatic replacement. Eight of the pod's nine nodes are down."""
    options = ["--pod-size=9", "--shards=256", f"--replace-after={REPLACE_AFTER_S}s"]
    cluster = Cluster(root, "abc" * 12, options).start_all()

    def list_pods():
        return {f"node-{node['node_id']}": node["pod"] for node in cluster.get_status()["nodes"]}

    initial_pods = list_pods()
    require(len(set(initial_pods.values())) == 4, f"pods={initial_pods}")
    voter_names = cluster.list_control_nodes("leader") + cluster.list_control_nodes("voter")
    voter_pods = [initial_pods[name] for name in voter_names]
    failed_pod = min(set(initial_pods.values()), key=voter_pods.count)
    *first_names, last_name = (name for name, pod in initial_pods.items() if pod == failed_pod)

    if not has_trigger:
        cluster.run_command("tune", "--pause=1h")
    cluster.stop_processes(*first_names)
    time.sleep(3 * REPLACE_AFTER_S)

    pods, shard_counts = list_pods(), cluster.list_node_values("shard_count")
    del shard_counts[last_name]
    name = max(shard_counts, key=lambda name: (pods[name] == failed_pod, shard_counts[name]))
    cluster.stop_processes(name, signal_number=signal.SIGTERM)
    cluster.start_processes(name)

    assert wait_until(lambda: cluster.is_healthy(name), timeout_s), cluster.get_status()["problems"]
