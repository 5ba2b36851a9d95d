"""Every group continues while any one process of the relay is hung, cut off or full."""

import os
import shutil
import signal
import time

import pytest
from harness.cluster import PORT, Cluster
from harness.devices import Session, create_groups, sync_devices
from harness.faults import stall_fsync
from harness.isolation import ROUTER_ADDRESS, keep_volumes_full, mount_volume, run_ip_commands
from harness.processes import map_in_parallel, require_condition, wait_until
from harness.services import PushService

GROUP_COUNT = 18


def pause_process(cluster, name):
    cluster.processes[name].send_signal(signal.SIGSTOP)


def stall_disk(cluster, name):
    stall_fsync(cluster.processes[name].pid)


def fill_disk(cluster, name):
    keep_volumes_full([cluster.directory / name])


def cut_off_from_servers(cluster, name):
    if name == "notifier":
        for gateway in cluster.gateways:
            rule = f"rule add to {ROUTER_ADDRESS} dport {PORT} blackhole"
            run_ip_commands(rule, prefix=cluster.network.build_prefix(gateway))
    else:
        cluster.network.partition_hosts([name], {*cluster.nodes, *cluster.gateways} - {name})


def cut_off_from_nodes(cluster, name):
    cluster.network.partition_hosts([name], set(cluster.nodes) - {name})


def cut_off_from_all(cluster, name):
    run_ip_commands("rule add blackhole", prefix=cluster.network.build_prefix(name))


NODE_FAULTS = [pause_process, stall_disk, fill_disk, cut_off_from_servers, cut_off_from_nodes]
FAULTS_BY_ROLE = {
    "node": NODE_FAULTS,
    "leader": NODE_FAULTS,
    "gateway-0": [pause_process, fill_disk, cut_off_from_servers, cut_off_from_all],
    "notifier": [pause_process, stall_disk, fill_disk, cut_off_from_servers],
}


def start_cluster(root, service):
    """Each process has its directory on a volume of its own."""
    cluster = Cluster(root, "abcab", ["--shards", 16], gateway_count=2)
    cluster.add_notifier(service.origin)
    cluster.stop_processes("notifier")
    for name in [*cluster.nodes, *cluster.gateways, "notifier"]:
        original = (cluster.directory / name).rename(root / f"{name}-original")
        mount_volume(cluster.directory / name, "256m")
        shutil.copytree(original, cluster.directory / name, dirs_exist_ok=True)
    cluster.start_processes("notifier")
    return cluster.start_all()


@pytest.mark.parametrize(
    ("role", "inject_fault"),
    [(role, fault) for role, faults in FAULTS_BY_ROLE.items() for fault in faults],
)
def test_groups_continue_beside_a_faulty_process(root, role, inject_fault, has_trigger, timeout_s):
    """Two thirds of the groups are connected before the fault. The third device of each sleeps."""
    service = PushService()
    cluster = start_cluster(root, service)
    groups = create_groups(cluster, GROUP_COUNT, 3)

    def register_sleeper(group):
        endpoint = f"{service.origin}/{group[2].name}"
        group[2].run_command("set-push", "--web-push", endpoint, "--timeout=120s")
        sync_devices(group[:2])

    map_in_parallel(register_sleeper, groups)
    connected_count = GROUP_COUNT * 2 // 3
    pairs = [(Session(a), Session(b)) for a, b, _ in groups[:connected_count]]
    for sender, _ in pairs:
        sender.send_blob(b"before")
    require_condition(lambda: all(receiver.list_blobs() for _, receiver in pairs), "no first blob")
    require_condition(lambda: service.paths, "no first wake-up")
    leader = cluster.list_control_nodes("leader")[0]
    name = {"leader": leader, "node": max(set(cluster.nodes) - {leader})}.get(role, role)
    may_refuse = has_trigger and inject_fault is fill_disk and name in cluster.nodes

    start_time = time.monotonic()
    if has_trigger:
        inject_fault(cluster, name)
    pairs += [(Session(a), Session(b)) for a, b, _ in groups[connected_count:]]

    # The second round comes after the timeouts with which the relay detects the fault.
    for round_time in (start_time + 1, start_time + 20):
        time.sleep(max(0, round_time - time.monotonic()))
        assert_delivered_or_refused(pairs, may_refuse, timeout_s)


def test_idle_receiver_leaves_a_hung_gateway(root, has_trigger, timeout_s):
    """Without the trigger, the gateway is killed."""
    cluster = Cluster(root, gateway_count=2).start_all()
    [(phone, laptop)] = create_groups(cluster, 1)
    cluster.stop_processes("gateway-1")
    session = Session(laptop)
    session.require_event("synced")
    # Its last request has an answer by then, and its first ping is not due.
    time.sleep(3)

    cluster.processes["gateway-0"].send_signal(signal.SIGSTOP if has_trigger else signal.SIGKILL)
    # Here the time is the promise for a device in the foreground.
    deadline = time.monotonic() + (30 if has_trigger else timeout_s)
    cluster.start_processes("gateway-1")
    require_condition(lambda: cluster.is_healthy("gateway-1"), "gateway-1 is unhealthy")
    sender = Session(phone)
    sender.send_blob(b"note")

    assert wait_until(session.list_blobs, deadline - time.monotonic())


def assert_delivered_or_refused(pairs, may_refuse, timeout_s):
    blob, start_time = os.urandom(20_000), time.monotonic()
    sends = [(sender, receiver, sender.send_blob(blob)) for sender, receiver in pairs]

    def list_unrefused():
        return [send for send in sends if not (may_refuse and send[0].list_events("refused"))]

    assert wait_until(
        lambda: all(s.list_events("sent", key=key) for s, _, key in list_unrefused()), timeout_s
    )
    sent_s = time.monotonic() - start_time
    assert wait_until(
        lambda: all(blob in r.list_blobs() for _, r, _ in list_unrefused()), timeout_s
    )
    received_s, refused_count = time.monotonic() - start_time, len(sends) - len(list_unrefused())
    print(f"{sent_s=:.1f} {received_s=:.1f} {refused_count=}")
