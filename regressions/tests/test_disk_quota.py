"""A disk quota that is used up is a full disk, although the volume has space."""

import contextlib
import os

from harness.cluster import Cluster
from harness.devices import Session, create_group, create_groups, decode_blobs
from harness.isolation import mount_image, mount_volume
from harness.processes import MIB, require_condition, run_command, wait_until

QUOTA_MIB = 140
CAPACITY_MIB = 120


def mount_with_quota(directory, quota_mib):
    mount_image(directory, 4096, "mkfs.btrfs")
    run_command("btrfs", "quota", "enable", directory)
    run_command("btrfs", "qgroup", "limit", f"{quota_mib}M", directory)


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
        mount_with_quota(directory, 100)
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


def test_sends_resume_after_the_cells_that_filled_a_quota_are_delivered(
    root, has_trigger, timeout_s
):
    """No other program writes, and `capacity` is below the quota.

    The control has volumes of the same size instead of a quota.
    """
    cluster = Cluster(root, options=["--shards", 16])
    directories = [cluster.get_data_directory(name) for name in cluster.nodes]
    for directory in directories:
        if has_trigger:
            mount_with_quota(directory, QUOTA_MIB)
        else:
            mount_volume(directory, f"{QUOTA_MIB}M")
    cluster.set_option(cluster.nodes, "capacity", f"{CAPACITY_MIB}MiB")
    cluster.start_all()
    groups = create_groups(cluster, 6)
    senders = [Session(sender) for sender, _ in groups]
    for _ in range(25):
        keys = [sender.send_blob(os.urandom(MIB)) for sender in senders]
    require_condition(
        lambda: all(sender.list_events("refused") for sender in senders), "nothing is refused"
    )

    for _, receiver in groups:
        Session(receiver)

    def count_unsent():
        pairs = zip(senders, keys, strict=True)
        return sum(not sender.list_events("sent", key=key) for sender, key in pairs)

    assert wait_until(lambda: count_unsent() == 0, timeout_s), (
        [cluster.get_metric(name, "cells") for name in cluster.nodes],
        cluster.list_node_values("used_percent"),
        {path.name: path.stat().st_blocks // 2 for path in directories[0].iterdir()},
    )
