"""A deletion frees space on a device whose disk or database is full."""

import asyncio
import os
import shutil
from datetime import timedelta
from pathlib import Path

import pytest
from harness.cluster import Cluster
from harness.deletions import send_blob
from harness.devices import create_group, decode_blobs, parse_events, select_events, sync_devices
from harness.isolation import fill_volume, mount_volume
from harness.npm_package import start_pair
from harness.processes import MIB, require, run_command

MAX_DATABASE_BYTES = 4 * MIB
BLOB_BYTES = 2000
BATCH_BLOB_COUNT = 100
ROUND_COUNT = 3
TIME_LIMIT = timedelta(seconds=10)


async def open_client(device, max_database_bytes):
    import sorrel

    options = sorrel.ClientOptions(is_online=False, max_database_bytes=max_database_bytes)
    return await sorrel.Client.open(str(device.directory), options)


async def run_call(call):
    """Returns the result of `call`, or None if it fails with `STORAGE_FULL`."""
    import sorrel

    try:
        return await call
    except sorrel.SorrelError.Retryable as error:
        require(error.kind.name == "STORAGE_FULL", str(error))
        return None


async def send_note(client):
    """Returns the ID of a new retained blob, or None if that does not fit."""
    import sorrel

    blob = sorrel.OutgoingBlob(data=os.urandom(BLOB_BYTES), is_retained=True)
    receipts = await run_call(client.send_batch([blob]))
    return receipts and receipts[0].id


