"""`rotate-root` after a leak of the operator's directory, beside the other procedures."""

import base64
import re
import shutil
import signal
import socket
import ssl
import tomllib

import pytest
from harness.cluster import PORT, Cluster
from harness.devices import Device, Session, create_group, sync_devices
from harness.isolation import run_ip_commands
from harness.operator import copy_directory, read_files, replace_token, restore_backup, truncate_url
from harness.processes import SETUP_TIMEOUT_S, SORREL, require, require_condition, wait_until
from harness.services import PushService


def restart_processes(cluster, excluded_names=()):
    cluster.restart_nodes(*cluster.nodes)
    names = [name for name in cluster.processes if name not in (*cluster.nodes, *excluded_names)]
    cluster.stop_processes(*names, signal_number=signal.SIGTERM)
    cluster.start_processes(*names)
    cluster.wait_until_healthy()


def run_step(cluster, command, step):
    """Repeats the step while a report of a stopped gateway makes it fail."""
    require_condition(
        lambda: cluster.run_command(command, step, check=False).returncode == 0,
        f"`{command} {step}` failed",
    )


def complete_root_rotation(cluster):
    for step in ("finish", "verify"):
        restart_processes(cluster)
        run_step(cluster, "rotate-root", step)


@pytest.mark.usefixtures("high_priority")
def test_outdated_backup_does_not_destroy_the_offline_root_key(root, has_trigger):
    """The trigger is `rotate-root start` in a backup from before the last rotation."""
    cluster = Cluster(root, options=["--shards", 8]).start_all()
    key_file = shutil.move(cluster.directory / "operator/root-key.toml", root / "offline.toml")
    start_arguments = ["rotate-root", "start", "--root-key", key_file]
    current_directory, backup = (
        cluster.directory,
        copy_directory(cluster.directory, root / "backup"),
    )
    cluster.url = cluster.run_command(*start_arguments).stdout
    complete_root_rotation(cluster)
    [phone] = create_group(cluster, "phone")

    if has_trigger:
        cluster.directory = backup
        files = read_files(backup), key_file.read_bytes()
        for arguments in (
            start_arguments,
            ["rotate-root", "verify"],
            ["set-public-address", "a:1"],
        ):
            result = cluster.run_command(*arguments, check=False)
            assert result.returncode and "another certificate authority" in result.stderr
        # Without a node, only the key file shows that the directory is outdated.
        cluster.stop_processes(*cluster.nodes, signal_number=signal.SIGTERM)
        result = cluster.run_command(*start_arguments, check=False)
        assert result.returncode and "has a later root key" in result.stderr
        assert (read_files(backup), key_file.read_bytes()) == files
        cluster.directory = current_directory

    result = cluster.run_command(*start_arguments, check=False)
    assert result.returncode == 0, result.stderr
    assert phone.run_command("set-relay", "--relay", result.stdout, check=False).returncode == 0


def test_root_rotation_replaces_the_token_of_an_open_token_rotation(root, has_trigger):
    """The trigger is a `rotate-token start` that precedes the leak."""
    cluster = Cluster(root, options=["--shards", 8]).start_all()
    if has_trigger:
        cluster.run_command("rotate-token", "start")
        cluster.reload_gateways()
    leaked_config = tomllib.loads((cluster.directory / "gateway-0/config.toml").read_text())

    cluster.url = new_url = cluster.run_command("rotate-root", "start").stdout
    complete_root_rotation(cluster)
    create_group(cluster, "phone")

    for index, token in enumerate(leaked_config["access_tokens"]):
        cluster.url = replace_token(new_url, token)
        device = Device(cluster, f"leaked-token-{index}")
        device.create_identity("create")
        assert not device.try_send(b"note", 10), f"access_tokens[{index}] is still accepted"


