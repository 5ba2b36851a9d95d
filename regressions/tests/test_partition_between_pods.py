"""A gateway that reaches both sides of a partition serves each shard on its majority's side."""

import time

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_groups
from harness.processes import wait_until


@pytest.mark.parametrize("second_count", [4, 6])
def test_delivery_continues_while_one_side_has_no_node_of_a_pod(
    root, has_trigger, timeout_s, second_count
):
    """One side has `second_count` nodes of the other pod, and none of the gateway's.

    In the control it also has one node of the gateway's pod.
    """
    cluster = Cluster(root, "abc" * 4, ["--shards=32", "--pod-size=6"]).start_all()
    groups = [[Session(device) for device in group] for group in create_groups(cluster, 12)]
    for sender, receiver in groups:
        sender.send_blob(b"first note")
        receiver.require_event("blob")
    nodes = cluster.get_status()["nodes"]
    pods = [[f"node-{node['node_id']}" for node in nodes if node["pod"] == pod] for pod in (0, 1)]
    side = pods[0][: 0 if has_trigger else 1] + pods[1][:second_count]

    cluster.network.partition_hosts(side, [name for name in cluster.nodes if name not in side])
    time.sleep(20)
    keys = [sender.send_blob(b"note") for sender, _ in groups]

    def count_undelivered():
        return sum(b"note" not in receiver.list_blobs() for _, receiver in groups)

    is_delivered = wait_until(lambda: count_undelivered() == 0, timeout_s)
    pairs = zip(groups, keys, strict=True)
    unsent_count = sum(not group[0].list_events("sent", key=key) for group, key in pairs)
    is_healthy = cluster.is_healthy("gateway-0")
    assert is_delivered, f"{count_undelivered()=} {unsent_count=} {is_healthy=}"


@pytest.mark.known_issue("77.4")
def test_delivery_continues_while_three_pods_are_cut_off_from_each_other(
    root, has_trigger, timeout_s
):
    """In the control, only one pod is cut off."""
    cluster = Cluster(root, "abc" * 6, ["--shards=64", "--pod-size=6"]).start_all()
    groups = [[Session(device) for device in group] for group in create_groups(cluster, 16)]
    nodes = cluster.get_status()["nodes"]
    pods = [[f"node-{n['node_id']}" for n in nodes if n["pod"] == pod] for pod in range(3)]

    cluster.network.partition_hosts(pods[0], pods[1] + pods[2])
    if has_trigger:
        cluster.network.partition_hosts(pods[1], pods[2])
    time.sleep(40)

    # Each round is shorter than the time for which a gateway keeps a fallback pod.
    round_s = 10 if has_trigger else timeout_s
    for blob in (b"first", b"second", b"third"):
        for sender, _ in groups:
            sender.send_blob(blob)
        assert wait_until(lambda b=blob: all(b in r.list_blobs() for _, r in groups), round_s)
