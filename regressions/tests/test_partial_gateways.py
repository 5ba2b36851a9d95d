"""A gateway that serves only some mailboxes must cost no more than a dead one."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.cluster import Cluster
from harness.devices import create_groups
from harness.processes import require_condition


@pytest.mark.known_issue("20.63")
@pytest.mark.parametrize(
    ("zones", "cut_count", "reachability"),
    [("aabc", 1, "Partial"), ("aaaaabc", 3, "Minority")],
)
def test_send_succeeds_beside_gateways_that_reach_one_node(
    root, zones, cut_count, reachability, has_trigger
):
    """`cut_count` gateways reach only node 0, and one more reaches all. The control kills the former."""
    cluster = Cluster(root, zones, ["--shards", "32"], gateway_count=cut_count + 1).start_all()
    devices = [device for group in create_groups(cluster, 16) for device in group]
    names = cluster.gateways[:cut_count]

    if has_trigger:
        cluster.network.partition_hosts(names, cluster.nodes[1:])
        log_files = [root / f"{name}.log" for name in names]
        require_condition(
            lambda: all(f"reachability={reachability}" in path.read_text() for path in log_files),
            f"a gateway did not log reachability={reachability}",
        )
        time.sleep(3)
    else:
        cluster.stop_processes(*names)
    # `send` has its default timeout of 20 s without progress.
    with ThreadPoolExecutor(len(devices)) as executor:
        results = executor.map(lambda d: d.run_command("send", data=b"note", check=False), devices)
    errors = [result.stderr for result in results if result.returncode]

    assert not errors, f"failed_count={len(errors)} of device_count={len(devices)}: {errors[0]}"