def test_node_that_is_added_after_a_restore_refuses_the_replaced_authority(root, has_trigger):
    """The trigger is the backup that `start` asks for. The control restores one from after `verify`."""
    cluster = Cluster(root, options=["--shards", 8]).start_all()
    leaked_directory = copy_directory(cluster.directory, root / "leaked")
    cluster.run_command("rotate-root", "start")
    early_backup = copy_directory(cluster.directory, root / "early-backup")
    complete_root_rotation(cluster)
    backup = early_backup if has_trigger else copy_directory(cluster.directory, root / "backup")

    result = restore_backup(cluster, backup)
    assert result.returncode == 0, result.stderr
    [name] = cluster.add_nodes("a")
    cluster.start_processes(name)
    cluster.wait_until_healthy()

    # The leaked directory lists only the founders, so it gets the address of the new node.
    with open(leaked_directory / "cluster.toml", "a") as file:
        address = f"{cluster.network.get_address(name)}:{PORT}"
        file.write(f'\n[[nodes]]\nnode_id = 3\naddress = "{address}"\nzone = "a"\n')
    cluster.directory = leaked_directory
    assert not cluster.list_node_values("cell_count"), "the leaked operator certificate works"


def test_refresh_during_a_root_rotation_keeps_the_new_url_working(root, has_trigger, timeout_s):
    """The trigger is a backup from before `rotate-root start`."""
    cluster = Cluster(root, options=["--shards", 8]).start_all()
    phone, _ = create_group(cluster, "phone laptop")
    early_backup = copy_directory(cluster.directory, root / "early-backup")
    new_url = cluster.run_command("rotate-root", "start").stdout
    backup = early_backup if has_trigger else copy_directory(cluster.directory, root / "backup")
    restart_processes(cluster)
    phone.run_command("set-relay", "--relay", new_url)
    require(phone.try_send(b"before the restore", timeout_s), "the new URL does not work")

    # The gateway restarts from the restored directory, as after a copy of its config.toml.
    result = restore_backup(cluster, backup)
    require(has_trigger or result.returncode == 0, result.stderr)
    cluster.stop_processes("gateway-0", signal_number=signal.SIGTERM)
    cluster.start_processes("gateway-0")
    cluster.wait_until_healthy()

    assert phone.try_send(b"after the restore", timeout_s)
    assert result.returncode or result.stdout == new_url


def test_restore_before_any_deployment_keeps_the_new_token(root):
    cluster = Cluster(root, options=["--shards", 8]).start_all()
    backup = copy_directory(cluster.directory, root / "backup")
    machine_directory, cluster.directory = cluster.directory, backup
    new_url = cluster.run_command("rotate-root", "start").stdout
    cluster.directory = machine_directory

    assert restore_backup(cluster, backup).stdout == new_url


def test_root_rotation_completes_if_only_gateways_reach_the_notifier(root, has_trigger, timeout_s):
    """The trigger is the firewall of docs/notifier.md."""
    cluster = Cluster(root, options=["--shards", 8])
    address = cluster.network.add_host("notifier")
    cluster.run_command("add-notifier", f"{address}:{PORT}", "--push-origin=https://push.example")
    cluster.start_processes("notifier")
    cluster.start_all()
    if has_trigger:
        run_ip_commands(f"rule add iif lo to {address} prohibit")

    cluster.run_command("rotate-root", "start")
    restart_processes(cluster)
    run_step(cluster, "rotate-root", "finish")
    cluster.restart_nodes(*cluster.nodes)
    cluster.stop_processes("gateway-0", signal_number=signal.SIGTERM)
    cluster.start_processes("gateway-0")
    assert wait_until(
        lambda: (
            "notifier still trusts"
            in cluster.run_command("rotate-root", "verify", check=False).stderr
        ),
        timeout_s,
    )
    restart_processes(cluster)
    require_condition(
        lambda: cluster.get_metric("gateway-0", "notifier_links"),
        "the gateway has no notifier link",
    )

    assert wait_until(
        lambda: cluster.run_command("rotate-root", "verify", check=False).returncode == 0, timeout_s
    )


def test_device_with_a_url_without_root_keys_follows_a_root_rotation(root, has_trigger):
    """The trigger is a URL that ends after its token, which docs/protocol/wire.md allows."""
    cluster = Cluster(root, options=["--shards", 8]).start_all()
    [laptop] = create_group(cluster, "laptop")
    if has_trigger:
        cluster.url = truncate_url(cluster.url)
    phone = laptop.add_device("phone")

    new_url = cluster.run_command("rotate-root", "start").stdout

    result = phone.run_command("set-relay", "--relay", new_url, check=False)
    assert result.returncode == 0, result.stderr


