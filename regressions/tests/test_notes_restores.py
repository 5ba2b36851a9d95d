"""The notes app after a restore, or after a copy of a peer's directory."""

import shutil

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, sync_devices
from harness.faults import SlowLink
from harness.notes import get_notes_directory, sync_notes, write_note
from harness.processes import require


def read_notes(device):
    paths = get_notes_directory(device).iterdir()
    return {path.name: path.read_text() for path in paths if path.is_file()}


def replace_directory(source, target):
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target)


def test_notes_backup_that_is_newer_than_device_backup_reports_pruned_changes(root, has_trigger):
    """Without the trigger, both backups are from the same time."""
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    old_id = phone.get_id()
    write_note(phone, "first.md", "1")
    sync_notes(phone)
    sync_notes(laptop)
    replace_directory(phone.directory, root / "device-backup")
    replace_directory(get_notes_directory(phone), root / "notes-backup")
    for index in range(3):
        write_note(phone, f"old-{index}.md", "old")
    sync_notes(phone)
    sync_notes(laptop)
    if has_trigger:
        replace_directory(get_notes_directory(phone), root / "notes-backup")

    replace_directory(root / "device-backup", phone.directory)
    sync_devices([phone, laptop], 3)
    require(phone.get_id() != old_id, "the restore was not detected")
    phone.remove_device(old_id)
    write_note(phone, "new.md", "written after the restore")
    for device in [phone, laptop] * 3:
        sync_notes(device)
    phone.run_command("prune")

    replace_directory(root / "notes-backup", get_notes_directory(phone))
    for device in [phone, laptop, phone]:
        result = sync_notes(device, check=False)

    assert result.returncode != 0 or read_notes(phone) == read_notes(laptop)


def test_edit_in_copy_of_peer_directory_wins_over_deletion(root, has_trigger):
    """Without the trigger, the copy is synced once before the edit."""
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    write_note(phone, "todo.md", "open")
    sync_notes(phone)
    replace_directory(get_notes_directory(phone), get_notes_directory(laptop))
    if not has_trigger:
        sync_notes(laptop)
    write_note(phone, "todo.md", "done")
    sync_notes(phone)
    (get_notes_directory(phone) / "todo.md").unlink()
    sync_notes(phone)

    write_note(laptop, "todo.md", "done")
    sync_notes(laptop)

    assert read_notes(laptop) == {"todo.md": "done"}


def test_backup_with_new_file_that_was_synced_and_deleted_does_not_recreate_it(root, has_trigger):
    """Without the trigger, the file is synced before the backup."""
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    write_note(phone, "kept.md", "1")
    sync_notes(phone)
    write_note(phone, "deleted.md", "1")
    if not has_trigger:
        sync_notes(phone)
    replace_directory(get_notes_directory(phone), root / "notes-backup")
    sync_notes(phone)
    sync_notes(laptop)
    (get_notes_directory(laptop) / "deleted.md").unlink()
    sync_notes(laptop)
    sync_notes(phone)

    replace_directory(root / "notes-backup", get_notes_directory(phone))
    sync_notes(phone)
    sync_notes(laptop)

    assert read_notes(laptop) == {"kept.md": "1"}


def test_copies_of_earlier_versions_on_a_restored_device_revert_no_note(root, has_trigger):
    """Without the trigger, the restored device has the history before the app's first run."""
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    sync_notes(phone)
    backups = {root / "device-backup": phone.directory, root / "backup": get_notes_directory(phone)}
    for backup, directory in backups.items():
        replace_directory(directory, backup)
    names = [f"note-{index}.md" for index in range(12)]
    for text in ("old", "new"):
        for name in names:
            write_note(laptop, name, text)
        sync_notes(laptop)
        sync_notes(phone)

    for backup, directory in backups.items():
        replace_directory(backup, directory)
    for name in names:
        write_note(phone, name, "old")
    if not has_trigger:
        sync_devices([phone, laptop], 3)
    for device in [phone, laptop] * 4:
        sync_notes(device, check=False)

    assert read_notes(laptop) == dict.fromkeys(names, "new")


