"""What an operator is told about a relay that does not work."""

import shutil

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group
from harness.faults import stall_fsync
from harness.processes import require_condition, wait_until


@pytest.mark.parametrize("has_traffic", [False, True])
def test_node_with_hung_fsync_is_unhealthy(root, has_traffic, timeout_s):
    cluster = Cluster(root).start_all()
    phone, _ = create_group(cluster, "phone laptop")

    tracer = stall_fsync(cluster.processes["node-0"].pid)
    if has_traffic:
        phone.send_blobs([b"note"])

    assert wait_until(lambda: not cluster.is_healthy("node-0"), timeout_s)
    status = cluster.get_status()
    assert not status["is_replicated"]
    assert "node_ids=[0] cannot write to or read from their disks" in status["problems"]
    tracer.terminate()
    cluster.wait_until_healthy()


def test_waiting_node_names_a_stalled_witness_which_can_be_declared_lost(root, timeout_s):
    cluster = Cluster(root).start_all()
    phone, _ = create_group(cluster, "phone laptop")
    cluster.stop_processes("node-1")
    tracer = stall_fsync(cluster.processes["node-2"].pid)
    # Without its runtime files, node-1 needs both witnesses.
    cluster.set_option(["node-1"], "runtime_directory", str(root / "runtime"))
    cluster.start_processes("node-1")

    expected = {
        "node_ids=[1] are starting or copying shards, and wait for node_ids=[2] before they vote",
        "node_ids=[2] cannot write to or read from their disks",
    }

    def list_causes():
        return {problem.split(";")[0] for problem in cluster.get_status()["problems"]}

    assert wait_until(lambda: expected <= list_causes(), timeout_s)
    cluster.run_command("recover", "--lost", 2)
    assert phone.try_send(b"note", timeout_s)
    tracer.terminate()


def rebuild_relay_from_backup(root, has_trigger):
    """Returns the cluster and a device. The trigger is a key rotation after the backup."""
    cluster = Cluster(root).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    backup = shutil.copytree(cluster.directory, root / "backup", ignore=lambda *_: ["data"])
    cluster.run_command("rotate-key", "start")
    cluster.restart_nodes(*cluster.nodes)
    if has_trigger:
        cluster.run_command("rotate-key", "activate")
        cluster.reload_gateways()
        require_condition(
            lambda: cluster.run_command("rotate-key", "finish", check=False).returncode == 0,
            "the gateway does not announce the new key",
        )
    phone.send_blobs([b"before"])

    cluster.stop_processes(*cluster.processes)
    shutil.rmtree(cluster.directory)
    shutil.copytree(backup, cluster.directory)
    cluster.start_all("--no-other-nodes")
    # After relay data loss, `sent` needs an answer of every member.
    Session(laptop)
    return cluster, phone


def test_device_does_not_return_to_the_relay_key_of_an_old_backup(root, has_trigger, timeout_s):
    """The holder of a leaked key could announce it in the same way."""
    cluster, phone = rebuild_relay_from_backup(root, has_trigger)

    assert phone.try_send(b"after", 30 if has_trigger else timeout_s) != has_trigger
    assert ("rotate-key" in str(cluster.get_status()["problems"])) == has_trigger


def test_documented_rotation_resumes_a_relay_from_an_old_backup(root, has_trigger, timeout_s):
    cluster, phone = rebuild_relay_from_backup(root, has_trigger)
    session = Session(phone)
    key = session.send_blob(b"after")
    require_condition(
        lambda: cluster.get_status()["healthy"] != has_trigger, "`status` misjudges the relay key"
    )
    cluster.run_command("rotate-key", "start")
    for name in cluster.nodes:
        cluster.restart_nodes(name)
        result = cluster.run_command("status", "--wait", f"--timeout={timeout_s}s", check=False)
        assert result.returncode == 0, result.stderr[-600:]
    cluster.run_command("rotate-key", "activate")
    cluster.reload_gateways()

    assert session.wait_for_event("sent", timeout_s, key=key)


def test_restored_backup_does_not_print_a_retired_address(root, has_trigger):
    cluster = Cluster(root, options=["--public-address", "retired.invalid:443"]).start_all()
    summary_file = cluster.directory / "cluster.toml"
    old_summary = summary_file.read_bytes()
    cluster.run_command("set-public-address", "current.invalid:443")
    if has_trigger:
        summary_file.write_bytes(old_summary)

    assert "retired.invalid" not in cluster.run_command("rotate-token", "start", check=False).stdout
    assert "current.invalid" in cluster.run_command("refresh", check=False).stdout


def test_backup_from_before_add_notifier_is_refused(root, has_trigger):
    cluster = Cluster(root).start_all()
    files = [cluster.directory / name for name in ("cluster.toml", "gateway-0/config.toml")]
    backup = {file: file.read_bytes() for file in files}
    cluster.run_command("add-notifier", "127.0.0.1:7600")
    if has_trigger:
        for file, contents in backup.items():
            file.write_bytes(contents)

    for command in (["rotate-token", "start"], ["refresh"]):
        message = cluster.run_command(*command, check=False).stderr
        assert ("notifier_address" in message) == has_trigger
