"""Keeps writes in the order of their calls, and lets concurrent sends share one call.

A call into the library costs about 100 microseconds of `ctypes` and event loop work, several
times the send itself.
"""

import asyncio
import time
from collections import deque
from collections.abc import Iterable
from datetime import timedelta
from functools import partial
from typing import Any, Self

from ._generated import sorrel as bindings

# The limits of one call, which are those of one commit. Further sends wait for the next call.
MAX_CALL_BLOBS = 1024
MAX_CALL_BYTES = 16 << 20

MAX_BLOB_BYTES = 16 << 20

# An `OutgoingBlob` and the future of its `SendReceipt`, or another write as a function.
Send = tuple[Any, asyncio.Future[Any]]

# An event loop keeps only weak references to its tasks.
closing_tasks: set[asyncio.Task[None]] = set()


def install_client() -> None:
    """Makes the generated constructors return `Client`."""
    bindings.Client = Client


class Client(bindings.Client):  # type: ignore[misc]
    __doc__ = bindings.Client.__doc__

    _send_queues: dict[asyncio.AbstractEventLoop, "SendQueue"]
    _is_closed: bool

    def __new__(cls) -> Self:
        client: Self = super().__new__(cls)
        client._send_queues = {}
        client._is_closed = False
        return client

    async def send(self, data: bytes, key: str | None = None, is_silent: bool = False) -> Any:
        """Commits a blob to the outbox, and returns its `SendReceipt`.

        If `key` was used before, nothing is sent and the receipt describes the earlier blob.
        With `is_silent`, the blob wakes no device.
        """
        # Bad arguments fail here, and not with the other sends. A mutable buffer is copied.
        (data,) = copy_blob_parts([data])
        if key is not None:
            str.encode(key)
        blob = bindings.OutgoingBlob(data=data, key=key, is_silent=bool(is_silent))
        return await self._queue_send(blob)

    async def send_batch(self, blobs: list[Any]) -> Any:
        """Sends `blobs` in order with shared commits, and returns their receipts.

        It is not atomic: after an error, repeat it with the same keys.
        """
        blobs = list(blobs)
        for blob in blobs:
            require_blob_size(memoryview(blob.data).nbytes)
        return await self._queue_send(partial(super().send_batch, blobs))

    async def send_packed(
        self,
        items: list[bytes],
        key: str | None = None,
        is_silent: bool = False,
        is_retained: bool = False,
        replaces: Iterable[str] = (),
    ) -> Any:
        """Commits all `items` or none, in blobs of up to 24,000 bytes, and returns their receipts.

        A recipient reads each with `unpack_blob`. If an earlier `send_packed` has used `key`,
        nothing is sent. The other options are those of `OutgoingBlob`.
        """
        arguments = (copy_blob_parts(list(items)), key, is_silent, is_retained, list(replaces))
        return await self._queue_send(partial(super().send_packed, *arguments))

    async def delete_blobs(self, ids: list[str]) -> None:
        """Deletes the blobs `ids`, of any sender, and those that wait as replaced."""
        await self._queue_send(partial(super().delete_blobs, list(ids)))

    async def wait_until_deleted(self, time_limit: timedelta | None = None) -> None:
        """Waits until the deletions of the earlier `delete_blobs` calls are sent."""
        start_time = time.monotonic()
        earlier_writes = self._queue_send(partial(asyncio.sleep, 0))
        try:
            await asyncio.wait_for(
                earlier_writes, None if time_limit is None else time_limit.total_seconds()
            )
        except TimeoutError:
            kind, detail = bindings.ErrorKind.TIMED_OUT, "earlier writes are not committed"
            raise bindings.SorrelError.Retryable(kind=kind, detail=detail) from None
        if time_limit is not None:
            elapsed = timedelta(seconds=time.monotonic() - start_time)
            time_limit = max(time_limit - elapsed, timedelta())
        await super().wait_until_deleted(time_limit)

    def _queue_send(self, content: Any) -> asyncio.Future[Any]:
        if self._is_closed:
            kind = bindings.ErrorKind.CLOSED
            raise bindings.SorrelError.Permanent(kind=kind, detail="the client is closed")
        loop = asyncio.get_running_loop()
        result = loop.create_future()
        queue = self._send_queues.get(loop)
        if queue is None or queue.task.done():
            self._send_queues[loop] = SendQueue(self, (content, result))
        else:
            queue.sends.append((content, result))
        return result

    async def shutdown(self) -> None:
        """Commits the calls made so far, disconnects and releases the directory."""
        self._is_closed = True
        # The task closes the client even if the caller is cancelled.
        task = asyncio.create_task(self._close_after_writes())
        closing_tasks.add(task)
        task.add_done_callback(closing_tasks.discard)
        await asyncio.shield(task)

    async def pause(self) -> None:
        """Ends the current transaction, disconnects, and returns with no lock held.

        Calls that have not returned wait for `resume`. During a `shutdown`, it waits for that.
        """
        await (self.shutdown() if self._is_closed else super().pause())

    async def _close_after_writes(self) -> None:
        if queue := self._send_queues.get(asyncio.get_running_loop()):
            await self.resume()
            await asyncio.wait([queue.task])
        await super().shutdown()


