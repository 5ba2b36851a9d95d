"""All nodes return to a snapshot of their volumes, which keeps each file's identity."""

import contextlib
import os
import shutil
import signal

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


def wait_for_stamps(cluster):
    """Waits until the only worker of an idle gateway has pinged each node again."""

    def count_pongs():
        return cluster.get_metric("gateway-0", "ping_duration_seconds_count")

    expected_count = count_pongs() + 2 * len(cluster.nodes)
    require_condition(lambda: count_pongs() >= expected_count, "the gateway gets no pongs")


@contextlib.contextmanager
def revert_nodes(root, cluster, is_gateway_restarted=True):
    """Undoes all that the nodes store in the block. A restarted gateway has no stamps."""
    cluster.stop_processes(*cluster.nodes, signal_number=signal.SIGTERM)
    # Hard links keep the inodes of the files that a node deletes or replaces.
    for name in cluster.nodes:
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
    for name in cluster.nodes:
        directory = cluster.directory / name
        for path in [path for path in directory.rglob("*") if path.is_file()]:
            path.unlink()
        shutil.copytree(
            root / "inodes" / name, directory, copy_function=os.link, dirs_exist_ok=True
        )
        shutil.copytree(root / "contents" / name, directory, dirs_exist_ok=True)
    cluster.start_processes(*cluster.nodes, *cluster.gateways * is_gateway_restarted)
    cluster.wait_until_healthy()


def lose_sent_blobs(root, has_trigger, is_gateway_restarted=True):
    """Returns a sender of `NOTES` and its recipient. The control takes the snapshot after the send."""
    cluster = Cluster(root, options=["--shards", 4])
    cluster.set_option(cluster.gateways, "worker_threads", 1)
    phone, laptop = create_group(cluster.start_all(), "phone laptop")
    if not has_trigger:
        phone.send_blobs(NOTES)
    with revert_nodes(root, cluster, is_gateway_restarted):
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


def test_recipient_that_connects_before_the_sender_is_not_falsely_synced(root, has_trigger):
    """Bug 33.4. The gateway keeps running."""
    _, laptop = lose_sent_blobs(root, has_trigger, is_gateway_restarted=False)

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
