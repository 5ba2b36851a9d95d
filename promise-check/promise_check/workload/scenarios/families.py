"""Random histories. Any live directory may act at any time, also a stale or a removed one."""

import asyncio
from collections.abc import Awaitable, Callable

from ...commands import COMMAND_TIMEOUT_S
from ..device import Device
from ..group import ACKNOWLEDGMENT_DELAY_S, WEEK_S, Group
from ..traffic import replace_blobs, select_blob_ids, send_burst, send_traffic

Operation = Callable[[Group, Device], Awaitable[None]]

MAX_DIRECTORY_COUNT = 12


async def run_family_replacements(group: Group) -> None:
    """Devices are added, removed and destroyed, and they prune."""
    await _run_family(group, ROSTER_WEIGHTS)


async def run_family_copies(group: Group) -> None:
    """Devices are backed up, restored and cloned, and they prune."""
    await _run_family(group, COPY_WEIGHTS)


async def run_family_mixed(group: Group) -> None:
    """Every operation of the other two."""
    await _run_family(group, ROSTER_WEIGHTS | COPY_WEIGHTS)


async def run_family_deletions(group: Group) -> None:
    """Devices also delete and replace the blobs of any sender."""
    group.has_deletions = True
    await _run_family(group, ROSTER_WEIGHTS | COPY_WEIGHTS | DELETION_WEIGHTS)


async def _run_family(group: Group, weights: dict[Operation, int]) -> None:
    generator = group.random
    await group.create_devices(generator.randint(1, 4), generator.choice([2, 2, WEEK_S]))
    has_copies = _restore in weights
    weights = COMMON_WEIGHTS | weights
    for _ in range(generator.randint(6, 20)):
        # A device that knows of its removal can only fail, so it acts less often.
        devices = [
            device
            for device in group.list_live_devices()
            if not group.state.devices[device.name].has_reported_removal or generator.random() < 0.2
        ]
        actors = generator.sample(devices, min(len(devices), generator.choice([1, 1, 2, 3])))
        operations = generator.choices(list(weights), list(weights.values()), k=len(actors))
        senders = [device for device in devices if device.is_running and device not in actors]
        await asyncio.gather(
            *(operation(group, actor) for operation, actor in zip(operations, actors, strict=True)),
            send_traffic(group, senders, 0.4 if senders else 0, crash_probability=0.05),
        )
        if generator.random() < 0.15:
            # Long enough for the running devices to release the copies of the others.
            await asyncio.sleep(ACKNOWLEDGMENT_DELAY_S + 3)
            await _fail_holders(group, has_copies)


async def _fail_holders(group: Group, has_copies: bool) -> None:
    """After an eviction, all running devices may prune, be restored or be destroyed at once."""
    operations: list[Operation | None] = [None, _prune, _prune]
    operation = group.random.choice([*operations, _restore if has_copies else _lose_holder])
    for device in group.list_live_devices():
        if operation and device.is_running:
            await operation(group, device)


async def _send(group: Group, device: Device) -> None:
    await group.start_devices([device])
    send_burst(group, device, group.random.choice([1, 5, 30]))
    await group.sleep_up_to(0.5)


async def _replace_blobs(group: Group, device: Device) -> None:
    await _send(group, device)
    replace_blobs(group, device)
    await group.sleep_up_to(0.5)


async def _delete_blobs(group: Group, device: Device) -> None:
    await device.delete_blobs_by_command(select_blob_ids(group, device))


