"""Nodes whose disks hang together give up their subscriptions if other replicas can serve them."""

from harness.cluster import Cluster
from harness.devices import Session, create_groups
from harness.faults import stall_fsync
from harness.processes import map_in_parallel, require, wait_until


def test_devices_leave_a_zone_whose_storage_hangs(root, has_trigger, timeout_s):
    """Zone a has one replica of each shard. Without the trigger, only one of its nodes hangs."""
    cluster = Cluster(root, "aaabc", ["--shards", "16"]).start_all()
    groups = create_groups(cluster, 16)
    sessions = [Session(device) for group in groups for device in group]
    for session in sessions:
        session.require_event("synced")
    names = cluster.nodes[: 3 if has_trigger else 1]

    def count_subscriptions():
        return sum(cluster.get_metric(name, "subscriptions") for name in names)

    require(not has_trigger or wait_until(count_subscriptions, 30), "zone a has no subscription")
    map_in_parallel(lambda name: stall_fsync(cluster.processes[name].pid), names)
    for session in sessions:
        session.send_blob(b"note")

    assert wait_until(lambda: count_subscriptions() == 0, min(timeout_s, 60))
