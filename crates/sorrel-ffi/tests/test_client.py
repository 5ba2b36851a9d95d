"""Tests of the installed wheel against the cluster at SORREL_RELAY_URL, whose quota is 1 MiB."""

import asyncio
import contextlib
import functools
import mmap
import multiprocessing
import os
import resource
import shutil
import subprocess
import sys
import time
from datetime import timedelta
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from sorrel import (
    ArchiveSource,
    BlobState,
    Client,
    ClientOptions,
    DeviceConfig,
    ErrorKind,
    Event,
    InboxContent,
    LossCause,
    OutgoingBlob,
    PushEndpoint,
    PushState,
    RefusalReason,
    SendReceipt,
    SorrelError,
    SyncOutcome,
    WebPushKeys,
    derive_archive_key,
    generate_recovery_key,
    unpack_blob,
)

RELAY_URL = os.environ["SORREL_RELAY_URL"]
PUSH_ORIGIN = os.environ["SORREL_PUSH_ORIGIN"]
TIMEOUT = timedelta(seconds=120)
OFFLINE = ClientOptions(is_online=False)


def run_async(test):
    @functools.wraps(test)
    def run_test(**fixtures):
        asyncio.run(asyncio.wait_for(test(**fixtures), TIMEOUT.total_seconds()))

    return run_test


@contextlib.asynccontextmanager
async def create_pair(directory, history=()):
    """Yields an online phone and an offline laptop that has not yet received its addition."""
    phone = await Client.create(str(directory / "phone"), RELAY_URL, DeviceConfig(name="Phone"))
    laptop = await Client.link(
        str(directory / "laptop"), RELAY_URL, DeviceConfig(name="Läptop"), OFFLINE
    )
    try:
        for data in history:
            await phone.wait_until_sent((await phone.send(data)).seq)
        assert await phone.add_device(laptop.get_link_code()) == laptop.get_device_id()
        await phone.flush()
        yield phone, laptop
    finally:
        await phone.shutdown()
        await laptop.shutdown()


async def assert_fails(call, error_type, kind):
    with pytest.raises(error_type) as caught:
        await call
    assert caught.value.kind == kind
    return caught.value


@run_async
async def test_delivers_blobs_once_and_in_order(tmp_path):
    async with create_pair(tmp_path) as (phone, laptop):
        expected = [b"first", b"", bytes(range(256)) * 1000]
        first = await phone.send(expected[0], key="0")
        blobs = [OutgoingBlob(data=data, key=str(index)) for index, data in enumerate(expected)]
        receipts = await phone.send_batch(blobs)
        assert (first.seq, first.is_repeat) == (1, False)
        assert [(r.seq, r.is_repeat) for r in receipts] == [(1, True), (2, False), (3, False)]
        await phone.wait_until_sent(3)
        members = {member.name: member for member in (await phone.get_status()).members}
        assert members["Läptop"].sent_count == 3

        assert await laptop.sync_once(TIMEOUT) == SyncOutcome.SYNCED()
        page = await laptop.read_inbox(limit=2)
        entries = page + await laptop.read_inbox(page[-1].cursor)
        assert [entry.content.data for entry in entries] == expected
        assert [entry.content.id for entry in entries] == [receipt.id for receipt in receipts]
        assert {entry.content.sender for entry in entries} == {phone.get_device_id()}
        await phone.wait_until_delivered(3)
        assert await phone.get_blob_state(3) == BlobState.DELIVERED
        members = {member.name: member for member in (await phone.get_status()).members}
        assert abs(time.time() - members["Läptop"].last_seen.timestamp()) < TIMEOUT.total_seconds()

        assert await phone.sync_once(TIMEOUT) == SyncOutcome.SYNCED()
        assert await phone.prune(None) == 3
        await laptop.prune(page[-1].cursor)
        assert [entry.content.seq for entry in await laptop.read_inbox()] == [3]


