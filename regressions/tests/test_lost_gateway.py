"""The links and subscriptions that a node keeps for a gateway whose machine has failed."""

import os

from harness.cluster import Cluster
from harness.devices import Session, create_group
from harness.processes import MIB, require_condition, wait_until

RECEIVER_COUNT = 18


def count_subscriptions(cluster):
    return sum(cluster.get_metric(name, "subscriptions") for name in cluster.nodes)


def test_nodes_end_the_subscriptions_of_a_failed_gateway(root, has_trigger, timeout_s):
    cluster = Cluster(root, gateway_count=2).start_all()
    failed_gateway, other_gateway = cluster.gateways
    cluster.stop_processes(other_gateway)
    names = " ".join(f"device-{index}" for index in range(RECEIVER_COUNT + 1))
    sender, *receivers = create_group(cluster, names)
    sessions = [Session(receiver) for receiver in receivers]
    # A download raises the credit of each subscription, so a few devices stand for many.
    sender.send_blobs([os.urandom(3 * MIB)])
    require_condition(lambda: all(s.list_events("blob") for s in sessions), "a blob is missing")
    cluster.start_processes(other_gateway)
    require_condition(lambda: cluster.is_healthy(other_gateway), "a gateway is unhealthy")
    require_condition(lambda: count_subscriptions(cluster) >= RECEIVER_COUNT, "too few subscribe")

    # The machine loses power, so no node gets a FIN or an RST.
    cluster.network.partition_hosts([failed_gateway], cluster.nodes)
    cluster.stop_processes(failed_gateway)
    for session in sessions:
        session.kill_process()
    if has_trigger:
        sender.send_blobs([os.urandom(3 * MIB)])

    # No device is running, and the timeout of a silent link is 30 s.
    assert wait_until(lambda: count_subscriptions(cluster) == 0, timeout_s, 1), {
        name: cluster.get_metric(name, "subscriptions") for name in cluster.nodes
    }
