"""The start of a control group."""

import os
import shutil
import signal
import time

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, decode_blobs, select_events
from harness.processes import SETUP_TIMEOUT_S, SORREL, require, require_condition, wait_until

REFUSAL = "most nodes have never served in this cluster"


def redeploy_nodes(cluster, names, image_directory):
    """Replaces the directories of the stopped nodes `names`."""
    for name in names:
        shutil.rmtree(cluster.directory / name)
        shutil.copytree(image_directory / name, cluster.directory / name)


def start_founders(cluster, founders):
    """Returns once node-0 has started a control group, or has decided against it."""
    log_path = cluster.root / "node-0.log"
    log_path.write_text("")
    cluster.start_processes(*founders)
    decisions = (REFUSAL, "starting a control group", "node_ids=[3, 4, 5, 6] do not answer")
    require_condition(
        lambda: any(text in log_path.read_text() for text in decisions), "node-0 is undecided"
    )


def test_founders_without_any_record_of_added_nodes_confirm_no_write(root, has_trigger):
    cluster = Cluster(root, "aaa").start_all()
    founders, added_nodes = list(cluster.nodes), cluster.add_nodes("bbcc")
    cluster.start_processes(*added_nodes)
    cluster.wait_until_healthy()
    phone, laptop = create_group(cluster, "phone laptop")
    cluster.network.partition_hosts(founders + cluster.gateways, added_nodes)

    cluster.stop_processes(*founders)
    for name in founders:
        shutil.rmtree(cluster.get_data_directory(name))
        if has_trigger:
            (cluster.directory / name / "credentials/added-nodes.toml").unlink()
    start_founders(cluster, founders)
    # After relay data loss, `sent` needs an answer of every member.
    Session(laptop)

    assert not phone.try_send(b"note", 30)
    assert not any(map(cluster.is_healthy, founders))
    cluster.network.heal_partitions()
    assert phone.try_send(b"note", 240)


@pytest.mark.parametrize("has_outdated_node", [False, True])
@pytest.mark.parametrize("is_copied_from_nodes", [False, True])
def test_redeployment_from_a_backup_starts_no_group(root, has_outdated_node, is_copied_from_nodes):
    """The outdated node has its data, and was down during the addition."""
    cluster = Cluster(root, "aaa", ["--shards", 8])
    backup = shutil.copytree(cluster.directory, root / "backup")
    founders = list(cluster.start_all().nodes)
    for name in founders if is_copied_from_nodes else []:
        path = f"{name}/credentials"
        shutil.copytree(cluster.directory / path, backup / path, dirs_exist_ok=True)
    cluster.stop_processes("node-2")
    machine_directory = (cluster.directory / "node-2").rename(root / "machine-2")
    shutil.copytree(backup / "node-2", cluster.directory / "node-2")
    cluster.add_nodes("b")
    shutil.rmtree(cluster.directory / "node-2")
    machine_directory.rename(cluster.directory / "node-2")
    cluster.stop_processes("node-0", "node-1")
    redeploy_nodes(cluster, founders[:2] if has_outdated_node else founders, backup)
    start_founders(cluster, founders)

    cluster.directory = backup
    result = cluster.run_command("status", "--wait", "--timeout=5s", check=False)

    assert REFUSAL in result.stderr
    assert cluster.list_control_nodes("leader") == []
    cluster.run_command("recover", "--no-other-nodes")
    cluster.wait_until_healthy()


def test_wait_forms_only_a_directory_that_was_just_created(root):
    cluster = Cluster(root)
    image_directory = shutil.copytree(cluster.directory, root / "image")
    start_founders(cluster, cluster.nodes)
    marker_path = cluster.directory / "operator/unformed"

    def is_refused():
        result = cluster.run_command("status", "--wait", "--timeout=3s", check=False)
        return REFUSAL in result.stderr

    os.utime(marker_path, (time.time() - 3601,) * 2)
    assert is_refused()
    os.utime(marker_path)
    cluster.wait_until_healthy()

    cluster.stop_processes(*cluster.nodes)
    redeploy_nodes(cluster, cluster.nodes, image_directory)
    start_founders(cluster, cluster.nodes)
    assert is_refused()


