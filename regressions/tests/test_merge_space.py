"""Merges fit the free space of a node's disk."""

import os
import shutil
import time

import pytest
from harness.cluster import Cluster
from harness.devices import create_groups, decode_blobs
from harness.isolation import fill_volume, mount_volume
from harness.processes import MIB, map_in_parallel, require_condition, wait_until

VOLUME_MIB = 24


def test_merges_do_not_fill_the_disk_with_obsolete_runs(root, has_trigger):
    """The control stores the same blobs on larger volumes, which cause no space pressure."""
    cluster = Cluster(root)
    directories = [cluster.get_data_directory(name) for name in cluster.nodes]
    for directory in directories:
        mount_volume(directory, f"{VOLUME_MIB * (1 if has_trigger else 8)}m")
    cluster.start_all()
    senders = [sender for sender, _ in create_groups(cluster, 200)]
    blob_bytes, deadline = VOLUME_MIB * MIB * 62 // 100 // len(senders), time.monotonic() + 25

    def send_blob(sender):
        """The relay refuses the last blobs."""
        if time.monotonic() < deadline:
            sender.try_send(os.urandom(blob_bytes), 1)

    map_in_parallel(send_blob, senders)
    time.sleep(12)

    def list_free_bytes():
        return [shutil.disk_usage(directory).free for directory in directories]

    has_space = wait_until(lambda: min(list_free_bytes()) > MIB, 90)
    store_bytes = [cluster.get_metric(name, "disk_bytes") for name in cluster.nodes]
    assert has_space, f"free_bytes={list_free_bytes()} {store_bytes=}"


@pytest.mark.parametrize("operation", ["delivery", "removal"])
def test_merges_do_not_use_up_the_reserve_file(root, operation, has_trigger):
    """The last checkpoint exceeds the reserve file of 4 MiB. In the control it is smaller."""
    cluster = Cluster(root)
    directories = [cluster.get_data_directory(name) for name in cluster.nodes]
    for directory in directories:
        mount_volume(directory, "256m")
    cluster.start_all()
    # The second `fill_volume` then takes less than a tick.
    for directory in directories:
        fill_volume(directory, 100 * MIB)
    (phone, laptop), *pairs = create_groups(cluster, 33)
    tablet = phone.add_device("tablet")
    phone.send_blobs([b"note"])
    log_files = [path for directory in directories for path in directory.glob("log-?")]
    require_condition(lambda: not any(map(os.path.getsize, log_files)), "a log is not empty")
    # Runs of this size stay in their checkpoint's file until the next merge of level 1.
    pairs, blob_bytes = pairs[:16], 800_000 if has_trigger else 8_000
    map_in_parallel(lambda pair: pair[0].send_blobs([os.urandom(blob_bytes)]), pairs)
    require_condition(lambda: not any(map(os.path.getsize, log_files)), "a log is not empty")
    for directory in directories:
        fill_volume(directory)
    time.sleep(5)
    reserve_bytes = [(directory / "reserve").stat().st_size for directory in directories]

    if operation == "delivery":
        results = [device.receive_inbox(90) for device in (laptop, tablet)]
        actual = [(is_synced, decode_blobs(inbox)) for is_synced, inbox in results]
        assert actual == [(True, [b"note"])] * 2, f"{reserve_bytes=} {actual=}"
    else:
        map_in_parallel(lambda pair: pair[1].receive_inbox(90), pairs)

        def count_cells():
            return [cluster.get_metric(name, "cells") for name in cluster.nodes]

        assert wait_until(lambda: max(count_cells()) < 100, 90), (reserve_bytes, count_cells())