@run_async
async def test_gives_each_concurrent_send_its_own_result(tmp_path):
    async with create_pair(tmp_path) as (phone, laptop):
        blobs = [str(index).encode() for index in range(2500)]
        sends = [
            phone.send(bytearray(b"first"), "käy"),
            phone.send(bytes((16 << 20) + 1)),
            phone.send(b"note", "k" * 2000),
            phone.send("text"),
            phone.send(b"note", "\ud800"),
            phone.send(b"repeated", "käy"),
            *map(phone.send, blobs[:800]),
        ]
        first, oversize, long_key, text, bad_key, repeated, *receipts = await asyncio.gather(
            *sends, return_exceptions=True
        )
        assert first == SendReceipt(
            id=repeated.id,
            sender=phone.get_device_id(),
            seq=1,
            state=BlobState.QUEUED,
            is_repeat=False,
        )
        assert (oversize.kind, long_key.kind) == (
            ErrorKind.BLOB_TOO_LARGE,
            ErrorKind.INVALID_ARGUMENT,
        )
        assert (type(text), type(bad_key)) == (TypeError, UnicodeEncodeError)
        assert (repeated.seq, repeated.is_repeat) == (1, True)

        await laptop.set_online(True)
        receipts += await asyncio.gather(*map(phone.send, blobs[800:]))
        assert [receipt.seq for receipt in receipts] == list(range(2, 2502))
        await phone.wait_until_delivered(2501)
        assert (await phone.send(b"", "käy")).state == BlobState.DELIVERED
        entries = await laptop.read_inbox(limit=3000)
        assert [entry.content.data for entry in entries] == [b"first", *blobs]


@run_async
async def test_commits_paused_sends_at_shutdown_beside_cancelled_one(tmp_path):
    client = await Client.create(str(tmp_path), RELAY_URL, DeviceConfig(name=""))
    watcher = client.watch_progress()
    await client.pause()
    assert watcher.get_progress().connection.is_offline()
    cancelled, kept = (asyncio.create_task(client.send(b"note", key)) for key in "ab")
    await asyncio.sleep(0)
    cancelled.cancel()
    await client.shutdown()

    assert not (await kept).is_repeat
    await assert_fails(client.send(b"note"), SorrelError.Permanent, ErrorKind.CLOSED)
    client = await Client.open(str(tmp_path), OFFLINE)
    assert (await client.send(b"note", "b")).is_repeat
    await client.shutdown()


@pytest.mark.parametrize("interruption", ["cancel", "pause"])
@run_async
async def test_finishes_an_interrupted_shutdown(tmp_path, interruption):
    client = await Client.create(str(tmp_path), RELAY_URL, DeviceConfig(name=""))
    await client.pause()
    batch = [OutgoingBlob(data=b"note")]
    sends = [asyncio.create_task(client.send_batch(batch)) for _ in range(100)]
    shutdown = asyncio.create_task(client.shutdown())
    await asyncio.sleep(0)
    if interruption == "cancel":
        shutdown.cancel()
    else:
        await client.pause()

    async with asyncio.timeout(TIMEOUT.total_seconds()):
        await asyncio.gather(*sends)
        with pytest.raises(SorrelError.Permanent):
            while True:
                await client.get_status()


@run_async
async def test_numbers_sends_and_batches_in_call_order(tmp_path):
    client = await Client.create(str(tmp_path), RELAY_URL, DeviceConfig(name=""), OFFLINE)
    # The batch exceeds the client's queue, so its end is submitted after the next call has begun.
    batch = [OutgoingBlob(data=b"note", is_silent=True)] * 3000
    calls = [client.send(b"first"), client.send_batch(batch), client.send(b"last", None, True)]
    first, receipts, last = await asyncio.gather(*calls)

    assert [receipt.seq for receipt in [first, *receipts, last]] == list(range(1, 3003))
    await client.shutdown()


@run_async
async def test_commits_packs_and_deletions_after_earlier_sends(tmp_path):
    async with create_pair(tmp_path) as (phone, _):
        old = await phone.send(b"old")
        await phone.wait_until_sent(old.seq)
        await phone.set_online(False)

        first, (packed,), last, _ = await asyncio.gather(
            phone.send(b"first"),
            phone.send_packed([bytearray(b"packed")]),
            phone.send(b"last"),
            phone.delete_blobs([old.id]),
        )

        assert [receipt.seq for receipt in (first, packed, last)] == [2, 3, 4]
        await phone.set_online(True)
        await phone.pause()
        deletion = asyncio.gather(phone.delete_blobs([last.id]), phone.wait_until_deleted())
        await asyncio.sleep(0)
        limited_wait = phone.wait_until_deleted(timedelta(milliseconds=50))
        await assert_fails(limited_wait, SorrelError.Retryable, ErrorKind.TIMED_OUT)
        await phone.resume()
        await deletion
        assert [blob.seq for blob in await phone.read_own_blobs()] == [2, 3]