def test_file_with_the_name_of_a_directory_blocks_no_note_below_it(root, has_trigger):
    """Without the trigger, the tablet's file has another name."""
    phone, laptop, tablet = create_group(Cluster(root).start_all(), "phone laptop tablet")
    (get_notes_directory(phone) / "work").mkdir()
    write_note(phone, "work/todo.md", "old")
    write_note(tablet, "work" if has_trigger else "other", "a file")
    for device in (phone, laptop, tablet):
        sync_notes(device, check=False)

    write_note(phone, "work/todo.md", "new")
    write_note(phone, "work/added.md", "added")
    sync_notes(phone, check=False)
    results = [sync_notes(laptop, check=False) for _ in range(3)]

    paths = (get_notes_directory(laptop) / "work").iterdir()
    notes = {path.name: path.read_text() for path in paths}
    assert notes == {"todo.md": "new", "added.md": "added"}, results[-1].stderr


def test_edits_after_the_first_run_of_a_restored_device_are_kept(root, has_trigger):
    """Without the trigger, the history arrives before the edits."""
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    write_note(phone, "todo.md", "[ ] milk")
    sync_notes(phone)
    backups = {root / "device-backup": phone.directory, root / "backup": get_notes_directory(phone)}
    for backup, directory in backups.items():
        replace_directory(directory, backup)
    edits = {"todo.md": "[x] milk", "recipe.md": "pancakes"}
    for name, text in edits.items():
        write_note(phone, name, text)
    sync_notes(phone)
    sync_notes(laptop)
    write_note(laptop, "todo.md", "[ ] bread")
    (get_notes_directory(laptop) / "recipe.md").unlink()
    sync_notes(laptop)
    sync_notes(phone)

    for backup, directory in backups.items():
        replace_directory(backup, directory)
    for device in [phone] if has_trigger else [phone, laptop] * 3:
        sync_notes(device, check=False)
    for name, text in edits.items():
        write_note(phone, name, text)
    for device in [phone, laptop] * 4:
        sync_notes(device, check=False)
    sync_notes(phone)

    assert set(edits.values()) <= set(read_notes(phone).values()), read_notes(phone)


def interrupt_restore(device):
    """Ends a process between its new ID and its join, and runs the notes app offline."""
    old_id = device.get_id()
    proxy = SlowLink(may_upload=lambda: device.get_id() == old_id)
    with Session(device, "--proxy", proxy.url) as session:
        session.require_event("restored")
    member_ids = [member["id"] for member in device.get_status()["members"]]
    require(device.get_id() not in member_ids, "the new ID has joined")
    with device.cluster.network.refuse_connections("gateway-0"):
        sync_notes(device, "--timeout=1s", check=False)


@pytest.mark.parametrize("is_interrupted", [False, True], ids=["uninterrupted", "interrupted"])
@pytest.mark.parametrize("expected_notes", [{}, {"final.md": "text"}], ids=["deleted", "renamed"])
def test_restored_device_recreates_no_note_that_a_peer_removed(
    root, has_trigger, expected_notes, is_interrupted
):
    """Without the trigger, the original drains the deletion from its mailbox."""
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    sync_notes(phone)
    write_note(phone, "draft.md", "text")
    backups = {root / "device-backup": phone.directory, root / "backup": get_notes_directory(phone)}
    for backup, directory in backups.items():
        replace_directory(directory, backup)
    sync_notes(phone)
    sync_notes(laptop)
    (get_notes_directory(laptop) / "draft.md").unlink()
    for name, text in expected_notes.items():
        write_note(laptop, name, text)
    sync_notes(laptop)
    if not has_trigger:
        sync_notes(phone)

    for backup, directory in backups.items():
        replace_directory(backup, directory)
    if is_interrupted:
        interrupt_restore(phone)
    for device in [phone, laptop] * 3:
        sync_notes(device, check=False)
    sync_notes(laptop)

    assert read_notes(laptop) == expected_notes


