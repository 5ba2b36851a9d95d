"""Devices leave a gateway or node that half works, and a gateway that can serve them accepts them."""

import time

import pytest
from harness.cluster import Cluster
from harness.devices import Session, count_unsent_blobs, create_group, create_groups
from harness.faults import stall_fsync
from harness.processes import SETUP_TIMEOUT_S, require_condition, wait_until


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


def test_gateway_returns_from_the_node_list_of_a_removed_node(root, has_trigger, timeout_s):
    cluster = Cluster(root, options=["--shards", "16"]).start_all()
    phone, _ = create_group(cluster, "phone laptop")
    cluster.stop_processes("node-0", "gateway-0")
    new_nodes = cluster.add_nodes("abc")
    cluster.start_processes(*new_nodes)
    config_file = cluster.directory / "gateway-0" / "config.toml"
    deployed_config = config_file.read_text()
    cluster.run_command("remove", 0, 1, 2, f"--timeout={SETUP_TIMEOUT_S}s")
    config_file.write_text(deployed_config)
    cluster.stop_processes("node-1", "node-2")

    log_file = root / "gateway-0.log"
    log_file.unlink()
    if has_trigger:
        cluster.network.partition_hosts(["gateway-0", "node-0"], new_nodes)
        cluster.start_processes("node-0")
    cluster.start_processes("gateway-0")
    require_condition(lambda: "node list changed" in log_file.read_text(), "no node has answered")
    cluster.network.heal_partitions()

    assert phone.try_send(b"note", timeout_s)


def test_devices_leave_a_node_whose_disk_hangs(root, has_trigger, timeout_s):
    cluster = Cluster(root).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    session = Session(laptop)
    session.require_event("synced")
    name = max(cluster.nodes, key=lambda name: cluster.get_metric(name, "subscriptions"))

    if has_trigger:
        stall_fsync(cluster.processes[name].pid)
        phone.send_blobs([b"write that waits for the disk"])
        assert wait_until(lambda: cluster.get_metric(name, "subscriptions") == 0, timeout_s)
    phone.send_blobs([b"note"])

    assert wait_until(lambda: b"note" in session.list_blobs(), timeout_s)
