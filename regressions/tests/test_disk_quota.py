"""A disk quota that another program has used up is a full disk, although the volume has space."""

import contextlib
import os

from harness.cluster import Cluster
from harness.devices import Session, create_group, decode_blobs
from harness.isolation import mount_image
from harness.processes import MIB, require_condition, run_command, wait_until


def exhaust_quota(directory):
    with (directory / "other-file").open("ab", buffering=0) as file:
        for chunk_bytes in (MIB, 64 << 10, 4096, 4096, 4096):
            with contextlib.suppress(OSError):
                while True:
                    file.write(os.urandom(chunk_bytes))
            run_command("sync", "--file-system", directory)


def test_relay_refuses_and_delivers_at_a_btrfs_quota(root, has_trigger, timeout_s):
    cluster = Cluster(root, options=["--shards", 16])
    directories = [cluster.get_data_directory(name) for name in cluster.nodes]
    for directory in directories:
        mount_image(directory, 4096, "mkfs.btrfs")
        run_command("btrfs", "quota", "enable", directory)
        run_command("btrfs", "qgroup", "limit", "100M", directory)
    cluster.start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    blob = os.urandom(MIB)
    phone.send_blobs([blob])
    log_files = [path for directory in directories for path in directory.glob("log-?")]
    require_condition(
        lambda: not any(path.stat().st_size for path in log_files), "a log is not empty"
    )
    for directory in directories if has_trigger else []:
        exhaust_quota(directory)

    # A node learns of the quota from a write, which the reserve may still complete.
    session = Session(phone)
    first_key = session.send_blob(b"note")
    assert wait_until(
        lambda: session.list_events("sent", key=first_key) + session.list_events("refused"),
        timeout_s,
    )
    assert not has_trigger or wait_until(
        lambda: all(cluster.get_metric(name, "used_percent") == 100 for name in cluster.nodes),
        timeout_s,
    )
    key = session.send_blob(os.urandom(50_000))

    assert session.wait_for_event("refused" if has_trigger else "sent", timeout_s, key=key)
    is_synced, inbox = laptop.receive_inbox(timeout_s)
    assert is_synced
    assert blob in decode_blobs(inbox)
    assert wait_until(
        lambda: all(cluster.get_metric(name, "cells") < 100 for name in cluster.nodes), timeout_s
    )
    for directory in directories:
        (directory / "other-file").unlink(missing_ok=True)
    assert session.wait_for_event("sent", timeout_s, key=key)
