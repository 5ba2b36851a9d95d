"""The work of a start or a join is about proportional to the number of shards."""

import math
import os
import re
from pathlib import Path

import pytest
from harness.cluster import Cluster
from harness.nodes import erase_runtime_files, remove_cluster
from harness.processes import require_condition

SHARD_COUNT_RATIO = 8

# The work per shard may grow by this factor.
MAX_COST_RATIO = 2.5


def read_cpu_time_s(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_written_bytes(process):
    return int(re.search(r"wchar: (\d+)", Path(f"/proc/{process.pid}/io").read_text())[1])


def erase_node(cluster):
    cluster.erase_nodes("node-2")


def reboot_all_nodes(cluster):
    """Without its runtime files, a killed node starts as after a power loss."""
    cluster.stop_processes(*cluster.nodes)
    erase_runtime_files()
    cluster.start_processes(*cluster.nodes)


def measure_work(directory, apply_fault, read_work, shard_count, max_work=math.inf):
    """Returns the work of node-2 once it votes in all shards, or has exceeded `max_work`."""
    directory.mkdir()
    cluster = Cluster(directory, options=["--shards", shard_count]).start_all()
    apply_fault(cluster)
    process = cluster.processes["node-2"]
    require_condition(
        lambda: (
            cluster.get_metric("node-2", "voting_shards") == shard_count
            or read_work(process) > max_work
        ),
        f"node-2 does not vote in shard_count={shard_count}",
    )
    work = read_work(process)
    remove_cluster(cluster)
    return work


@pytest.mark.parametrize(
    ("apply_fault", "read_work", "base_shard_count"),
    [(erase_node, read_cpu_time_s, 512), (reboot_all_nodes, read_written_bytes, 1024)],
    ids=["rejoin", "start"],
)
@pytest.mark.usefixtures("high_priority")
def test_work_until_a_node_votes_is_linear_in_the_shard_count(
    root, has_trigger, apply_fault, read_work, base_shard_count
):
    """A node also has periodic work for each shard, which a wait for a CPU would add to its total."""
    ratio = SHARD_COUNT_RATIO if has_trigger else 1
    base_work = measure_work(root / "base", apply_fault, read_work, base_shard_count)
    max_work = base_work * ratio * MAX_COST_RATIO

    work = measure_work(root / "scaled", apply_fault, read_work, base_shard_count * ratio, max_work)

    assert work <= max_work, f"base_work={base_work}"
