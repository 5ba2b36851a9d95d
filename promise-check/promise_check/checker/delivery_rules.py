"""Every sent blob reaches every member, or a loss report that has a permitted cause."""

import math
from collections.abc import Iterator

from .. import events
from .departures import list_departure_losses
from .losses import (
    find_loss_cause,
    list_silent_members,
    may_report_unknown_size,
)
from .rule import describe_blobs
from .state import Blob, DeviceState, GroupState, has_two_holders


def check_durability(group: GroupState, event: events.Event) -> Iterator[str]:
    """`synced` covers every blob that was `sent` before its drain certainly began, history included.

    The drain follows the start of the process, each roster change that it has printed, and its reconnection.
    Only a blob that was sent to neither the device nor its original may still be deferred.
    Unlike completeness, a later replay or repair cannot satisfy this rule.
    """
    if not isinstance(event, events.Synced):
        return
    device = group.devices[event.device]
    overdue_blobs = _list_overdue_blobs(group, device)
    if blobs := [
        blob for blob in overdue_blobs if device.is_owed(blob) or device.lacks_entry(blob)
    ]:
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
        if _may_be_released_during_drain(group, device, blob):
            continue
        holders = {blob.author} | {
            other
            for other in group.devices.values()
            if other is not device and other.was_online_since(blob.submit_time)
        }
        if not has_two_holders(holders):
            yield f"{device.name} is waiting for {blob}, which only its author can hold"


def check_loss(group: GroupState, event: events.Event) -> Iterator[str]:
    """A loss report names only blobs that no member can supply, and follows every member's answer."""
    if not isinstance(event, events.LossReported) or group.devices[event.device].is_replaying():
        return
    if event.sender_id is None:
        if not may_report_unknown_size(group, group.devices[event.device], event.cause):
            yield f"{event.device} reported a loss of unknown size, but cause={event.cause} is impossible"
        return
    yield from list_departure_losses(group, event)
    blobs = group.list_reported_blobs(event)
    lost_blobs = [blob for blob in blobs if find_loss_cause(group, blob)]
    kept_blobs = [blob for blob in blobs if blob not in lost_blobs and blob.seq is not None]
    # After a fork, another branch can have the same numbers, and the device must still get it.
    if kept_blobs and not group.may_have_forked(event.sender_id):
        yield f"{event.device} reported {describe_blobs(kept_blobs)} as lost, which is available"
    elif len(lost_blobs) < len(group.list_blob_seqs(event)):
        yield f"{event.device} reported blobs as lost that it has, or that do not exist: {event}"
    elif blobs:
        for member_id in list_silent_members(group, group.devices[event.device], blobs):
            yield f"{event.device} reported {describe_blobs(blobs)} as lost before {member_id} ran"


def check_deferral(group: GroupState, event: events.Event) -> Iterator[str]:
    """Only history is deferred, `synced` counts it, and it ends in a backfill or a loss report."""
    match event:
        case events.DeferralReported() if not group.devices[event.device].is_replaying():
            device_id, blobs = (
                group.devices[event.device].device_id,
                group.list_reported_blobs(event),
            )
            seqs = [blob.seq for blob in blobs if _is_deferrable(group, blob, device_id)]
            if len(set(group.list_blob_seqs(event)).difference(seqs)) > seqs.count(None):
                yield f"{event.device} deferred blobs that are owed, available or nonexistent: {event}"
        case events.Synced(deferred_count=int(count)):
            device = group.devices[event.device]
            counts = device.deferred_counts[device.session.synced_index if device.session else 0 :]
            # The branches of a fork can each defer a blob under one number.
            has_fork = any(group.may_have_forked(sender) for sender, _ in device.reported_seqs)
            if count not in counts and not (has_fork and count > 0):
                yield f"{device.name} reported deferred={count}, and its inbox has {counts[-1]}"
        case events.GroupFinished():
            for device in group.list_remaining_devices():
                if device.deferred_seqs:
                    yield f"{device.name} still defers {min(device.deferred_seqs)}"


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
        if device.is_missing(blob)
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


def _may_be_released_during_drain(group: GroupState, device: DeviceState, blob: Blob) -> bool:
    """An author releases `blob` once its deletion is `sent`, so only an earlier drain can miss both."""
    start_time = device.session.start_time if device.session else math.inf
    return bool(blob.deletion_requests) and group.was_member_online_since(
        blob.author.original_id, start_time
    )


def _is_deferrable(group: GroupState, blob: Blob, device_id: str) -> bool:
    """History is deferred if nobody has it, or if a device has pruned it and keeps a later blob."""
    is_history = (
        device_id not in blob.recipient_ids
        and blob.submit_time < group.first_listing_times.get(device_id, math.inf)
    )
    author = blob.author
    blocks_later_blob = blob in author.pruned_blobs and any(
        other.submit_time > blob.submit_time for other in author.own_blobs - author.pruned_blobs
    )
    blocks_retained_blob = any(
        other.is_retained and other.submit_time > blob.submit_time for other in author.own_blobs
    ) and any(blob in device.pruned_blobs for device in group.devices.values())
    return is_history and (
        blocks_later_blob or blocks_retained_blob or bool(find_loss_cause(group, blob))
    )


def _list_overdue_blobs(group: GroupState, device: DeviceState) -> list[Blob]:
    if device.session is None:
        return []
    # Each epoch has its own mailbox, whose drain follows the roster change that begins it.
    start_time = max(
        device.session.start_time,
        device.session.drain_start_time,
        group.change_start_times.get((device.original_id, True), -math.inf),
    )
    return [
        blob
        for blob in group.blobs.values()
        if blob.sent_time < start_time and device.is_missing(blob)
    ]
