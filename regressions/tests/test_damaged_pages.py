"""A damaged index page of a mailbox that is being written, beside a dead node."""

import os
import threading
import time

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group
from harness.processes import MIB, require_condition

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
    with open(run_file, "r+b") as file:
        (byte,) = os.pread(file.fileno(), 1, INDEX_OFFSET)
        os.pwrite(file.fileno(), bytes([byte ^ 1]), INDEX_OFFSET)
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