@pytest.mark.known_issue("35.3")
def test_device_with_a_url_without_root_keys_follows_a_relay_of_0_4_0(
    root, fourth_release, has_trigger
):
    """The trigger is the same, for a relay whose chain does not begin with its verifying key."""
    cluster = Cluster(root, options=["--shards", 8], program=fourth_release)
    cluster.program = SORREL
    if has_trigger:
        cluster.url = truncate_url(cluster.url)
    phone = Device(cluster, "phone")
    phone.create_identity("create")

    new_url = cluster.run_command("rotate-root", "start").stdout

    assert phone.run_command("set-relay", "--relay", new_url, check=False).returncode == 0


def test_root_rotation_continues_in_a_restored_directory(root, has_trigger, timeout_s):
    """The trigger is a restore while one node still has its old certificate."""
    cluster = Cluster(root, options=["--shards", 8]).start_all()
    old_files = copy_directory(cluster.directory / "node-2", root / "node-2-machine")
    cluster.run_command("rotate-root", "start")
    backup = copy_directory(cluster.directory, root / "backup")
    cluster.restart_nodes("node-0", "node-1")
    cluster.stop_processes("gateway-0", signal_number=signal.SIGTERM)
    cluster.start_processes("gateway-0")
    if has_trigger:
        # This is what the machine of node-2 has, and what the restore copies back.
        copy_directory(old_files, cluster.directory / "node-2")
    current_directory = cluster.directory
    result = restore_backup(cluster, backup)
    require(result.returncode == 0, result.stderr)

    cluster.run_command("rotate-root", "start")
    # The processes continue in their own directories, and get the files that `start` names.
    for name in cluster.nodes:
        path = f"{name}/credentials/tls.pem"
        shutil.copy(backup / path, current_directory / path)
    cluster.directory = current_directory
    restart_processes(cluster)
    cluster.directory = backup

    assert wait_until(
        lambda: cluster.run_command("rotate-root", "finish", check=False).returncode == 0, timeout_s
    ), cluster.run_command("rotate-root", "finish", check=False).stderr


def test_root_rotation_writes_the_new_key_to_the_target_of_a_link(root, has_trigger):
    """The trigger is a symbolic link from the directory to the key's removable volume."""
    cluster = Cluster(root, options=["--shards", 8]).start_all()
    default_file = cluster.directory / "operator/root-key.toml"
    key_file = shutil.move(default_file, root / "offline.toml")
    previous_text = key_file.read_text()
    if has_trigger:
        default_file.symlink_to(key_file)
    options = [] if has_trigger else ["--root-key", key_file]

    result = cluster.run_command("rotate-root", "start", *options, check=False)

    assert default_file.is_symlink() or not default_file.exists(), (
        "the root key is in the directory"
    )
    assert result.returncode or key_file.read_text() != previous_text


@pytest.mark.known_issue("50.1")
def test_device_with_a_url_without_root_keys_works_on_a_rotated_relay(root, has_trigger):
    """The trigger is a root rotation before the device is created."""
    cluster = Cluster(root, options=["--shards", 8]).start_all()
    if has_trigger:
        cluster.url = cluster.run_command("rotate-root", "start").stdout
        complete_root_rotation(cluster)
    laptop, phone, tablet = (Device(cluster, name) for name in ("laptop", "phone", "tablet"))
    laptop.create_identity("create")
    cluster.url = truncate_url(cluster.url)
    phone.create_identity("create")
    require(phone.try_send(b"note", SETUP_TIMEOUT_S), "the URL without root keys does not work")
    addition = laptop.run_command("add", tablet.create_identity("link"), check=False)

    new_url = cluster.run_command("rotate-root", "start").stdout
    replacement = phone.run_command("set-relay", "--relay", new_url, check=False)

    errors = [result.stderr for result in (addition, replacement) if result.returncode]
    assert errors == []


