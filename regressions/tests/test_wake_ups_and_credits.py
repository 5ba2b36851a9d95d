"""Pushes to sleeping phones, and the use of credit."""

import os
import time

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, sync_devices
from harness.processes import MIB, map_in_parallel, require, require_condition, wait_until
from harness.services import CreditBackend, PushService


def start_cluster_with_notifier(root, *options):
    service, cluster = PushService(), Cluster(root, options=options)
    cluster.add_notifier(service.origin)
    return cluster.start_all(), service


def register_phone(service, laptop, phone):
    endpoint = f"{service.origin}/{phone.name}"
    phone.run_command("set-push", "--web-push", endpoint, "--timeout=120s")
    sync_devices([laptop])


def test_one_404_does_not_end_wake_ups(root, has_trigger, timeout_s):
    cluster, service = start_cluster_with_notifier(root)
    pairs = [create_group(cluster, f"laptop{index} phone{index}") for index in range(6)]

    def is_woken(pair, timeout_s):
        laptop, phone = pair
        time.sleep(1.5)
        push_count = service.paths.count(f"/{phone.name}")
        laptop.send_blobs([b"note"])
        has_push = wait_until(lambda: service.paths.count(f"/{phone.name}") > push_count, timeout_s)
        sync_devices([phone])
        return has_push

    for laptop, phone in pairs:
        register_phone(service, laptop, phone)
        for _ in range(2):
            phone.send_blobs([b"note"])
            sync_devices([laptop, phone])
    service.status_code = 404 if has_trigger else 201
    require(all(map_in_parallel(lambda pair: is_woken(pair, 120), pairs)), "no first push")
    service.status_code = 201

    assert all(map_in_parallel(lambda pair: is_woken(pair, timeout_s), pairs))


def test_refusal_above_the_watermark_wakes_the_recipient(root, has_trigger, timeout_s):
    option = "--node-capacity=10MiB" if has_trigger else "--mailbox-quota=64KiB"
    cluster, service = start_cluster_with_notifier(root, option)
    laptop, phone = create_group(cluster, "laptop phone")
    register_phone(service, laptop, phone)
    if has_trigger:
        filler, _ = create_group(cluster, "filler dormant")
        filler.send_blobs([os.urandom(7 * MIB)])

        def is_above_watermark():
            filler.run_command("send", "--timeout=5s", data=os.urandom(100_000), check=False)
            return min(cluster.list_node_values("used_percent").values()) >= 80

        require_condition(is_above_watermark, "the relay is below its watermark")

    session = Session(laptop)
    session.send_blob(os.urandom(200_000))
    key = session.send_blob(b"note")
    handled_count = 0

    def sync_after_push():
        nonlocal handled_count
        if len(service.paths) > handled_count:
            handled_count = len(service.paths)
            sync_devices([phone])
        return session.list_events("sent", key=key)

    assert wait_until(sync_after_push, timeout_s)


def test_idle_processes_of_a_directory_use_no_credit(root, has_trigger, timeout_s):
    cluster = Cluster(root)
    option = CreditBackend(cluster, token_count=8).build_option()
    laptop, _ = create_group(cluster.start_all(), "laptop phone")
    sessions = [Session(laptop, option) for _ in range(6 if has_trigger else 1)]
    for session in sessions:
        session.require_event("synced")

    for _ in range(20):
        key = sessions[0].send_blob(os.urandom(MIB))

        assert sessions[0].wait_for_event("sent", timeout_s, key=key)


def test_send_waits_for_a_slow_credit_backend(root, has_trigger):
    cluster = Cluster(root)
    option = CreditBackend(cluster, token_count=4).build_option(20 if has_trigger else 1)
    laptop, _ = create_group(cluster.start_all(), "laptop phone")

    result = laptop.run_command("send", "--timeout=60s", option, data=b"note", check=False)

    assert result.returncode == 0


def test_receiver_keeps_the_tokens_of_a_slow_credit_backend(root, has_trigger):
    cluster = Cluster(root)
    backend = CreditBackend(cluster, token_count=4)
    laptop, _ = create_group(cluster.start_all(), "laptop phone")

    laptop.run_command("recv", "--timeout=60s", backend.build_option(20 if has_trigger else 1))

    result = laptop.run_command("send", backend.build_option(), data=b"note", check=False)
    assert result.returncode == 0


def test_leave_wakes_the_offline_members(root, has_trigger, timeout_s):
    cluster, service = start_cluster_with_notifier(root)
    laptop, tablet, phone = create_group(cluster, "laptop tablet phone")
    register_phone(service, tablet, phone)
    sync_devices([phone, laptop, tablet], 2)
    # Earlier pushes may be merged for up to 30 s.
    time.sleep(35)
    service.paths.clear()

    if has_trigger:
        tablet.run_command("leave", "--force", "--timeout=120s")
    else:
        laptop.remove_device(tablet.get_id())

    assert wait_until(lambda: service.paths, timeout_s)


