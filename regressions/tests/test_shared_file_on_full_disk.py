"""Removals free a shared file on a disk that another program has filled once."""

import os
import shutil

import pytest
from harness.cluster import Cluster
from harness.devices import create_group, create_groups
from harness.isolation import fill_volume, mount_volume
from harness.processes import MIB, map_in_parallel, require_condition, wait_until


@pytest.mark.known_issue("20.304", is_intermittent=True)
def test_shared_file_without_live_cells_is_freed_on_a_full_disk(root, has_trigger, timeout_s):
    """The trigger is older live data in the same shards: the records of 100 idle groups."""
    cluster = Cluster(root)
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
    idle_names = [f"idle{index}-0 idle{index}-1" for index in range(100 if has_trigger else 0)]
    map_in_parallel(lambda names: create_group(cluster, names), idle_names)
    wait_for_checkpoint()
    # One checkpoint writes these 30 MiB to one shared file.
    map_in_parallel(lambda group: group[0].send_blobs([os.urandom(900_000)]), groups)
    wait_for_checkpoint()
    for directory in directories:
        fill_volume(directory)

    map_in_parallel(lambda group: [device.receive_inbox() for device in group[::-1]], groups)
    assert wait_until(lambda: max(count_cells()) < 100, 120)

    has_space = wait_until(lambda: min(list_free_bytes()) > 20 * MIB, timeout_s)
    is_sent = phone.try_send(os.urandom(2_000), 10)
    assert has_space and is_sent, f"{list_free_bytes()=} {count_cells()=} {is_sent=}"
