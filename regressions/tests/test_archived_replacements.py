"""A restore has each exported blob, or a version that replaces it."""

import os

import pytest
from harness.archives import Archive
from harness.cluster import Cluster
from harness.deletions import send_blob
from harness.devices import Device, Session, create_group, create_notes, decode_blobs, sync_devices
from harness.isolation import fill_volume, mount_volume
from harness.processes import MIB, require, require_condition


def send_version(device, data, *replaced_ids):
    arguments = [f"--replaces={blob_id}" for blob_id in replaced_ids]
    return send_blob(device, b"version " + data, "--retain", *arguments)


def list_versions(inbox):
    return [blob for blob in decode_blobs(inbox) if blob.startswith(b"version")]


def assert_has_version(inbox):
    assert list_versions(inbox), [event["event"] for event in inbox]


@pytest.mark.parametrize("deletes_at_once", [False, True])
def test_interrupted_export_keeps_a_version(root, has_trigger, deletes_at_once):
    """Bug 30.1. With `deletes_at_once`, the first new segment deletes version 1 in its stream."""
    cluster = Cluster(root).start_all()
    [phone], archive = create_group(cluster, "phone"), Archive(cluster)
    first_id = send_version(phone, b"1")
    archive.run_export(phone)
    second_id = send_version(phone, b"2", first_id)
    if deletes_at_once:
        phone.run_command("delete")
    phone.send_blobs([bytes([index]) * MIB for index in range(5)])
    send_version(phone, b"3", second_id)
    phone.run_command("delete")

    archive.run_export(phone)
    paths = archive.list_segments()
    require(len(paths) == 3, f"segment_count={len(paths)}")
    if has_trigger:
        # The phone is lost before its last segment and that cursor have reached the drive.
        for path in [paths[-1], *archive.directory.glob("*.sorrel-cursor")]:
            path.unlink()

    assert_has_version(archive.restore_inbox())


def test_export_to_a_full_drive_keeps_a_version(root, has_trigger):
    """Bug 30.1. The drive fills after the first segment of an export."""
    cluster = Cluster(root).start_all()
    (phone, _), archive = create_group(cluster, "phone laptop"), Archive(cluster)
    mount_volume(archive.directory, "64M")
    first_id = send_version(phone, b"1")
    archive.run_export(phone)
    second_id = send_version(phone, b"2", first_id)
    phone.send_blobs([os.urandom(MIB) for _ in range(9)])
    send_version(phone, b"3", second_id)
    phone.run_command("delete", "--timeout=240s")
    if has_trigger:
        fill_volume(archive.directory, 6 * MIB)

    result = archive.run_export(phone, check=False)

    require(bool(result.returncode) == has_trigger, f"export: {result.stderr}")
    assert_has_version(archive.restore_inbox())


def test_export_of_a_waiting_device_keeps_a_version(root, has_trigger):
    """Bug 30.1."""
    cluster = Cluster(root).start_all()
    phone, tablet, laptop = create_group(cluster, "phone tablet laptop", release_after="2s")
    archive = Archive(cluster)
    first_id = send_version(phone, b"1")
    laptop.receive_synced_inbox()
    archive.run_export(laptop)
    second_id = send_version(phone, b"2", first_id)
    laptop.receive_synced_inbox()

    send_version(phone, b"3" + bytes(100_000), second_id)
    require_condition(lambda: cluster.get_metric("node-0", "cells") >= 200, "no copies are stored")
    with Session(phone), Session(tablet):
        require_condition(lambda: cluster.get_metric("node-0", "cells") < 50, "none are evicted")
    phone.run_command("delete")

    # The laptop's copy of version 3 is evicted, and both holders are lost.
    require(not laptop.receive_inbox(3)[0], "the laptop has version 3")
    if has_trigger:
        archive.run_export(laptop)

    assert_has_version(archive.restore_inbox())