@run_async
async def test_refuses_oversized_blobs_without_a_copy(tmp_path):
    async with create_pair(tmp_path) as (phone, _):
        data = mmap.mmap(-1, 1 << 30)
        initial_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss

        for call in (
            phone.send(data),
            phone.send_batch([OutgoingBlob(data=data)]),
            phone.send_packed([data]),
        ):
            await assert_fails(call, SorrelError.Permanent, ErrorKind.BLOB_TOO_LARGE)

        assert resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - initial_kib < 100 << 10


@run_async
async def test_packs_small_items_into_few_blobs(tmp_path):
    client = await Client.create(str(tmp_path), RELAY_URL, DeviceConfig(name=""), OFFLINE)
    items = [b"%064d" % index for index in range(1000)]
    assert [receipt.seq for receipt in await client.send_packed(items, "edits")] == [1, 2, 3]
    assert all(receipt.is_repeat for receipt in await client.send_packed(items, "edits"))

    blobs = await client.read_own_blobs()
    assert [item for blob in blobs for item in unpack_blob(blob.data)] == items
    with pytest.raises(SorrelError.Permanent, match="not a pack"):
        unpack_blob(b"note")
    await client.shutdown()


@run_async
async def test_replaces_and_deletes_blobs(tmp_path):
    client = await Client.create(str(tmp_path), RELAY_URL, DeviceConfig(name=""))
    old, message = [await client.send(data) for data in (b"old", b"message")]
    await client.send_batch([OutgoingBlob(data=b"new", is_retained=True, replaces=[old.id])])
    await client.delete_blobs([message.id])
    await client.wait_until_deleted()

    assert [blob.data for blob in await client.read_own_blobs()] == [b"new"]
    contents = [entry.content for entry in await client.read_inbox()]
    assert [(content.ids, content.is_replacement) for content in contents] == [
        ([old.id], True),
        ([message.id], False),
    ]
    with pytest.raises(SorrelError.Permanent, match="no blob with id"):
        await client.delete_blobs(["01" * 56])
    await client.shutdown()


@run_async
async def test_restores_an_archive(tmp_path):
    config, recovery_key = DeviceConfig(name=""), generate_recovery_key()
    client = await Client.create(str(tmp_path / "lost"), RELAY_URL, config, OFFLINE)
    await client.send(b"note")
    archive_key = derive_archive_key(recovery_key)
    segment = await client.export_archive(archive_key)
    assert await client.export_archive(archive_key, segment.cursor) is None
    (tmp_path / segment.name).write_bytes(segment.data)
    await client.shutdown()

    source = ArchiveSource(directory=str(tmp_path), recovery_key=recovery_key)
    directory = str(tmp_path / "new")
    client = await Client.create_from_archive(directory, RELAY_URL, config, source, OFFLINE)

    blob, report = [entry.content for entry in await client.read_inbox()]
    assert (blob.data, report.cause) == (b"note", LossCause.ARCHIVE)
    await client.shutdown()


@run_async
async def test_shuts_down_while_tasks_keep_sending(tmp_path):
    client = await Client.create(str(tmp_path), RELAY_URL, DeviceConfig(name=""), OFFLINE)
    receipts = []

    async def send_until_closed():
        while True:
            receipts.append(await client.send(b"note"))

    # The second task starts during the first one's commit, so the two alternate.
    tasks = []
    for _ in range(2):
        tasks.append(asyncio.create_task(send_until_closed()))
        for _ in range(2):
            await asyncio.sleep(0)
    await client.shutdown()

    for task in tasks:
        await assert_fails(task, SorrelError.Permanent, ErrorKind.CLOSED)
    assert [receipt.seq for receipt in receipts] == [1, 2]


# Its event loop and its calls are still running when the main thread ends.
EXITING_PROGRAM = """
import asyncio, atexit, sys, threading

loop = asyncio.new_event_loop()
threading.Thread(target=loop.run_forever, daemon=True).start()

def run_call(call):
    return asyncio.run_coroutine_threadsafe(call, loop).result()

# It runs after the handlers that the import registers.
atexit.register(lambda: print(run_call(client.send(b"last", "key")).is_repeat))
import sorrel

async def repeat_call(call):
    while True:
        await call()

client = run_call(sorrel.Client.create(sys.argv[1], sys.argv[2], sorrel.DeviceConfig(name="")))
for call in [lambda: client.send(b"note"), client.get_status, client.flush]:
    asyncio.run_coroutine_threadsafe(repeat_call(call), loop)
run_call(client.send(b"note"))
"""


