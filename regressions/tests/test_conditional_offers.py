"""The cases in which the replicas' records of possible losses decide a returning node's offer."""

import contextlib
import os
import shutil
import signal
import time
from functools import partial

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, create_groups, decode_blobs, sync_devices
from harness.faults import flip_bit
from harness.processes import MIB, SETUP_TIMEOUT_S, SORREL, require_condition, wait_until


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


def fill_mailboxes(root, zones):
    """Returns the cluster, the offline tablet, the sender's session, and its last blob's key."""
    cluster = Cluster(root, zones, ["--mailbox-quota", "2MiB", "--shards", 1])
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
    return cluster, tablet, session, last_key


def evict_blobs(cluster, tablet, session, last_key):
    """Returns the cell count of a replica once the eviction's tombstones have expired."""
    Session(tablet)
    session.require_event("sent", key=last_key)
    time.sleep(3)
    require_condition(
        lambda: not any(cluster.get_metric(name, "tombstones") for name in cluster.nodes),
        "the tombstones did not expire",
    )
    return max(cluster.list_node_values("cell_count").values())


def assert_mailbox_is_evicted(cluster, session, previous_count, timeout_s):
    time.sleep(10)
    cluster.wait_until_healthy()
    print(f"{previous_count=}", cluster.list_node_values("cell_count"))

    assert session.wait_for_event("sent", timeout_s, key=session.send_blob(os.urandom(MIB)))
    # The new blob adds 1,077 cells. Status messages can add a few, but fewer than one evicted blob has.
    assert wait_until(
        lambda: max(cluster.list_node_values("cell_count").values()) < previous_count + 1077 + 64,
        timeout_s,
    )


def restart_lost_node_after_eviction(root, has_trigger):
    """Returns the cluster, the sender's session, and a replica's cell count before the restart.

    The trigger is one erased disk, which adds a third epoch to the lost node's absence.
    """
    cluster, tablet, session, last_key = fill_mailboxes(root, "aaaa")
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

    previous_count = evict_blobs(cluster, tablet, session, last_key)
    cluster.start_processes(lost_node)
    return cluster, session, previous_count


def assert_mailbox_is_not_refilled(cluster, session, previous_count, timeout_s):
    time.sleep(10)
    cluster.wait_until_healthy()

    assert max(cluster.list_node_values("cell_count").values()) < previous_count + 64
    assert session.wait_for_event("sent", timeout_s, key=session.send_blob(os.urandom(MIB)))


def test_lost_node_does_not_refill_a_mailbox_after_a_disk_replacement(root, has_trigger, timeout_s):
    assert_mailbox_is_not_refilled(*restart_lost_node_after_eviction(root, has_trigger), timeout_s)


def test_mailbox_that_a_lost_node_refills_is_evicted_again(root, has_trigger, timeout_s):
    assert_mailbox_is_evicted(*restart_lost_node_after_eviction(root, has_trigger), timeout_s)


def restart_restored_node_after_eviction(root, has_trigger):
    """The same for a node that stays a replica. The trigger is a backup from before the eviction."""
    cluster, tablet, session, last_key = fill_mailboxes(root, "abc")
    data_directory, backup_directory = cluster.get_data_directory("node-2"), root / "backup"
    cluster.stop_processes("node-2", signal_number=signal.SIGTERM)
    shutil.copytree(data_directory, backup_directory)
    cluster.start_processes("node-2")
    cluster.wait_until_healthy()

    previous_count = evict_blobs(cluster, tablet, session, last_key)
    cluster.stop_processes("node-2")
    if has_trigger:
        shutil.rmtree(data_directory)
        shutil.copytree(backup_directory, data_directory)
    cluster.start_processes("node-2")
    return cluster, session, previous_count


@pytest.mark.known_issue("20.160")
def test_restored_node_does_not_refill_a_mailbox(root, has_trigger, timeout_s):
    assert_mailbox_is_not_refilled(
        *restart_restored_node_after_eviction(root, has_trigger), timeout_s
    )


def test_mailbox_that_a_restored_node_refills_is_evicted_again(root, has_trigger, timeout_s):
    assert_mailbox_is_evicted(*restart_restored_node_after_eviction(root, has_trigger), timeout_s)


@pytest.mark.parametrize("misses_upgrade", [False, True])
def test_lost_node_restores_a_cell_that_was_damaged_before_the_upgrade(
    root, previous_release, has_trigger, misses_upgrade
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
    flip_bit(run_file, os.path.getsize(run_file) // 2)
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
    cluster.stop_processes(*live_nodes, *cluster.gateways, signal_number=signal.SIGTERM)
    cluster.start_processes(*live_nodes, *cluster.gateways)
    wait_until_voting(cluster, live_nodes, 1)
    time.sleep(5)
    if misses_upgrade:
        cluster.program = program
        cluster.start_processes(lost_node)
        time.sleep(15)
        print(cluster.run_command("status", check=False).stdout)
        cluster.stop_processes(lost_node, signal_number=signal.SIGTERM)
        cluster.program = SORREL
    cluster.start_processes(lost_node)
    time.sleep(10)
    cluster.wait_until_healthy()
    print("cell_count after the return:", cluster.list_node_values("cell_count"))

    is_synced, inbox = laptop.receive_inbox(20)
    received_count = len(set(blobs) & set(decode_blobs(inbox)))
    print("is_synced:", is_synced, "events:", [event["event"] for event in inbox])
    assert received_count == len(blobs)


def test_node_of_an_earlier_history_returns_after_the_upgrade(root, previous_release, has_trigger):
    """0.2.0 has begun both histories, so only their versions differ. The trigger is the return."""
    cluster = Cluster(root, "abc", ["--shards", 8], program=previous_release).start_all()
    founders = list(cluster.nodes)
    cluster.start_processes(*cluster.add_nodes("a"))
    cluster.wait_until_healthy()
    cluster.erase_nodes(*founders)
    require_condition(lambda: cluster.get_metric("node-3", "map_version") >> 20, "no new group")
    cluster.wait_until_healthy()
    cluster.stop_processes("node-3")
    cluster.erase_nodes(*founders)
    wait_until_voting(cluster, founders, 8)
    groups = create_groups(cluster, 6)
    for sender, _ in groups:
        sender.send_blobs([b"note"])
    cluster.program = SORREL
    cluster.stop_processes(*founders, *cluster.gateways, signal_number=signal.SIGTERM)
    cluster.start_processes(*founders, *cluster.gateways)
    wait_until_voting(cluster, founders, 8)
    if has_trigger:
        cluster.start_processes("node-3")
        time.sleep(10)
        cluster.wait_until_healthy()

    # After a loss notice, `recv` waits for the offline sender until its timeout.
    for _, receiver in groups:
        assert wait_until(partial(has_note, receiver), SETUP_TIMEOUT_S)


def has_note(receiver):
    is_synced, inbox = receiver.receive_inbox(5)
    assert not is_synced or decode_blobs(inbox) == [b"note"]
    return decode_blobs(inbox) == [b"note"]
