"""The return of a node after its shards have moved to other nodes."""

import os
import time

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, sync_devices
from harness.processes import MIB, require_condition

BLOB_BYTES = MIB // 16


@pytest.mark.parametrize("trigger", ["declared_lost", "replaced_disks"])
def test_returning_node_does_not_refill_a_dormant_mailbox(root, trigger, has_trigger, timeout_s):
    options = ["--mailbox-quota", "2MiB", "--shards", 4, "--replace-after", "10s"]
    cluster = Cluster(root, "aaaa", options)
    # With the default of 600, the node must be down for up to 40 minutes after the eviction.
    cluster.set_option(cluster.nodes, "tombstone_retention_s", 2)
    cluster.start_all()
    phone, tablet, laptop = create_group(cluster, "phone tablet laptop")
    sync_devices([phone, tablet, laptop], 2)

    # The laptop is dormant from here on. Nothing is evicted while the tablet is offline too.
    session = Session(phone)
    *_, last_key = (session.send_blob(os.urandom(BLOB_BYTES)) for _ in range(40))
    require_condition(
        lambda: len({event["recipient"] for event in session.list_events("refused")}) == 2,
        "a mailbox is not full",
    )
    time.sleep(2)
    cell_counts = cluster.list_node_values("cell_count")
    dead_node = max(cell_counts, key=cell_counts.get)
    live_nodes = [name for name in cluster.nodes if name != dead_node]
    cluster.stop_processes(dead_node)
    if has_trigger and trigger == "declared_lost":
        arguments = ["recover", "--lost", dead_node.removeprefix("node-")]
        require_condition(
            lambda: cluster.run_command(*arguments, check=False).returncode == 0, "`recover` failed"
        )

    def is_replaced():
        return all(cluster.get_metric(name, "voting_shards") == 4 for name in live_nodes)

    require_condition(is_replaced, f"the shards of {dead_node} did not move")
    if has_trigger and trigger == "replaced_disks":
        for name in live_nodes[:2]:
            require_condition(
                lambda: (
                    set(live_nodes)
                    == {*cluster.list_control_nodes("voter"), *cluster.list_control_nodes("leader")}
                ),
                "the control group is incomplete",
            )
            cluster.erase_nodes(name)
            time.sleep(3)
            require_condition(is_replaced, f"{name} did not rejoin")

    Session(tablet)
    session.require_event("sent", key=last_key)
    time.sleep(3)
    require_condition(
        lambda: not any(cluster.get_metric(name, "tombstones") for name in live_nodes),
        "the tombstones did not expire",
    )
    print("cell_count before the return:", cluster.list_node_values("cell_count"))
    cluster.start_processes(dead_node)
    time.sleep(10)
    cluster.wait_until_healthy()
    print("cell_count after the return:", cluster.list_node_values("cell_count"))

    # The eviction of the last blobs can still free their cells, so this one is larger.
    key = session.send_blob(os.urandom(MIB))
    assert session.wait_for_event("sent", timeout_s, key=key)
