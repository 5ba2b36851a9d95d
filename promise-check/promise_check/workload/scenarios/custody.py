"""Dormant devices, eviction, repair and the quota."""

import asyncio

from ... import events
from ..group import ACKNOWLEDGMENT_DELAY_S, WEEK_S, Group
from ..traffic import replace_blobs, select_blob_ids, send_burst, send_traffic


async def run_eviction(group: Group) -> None:
    """Dormant devices are evicted, wake with nobody online, and are repaired by the last holder."""
    release_after_s = group.random.choice([2, 4])
    dormant_device_count = group.random.randint(1, 2)
    devices = await group.create_devices(
        dormant_device_count + group.random.randint(2, 3), release_after_s
    )
    group.random.shuffle(devices)
    dormant_devices, holders = devices[:dormant_device_count], devices[dormant_device_count:]
    await send_traffic(group, devices, group.random.choice([0, 1]))
    for dormant_device in dormant_devices:
        await group.wait_until_sent(dormant_device)
    await group.stop_devices(dormant_devices)
    await send_traffic(group, holders, 4, crash_probability=0.02)
    await group.start_devices(holders)
    for holder in holders:
        await group.wait_until_sent(holder)
    await group.wait_until_complete(holders)
    await asyncio.sleep(group.random.uniform(0.5, 1.3) * (ACKNOWLEDGMENT_DELAY_S + release_after_s))
    for holder in holders[1:]:
        await group.destroy_device(holder)
    await group.sleep_up_to(4 * release_after_s)
    await group.stop_devices(holders[:1])
    await group.drain_devices_in_turn(dormant_devices)


async def run_single_holder(group: Group) -> None:
    """Only the author holds its blobs, so the relay must keep them long after `release_after`."""
    author, *dormant_devices = await group.create_devices(
        group.random.randint(2, 4), release_after_s=2
    )
    await group.stop_devices(dormant_devices)
    await send_traffic(group, [author], 3)
    await group.wait_until_sent(author)
    await asyncio.sleep(10)
    await group.destroy_device(author)
    await group.start_devices(dormant_devices[:1])
    await group.wait_until_complete(dormant_devices[:1])


async def run_partial_holder(group: Group) -> None:
    """The second holder is killed mid-stream, so the relay must keep the blobs that it lacks."""
    author, holder, dormant_device = await group.create_devices(3, release_after_s=2)
    await group.stop_devices([dormant_device])
    await send_traffic(group, [author], group.random.uniform(1, ACKNOWLEDGMENT_DELAY_S))
    send_burst(group, author, 100)
    await group.sleep_up_to(0.1)
    await group.destroy_device(holder)
    await send_traffic(group, [author], 2)
    await group.wait_until_sent(author)
    await group.sleep_up_to(10)
    await author.kill()
    await group.drain_devices_in_turn([dormant_device])


async def run_alternating_repair(group: Group) -> None:
    """A dormant device is repaired by a holder that is never online at the same time."""
    author, holder, dormant_device = await group.create_devices(3, release_after_s=2)
    await group.stop_devices([dormant_device])
    await send_traffic(group, [author, holder], 3)
    await group.wait_until_sent(author)
    await asyncio.sleep(ACKNOWLEDGMENT_DELAY_S + 4)
    await group.destroy_device(author)
    await holder.close()

    async def is_repaired() -> bool:
        for device in (holder, dormant_device):
            await device.start()
            await group.wait_until_drained(device)
            await device.close()
        return group.is_complete(dormant_device)

    await group.wait_until("the dormant device is repaired in turns", is_repaired)


async def run_dormant_deletions(group: Group) -> None:
    """Blobs are replaced and deleted while a device sleeps. It gets all others, also in a pair."""
    group.has_deletions = True
    dormant_device, *devices = await group.create_devices(
        group.random.randint(2, 4), group.random.choice([2, WEEK_S])
    )
    await send_traffic(group, group.devices, 1)
    await group.stop_devices([dormant_device])
    for _ in range(8):
        await send_traffic(group, devices, 0.5, crash_probability=0.05)
        device = group.random.choice(devices)
        await group.start_devices([device])
        replace_blobs(group, device)
        await group.sleep_up_to(0.05)
        if group.random.random() < 0.5:
            await device.kill()
            await device.delete_blobs_by_command(select_blob_ids(group, device))
    await group.stop_devices(devices)
    await group.drain_devices_in_turn([dormant_device])


async def run_quota_refusal(group: Group) -> None:
    """A pair cannot evict: the sender is refused, and nothing that was sent is dropped."""
    quota_bytes = group.settings.mailbox_quota_bytes
    group.record_event(events.QuotaConfigured(quota_bytes))
    sender, dormant_device = await group.create_devices(2, release_after_s=2)
    await group.stop_devices([dormant_device])
    send_burst(group, sender, 100, size=quota_bytes // 50)
    await group.wait_until(
        "the sender is refused for the dormant device",
        lambda: any(
            refusal.recipient_id == dormant_device.device_id for refusal in sender.refusals
        ),
    )
    await group.sleep_up_to(6)
    if group.random.random() < 0.5:
        await group.destroy_device(sender)


async def run_quota_eviction(group: Group) -> None:
    """With two holders, eviction makes room for twice the quota while the dormant device stays away."""
    dormant_device, sender, *_ = await group.create_devices(group.random.randint(3, 4), WEEK_S)
    await group.stop_devices([dormant_device])
    send_burst(group, sender, 100, size=group.settings.mailbox_quota_bytes // 50)
    await group.wait_until_sent(sender)
    if group.random.random() < 0.5:
        await group.destroy_device(sender)