async def _fill_mailboxes(group: Group, device: Device) -> None:
    await group.start_devices([device])
    send_burst(group, device, 6, size=group.settings.mailbox_quota_bytes // 5)
    await group.sleep_up_to(1)


async def _receive(group: Group, device: Device) -> None:
    await group.stop_devices([device])
    await device.receive_by_command()


async def _leave(group: Group, device: Device) -> None:
    await group.try_remove_member(device, device.device_id)


async def _stop(group: Group, device: Device) -> None:
    await group.stop_devices([device])


async def _sync(group: Group, device: Device) -> None:
    await group.stop_devices([device])
    await group.drain_devices_in_turn([device])


async def _prune(group: Group, device: Device) -> None:
    await device.prune()


async def _add(group: Group, adder: Device) -> None:
    await _try_addition(group, adder)


async def _remove(group: Group, remover: Device) -> None:
    member_ids = group.state.added_ids - set(group.state.removal_times)
    if target_ids := sorted(member_ids - {remover.device_id}):
        target_id, is_forced = group.random.choice(target_ids), group.random.random() < 0.3
        await group.try_remove_member(remover, target_id, is_forced, _choose_kill_time(group))


async def _replace(group: Group, old_device: Device) -> None:
    if new_device := await _try_addition(group, old_device):
        if group.random.random() < 0.5:
            await group.drain_devices_in_turn([new_device])
        is_forced = group.random.random() < 0.2
        await group.try_remove_member(new_device, old_device.device_id, is_forced)


async def _destroy(group: Group, device: Device) -> None:
    if len(group.list_remaining_devices()) > 3 or group.random.random() < 0.2:
        await group.destroy_device(device)


async def _lose_holder(group: Group, device: Device) -> None:
    if group.list_remaining_devices() != [device]:
        await group.destroy_device(device)


async def _back_up(group: Group, device: Device) -> None:
    if _can_back_up(group, device):
        group.unused_backups.append(await group.back_up_device(device))


async def _restore(group: Group, device: Device) -> None:
    backup = _take_backup(group, device)
    await (group.restore_backup(device, backup) if backup else _back_up(group, device))


async def _clone(group: Group, device: Device) -> None:
    backup = _take_backup(group, device)
    if backup is None and _can_back_up(group, device):
        backup = await group.back_up_device(device)
    if backup is not None:
        await group.start_devices([await group.open_copy(backup)])


async def _remove_previous_id(group: Group, device: Device) -> None:
    """What the app asks the user to do after `restored`, although the original may be alive."""
    if previous_ids := group.state.devices[device.name].device_ids[:-1]:
        await group.try_remove_member(device, previous_ids[-1], group.random.random() < 0.5)


async def _try_addition(group: Group, adder: Device) -> Device | None:
    if len(group.devices) >= MAX_DIRECTORY_COUNT:
        return None
    return await group.try_add_new_device(adder, _choose_kill_time(group))


def _can_back_up(group: Group, device: Device) -> bool:
    """A stopped or removed device never answers the sends that are still open."""
    may_be_removed = group.state.may_be_removed(group.state.devices[device.name])
    is_blocked = bool(device.unqueued_blobs) and (may_be_removed or not device.is_running)
    return len(group.devices) < MAX_DIRECTORY_COUNT and not is_blocked


def _take_backup(group: Group, device: Device) -> Device | None:
    """Selects an unused backup of `device`, or of a directory that it was copied from or to."""
    states = group.state.devices
    backups = [
        backup
        for backup in group.unused_backups
        if states[backup.name].original_id == states[device.name].original_id
    ]
    if not backups:
        return None
    backup = group.random.choice(backups)
    group.unused_backups.remove(backup)
    return backup


def _choose_kill_time(group: Group) -> float:
    return group.random.uniform(0.01, 0.3) if group.random.random() < 0.2 else COMMAND_TIMEOUT_S


COMMON_WEIGHTS: dict[Operation, int] = {
    _send: 8,
    _stop: 4,
    _sync: 3,
    _receive: 1,
    _prune: 2,
    _fill_mailboxes: 1,
}
ROSTER_WEIGHTS: dict[Operation, int] = {_add: 3, _remove: 3, _replace: 3, _leave: 1, _destroy: 1}
COPY_WEIGHTS: dict[Operation, int] = {_back_up: 3, _restore: 4, _clone: 2, _remove_previous_id: 2}
DELETION_WEIGHTS: dict[Operation, int] = {_replace_blobs: 10, _delete_blobs: 8}