def test_exits_normally_while_calls_are_pending(tmp_path):
    for index in range(10):
        command = [sys.executable, "-c", EXITING_PROGRAM, tmp_path / str(index), RELAY_URL]
        result = subprocess.run(
            command, capture_output=True, text=True, timeout=TIMEOUT.total_seconds(), check=False
        )
        assert (result.returncode, result.stdout) == (0, "False\n"), result.stderr


@run_async
async def test_cancelled_waits_lose_no_event(tmp_path):
    async with create_pair(tmp_path) as (phone, _):
        stream = await phone.subscribe_events()
        sending = asyncio.ensure_future(asyncio.gather(*(phone.send(b"note") for _ in range(200))))
        sent_seqs = []
        while len(sent_seqs) < 200:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(stream.wait_for_events(), 0.0005)
            sent_seqs += [e.seq for e in stream.take_events() if isinstance(e, Event.SENT)]
        await sending
        assert sent_seqs == list(range(1, 201))


@run_async
async def test_reports_overflow_after_queued_events(tmp_path):
    client = await Client.create(str(tmp_path), RELAY_URL, DeviceConfig(name=""), OFFLINE)
    stream = await client.subscribe_events(capacity=2)
    for _ in range(5):
        await client.send(b"note")
    await client.shutdown()
    await stream.wait_for_events()
    assert len(stream.take_events()) == 2
    await assert_fails(stream.wait_for_events(), SorrelError.Permanent, ErrorKind.OVERFLOWED)


@run_async
async def test_reports_progress_and_removal(tmp_path):
    async with create_pair(tmp_path) as (phone, laptop):
        watcher = laptop.watch_progress()
        assert watcher.get_progress().connection.is_offline()
        await laptop.set_online(True)
        while not (progress := watcher.get_progress()).phase.is_synced():
            await watcher.wait_for_change()
        assert progress.phase.member_count == 2 and progress.downloaded_bytes > 0

        await phone.remove_device(laptop.get_device_id())
        while not watcher.get_progress().phase.is_removed():
            await watcher.wait_for_change()
        await assert_fails(laptop.send(b"note"), SorrelError.Permanent, ErrorKind.REMOVED)


@run_async
async def test_succeeds_after_retryable_errors(tmp_path):
    async with create_pair(tmp_path) as (phone, laptop):
        await assert_fails(laptop.send(b"note"), SorrelError.Retryable, ErrorKind.NOT_IN_GROUP)
        await laptop.sync_once(TIMEOUT)
        assert (await laptop.send(b"note")).seq == 1

        await phone.send(bytes(2 << 20))
        await assert_fails(phone.wait_until_sent(1), SorrelError.Retryable, ErrorKind.REFUSED)
        refusals = [member.refusal for member in (await phone.get_status()).members]
        assert RefusalReason.MAILBOX_QUOTA in refusals
        await laptop.set_online(True)
        await phone.wait_until_delivered(1)


@run_async
async def test_guards_removal_of_last_holder_and_reports_loss_when_forced(tmp_path):
    history = [b"first", bytes(2 << 20)]
    async with create_pair(tmp_path, history) as (phone, laptop):
        phone_id = phone.get_device_id()
        await assert_fails(phone.leave_group(), SorrelError.Retryable, ErrorKind.EXCLUSIVE_BLOBS)
        assert (await phone.get_status()).queued_changes == []
        assert await phone.take_rejected_changes() == []
        await phone.set_online(False)

        outcome = await laptop.sync_once(TIMEOUT)
        assert outcome.is_waiting() and outcome.silent_members == [phone_id]
        removal = laptop.remove_device(phone_id)
        await assert_fails(removal, SorrelError.Retryable, ErrorKind.MISSING_BLOBS)
        await laptop.remove_device(phone_id, force=True)

        assert await laptop.sync_once(TIMEOUT) == SyncOutcome.SYNCED()
        first, loss = await laptop.read_inbox()
        (own_blob,) = await phone.read_own_blobs(limit=1)
        assert first.content == InboxContent.BLOB(own_blob.id, phone_id, 1, b"first")
        assert loss.content == InboxContent.LOST(phone_id, first_seq=2, last_seq=2)
        assert await laptop.get_device_name(phone_id) == "Phone"


