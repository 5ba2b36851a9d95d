"""Device directories on real file systems."""

import contextlib
import os
import shutil
import time

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, decode_blobs, select_events, sync_devices
from harness.isolation import mount_image
from harness.npm_package import find_database, start_pair
from harness.processes import MIB, require, require_condition, run_command

# Inodes of 128 bytes have no birth time. ext3 also cannot allocate blocks beyond a file's end.
EXT4_WITHOUT_BIRTH_TIMES = ("mkfs.ext4", "-b4096", "-I128")
EXT3_WITHOUT_BIRTH_TIMES = ("mkfs.ext3", "-b4096", "-I128")


def assumes_restore(cluster, phone, laptop):
    """Erases the relay, and returns whether `phone` then waits for its original."""
    cluster.erase_all_nodes()
    sync_devices([phone, laptop, phone])
    status = phone.get_status()
    return status["id"] in status["silent"]


@pytest.mark.parametrize("mkfs_command", [EXT4_WITHOUT_BIRTH_TIMES, EXT3_WITHOUT_BIRTH_TIMES])
def test_restore_with_reused_inodes_is_noticed(root, has_trigger, platform, mkfs_command):
    mount_image(root / "volume", 64, *mkfs_command)
    phone, laptop = start_pair(root, "volume/phone laptop", platform)
    run_command("cp", "-a", phone.directory, root / "backup")
    # A file system reuses inode numbers by chance. These links make that certain.
    shutil.copytree(phone.directory, root / "volume/inodes", copy_function=os.link)
    phone.send_blobs([b"note"])
    # These inodes have times in whole seconds.
    time.sleep(1)

    shutil.rmtree(phone.directory)
    if has_trigger:
        (root / "volume/inodes").rename(phone.directory)
    run_command("cp", "-aT", root / "backup", phone.directory)

    assert assumes_restore(phone.cluster, phone, laptop)


def test_restore_of_only_the_database_is_noticed(root, has_trigger, platform):
    phone, laptop = start_pair(root, "phone laptop", platform)
    backup_bytes = find_database(phone).read_bytes()
    phone.send_blobs([b"note"])

    if has_trigger:
        find_database(phone).write_bytes(backup_bytes)

    assert assumes_restore(phone.cluster, phone, laptop) == has_trigger


def test_upgrade_and_new_attributes_are_no_restore(root, has_trigger, third_release):
    mount_image(root / "volume", 64, *EXT4_WITHOUT_BIRTH_TIMES)
    cluster = Cluster(root, program=third_release).start_all()
    phone, laptop = create_group(cluster, "volume/phone laptop")
    cluster.upgrade_program()
    # No sync may rule out a restore before the relay is erased.
    for _ in range(2):
        phone.run_command("prune")
        for path in list(phone.directory.iterdir()) * has_trigger:
            path.chmod(0o640)
            os.chown(path, 1, 1)
            os.setxattr(path, "user.label", bytes(100))

    assert not assumes_restore(cluster, phone, laptop)


def count_copies_after_pruning(root, earlier_blobs):
    """Prunes `earlier_blobs`, and then a note. Returns how often the disk still has that."""
    image_path = mount_image(root / "volume", 64, "mkfs.ext4", "-b4096")
    phone, laptop = create_group(Cluster(root).start_all(), "volume/phone laptop")
    note = os.urandom(16).hex().encode()
    laptop.send_blobs([*earlier_blobs, note * 500])
    sync_devices([phone, laptop], 2)
    cursors = [event["cursor"] for event in select_events(phone.receive_inbox()[1], "blob")]
    require(note in image_path.read_bytes(), "the image lacks the note")
    for cursor in cursors:
        output = phone.run_command("prune", "--through", cursor).stdout
        require("record_count=1" in output, output)
    run_command("sync", "--file-system", phone.directory)
    return image_path.read_bytes().count(note)


def test_log_leaves_no_pruned_blob_in_freed_blocks(root):
    assert count_copies_after_pruning(root, []) == 0


@pytest.mark.parametrize("blob_bytes", [MIB // 10, MIB, 5 * MIB])
def test_shrinking_database_leaves_no_pruned_blob_in_freed_blocks(root, has_trigger, blob_bytes):
    assert count_copies_after_pruning(root, [bytes(blob_bytes)] * has_trigger) == 0


def fill_file_system(directory):
    """Writes a file of another program until no block fits."""
    with open(directory / "other-file", "ab", buffering=0) as file:
        for chunk_bytes in (MIB, 64 << 10, 4096, 4096):
            with contextlib.suppress(OSError):
                while file.write(bytes(chunk_bytes)):
                    pass
            run_command("sync", "--file-system", directory, check=False)


def test_device_survives_blobs_that_fill_btrfs(root, has_trigger, timeout_s):
    volume = root / "volume"
    mount_image(volume, 320, "mkfs.btrfs")
    phone, laptop = create_group(Cluster(root).start_all(), "volume/phone laptop")
    run_command("fallocate", "--length=40M", volume / "free-space")
    fill_file_system(volume)
    (volume / ("free-space" if has_trigger else "other-file")).unlink()
    run_command("sync", "--file-system", volume)
    blobs = [os.urandom(MIB) for _ in range(55)]

    with Session(phone) as session:
        for blob in blobs:
            laptop.run_command("send", data=blob)
        if has_trigger:
            require_condition(
                lambda: (
                    session.process.poll() is not None
                    or "storage is full" in phone.run_command("recv", check=False).stderr
                ),
                "the volume is not full",
            )
        assert session.process.poll() is None
        assert shutil.disk_usage(volume).free > MIB

    (volume / "other-file").unlink(missing_ok=True)
    run_command("sync", "--file-system", volume)
    assert decode_blobs(phone.receive_inbox(timeout_s)[1]) == blobs


@pytest.mark.parametrize("kind", ["xfs", "ext3", "ext4", "btrfs"])
def test_sparse_copy_prunes_after_another_program_has_filled_the_disk(
    root, has_trigger, platform, kind
):
    mount_image(root / "volume", 320, f"mkfs.{kind}")
    phone, laptop = start_pair(root, "phone laptop", platform)
    phone.send_blobs([os.urandom(MIB) for _ in range(30)])
    sync_devices([laptop, phone], 2)
    run_command("cp", "-a", "--sparse=always", phone.directory, root / "volume")
    phone.directory = root / "volume/phone"
    sync_devices([phone])
    if has_trigger:
        fill_file_system(root / "volume")

    result = phone.run_command("prune", check=False)

    assert result.stdout == "pruned record_count=30", result.stderr


def test_small_database_prunes_after_another_program_has_filled_the_disk(
    root, has_trigger, platform
):
    """Bug 72.1."""
    mount_image(root / "volume", 128, "mkfs.ext4")
    phone, laptop = start_pair(root, "volume/phone laptop", platform)
    phone.send_blobs([os.urandom(1_000_000) for _ in range(8)])
    sync_devices([laptop, phone], 2)
    if has_trigger:
        fill_file_system(root / "volume")

    result = phone.run_command("prune", check=False)

    assert result.stdout == "pruned record_count=8", result.stderr
