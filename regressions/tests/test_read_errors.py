"""A device whose disk fails one read."""

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, decode_blobs
from harness.npm_package import start_pair
from harness.processes import SORREL, require, run_command


@pytest.mark.parametrize("error_name", ["EIO", "ENXIO"])
def test_one_failed_read_is_not_reported_as_corruption(root, error_name, has_trigger, platform):
    laptop, phone = start_pair(root, "laptop phone", platform)
    phone.send_blobs([b"note"])
    errors = []
    for index in range(1, 30):
        injection = f"-einject=pread64:error={error_name}:when={index}"
        prefix = ["strace", "-f", "-qq", "-o/dev/null", injection] * has_trigger
        errors.append(run_command(*prefix, *laptop.build_command("recv"), check=False).stderr)
    require(decode_blobs(laptop.receive_inbox()[1]) == [b"note"], "the directory is damaged")

    assert [error for error in errors if "corrupt" in error or "panicked" in error] == []


@pytest.mark.parametrize("error_name", ["EIO", "ETIMEDOUT"])
@pytest.mark.parametrize("writer", ["current", "previous"])
def test_failed_reads_do_not_discard_the_write_ahead_log(
    root, writer, error_name, has_trigger, previous_release
):
    """`writer` is the release whose killed process has left a `queued` blob in the log."""
    cluster = Cluster(root, program=previous_release if writer == "previous" else SORREL)
    laptop, _ = create_group(cluster.start_all(), "laptop phone")
    cluster.stop_processes(*cluster.gateways)
    session = Session(laptop)
    session.require_event("queued", key=session.send_blob(b"note"))
    session.kill_process()
    # The gateway stays down until the upgrade, since one of 0.2.0 can miss a SIGTERM during its start.
    cluster.upgrade_program()
    wal_path = laptop.directory / "device.sqlite-wal"
    require(wal_path.stat().st_size > 0, "the log is empty")

    failures = []
    # Each trial fails exactly two reads of the log.
    for when in (f"{i}..{i + step}+{step}" for i in range(4, 20) for step in range(4, 20)):
        copy = laptop.copy_directory(f"copy{when}")
        options = [
            "-P",
            copy.directory / wal_path.name,
            f"-einject=pread64:error={error_name}:when={when}",
        ]
        prefix = ["strace", "-f", "-qq", "-o/dev/null", *options] * has_trigger
        result = run_command(*prefix, *copy.build_command("status"), check=False)
        if copy.get_status()["outbox"]["queued"] != 1:
            failures.append((when, result.returncode, result.stderr))

    assert failures == []