def test_archive_that_began_after_a_prune_restores_only_the_last_version(root, has_trigger):
    """The pruned history precedes each replacement, and cannot hide its new blob."""
    cluster = Cluster(root).start_all()
    phone, laptop = devices = create_group(cluster, "phone laptop")
    archive = Archive(cluster)
    for device in devices:
        device.send_blobs(create_notes(3))
    sync_devices(devices, 3)
    for device in devices if has_trigger else []:
        device.prune_inbox()
    first_id = send_version(phone, b"1")
    archive.run_export(phone)
    laptop.receive_synced_inbox()
    send_version(laptop, b"2", first_id)
    laptop.run_command("delete")
    phone.receive_synced_inbox()

    archive.run_export(phone)

    blobs = decode_blobs(archive.restore_inbox())
    assert [blob for blob in blobs if blob.startswith(b"version")] == [b"version 2"]


def test_refused_deletion_of_a_removed_device_erases_no_archived_note(root, has_trigger):
    """Bug 30.4. The tablet is offline at its removal, and its app exports regularly."""
    cluster = Cluster(root).start_all()
    phone, laptop, tablet = devices = create_group(cluster, "phone laptop tablet")
    archive, notes = Archive(cluster), create_notes(3)
    blob_ids = [send_blob(phone, note) for note in notes]
    sync_devices(devices, 2)
    archive.run_export(phone)
    phone.remove_device(tablet.get_id())

    deletion = tablet.run_command("delete", "--timeout=240s", *blob_ids, check=False)
    require(deletion.returncode == 1, "the deletion of a removed device has succeeded")
    if has_trigger:
        archive.run_export(tablet, check=False)

    require(decode_blobs(laptop.receive_synced_inbox()) == notes, "a member has erased a note")
    inbox = archive.restore_inbox()
    assert decode_blobs(inbox) == notes, [event["event"] for event in inbox]


def test_deletion_enters_the_archive_once_it_is_sent(root, has_trigger):
    """The first export has the later blob, and passes the unsent deletion."""
    cluster = Cluster(root).start_all()
    (phone, _), archive = create_group(cluster, "phone laptop"), Archive(cluster)
    blob_id = send_blob(phone, b"deleted")
    archive.run_export(phone)
    cluster.stop_processes(*cluster.gateways)
    phone.run_command("delete", "--timeout=1s", blob_id, check=False)
    phone.run_command("send", "--timeout=1s", data=b"later", check=False)
    if has_trigger:
        archive.run_export(phone)
    cluster.start_processes(*cluster.gateways)
    cluster.wait_until_healthy()
    phone.run_command("delete", "--timeout=240s")

    archive.run_export(phone)

    inbox = archive.restore_inbox()
    assert [event["event"] for event in inbox] == ["erased", "deletion", "blob", "lost"]


@pytest.mark.parametrize("is_from_0_4_0", [False, True])
def test_export_of_a_restored_group_keeps_the_restored_version(
    root, has_trigger, fourth_release, is_from_0_4_0
):
    """Bug 51.1. The phone's last export has failed on a full drive. Its successor exports to that archive."""
    cluster = (
        Cluster(root, program=fourth_release) if is_from_0_4_0 else Cluster(root)
    ).start_all()
    [phone], archive = create_group(cluster, "phone"), Archive(cluster)
    mount_volume(archive.directory, "64M")
    first_id = send_version(phone, b"1")
    archive.run_export(phone)
    second_id = send_version(phone, b"2", first_id)
    send_blob(phone, b"message")
    phone.run_command("delete")
    phone.send_blobs([os.urandom(MIB) for _ in range(9)])
    send_version(phone, b"3", second_id)
    phone.run_command("delete")
    old_paths = set(archive.directory.iterdir())
    fill_volume(archive.directory, 6 * MIB)
    filler_paths = set(archive.directory.iterdir()) - old_paths
    require(archive.run_export(phone, check=False).returncode == 1, "the export has succeeded")
    for path in filler_paths:
        path.unlink()
    if is_from_0_4_0:
        cluster.upgrade_program()
    require(list_versions(archive.restore_inbox()) == [b"version 1"], "no version is restored")

    if has_trigger:
        archive.run_export(Device(cluster, "restored"))

    assert_has_version(archive.restore_inbox())


