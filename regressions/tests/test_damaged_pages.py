"""Damaged index pages and directories of runs."""

import contextlib
import os
import signal
import threading
import time

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, create_groups, decode_blobs
from harness.faults import flip_bit
from harness.processes import MIB, require, require_condition, wait_until

INDEX_OFFSET = 100


def read_index_byte(path):
    with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
        return os.pread(file.fileno(), 1, INDEX_OFFSET)


def damage_large_runs(directory):
    """Returns each damaged byte. The largest run may be the output of an interrupted merge."""
    damaged_bytes = {}
    for path in directory.glob("*.run"):
        with contextlib.suppress(FileNotFoundError):
            if os.path.getsize(path) > MIB:
                flip_bit(path, INDEX_OFFSET)
                damaged_bytes[path] = read_index_byte(path) or b"deleted"
    return damaged_bytes


@pytest.mark.parametrize("is_restarted", [False, True])
def test_damaged_index_page_heals_beside_a_dead_node_during_sends(
    root, has_trigger, timeout_s, is_restarted
):
    """The trigger is the sends. The control has the same dead node and the same damage."""
    cluster = Cluster(root, "abc", ["--shards", 1 if is_restarted else 2]).start_all()
    phone, _ = create_group(cluster, "phone laptop")
    phone.send_blobs([os.urandom(MIB) for _ in range(8)])
    # After a checkpoint, the mailbox is in the large runs, which start with their index.
    time.sleep(20)
    cluster.stop_processes("node-2")
    session, is_finished = Session(phone), threading.Event()
    session.require_event("sent", key=session.send_blob(b"first note"))

    def send_notes():
        while has_trigger and not is_finished.wait(0.05):
            session.send_blob(b"note")

    # Otherwise the repair could end before node-0 has a cell that node-1 lacks.
    if is_restarted:
        cluster.processes["node-1"].send_signal(signal.SIGSTOP)
    previous_count = cluster.get_metric("node-0", "inserted_cells_total")
    thread = threading.Thread(target=send_notes)
    thread.start()
    try:
        require_condition(
            lambda: (
                not has_trigger
                or cluster.get_metric("node-0", "inserted_cells_total") > previous_count
            ),
            "node-0 stored no cell",
        )
        if is_restarted:
            cluster.stop_processes("node-1")
        damaged_bytes = damage_large_runs(cluster.get_data_directory("node-1"))
        if is_restarted:
            cluster.start_processes("node-1")

        def has_found_damage():
            # A flush or a merge that is in progress may overwrite or replace a damaged page unread.
            is_on_disk = any(read_index_byte(path) == byte for path, byte in damaged_bytes.items())
            log = (root / "node-1.log").read_text()
            if cluster.get_metric("node-1", "storage_faults_total") or "new incarnation" in log:
                return True
            if not is_on_disk:
                print("no damaged page is on the disk; damaging the current runs")
                damaged_bytes.update(damage_large_runs(cluster.get_data_directory("node-1")))
            return False

        require_condition(has_found_damage, "node-1 did not find the damage")
        time.sleep(5)
    finally:
        is_finished.set()
        thread.join()

    cluster.start_processes(*cluster.add_nodes("c"))
    result = cluster.run_command("remove", 2, f"--timeout={min(timeout_s, 60)}s", check=False)
    print("cell_count:", cluster.list_node_values("cell_count"))
    is_sent = session.wait_for_event("sent", 10, key=session.send_blob(b"last note"))
    if not is_sent:
        cluster.run_command("recover", "--lost", 2)
        key = session.send_blob(b"after recover")
        print("sent after `recover --lost`:", session.wait_for_event("sent", 40, key=key))

    assert result.returncode == 0 and is_sent, result.stderr[-600:]


def damage_all_run_directories(root, has_trigger):
    """Returns a device, and the blobs in its mailbox. Its peer is offline."""
    cluster = Cluster(root, "abc", ["--shards", 1]).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    blobs = [os.urandom(MIB) for _ in range(4)]
    phone.send_blobs(blobs)
    # A checkpoint moves the cells from the log to runs.
    time.sleep(20)
    cluster.stop_processes(*cluster.nodes, signal_number=signal.SIGTERM)
    for name in cluster.nodes:
        run_files = list(cluster.get_data_directory(name).glob("*.run"))
        require(sum(map(os.path.getsize, run_files)) > MIB, f"{name} has no blob in a run")
        for path in filter(os.path.getsize, run_files if has_trigger else []):
            flip_bit(path, os.path.getsize(path) - 1)
    cluster.start_processes(*cluster.nodes)
    cluster.wait_until_healthy()
    return laptop, blobs


def test_damaged_run_directories_on_all_replicas_lose_no_blob(root, has_trigger, timeout_s):
    laptop, blobs = damage_all_run_directories(root, has_trigger)

    assert wait_until(lambda: decode_blobs(laptop.receive_inbox(5)[1]) == blobs, timeout_s)
    result = laptop.run_command("recv", "--timeout=10s", check=False)
    assert result.returncode == 0 or "the relay may have lost data; sync phone" in result.stderr


def test_device_is_synced_after_every_damaged_run_directory_is_reconstructed(
    root, has_trigger, timeout_s
):
    laptop, blobs = damage_all_run_directories(root, has_trigger)

    is_synced, inbox = laptop.receive_inbox(timeout_s)

    require(decode_blobs(inbox) == blobs, "a blob is missing")
    assert is_synced and laptop.try_send(b"note", timeout_s)


def test_node_starts_with_a_damaged_directory_and_index_page_in_one_run(
    root, has_trigger, timeout_s
):
    """The control damages only the directories."""
    cluster = Cluster(root, options=["--shards", 1]).start_all()
    (phone, laptop), (stranger, _) = create_groups(cluster, 2)
    blob = os.urandom(MIB)
    phone.send_blobs([blob])
    cluster.wait_until_healthy()
    cluster.restart_nodes("node-1")
    # The second run has one index page.
    stranger.send_blobs([b"note"])
    cluster.wait_until_healthy()
    cluster.stop_processes("node-1", signal_number=signal.SIGTERM)
    for path in filter(os.path.getsize, cluster.get_data_directory("node-1").glob("*.run")):
        flip_bit(path, os.path.getsize(path) - 1)
        if has_trigger:
            flip_bit(path, 1)

    cluster.start_processes("node-1")
    process = cluster.processes["node-1"]
    require_condition(
        lambda: process.poll() is not None or cluster.is_healthy("node-1"), "node-1 does not vote"
    )

    assert process.poll() is None, (root / "node-1.log").read_text().partition("panicked")[2][:200]
    assert decode_blobs(laptop.receive_inbox(timeout_s)[1]) == [blob]
