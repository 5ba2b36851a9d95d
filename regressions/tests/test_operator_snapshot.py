"""A volume snapshot of the operator's directory starts no second cluster."""

import shutil

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, decode_blobs, select_events
from harness.isolation import mount_image
from harness.processes import SETUP_TIMEOUT_S, require_condition, run_command, wait_until


@pytest.mark.parametrize("command", ["form", "recover"])
def test_command_from_a_volume_snapshot_hides_no_sent_blob(
    root, has_trigger, wrong_answer_timeout_s, command
):
    """The backup follows `create`. It is a snapshot of the volume, and in the control a file copy."""
    volume, snapshot = root / "volume", root / "snapshot"
    image_path = mount_image(volume, 64, "mkfs.ext4")
    cluster = Cluster(volume, "aaa", ["--shards", 8], gateway_count=2)
    cluster.root = root
    for name in cluster.nodes:
        cluster.set_option([name], "data_directory", str(root / f"{name}-data"))
    if has_trigger:
        run_command("sync", "--file-system", volume)
        run_command("cp", "--sparse=always", image_path, root / "snapshot.img")
        snapshot.mkdir()
        run_command("mount", "-o", "loop", root / "snapshot.img", snapshot)
    else:
        shutil.copytree(cluster.directory, snapshot / "relay")
    current_directory = cluster.directory
    founders, added_nodes = list(cluster.start_all().nodes), cluster.add_nodes("bbcc")
    for name in added_nodes:
        cluster.set_option([name], "data_directory", str(root / f"{name}-data"))
    cluster.start_processes(*added_nodes)
    require_condition(
        lambda: all(cluster.get_metric(name, "voting_shards") for name in added_nodes),
        "an added node has no shard",
    )
    cluster.wait_until_healthy()
    phone, laptop = create_group(cluster, "phone laptop")
    cluster.network.partition_hosts([*founders, "gateway-0"], [*added_nodes, "gateway-1"])
    cluster.stop_processes(*founders, *cluster.gateways)

    cluster.directory = snapshot / "relay"
    for name in founders:
        shutil.rmtree(root / f"{name}-data")
    cluster.start_processes(*founders, "gateway-0")
    require_condition(lambda: len(cluster.list_node_values("log_position")) == 3, "no founders")
    options = [f"--timeout={SETUP_TIMEOUT_S}s"] * (command == "form")
    result = cluster.run_command(command, *options, check=False)
    with Session(phone) as phone_session, Session(laptop) as laptop_session:
        sessions = (phone_session, laptop_session)
        wait_until(
            lambda: all(s.get_sync_state() == "synced" for s in sessions), wrong_answer_timeout_s
        )
    entry_count = laptop.get_status()["inbox"]
    is_sent = phone.try_send(b"note", wrong_answer_timeout_s)

    # The laptop's next connection reaches the other gateway.
    cluster.stop_processes("gateway-0")
    cluster.directory = current_directory
    cluster.start_processes("gateway-1")
    require_condition(lambda: cluster.is_healthy("gateway-1"), "gateway-1 is unhealthy")
    is_synced, inbox = laptop.receive_inbox(wrong_answer_timeout_s)
    new_entries = inbox[entry_count:]
    is_told = decode_blobs(new_entries) == [b"note"] or select_events(new_entries, "lost")
    assert not (is_sent and is_synced) or is_told, f"exit_code={result.returncode} {inbox=}"
