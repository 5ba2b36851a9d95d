"""Deletions, replacements and retained blobs in a directory that has had a copy."""

import asyncio
import os
from datetime import timedelta

import pytest
from harness.archives import Archive
from harness.cluster import Cluster
from harness.deletions import list_deleted_ids, prune_devices, request_deletion, send_blob
from harness.devices import Session, create_group, decode_blobs, select_events, sync_devices
from harness.processes import require, require_condition, wait_until


@pytest.mark.parametrize("has_later_version", [False, True])
def test_replacement_by_a_restored_device_keeps_a_version(root, has_trigger, has_later_version):
    """Bug 30.2. The app's key is the hash of the snapshot, and `replaces` has all kept IDs."""
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    backup = phone.copy_directory("backup")
    first_id = send_blob(phone, b"first", "--retain", "--key=hash-of-first")
    if has_later_version:
        send_blob(phone, b"second", "--retain", "--key=hash-of-second", "--replaces", first_id)
        phone.run_command("delete")
        laptop.receive_synced_inbox()
    with Session(phone):
        kept_ids = [event["id"] for event in select_events(backup.receive_synced_inbox(), "blob")]
    require(len(kept_ids) == 1, f"kept_ids={kept_ids}")

    key = "hash-of-first" if has_trigger else "unused-key"
    send_blob(backup, b"first", "--retain", f"--key={key}", "--replaces", *kept_ids)
    backup.run_command("delete")

    # The app ignores `duplicate` entries.
    inbox = laptop.receive_synced_inbox()
    assert decode_blobs(inbox) == [b"first"], [event["event"] for event in inbox]


@pytest.mark.parametrize("reader_kind", ["dormant", "new", "archive"])
def test_deleted_blob_does_not_return_as_a_repetition(root, has_trigger, reader_kind):
    """Bug 30.15."""
    cluster = Cluster(root).start_all()
    phone, tablet, laptop = create_group(cluster, "phone tablet laptop")
    backup = phone.copy_directory("backup")
    phone.run_command("delete", send_blob(phone, b"message", "--key=message-1"))
    sync_devices([tablet, phone])

    # The restored app does not know that it has sent the message, and repeats the call.
    with Session(phone), Session(tablet):
        send_blob(backup, b"other")
        send_blob(backup if has_trigger else phone, b"message", "--key=message-1")
    tablet_blobs = decode_blobs(tablet.receive_synced_inbox())

    if reader_kind == "archive":
        archive = Archive(cluster)
        archive.run_export(tablet)
        inbox = archive.restore_inbox()
    else:
        reader = tablet.add_device("new") if reader_kind == "new" else laptop
        with Session(tablet):
            inbox = reader.receive_synced_inbox()
    assert decode_blobs(inbox) == tablet_blobs == [b"other"]


def test_repetition_that_overtakes_the_deletion_is_not_shown(root, has_trigger):
    """Bug 30.15. The deletion is evicted from the mailbox of the dormant laptop."""
    cluster = Cluster(root).start_all()
    phone, tablet, laptop = create_group(cluster, "phone tablet laptop", release_after="2s")
    backup = phone.copy_directory("backup")
    phone.run_command("delete", send_blob(phone, b"message", "--key=message-1"))
    # Its copies show when the earlier ones are evicted.
    send_blob(phone, bytes(100_000))
    require_condition(lambda: cluster.get_metric("node-0", "cells") >= 200, "no copies are stored")
    with Session(phone), Session(tablet):
        if not has_trigger:
            laptop.receive_synced_inbox()
        require_condition(lambda: cluster.get_metric("node-0", "cells") < 50, "none are evicted")
        backup.receive_synced_inbox()
    send_blob(backup, b"message", "--key=message-1")
    laptop.receive_inbox(5)

    with Session(phone), Session(tablet), Session(backup):
        inboxes = [device.receive_synced_inbox() for device in (tablet, laptop)]
    require(all(select_events(inbox, "deletion") for inbox in inboxes), "a deletion is missing")
    assert [b"message" in decode_blobs(inbox) for inbox in inboxes] == [False, False]


def test_retained_blob_pins_the_later_blobs_of_a_restored_sender(root, has_trigger):
    """Bug 30.9."""
    phone, tablet = create_group(Cluster(root).start_all(), "phone tablet")
    send_blob(phone, b"snapshot", "--retain")
    sync_devices([tablet, phone])
    if has_trigger:
        original_id, backup = phone.get_id(), phone.copy_directory("backup")
        # The original is used once more, and then destroyed.
        send_blob(tablet, b"message")
        sync_devices([phone, tablet], 2)
        phone = backup
        with Session(tablet):
            phone.receive_synced_inbox()
            phone.remove_device(original_id)
    send_blob(phone, b"edit")
    prune_devices([tablet, phone])

    laptop = phone.add_device("laptop")
    with Session(phone), Session(tablet):
        inbox = laptop.receive_synced_inbox()

    require(b"snapshot" in decode_blobs(inbox), "the retained blob is missing")
    assert b"edit" in decode_blobs(inbox), select_events(inbox, "lost")


