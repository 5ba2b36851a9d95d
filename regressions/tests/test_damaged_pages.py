"""Damaged index pages and directories of runs."""

import os
import signal
import threading
import time

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, decode_blobs
from harness.faults import flip_bit
from harness.processes import MIB, require, require_condition

INDEX_OFFSET = 100


@pytest.mark.known_issue("20.29", is_intermittent=True)
def test_damaged_index_page_heals_beside_a_dead_node_during_sends(root, has_trigger, timeout_s):
    """The trigger is the sends. The control has the same dead node and the same damage."""
    cluster = Cluster(root, "abc", ["--shards", 2]).start_all()
    phone, _ = create_group(cluster, "phone laptop")
    phone.send_blobs([os.urandom(MIB) for _ in range(8)])
    # After a checkpoint, the mailbox is in the largest run, which starts with its index.
    time.sleep(20)
    cluster.stop_processes("node-2")
    session, is_finished = Session(phone), threading.Event()
    # The repair can end within 0.5 s of the damage, so the session must be sending by then.
    session.require_event("sent", key=session.send_blob(b"first note"))

    def send_notes():
        while has_trigger and not is_finished.wait(0.05):
            session.send_blob(b"note")

    thread = threading.Thread(target=send_notes)
    thread.start()
    time.sleep(0.5)
    run_file = max(cluster.get_data_directory("node-1").glob("*.run"), key=os.path.getsize)
    flip_bit(run_file, INDEX_OFFSET)
    try:
        require_condition(
            lambda: (
                cluster.get_metric("node-1", "storage_faults_total")
                or "new incarnation" in (root / "node-1.log").read_text()
            ),
            "node-1 did not find the damage",
        )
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


def test_damaged_run_directories_on_all_replicas_lose_no_blob(root, has_trigger, timeout_s):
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

    assert decode_blobs(laptop.receive_inbox(timeout_s)[1]) == blobs
