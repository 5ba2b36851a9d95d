"""Seeded blobs, sends and device crashes."""

import asyncio
import random
import signal

from ..markers import PLAINTEXT_MARKER
from .device import Device
from .group import ACKNOWLEDGMENT_DELAY_S, Group

SENDS_PER_S = 15
MARKER_INTERVAL_BYTES = 256


def generate_blob(generator: random.Random, size: int | None = None) -> bytes:
    """Most blobs fit one cell. Some end near a cell boundary, and a few take many cells."""
    if size is None:
        (size_range,) = generator.choices(
            [(48, 700), (700, 1100), (1100, 10_000), (10_000, 150_000)], [75, 17, 7, 1]
        )
        size = generator.randint(*size_range)
    marker = PLAINTEXT_MARKER.encode()
    return b"".join(
        marker + generator.randbytes(MARKER_INTERVAL_BYTES - len(marker))
        for _ in range(0, size, MARKER_INTERVAL_BYTES)
    )[:size]


def send_burst(group: Group, device: Device, blob_count: int, size: int | None = None) -> None:
    for _ in range(blob_count):
        device.send_blob(generate_blob(group.random, size))


async def send_blobs(group: Group, device: Device, blob_count: int) -> None:
    """Starts `device` unless it is running, and waits until the blobs are sent."""
    await group.start_devices([device])
    send_burst(group, device, blob_count, size=200)
    await group.wait_until_sent(device)


def select_blob_ids(group: Group, device: Device) -> list[str]:
    """Selects blobs of any sender that `device` has reported. Few are deleted a second time."""
    blob_ids = [
        blob_id
        for blob_id in dict.fromkeys(device.blob_ids)
        if not group.state.blobs_by_id[blob_id].deletion_requests or group.random.random() < 0.05
    ]
    return group.random.sample(blob_ids, min(len(blob_ids), group.random.choice([1, 3, 20])))


def replace_blobs(group: Group, device: Device) -> None:
    """Sends a replacement, which may be large, and usually ends the wait for further ones."""
    data = generate_blob(group.random, group.random.choice([None, None, 200_000]))
    device.replace_blobs(select_blob_ids(group, device), data)
    if group.random.random() < 0.7:
        device.delete_blobs([])


async def wait_for_eviction(group: Group, holders: list[Device]) -> None:
    """Waits until the running `holders` have had the time to release a dormant device's copies."""
    await group.wait_until_complete(holders)
    await asyncio.sleep(ACKNOWLEDGMENT_DELAY_S + 2 * group.release_after_s)


async def send_traffic(
    group: Group, devices: list[Device], seconds: float, crash_probability: float = 0.0
) -> None:
    """Sends from `devices`. After a send, its device stops or pauses with `crash_probability`."""
    generator = group.random
    recent_sends: dict[Device, tuple[bytes, str]] = {}
    for _ in range(int(seconds * SENDS_PER_S)):
        await asyncio.sleep(generator.expovariate(SENDS_PER_S))
        device = generator.choice(devices)
        if not device.is_running:
            if generator.random() < 0.7:
                continue
            await group.start_devices([device])
        if device in recent_sends and generator.random() < 0.05:
            device.send_blob(*recent_sends[device])
        data = generate_blob(generator)
        recent_sends[device] = (data, device.send_blob(data))
        if generator.random() < crash_probability:
            await _interrupt_device(group, device)


async def _interrupt_device(group: Group, device: Device) -> None:
    send_burst(group, device, group.random.choice([0, 0, 5, 30]))
    await group.sleep_up_to(0.03)
    if group.random.random() < 0.85:
        await group.stop_devices([device])
    else:
        device.send_signal(signal.SIGSTOP)
        await group.sleep_up_to(2)
        device.send_signal(signal.SIGCONT)
