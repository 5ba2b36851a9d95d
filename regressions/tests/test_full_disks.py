"""A full relay refuses writes, and still delivers, repairs and frees space."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, create_groups, decode_blobs
from harness.isolation import fill_volume, keep_volumes_full, mount_volume
from harness.processes import MIB, require, require_condition, wait_until


def start_cluster_on_volumes(root, size):
    cluster = Cluster(root, options=["--shards", 16])
    for name in cluster.nodes:
        mount_volume(cluster.get_data_directory(name), size)
    return cluster.start_all()


def restart_node(cluster, name, run_while_stopped):
    cluster.stop_processes(name, signal_number=signal.SIGTERM)
    run_while_stopped()
    cluster.start_processes(name)
    require_condition(lambda: cluster.is_healthy(name), f"{name} does not vote")
    time.sleep(3)


def set_capacity(cluster, used_percent):
    """Sets `capacity` so that the cells of node-0 are `used_percent` of it."""
    cell_count = cluster.get_metric("node-0", "cells")
    cluster.set_option(cluster.nodes, "capacity", cell_count * 1024 * 100 // used_percent)


def start_full_cluster(root, used_percent):
    """Returns a cluster at `used_percent` of its capacity, and a pair with empty mailboxes."""
    cluster = Cluster(root, options=["--shards", 16]).start_all()
    (filler, _), pair = create_groups(cluster, 2)
    filler.send_blobs([os.urandom(4 * MIB)])
    cluster.wait_until_healthy()
    set_capacity(cluster, used_percent)
    cluster.restart_nodes(*cluster.nodes)
    return cluster, pair


def fill_disks(cluster, used_percent):
    """Grows another program's file on each node's volume until that is `used_percent` full."""

    def fill_next_disk():
        for name in cluster.nodes:
            if cluster.get_metric(name, "used_percent") < used_percent:
                directory = cluster.get_data_directory(name)
                store_bytes = cluster.get_metric(name, "disk_bytes")
                target_bytes = store_bytes * (99 - used_percent) // used_percent
                added_bytes = cluster.get_metric(name, "available_bytes") - target_bytes
                with open(directory / "other-file", "ab") as file:
                    file.write(bytes(max(added_bytes, 4096)))
                time.sleep(2.5)
                return False
        return True

    require_condition(fill_next_disk, f"the nodes do not reach used_percent={used_percent}")


def test_full_relay_delivers_after_a_rolling_restart(root, has_trigger, timeout_s):
    cluster = start_cluster_on_volumes(root, "128m")
    (filler, _), (phone, laptop) = create_groups(cluster, 2)
    filler.send_blobs([os.urandom(MIB) for _ in range(16)])
    # After a checkpoint and a restart, the size of the store stays nearly constant.
    time.sleep(15)
    cluster.restart_nodes(*cluster.nodes)
    fill_disks(cluster, 92)
    for name in cluster.nodes:
        restart_node(cluster, name, lambda: has_trigger and phone.send_blobs([b"note"]))
        if not has_trigger:
            phone.send_blobs([b"note"])
    fill_disks(cluster, 100)

    session = Session(laptop)

    assert wait_until(lambda: len(session.list_blobs()) == 3, timeout_s)


def test_restarted_node_catches_up_above_90_percent(root, has_trigger, timeout_s):
    cluster, (phone, _) = start_full_cluster(root, 92 if has_trigger else 85)

    restart_node(cluster, "node-2", lambda: phone.send_blobs([b"note"]))

    assert wait_until(lambda: cluster.get_status()["is_replicated"], timeout_s, 1)


def test_erased_node_rejoins_above_90_percent(root, has_trigger, timeout_s):
    cluster, _ = start_full_cluster(root, 100 if has_trigger else 85)
    # It limits the size of a page, so that the large mailbox takes many.
    cluster.set_option(["node-2"], "repair_rate", MIB)

    cluster.erase_nodes("node-2")

    assert wait_until(
        lambda: cluster.is_healthy("node-2") and cluster.get_status()["is_replicated"], timeout_s, 1
    )


def test_send_is_answered_when_another_program_has_filled_the_disks(root, has_trigger, timeout_s):
    cluster = start_cluster_on_volumes(root, "256m")
    phone, _ = create_group(cluster, "phone laptop")
    phone.send_blobs([b"before"])
    for name in cluster.nodes:
        fill_volume(cluster.get_data_directory(name), 0 if has_trigger else 8 * MIB)
    # The next checkpoint of each node finds the disk full.
    time.sleep(25)

    session = Session(phone)
    session.send_blob(os.urandom(50_000))

    assert wait_until(
        lambda: session.list_events("sent") + session.list_events("refused"), timeout_s
    )


def keep_disks_full(cluster):
    keep_volumes_full([cluster.get_data_directory(name) for name in cluster.nodes])
    require_condition(
        lambda: all(cluster.get_metric(name, "used_percent") == 100 for name in cluster.nodes),
        "the nodes do not reach used_percent=100",
    )


@pytest.mark.parametrize("has_restart", [False, True])
def test_relay_refuses_and_delivers_when_another_program_has_filled_the_disks(
    root, has_restart, has_trigger, timeout_s
):
    cluster = start_cluster_on_volumes(root, "256m")
    phone, laptop = create_group(cluster, "phone laptop")
    blob = os.urandom(MIB)
    phone.send_blobs([blob])
    log_files = [
        path for name in cluster.nodes for path in cluster.get_data_directory(name).glob("log-?")
    ]
    # A log that an idle checkpoint has emptied cannot commit without new blocks.
    require_condition(
        lambda: not any(path.stat().st_size for path in log_files), "a log is not empty"
    )
    if has_trigger:
        keep_disks_full(cluster)
    if has_restart:
        cluster.stop_processes(*cluster.nodes)
        cluster.start_processes(*cluster.nodes)

    session = Session(phone)
    session.send_blob(os.urandom(50_000))

    assert session.wait_for_event("refused" if has_trigger else "sent", timeout_s)
    is_synced, inbox = laptop.receive_inbox(timeout_s)
    assert is_synced
    assert blob in decode_blobs(inbox)
    assert wait_until(
        lambda: all(cluster.get_metric(name, "cells") < 100 for name in cluster.nodes), timeout_s
    )
    assert not has_trigger or wait_until(
        lambda: all(cluster.get_metric(name, "disk_bytes") < MIB / 2 for name in cluster.nodes),
        timeout_s,
    )


# Takes all space of a volume, and retries every millisecond after ENOSPC.
APPEND_PROGRAM = """
import os, sys, time
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
buffer = bytes(1 << 20)
while True:
    try:
        os.write(descriptor, buffer)
    except OSError:
        time.sleep(0.001)
