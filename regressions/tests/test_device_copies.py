"""A device's files are replaced by a backup's, or are those of different times."""

import contextlib
import os
import shutil
import sqlite3

import pytest
from harness.devices import Session, create_notes, decode_blobs
from harness.npm_package import find_database, start_pair
from harness.processes import require

PAGE_BYTES = 4096


def kill_with_logged_blob(device):
    """Returns the write-ahead log, which has the blob `logged`."""
    wal_path = find_database(device).with_name(f"{find_database(device).name}-wal")
    # The log is truncated 2 s after a write.
    while not wal_path.exists() or wal_path.stat().st_size == 0:
        session = Session(device)
        session.require_event("sent", key=session.send_blob(b"logged"))
        session.kill_process()
    return wal_path


@pytest.mark.parametrize("is_next_process", [False, True])
def test_backup_over_the_log_of_a_killed_process_is_noticed(
    root, has_trigger, platform, is_next_process
):
    phone, laptop = start_pair(root, "phone laptop", platform)
    notes = create_notes(40)
    laptop.send_blobs(notes)
    phone.receive_synced_inbox()
    original_id = phone.get_id()
    shutil.copyfile(find_database(phone), root / "backup")
    if not is_next_process:
        notes.append(b"after the backup")
        laptop.send_blobs(notes[-1:])
        phone.receive_synced_inbox()
    wal_path = kill_with_logged_blob(phone)
    if not has_trigger:
        wal_path.unlink()

    shutil.copyfile(root / "backup", find_database(phone))

    with Session(laptop):
        is_synced, inbox = phone.receive_inbox()
    assert is_synced and [blob for blob in decode_blobs(inbox) if blob != b"logged"] == notes
    assert phone.get_id() != original_id


@pytest.mark.parametrize("copied_share", [0, 0.5, 1])
def test_log_of_a_process_that_was_killed_in_a_checkpoint_is_kept(root, platform, copied_share):
    phone, laptop = start_pair(root, "phone laptop", platform)
    original_id = phone.get_id()
    wal_path = kill_with_logged_blob(phone)
    old_bytes, wal_bytes = find_database(phone).read_bytes(), wal_path.read_bytes()
    copy = type(phone)(phone.cluster, "copy")
    shutil.copytree(phone.directory, copy.directory, ignore=shutil.ignore_patterns("device.lock-*"))
    # Another SQLite checkpoints the copy without a commit of its own.
    checkpoint_log(find_database(copy))
    new_bytes = find_database(copy).read_bytes()
    require(new_bytes != old_bytes and wal_path.read_bytes() == wal_bytes, "no checkpoint")

    offset = int(len(new_bytes) // PAGE_BYTES * copied_share) * PAGE_BYTES
    find_database(phone).write_bytes(new_bytes[:offset] + old_bytes[offset:])

    phone.run_command("send", data=b"last")
    assert phone.receive_inbox()[0] and phone.get_id() == original_id
    assert decode_blobs(laptop.receive_synced_inbox())[-2:] == [b"logged", b"last"]


def checkpoint_log(database_path):
    with contextlib.closing(sqlite3.connect(database_path)) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")


def test_copy_with_pages_of_two_commits_is_refused(root, has_trigger, platform):
    """Bug 40.9."""
    phone, laptop = start_pair(root, "phone laptop", platform)
    notes, versions, entry_lists = create_notes(61), [], []
    for part in (notes[:60], notes[60:]):
        laptop.send_blobs(part)
        phone.receive_synced_inbox()
        versions.append(find_database(phone).read_bytes())
        entry_lists.append(read_entries(find_database(phone)))
    old_bytes, new_bytes = versions
    offsets = [
        offset
        for offset in range(0, len(old_bytes), PAGE_BYTES)
        if old_bytes[offset : offset + PAGE_BYTES] != new_bytes[offset : offset + PAGE_BYTES]
    ]

    require(len(offsets) > 4, f"{offsets=}")

    errors = {}
    for offset in offsets[1:] if has_trigger else [0]:
        find_database(phone).write_bytes(old_bytes[:offset] + new_bytes[offset:])
        if read_entries(find_database(phone)) not in entry_lists:
            errors[offset] = phone.run_command("status", check=False).stderr
    assert all("corrupt" in error for error in errors.values()), errors


def read_entries(database_path):
    uri = f"{database_path.as_uri()}?immutable=1"
    with contextlib.closing(sqlite3.connect(uri, uri=True)) as connection:
        try:
            return connection.execute("SELECT * FROM entries ORDER BY key").fetchall()
        except sqlite3.DatabaseError:
            return None


def test_new_device_in_an_empty_directory_is_private(root, platform):
    (root / "phone").mkdir(0o755)

    phone, _ = start_pair(root, "phone laptop", platform)

    paths = [phone.directory, *phone.directory.iterdir()]
    assert [path.name for path in paths if os.stat(path).st_mode & 0o077] == []
