"""What a holder of the access token, an old URL or a link code can do."""

import os
import signal
import time

import pytest
from harness.cluster import Cluster
from harness.devices import Device, Session, create_group, create_groups
from harness.processes import MIB, SETUP_TIMEOUT_S, require_condition, wait_until


def start_limited_cluster(root):
    cluster = Cluster(root)
    cluster.set_option(cluster.gateways, "address_bytes", "4MiB")
    cluster.set_option(cluster.gateways, "address_bytes_per_s", "1KiB")
    return cluster.start_all()


def exhaust_budget(device):
    session = Session(device)
    session.send_blob(os.urandom(5 * MIB))
    session.require_event("refused", reason="address_limit")
    session.kill_process()


def wait_for_upload(session, timeout_s=10):
    """Returns whether the blob is `sent` by `timeout_s` after its first refusal."""
    require_condition(
        lambda: session.list_events("sent") or session.list_events("refused"),
        "the blob is neither sent nor refused",
    )
    return session.wait_for_event("sent", timeout_s)


def assert_send_is_refused(device, message):
    """Asserts that `send` fails with `message`, and that no earlier attempt succeeds."""

    def is_refused():
        result = device.run_command("send", "--timeout=5s", data=b"note", check=False)
        assert result.returncode == 1
        return message in result.stderr

    assert wait_until(is_refused, SETUP_TIMEOUT_S)


def assert_removed_gateway_serves_nothing(cluster, device):
    """A starting gateway also reaches no node, so the last send follows every node's refusal."""

    def is_refused_by_all_nodes():
        logs = [(cluster.root / f"{name}.log").read_text() for name in cluster.nodes]
        assert_send_is_refused(device, "reaches no relay node")
        return all("refusing the links of a removed gateway" in log for log in logs)

    assert wait_until(is_refused_by_all_nodes, SETUP_TIMEOUT_S)


def test_address_budget_outlasts_a_gateway_restart(root, has_trigger):
    cluster = start_limited_cluster(root)
    (phone, _), (neighbor, _) = create_groups(cluster, 2)
    exhaust_budget(neighbor)

    if has_trigger:
        cluster.stop_processes("gateway-0")
        cluster.start_processes("gateway-0")
        cluster.wait_until_healthy()
    session = Session(phone)
    # A renewed budget of 4 MiB would admit it without any refusal.
    session.send_blob(os.urandom(MIB))

    assert not wait_for_upload(session)
    assert session.list_events("refused", reason="address_limit")


def test_raised_refill_rate_does_not_empty_an_address_budget(root, has_trigger):
    """The control restarts the gateway with the lower limits."""
    cluster = Cluster(root)
    cluster.set_option(cluster.gateways, "address_bytes", "32MiB")
    cluster.set_option(cluster.gateways, "address_bytes_per_s", "1KiB")
    cluster.start_all()
    phone, _ = create_group(cluster, "phone laptop")
    phone.send_blobs([os.urandom(5 * MIB)])

    if has_trigger:
        cluster.set_option(cluster.gateways, "address_bytes_per_s", "8KiB")
    cluster.stop_processes("gateway-0", signal_number=signal.SIGTERM)
    cluster.start_processes("gateway-0")
    cluster.wait_until_healthy()
    session = Session(phone)
    session.send_blob(os.urandom(MIB))

    assert wait_for_upload(session)


@pytest.mark.known_issue("18.2")
def test_client_does_not_exhaust_the_budget_of_a_shared_address(root, has_trigger):
    cluster = start_limited_cluster(root)
    (phone, _), (stranger, _) = create_groups(cluster, 2)
    if has_trigger:
        exhaust_budget(stranger)
    session = Session(phone)
    session.send_blob(os.urandom(2 * MIB))

    assert wait_for_upload(session)


@pytest.mark.parametrize("is_paused", [False, True])
def test_removed_gateway_does_not_serve_a_revoked_token(root, has_trigger, is_paused):
    """A paused gateway keeps its links to the nodes, and `verify` does not see it."""
    cluster = Cluster(root, gateway_count=2).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    cluster.run_command("remove-gateway", 0)
    if is_paused:
        cluster.processes["gateway-0"].send_signal(signal.SIGSTOP)
    else:
        cluster.stop_processes("gateway-0")
    for step in ("start", "finish", "verify"):
        url = cluster.run_command("rotate-token", step).stdout
        cluster.reload_gateways()

    if has_trigger and is_paused:
        cluster.processes["gateway-0"].send_signal(signal.SIGCONT)
    elif has_trigger:
        cluster.start_processes("gateway-0")

    if has_trigger:
        assert_removed_gateway_serves_nothing(cluster, phone)
    else:
        assert not phone.try_send(b"note", 10)
    laptop.run_command("set-relay", "--relay", url)
    assert laptop.try_send(b"note", 240)


def test_lost_node_that_returns_refuses_a_revoked_gateway(root, has_trigger):
    """In the control, the lost node returns before `verify`."""
    cluster = Cluster(root, gateway_count=2).start_all()
    phone, _ = create_group(cluster, "phone laptop")

    def start_lost_node():
        cluster.start_processes("node-2")
        time.sleep(3)
        require_condition(lambda: cluster.is_healthy("node-2"), "node-2 does not vote")

    cluster.stop_processes("gateway-0", "node-2")
    cluster.run_command("recover", "--lost", 2)
    cluster.run_command("remove-gateway", 0)
    if not has_trigger:
        start_lost_node()
    for step in ("start", "finish", "verify"):
        cluster.run_command("rotate-token", step)
        cluster.reload_gateways()
    if has_trigger:
        # The harness runs nodes in the operator's directory. A stopped machine lacks this file.
        record_file = cluster.directory / "node-2/credentials/directory-record.toml"
        record_file.unlink()
        start_lost_node()
        wait_until(record_file.exists, 60)
    cluster.start_processes("gateway-0")

    assert_removed_gateway_serves_nothing(cluster, phone)


def test_listed_gateway_with_an_old_file_does_not_serve_a_revoked_token(root, has_trigger):
    cluster = Cluster(root).start_all()
    phone, _ = create_group(cluster, "phone laptop")
    config_file = cluster.directory / "gateway-0/config.toml"
    old_config = config_file.read_bytes()
    for step in ("start", "finish", "verify"):
        cluster.run_command("rotate-token", step)
        cluster.reload_gateways()

    if has_trigger:
        cluster.stop_processes("gateway-0")
        config_file.write_bytes(old_config)
        cluster.start_processes("gateway-0")

    assert_send_is_refused(phone, "does not accept the access token")
    assert cluster.is_healthy("gateway-0") != has_trigger
    assert ("has an old file" in cluster.run_command("status").stderr) == has_trigger


@pytest.mark.known_issue("18.5")
def test_link_code_does_not_let_another_group_take_the_device(root, has_trigger):
    cluster = Cluster(root).start_all()
    (phone,), (stranger,) = create_group(cluster, "phone"), create_group(cluster, "stranger")
    laptop = Device(cluster, "laptop")
    link_code = laptop.create_identity("link")

    for adder in [stranger, phone] if has_trigger else [phone]:
        adder.run_command("add", "--timeout=120s", link_code, check=False)
    laptop.receive_inbox(10)

    assert stranger.get_id() not in [member["id"] for member in laptop.get_status()["members"]]