@run_async
async def test_continues_backup_as_new_device(tmp_path):
    async with create_pair(tmp_path) as (phone, laptop):
        await laptop.sync_once(TIMEOUT)
        await laptop.shutdown()
        shutil.copytree(tmp_path / "laptop", tmp_path / "backup")
        original = await Client.open(str(tmp_path / "laptop"))
        await original.send(b"after the backup")
        await original.wait_until_delivered(1)
        await original.shutdown()

        options = ClientOptions(is_online=False, is_low_memory=True)
        backup = await Client.open(str(tmp_path / "backup"), options)
        stream = await backup.subscribe_events()
        while await backup.sync_once(TIMEOUT) != SyncOutcome.SYNCED():
            pass
        await stream.wait_for_events()
        ids = {"device_id": backup.get_device_id(), "previous_id": laptop.get_device_id()}
        assert Event.RESTORED(**ids) in stream.take_events()
        assert [entry.content.data for entry in await backup.read_inbox()] == [b"after the backup"]
        await backup.remove_device(laptop.get_device_id())
        await phone.flush()
        assert len((await phone.get_status()).members) == 2

        await backup.set_online(False)
        receipt = await backup.send(b"under the new ID")
        assert await backup.get_blob_state(receipt.seq, receipt.sender) == BlobState.QUEUED
        assert await backup.get_blob_state(receipt.seq, laptop.get_device_id()) is None
        await backup.shutdown()


@run_async
async def test_reports_loss_of_unknown_size(tmp_path):
    async with create_pair(tmp_path) as (phone, laptop):
        await laptop.sync_once(TIMEOUT)
        await phone.shutdown()
        shutil.copytree(tmp_path / "phone", tmp_path / "backup")
        original = await Client.open(str(tmp_path / "phone"))
        await original.wait_until_sent((await original.send(b"after the backup")).seq)
        await original.shutdown()

        backup = await Client.open(str(tmp_path / "backup"))
        assert (await backup.sync_once(TIMEOUT)).is_waiting()
        for member in [phone, laptop]:
            await backup.remove_device(member.get_device_id(), force=True)
        assert await backup.sync_once(TIMEOUT) == SyncOutcome.SYNCED()
        (entry,) = await backup.read_inbox()
        assert entry.content == InboxContent.LOST_HISTORY(LossCause.NO_MEMBER_WITH_HEADS)
        await backup.shutdown()


@run_async
async def test_ends_waits_at_their_time_limit(tmp_path):
    async with create_pair(tmp_path) as (phone, laptop):
        time_limit = timedelta(milliseconds=50)
        stream, watcher = await laptop.subscribe_events(), laptop.watch_progress()
        await phone.set_online(False)
        await phone.send(b"note")
        await phone.pause()
        await laptop.pause()
        watcher.get_progress()
        for call in [
            phone.flush(time_limit),
            phone.add_device(laptop.get_link_code(), time_limit=time_limit),
            phone.remove_device(laptop.get_device_id(), time_limit=time_limit),
            phone.leave_group(time_limit=time_limit),
            phone.wait_until_safe_to_wipe(time_limit=time_limit),
            phone.wait_until_sent(1, time_limit),
            phone.wait_until_delivered(1, time_limit),
            laptop.wait_until_added(time_limit),
            stream.wait_for_events(time_limit),
            watcher.wait_for_change(time_limit),
        ]:
            await assert_fails(call, SorrelError.Retryable, ErrorKind.TIMED_OUT)


@run_async
async def test_rejects_bad_input_and_sends_nothing(tmp_path):
    async with create_pair(tmp_path) as (phone, laptop):
        config = DeviceConfig(name="")
        for parameter, call in [
            ("link_code", phone.add_device("bad")),
            ("device_id", phone.remove_device("bad")),
            ("cursor", phone.read_inbox("bad")),
            ("relay_url", Client.create(str(tmp_path / "new"), "bad", config)),
            ("storage_key", Client.open(str(tmp_path), ClientOptions(storage_key=b"short"))),
        ]:
            error = await assert_fails(call, SorrelError.Permanent, ErrorKind.INVALID_ARGUMENT)
            assert parameter in error.detail
        oversize_batch = [OutgoingBlob(data=b"note"), OutgoingBlob(data=bytes((16 << 20) + 1))]
        for kind, call in [
            (ErrorKind.BLOB_TOO_LARGE, phone.send_batch(oversize_batch)),
            (ErrorKind.UNKNOWN_BLOB, phone.wait_until_sent(1)),
            (ErrorKind.DEVICE_NOT_FOUND, Client.open(str(tmp_path / "new"))),
            (ErrorKind.DEVICE_EXISTS, Client.create(str(tmp_path / "phone"), RELAY_URL, config)),
        ]:
            await assert_fails(call, SorrelError.Permanent, kind)
        await laptop.shutdown()
        await assert_fails(laptop.get_status(), SorrelError.Permanent, ErrorKind.CLOSED)


