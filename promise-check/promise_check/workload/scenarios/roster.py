"""Devices that join and leave."""

import asyncio

from ... import events
from ..device import Device
from ..group import WEEK_S, Group
from ..traffic import send_burst, send_traffic


async def run_membership(group: Group) -> None:
    """Devices join and are removed, some of them asleep, while everyone sends."""
    await group.create_devices(group.random.randint(3, 4), group.random.choice([4, WEEK_S]))
    senders = group.list_remaining_devices()
    for _ in range(group.random.randint(2, 5)):
        await send_traffic(group, senders, 2, crash_probability=0.05)
        members = group.list_remaining_devices()
        actor, target = group.random.sample(members, 2)
        await group.start_devices([actor])
        if len(members) > 2 and group.random.random() < 0.5:
            # The target's own roster changes have reached the remover, so they stay valid.
            if not await group.has_roster(actor):
                await group.start_devices(members)
                await group.wait_for_roster([actor])
            await asyncio.gather(
                group.remove_device(actor, target), send_traffic(group, senders, 0.5)
            )
        else:
            await group.wait_until_drained(actor)
            device, _ = await asyncio.gather(
                group.add_device(actor), send_traffic(group, senders, 0.5)
            )
            await group.start_devices([actor, device])
            await group.wait_until_drained(device)
            senders = [*senders, device]
        for sender in senders:
            await sender.get_status()
    await send_traffic(group, senders, 2)


async def run_offline_membership(group: Group) -> None:
    """Devices take turns online, so each acts on a roster and mailboxes that may be outdated.

    Removals may take every holder of the history, but a destruction always leaves the founder.
    """
    release_after_s = group.random.choice([2, WEEK_S])
    founder, *_ = await group.create_devices(group.random.randint(3, 4), release_after_s)

    def is_dispensable(device: Device) -> bool:
        """After an eviction, the founder cannot count on the relay for the blobs that it lacks."""
        return release_after_s == WEEK_S or (device is not founder and group.is_complete(founder))

    await group.stop_devices(group.devices)
    for _ in range(group.random.randint(5, 10)):
        members = group.list_remaining_devices()
        actor, target = group.random.sample(members, 2)
        await group.start_devices([actor])
        if not group.state.devices[actor.name].has_drained:
            # Until a new device has joined, closing it fails its pending sends.
            await group.wait_until_drained(actor)
        await send_traffic(group, [actor], 0.5)
        await group.wait_until_drained(actor)
        choice = group.random.random()
        is_removable = len(members) > 2 and is_dispensable(target)
        if choice < 0.3:
            await group.add_device(actor)
        elif choice < 0.7 and is_removable and await group.has_roster(actor):
            await group.remove_device(actor, target)
        await send_traffic(group, [actor], 0.5)
        await group.wait_until_sent(actor)
        await actor.get_status()
        await group.stop_devices([actor])
    has_other_holder = actor is not founder and founder in group.list_remaining_devices()
    if has_other_holder and is_dispensable(actor) and group.random.random() < 0.5:
        await group.destroy_device(actor)


async def run_holder_replacement(group: Group) -> None:
    """Every device that a sleeper knew is replaced while it sleeps."""
    sleeper, *holders = await group.create_devices(3, group.random.choice([2, WEEK_S]))
    await group.stop_devices([sleeper])
    for _ in range(group.random.randint(2, 4)):
        await send_traffic(group, holders, 2, crash_probability=0.03)
        await group.start_devices(holders)
        retired, adder = holders
        holders = [adder, await group.add_device(adder)]
        await group.start_devices(holders)
        await group.wait_for_roster(holders)
        await group.wait_until_complete(holders)
        await group.remove_device(group.random.choice(holders), retired)
        await group.destroy_device(retired)
        await group.wait_for_roster(holders)
    await send_traffic(group, holders, 1)
    await group.stop_devices(holders)
    await group.drain_devices_in_turn([sleeper])


