"""`refresh` must not give the running gateways the settings of a removed one."""

import hashlib
import re
import shutil
import ssl
import tomllib

from harness.cluster import PORT, Cluster
from harness.isolation import ROUTER_ADDRESS
from harness.operator import copy_directory, read_files, restore_backup
from harness.processes import require

NEW_ADDRESS = f"{ROUTER_ADDRESS}:7600"


def test_refresh_keeps_the_notifier_address_of_the_running_gateways(root, has_trigger):
    cluster = Cluster(root, gateway_count=2)
    cluster.run_command("add-notifier", f"{ROUTER_ADDRESS}:7500")
    cluster.start_all()
    backup = shutil.copytree(cluster.directory, root / "backup", ignore=lambda *_: ["data"])

    # The notifier moves to another port, and gateway 0 is removed.
    cluster.set_option(["notifier"], "listen_address", NEW_ADDRESS)
    cluster.set_option(cluster.gateways, "notifier_address", NEW_ADDRESS)
    cluster.reload_gateways()
    names = [*cluster.nodes, *cluster.gateways, "notifier"]
    if has_trigger:
        cluster.stop_processes("gateway-0")
        cluster.run_command("remove-gateway", 0)
        names.remove("gateway-0")

    # The restore of docs/operations.md.
    for name in names:
        source = cluster.directory / name
        shutil.copytree(source, backup / name, ignore=lambda *_: ["data"], dirs_exist_ok=True)
    cluster.directory = backup
    result = cluster.run_command("refresh", check=not has_trigger)

    config = tomllib.loads((backup / "gateway-1" / "config.toml").read_text())
    assert config["notifier_address"] == NEW_ADDRESS
    if result.returncode:
        assert "notifier_address" in result.stderr


def test_backup_from_before_a_removal_is_refused_until_that_is_repeated(root):
    cluster = Cluster(root, "abca", ["--shards", 8]).start_all()
    backup = copy_directory(cluster.directory, root / "backup")
    cluster.run_command("remove", 0)
    cluster.directory, files = backup, read_files(backup)

    result = cluster.run_command("rotate-key", "start", check=False)

    assert "lacks the removal of node-0" in result.stderr
    assert read_files(backup) == files
    cluster.run_command("remove", 0)
    cluster.run_command("rotate-key", "start")


def test_verify_revokes_a_gateway_that_was_added_and_removed_after_the_backup(root):
    cluster = Cluster(root, options=["--shards", 8]).start_all()
    backup = copy_directory(cluster.directory, root / "backup")
    cluster.run_command("add-gateway", f"{cluster.network.add_host('gateway-1')}:{PORT}")
    certificate_text = (cluster.directory / "gateway-1/tls.pem").read_text()
    certificate = re.search(r"(?s)-+BEGIN CERTIFICATE.*?END CERTIFICATE-+", certificate_text)[0]
    digest = hashlib.sha256(ssl.PEM_cert_to_DER_cert(certificate)).hexdigest()
    cluster.run_command("remove-gateway", 1)
    machine_directory = cluster.directory

    require(restore_backup(cluster, backup).returncode == 0, "`refresh` failed")
    for step in ("start", "finish", "verify"):
        cluster.run_command("rotate-token", step)
        copy_directory(backup / "gateway-0", machine_directory / "gateway-0")
        cluster.reload_gateways()

    for name in cluster.nodes:
        path = machine_directory / name / "credentials/directory-record.toml"
        assert tomllib.loads(path.read_text())["revoked_certificate_digests"] == [digest]


def test_refresh_deletes_only_the_position_files_that_were_copied_back(root):
    """A later deployment would install them, and their nodes would declare a data loss."""
    cluster = Cluster(root, options=["--shards", 8]).start_all()
    machine_directory = cluster.directory
    cluster.run_command("refresh")

    result = restore_backup(cluster, copy_directory(machine_directory, root / "backup"))

    assert result.returncode == 0, result.stderr
    assert not list(cluster.directory.rglob("*.position"))
    assert len(list(machine_directory.rglob("*.position"))) == 3


def test_outdated_backup_prints_no_url_with_a_revoked_token(root):
    cluster = Cluster(root, options=["--shards", 8]).start_all()
    backup = copy_directory(cluster.directory, root / "backup")
    for step in ("start", "finish", "verify"):
        url = cluster.run_command("rotate-token", step).stdout
        cluster.reload_gateways()
    for name in cluster.nodes + cluster.gateways:
        copy_directory(cluster.directory / name, backup / name)
    cluster.directory = backup

    assert cluster.run_command("set-public-address", url.split("/")[2]).stdout == ""
    assert cluster.run_command("refresh").stdout == url
