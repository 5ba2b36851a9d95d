"""Blocks at the end of a node's log are damaged, after they have confirmed a blob."""

import os
import shutil
import signal
import time

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, decode_blobs, select_events
from harness.processes import SETUP_TIMEOUT_S, require, wait_until

BLOCK_BYTES = 4096

# A blob of this size gives a frame of three data blocks and a parity block, and an empty frame.
BLOB_BYTES = 8500
COMMIT_BLOCK_COUNT = 5


def read_logs(cluster):
    return {path: path.read_bytes() for path in cluster.get_data_directory("node-0").glob("log-*")}


def list_written_blocks(earlier_logs, later_logs):
    """Returns the path and offset of each block that has changed to other bytes than zeros."""
    return [
        (path, offset)
        for path, data in later_logs.items()
        for offset in range(0, len(data), BLOCK_BYTES)
        if any(block := data[offset : offset + BLOCK_BYTES])
        and block != earlier_logs[path][offset : offset + BLOCK_BYTES]
    ]


def send_and_wait(session, blob):
    key = session.send_blob(blob)
    is_sent = wait_until(lambda: session.list_events("sent", key=key), SETUP_TIMEOUT_S, 0.001)
    require(is_sent, f"key={key} is not sent")


def pause_node_after_confirmation(cluster, session):
    """Pauses node-0 before its next write. Returns the `sent` blobs and the last blob's log blocks.

    An attempt is repeated if a second commit or the position file has followed that blob's commit.
    """
    position_path = cluster.directory / "node-0/credentials/node-0.position"
    blobs = []
    for attempt_index in range(100):
        time.sleep(0.7)
        blobs += [f"first {attempt_index}".encode(), os.urandom(BLOB_BYTES)]
        send_and_wait(session, blobs[-2])
        time.sleep(0.02)
        logs, position = read_logs(cluster), position_path.read_bytes()
        send_and_wait(session, blobs[-1])
        cluster.processes["node-0"].send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        blocks = list_written_blocks(logs, read_logs(cluster))
        # After ten attempts any block count is accepted, since the log may have another format.
        has_one_commit = len(blocks) == COMMIT_BLOCK_COUNT or attempt_index >= 10
        if has_one_commit and (position_path.read_bytes() == position or attempt_index >= 20):
            return blobs, blocks
        cluster.processes["node-0"].send_signal(signal.SIGCONT)
    require(False, "node-0 was not paused in time")


def damage_blocks(blocks):
    for path, offset in blocks:
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), os.urandom(BLOCK_BYTES), offset)


@pytest.mark.parametrize(
    "start", ["crash", "power_loss", "not_restored", "disks_are_never_restored", "one_replica"]
)
def test_damaged_last_frame_hides_no_sent_blob(root, has_trigger, timeout_s, start):
    """Every `start` but `crash` follows a power loss. The control damages one block."""
    cluster = Cluster(root, "a" if start == "one_replica" else "abc", ["--shards", 4])
    cluster.set_option(["node-0"], "runtime_directory", str(root / "runtime"))
    if start == "disks_are_never_restored":
        cluster.set_option(cluster.nodes, start, True)
    phone, laptop = create_group(cluster.start_all(), "phone laptop")
    cluster.stop_processes(*cluster.nodes[2:], signal_number=signal.SIGTERM)
    time.sleep(5)
    session = Session(phone)
    blobs, blocks = pause_node_after_confirmation(cluster, session)
    session.kill_process()
    cluster.stop_processes(*cluster.nodes[:2])

    if start != "crash":
        shutil.rmtree(root / "runtime")
    damage_blocks(blocks[1 : 3 if has_trigger else 2])
    cluster.start_processes("node-0", *cluster.nodes[2:])
    time.sleep(5)

    def has_served_or_found_damage():
        if start == "not_restored":
            cluster.run_command("recover", "--not-restored", 0, check=False)
        return (
            cluster.processes["node-0"].poll() is not None
            or cluster.get_metric("node-0", "voting_shards")
            or cluster.get_metric("node-0", "storage_faults_total")
        )

    # After a plain power loss it waits for node-1, its partner.
    assert start == "power_loss" or wait_until(has_served_or_found_damage, timeout_s)
    wait_until(lambda: cluster.get_metric("node-0", "voting_shards"), 15)
    is_synced, inbox = laptop.receive_inbox(15)
    assert not is_synced or select_events(inbox, "lost") or len(decode_blobs(inbox)) == len(blobs)


@pytest.mark.parametrize("zones", ["a", "abc"])
def test_node_repairs_one_damaged_block_of_its_log(root, has_trigger, timeout_s, zones):
    """A note writes a data block, a parity block and an empty frame, which the trigger damages."""
    cluster = Cluster(root, zones, ["--shards", 4]).start_all()
    phone, _ = create_group(cluster, "phone laptop")
    session = Session(phone)
    session.require_event("synced")
    time.sleep(2)
    logs = read_logs(cluster)
    for _ in range(3):
        send_and_wait(session, b"note")
        time.sleep(0.02)
    cluster.stop_processes("node-0")
    session.kill_process()
    blocks = list_written_blocks(logs, read_logs(cluster))
    require(len(blocks) > 3, f"block_count={len(blocks)}")
    damage_blocks([blocks[2 if has_trigger else 0]])

    cluster.start_processes("node-0")

    process = cluster.processes["node-0"]
    wait_until(lambda: process.poll() is not None or cluster.is_healthy("node-0"), timeout_s)
    assert process.poll() is None
    assert cluster.get_metric("node-0", "rejoins_total") == 0
