"""A node's `/health` is 200 only while it forms a majority in each of its shards."""

import time

import pytest
from harness.cluster import Cluster
from harness.devices import create_group
from harness.faults import stall_fsync
from harness.processes import require, run_command, wait_until


@pytest.mark.parametrize("fault", ["power_loss", "empty_disk", "hung_disk"])
def test_node_is_unhealthy_if_its_only_peer_cannot_vote(root, has_trigger, timeout_s, fault):
    cluster = Cluster(root)
    runtime_directory = root / "runtime"
    runtime_directory.mkdir()
    cluster.set_option(["node-1"], "runtime_directory", str(runtime_directory))
    laptop, _ = create_group(cluster.start_all(), "laptop phone")
    cluster.stop_processes("node-2")

    if not has_trigger:
        cluster.stop_processes("node-1")
    elif fault == "power_loss":
        cluster.stop_processes("node-1")
        run_command("find", runtime_directory, "-mindepth", 1, "-delete")
        cluster.start_processes("node-1")
    elif fault == "empty_disk":
        cluster.erase_nodes("node-1")
    else:
        stall_fsync(cluster.processes["node-1"].pid)
    time.sleep(10)
    require(not laptop.try_send(b"note", 15), "the relay still confirms writes")

    assert wait_until(lambda: not cluster.is_healthy("node-0"), timeout_s)
    assert cluster.get_metric("node-0", "serving_shards") == 0
