"""All nodes return to a snapshot of their volumes, which keeps each file's identity."""

import contextlib
import os
import shutil
import signal
from functools import partial

import pytest
from harness.cluster import Cluster
from harness.deletions import send_blob
from harness.devices import (
    Session,
    assert_complete_or_told,
    create_group,
    create_notes,
    decode_blobs,
    sync_devices,
)
from harness.processes import require_condition, wait_until

NOTES = create_notes(5)


def replace_disks(cluster, names):
    for name in names:
        cluster.erase_nodes(name)
        require_condition(partial(cluster.get_metric, name, "rejoins_total"), "no rejoin")
        cluster.wait_until_healthy()


def wait_for_stamps(cluster, name="gateway-0"):
    """Waits until the only worker of an idle gateway has pinged each node again."""

    def count_pongs():
        return cluster.get_metric(name, "ping_duration_seconds_count")

    expected_count = count_pongs() + 2 * len(cluster.nodes)
    require_condition(lambda: count_pongs() >= expected_count, "the gateway gets no pongs")


@contextlib.contextmanager
def revert_nodes(root, cluster, is_gateway_restarted=True):
    """Undoes all that the nodes store in the block, and that a restarted gateway does."""
    names = cluster.nodes + cluster.gateways * is_gateway_restarted
    cluster.stop_processes(*cluster.nodes, signal_number=signal.SIGTERM)
    # Hard links keep the inodes of the files that a node deletes or replaces.
    for name in names:
        shutil.copytree(cluster.directory / name, root / "inodes" / name, copy_function=os.link)
        shutil.copytree(cluster.directory / name, root / "contents" / name)
    cluster.start_processes(*cluster.nodes)
    cluster.wait_until_healthy()
    yield
    if is_gateway_restarted:
        cluster.stop_processes(*cluster.gateways)
    else:
        wait_for_stamps(cluster)
    cluster.stop_processes(*cluster.nodes, signal_number=signal.SIGTERM)
    for path in os.scandir("/dev/shm"):
        os.unlink(path)
    for name in names:
        directory = cluster.directory / name
        for path in [path for path in directory.rglob("*") if path.is_file()]:
            path.unlink()
        shutil.copytree(
            root / "inodes" / name, directory, copy_function=os.link, dirs_exist_ok=True
        )
        shutil.copytree(root / "contents" / name, directory, dirs_exist_ok=True)
    cluster.start_processes(*names)
    cluster.wait_until_healthy()


def lose_sent_blobs(root, has_trigger, is_gateway_restarted=True, erased_count=0):
    """Returns a sender of `NOTES` and its recipient. The control takes the snapshot after the send."""
    cluster = Cluster(root, options=["--shards", 4])
    cluster.set_option(cluster.gateways, "worker_threads", 1)
    phone, laptop = create_group(cluster.start_all(), "phone laptop")
    if not has_trigger:
        phone.send_blobs(NOTES)
    with revert_nodes(root, cluster, is_gateway_restarted):
        replace_disks(cluster, cluster.nodes[:erased_count])
        if has_trigger:
            phone.send_blobs(NOTES)
    return phone, laptop


def test_sender_repeats_its_uploads_when_it_connects(root, has_trigger):
    """Bug 33.4. The sender's first probe would follow after more than a minute."""
    phone, laptop = lose_sent_blobs(root, has_trigger)

    with Session(phone) as session:
        wait_until(lambda: session.get_sync_state() in ("synced", "waiting"), 180)
        assert phone.get_status()["wait_cause"] == ("relay_data_loss" if has_trigger else None)
        assert wait_until(lambda: decode_blobs(laptop.receive_inbox(5)[1]) == NOTES, 180)


@pytest.mark.parametrize("erased_count", [0, 2])
def test_recipient_that_connects_before_the_sender_is_not_falsely_synced(
    root, has_trigger, erased_count
):
    """Bugs 33.4 and 91.2. The gateway keeps running, and disks are replaced after the snapshot."""
    _, laptop = lose_sent_blobs(root, has_trigger, False, erased_count)

    assert_complete_or_told(laptop, NOTES)


@pytest.mark.known_issue("33.4")
def test_first_recipient_is_not_falsely_synced_after_all_gateways_restart(root, has_trigger):
    _, laptop = lose_sent_blobs(root, has_trigger)

    assert_complete_or_told(laptop, NOTES)


def test_sender_repeats_the_marker_of_its_deletion(root, has_trigger):
    """Bug 76.6. The laptop is dormant while the backup removes the phone."""
    cluster = Cluster(root, options=["--shards", 4]).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    phone_id, secret_id = phone.get_id(), send_blob(phone, b"secret")
    sync_devices([laptop, phone], 2)
    backup = phone.copy_directory("backup")
    if not has_trigger:
        phone.run_command("delete", secret_id)
    with revert_nodes(root, cluster):
        if has_trigger:
            phone.run_command("delete", secret_id)
    sync_devices([phone], 2)
    require_condition(lambda: backup.run_recv(1) and backup.get_id() != phone_id, "no new ID")

    backup.remove_device(phone_id, "--force")

    sync_devices([laptop, backup], 3)
    is_synced, inbox = laptop.receive_inbox(10)
    assert not (is_synced and b"secret" in decode_blobs(inbox)), inbox


def test_gateway_that_returns_after_a_recovery_causes_no_second_one(root):
    """Bug 91.4. Its stamps have later map versions than the restored cluster reaches."""
    cluster = Cluster(root, options=["--shards", 16], gateway_count=2)
    cluster.set_option(cluster.gateways, "worker_threads", 1)
    cluster.start_all()

    def list_rejoin_counts():
        return [cluster.get_metric(name, "rejoins_total") for name in cluster.nodes]

    with revert_nodes(root, cluster, is_gateway_restarted=False):
        replace_disks(cluster, cluster.nodes * 2)
        wait_for_stamps(cluster, "gateway-1")
        late_gateway = cluster.processes.pop("gateway-1")
        late_gateway.send_signal(signal.SIGSTOP)
    require_condition(lambda: all(list_rejoin_counts()), "the restore is not exposed")
    cluster.wait_until_healthy()
    expected_counts = list_rejoin_counts()

    late_gateway.send_signal(signal.SIGCONT)
    wait_for_stamps(cluster, "gateway-1")

    assert list_rejoin_counts() == expected_counts
