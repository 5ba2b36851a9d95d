"""Devices use a gateway that can serve them, and a gateway that can serve them accepts them."""

import time

import pytest
from harness.cluster import Cluster
from harness.devices import Session, count_unsent_blobs, create_groups
from harness.processes import wait_until


@pytest.mark.parametrize("node_count", [0, 1])
def test_devices_leave_a_gateway_that_is_cut_off(root, node_count, has_trigger, timeout_s):
    """`node_count` nodes are on the side of gateway 0."""
    cluster = Cluster(root, gateway_count=2).start_all()
    senders = [group[0] for group in create_groups(cluster, 4)]
    cluster.stop_processes("gateway-1")
    sessions = [Session(sender) for sender in senders]
    for session in sessions:
        session.require_event("synced")
    cluster.start_processes("gateway-1")
    cluster.wait_until_healthy()

    if has_trigger:
        minority = ["gateway-0", *cluster.nodes[:node_count]]
        cluster.network.partition_hosts(minority, ["gateway-1", *cluster.nodes[node_count:]])
    keys = [session.send_blob(b"note") for session in sessions]

    assert wait_until(
        lambda: all(s.list_events("sent", key=k) for s, k in zip(sessions, keys, strict=True)),
        timeout_s,
    )
    assert cluster.is_healthy("gateway-0") != has_trigger


def test_gateway_is_healthy_while_half_of_the_nodes_have_every_majority(root, timeout_s):
    cluster = Cluster(root, "aabc").start_all()
    senders = [group[0] for group in create_groups(cluster, 2)]

    cluster.stop_processes("node-0", "node-1")
    # Long enough for a gateway to act on its probes.
    time.sleep(5)

    assert wait_until(lambda: cluster.is_healthy("gateway-0"), timeout_s)
    assert count_unsent_blobs(senders, timeout_s) == 0
