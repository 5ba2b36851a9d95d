"""`export` and `create --from-archive`, on the drives and with the keys that users have."""

import os
import subprocess

import pytest
from harness.archives import Archive, generate_key_file
from harness.cluster import Cluster
from harness.deletions import send_blob
from harness.devices import Device, create_group, decode_blobs, sync_devices
from harness.processes import MIB, SETUP_TIMEOUT_S, SORREL, require, run_command

SENDER_COUNT = 4


def export_note(root):
    """Returns a device, and an archive with one segment."""
    cluster = Cluster(root).start_all()
    [phone], archive = create_group(cluster, "phone"), Archive(cluster)
    phone.send_blobs([b"note"])
    archive.run_export(phone)
    return phone, archive


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def test_export_completes_on_a_share_that_cannot_sync_a_directory(root, has_trigger):
    """Bug 30.7. SMB mounts and some FUSE file systems answer that fsync with EINVAL."""
    cluster = Cluster(root).start_all()
    [phone], archive = create_group(cluster, "phone"), Archive(cluster)
    archive.directory.mkdir()
    expected_blobs = [os.urandom(MIB) for _ in range(6)]
    phone.send_blobs(expected_blobs)

    fault = ["-P", archive.directory, "-etrace=fsync", "-einject=fsync:error=EINVAL"]
    prefix = ["strace", "-f", "-qq", "-o", "/dev/null", *fault] if has_trigger else []
    result = run_command(*prefix, *archive.build_export_command(phone), check=False)

    assert result.returncode == 0, result.stderr
    assert decode_blobs(archive.restore_inbox()) == expected_blobs


@pytest.mark.parametrize("exporter_name", ["phone", "laptop"])
def test_export_with_another_key_fails_and_changes_nothing(root, has_trigger, exporter_name):
    """Bug 30.10. The user has mislaid the recovery key, and exports everything with a new one."""
    phone, archive = export_note(root)
    exporter = phone if exporter_name == "phone" else phone.add_device("laptop")
    exporter.send_blobs([b"later"]) if exporter is phone else exporter.run_recv(3)
    files = read_files(archive.directory)
    if has_trigger:
        generate_key_file(archive.key_path)

    result = archive.run_export(exporter, "--full", check=False)

    assert result.returncode == has_trigger, result.stderr
    assert not has_trigger or read_files(archive.directory) == files


def test_restore_skips_and_names_the_segments_of_another_key(root, has_trigger):
    """Bug 30.10. An app, which stores no cursor file, has exported with two keys."""
    phone, archive = export_note(root)
    [old_path] = archive.list_segments()
    next(archive.directory.glob("*.sorrel-cursor")).unlink()
    if has_trigger:
        generate_key_file(archive.key_path)
    archive.run_export(phone)

    result, inbox = archive.run_restore("--allow-missing-segments")

    assert decode_blobs(inbox) == [b"note"], result.stderr
    assert (old_path.name in result.stderr) == has_trigger


def test_restore_names_a_missing_segment_of_a_cursor_file(root, has_trigger):
    """Bug 30.10. A cloud drive has downloaded the cursor file, and not yet the newest segment."""
    phone, archive = export_note(root)
    phone.send_blobs([b"later"])
    archive.run_export(phone)
    newest_path = archive.list_segments()[-1]
    if has_trigger:
        newest_path.unlink()

    result, _ = archive.run_restore()
    partial_result, inbox = archive.run_restore("--allow-missing-segments")

    assert result.returncode == has_trigger
    assert [newest_path.name in r.stderr for r in (result, partial_result)] == [has_trigger] * 2
    assert b"note" in decode_blobs(inbox)


def test_key_files_from_a_powershell_redirection_are_read(root, has_trigger):
    """Bug 30.20. `>` of Windows PowerShell 5.1 writes UTF-16 with a byte order mark."""
    key_path, storage_key_path = generate_key_file(root / "key"), root / "storage-key"
    storage_key_path.write_text(os.urandom(32).hex())
    option = f"--storage-key-file={storage_key_path}"
    phone = Device(Cluster(root).start_all(), "phone", [option])
    phone.create_identity("create")
    command = [SORREL, "device", "derive-archive-key", "--key-file", key_path]
    expected_output = run_command(*command).stdout
    for path in [key_path, storage_key_path] if has_trigger else []:
        path.write_bytes(f"\ufeff{path.read_text()}\r\n".encode("utf-16-le"))

    results = [run_command(*command, check=False), phone.run_command("status", option, check=False)]

    assert [result.returncode for result in results] == [0, 0], [r.stderr for r in results]
    assert results[0].stdout == expected_output


def test_export_reads_a_bounded_part_of_an_oversized_cursor(root, has_trigger):
    """Bug 30.20."""
    phone, archive = export_note(root)
    [cursor_path] = archive.directory.glob("*.sorrel-cursor")
    os.truncate(cursor_path, 384 * MIB if has_trigger else 4096)

    process = subprocess.Popen(archive.build_export_command(phone))

    assert os.wait4(process.pid, 0)[2].ru_maxrss * 1024 < 256 * MIB


def test_restore_ends_if_a_segment_is_no_regular_file(root, has_trigger):
    """Bug 30.20."""
    phone, archive = export_note(root)
    path = archive.directory / "other.sorrel-segment"
    os.mkfifo(path) if has_trigger else path.mkdir()
    options = ["--from-archive", archive.directory, "--key-file", archive.key_path]
    command = Device(phone.cluster, "restored").build_command(
        "create", "--relay", phone.cluster.url, *options
    )

    result = run_command("timeout", "--signal=KILL", SETUP_TIMEOUT_S // 4, *command, check=False)

    assert result.returncode == 1 and path.name in result.stderr


def test_file_sizes_of_an_archive_do_not_count_the_senders(root, has_trigger):
    """Bug 30.20. Two groups export equal blobs. With the trigger, one has more senders."""
    cluster = Cluster(root).start_all()
    archive = Archive(cluster)

    def list_file_sizes(group_name, sender_count):
        names = " ".join(f"{group_name}-{index}" for index in range(1 + SENDER_COUNT))
        exporter, *senders = create_group(cluster, names)
        for index in range(SENDER_COUNT):
            senders[index % sender_count].send_blobs([b"note"])
        require(len(exporter.receive_synced_inbox()) == SENDER_COUNT, "the exporter lacks a blob")
        archive.directory = root / f"{group_name}-archive"
        archive.run_export(exporter)
        return sorted((path.suffix, path.stat().st_size) for path in archive.directory.iterdir())

    expected_sizes = list_file_sizes("first", 1)
    assert list_file_sizes("second", SENDER_COUNT if has_trigger else 1) == expected_sizes


def test_cleaned_archive_of_release_0_4_0_restores(root, has_trigger, fourth_release):
    """Bug 51.4. The guide of 0.4.0 allows the removal of the segments that precede a full export."""
    cluster = Cluster(root, program=fourth_release).start_all()
    phone, laptop = devices = create_group(cluster, "phone laptop")
    archive = Archive(cluster)
    send_blob(phone, b"note")
    sync_devices(devices, 2)
    archive.run_export(laptop)
    older_paths = archive.list_segments()
    archive.run_export(phone, "--full")
    for path in older_paths:
        path.unlink()
    require(decode_blobs(archive.restore_inbox()) == [b"note"], "0.4.0 restores no note")

    if has_trigger:
        cluster.upgrade_program()

    result, inbox = archive.run_restore()
    assert decode_blobs(inbox) == [b"note"], result.stderr
