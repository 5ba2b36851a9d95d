"""A gateway that reaches both sides of a partition serves each shard on its majority's side."""

import subprocess
import time

from harness.cluster import Cluster
from harness.devices import Session, create_groups
from harness.processes import SORREL, require, require_condition, wait_until

WORKLOAD = """
seed = 1
relay_nodes = 6
devices = 1000
group_sizes = [[2, 52], [3, 22], [4, 11], [5, 6]]
dormant_share = 0
intermittent_share = 0
online_s = 30
offline_s = 60
blob_bytes = [[64, 800, 72], [800, 4000, 22]]
group_skew = 0
sender_skew = 0
burst_mean = 1
burst_gap_ms = 200
drain_s = 60
phase = [{ name = "steady", duration_s = 600, rate = 400 }]
"""


def test_sends_continue_while_the_nodes_are_split_into_two_halves(root, has_trigger):
    """Each half has one node of each zone, so every shard has a majority in one of them.

    The control has the same partition without the other devices' load.
    """
    cluster = Cluster(root, "aabbcc", ["--shards", "64"])
    cluster.set_option(cluster.gateways, "exempt_networks", ["10.77.0.0/16"])
    cluster.start_all()
    senders = [Session(group[0]) for group in create_groups(cluster, 16, 3)]
    for sender in senders:
        sender.require_event("sent", key=sender.send_blob(b"first note"))
    if has_trigger:
        (root / "workload.toml").write_text(WORKLOAD)
        options = ["--relay", cluster.url, "--report", root / "report.json", "--threads=2"]
        command = [SORREL.with_name("sorrel-sim"), "run", root / "workload.toml", *options]
        load = subprocess.Popen([*command, "--enrolment=in-process"])
        require_condition(lambda: cluster.get_metric("gateway-0", "writes_total") > 8000, "no load")

    cluster.network.partition_hosts(cluster.nodes[0::2], cluster.nodes[1::2])
    time.sleep(20)
    keys = [sender.send_blob(b"note") for sender in senders]

    def count_unsent():
        pairs = zip(senders, keys, strict=True)
        return sum(not sender.list_events("sent", key=key) for sender, key in pairs)

    is_sent = wait_until(lambda: count_unsent() == 0, 60)
    require(not has_trigger or load.poll() is None, "the load has ended")
    assert is_sent, f"unsent_count={count_unsent()} of {len(senders)} after 60 s"


def test_delivery_continues_while_two_pods_are_split_unevenly(root, has_trigger, timeout_s):
    """One side has one node of the first pod and five of the second. In the control it has three
    of each. Either way every shard has a majority on a side with a node of the gateway's pod.
    """
    cluster = Cluster(root, "abc" * 4, ["--shards=32", "--pod-size=6"]).start_all()
    groups = [[Session(device) for device in group] for group in create_groups(cluster, 12)]
    for sender, receiver in groups:
        sender.send_blob(b"first note")
        receiver.require_event("blob")
    nodes = cluster.get_status()["nodes"]
    pods = [[f"node-{node['node_id']}" for node in nodes if node["pod"] == pod] for pod in (0, 1)]
    first_count, second_count = (1, 5) if has_trigger else (3, 3)
    side = pods[0][:first_count] + pods[1][:second_count]

    cluster.network.partition_hosts(side, [name for name in cluster.nodes if name not in side])
    time.sleep(20)
    keys = [sender.send_blob(b"note") for sender, _ in groups]

    def count_undelivered():
        return sum(b"note" not in receiver.list_blobs() for _, receiver in groups)

    is_delivered = wait_until(lambda: count_undelivered() == 0, timeout_s)
    pairs = zip(groups, keys, strict=True)
    unsent_count = sum(not group[0].list_events("sent", key=key) for group, key in pairs)
    subscription_count = cluster.get_metric("gateway-0", "subscriptions")
    assert is_delivered, f"{count_undelivered()=} {unsent_count=} {subscription_count=} of 24"