@pytest.mark.parametrize("expected_notes", [{}, {"todo.md": "last"}], ids=["deleted", "edited"])
def test_backup_replaces_a_note_after_pruned_edits(root, has_trigger, expected_notes):
    """Bug 88.6. The control has fewer edits."""
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    write_note(laptop, "todo.md", "first")
    for device in (laptop, phone):
        sync_notes(device)
    backup = laptop.copy_directory("backup")
    replace_directory(get_notes_directory(laptop), get_notes_directory(backup))
    for index in range(20 if has_trigger else 2):
        write_note(phone, "todo.md", f"edit {index}")
        sync_notes(phone)
    for device in [laptop, phone] * 2:
        sync_notes(device)
    for device in (phone, laptop):
        device.prune_inbox()
    (get_notes_directory(phone) / "todo.md").unlink()
    for name, text in expected_notes.items():
        write_note(phone, name, text)
    sync_notes(phone)

    for device in [backup, phone, laptop] * 3:
        sync_notes(device, "--timeout=15s", check=False)
    sync_notes(backup)

    assert read_notes(backup) == expected_notes


def test_backup_recreates_no_note_that_its_original_sent_over_a_deletion(root, has_trigger):
    """Bug 84.3. In the control, the laptop's earlier note has another name."""
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    sync_notes(phone)
    backup = phone.copy_directory("backup")
    replace_directory(get_notes_directory(phone), get_notes_directory(backup))
    write_note(backup, "draft.md", "text")
    earlier_name = "draft.md" if has_trigger else "other.md"
    write_note(laptop, earlier_name, "earlier")
    sync_notes(laptop)
    (get_notes_directory(laptop) / earlier_name).unlink()
    for device in (laptop, phone):
        sync_notes(device)
    write_note(phone, "draft.md", "text")
    for device in (phone, laptop):
        sync_notes(device)
    (get_notes_directory(laptop) / "draft.md").unlink()
    for device in (laptop, phone):
        sync_notes(device)

    for device in [backup, laptop] * 3:
        sync_notes(device, "--timeout=15s", check=False)
    sync_notes(laptop)

    assert read_notes(laptop) == {}


def add_tablet_with_old_file(root, is_deferred):
    """The phone has pruned both versions of `todo.md`. If `is_deferred`, the laptop is offline."""
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    for text in ("old", "new"):
        write_note(phone, "todo.md", text)
        sync_notes(phone)
    sync_notes(laptop)
    sync_devices([laptop, phone], 3)
    phone.prune_inbox()
    tablet = phone.add_device("tablet")
    write_note(tablet, "todo.md", "old")
    write_note(phone, "later.md", "later")
    sync_notes(phone)
    with Session(phone if is_deferred else laptop), Session(tablet) as session:
        session.require_event("synced", deferred=2 if is_deferred else 0)
    return phone, laptop, tablet


def test_old_file_is_not_sent_while_its_history_is_deferred(root, has_trigger):
    phone, laptop, tablet = add_tablet_with_old_file(root, has_trigger)

    for device in [tablet, phone, laptop] * 3:
        sync_notes(device, check=False)

    assert read_notes(laptop) == read_notes(tablet) == {"todo.md": "new", "later.md": "later"}


def test_deferred_history_delays_only_new_files_until_the_loss_is_accepted(root):
    phone, _, tablet = add_tablet_with_old_file(root, True)
    (get_notes_directory(tablet) / "todo.md").unlink()
    sync_notes(tablet)
    write_note(tablet, "later.md", "edited")
    write_note(tablet, "added.md", "added")

    assert "--accept-loss" in sync_notes(tablet, check=False).stderr
    sync_notes(phone)
    assert read_notes(phone) == {"todo.md": "new", "later.md": "edited"}

    sync_notes(tablet, "--accept-loss")
    sync_notes(phone)
    assert read_notes(phone)["added.md"] == "added"