@pytest.mark.parametrize("is_own_deletion", [True, False])
def test_deletion_frees_space_at_max_database_bytes(root, has_trigger, is_own_deletion):
    """Bug 31.5."""
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")

    async def can_send_after_deletion():
        client, ids = await open_client(phone, MAX_DATABASE_BYTES), []
        while blob_id := await send_note(client):
            ids.append(blob_id)
            if len(ids) % BATCH_BLOB_COUNT == 0:
                await run_call(client.sync_once(TIME_LIMIT))
        if not has_trigger:
            await client.shutdown()
            client = await open_client(phone, MAX_DATABASE_BYTES + MIB)
        await run_call(client.sync_once(TIME_LIMIT))
        laptop.receive_inbox(10)

        deleted_ids = ids[: len(ids) // 2]
        if not is_own_deletion:
            laptop.run_command("delete", *deleted_ids)
        for _ in range(ROUND_COUNT):
            if is_own_deletion:
                await run_call(client.delete_blobs(deleted_ids))
            await run_call(client.sync_once(TIME_LIMIT))
            entries = await client.read_inbox(None)
            await run_call(client.prune(entries[-1].cursor if entries else None))
        # These need more than the control's additional MiB.
        results = [await send_note(client) for _ in range(len(ids) // 3)]
        await client.shutdown()
        return all(results)

    assert asyncio.run(can_send_after_deletion())


def create_phone_on_volume(root, size):
    laptop, phone = create_group(Cluster(root).start_all(), "laptop phone")
    mount_volume(root / "volume", size)
    phone.directory = Path(shutil.move(phone.directory, root / "volume"))
    return laptop, phone


@pytest.mark.parametrize("free_mib", [24, 3, 0])
@pytest.mark.parametrize("is_own_deletion", [True, False])
def test_deletion_needs_no_free_space_of_its_size(root, has_trigger, is_own_deletion, free_mib):
    """Bug 31.4. The blobs have 48 MiB, and another program has filled the disk."""
    laptop, phone = create_phone_on_volume(root, "256M")
    marker = os.urandom(16)
    ids = [send_blob(laptop, marker * (4 * MIB // 16), "--retain") for _ in range(12)]
    sync_devices([laptop, phone], 2)
    cursor = phone.receive_synced_inbox()[-1]["cursor"]
    fill_volume(root / "volume", (free_mib if has_trigger else 128) * MIB)

    deleter = phone if is_own_deletion else laptop
    result = deleter.run_command("delete", "--timeout=240s", *ids, check=False)
    assert result.returncode == 0, result.stderr
    send_blob(laptop, b"later")
    for _ in range(ROUND_COUNT):
        phone.run_command("prune", "--through", cursor, check=False)
        result = phone.run_command("recv", "--json", "--after", cursor, check=False)

    assert decode_blobs(parse_events(result)) == [b"later"], result.stderr
    assert marker not in (phone.directory / "device.sqlite").read_bytes()


@pytest.mark.parametrize("is_own_deletion", [True, False])
def test_deletion_frees_a_disk_that_retained_blobs_have_filled(root, has_trigger, is_own_deletion):
    """Bug 31.4."""
    laptop, phone = create_phone_on_volume(root, "96M")
    ids, photo = [], os.urandom(2 * MIB)
    while has_trigger or len(ids) < 8:
        result = phone.run_command("send", "--timeout=240s", "--retain", data=photo, check=False)
        if result.returncode != 0:
            require("storage is full" in result.stderr, result.stderr)
            break
        ids.append(result.stdout.split("id=")[1])
        laptop.run_command("recv", "--timeout=240s")

    deleter = phone if is_own_deletion else laptop
    result = deleter.run_command("delete", "--timeout=240s", *ids, check=False)
    assert result.returncode == 0, result.stderr

    assert any(phone.receive_inbox(30)[0] for _ in range(ROUND_COUNT))
    results = [
        phone.run_command("send", "--timeout=240s", data=photo, check=False) for _ in range(4)
    ]
    assert [result.returncode for result in results] == [0] * 4, results[-1].stderr


def test_blob_above_the_free_space_is_deleted_without_a_reserve(root, has_trigger):
    """Bug 40.2. A database below 16 MiB has none."""
    laptop, phone = create_phone_on_volume(root, "256M")
    marker = os.urandom(16)
    blob_id = send_blob(laptop, marker * (10 * MIB // 16))
    sync_devices([phone, laptop], 2)
    (phone.directory / "device.reserve").unlink(missing_ok=True)
    fill_volume(root / "volume", (8 if has_trigger else 128) * MIB)

    result = phone.run_command("delete", "--timeout=240s", blob_id, check=False)

    assert result.returncode == 0, result.stderr
    assert marker not in (phone.directory / "device.sqlite").read_bytes()


def test_blob_that_reuses_free_pages_leaves_room_for_its_checkpoint(root, has_trigger):
    """Bug 40.3. The log takes the whole blob, and the database file must then grow by 1 MiB."""
    _, phone = create_phone_on_volume(root, "256M")
    phone.run_command("delete", "--timeout=240s", send_blob(phone, bytes(9 * MIB)))
    fill_volume(root / "volume", (10 * MIB + 700_000) if has_trigger else 128 * MIB)

    phone.run_command("send", "--timeout=240s", data=bytes(10 * MIB), check=False)

    results = [phone.run_command("prune", check=False), phone.run_command("send", check=False)]
    assert [result.returncode for result in results] == [0, 0], results[-1].stderr


def test_first_write_of_a_process_deletes_on_a_disk_without_a_free_block(
    root, has_trigger, platform
):
    """Bug 73.4."""
    mount_volume(root / "volume", "256M")
    phone, laptop = start_pair(root, "volume/phone laptop", platform)
    blob_ids = [send_blob(laptop, os.urandom(4 * MIB), "--retain") for _ in range(5)]
    sync_devices([laptop, phone], 2)
    phone.receive_synced_inbox()
    fill_volume(root / "volume", 0 if has_trigger else 128 * MIB)

    result = phone.run_command("delete", "--timeout=240s", *blob_ids, check=False)

    assert result.returncode == 0, result.stderr


def test_waiting_replacement_is_deleted_on_a_full_disk(root, has_trigger):
    """Bug 73.1. The other blobs give the phone a reserve."""
    mount_volume(root / "volume", "256M")
    laptop, phone = create_group(Cluster(root).start_all(), "laptop volume/phone")
    for _ in range(5):
        send_blob(phone, os.urandom(4 * MIB), "--retain")
    old_id = send_blob(phone, os.urandom(900_000), "--retain")
    send_blob(phone, b"version 2", "--retain", "--replaces", old_id)
    sync_devices([laptop, phone], 2)
    fill_volume(root / "volume", 0 if has_trigger else 128 * MIB)

    result = phone.run_command("delete", "--timeout=240s", check=False)

    assert result.returncode == 0, result.stderr
    assert select_events(laptop.receive_synced_inbox(), "deletion")


def create_small_database(root):
    """Returns a phone on `volume` with 10 MB of delivered blobs, and its inbox."""
    mount_volume(root / "volume", "128M")
    phone, laptop = create_group(Cluster(root).start_all(), "volume/phone laptop")
    laptop.send_blobs([os.urandom(3000) for _ in range(2000)])
    inbox = phone.receive_synced_inbox()
    sync_devices([laptop, phone], 2)
    return phone, inbox


def test_deletion_that_exceeds_a_small_reserve_does_not_block_prune(root, has_trigger):
    """Bug 78.2."""
    phone, inbox = create_small_database(root)
    fill_volume(root / "volume")
    if has_trigger:
        blob_ids = [event["id"] for event in inbox[:500]]
        phone.run_command("delete", "--timeout=5s", *blob_ids, check=False)

    result = phone.run_command("prune", "--through", inbox[-1]["cursor"], check=False)

    assert result.returncode == 0, result.stderr


def test_large_deletion_works_with_a_small_reserve(root, has_trigger):
    phone, inbox = create_small_database(root)
    fill_volume(root / "volume", 0 if has_trigger else 64 * MIB)

    blob_ids = [event["id"] for event in inbox]
    result = phone.run_command("delete", "--timeout=60s", *blob_ids, check=False)

    assert result.returncode == 0, result.stderr


def test_database_without_a_reserve_opens_on_a_full_disk(root, has_trigger):
    mount_volume(root / "volume", "128M")
    phone, laptop = start_pair(root, "volume/phone laptop", "native")
    phone.send_blobs([os.urandom(1000)])
    sync_devices([laptop, phone], 2)
    fill_volume(root / "volume", 0 if has_trigger else 64 * MIB)

    result = phone.run_command("prune", check=False)

    assert result.returncode == 0, result.stderr


def test_reserve_stays_below_the_file_size_limit(root, has_trigger):
    """Bug 93.2. The database fits the limit, and its reserve would not."""
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    phone.send_blobs([os.urandom(MIB) for _ in range(7)])
    sync_devices([laptop, phone])
    (phone.directory / "device.reserve").unlink(missing_ok=True)
    limits = ["prlimit", f"--fsize={(10 if has_trigger else 64) * MIB}", "--core=0"]

    result = run_command(*limits, *phone.build_command("status"), check=False)

    assert result.returncode == 0, result.stderr