"""


@pytest.mark.parametrize("blob_count", [2, 8])
def test_removals_continue_if_disks_fill_after_a_checkpoint(root, blob_count, timeout_s):
    """Bug 20.232. A merge of 2 blobs fits the reserve."""
    cluster = start_cluster_on_volumes(root, "256m")
    directories = [cluster.get_data_directory(name) for name in cluster.nodes]
    phone, laptop = create_group(cluster, "phone laptop")
    blobs = [os.urandom(MIB) for _ in range(blob_count)]
    phone.send_blobs(blobs)
    log_files = [path for directory in directories for path in directory.glob("log-?")]
    require_condition(lambda: not any(map(os.path.getsize, log_files)), "a log is not empty")
    for directory in directories:
        subprocess.Popen([sys.executable, "-c", APPEND_PROGRAM, directory / "other-file"])
    # The next checkpoint of each node finds the disk full.
    time.sleep(25)

    is_synced, inbox = laptop.receive_inbox(timeout_s)

    assert (is_synced, len(decode_blobs(inbox))) == (True, len(blobs))
    assert wait_until(
        lambda: all(cluster.get_metric(name, "cells") < 100 for name in cluster.nodes), timeout_s
    )


def test_full_relay_delivers_and_frees_space_after_all_nodes_lose_power(
    root: Path, timeout_s: float
) -> None:
    """Each node lacks a blob that the others have, so none can vote without storing cells."""
    cluster = Cluster(root, options=["--shards", 16])
    cluster.set_option(cluster.nodes, "runtime_directory", str(root / "runtime"))
    cluster.set_option(cluster.nodes, "repair_rate", "1KiB")
    for name in cluster.nodes:
        mount_volume(cluster.get_data_directory(name), "256m")
    groups = create_groups(cluster.start_all(), 3)
    blob = os.urandom(300_000)
    for name, (sender, _) in zip(cluster.nodes, groups, strict=True):
        cluster.stop_processes(name)
        sender.send_blobs([blob])
        cluster.start_processes(name)
        require_condition(lambda: all(map(cluster.is_healthy, cluster.nodes)), "a node waits")
    keep_disks_full(cluster)
    require(not cluster.get_status()["is_replicated"], "repair has finished")
    cluster.stop_processes(*cluster.nodes)
    shutil.rmtree(root / "runtime")
    cluster.set_option(cluster.nodes, "repair_rate", "1GiB")
    cluster.start_processes(*cluster.nodes)

    assert wait_until(lambda: all(map(cluster.is_healthy, cluster.nodes)), timeout_s)
    for _, recipient in groups:
        is_synced, inbox = recipient.receive_inbox(timeout_s)
        assert (is_synced, decode_blobs(inbox)) == (True, [blob])
    assert wait_until(
        lambda: all(cluster.get_metric(name, "cells") < 100 for name in cluster.nodes), timeout_s
    )


@pytest.mark.parametrize("zones", ["abc", "abcabc"])
def test_nodes_can_be_added_after_two_voters_have_run_out_of_space(root, has_trigger, zones):
    """Another program fills their volumes, and stops. The control leaves 4 MiB."""
    cluster = Cluster(root, zones, ["--shards", 16])
    for name in cluster.nodes:
        mount_volume(cluster.get_data_directory(name), "200M")
    cluster.start_all()
    names = cluster.list_control_nodes("leader") + cluster.list_control_nodes("voter")
    # A node frees its log once it notices the full disk, so the program writes for a while.
    for _ in range(50):
        for name in names[:2]:
            fill_volume(cluster.get_data_directory(name), 0 if has_trigger else 4 * MIB)
        time.sleep(0.1)

    for index in range(3):
        address = f"{cluster.network.add_host(f'new-{index}')}:7400@a"
        result = cluster.run_command("add-node", address, check=False)
        assert result.returncode == 0, result.stderr


def test_full_node_gives_away_its_empty_shards(root, timeout_s):
    """The shards of a new relay are empty, and on a full node they would refuse every append."""
    cluster = Cluster(root, "abcabc", ["--shards", 16])
    for name in cluster.nodes:
        mount_volume(cluster.get_data_directory(name), "400M")
    name = cluster.start_all().list_control_nodes(None)[0]

    keep_volumes_full([cluster.get_data_directory(name)])

    assert wait_until(lambda: cluster.list_node_values("shard_count").get(name) == 0, timeout_s)
    phone, _ = create_group(cluster, "phone laptop")
    assert phone.try_send(b"note", timeout_s)