def test_wait_until_deleted_ends_at_its_time_limit(root, has_trigger, timeout_s):
    """Bug 46.2. The client is offline, and a keyed replacement is `sent`."""
    import sorrel

    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    if has_trigger:
        original, phone = phone, phone.copy_directory("restored")
        send_blob(original, b"message after the backup")
        sync_devices([phone, laptop], 3)
        phone.remove_device(original.get_id())
        sync_devices([phone, laptop], 2)
    first_id = send_blob(phone, b"version 1", "--retain", "--key=1")
    send_blob(phone, b"version 2", "--retain", "--key=2", "--replaces", first_id)
    phone.receive_synced_inbox()

    async def wait_for_deletion():
        options = sorrel.ClientOptions(is_online=False)
        client = await sorrel.Client.open(str(phone.directory), options)
        await client.delete_blobs([])
        call = asyncio.ensure_future(client.wait_until_deleted(timedelta(seconds=1)))
        finished_calls, _ = await asyncio.wait([call], timeout=timeout_s)
        await client.shutdown()
        await asyncio.gather(call, return_exceptions=True)
        return bool(finished_calls)

    assert asyncio.run(wait_for_deletion())


def test_deletion_does_not_wait_for_an_earlier_replacement(root, has_trigger, timeout_s):
    """Bug 46.3. The restored phone waits for a dormant tablet. All its own blobs are `sent`."""
    phone, laptop, tablet = create_group(Cluster(root).start_all(), "phone laptop tablet")
    restored = phone.copy_directory("restored")
    send_blob(laptop, b"message after the backup")
    prune_devices([phone, laptop, tablet])

    with Session(laptop) as laptop_session:
        require(not restored.receive_inbox(10)[0], "the restored device is synced")
        secret_id = send_blob(restored, b"secret")
        first_id = send_blob(restored, b"version 1", "--retain", "--key=1")
        key_arguments = ["--key=2"] if has_trigger else []
        send_blob(restored, b"version 2", "--retain", *key_arguments, "--replaces", first_id)

        restored.run_command("delete", "--timeout=10s", secret_id, check=False)

        with Session(restored):
            assert wait_until(lambda: secret_id in list_deleted_ids(laptop_session), timeout_s)


def test_restored_device_replaces_blobs_after_a_loss_report(root, has_trigger):
    """Bug 46.4. The original has sent one blob after the backup, and all members have pruned it."""
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    original_id, restored = phone.get_id(), phone.copy_directory("restored")
    send_blob(phone, b"message after the backup")
    if has_trigger:
        prune_devices([phone, laptop])
    with Session(laptop):
        restored.run_recv(5)
        restored.remove_device(original_id, "--force")
        inbox = restored.receive_synced_inbox()
    require(bool(select_events(inbox, "lost")) == has_trigger, f"inbox={inbox}")

    kept_ids = []
    for index in range(3):
        arguments = [f"--key=new-key-{index}", *(f"--replaces={other}" for other in kept_ids)]
        kept_ids.append(send_blob(restored, f"version {index}".encode(), *arguments))
        restored.run_command("delete")

    blobs = decode_blobs(laptop.receive_synced_inbox())
    assert [blob for blob in blobs if blob.startswith(b"version")] == [b"version 2"]


def get_child_cpu_s():
    return os.times().children_user + os.times().children_system


def send_edits(session, edit_count):
    """Returns their IDs once all are `sent`."""
    keys = [session.send_blob(b"edit") for _ in range(edit_count)]
    session.require_event("sent", key=keys[-1])
    return [event["id"] for event in session.list_events("queued")]


def test_snapshot_of_a_restored_device_takes_no_time_per_deleted_blob(root, has_trigger):
    """Bug 46.6. The edits since the backup are deleted, in a range that all members have pruned."""
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    restored = phone.copy_directory("restored")
    with Session(phone) as session:
        request_deletion(session, send_edits(session, 10_000))
        require_condition(lambda: len(list_deleted_ids(session)) == 10_000, "none is signed")
    send_blob(phone, b"message")
    prune_devices([phone, laptop])
    with Session(phone), Session(laptop):
        restored.receive_synced_inbox()
    with Session(restored) as session:
        arguments = [f"--replaces={blob_id}" for blob_id in send_edits(session, 1000)]

    start_cpu_s = get_child_cpu_s()
    send_blob(restored, b"snapshot", "--retain", *arguments, *["--key=snapshot"][:has_trigger])
    restored.run_command("delete", "--timeout=240s")

    # The scan has taken 21 ms per replaced blob, and the call takes under 1 ms.
    assert get_child_cpu_s() - start_cpu_s < 8


