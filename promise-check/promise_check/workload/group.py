"""One group of devices, and the steps that scenarios are written in."""

import asyncio
import inspect
import math
import random
import shutil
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
from ..commands import COMMAND_TIMEOUT_S
from ..history import HistoryWriter
from ..markers import NAME_MARKER
from .device import Device

WEEK_S = 7 * 24 * 3600
ACKNOWLEDGMENT_DELAY_S = 8
MAX_PROMPT_GROUP_SIZE = 8
"""Larger groups delay their acknowledgments for too long to wait for `delivered`."""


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
        self.has_violation = False
        """Whether to keep the directories as evidence. The verdict comes from the history file."""
        self._history = history

    def record_event(self, event: events.Event) -> None:
        record = self._history.append_event(event, self.name)
        self.has_violation |= bool(judge_record(self.state, record))

    def list_remaining_devices(self) -> list[Device]:
        names = {device.name for device in self.state.list_remaining_devices()}
        return [device for device in self.devices if device.name in names]

    async def create_devices(self, device_count: int, release_after_s: int) -> list[Device]:
        """Returns running devices that all know each other."""
        self.record_event(events.ReleaseConfigured(release_after_s))
        founder = self._insert_device(self.directory / "d0")
        founder.device_id = await self._initialize_directory(founder, "create")
        self.record_event(events.DeviceCreated(founder.name, founder.device_id))
        for _ in range(device_count - 1):
            await self.add_device(founder)
        await self.start_devices(self.devices)
        await self.wait_for_roster(self.devices)
        return list(self.devices)

    async def add_device(
        self,
        adder: Device,
        parent_directory: Path | None = None,
        timeout_s: int = COMMAND_TIMEOUT_S,
        is_encrypted: bool = False,
    ) -> Device:
        directory = (parent_directory or self.directory) / f"d{len(self.devices)}"
        device = self._insert_device(directory)
        if is_encrypted:
            device.storage_key_path = self.directory / f"{device.name}.key"
            device.storage_key_path.write_text(self.random.randbytes(32).hex())
        link_code = await self._initialize_directory(device, "link")
        device.device_id = await adder.run_online_command("add", link_code, timeout_s=timeout_s)
        self.record_event(events.DeviceAdded(device.name, device.device_id, link_code, adder.name))
        return device

    async def remove_device(
        self, remover: Device, target: Device, timeout_s: int = COMMAND_TIMEOUT_S
    ) -> None:
        self.record_event(events.RemovalStarted(remover.name, target.device_id))
        await remover.run_online_command("remove", target.device_id, timeout_s=timeout_s)
        self.record_event(events.RemovalFinished(remover.name, target.device_id))

    async def back_up_device(self, device: Device) -> Path:
        await device.close()
        backup_directory = self.directory / f"{device.name}-copy"
        shutil.copytree(device.directory, backup_directory)
        return backup_directory

    async def open_backup(self, source: Device, backup_directory: Path) -> Device:
        device = self._insert_device(backup_directory)
        device.device_id = source.device_id
        self.record_event(events.DeviceCopied(device.name, source.name))
        await device.get_status()
        return device

    async def restore_backup(self, source: Device, backup_directory: Path) -> Device:
        await self.destroy_device(source)
        restore_directory(source.directory, backup_directory, self.random.random() < 0.5)
        # The restored directory takes the backup's name, under which the history knows it.
        shutil.rmtree(backup_directory)
        source.directory.rename(backup_directory)
        return await self.open_backup(source, backup_directory)

    async def destroy_device(self, device: Device) -> None:
        await device.kill()
        self.record_event(events.DeviceDestroyed(device.name))

    async def start_devices(self, devices: Iterable[Device]) -> None:
        for device in devices:
            await device.start(is_rereading=self.random.random() < 0.15 and not device.has_pruned)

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
        members = (await device.get_status())["members"]
        return {member["id"] for member in members} == self.state.list_member_ids()

    async def sleep_up_to(self, seconds: float) -> None:
        await asyncio.sleep(self.random.uniform(0, seconds))

    async def wait_until(
        self, condition: str, is_met: Callable[[], bool | Awaitable[bool]]
    ) -> None:
        start_time = time.monotonic()
        deadline = max(start_time, self.settings.end_time) + self.settings.settle_timeout_s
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
        await self.wait_until(f"{device.name} is drained", lambda: device.last_drain is not None)

    async def wait_until_sent(self, device: Device) -> None:
        outbox = self.state.devices[device.name].outbox

        async def is_sent() -> bool:
            if device.unqueued_blobs:
                return False
            if not outbox or outbox[max(outbox)].sent_time < math.inf:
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

    async def converge(self) -> None:
        """Connects the remaining devices until they agree and their outboxes are empty."""
        devices = self.list_remaining_devices()
        await self.start_devices(devices)
        await self.wait_for_roster(devices)
        for device in devices:
            await self.wait_until_sent(device)
        await self.wait_until_complete(devices)
        if len(self.state.list_member_ids()) <= min(len(devices), MAX_PROMPT_GROUP_SIZE):
            for device in devices:

                async def is_delivered(device: Device = device) -> bool:
                    outbox = (await device.get_status())["outbox"]
                    return bool(outbox["queued"] == outbox["sent"] == 0)

                await self.wait_until(f"{device.name} has delivered its blobs", is_delivered)
        await self.wait_until_complete(devices)

    def _insert_device(self, directory: Path) -> Device:
        device = Device(self.settings.sorrel_path, directory, self.record_event)
        self.devices.append(device)
        return device

    async def _initialize_directory(self, device: Device, command: str) -> str:
        return await device.run_offline_command(
            command,
            f"--relay={self.settings.relay_url}",
            f"--name={NAME_MARKER}-{device.name}",
            f"--release-after={self.state.release_after_s}s",
        )