def copy_blob_parts(parts: list[Any]) -> list[bytes]:
    """Returns `parts`, which form one blob, with a copy in place of each mutable buffer."""
    require_blob_size(sum(memoryview(part).nbytes for part in parts))
    return [part if type(part) is bytes else memoryview(part).tobytes() for part in parts]


def require_blob_size(blob_bytes: int) -> None:
    """The library would check it only after three copies."""
    if blob_bytes > MAX_BLOB_BYTES:
        detail = f"blob_bytes={blob_bytes} exceeds max_blob_bytes={MAX_BLOB_BYTES}"
        raise bindings.SorrelError.Permanent(kind=bindings.ErrorKind.BLOB_TOO_LARGE, detail=detail)


class SendQueue:
    """The writes of one event loop, in order. Its task ends when it is empty."""

    def __init__(self, client: Client, first_send: Send) -> None:
        self.client = client
        self.sends = deque([first_send])
        self.task = asyncio.create_task(self.submit_sends())
        self.task.add_done_callback(self.discard_queue)

    async def submit_sends(self) -> None:
        while self.sends:
            for result in await self.submit_next_call():
                _, future = self.sends.popleft()
                if future.cancelled():
                    continue
                if isinstance(result, Exception):
                    future.set_exception(result)
                else:
                    future.set_result(result)

    async def submit_next_call(self) -> list[Any]:
        """Returns the result or the error of each leading send that the call has covered."""
        blobs = self.list_next_blobs()
        try:
            if not blobs:
                return [await self.sends[0][0]()]
            results = await self.client.send_each(blobs)
        except Exception as error:  # noqa: BLE001 (the senders raise it)
            return [error] * max(len(blobs), 1)
        errors, receipts = results.errors, iter(results.receipts)
        return [errors[index] if index in errors else next(receipts) for index in range(len(blobs))]

    def discard_queue(self, task: asyncio.Task[None]) -> None:
        """Sends remain only if the task was cancelled, as at the end of `asyncio.run`."""
        for _, future in self.sends:
            future.cancel()
        if self.client._send_queues.get(task.get_loop()) is self:
            del self.client._send_queues[task.get_loop()]

    def list_next_blobs(self) -> list[Any]:
        """Stops at another write, which gets a call of its own."""
        blobs: list[Any] = []
        total_bytes = 0
        for blob, _ in self.sends:
            if callable(blob):
                break
            total_bytes += len(blob.data)
            if blobs and total_bytes > MAX_CALL_BYTES or len(blobs) == MAX_CALL_BLOBS:
                break
            blobs.append(blob)
        return blobs
