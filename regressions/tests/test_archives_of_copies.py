"""The exports of a device that has been restored from a backup, or that lacks blobs."""

import asyncio

import pytest
from harness.archives import Archive
from harness.cluster import Cluster
from harness.deletions import prune_devices, send_blob
from harness.devices import Session, create_group, create_notes, decode_blobs, sync_devices
from harness.processes import SORREL, require


async def export_with_cursor(device, archive, cursor):
    """Returns the last cursor, which the app stores beside the segments."""
    import sorrel

    archive.directory.mkdir(exist_ok=True)
    key = sorrel.derive_archive_key(archive.key_path.read_text())
    client = await sorrel.Client.open(str(device.directory), sorrel.ClientOptions(is_online=False))
    while segment := await client.export_archive(key, cursor):
        (archive.directory / segment.name).write_bytes(segment.data)
        cursor = segment.cursor
    await client.shutdown()
    return cursor


def test_cursor_of_the_original_covers_no_blob_that_it_has_lacked(root, has_trigger):
    """Bug 30.8."""
    cluster = Cluster(root).start_all()
    phone, tablet = devices = create_group(cluster, "phone tablet")
    archive, history = Archive(cluster), create_notes(3)
    phone.send_blobs(history)
    sync_devices(devices, 3)
    phone.prune_inbox()

    # The tablet is dormant, so the laptop defers the history.
    laptop = phone.add_device("laptop")
    backup = laptop.copy_directory("backup")
    phone.send_blobs([b"later"])
    with Session(phone):
        require(decode_blobs(laptop.receive_synced_inbox()) == [b"later"], "nothing is deferred")
    cursor = asyncio.run(export_with_cursor(laptop, archive, None))

    with Session(phone), Session(tablet):
        blobs = decode_blobs(backup.receive_synced_inbox())
    require(sorted(blobs) == sorted([*history, b"later"]), f"the backup has blobs={blobs}")
    asyncio.run(export_with_cursor(backup, archive, cursor if has_trigger else None))

    assert decode_blobs(archive.restore_inbox()) == [*history, b"later"]


@pytest.mark.parametrize("case", ["restored alone", "restored with a peer", "pruned"])
def test_full_export_says_whether_older_segments_are_needless(root, has_trigger, case):
    """Bug 30.5."""
    cluster = Cluster(root).start_all()
    devices = create_group(cluster, "phone" if case == "restored alone" else "phone tablet")
    exporter, archive = devices[0], Archive(cluster)
    blobs = [b"before the backup", b"after the backup"]
    exporter.send_blobs(blobs[:1])
    backup = exporter.copy_directory("backup")
    exporter.send_blobs(blobs[1:])
    archive.run_export(exporter)
    if has_trigger and case == "pruned":
        sync_devices(devices[::-1], 3)
        exporter.prune_inbox()
    elif has_trigger:
        # The phone is destroyed, and its peer is dormant.
        backup.run_recv(3)
        backup.remove_device(exporter.get_id(), "--force")
        exporter = backup
    older_paths = archive.list_segments()

    result = archive.run_export(exporter, "--full")

    assert ("keep the older segments" in result.stderr) != ("is_complete=true" in result.stdout)
    for path in older_paths if "is_complete=true" in result.stdout else []:
        path.unlink()
    assert decode_blobs(archive.restore_inbox()) == blobs


def export_offline_note(root, names, is_offline):
    """Returns the archive, which has both notes, and a backup that has only the first."""
    cluster = Cluster(root).start_all()
    devices, archive = create_group(cluster, names), Archive(cluster)
    phone = devices[0]
    send_blob(phone, b"before the backup")
    sync_devices(devices, 2)
    backup = phone.copy_directory("backup")
    if is_offline:
        cluster.stop_processes(*cluster.gateways)
    phone.run_command("send", "--timeout=2s", data=b"after the backup", check=False)
    archive.run_export(phone)
    if is_offline:
        cluster.start_processes(*cluster.gateways)
        cluster.wait_until_healthy()
    require(b"after the backup" in decode_blobs(archive.restore_inbox()), "no note is archived")
    sync_devices([backup, *devices[1:]], 2)
    return archive, backup


@pytest.mark.parametrize("names", ["phone", "phone laptop"])
def test_full_export_of_a_backup_is_incomplete_without_an_archived_note(root, has_trigger, names):
    """Bug 51.2."""
    archive, backup = export_offline_note(root, names, is_offline=has_trigger)
    older_paths = archive.list_segments()

    result = archive.run_export(backup, "--full")

    for path in older_paths if "is_complete=true" in result.stdout else []:
        path.unlink()
    assert b"after the backup" in decode_blobs(archive.restore_inbox()), result.stdout


@pytest.mark.parametrize("names", ["phone", "phone laptop"])
def test_archive_has_both_notes_with_one_number(root, has_trigger, names):
    archive, backup = export_offline_note(root, names, is_offline=has_trigger)
    send_blob(backup, b"after the restore")

    archive.run_export(backup)

    inbox = archive.restore_inbox()
    assert {b"after the backup", b"after the restore"} <= set(decode_blobs(inbox)), inbox


@pytest.mark.parametrize("is_from_0_4_0", [False, True])
def test_gap_on_another_branch_restores_no_replaced_version(
    root, has_trigger, fourth_release, is_from_0_4_0
):
    """Bug 40.4. The original exports an unsent deletion's gap, and its backup then uses that number."""
    cluster = (
        Cluster(root, program=fourth_release) if is_from_0_4_0 else Cluster(root)
    ).start_all()
    (phone, _), archive = create_group(cluster, "phone laptop"), Archive(cluster)
    first_id, message_id = send_blob(phone, b"version 1", "--retain"), send_blob(phone, b"message")
    backup = phone.copy_directory("backup")
    if is_from_0_4_0:
        cluster.upgrade_program()
    cluster.stop_processes(*cluster.gateways)
    if has_trigger:
        phone.run_command("delete", "--timeout=1s", message_id, check=False)
    phone.run_command("send", "--timeout=1s", data=b"later", check=False)
    archive.run_export(phone)
    cluster.start_processes(*cluster.gateways)
    cluster.wait_until_healthy()
    if is_from_0_4_0:
        cluster.program = fourth_release
    send_blob(backup, b"version 2", "--retain", f"--replaces={first_id}")
    backup.run_command("delete", "--timeout=240s")
    cluster.program = SORREL

    archive.run_export(backup)

    assert b"version 1" not in decode_blobs(archive.restore_inbox())


def test_replacement_without_its_new_blob_hides_no_archived_repetition(root, has_trigger):
    """The archive has only the repetition of the replaced blob, and the new version is pruned."""
    cluster = Cluster(root).start_all()
    (phone, tablet), archive = create_group(cluster, "phone tablet"), Archive(cluster)
    backup = phone.copy_directory("backup")
    # This blob makes the backup take a new ID.
    send_blob(phone, b"earlier")
    with Session(tablet):
        backup.receive_synced_inbox()
    send_blob(backup, b"version 1", "--key=note")
    archive.run_export(backup)
    first_id = send_blob(phone, b"version 1", "--key=note")
    send_blob(phone, b"version 2", f"--replaces={first_id}")
    if has_trigger:
        prune_devices([backup, phone, tablet])
    phone.run_command("delete")
    backup.receive_synced_inbox()

    archive.run_export(backup)

    expected_blob = b"version 1" if has_trigger else b"version 2"
    assert sorted(decode_blobs(archive.restore_inbox())) == [b"earlier", expected_blob]
