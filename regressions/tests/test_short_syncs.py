"""A phone that connects for seconds at a time."""

import json
import os
import shutil
import time
from pathlib import Path

import pytest
from harness.background_sync import sync_in_background
from harness.cluster import Cluster
from harness.devices import Session, create_group, create_notes, sync_devices
from harness.faults import SlowLink
from harness.isolation import fill_volume, mount_volume
from harness.npm_package import find_database, start_pair
from harness.processes import MIB, require, wait_until

TIME_LIMIT_S = 10
OFFLINE = "--proxy=http://127.0.0.1:1"


def create_restored_pair(cluster, is_restored):
    """Returns a laptop, and a phone or its backup from before the phone's last sync."""
    phone, laptop = create_group(cluster, "phone laptop")
    backup = phone.copy_directory("backup")
    laptop.send_blobs([b"first"])
    phone.receive_inbox()
    return laptop, backup if is_restored else phone


def test_restored_device_continues_its_backlog_in_the_next_sync(root, has_trigger):
    laptop, phone = create_restored_pair(Cluster(root).start_all(), has_trigger)
    laptop.send_blobs(create_notes(2000))
    Session(laptop)
    # One sync carries half of the backlog.
    link = SlowLink(100_000, 0.05)

    outcomes = (sync_in_background(phone.directory, TIME_LIMIT_S, link.url) for _ in range(8))

    assert any(outcome["is_synced"] for outcome in outcomes)


def test_restored_device_drains_a_mailbox_of_over_65536_cells(root, has_trigger, timeout_s):
    cluster = Cluster(root, options=["--mailbox-quota", "128MiB"]).start_all()
    laptop, phone = create_restored_pair(cluster, is_restored=True)
    laptop.send_blobs([os.urandom(16 * MIB) for _ in range(4 if has_trigger else 3)])

    session, _ = Session(phone), Session(laptop)

    assert session.wait_for_event("synced", timeout_s)


def test_upload_continues_in_the_next_sync(root, has_trigger):
    cluster = Cluster(root)
    cluster.set_option(cluster.nodes, "tombstone_retention_s", 1)
    phone, laptop = create_group(cluster.start_all(), "phone laptop")
    phone.run_command("send", OFFLINE, "--timeout=1s", data=os.urandom(900_000), check=False)
    if has_trigger:
        Session(laptop)
    # One sync carries about half of the blob.
    link = SlowLink(50_000, 0.05)

    def is_sent_after_sync():
        sync_in_background(phone.directory, TIME_LIMIT_S, link.url)
        # The relay forgets the acked cells, as it does within 40 minutes by default.
        time.sleep(12)
        wait_until(lambda: not any(cluster.list_node_values("tombstone_count").values()), 120)
        return phone.get_status()["outbox"]["queued"] == 0

    assert any(is_sent_after_sync() for _ in range(4))


def test_syncs_on_a_slow_link_make_progress(root, has_trigger):
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    laptop.send_blobs(create_notes(40))
    link = SlowLink(3000, 0.2)

    for time_limit_s in [TIME_LIMIT_S] * 4 if has_trigger else [4 * TIME_LIMIT_S]:
        sync_in_background(phone.directory, time_limit_s, link.url)

    assert phone.get_status()["inbox"] > 0


def test_sender_that_connects_briefly_evicts_under_pressure(root, has_trigger):
    cluster = Cluster(root, options=["--mailbox-quota", "1MiB"]).start_all()

    def count_refusals(index):
        phone, tablet, _ = create_group(cluster, f"phone{index} tablet{index} laptop{index}")

        def is_refused(blob):
            return "mailbox_quota" in phone.run_command("send", data=blob, check=False).stderr

        require(any(is_refused(os.urandom(100_000)) for _ in range(12)), "no send was refused")
        refusal_count = 0
        for note in create_notes(4):
            sync_devices([tablet])
            if not has_trigger:
                require(phone.try_send(note, 120), "a connected sender does not evict")
            refusal_count += is_refused(note)
        return refusal_count

    # A process that a busy machine delays does evict, so several groups try.
    assert all(count_refusals(index) <= 1 for index in range(30 if has_trigger else 1))


