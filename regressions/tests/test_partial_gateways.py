"""A gateway that serves only some mailboxes must cost no more than a dead one."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.cluster import Cluster
from harness.devices import create_groups
from harness.processes import require_condition


@pytest.mark.parametrize(
    ("zones", "cut_count", "reached_count"), [("aabc", 1, 1), ("aaaaabc", 3, 1), ("aaaaabc", 1, 4)]
)
def test_send_succeeds_beside_gateways_that_reach_some_nodes(
    root, zones, cut_count, reached_count, has_trigger
):
    """`cut_count` gateways reach `reached_count` nodes, and one reaches all. The control kills the former."""
    cluster = Cluster(root, zones, ["--shards", "32"], gateway_count=cut_count + 1).start_all()
    devices = [device for group in create_groups(cluster, 16) for device in group]
    names = cluster.gateways[:cut_count]

    if has_trigger:
        cluster.network.partition_hosts(names, cluster.nodes[reached_count:])
        if reached_count == 1:
            log_files = [root / f"{name}.log" for name in names]
            pattern = (
                "reachability=Minority" if cut_count > 1 else "reachability=(Partial|Minority)"
            )
            require_condition(
                lambda: all(re.search(pattern, path.read_text()) for path in log_files),
                f"a gateway did not log {pattern}",
            )
        time.sleep(3)
    else:
        cluster.stop_processes(*names)
    # `send` has its default timeout of 20 s without progress.
    with ThreadPoolExecutor(len(devices)) as executor:
        results = executor.map(lambda d: d.run_command("send", data=b"note", check=False), devices)
    errors = [result.stderr for result in results if result.returncode]

    assert not errors, f"failed_count={len(errors)} of device_count={len(devices)}: {errors[0]}"
