"""What a device directory promises to commands other than `run`, and what its files reveal."""

import signal
import stat
from functools import partial

from ... import events
from ...blindness import SecretScanner
from ...markers import PLAINTEXT_MARKER
from ..convergence import converge_group
from ..device import Device
from ..group import WEEK_S, Group
from ..traffic import generate_blob, send_burst, send_traffic


async def run_one_shot_commands(group: Group) -> None:
    """Only `send` and `recv` run, one at a time, so their exit codes make the promises."""
    devices = await group.create_devices(group.random.randint(2, 3), WEEK_S)
    await group.stop_devices(devices)
    # A third device sleeps. As a holder it would let a full relay evict what `recv` must read.
    active_devices = group.random.sample(devices, 2)
    for round_index in range(10):
        sender, recipient = group.random.sample(active_devices, 2)
        key, data = f"command/{round_index}", generate_blob(group.random)
        await group.wait_until("send succeeds", partial(sender.send_blob_by_command, data, key))
        await group.sleep_up_to(2)
        await group.wait_until("recv succeeds", recipient.receive_by_command)
    await group.destroy_device(sender)


async def run_stopped_process(group: Group) -> None:
    """Ctrl-Z stops a busy `run`, and another command sends and syncs from its directory."""
    device, peer = await group.create_devices(2, WEEK_S)
    for _ in range(4):
        send_burst(group, peer, 100)
        send_burst(group, device, 20)
        await group.sleep_up_to(0.1)
        device.send_signal(signal.SIGTSTP)
        await device.send_blob_by_command(generate_blob(group.random))
        device.send_signal(signal.SIGCONT)
        await send_traffic(group, [device, peer], 2)


async def run_device_files(group: Group) -> None:
    """An encrypted directory never has plaintext, and another has none after `prune`."""
    (plain_device,) = await group.create_devices(1, WEEK_S)
    encrypted_device = group.build_device()
    encrypted_device.storage_key_path = group.directory / "storage.key"
    encrypted_device.storage_key_path.write_text(group.random.randbytes(32).hex())
    await group.add_device(plain_device, encrypted_device)
    await group.start_devices([encrypted_device])
    await group.wait_for_roster(group.devices)
    await send_traffic(group, group.devices, 4, crash_probability=0.05)
    await encrypted_device.kill()
    _scan_directory(group, encrypted_device)
    await converge_group(group)
    # `delivered` can precede the status that ends a new member's initial sync.
    await group.wait_until("no member lacks a blob", partial(_is_acknowledged, plain_device))
    await group.stop_devices([plain_device])
    await plain_device.prune()
    _scan_directory(group, plain_device)


async def _is_acknowledged(device: Device) -> bool:
    members = (await device.get_status())["members"]
    return not any(member["unacknowledged"] for member in members)


def _scan_directory(group: Group, device: Device) -> None:
    scanner = SecretScanner({PLAINTEXT_MARKER.encode(): "plaintext"})
    plaintext_paths = [violation.location for violation in scanner.scan_files(device.directory)]
    shared_paths = [
        str(path)
        for path in (device.directory, *device.directory.iterdir())
        if path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO)
    ]
    group.record_event(events.DirectoryScanned(device.name, plaintext_paths, shared_paths))
