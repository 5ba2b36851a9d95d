"""Removals free space on a disk that another program has filled once."""

import os
import shutil

import pytest
from harness.cluster import Cluster
from harness.devices import create_group, create_groups
from harness.isolation import fill_volume, mount_volume
from harness.processes import MIB, map_in_parallel, require_condition, wait_until


def assert_removals_free_space(cluster, live_blob_count, timeout_s):
    """Fills the disks, and then delivers 30 MiB. `live_blob_count` MiB stay in one mailbox."""
    directories = [cluster.get_data_directory(name) for name in cluster.nodes]
    for directory in directories:
        mount_volume(directory, "256m")
    cluster.start_all()
    log_files = [path for directory in directories for path in directory.glob("log-?")]

    def wait_for_checkpoint():
        require_condition(lambda: not any(map(os.path.getsize, log_files)), "a log is not empty")

    def count_cells():
        return [cluster.get_metric(name, "cells") for name in cluster.nodes]

    def list_free_bytes():
        return [shutil.disk_usage(directory).free for directory in directories]

    groups = create_groups(cluster, 8, 5)
    phone, _ = create_group(cluster, "phone laptop")
    for _ in range(live_blob_count):
        phone.send_blobs([os.urandom(MIB)])
    wait_for_checkpoint()
    # With many shards, one checkpoint writes these 30 MiB to one shared file.
    map_in_parallel(lambda group: group[0].send_blobs([os.urandom(900_000)]), groups)
    wait_for_checkpoint()
    for directory in directories:
        fill_volume(directory)

    map_in_parallel(lambda group: [device.receive_inbox() for device in group[::-1]], groups)
    assert wait_until(lambda: max(count_cells()) < 100 + 1100 * live_blob_count, 120)

    has_space = wait_until(lambda: min(list_free_bytes()) > 20 * MIB, timeout_s)
    is_sent = phone.try_send(os.urandom(2_000), 10)
    assert has_space and is_sent, f"{list_free_bytes()=} {count_cells()=} {is_sent=}"


def test_shared_file_without_live_cells_is_freed_on_a_full_disk(root, timeout_s):
    assert_removals_free_space(Cluster(root), 0, timeout_s)


@pytest.mark.known_issue("20.304")
def test_removals_free_space_beside_older_live_cells(root, has_trigger, timeout_s):
    """The trigger is twice as many live bytes in the shard as the reserve has."""
    assert_removals_free_space(Cluster(root, options=["--shards", 1]), 8 * has_trigger, timeout_s)