@run_async
async def test_reopens_encrypted_device_only_with_its_key(tmp_path):
    options = ClientOptions(storage_key=bytes(range(32)), is_online=False)
    client = await Client.create(str(tmp_path), RELAY_URL, DeviceConfig(name=""), options)
    await client.send(b"note", key="note")
    await client.shutdown()

    wrong_open = Client.open(str(tmp_path), ClientOptions(storage_key=bytes(32)))
    await assert_fails(wrong_open, SorrelError.Permanent, ErrorKind.WRONG_STORAGE_KEY)
    client = await Client.open(str(tmp_path), options)
    assert (await client.send(b"note", key="note")).is_repeat
    await client.shutdown()


@run_async
async def test_returns_only_after_wake_callback(tmp_path):
    """A Rust thread that is still in a callback when the interpreter exits aborts the process."""
    loop, active_callbacks = asyncio.get_running_loop(), []
    schedule = loop.call_soon_threadsafe

    def schedule_and_sleep(*arguments):
        active_callbacks.append(arguments)
        schedule(*arguments)
        time.sleep(0.1)
        active_callbacks.pop()

    loop.call_soon_threadsafe = schedule_and_sleep
    client = await Client.create(str(tmp_path), RELAY_URL, DeviceConfig(name=""))
    assert not active_callbacks
    for call in [client.send(b"note"), client.sync_once(TIMEOUT), client.shutdown()]:
        await call
        assert not active_callbacks
    del loop.call_soon_threadsafe


def test_runs_documented_sample(tmp_path):
    guide = (Path(__file__).parents[3] / "docs/bindings.md").read_text()
    sample = guide.split("```python\n")[1].split("```")[0]
    output = subprocess.check_output(
        [sys.executable, "-c", sample], cwd=tmp_path, text=True, timeout=TIMEOUT.total_seconds()
    )
    assert output == "1 buy oat milk\n"


@run_async
async def test_wakes_offline_device_at_its_push_endpoint(tmp_path):
    request_lines = asyncio.Queue()

    async def answer_push(reader, writer):
        head = await reader.readuntil(b"\r\n\r\n")
        request_lines.put_nowait(head.splitlines()[0])
        writer.write(b"HTTP/1.1 201 Created\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
        writer.close()

    origin = urlsplit(PUSH_ORIGIN)
    server = await asyncio.start_server(answer_push, origin.hostname, origin.port)
    async with server, create_pair(tmp_path) as (phone, laptop):
        url = f"{PUSH_ORIGIN}/laptop"
        for endpoint in [
            PushEndpoint.APNS(token="00"),
            PushEndpoint.WEB_PUSH(url=url, keys=WebPushKeys(p256dh="a", auth="b")),
        ]:
            await laptop.set_push_endpoint(endpoint)
            update = laptop.wait_until_push_updated()
            await assert_fails(update, SorrelError.Permanent, ErrorKind.PUSH_REJECTED)
        await laptop.set_push_endpoint(PushEndpoint.WEB_PUSH(url=url))
        await laptop.wait_until_push_updated()
        assert laptop.watch_progress().get_progress().push_state == PushState.REGISTERED

        await phone.send(b"note")
        assert await request_lines.get() == b"POST /laptop HTTP/1.1"
        await laptop.set_push_endpoint(None)
        await laptop.wait_until_push_updated()
        assert laptop.watch_progress().get_progress().push_state == PushState.UNSET


def test_time_limits_expire_in_a_forked_process(tmp_path):
    @run_async
    async def exceed_time_limits(name):
        config = DeviceConfig(name=name)
        client = await Client.link(str(tmp_path / name), RELAY_URL, config, OFFLINE)
        events = await client.subscribe_events()
        for wait in [client.wait_until_added, events.wait_for_events]:
            call = wait(timedelta(milliseconds=50))
            await assert_fails(call, SorrelError.Retryable, ErrorKind.TIMED_OUT)
        await client.shutdown()

    exceed_time_limits(name="parent")
    context = multiprocessing.get_context("fork")
    worker = context.Process(target=exceed_time_limits, kwargs={"name": "worker"}, daemon=True)

    worker.start()
    worker.join(TIMEOUT.total_seconds())

    assert worker.exitcode == 0
