"""The client's memory, events and backups."""

import asyncio
import contextlib
import os
import signal
from datetime import timedelta
from pathlib import Path

import pytest
from harness.background_sync import sync_in_background
from harness.cluster import Cluster
from harness.devices import Device, Session, create_group, create_notes, decode_blobs, sync_devices
from harness.faults import SlowLink
from harness.processes import MIB, map_in_parallel, require, wait_until

TIME_LIMIT = timedelta(seconds=240)


def test_low_memory_sync_serves_repairs_within_15_mib(root, has_trigger):
    phone, tablet = create_group(Cluster(root).start_all(), "phone tablet")
    phone.send_blobs([os.urandom(MIB) for _ in range(5)])
    sync_devices([tablet, phone], 2)
    devices = [phone.add_device(f"device{index}") for index in range(20 if has_trigger else 1)]
    map_in_parallel(lambda device: sync_devices([device]), devices)

    assert sync_in_background(phone.directory, is_low_memory=True)["peak_mib"] <= 15


def test_low_memory_sync_reports_no_success_before_its_uploads(root, has_trigger):
    import sorrel

    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    photo, replies = os.urandom(2 * MIB if has_trigger else MIB // 2), create_notes(5)

    async def send_offline(blobs, is_low_memory):
        options = sorrel.ClientOptions(is_online=False, is_low_memory=is_low_memory)
        client = await sorrel.Client.open(str(phone.directory), options)
        for blob in blobs:
            await client.send(blob)
        return client

    async def sync_extension():
        """Returns whether `sync_once` reported `Synced`, and whether `flush` succeeded."""
        app = await send_offline([photo], is_low_memory=False)
        await app.shutdown()
        extension = await send_offline(replies, is_low_memory=True)
        is_synced = (await extension.sync_once(TIME_LIMIT)).is_synced()
        try:
            await extension.flush(TIME_LIMIT)
            return is_synced, True
        except sorrel.SorrelError.Retryable as error:
            require(error.kind.name == "LOW_MEMORY", str(error))
            return is_synced, False
        finally:
            await extension.shutdown()

    is_synced, is_flushed = asyncio.run(sync_extension())

    is_uploaded = decode_blobs(laptop.receive_inbox()[1]) == [photo, *replies]
    assert is_synced == is_flushed == is_uploaded
    phone.receive_inbox()
    assert decode_blobs(laptop.receive_inbox()[1]) == [photo, *replies]


def test_event_stream_that_is_read_does_not_overflow(root, has_trigger):
    import sorrel

    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    blob_count = 20_000 if has_trigger else 500
    phone.send_blobs(create_notes(blob_count))
    laptop.receive_inbox()

    async def count_delivered_events():
        client = await sorrel.Client.open(
            str(phone.directory), sorrel.ClientOptions(is_online=False)
        )
        stream = await client.subscribe_events(1024)
        sync = asyncio.create_task(client.sync_once(TIME_LIMIT))
        delivered_count = 0
        try:
            while delivered_count < blob_count:
                await stream.wait_for_events(TIME_LIMIT)
                delivered_count += sum(event.is_delivered() for event in stream.take_events())
        except sorrel.SorrelError.Permanent as error:
            require(error.kind == sorrel.ErrorKind.OVERFLOWED, str(error))
        await sync
        await client.shutdown()
        return delivered_count

    assert asyncio.run(count_delivered_events()) == blob_count


def test_app_learns_of_a_restore_that_its_extension_detected(root, has_trigger):
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    backup = laptop.copy_directory("backup")
    phone.send_blobs([b"note"])
    laptop.receive_inbox()
    Session(phone)
    if has_trigger:
        sync_in_background(backup.directory, is_low_memory=True)

    session = Session(backup)
    session.require_event("synced")

    assert len(session.list_events("restored")) == 1
    later_session = Session(backup)
    later_session.require_event("synced")
    assert not later_session.list_events("restored")


@pytest.mark.known_issue("17.7")
def test_copy_of_a_running_directory_is_usable(root, has_trigger):
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    session, laptop_session = Session(phone), Session(laptop)
    blobs = []

    def receive_blobs(count):
        blobs.extend(os.urandom(200_000) for _ in range(count))
        keys = [session.send_blob(blob) for blob in blobs[-count:]]
        session.require_event("sent", key=keys[-1])
        laptop_session.require_event("blob", seq=len(blobs))

    receive_blobs(30)
    earlier_bytes = (laptop.directory / "device.sqlite").stat().st_size
    for _ in range(5):
        receive_blobs(30)
    laptop_session.process.send_signal(signal.SIGSTOP)
    copy = laptop.copy_directory("copy")
    laptop_session.process.send_signal(signal.SIGCONT)
    database_path = copy.directory / "device.sqlite"
    require(database_path.stat().st_size > earlier_bytes, "no checkpoint has run")
    # As `tar` does, the copying program takes the size before it reads the contents.
    if has_trigger:
        os.truncate(database_path, earlier_bytes)

    is_synced, inbox = copy.receive_inbox(60)

    assert is_synced and decode_blobs(inbox) == blobs


async def flush_extension(phone, laptop, blob_bytes: int, timeout_s: float) -> str:
    """Returns the result of a `flush` during which `laptop` sends a blob of `blob_bytes`."""
    import sorrel

    proxy = SlowLink(400_000, 0.05).url
    options = sorrel.ClientOptions(is_online=False, is_low_memory=True, proxy=proxy)
    client = await sorrel.Client.open(str(phone.directory), options)
    flush = asyncio.create_task(client.flush(timedelta(seconds=timeout_s)))
    await asyncio.sleep(2)
    await asyncio.to_thread(laptop.send_blobs, [os.urandom(blob_bytes)])
    require(not flush.done(), "the flush ended before the blob was sent")
    try:
        await flush
        return "FLUSHED"
    except sorrel.SorrelError.Retryable as error:
        return str(error.kind.name)
    finally:
        await client.shutdown()


def test_low_memory_flush_ends_when_large_blob_interrupts_answer(root, has_trigger, timeout_s):
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    phone.send_blobs([os.urandom(50_000) for _ in range(100)])
    laptop.receive_inbox()
    tablet = phone.add_device("tablet")
    # The tablet asks the phone, the only member that it has heard of, for the history.
    phone.receive_inbox()
    tablet.receive_inbox(1)

    blob_bytes = MIB * 5 // 4 if has_trigger else MIB * 3 // 4
    result = asyncio.run(flush_extension(phone, laptop, blob_bytes, timeout_s))

    assert result in ("FLUSHED", "LOW_MEMORY")


def upgrade_full_database(
    root: Path, release: Path, has_trigger: bool
) -> tuple[Device, Device, int]:
    """Returns a device, its peer, and its size limit. Without the trigger, that leaves 64 KiB."""
    cluster = Cluster(root, program=release).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    for _ in range(40):
        phone.run_command("send", "--timeout=120s", data=os.urandom(100_000))
    for device in [laptop, phone] * 2:
        device.run_command("recv", "--timeout=120s")
    cluster.stop_processes(*cluster.gateways)
    phone.run_command("send", "--timeout=1s", data=os.urandom(200_000), check=False)
    cluster.upgrade_program()
    path = phone.directory / "device.sqlite"
    return phone, laptop, path.stat().st_size + (0 if has_trigger else 64 << 10)


def test_upgraded_database_at_its_size_limit_can_be_pruned(root, has_trigger, third_release):
    import sorrel

    phone, _, limit_bytes = upgrade_full_database(root, third_release, has_trigger)

    async def prune_blobs():
        options = sorrel.ClientOptions(is_online=False, max_database_bytes=limit_bytes)
        client = await sorrel.Client.open(str(phone.directory), options)
        try:
            return await client.prune(None)
        finally:
            await client.shutdown()

    assert asyncio.run(prune_blobs()) >= 40


def test_database_of_0_2_0_at_its_size_limit_can_be_pruned_after_a_sync(
    root: Path, has_trigger: bool, previous_release: Path, timeout_s: int
) -> None:
    import sorrel

    phone, laptop, limit_bytes = upgrade_full_database(root, previous_release, has_trigger)
    Session(laptop)

    async def sync_and_prune_blobs() -> int:
        options = sorrel.ClientOptions(is_online=False, max_database_bytes=limit_bytes)
        client = await sorrel.Client.open(str(phone.directory), options)
        try:
            with contextlib.suppress(sorrel.SorrelError.Retryable):
                await client.sync_once(timedelta(seconds=10))
            return await client.prune(None)
        finally:
            await client.shutdown()

    assert wait_until(lambda: asyncio.run(sync_and_prune_blobs()) >= 40, timeout_s, 3)
