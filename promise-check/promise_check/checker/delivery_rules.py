"""No sent blob is lost: not by the relay, not by eviction, and not in the end."""

import math
from collections.abc import Iterator

from .. import events
from .rule import describe_blobs
from .state import Blob, DeviceState, GroupState


def check_durability(group: GroupState, event: events.Event) -> Iterator[str]:
    """A device that reports `synced` has every blob that was `sent` before it started.

    Unlike completeness, a later replay or repair cannot satisfy this rule.
    """
    if not isinstance(event, events.Synced):
        return
    if blobs := _list_overdue_blobs(group, group.devices[event.device]):
        yield f"{event.device} reported synced without {describe_blobs(blobs)}"


def check_custody(group: GroupState, event: events.Event) -> Iterator[str]:
    """A sent blob is absent from a drained mailbox only if two other devices can hold it."""
    if not isinstance(event, events.Waiting):
        return
    device = group.devices[event.device]
    for blob in _list_overdue_blobs(group, device):
        # Only a sender's next blob is known to be absent. Later ones may wait for it locally.
        if blob.seq != len(device.received_seqs.get(blob.author.device_id, ())) + 1:
            continue
        holder_ids = {
            other.device_id
            for other in group.devices.values()
            if other is not device and other.was_online_since(blob.submit_time)
        }
        if len(holder_ids) < 2:
            yield f"{device.name} is waiting for {blob}, which only its author can hold"


def check_completeness(group: GroupState, event: events.Event) -> Iterator[str]:
    if isinstance(event, events.GroupFinished):
        for device in group.list_remaining_devices():
            if blobs := list_missing_blobs(group, device):
                yield f"{device.name} never got {describe_blobs(blobs)}"


def list_missing_blobs(group: GroupState, device: DeviceState) -> list[Blob]:
    """Lists the blobs that `device` lacks and must get if the remaining devices stay online."""
    remaining_devices = group.list_remaining_devices()

    def is_promised(blob: Blob) -> bool:
        if blob.author in remaining_devices:
            return blob.seq is not None or blob.sent_time < math.inf
        removal_time = group.removal_times.get(blob.author.device_id, math.inf)
        is_held = any(blob in other.received_blobs for other in remaining_devices)
        if blob.sent_time < removal_time:
            # A later member gets the history only from a device that has it.
            return device.device_id in blob.recipient_ids or is_held
        # A blob that races with its author's removal reaches everyone or no one.
        return removal_time < math.inf and is_held

    return [
        blob
        for blob in group.blobs.values()
        if blob not in device.received_blobs
        and blob not in device.skipped_blobs
        and blob.author.device_id != device.device_id
        and is_promised(blob)
    ]


def _list_overdue_blobs(group: GroupState, device: DeviceState) -> list[Blob]:
    """Lists the blobs that were `sent` to `device` before its process started, and that it lacks."""
    # Another copy of the directory may have acknowledged the cells.
    is_exempt = device.device_id in group.copied_ids or device.device_id in group.removal_times
    if device.session is None or is_exempt:
        return []
    start_time = device.session.start_time
    return [
        blob
        for blob in group.blobs.values()
        if blob not in device.received_blobs
        and device.device_id in blob.recipient_ids
        and blob.sent_time
        < min(start_time, group.removal_times.get(blob.author.device_id, math.inf))
    ]
