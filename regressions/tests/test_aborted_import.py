"""After a read error in an import, a node still votes only once a manifest names its runs."""

import os
import time

from harness.cluster import Cluster
from harness.devices import create_group, decode_blobs, select_events
from harness.nodes import inject_thread_fault, remove_cluster
from harness.processes import MIB, require, require_condition, wait_until

# A node that waits for its manifest gets that manifest after this time.
MANIFEST_DELAY_S = 15
MAX_TRIAL_COUNT = 15

# In its first seconds, a node pulls a shard instead of importing it.
SETTLE_TIME_S = 6

BLOB = os.urandom(8 * MIB)


def stop_tracer(tracer):
    tracer.terminate()
    tracer.wait()


def run_trial(root, has_trigger, timeout_s):
    """Returns `is_synced` and the inbox, or None if node-2 has not imported the blob."""
    root.mkdir()
    cluster = Cluster(root, options=["--shards", 1]).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    # node-1 misses the blob, and is still catching up when the disk of node-2 is replaced.
    cluster.set_option(["node-1"], "repair_rate", "1KiB")
    cluster.stop_processes("node-1")
    phone.send_blobs([BLOB])
    cluster.start_processes("node-1")
    require_condition(lambda: cluster.get_metric("node-1", "voting_shards"), "node-1 does not vote")
    time.sleep(SETTLE_TIME_S)
    # The partition delays the import until the faults are set up.
    cluster.network.partition_hosts(["node-2"], ["node-0", "node-1"])
    cluster.erase_nodes("node-2")
    require_condition(lambda: cluster.list_samples("node-2"), "node-2 does not start")
    time.sleep(SETTLE_TIME_S)

    # The new disk is slow to replace its manifest, and its reads fail for a second.
    process = cluster.processes["node-2"]
    renames = "rename,renameat,renameat2"
    tracers = [inject_thread_fault(process.pid, "store-flush", renames, "delay_enter=2000s")]
    if has_trigger:
        tracers.append(inject_thread_fault(process.pid, "store-scan", "pread64", "error=EIO"))
    cluster.network.heal_partitions()
    require_condition(lambda: cluster.get_metric("node-2", "runs"), "node-2 imports no run")

    def is_voting():
        return cluster.get_metric("node-2", "voting_shards") > 0

    has_imported_blob = cluster.get_metric("node-2", "cells") >= len(BLOB) // 1024
    is_valid_trial = has_imported_blob and not is_voting()
    if is_valid_trial:
        if has_trigger:
            require_condition(
                lambda: cluster.get_metric("node-2", "storage_faults_total"), "no read has failed"
            )
            time.sleep(1)
            stop_tracer(tracers[1])
        if not wait_until(is_voting, MANIFEST_DELAY_S):
            stop_tracer(tracers[0])
        require_condition(is_voting, "node-2 does not vote")
    for killed_process in (process, *tracers):
        killed_process.kill()
    if not is_valid_trial:
        remove_cluster(cluster)
        return None

    # node-2 has crashed, and restarts. node-0 stays down.
    cluster.stop_processes("node-0", "node-2")
    cluster.start_processes("node-2")
    results = []

    def has_drained_mailbox():
        results.append(laptop.receive_inbox(10))
        return any(results[-1])

    require(wait_until(has_drained_mailbox, timeout_s), "the laptop does not drain its mailbox")
    return results[-1]


def test_rejoined_node_keeps_its_import_after_a_read_error_and_a_crash(
    root, has_trigger, timeout_s
):
    trials = (run_trial(root / str(i), has_trigger, timeout_s) for i in range(MAX_TRIAL_COUNT))
    result = next(filter(None, trials), None)
    require(result, "node-2 has imported from node-1 in every trial")

    is_synced, inbox = result
    has_blob = decode_blobs(inbox) == [BLOB]
    assert has_blob, f"is_synced={is_synced} lost={select_events(inbox, 'lost')}"