def test_status_warns_while_the_nodes_accept_the_leaked_authority(root, has_trigger):
    """The trigger is a `finish` whose files only the gateway has loaded."""
    cluster = Cluster(root, options=["--shards", 8]).start_all()
    leaked_directory = copy_directory(cluster.directory, root / "leaked")
    cluster.run_command("rotate-root", "start")
    restart_processes(cluster)
    if has_trigger:
        run_step(cluster, "rotate-root", "finish")
        cluster.stop_processes("gateway-0", signal_number=signal.SIGTERM)
        cluster.start_processes("gateway-0")
        require_condition(
            lambda: "access token" not in cluster.run_command("status", check=False).stderr,
            "gateway-0 still accepts the old token",
        )

    result = cluster.run_command("status", check=False)

    cluster.directory = leaked_directory
    result_of_leaked = cluster.run_command("status", "--json", check=False)
    require('"cell_count"' in result_of_leaked.stdout, "the leaked certificate is refused")
    assert "rotate-root" in result.stderr, result.stdout.splitlines()[0]


def test_refresh_accepts_a_notifier_whose_secrets_are_only_on_its_machine(root, has_trigger):
    """The trigger is an absolute `secrets_file` that the operator's machine does not have."""
    cluster = Cluster(root, options=["--shards", 8])
    address = cluster.network.add_host("notifier")
    cluster.run_command("add-notifier", f"{address}:{PORT}", "--push-origin=https://push.example")
    cluster.start_all()
    if has_trigger:
        cluster.set_option(["notifier"], "secrets_file", "/run/secrets/notifier.toml")

    result = cluster.run_command("refresh", check=False)

    assert result.returncode == 0, result.stderr
    secrets_file = cluster.directory / "notifier/secrets.toml"
    previous_text = secrets_file.read_text()
    cluster.run_command("rotate-root", "start")
    assert secrets_file.read_text() != previous_text


@pytest.mark.usefixtures("high_priority")
def test_outdated_backup_is_refused_although_one_node_has_missed_the_rotation(root, has_trigger):
    """The trigger is that node-2, which was down during the rotation, returns with its old files."""
    cluster = Cluster(root, options=["--shards", 8]).start_all()
    key_file = (cluster.directory / "operator/root-key.toml").rename(root / "offline.toml")
    start_arguments = ["rotate-root", "start", "--root-key", key_file]
    backup = copy_directory(cluster.directory, root / "backup")
    cluster.stop_processes("node-2", signal_number=signal.SIGTERM)

    def restart_running_processes():
        names = list(cluster.processes)
        cluster.stop_processes(*names, signal_number=signal.SIGTERM)
        cluster.start_processes(*names)
        require_condition(lambda: all(map(cluster.is_healthy, names)), "a process is unhealthy")

    cluster.url = cluster.run_command(*start_arguments).stdout
    restart_running_processes()
    run_step(cluster, "rotate-root", "finish")
    restart_running_processes()
    phone = Device(cluster, "phone")
    phone.create_identity("create")
    require(phone.try_send(b"note", SETUP_TIMEOUT_S), "the new URL does not work")
    if has_trigger:
        copy_directory(backup / "node-2", cluster.directory / "node-2")
        cluster.start_processes("node-2")
        require_condition(lambda: cluster.list_samples("node-2"), "node-2 does not start")

    cluster.directory = backup
    result = cluster.run_command(*start_arguments, check=False)

    assert "another certificate authority" in result.stderr


def test_root_rotation_replaces_the_keys_of_the_notifier(root, has_trigger):
    """The trigger is that the notifier precedes the leak."""
    cluster = Cluster(root, options=["--shards", 8])
    if has_trigger:
        cluster.add_notifier("https://push.example")
    leaked_bytes = b"".join(read_files(cluster.directory).values())
    cluster.start_all().run_command("rotate-root", "start")
    complete_root_rotation(cluster)
    if not has_trigger:
        cluster.add_notifier("https://push.example")

    secrets = tomllib.loads((cluster.directory / "notifier/secrets.toml").read_text())
    assert "previous" not in secrets
    assert not any(secrets[key].encode() in leaked_bytes for key in ("seed", "vapid_key"))


