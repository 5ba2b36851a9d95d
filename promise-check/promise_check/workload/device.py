"""One device directory, driven through `sorrel device`."""

import asyncio
import base64
import hashlib
import json
import signal
from asyncio.subprocess import PIPE, Process
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from .. import events
from ..commands import COMMAND_TIMEOUT_S, CommandError, run_command

MAX_LINE_BYTES = 32 << 20


class Device:
    def __init__(
        self, sorrel_path: Path, directory: Path, record_event: Callable[[events.Event], None]
    ) -> None:
        self.name = directory.name
        self.directory = directory
        self.device_id = ""
        self.link_code = ""
        self.storage_key_path: Path | None = None
        self.cursor: str | None = None
        self.last_drain: events.Synced | events.Waiting | None = None
        """The latest `synced` or `waiting` of the running process."""
        self.is_copied = False
        """Whether it or its source was copied, so that its ID can change."""
        self.has_pruned = False
        self.blob_ids: list[str] = []
        """Of the blobs that it has reported."""
        self.refusals: list[events.Refused] = []
        self.unqueued_blobs: dict[str, bytes] = {}
        """Submitted without a reported state, so an app would repeat them after a crash."""
        self._sorrel_path = sorrel_path
        self._record_event = record_event
        self._key_count = 0
        self._history_keys: dict[str, str] = {}
        """By the keys of other copies that this directory has repeated."""
        self._send_options: dict[str, dict[str, object]] = {}
        """By key, for a repetition."""
        self._status_lock = asyncio.Lock()
        self._process: Process | None = None
        self._reader: asyncio.Task[None] | None = None
        self._expected_exit_code: int | None = None

    @property
    def is_running(self) -> bool:
        return self._process is not None

    async def run_offline_command(self, command: str, *arguments: str) -> str:
        return await run_command(*self._build_arguments(command), *arguments)

    async def run_online_command(
        self,
        command: str,
        *arguments: str,
        data: bytes = b"",
        timeout_s: int = COMMAND_TIMEOUT_S,
        kill_after_s: float = COMMAND_TIMEOUT_S,
    ) -> str:
        """By default, waits for the relay through any outage."""
        self._record_event(events.CommandStarted(self.name, command))
        try:
            return await run_command(
                *self._build_arguments(command),
                *arguments,
                f"--timeout={timeout_s}s",
                input_bytes=data,
                kill_after_s=kill_after_s,
            )
        finally:
            self._record_event(events.CommandFinished(self.name, command))
            await self.refresh_device_id()

    async def get_status(self) -> dict[str, Any]:
        # Concurrent results would be recorded out of order.
        async with self._status_lock:
            status = await self.read_status()
            members, self.device_id = status["members"], status["id"]
            member_ids = [member["id"] for member in members]
            acknowledging_ids = [
                member["id"]
                for member in members
                if member["delivered"] and member["id"] != self.device_id
            ]
            event = events.MembersListed(self.name, member_ids, self.device_id, acknowledging_ids)
            self._record_event(event)
            return status

    async def read_status(self) -> dict[str, Any]:
        """Records nothing."""
        status: dict[str, Any] = json.loads(await self.run_offline_command("status", "--json"))
        return status

    async def refresh_device_id(self) -> None:
        """A command prints no `restored` event, and a kill can discard one."""
        if self.is_copied:
            await self.get_status()

    async def prune(self) -> None:
        await self.get_status()
        self.has_pruned = True
        self._record_event(events.Pruned(self.name))
        await self.run_offline_command(
            "prune", *(["--through", self.cursor] if self.cursor else [])
        )
        self._record_event(events.Pruned(self.name))

    async def start(self, is_rereading: bool = False) -> None:
        """Starts `run` unless it is running, and repeats the sends that a crash left unanswered."""
        if self.is_running:
            return
        cursor = None if is_rereading else self.cursor
        self._record_event(events.SessionStarted(self.name, cursor))
        self.last_drain = self._expected_exit_code = None
        with self.directory.with_name(f"{self.name}.log").open("ab") as log_file:
            self._process = await asyncio.create_subprocess_exec(
                *self._build_arguments("run"),
                *(["--after", cursor] if cursor else []),
                stdin=PIPE,
                stdout=PIPE,
                stderr=log_file,
                limit=MAX_LINE_BYTES,
            )
        self._reader = asyncio.create_task(self._read_events(self._process))
        self.repeat_unqueued_sends()

    async def kill(self) -> None:
        self._expected_exit_code = -signal.SIGKILL
        self.send_signal(signal.SIGKILL)
        await self._wait_for_exit()

    async def close(self) -> None:
        self._expected_exit_code = 0
        if self._process and self._process.stdin:
            self._process.stdin.close()
        await self._wait_for_exit()

    def send_signal(self, signal_number: int) -> None:
        if self._process and self._process.returncode is None:
            self._process.send_signal(signal_number)

    async def suspend(self) -> None:
        """Returns when every thread of `run` has stopped, so that its files no longer change."""
        self.send_signal(signal.SIGSTOP)
        while self._process and not _is_stopped(self._process.pid):
            await asyncio.sleep(0.005)

    def send_blob(self, data: bytes, key: str | None = None) -> str:
        """Returns the idempotency key, which is new unless `key` is given."""
        key = self._record_submission(data, key)
        self.unqueued_blobs[key] = data
        self._write_line(encode_send(key, data, **self._send_options.get(key, {})))
        return key

    def replace_blobs(self, blob_ids: Sequence[str], data: bytes) -> None:
        key = self._record_submission(data, None)
        self._record_event(events.DeletionRequested(self.name, list(blob_ids), key))
        self._send_options[key] = {"retain": True, "replaces": blob_ids}
        self.send_blob(data, key)

    def delete_blobs(self, blob_ids: list[str]) -> None:
        """Also deletes the blobs that wait as replaced."""
        self._record_event(events.DeletionRequested(self.name, blob_ids))
        self._write_line(json.dumps({"op": "delete", "ids": blob_ids}).encode())

    async def delete_blobs_by_command(self, blob_ids: list[str]) -> None:
        """After a timeout, the deletion stays in the outbox."""
        self._record_event(events.DeletionRequested(self.name, blob_ids))
        try:
            await self.run_online_command("delete", *blob_ids, timeout_s=3)
        except CommandError as error:
            if error.exit_code != 1:
                raise
        else:
            self._record_event(events.DeleteCommandSucceeded(self.name, blob_ids))

    async def reread_inbox(self) -> None:
        try:
            output = await self.run_online_command("recv", "--json", timeout_s=1)
        except CommandError as error:
            output = error.output
        entries = map(json.loads, output.splitlines())
        self._record_event(events.InboxReread(self.name, [e["id"] for e in entries if "data" in e]))

    def repeat_blob_of_copy(self, data: bytes, repeated_key: str) -> None:
        """Sends under a key that only another copy has used. The history gives the blob its own key."""
        key = self._history_keys[repeated_key] = f"{self.name}/{repeated_key}"
        self._record_event(events.Submitted(self.name, key, _hash(data), len(data), repeated_key))
        self._write_line(encode_send(repeated_key, data))

    def repeat_unqueued_sends(self) -> None:
        for key, data in list(self.unqueued_blobs.items()):
            self.send_blob(data, key)

    async def send_blob_by_command(self, data: bytes, key: str | None = None) -> bool:
        """Returns False after a refusal, which leaves the blob in the outbox."""
        key = self._record_submission(data, key)
        try:
            await self.run_online_command("send", "--key", key, data=data)
        except CommandError as error:
            if "the relay refused" in str(error):
                return False
            raise
        self._record_event(events.SendCommandSucceeded(self.name, key))
        return True

    async def receive_by_command(self) -> bool:
        """Returns whether `recv` succeeded, which promises as much as `synced`. `run` must be stopped."""
        member_count = len((await self.get_status())["members"])
        arguments = ["--json", "--timeout=3s", *(["--after", self.cursor] if self.cursor else [])]
        self._record_event(events.SessionStarted(self.name, self.cursor))
        try:
            output, is_synced = await run_command(*self._build_arguments("recv"), *arguments), True
        except CommandError as error:
            output, is_synced = error.output, False
        await self.refresh_device_id()
        for line in output.splitlines():
            self._handle_output(json.loads(line))
        if is_synced:
            self._record_event(events.Synced(self.name, member_count))
        self._record_event(events.SessionEnded(self.name, is_killed=False))
        return is_synced

    def send_invalid_line(self, line: bytes) -> None:
        self._record_event(events.InvalidInputSubmitted(self.name))
        self._write_line(line)

    def _build_arguments(self, command: str) -> list[str | Path]:
        options = [f"--storage-key-file={self.storage_key_path}"] if self.storage_key_path else []
        return [self._sorrel_path, "device", command, "--dir", self.directory, *options]

    def _record_submission(self, data: bytes, key: str | None) -> str:
        if key is None:
            self._key_count += 1
            key = f"{self.name}/{self._key_count}"
        self._record_event(events.Submitted(self.name, key, _hash(data), len(data)))
        return key

    def _write_line(self, line: bytes) -> None:
        if self._process and self._process.stdin:
            self._process.stdin.write(line + b"\n")

    async def _wait_for_exit(self) -> None:
        if self._reader is not None and self.is_running:
            await asyncio.wait_for(asyncio.shield(self._reader), COMMAND_TIMEOUT_S)
            await self.refresh_device_id()

    async def _read_events(self, process: Process) -> None:
        assert process.stdout is not None
        # A kill can cut the last line short.
        while (line := await process.stdout.readline()).endswith(b"\n"):
            try:
                self._handle_output(json.loads(line))
            except (ValueError, KeyError) as error:
                description = f"{self.name} printed {line[:200]!r}: {error!r}"
                self._record_event(events.ProcessFailed(description))
        exit_code = await process.wait()
        if exit_code != self._expected_exit_code:
            self._record_event(events.ProcessFailed(f"{self.name} exited with {exit_code}"))
        self._process = None
        self._record_event(events.SessionEnded(self.name, exit_code == -signal.SIGKILL))

    def _handle_output(self, fields: dict[str, Any]) -> None:
        key = self._history_keys.get(fields.get("key", ""), fields.get("key"))
        if fields["event"] in ("queued", "blob", "backfill"):
            self.blob_ids.append(fields["id"])
        event: events.Event
        match fields["event"]:
            case "queued" | "sent" | "delivered" as state:
                self.unqueued_blobs.pop(key or "", None)
                is_repeat = fields.get("repeat", False)
                ids = fields.get("id"), fields["sender"]
                event = events.StateReported(self.name, key, fields["seq"], state, is_repeat, *ids)
            case "refused":
                event = events.Refused(self.name, key, fields["recipient"], fields["reason"])
                self.refusals.append(event)
            case "blob" | "backfill" | "duplicate":
                self.cursor = cursor = fields["cursor"]
                digest = _hash(base64.b64decode(fields["data"]))
                blob = fields["sender"], fields["seq"], digest, fields["event"]
                event = events.Received(
                    self.name, cursor, *blob, fields.get("may_be_duplicate", False), fields["id"]
                )
            case "deletion":
                self.cursor = cursor = fields["cursor"]
                deletion = fields["sender"], fields["seq"], fields["ids"], fields["is_replacement"]
                event = events.DeletionReported(self.name, cursor, *deletion)
            case "erased":
                self.cursor = cursor = fields["cursor"]
                seqs = fields["first_seq"], fields["last_seq"]
                event = events.ErasureReported(self.name, cursor, fields["sender"], *seqs)
            case "deferred":
                self.cursor = cursor = fields["cursor"]
                seqs = fields["first_seq"], fields["last_seq"]
                event = events.DeferralReported(self.name, cursor, fields["sender"], *seqs)
            case "lost":
                self.cursor = cursor = fields["cursor"]
                seqs = fields["first_seq"], fields["last_seq"]
                cause = None if fields["sender"] else fields["cause"]
                event = events.LossReported(self.name, cursor, fields["sender"], *seqs, cause)
            case "waiting":
                silent_ids = [member["id"] for member in fields.get("silent", [])]
                event = self.last_drain = events.Waiting(self.name, fields["missing"], silent_ids)
            case "member_added" | "member_removed" as kind:
                event = events.RosterChanged(self.name, fields["id"], kind == "member_added")
            case "forked":
                event = events.ProcessFailed(f"{self.name} reported two roster logs")
            case "synced":
                event = self.last_drain = events.Synced(
                    self.name, fields["members"], fields["deferred"]
                )
            case "restored":
                self.device_id = fields.get("id", self.device_id)
                event = events.RestoreReported(self.name, self.device_id)
            case "removed":
                event = events.RemovalReported(self.name)
            case "error":
                event = events.ErrorReported(self.name, key, fields["message"])
            case _:
                return  # The contract allows further kinds.
        self._record_event(event)


def encode_send(key: str, data: bytes, **options: object) -> bytes:
    request = {"op": "send", "key": key, "data": base64.b64encode(data).decode()}
    return json.dumps(request | options).encode()


def _is_stopped(pid: int) -> bool:
    try:
        stats = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/stat")]
    except OSError:
        return False
    return all(stat.rpartition(") ")[2][0] in "TZ" for stat in stats)


def _hash(data: bytes) -> str:
    return hashlib.blake2b(data, digest_size=12).hexdigest()
