"""The cases in which the replicas' records of possible losses decide a returning node's offer."""

import contextlib
import os
import signal
import time

from harness.cluster import Cluster
from harness.devices import Session, create_group, decode_blobs, sync_devices
from harness.processes import MIB, SORREL, require_condition, wait_until


def declare_node_lost(cluster, name):
    arguments = ["recover", "--lost", name.removeprefix("node-")]
    require_condition(
        lambda: cluster.run_command(*arguments, check=False).returncode == 0, "`recover` failed"
    )


def wait_until_voting(cluster, names, shard_count):
    require_condition(
        lambda: all(cluster.get_metric(name, "voting_shards") == shard_count for name in names),
        f"one of {names} does not vote in {shard_count} shards",
    )


def wait_for_stable_run(data_directory):
    """Returns the largest run, once it exceeds 1 MiB and no run has changed for 10 s."""

    def get_run_sizes():
        sizes = {}
        for path in data_directory.glob("*.run"):
            with contextlib.suppress(FileNotFoundError):
                sizes[path] = path.stat().st_size
        return sizes

    def is_stable():
        sizes = get_run_sizes()
        if max(sizes.values(), default=0) <= MIB:
            return False
        time.sleep(10)
        return get_run_sizes() == sizes

    require_condition(is_stable, f"{data_directory} has no stable run")
    return max(data_directory.glob("*.run"), key=os.path.getsize)


def test_mailbox_that_a_lost_node_refills_is_evicted_again(root, has_trigger, timeout_s):
    """The trigger is one erased disk, which adds a third epoch to the lost node's absence."""
    cluster = Cluster(root, "aaaa", ["--mailbox-quota", "2MiB", "--shards", 1])
    cluster.set_option(cluster.nodes, "tombstone_retention_s", 2)
    cluster.start_all()
    phone, tablet, laptop = create_group(cluster, "phone tablet laptop")
    sync_devices([phone, tablet, laptop], 2)

    # The laptop is dormant from here on. Nothing is evicted while the tablet is offline too.
    session = Session(phone)
    *_, last_key = (session.send_blob(os.urandom(MIB // 16)) for _ in range(40))
    require_condition(
        lambda: len({event["recipient"] for event in session.list_events("refused")}) == 2,
        "a mailbox is not full",
    )
    time.sleep(2)
    cell_counts = cluster.list_node_values("cell_count")
    lost_node = max(cell_counts, key=cell_counts.get)
    live_nodes = [name for name in cluster.nodes if name != lost_node]
    cluster.stop_processes(lost_node)
    declare_node_lost(cluster, lost_node)
    wait_until_voting(cluster, live_nodes, 1)
    if has_trigger:
        require_condition(
            lambda: (
                set(live_nodes)
                == {*cluster.list_control_nodes("voter"), *cluster.list_control_nodes("leader")}
            ),
            "the control group is incomplete",
        )
        cluster.erase_nodes(live_nodes[0])
        time.sleep(3)
        wait_until_voting(cluster, live_nodes, 1)

    Session(tablet)
    session.require_event("sent", key=last_key)
    time.sleep(3)
    require_condition(
        lambda: not any(cluster.get_metric(name, "tombstones") for name in live_nodes),
        "the tombstones did not expire",
    )
    previous_count = max(cluster.list_node_values("cell_count").values())
    cluster.start_processes(lost_node)
    time.sleep(10)
    cluster.wait_until_healthy()

    assert session.wait_for_event("sent", timeout_s, key=session.send_blob(os.urandom(MIB)))
    # The new blob adds 1,077 cells. Status messages can add a few, but fewer than one evicted blob has.
    assert wait_until(
        lambda: max(cluster.list_node_values("cell_count").values()) < previous_count + 1077 + 64,
        timeout_s,
    )


def test_lost_node_restores_a_cell_that_was_damaged_before_the_upgrade(
    root, previous_release, has_trigger
):
    """The trigger is the previous release. The control runs the current program throughout."""
    program = previous_release if has_trigger else SORREL
    cluster = Cluster(root, "aaaa", ["--shards", 1], program=program).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    damaged_node, lagging_node, lost_node = (
        name for name in cluster.nodes if cluster.get_metric(name, "voting_shards")
    )
    live_nodes = [name for name in cluster.nodes if name != lost_node]
    cluster.stop_processes(lagging_node)
    blobs = [os.urandom(MIB) for _ in range(8)]
    phone.send_blobs(blobs)

    run_file = wait_for_stable_run(cluster.get_data_directory(damaged_node))
    print("cell_count before the damage:", cluster.list_node_values("cell_count"))
    cluster.stop_processes(lost_node)
    with open(run_file, "r+b") as file:
        offset = os.fstat(file.fileno()).st_size // 2
        (byte,) = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)
    cluster.start_processes(lagging_node)
    require_condition(
        lambda: (
            cluster.list_control_nodes("leader")
            and set(cluster.list_node_values("cell_count")) == set(live_nodes)
        ),
        f"the control group has no leader, or one of {live_nodes} does not answer",
    )
    declare_node_lost(cluster, lost_node)
    wait_until_voting(cluster, live_nodes, 1)
    time.sleep(5)
    print("cell_count after the replacement:", cluster.list_node_values("cell_count"))

    cluster.program = SORREL
    for name in live_nodes + cluster.gateways:
        cluster.stop_processes(name, signal_number=signal.SIGTERM)
        cluster.start_processes(name)
        wait_until_voting(cluster, live_nodes, 1)
    time.sleep(5)
    cluster.start_processes(lost_node)
    time.sleep(10)
    cluster.wait_until_healthy()
    print("cell_count after the return:", cluster.list_node_values("cell_count"))

    is_synced, inbox = laptop.receive_inbox(20)
    received_count = len(set(blobs) & set(decode_blobs(inbox)))
    print("is_synced:", is_synced, "events:", [event["event"] for event in inbox])
    assert received_count == len(blobs)
