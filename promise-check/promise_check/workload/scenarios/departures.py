"""An old phone is wiped as soon as it is safe to wipe, has left or was removed, without force."""

from functools import partial

from ... import events
from ...commands import CommandError
from ..convergence import converge_group
from ..device import Device
from ..group import UNFORCED_TIMEOUT_S, WEEK_S, Group
from ..traffic import send_blobs


async def run_departure_after_pruning(group: Group) -> None:
    """The other holder has pruned the history that the new phone lacks."""
    old_phone, laptop = await _create_pair_with_history(group)
    await laptop.prune()
    new_phone = await group.add_device(old_phone)
    await group.wait_for_roster([laptop, old_phone])
    attempt = partial(_try_departures, group, old_phone, laptop)
    if not await attempt():
        await group.start_devices([new_phone])
        await group.wait_until(f"{old_phone.name} has departed", attempt)


async def run_departure_before_pruning(group: Group) -> None:
    """The other holder has not heard of the new phone, and prunes before it does."""
    old_phone, tablet = await _create_pair_with_history(group)
    await tablet.close()
    await group.add_device(old_phone)
    await _try_departures(group, old_phone)
    await tablet.prune()


async def run_departure_after_restore(group: Group) -> None:
    """A backup has replaced the other holder, and may not have connected since."""
    old_phone, laptop = await group.create_devices(2, WEEK_S)
    backup = await group.back_up_device(laptop)
    await send_blobs(group, old_phone, 10)
    await converge_group(group)
    await old_phone.close()
    restored = await group.restore_backup(laptop, backup)
    if group.random.random() < 0.5:
        await group.drain_devices_in_turn([restored])
    await _try_handover(group, old_phone, group.random.choice([None, laptop.device_id]))


async def run_departure_during_removal(group: Group) -> None:
    """The other holder is lost, and the old phone's removal of it is interrupted."""
    old_phone, tablet = await _create_pair_with_history(group)
    await group.add_device(old_phone)
    await group.wait_for_roster([tablet, old_phone])
    await old_phone.close()
    await group.destroy_device(tablet)
    kill_after_s = group.random.uniform(0.01, 0.3)
    await group.try_remove_member(old_phone, tablet.device_id, kill_after_s=kill_after_s)
    await _try_handover(group, old_phone, None)


async def _create_pair_with_history(group: Group) -> list[Device]:
    devices = await group.create_devices(2, WEEK_S)
    await send_blobs(group, group.random.choice(devices), 10)
    await converge_group(group)
    return devices


async def _try_departures(group: Group, device: Device, remover: Device | None = None) -> bool:
    """Tries each way in a random order, and destroys `device` after the first that succeeds."""
    actors = [None, device, *filter(None, [remover])]
    for actor in group.random.sample(actors, len(actors)):
        if actor is None:
            if await _try_handover(group, device, None):
                return True
        elif await group.try_remove_member(actor, device.device_id):
            await group.destroy_device(device)
            return True
        elif group.state.may_be_removed(group.state.devices[device.name]):
            return True  # The change stays pending.
    return False


async def _try_handover(group: Group, device: Device, successor_id: str | None) -> bool:
    options = ["--to", successor_id] if successor_id else []
    try:
        await device.run_online_command("handover", *options, timeout_s=UNFORCED_TIMEOUT_S)
    except CommandError as error:
        if error.exit_code != 1:
            raise
        return False
    group.record_event(events.HandoverFinished(device.name, successor_id))
    await group.destroy_device(device)
    return True
