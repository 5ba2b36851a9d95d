"""Device directories that are restored from a backup or cloned."""

from ..group import WEEK_S, Group
from ..traffic import send_traffic


async def run_restore(group: Group) -> None:
    """A device is replaced by its own older backup, and sends at once."""
    devices = await group.create_devices(
        group.random.randint(2, 4), group.random.choice([4, WEEK_S])
    )
    original, *peers = group.random.sample(devices, len(devices))
    await send_traffic(group, devices, 2)
    backup_directory = await group.back_up_device(original)
    await group.start_devices([original])
    await send_traffic(group, devices, 4, crash_probability=0.02)
    restored = await group.restore_backup(original, backup_directory)
    await group.start_devices([restored])
    await send_traffic(group, [restored, *peers], 4, crash_probability=0.03)


async def run_clone(group: Group) -> None:
    """Two copies of a device send at the same time, until one is destroyed."""
    devices = await group.create_devices(
        group.random.randint(2, 4), group.random.choice([4, WEEK_S])
    )
    original = group.random.choice(devices)
    await send_traffic(group, devices, 2)
    clone = await group.open_backup(original, await group.back_up_device(original))
    await group.start_devices([original, clone])
    await send_traffic(group, [*devices, clone], 6, crash_probability=0.02)
    destroyed, survivor = group.random.sample([original, clone], 2)
    await group.destroy_device(destroyed)
    # The other copy consumed some of the mailbox. A device polls its peers when it is opened.
    await survivor.close()


async def run_restore_after_additions(group: Group) -> None:
    """A backup knows none of the devices that were added since, one of them by itself."""
    original, peer = await group.create_devices(2, group.random.choice([2, WEEK_S]))
    await send_traffic(group, [original, peer], 1)
    backup_directory = await group.back_up_device(original)
    for adder in (original, peer):
        await group.start_devices([await group.add_device(adder), adder])
        await group.wait_for_roster(group.devices)
        await send_traffic(group, group.devices, 1, crash_probability=0.05)
        await group.start_devices(group.devices)
    await group.stop_devices(group.devices)
    restored = await group.restore_backup(original, backup_directory)
    await group.start_devices([restored])
    await send_traffic(group, [restored], 1)
    if group.random.random() < 0.5:
        await group.destroy_device(restored)


async def run_backup_before_joining(group: Group) -> None:
    """The adder has pruned what the backup lacks, and another member still holds it."""
    # Members find the copy at their next probe, whose interval is at most `release_after` / 4.
    adder, _ = members = await group.create_devices(2, release_after_s=120)
    await send_traffic(group, members, 0.5)
    original = await group.add_device(adder)
    backup_directory = await group.back_up_device(original)
    await group.converge()
    await send_traffic(group, group.devices, 1)
    await group.converge()
    await group.stop_devices(group.devices)
    await adder.prune()
    await group.restore_backup(original, backup_directory)
    await group.start_devices(members)
    await send_traffic(group, [group.random.choice(members)], 0.2)


async def run_backup_without_members(group: Group) -> None:
    """A backup knows no remaining member. It sends, and is found when a member writes to it."""
    # After a removal, the member writes to the backup's mailbox only after `release_after` / 4.
    original, *old_peers = await group.create_devices(group.random.randint(1, 2), release_after_s=4)
    backup_directory = await group.back_up_device(original)
    peer = await group.add_device(group.random.choice(group.devices))
    await group.converge()
    for target in old_peers:
        await group.remove_device(peer, target)
        await group.destroy_device(target)
    await send_traffic(group, [original, peer], 1)
    await group.converge()
    restored = await group.restore_backup(original, backup_directory)
    await group.start_devices([restored])
    await send_traffic(group, [restored], 0.5)
    await group.wait_until_sent(restored)
    await send_traffic(group, [peer], 0.2)


async def run_stale_backup(group: Group) -> None:
    """A backup from before a removal sends with nobody online, and is then destroyed.

    The removal has replaced the link keys and mailboxes that the backup knows.
    """
    release_after_s = group.random.choice([2, WEEK_S])
    original, target, earlier_target, *peers = await group.create_devices(
        group.random.randint(4, 5), release_after_s
    )
    # After an earlier removal, the backup knows mailboxes other than the permanent home mailboxes.
    if group.random.random() < 0.5:
        await group.remove_device(peers[0], earlier_target)
    else:
        peers.append(earlier_target)
    await group.wait_for_roster([original, target, *peers])
    await send_traffic(group, [original, target, *peers], 1)
    await group.converge()
    backup_directory = await group.back_up_device(original)
    await group.start_devices([original])
    await group.remove_device(peers[0], target)
    await group.wait_for_roster([original, *peers])
    await send_traffic(group, [original, *peers], 3, crash_probability=0.05)
    await group.converge()
    await group.sleep_up_to(10)
    await group.stop_devices([original, *peers])
    await group.drain_devices_in_turn([original, *peers])
    await group.stop_devices(group.devices)
    restored = await group.restore_backup(original, backup_directory)
    await group.start_devices([restored])
    await send_traffic(group, [restored], 2)
    await group.destroy_device(restored)
