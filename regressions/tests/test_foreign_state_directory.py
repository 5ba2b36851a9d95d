"""A node that refuses the `state_directory` of another cluster changes no file."""

import shutil
import signal

import pytest
from harness.cluster import PORT, Cluster
from harness.devices import create_group, select_events
from harness.operator import copy_directory, read_files
from harness.processes import SETUP_TIMEOUT_S, require, wait_until


def set_state_directories(cluster):
    for name in cluster.nodes:
        cluster.set_option([name], "state_directory", str(cluster.root / f"state-{name}"))


def create_other_cluster(cluster):
    """Replaces the cluster's directory by a new one with the same addresses, and returns the old."""
    old_directory = cluster.directory.rename(cluster.root / "old-relay")
    nodes = [
        f"{cluster.network.get_address(n)}:{PORT}@{z}"
        for n, z in zip(cluster.nodes, "abc", strict=True)
    ]
    gateway = f"{cluster.network.get_address('gateway-0')}:{PORT}"
    options = ["--metrics-ip=0.0.0.0", "--shards", 8]
    url = cluster.run_command("create", "--node", *nodes, "--gateway", gateway, *options).stdout
    set_state_directories(cluster)
    return old_directory, url


def require_refusal(cluster, name):
    cluster.start_processes(name)
    require(
        cluster.processes.pop(name).wait(SETUP_TIMEOUT_S) == 1, f"{name} did not exit with code 1"
    )
    log = (cluster.root / f"{name}.log").read_text()
    require("belongs to another cluster" in log, log)


@pytest.fixture
def stopped_cluster(root):
    cluster = Cluster(root, options=["--shards", 8])
    set_state_directories(cluster)
    phone, _ = create_group(cluster.start_all(), "old-phone old-laptop")
    phone.send_blobs([b"note"])
    cluster.stop_processes(*cluster.processes, signal_number=signal.SIGTERM)
    return cluster


def test_new_cluster_forms_after_the_foreign_state_is_erased(root, stopped_cluster, has_trigger):
    """Follows "erase it". The trigger is the refused start."""
    cluster = stopped_cluster
    _, cluster.url = create_other_cluster(cluster)
    for name in cluster.nodes:
        if has_trigger:
            require_refusal(cluster, name)
        shutil.rmtree(root / f"state-{name}")
    cluster.start_processes(*cluster.nodes, *cluster.gateways)

    result = cluster.run_command("form", f"--timeout={SETUP_TIMEOUT_S}s", check=False)

    assert result.returncode == 0, result.stderr
    phone, laptop = create_group(cluster, "phone laptop")
    phone.send_blobs([b"note"])
    assert select_events(laptop.receive_synced_inbox(), "lost") == []


def test_node_starts_with_its_own_credentials_after_a_refusal(root, stopped_cluster, has_trigger):
    """Follows "use that cluster's credentials", on an empty disk. The trigger is the refused start."""
    cluster = stopped_cluster
    old_directory, _ = create_other_cluster(cluster)
    state_files = read_files(root / "state-node-0")
    if has_trigger:
        require_refusal(cluster, "node-0")
    changed_names = [
        path.name
        for path, contents in read_files(root / "state-node-0").items()
        if state_files.get(path) != contents
    ]
    for name in [*cluster.nodes, *cluster.gateways, "operator"]:
        copy_directory(old_directory / name, cluster.directory / name)
    cluster.start_processes("node-0")

    has_exited = wait_until(lambda: cluster.processes["node-0"].poll() is not None, 5)

    assert (has_exited, changed_names) == (False, [])