def test_node_records_its_service_before_it_votes(root):
    """Each start has no record, and the node is killed as soon as its metrics show a vote."""
    cluster = Cluster(root, "abcabc", ["--shards", 8]).start_all()
    # A member of the control group is asked for reports, and a report writes the record too.
    name = cluster.list_control_nodes(None)[0]
    marker_path = cluster.directory / name / "credentials/added-nodes.ctime"
    cluster.stop_processes(name)

    for _ in range(5):
        marker_path.unlink()
        cluster.start_processes(name)
        has_voted = wait_until(
            lambda: cluster.get_metric(name, "voting_shards"), SETUP_TIMEOUT_S, 0.005
        )
        cluster.stop_processes(name)

        assert has_voted
        assert marker_path.exists()


def test_upgraded_nodes_of_two_histories_start_a_group(root, previous_release):
    """No node votes before the group starts, because node-3 has the newer map and starts first."""
    cluster = Cluster(root, "abc", ["--shards", 8], program=previous_release).start_all()
    founders = list(cluster.nodes)
    cluster.start_processes(*cluster.add_nodes("a"))
    cluster.wait_until_healthy()
    cluster.erase_nodes(*founders)
    require_condition(lambda: cluster.get_metric("node-3", "map_version") >> 20, "no new group")
    cluster.wait_until_healthy()
    cluster.stop_processes("node-3")
    cluster.erase_nodes(*founders)
    require_condition(
        lambda: all(cluster.get_metric(name, "voting_shards") == 8 for name in founders),
        "a founder does not vote",
    )
    cluster.stop_processes(*founders, *cluster.gateways, signal_number=signal.SIGTERM)

    cluster.program = SORREL
    cluster.start_processes("node-3")
    for name in founders:
        cluster.start_processes(name)
        require_condition(
            lambda name=name: cluster.get_metric(name, "map_version") >> 20, f"{name} has no map"
        )

    assert wait_until(lambda: cluster.get_status()["healthy"], SETUP_TIMEOUT_S)


@pytest.mark.parametrize("command", ["form", "recover"])
def test_command_from_an_outdated_directory_hides_no_sent_blob(root, has_trigger, command):
    """The three founders hold one replica of each shard. The control omits `command`."""
    cluster = Cluster(root, "aaa", ["--shards", 8], gateway_count=2)
    current_directory = cluster.directory
    backup_directory = shutil.copytree(cluster.directory, root / "backup")
    founders, added_nodes = list(cluster.start_all().nodes), cluster.add_nodes("bbcc")
    cluster.start_processes(*added_nodes)
    wait_until(
        lambda: all(cluster.get_metric(n, "voting_shards") for n in added_nodes), SETUP_TIMEOUT_S
    )
    cluster.wait_until_healthy()
    phone, laptop = create_group(cluster, "phone laptop")
    cluster.network.partition_hosts([*founders, "gateway-0"], [*added_nodes, "gateway-1"])
    cluster.stop_processes(*founders, *cluster.gateways)

    cluster.directory = backup_directory
    cluster.start_processes(*founders, "gateway-0")
    wait_until(lambda: len(cluster.list_node_values("log_position")) == 3, SETUP_TIMEOUT_S)
    if has_trigger:
        result = cluster.run_command(command, check=False)
    with Session(phone) as phone_session, Session(laptop) as laptop_session:
        sessions = (phone_session, laptop_session)
        wait_until(lambda: all(s.get_sync_state() == "synced" for s in sessions), 30)
    entry_count = laptop.get_status()["inbox"]
    is_sent = phone.try_send(b"note", 15)

    # The laptop's next connection reaches the other gateway.
    cluster.stop_processes("gateway-0")
    cluster.directory = current_directory
    cluster.start_processes("gateway-1")
    require(
        wait_until(lambda: cluster.is_healthy("gateway-1"), SETUP_TIMEOUT_S),
        "gateway-1 is unhealthy",
    )
    is_synced, inbox = laptop.receive_inbox(30)
    new_entries = inbox[entry_count:]
    is_told = decode_blobs(new_entries) == [b"note"] or select_events(new_entries, "lost")
    assert not (is_sent and is_synced) or is_told, f"inbox={inbox}"
    assert not has_trigger or "--no-other-nodes" in result.stderr
