"""The restore of docs/operations.md."""

import re
import shutil
import tomllib

from harness.cluster import Cluster
from harness.devices import Session, create_group
from harness.isolation import ROUTER_ADDRESS
from harness.processes import require, require_condition


def copy_without_data(source, target):
    return shutil.copytree(source, target, ignore=lambda *_: ["data"], dirs_exist_ok=True)


def restore_directory(cluster, backup, names):
    """Copies the processes `names` into `backup`, and returns the result of `refresh` there."""
    for name in names:
        copy_without_data(cluster.directory / name, backup / name)
    cluster.directory = backup
    return cluster.run_command("refresh", check=False)


def load_config(cluster, name):
    return tomllib.loads((cluster.directory / name / "config.toml").read_text())


def remove_first_gateway(cluster):
    cluster.stop_processes("gateway-0")
    cluster.run_command("remove-gateway", 0)
    cluster.gateways.remove("gateway-0")


def rotate_key(cluster):
    cluster.run_command("rotate-key", "start")
    cluster.restart_nodes(*cluster.nodes)
    cluster.run_command("rotate-key", "activate")
    cluster.reload_gateways()
    cluster.run_command("rotate-key", "finish")
    cluster.restart_nodes(*cluster.nodes)


def test_refresh_adds_no_retired_notifier_address(root, has_trigger):
    cluster = Cluster(root, gateway_count=2)
    cluster.run_command("add-notifier", f"{ROUTER_ADDRESS}:7500")
    cluster.start_all()
    backup = copy_without_data(cluster.directory, root / "backup")

    for name in cluster.gateways:
        path = cluster.directory / name / "config.toml"
        path.write_text(re.sub(r"(?m)^notifier_address = .*\n", "", path.read_text()))
    cluster.reload_gateways()
    if has_trigger:
        remove_first_gateway(cluster)
    restore_directory(cluster, backup, cluster.nodes + cluster.gateways)

    assert "notifier_address" not in load_config(cluster, "gateway-1")


def test_refresh_keeps_the_aperture_width_of_the_running_gateways(root, has_trigger):
    cluster = Cluster(root, gateway_count=2).start_all()
    backup = copy_without_data(cluster.directory, root / "backup")

    cluster.set_option(cluster.gateways, "width", 3)
    if has_trigger:
        remove_first_gateway(cluster)
    result = restore_directory(cluster, backup, cluster.nodes + cluster.gateways)
    require(result.returncode == 0, result.stderr)

    assert load_config(cluster, "gateway-1")["aperture"]["width"] == 3


def test_one_rotation_supersedes_the_keys_that_a_backup_lacks(root, has_trigger):
    cluster = Cluster(root).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    if has_trigger:
        cluster.run_command("rotate-key", "start")
    backup = copy_without_data(cluster.directory, root / "backup")
    for _ in range(2):
        rotate_key(cluster)
    phone.send_blobs([b"before"])

    cluster.stop_processes(*cluster.nodes, *cluster.gateways)
    cluster.directory = backup
    cluster.start_all("--no-other-nodes")
    Session(phone)
    if has_trigger:
        require_condition(
            lambda: "later relay key" in cluster.run_command("status", check=False).stdout,
            "status does not report the outdated key",
        )
    rotate_key(cluster)
    Session(laptop)

    assert phone.try_send(b"after", 45)


def replace_nodes(cluster, old_ids, zones):
    """Adds one node for each character of `zones`, and removes the nodes `old_ids`."""
    cluster.start_processes(*cluster.add_nodes(zones))
    cluster.wait_until_healthy()
    for name in (f"node-{node_id}" for node_id in old_ids):
        cluster.run_command("remove", name.removeprefix("node-"))
        cluster.stop_processes(name)
    cluster.reload_gateways()


def test_restore_completes_after_an_added_node_of_three_is_lost(root, has_trigger):
    cluster = Cluster(root, options=["--shards", 8]).start_all()
    backup = copy_without_data(cluster.directory, root / "backup")
    replace_nodes(cluster, [0] if has_trigger else [], "a")

    cluster.stop_processes("node-3")
    require(restore_directory(cluster, backup, cluster.processes).returncode, "refresh succeeded")
    cluster.run_command(*(["recover", "--lost", 3] if has_trigger else ["remove", 3]))

    assert cluster.run_command("refresh", check=False).returncode == 0
    address = f"{cluster.network.add_host('node-4')}:7400@a"
    assert cluster.run_command("add-node", address, check=False).returncode == 0


def test_restore_completes_after_all_listed_nodes_were_replaced(root, has_trigger):
    cluster = Cluster(root, options=["--shards", 8]).start_all()
    backup = copy_without_data(cluster.directory, root / "backup")
    replace_nodes(cluster, [0, 1, 2] if has_trigger else [0, 1], "abc")

    assert restore_directory(cluster, backup, cluster.processes).returncode == 0