def start_group_with_push(root):
    service, cluster = PushService(), Cluster(root, options=["--shards", 8])
    cluster.add_notifier(service.origin)
    laptop, phone = create_group(cluster.start_all(), "laptop phone")
    phone.run_command("set-push", "--web-push", f"{service.origin}/phone", "--timeout=120s")
    return service, cluster, laptop, phone


def is_push_sent(service, sender, timeout_s):
    service.paths.clear()
    session = Session(sender)
    session.send_blob(b"note")
    result = wait_until(lambda: service.paths, timeout_s)
    session.kill_process()
    return result


def test_device_is_woken_during_and_after_a_root_rotation(root, timeout_s):
    """Its first ticket works until `finish`, and the new URL makes it renew that ticket."""
    service, cluster, laptop, phone = start_group_with_push(root)

    url = cluster.run_command("rotate-root", "start").stdout
    restart_processes(cluster)
    sync_devices([phone, laptop], 2)
    assert is_push_sent(service, laptop, timeout_s)

    for device in (laptop, phone):
        device.run_command("set-relay", "--relay", url)
    sync_devices([phone])
    run_step(cluster, "rotate-root", "finish")
    restart_processes(cluster)
    sync_devices([phone, laptop], 2)
    assert is_push_sent(service, laptop, timeout_s)


def test_restored_device_wakes_a_peer_after_a_root_rotation(root, timeout_s):
    """Its original has acked the status with the peer's new ticket."""
    service, cluster, laptop, phone = start_group_with_push(root)
    sync_devices([laptop, phone], 2)
    backup = laptop.copy_directory("backup")
    url = cluster.run_command("rotate-root", "start").stdout
    restart_processes(cluster)
    for device in (laptop, phone, backup):
        device.run_command("set-relay", "--relay", url)
    sync_devices([phone, laptop], 3)
    run_step(cluster, "rotate-root", "finish")
    restart_processes(cluster)
    sync_devices([phone, laptop], 2)

    assert is_push_sent(service, backup, timeout_s)


@pytest.mark.known_issue("77.5")
def test_device_that_gets_the_new_url_early_is_woken(root, has_trigger, timeout_s):
    """The trigger is that the phone's last sync precedes the notifier's restart."""
    service, cluster, laptop, phone = start_group_with_push(root)
    url = cluster.run_command("rotate-root", "start").stdout
    restart_processes(cluster, excluded_names=["notifier"] if has_trigger else [])
    for device in (laptop, phone):
        device.run_command("set-relay", "--relay", url)
    sync_devices([phone, laptop], 2)

    restart_processes(cluster)
    run_step(cluster, "rotate-root", "finish")
    restart_processes(cluster)

    assert is_push_sent(service, laptop, timeout_s)


def load_server_context(credentials_file, copy_file):
    """OpenSSL reads an Ed25519 key only as version 1 of PKCS #8, so `copy_file` gets that form."""
    header, key_text, remainder = re.split(
        r"(?<=KEY-----\n)(.*?)(?=-----END)",
        credentials_file.read_text(),
        maxsplit=1,
        flags=re.DOTALL,
    )
    key = bytes.fromhex("302e020100300506032b657004220420") + base64.b64decode(key_text)[16:48]
    copy_file.write_text(header + base64.encodebytes(key).decode() + remainder)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(copy_file)
    return context


@pytest.mark.known_issue("18.4")
def test_device_refuses_a_replaced_gateway_certificate(root, has_trigger):
    """The trigger is that the device has yet to get the new URL."""
    cluster = Cluster(root, options=["--shards", 8]).start_all()
    [phone] = create_group(cluster, "phone")
    context = load_server_context(cluster.directory / "gateway-0/tls.pem", root / "copy.pem")
    new_url = cluster.run_command("rotate-root", "start").stdout
    complete_root_rotation(cluster)
    url = cluster.url if has_trigger else new_url

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(SETUP_TIMEOUT_S)
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        phone.run_command("set-relay", "--relay", url.replace(url.split("/")[2], address))
        session = Session(phone)
        with listener.accept()[0] as connection:
            try:
                request = context.wrap_socket(connection, server_side=True).recv(4096)
            except OSError:
                request = b""
        session.kill_process()

    assert b"Authorization" not in request
