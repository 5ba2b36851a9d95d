"""A lasting increase of the round trip between nodes is no backlog, so writes continue."""

import fcntl
import os
import queue
import struct
import threading
import time
from pathlib import Path

from harness.cluster import Cluster
from harness.devices import Session, create_group, create_groups
from harness.isolation import require_private_namespaces, run_ip_commands
from harness.processes import wait_until

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFO = 0x1001
ROUND_TRIP_S = 0.6


class DelayedRoute:
    """Routes the packets between two sets of hosts through a TUN device with a delay."""

    def __init__(self, cluster, first_names, second_names):
        require_private_namespaces()
        self.round_trip_s, self.is_dropping = 0.0, False
        self._descriptor = os.open("/dev/net/tun", os.O_RDWR)
        request = struct.pack("16sH22x", b"delay", IFF_TUN_WITHOUT_PACKET_INFO)
        fcntl.ioctl(self._descriptor, TUNSETIFF, request)
        for interface in ("all", "delay"):
            Path(f"/proc/sys/net/ipv4/conf/{interface}/rp_filter").write_text("0")
        pairs = {(a, b) for a in first_names for b in second_names if a != b}
        rules = [
            f"rule add iif {source} to {cluster.network.get_address(target)} table 100"
            for source, target in pairs | {(b, a) for a, b in pairs}
        ]
        run_ip_commands(
            "link set delay up qlen 10000", "route add default dev delay table 100", *rules
        )
        self._packets = queue.SimpleQueue()
        for target in (self._read_packets, self._write_packets):
            threading.Thread(target=target, daemon=True).start()

    def _read_packets(self):
        while True:
            packet = os.read(self._descriptor, 1 << 16)
            if not self.is_dropping:
                self._packets.put((time.monotonic() + self.round_trip_s / 2, packet))

    def _write_packets(self):
        while True:
            due_time, packet = self._packets.get()
            time.sleep(max(0, due_time - time.monotonic()))
            os.write(self._descriptor, packet)


def test_sends_continue_after_the_round_trip_between_nodes_has_grown(
    root, has_trigger, timeout_s, high_priority
):
    """The control has the same round trip, but already when the nodes open their links."""
    cluster = Cluster(root, options=["--shards", "8"])
    route = DelayedRoute(cluster, cluster.nodes, cluster.nodes)
    route.round_trip_s = 0 if has_trigger else ROUND_TRIP_S
    cluster.start_all()
    sender, _ = map(Session, create_group(cluster, "phone laptop"))
    # Each link is probed after some messages.
    for _ in range(200):
        key = sender.send_blob(b"note")
        time.sleep(0.02)
    sender.require_event("sent", key=key)

    route.round_trip_s = ROUND_TRIP_S
    for _ in range(200):
        sender.send_blob(b"note")
        time.sleep(0.05)
    key = sender.send_blob(b"last note")

    assert sender.wait_for_event("sent", timeout_s, key=key)


def test_sends_avoid_a_zone_whose_links_to_the_other_zones_are_slow(
    root, has_trigger, timeout_s, high_priority
):
    """Zones b and c have a fast majority of each shard. In the control, zone a reaches neither."""
    cluster = Cluster(root, "aabbcc", ["--shards", "16"])
    slow_names, fast_names = cluster.nodes[:2], cluster.nodes[2:]
    route = DelayedRoute(cluster, slow_names, fast_names)
    cluster.start_all()
    senders = [Session(sender) for sender, _ in create_groups(cluster, 12)]
    for _ in range(40):
        keys = [sender.send_blob(b"note") for sender in senders]
        time.sleep(0.05)
    for sender, key in zip(senders, keys, strict=True):
        sender.require_event("sent", key=key)

    route.round_trip_s, route.is_dropping = ROUND_TRIP_S, not has_trigger
    for _ in range(20):
        keys = [sender.send_blob(b"note") for sender in senders]
        time.sleep(1)

    def count_unsent():
        pairs = zip(senders, keys, strict=True)
        return sum(not sender.list_events("sent", key=key) for sender, key in pairs)

    assert wait_until(lambda: count_unsent() == 0, timeout_s), f"unsent_count={count_unsent()}"