def test_export_keeps_a_version_whose_successor_was_pruned_before_the_archive_began(
    root, has_trigger
):
    """Bug 51.5."""
    cluster = Cluster(root).start_all()
    phone, laptop = devices = create_group(cluster, "phone laptop")
    archive = Archive(cluster)
    first_id = send_version(laptop, b"1")
    phone.receive_synced_inbox()
    send_blob(phone, b"version 2", f"--replaces={first_id}")
    sync_devices(devices, 3)
    laptop.prune_inbox()
    archive.run_export(laptop)
    require(list_versions(archive.restore_inbox()) == [b"version 1"], "no version is restored")
    send_blob(phone, b"message")
    phone.run_command("delete")
    laptop.receive_synced_inbox()

    if has_trigger:
        archive.run_export(laptop)

    assert_has_version(archive.restore_inbox())


def test_member_of_release_0_4_0_applies_a_replacement_that_names_its_new_blob(
    root, fourth_release
):
    cluster = Cluster(root, program=fourth_release).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    cluster.upgrade_program()
    first_id = send_version(phone, b"1")
    send_version(phone, b"2", first_id)
    phone.run_command("delete")

    cluster.program = fourth_release
    inbox = laptop.receive_synced_inbox()

    assert [event["event"] for event in inbox] == ["erased", "blob", "deletion"]
    assert inbox[-1]["ids"] == [first_id]


def test_replacement_that_release_0_4_0_has_queued_is_restored(root, fourth_release):
    """Its deletion also lists a blob that was replaced after the upgrade."""
    cluster = Cluster(root, program=fourth_release).start_all()
    [phone], archive = create_group(cluster, "phone"), Archive(cluster)
    second_id = send_version(phone, b"2", send_version(phone, b"1"))
    cluster.upgrade_program()
    archive.run_export(phone)
    send_version(phone, b"3", second_id)
    phone.run_command("delete")

    archive.run_export(phone)

    assert list_versions(archive.restore_inbox()) == [b"version 3"]


def test_export_keeps_a_version_whose_successor_from_release_0_4_0_was_pruned(
    root, has_trigger, fourth_release
):
    """Bug 51.5. The archive is the same if version 2 follows the pruned history, and is in it."""
    cluster = Cluster(root, program=fourth_release).start_all()
    phone, laptop = devices = create_group(cluster, "phone laptop")
    archive = Archive(cluster)
    first_id = send_version(laptop, b"1")
    phone.receive_synced_inbox()
    send_blob(phone, b"version 2", f"--replaces={first_id}")
    sync_devices(devices, 3)
    laptop.prune_inbox()
    archive.run_export(laptop)
    send_blob(phone, b"message")
    phone.run_command("delete")
    cluster.upgrade_program()
    laptop.receive_synced_inbox()

    if has_trigger:
        archive.run_export(laptop)

    assert_has_version(archive.restore_inbox())


def test_pruned_history_hides_no_new_blob_that_follows_an_archived_one(root, fourth_release):
    """The laptop of 0.4.0 replaces its own version, and then one of the phone."""
    cluster = Cluster(root, program=fourth_release).start_all()
    phone, laptop = devices = create_group(cluster, "phone laptop")
    archive = Archive(cluster)
    laptop.send_blobs(create_notes(3))
    sync_devices(devices, 3)
    phone.prune_inbox()
    old_ids = [send_version(laptop, b"a1"), send_version(phone, b"b1")]
    sync_devices(devices, 2)
    archive.run_export(phone)
    for data, old_id in zip([b"a2", b"b2"], old_ids, strict=True):
        send_version(laptop, data, old_id)
        laptop.run_command("delete")
    phone.receive_synced_inbox()
    archive.run_export(phone)

    cluster.upgrade_program()

    assert list_versions(archive.restore_inbox()) == [b"version a2", b"version b2"]