async def run_changes_over_quota(group: Group) -> None:
    """The roster changes while mailboxes are full, and the new device enables eviction."""
    sender, sleeper, target = await group.create_devices(3, WEEK_S)
    await group.stop_devices([sleeper, target])
    send_burst(group, sender, 75, size=group.settings.mailbox_quota_bytes // 50)
    await group.wait_until("the sender is refused", lambda: bool(sender.refusals))
    holder = await group.add_device(sender, timeout_s=1)
    await group.remove_device(sender, target, timeout_s=1)
    await group.start_devices([holder])
    await send_traffic(group, [sender], 1)
    await group.wait_until_sent(sender)


async def run_lost_adder(group: Group) -> None:
    """The only holder of the history adds a device, sends more blobs, and is destroyed."""
    (adder,) = await group.create_devices(1, WEEK_S)
    await send_traffic(group, [adder], 0.5)
    await group.add_device(adder)
    await send_traffic(group, [adder], 0.5)
    await group.wait_until_sent(adder)
    await group.destroy_device(adder)


async def run_lost_history(group: Group) -> None:
    """A new device waits while both holders of its history are silent, and removes the lost ones.

    It skips the history only if that is both of them. A holder that only slept supplies all of it.
    """
    adder, holder = holders = await group.create_devices(2, WEEK_S)
    await send_traffic(group, [adder], 0.5)
    await group.converge()
    # The short period reveals a skip after a timeout, and the long one a skip that waits for one.
    short_period_s = 2
    release_after_s = group.random.choice([short_period_s, WEEK_S])
    group.record_event(events.ReleaseConfigured(release_after_s))
    device = await group.add_device(adder)
    # Without a second holder, even a full relay may not evict the later blobs.
    await group.stop_devices([holder])
    await send_traffic(group, [adder], 0.5)
    await group.wait_until_sent(adder)
    await adder.kill()
    lost_devices = group.random.sample(holders, group.random.randint(1, 2))
    for target in lost_devices:
        await group.destroy_device(target)
    await group.start_devices([device])
    await group.wait_for_roster([device])
    # Meanwhile a skip violates `order`, and `synced` violates `durability`.
    await asyncio.sleep(10 * short_period_s)
    for target in lost_devices:
        await group.wait_until(
            f"{device.name} is waiting", lambda: isinstance(device.last_drain, events.Waiting)
        )
        await group.remove_device(device, target)
        await group.sleep_up_to(4 * short_period_s)


async def run_removal_by_new_device(group: Group) -> None:
    """A device that a new device added removes a member whose sent blobs nobody has read yet."""
    sleeper, target = await group.create_devices(2, WEEK_S)
    await sleeper.close()
    await send_traffic(group, [target], 0.5)
    await group.wait_until_sent(target)
    await target.close()
    remover = target
    for _ in range(2):
        adder, remover = remover, await group.add_device(remover)
        await group.start_devices([remover])
        await _wait_until_joined(group, remover, adder)
        await group.wait_for_roster([remover])
        await remover.close()
    await group.remove_device(remover, target)


async def run_concurrent_changes(group: Group) -> None:
    """Three members change the roster at once, while a fourth sleeps."""
    devices = await group.create_devices(6, group.random.choice([4, WEEK_S]))
    first, second, adder, sleeper, *targets = group.random.sample(devices, len(devices))
    await send_traffic(group, devices, 1)
    await group.stop_devices([sleeper])
    senders = [device for device in devices if device is not sleeper]
    await asyncio.gather(
        group.remove_device(first, targets[0]),
        group.remove_device(second, targets[1]),
        group.add_device(adder),
        send_traffic(group, senders, 3, crash_probability=0.05),
    )


async def _wait_until_joined(group: Group, device: Device, adder: Device) -> None:
    """Starts the stopped `adder` only if its `add` warned that the change is not sent yet."""
    if "next connects" in adder.last_command_warnings:
        await group.start_devices([adder])
    await group.wait_until_drained(device)
    await adder.close()