def test_low_memory_sync_acknowledges_beside_a_large_blob(root, has_trigger):
    phone, tablet, laptop = create_group(Cluster(root).start_all(), "phone tablet laptop")
    tablet.send_blobs([os.urandom(2 * MIB if has_trigger else MIB // 2)])
    phone.send_blobs(create_notes(5))

    for _ in range(3):
        sync_in_background(laptop.directory, is_low_memory=True)
        sync_devices([tablet, phone])

    assert phone.get_status()["outbox"]["delivered"] == 5


@pytest.mark.parametrize(("free_mib", "blob_mib"), [(0, 1), (10, 1), (0, 10)])
def test_prune_needs_less_space_than_it_frees(root, has_trigger, platform, free_mib, blob_mib):
    phone, laptop = start_pair(root, "phone laptop", platform)
    phone.send_blobs([os.urandom(blob_mib * MIB) for _ in range(20 // blob_mib)])
    sync_devices([laptop, phone], 2)
    mount_volume(root / "volume", "96m")
    phone.directory = shutil.move(phone.directory, root / "volume")
    fill_volume(root / "volume", (free_mib if has_trigger else 40) * MIB)

    assert phone.run_command("prune", check=False).returncode == 0


def test_small_prune_on_a_full_disk_keeps_the_reserve(root, has_trigger, platform):
    laptop, phone = start_pair(root, "laptop phone", platform)
    phone.send_blobs([os.urandom(MIB) for _ in range(20)])
    sync_devices([laptop, phone], 2)
    cursors = [entry["cursor"] for entry in laptop.receive_inbox()[1]]
    mount_volume(root / "volume", "96m")
    laptop.directory = shutil.move(laptop.directory, root / "volume")
    fill_volume(root / "volume", 0)
    result = laptop.run_command("prune", "--through", cursors[0], check=False)
    require(result.returncode == 0, result.stderr)
    if has_trigger:
        fill_volume(root / "volume", 0)

    assert laptop.run_command("prune", "--through", cursors[-1], check=False).returncode == 0


@pytest.mark.parametrize(("blob_mib", "batch_count", "volume_mib"), [(16, 1, 110), (4, 5, 105)])
def test_prune_succeeds_after_a_sync_has_filled_the_disk(
    root, has_trigger, platform, blob_mib, batch_count, volume_mib
):
    """Without the trigger, the volume gains 30 MiB before the `prune`."""
    phone, laptop = start_pair(root, "phone laptop", platform)
    mount_volume(root / "volume", f"{volume_mib + 30}m")
    (root / "volume/other-file").write_bytes(bytes(30 * MIB))
    phone.directory = Path(shutil.move(phone.directory, root / "volume"))
    after, exit_code, error = [], 0, ""
    while "storage is full" not in error:
        # On a slow machine, `recv` can time out before the disk is full. It is then repeated.
        if exit_code == 0:
            laptop.send_blobs([os.urandom(blob_mib * MIB) for _ in range(batch_count)])
        result = phone.run_command("recv", "--json", "--timeout=5s", *after, check=False)
        if result.stdout:
            after = ["--after", json.loads(result.stdout.splitlines()[-1])["cursor"]]
        exit_code, error = result.returncode, result.stderr
    require((phone.directory / "device.reserve").stat().st_size == 20 * MIB, "no full reserve")
    if not has_trigger:
        (root / "volume/other-file").unlink()

    results = [phone.run_command("prune", "--through", after[1], check=False) for _ in range(3)]

    file_mib = {path.name: path.stat().st_size // MIB for path in phone.directory.iterdir()}
    assert results[-1].returncode == 0, f"{results[-1].stderr}: {file_mib=}"


@pytest.mark.parametrize(("blob_mib", "volume_mib"), [(16, 72), (4, 72)])
def test_sender_that_has_filled_its_disk_can_prune_delivered_blobs(
    root, has_trigger, platform, blob_mib, volume_mib
):
    """Without the trigger, the volume gains 30 MiB before the acknowledgments arrive."""
    phone, laptop = start_pair(root, "phone laptop", platform)
    mount_volume(root / "volume", f"{volume_mib + 30}m")
    (root / "volume/other-file").write_bytes(bytes(30 * MIB))
    phone.directory = Path(shutil.move(phone.directory, root / "volume"))
    while True:
        blob = os.urandom(blob_mib * MIB)
        result = phone.run_command("send", "--timeout=3s", data=blob, check=False)
        if "storage is full" in result.stderr:
            break
    require((phone.directory / "device.reserve").stat().st_size > 19 * MIB, "no reserve")
    if not has_trigger:
        (root / "volume/other-file").unlink()

    for _ in range(3):
        sync_devices([laptop, phone])
        pruning = phone.run_command("prune", check=False)

    file_mib = {path.name: path.stat().st_size // MIB for path in phone.directory.iterdir()}
    result = phone.run_command("recv", "--timeout=120s", check=False)
    assert result.returncode == 0, (result.stderr, pruning.returncode, pruning.stderr, file_mib)


def test_sender_that_has_filled_its_disk_can_prune_after_a_reply(root, has_trigger, platform):
    """Without the trigger, the laptop sends nothing."""
    mount_volume(root / "phone", "70m")
    phone, laptop = start_pair(root, "phone laptop", platform)
    error = ""
    while "storage is full" not in error:
        error = phone.run_command("send", "--timeout=3s", data=os.urandom(MIB), check=False).stderr
    if has_trigger:
        laptop.send_blobs([os.urandom(20_000) for _ in range(400)])

    for _ in range(4):
        sync_devices([laptop, phone])
        phone.run_command("prune", check=False)

    assert find_database(phone).stat().st_size < 20 * MIB
