"""A power loss soon after a directory was copied, while the copy is only in the page cache."""

import shutil
from pathlib import Path

import pytest
from harness.cluster import Cluster
from harness.devices import create_group, create_notes, decode_blobs
from harness.isolation import cut_power, mount_image
from harness.npm_package import start_pair

MKFS_COMMANDS = [("mkfs.ext4", "-b4096"), ("mkfs.xfs",)]


@pytest.mark.parametrize("mkfs_command", MKFS_COMMANDS, ids=lambda command: command[0])
def test_moved_device_keeps_the_blobs_that_it_has_acked(
    root, has_trigger, platform, timeout_s, mkfs_command
):
    volume = root / "volume"
    mount_image(volume, 320, *mkfs_command)
    phone, laptop = start_pair(root, "phone laptop", platform)
    notes = create_notes(20)
    laptop.send_blobs(notes)
    phone.directory = Path(shutil.move(phone.directory, volume / "app/phone"))
    phone.receive_synced_inbox()

    if has_trigger:
        cut_power(volume)

    assert decode_blobs(phone.receive_inbox(timeout_s)[1]) == notes


@pytest.mark.parametrize("mkfs_command", MKFS_COMMANDS, ids=lambda command: command[0])
def test_moved_node_keeps_the_blobs_that_it_has_confirmed(
    root, has_trigger, timeout_s, mkfs_command
):
    volume = root / "volume"
    mount_image(volume, 1024, *mkfs_command)
    cluster = Cluster(root, "a").start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    notes = create_notes(20)
    laptop.send_blobs(notes[:10])
    cluster.stop_processes("node-0")
    node_directory = cluster.directory / "node-0"
    node_directory.symlink_to(shutil.move(node_directory, volume / "relay/node-0"))
    cluster.start_processes("node-0")
    laptop.send_blobs(notes[10:])
    cluster.stop_processes("node-0")

    if has_trigger:
        cut_power(volume)
    cluster.start_processes("node-0")

    assert decode_blobs(phone.receive_inbox(timeout_s)[1]) == notes