def test_snapshot_that_follows_the_backup_pins_the_edits_of_the_copy(root, has_trigger):
    """Bug 51.3."""
    phone, laptop = devices = create_group(Cluster(root).start_all(), "phone laptop")
    send_blob(phone, b"message")
    backup = phone.copy_directory("backup") if has_trigger else None
    send_blob(phone, b"snapshot", "--retain")
    sync_devices(devices, 3)
    backup = backup or phone.copy_directory("backup")
    send_blob(laptop, b"later message")
    sync_devices(devices, 2)
    sync_devices([backup, laptop], 3)
    if has_trigger:
        require(b"snapshot" in decode_blobs(backup.receive_synced_inbox()), "no snapshot")
    laptop.remove_device(phone.get_id(), "--force")
    send_blob(backup, b"edit")
    prune_devices([backup, laptop])

    tablet = laptop.add_device("tablet")
    sync_devices([tablet, laptop, backup], 3)

    inbox = tablet.receive_synced_inbox()
    assert {b"snapshot", b"edit"} <= set(decode_blobs(inbox)), inbox


@pytest.mark.known_issue("51.6")
def test_keyed_replacement_of_release_0_4_0_is_not_doubled_by_a_backup(
    root, has_trigger, fourth_release
):
    """Bug 51.6."""
    cluster = Cluster(root, program=fourth_release).start_all()
    phone, laptop = devices = create_group(cluster, "phone laptop")
    first_id = send_blob(phone, b"version 1", "--retain")
    backup = phone.copy_directory("backup")
    arguments = ["--retain", "--key=edit-2", f"--replaces={first_id}"]
    send_blob(phone, b"version 2", *arguments)
    sync_devices(devices, 2)
    if has_trigger:
        cluster.upgrade_program()

    sync_devices([backup, laptop], 3)
    send_blob(backup, b"version 2", *arguments)

    inbox = laptop.receive_synced_inbox()
    assert decode_blobs(inbox).count(b"version 2") == 1, inbox


@pytest.mark.parametrize("is_restored_first", [False, True])
def test_backup_of_release_0_4_0_returns_to_a_version_of_its_original(
    root, fourth_release, is_restored_first
):
    """Bug 30.2 must not return. The backup's blob replaces one that has replaced its key and bytes."""
    cluster = Cluster(root, program=fourth_release).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    first_id = send_blob(phone, b"version 1", "--retain")
    backup = phone.copy_directory("backup")
    arguments = ["--retain", "--key=hash-of-version-2"]
    second_id = send_blob(phone, b"version 2", *arguments, f"--replaces={first_id}")
    laptop.receive_synced_inbox()
    third_id = send_blob(laptop, b"version 3", "--retain", f"--replaces={second_id}")
    laptop.run_command("delete")
    if is_restored_first:
        sync_devices([backup, laptop], 3)
    cluster.upgrade_program()
    sync_devices([backup, laptop], 3)

    send_blob(backup, b"version 2", *arguments, f"--replaces={third_id}", f"--replaces={first_id}")

    assert decode_blobs(laptop.receive_synced_inbox())[-1] == b"version 2"


def test_backup_of_release_0_4_0_repeats_a_replacement_from_after_the_upgrade(root, fourth_release):
    cluster = Cluster(root, program=fourth_release).start_all()
    phone, laptop = devices = create_group(cluster, "phone laptop")
    first_id = send_blob(phone, b"version 1", "--retain")
    backup = phone.copy_directory("backup")
    cluster.upgrade_program()
    sync_devices(devices, 2)
    arguments = ["--retain", "--key=edit-2", f"--replaces={first_id}"]
    send_blob(phone, b"version 2", *arguments)
    sync_devices([backup, laptop], 3)

    send_blob(backup, b"version 2", *arguments)

    assert decode_blobs(laptop.receive_synced_inbox()).count(b"version 2") == 1


@pytest.mark.parametrize("is_sent_by_0_4_0", [False, True])
def test_backup_of_release_0_4_0_repeats_a_deleted_blob_with_other_replaces(
    root, fourth_release, is_sent_by_0_4_0
):
    """Bug 58.2. The key is the hash of the content, which the original has sent without `replaces`."""
    cluster = Cluster(root, program=fourth_release).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    first_id = send_blob(phone, b"version 1", "--retain")
    backup = phone.copy_directory("backup")
    if not is_sent_by_0_4_0:
        cluster.upgrade_program()
    arguments = ["--retain", "--key=hash-of-version-2"]
    phone.run_command("delete", send_blob(phone, b"version 2", *arguments))
    if is_sent_by_0_4_0:
        cluster.upgrade_program()
    sync_devices([phone, laptop, backup], 3)

    send_blob(backup, b"version 2", *arguments, f"--replaces={first_id}")
    backup.run_command("delete")

    assert decode_blobs(laptop.receive_synced_inbox()) == [b"version 2"]
