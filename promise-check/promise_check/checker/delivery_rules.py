"""Every sent blob reaches every member, or a loss report that has a permitted cause."""

import math
from collections.abc import Iterator

from .. import events
from .departures import list_departure_losses
from .losses import find_loss_cause, is_skippable, is_unrecovered, may_report_unknown_size
from .rule import describe_blobs
from .state import Blob, DeviceState, GroupState, get_lost_seqs, has_two_holders


def check_durability(group: GroupState, event: events.Event) -> Iterator[str]:
    """`synced` covers every blob that was `sent` before its drain certainly began, history included.

    The drain follows the start of the process, and each roster change that the process has printed.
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
    # Another copy of the directory may have acknowledged the cells, and a removal releases them.
    if group.is_copied(device) or group.may_be_removed(device):
        return
    for blob in _list_overdue_blobs(group, device):
        if device.device_id not in blob.recipient_ids or not is_next_blob(device, blob):
            continue
        holders = {blob.author} | {
            other
            for other in group.devices.values()
            if other is not device and other.was_online_since(blob.submit_time)
        }
        if not has_two_holders(holders):
            yield f"{device.name} is waiting for {blob}, which only its author can hold"


def check_loss(group: GroupState, event: events.Event) -> Iterator[str]:
    """A loss report names only blobs that no member can supply."""
    if not isinstance(event, events.LossReported) or group.devices[event.device].is_replaying():
        return
    if event.sender_id is None:
        if not may_report_unknown_size(group, group.devices[event.device]):
            yield f"{event.device} reported a loss of unknown size, although a member has the heads"
        return
    yield from list_departure_losses(group, event)
    blobs = group.list_reported_blobs(event)
    device_id = group.devices[event.device].device_id
    lost_blobs = [
        blob for blob in blobs if find_loss_cause(group, blob) or is_skippable(blob, device_id)
    ]
    kept_blobs = [blob for blob in blobs if blob not in lost_blobs and blob.seq is not None]
    # After a fork, another branch can have the same numbers, and the device must still get it.
    if kept_blobs and not group.may_have_forked(event.sender_id):
        yield f"{event.device} reported {describe_blobs(kept_blobs)} as lost, which is available"
    elif len(lost_blobs) < len(get_lost_seqs(event)):
        yield f"{event.device} reported blobs as lost that it has, or that do not exist: {event}"


def check_completeness(group: GroupState, event: events.Event) -> Iterator[str]:
    if isinstance(event, events.GroupFinished):
        for device in group.list_remaining_devices():
            if blobs := list_missing_blobs(group, device):
                yield f"{device.name} never got {describe_blobs(blobs)}"


def list_missing_blobs(group: GroupState, device: DeviceState) -> list[Blob]:
    """Lists the blobs that `device` lacks, and that were sent or that a remaining device has."""
    remaining_devices = group.list_remaining_devices()
    return [
        blob
        for blob in group.blobs.values()
        if (device.is_missing(blob) or is_unrecovered(group, device, blob))
        and (
            blob.is_sent
            or (blob.seq is not None and any(other.has_blob(blob) for other in remaining_devices))
        )
    ]


def is_next_blob(device: DeviceState, blob: Blob) -> bool:
    """Later blobs of its branch may have arrived, and wait for this one inside the device."""
    return blob.seq == 1 or (
        blob.predecessor is not None and not device.is_missing(blob.predecessor)
    )


def _list_overdue_blobs(group: GroupState, device: DeviceState) -> list[Blob]:
    if device.session is None:
        return []
    # Each epoch has its own mailbox, whose drain follows the roster change that begins it.
    start_time = max(
        device.session.start_time,
        device.session.epoch_start_time,
        group.change_start_times.get((device.original_id, True), -math.inf),
    )
    return [
        blob
        for blob in group.blobs.values()
        if blob.sent_time < start_time and device.is_missing(blob)
    ]