def measure_credit_bytes_per_sync(cluster, device, option):
    """Returns the mean credit that 20 runs of `recv` redeem."""
    initial_bytes = cluster.get_metric("gateway-0", "granted_credit_bytes_total")
    for _ in range(20):
        device.run_command("recv", "--timeout=120s", option)
    granted_bytes = cluster.get_metric("gateway-0", "granted_credit_bytes_total")
    require(0 < initial_bytes <= granted_bytes, "the gateway has not reported its metric")
    return (granted_bytes - initial_bytes) / 20


def test_retry_of_a_refused_copy_costs_one_cell(root, has_trigger, timeout_s):
    cluster = Cluster(root, options=[f"--mailbox-quota={1 if has_trigger else 64}MiB"])
    option = CreditBackend(cluster, token_count=2).build_option()
    laptop, phone = create_group(cluster.start_all(), "laptop phone")
    blobs = [os.urandom(500_000) for _ in range(6)]
    with Session(laptop, option) as session:
        keys = [session.send_blob(blob) for blob in blobs]
        session.require_event("queued" if has_trigger else "sent", key=keys[-1])
        if has_trigger:
            session.require_event("refused")

    assert measure_credit_bytes_per_sync(cluster, laptop, option) < 2048

    with Session(laptop, option), Session(phone) as recipient:
        assert wait_until(lambda: recipient.list_blobs() == blobs, timeout_s)


def test_retry_of_a_refused_repair_costs_one_cell(root, has_trigger, timeout_s):
    cluster = Cluster(root, options=[f"--mailbox-quota={1 if has_trigger else 64}MiB"])
    option = CreditBackend(cluster, token_count=8).build_option()
    (laptop,) = create_group(cluster.start_all(), "laptop")
    blob = os.urandom(3 * MIB)
    laptop.run_command("send", "--timeout=120s", option, data=blob)
    phone = laptop.add_device("phone")
    for _ in range(2):
        with Session(phone) as recipient:
            wait_until(recipient.get_sync_state, timeout_s)
        laptop.run_command("recv", "--timeout=120s", option)

    assert measure_credit_bytes_per_sync(cluster, laptop, option) < 2048

    with Session(laptop, option), Session(phone) as recipient:
        assert wait_until(lambda: recipient.list_blobs() == [blob], timeout_s)


@pytest.mark.parametrize("change", ["removal", "endpoint"])
def test_restored_device_wakes_a_peer_whose_ticket_was_revoked(
    root, change, has_trigger, timeout_s
):
    cluster, service = start_cluster_with_notifier(root)
    laptop, phone, tablet = create_group(cluster, "laptop phone tablet")
    register_phone(service, laptop, phone)
    backup = laptop.copy_directory("backup")
    path = "/phone"
    if has_trigger and change == "removal":
        laptop.remove_device(tablet.get_id())
    elif has_trigger:
        for path in ["/second", "/third"]:
            phone.run_command("set-push", "--web-push", service.origin + path, "--timeout=120s")
    sync_devices([phone, laptop], 2)
    # Earlier pushes may be merged for up to 30 s.
    time.sleep(35)
    service.paths.clear()

    backup.run_command("send", "--timeout=120s", data=b"note")
    with Session(backup):
        assert wait_until(lambda: path in service.paths, timeout_s)


def test_restored_device_wakes_a_peer_that_registered_after_the_backup(
    root, has_trigger, timeout_s
):
    cluster, service = start_cluster_with_notifier(root)
    laptop, phone = create_group(cluster, "laptop phone")
    backup = laptop.copy_directory("backup")
    register_phone(service, laptop, phone)
    if not has_trigger:
        backup = laptop.copy_directory("later-backup")
    sync_devices([phone, laptop], 2)
    require(not service.paths, "the phone has had a push before the restore")

    backup.run_command("send", "--timeout=120s", data=b"note")
    with Session(backup):
        assert wait_until(lambda: service.paths, timeout_s)


@pytest.mark.parametrize("command", ["set-push", "run"])
def test_command_keeps_the_tokens_of_a_slow_credit_backend(root, command, has_trigger):
    service, cluster = PushService(), Cluster(root)
    cluster.add_notifier(service.origin)
    backend = CreditBackend(cluster, token_count=4)
    laptop, _ = create_group(cluster.start_all(), "laptop phone")
    options = [] if command == "run" else ["--web-push", f"{service.origin}/a", "--timeout=120s"]

    laptop.run_command(command, *options, backend.build_option(20 if has_trigger else 1))

    result = laptop.run_command("send", backend.build_option(), data=b"note", check=False)
    assert result.returncode == 0, result.stderr
