"""One group of devices, and the steps that scenarios are written in."""

import asyncio
import inspect
import itertools
import random
import shutil
import signal
import time
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from .. import events
from ..backups import restore_directory
from ..checker.delivery_rules import list_missing_blobs
from ..checker.judge import judge_record
from ..checker.state import GroupState
from ..commands import COMMAND_TIMEOUT_S, CommandError
from ..history import HistoryWriter
from ..markers import NAME_MARKER
from .device import Device

WEEK_S = 7 * 24 * 3600
ACKNOWLEDGMENT_DELAY_S = 8
UNFORCED_TIMEOUT_S = 3
"""How long an unforced removal waits for missing blobs."""


@dataclass(frozen=True)
class Settings:
    sorrel_path: Path
    relay_url: str
    device_directory: Path
    mailbox_quota_bytes: int
    end_time: float
    """On the monotonic clock. After it no group and no fault starts."""
    settle_timeout_s: float
    """How long one wait may take after `end_time`."""


class WaitTimeoutError(Exception):
    pass


class Group:
    def __init__(self, name: str, settings: Settings, history: HistoryWriter) -> None:
        self.name = name
        self.settings = settings
        self.random = random.Random(name)
        self.directory = settings.device_directory / name
        self.state = GroupState()
        self.devices: list[Device] = []
        self.unused_backups: list[Device] = []
        self.has_violation = False
        """Whether to keep the directories as evidence. The verdict comes from the history file."""
        self.has_deletions = False
        """A deletion changes earlier inbox entries, so no `run` of such a group reads them again."""
        self.release_after_s = WEEK_S
        self._history = history
        self._directory_indexes = itertools.count()

    def record_event(self, event: events.Event) -> None:
        record = self._history.append_event(event, self.name)
        self.has_violation |= bool(judge_record(self.state, record))

    def list_remaining_devices(self) -> list[Device]:
        names = {device.name for device in self.state.list_remaining_devices()}
        return [device for device in self.devices if device.name in names]

    def list_live_devices(self) -> list[Device]:
        """Includes removed devices."""
        return [device for device in self.devices if self.state.devices[device.name].is_live]

    async def create_devices(self, device_count: int, release_after_s: int) -> list[Device]:
        """Returns running devices that all know each other."""
        self.release_after_s = release_after_s
        self.record_event(events.ReleaseConfigured(release_after_s))
        founder = self.build_device()
        founder.device_id = await self.initialize_directory(founder, "create")
        self.devices.append(founder)
        self.record_event(events.DeviceCreated(founder.name, founder.device_id))
        for _ in range(device_count - 1):
            await self.add_device(founder)
        await self.start_devices(self.devices)
        await self.wait_for_roster(self.devices)
        return list(self.devices)

    def build_device(self, parent_directory: Path | None = None) -> Device:
        directory = (parent_directory or self.directory) / f"d{next(self._directory_indexes)}"
        return Device(self.settings.sorrel_path, directory, self.record_event)

    async def initialize_directory(self, device: Device, command: str) -> str:
        return await device.run_offline_command(
            command,
            f"--relay={self.settings.relay_url}",
            f"--name={NAME_MARKER}-{device.name}",
            f"--release-after={self.release_after_s}s",
        )

    async def link_device(self, device: Device | None = None) -> Device:
        device = device or self.build_device()
        device.link_code = await self.initialize_directory(device, "link")
        device.device_id = (await device.read_status())["id"]
        self.record_event(events.DeviceLinked(device.name, device.device_id))
        self.devices.append(device)
        return device

    async def add_device(self, adder: Device, device: Device | None = None) -> Device:
        """Links `device`, or a new one, and requires its addition."""
        device = await self.link_device(device)
        if not await self.try_add_device(adder, device):
            raise CommandError(f"{adder.name} did not add {device.name}")
        return device

    async def try_add_new_device(
        self, adder: Device, kill_after_s: float = COMMAND_TIMEOUT_S
    ) -> Device | None:
        """Repeats the command once, as its user would after a kill."""
        device = await self.link_device()
        for time_limit_s in (kill_after_s, COMMAND_TIMEOUT_S):
            if await self.try_add_device(adder, device, kill_after_s=time_limit_s):
                return device
        await self.destroy_device(device)
        return None

    async def try_add_device(
        self, adder: Device, device: Device, *options: str, kill_after_s: float = COMMAND_TIMEOUT_S
    ) -> bool:
        arguments = ["add", device.link_code, *options]
        is_added = await self._run_change(adder, device.device_id, arguments, kill_after_s)
        if is_added:
            self.record_event(
                events.DeviceAdded(device.name, device.device_id, device.link_code, adder.name)
            )
        return is_added

    async def remove_device(self, remover: Device, target: Device) -> None:
        """Repeats an unforced removal until it succeeds."""
        attempt = partial(self.try_remove_member, remover, target.device_id)
        await self.wait_until(f"{remover.name} removes {target.name}", attempt)

    async def try_remove_member(
        self,
        remover: Device,
        target_id: str,
        is_forced: bool = False,
        kill_after_s: float = COMMAND_TIMEOUT_S,
    ) -> bool:
        """A device that is its own target leaves."""
        arguments = ["leave"] if target_id == remover.device_id else ["remove", target_id]
        arguments += ["--force"] if is_forced else []
        timeout_s = COMMAND_TIMEOUT_S if is_forced else UNFORCED_TIMEOUT_S
        self.record_event(events.RemovalStarted(remover.name, target_id, is_forced))
        is_removed = await self._run_change(remover, target_id, arguments, kill_after_s, timeout_s)
        if is_removed:
            target_id = remover.device_id if arguments[0] == "leave" else target_id
            self.record_event(events.RemovalFinished(remover.name, target_id))
        return is_removed

    async def expect_refusal(self, device: Device, *arguments: str) -> None:
        try:
            await device.run_offline_command(*arguments, f"--timeout={COMMAND_TIMEOUT_S}s")
        except CommandError as error:
            if error.exit_code != 1:
                raise
        else:
            raise CommandError(f"`{arguments[0]}` on {device.name} succeeded, and had to fail")

    async def back_up_device(self, source: Device) -> Device:
        """Takes a snapshot, also of a running device. Nothing may send from it meanwhile."""
        # Otherwise the check could not tell which blobs the backup has in its outbox.
        await self.wait_until(
            f"{source.name} has queued its blobs", lambda: not source.unqueued_blobs
        )
        await source.refresh_device_id()
        backup = self.build_device()
        backup.device_id, backup.cursor = source.device_id, source.cursor
        backup.has_pruned, backup.is_copied = source.has_pruned, True
        backup.blob_ids = list(source.blob_ids)
        self.record_event(events.DeviceCopied(backup.name, source.name))
        self.devices.append(backup)
        await source.suspend()
        shutil.copytree(source.directory, backup.directory)
        source.send_signal(signal.SIGCONT)
        return backup

    async def open_copy(self, backup: Device) -> Device:
        """The directories that it was copied from stay in use."""
        original_id = self.state.devices[backup.name].original_id
        for device in self.devices:
            device.is_copied |= self.state.devices[device.name].original_id == original_id
        self.record_event(events.CopyOpened(backup.name))
        await backup.get_status()
        return backup

    async def restore_backup(self, source: Device, backup: Device) -> Device:
        await source.kill()
        await self.open_copy(backup)
        await self.destroy_device(source)
        restore_directory(source.directory, backup.directory, self.random.random() < 0.5)
        # The restored directory takes the backup's name, under which the history knows it.
        shutil.rmtree(backup.directory)
        source.directory.rename(backup.directory)
        return backup

    async def destroy_device(self, device: Device) -> None:
        await device.kill()
        device.is_copied = False
        self.record_event(events.DeviceDestroyed(device.name))

    async def start_devices(self, devices: Iterable[Device]) -> None:
        for device in devices:
            can_reread = not device.has_pruned and not self.has_deletions
            await device.start(is_rereading=self.random.random() < 0.15 and can_reread)

    async def stop_devices(self, devices: Iterable[Device]) -> None:
        for device in devices:
            await (device.kill() if self.random.random() < 0.7 else device.close())

    async def drain_devices_in_turn(self, devices: Iterable[Device]) -> None:
        for device in devices:
            await self.start_devices([device])
            await self.wait_until_drained(device)
            await self.stop_devices([device])

    def is_complete(self, device: Device) -> bool:
        return not list_missing_blobs(self.state, self.state.devices[device.name])

    async def has_roster(self, device: Device) -> bool:
        listed_ids = {member["id"] for member in (await device.get_status())["members"]}
        has_members = listed_ids >= self.state.list_certain_member_ids()
        return has_members and listed_ids.isdisjoint(self.state.removal_times)

    async def sleep_up_to(self, seconds: float) -> None:
        await asyncio.sleep(self.random.uniform(0, seconds))

    async def wait_until(
        self, condition: str, is_met: Callable[[], bool | Awaitable[bool]]
    ) -> None:
        start_time, deadline = time.monotonic(), self._get_deadline()
        while True:
            result = is_met()
            is_done = await result if inspect.isawaitable(result) else result
            elapsed_s = time.monotonic() - start_time
            if is_done or time.monotonic() > deadline:
                self.record_event(events.WaitFinished(condition, elapsed_s, not is_done))
                if is_done:
                    return
                raise WaitTimeoutError(condition)
            await asyncio.sleep(min(2, 0.01 + elapsed_s / 3))

    async def wait_until_drained(self, device: Device) -> None:
        state = self.state.devices[device.name]
        await self.wait_until(
            f"{device.name} is drained",
            lambda: device.last_drain is not None or state.has_reported_removal,
        )

    async def wait_until_sent(self, device: Device) -> None:
        state = self.state.devices[device.name]

        async def is_sent() -> bool:
            if device.unqueued_blobs:
                return False
            if all(blob.is_sent for blob in state.own_blobs):
                return True
            # A kill can discard the event, and the next process does not repeat it.
            return bool((await device.get_status())["outbox"]["queued"] == 0)

        await self.wait_until(f"{device.name} has sent its blobs", is_sent)

    async def wait_until_complete(self, devices: list[Device]) -> None:
        condition = f"{[device.name for device in devices]} have every blob"
        await self.wait_until(condition, lambda: all(map(self.is_complete, devices)))

    async def wait_for_roster(self, devices: Iterable[Device]) -> None:
        for device in devices:
            await self.wait_until_drained(device)
            await self.wait_until(f"{device.name} has the roster", partial(self.has_roster, device))

    async def _run_change(
        self,
        device: Device,
        target_id: str,
        arguments: list[str],
        kill_after_s: float,
        timeout_s: int = COMMAND_TIMEOUT_S,
    ) -> bool:
        time_limit_s = self._get_deadline() - time.monotonic()
        try:
            await device.run_online_command(
                *arguments, timeout_s=timeout_s, kill_after_s=min(kill_after_s, time_limit_s)
            )
        except CommandError as error:
            is_killed = error.exit_code is None
            target_id = device.device_id if arguments[0] == "leave" else target_id
            is_pending = is_killed or "stays pending" in str(error)
            self.record_event(
                events.ChangeFailed(device.name, arguments[0], target_id, str(error), is_pending)
            )
            if error.exit_code != 1 and not (is_killed and kill_after_s < time_limit_s):
                raise
            return False
        return True

    def _get_deadline(self) -> float:
        """Returns the end of a wait that starts now."""
        return max(time.monotonic(), self.settings.end_time) + self.settings.settle_timeout_s
