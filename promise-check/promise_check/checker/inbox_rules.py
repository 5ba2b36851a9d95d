"""Each inbox has only what was sent, once, in per-sender order and without gaps."""

from collections.abc import Iterator
from dataclasses import replace

from .. import events
from .state import Blob, DeviceState, GroupState, InboxEntry, RangeEntry, get_reported_seqs


def check_integrity(group: GroupState, event: events.Event) -> Iterator[str]:
    if isinstance(event, events.Received):
        blob = group.find_received_blob(event)
        if blob is None:
            yield f"{event.device} got an entry that its sender did not submit as such: {event}"
        elif blob in group.devices[event.device].own_blobs:
            yield f"{event.device} got its own blob with seq {event.seq}"
        elif blob.blob_id not in (None, event.blob_id) and not group.list_repetitions(blob):
            yield f"{event.device} got {blob} with id={event.blob_id}, expected {blob.blob_id}"


def check_exactly_once(group: GroupState, event: events.Event) -> Iterator[str]:
    """A key and its bytes arrive once, and from further copies of their sender as `duplicate`."""
    if not isinstance(event, events.Received):
        return
    device, blob = _get_appending_device(group, event), group.find_received_blob(event)
    if device is None or blob is None:
        return
    repetitions = group.list_repetitions(blob)
    if blob in device.received_blobs and blob not in device.possibly_erased_blobs:
        yield f"{device.name} got {blob} twice"
    elif event.may_be_duplicate:
        yield f"{device.name} got {blob} with may_be_duplicate, which needs a directory of 0.1.0"
    elif event.kind == "duplicate" and not any(map(device.has_blob, repetitions)):
        yield f"{device.name} got {blob} as a duplicate, and has no blob with its key and bytes"
    elif event.kind != "duplicate" and not device.received_blobs.isdisjoint(repetitions):
        yield f"{device.name} got the key and bytes of {blob} twice"


def check_order(group: GroupState, event: events.Event) -> Iterator[str]:
    """Two copies of a sender reuse sequence numbers, and each branch keeps its own order."""
    if not isinstance(event, InboxEntry) or not (device := _get_appending_device(group, event)):
        return
    if isinstance(event, RangeEntry):
        yield from _check_range_order(group, device, event)
    elif isinstance(event, events.DeletionReported):
        return  # A deletion that its holder has pruned arrives outside its stream.
    elif (blob := group.find_received_blob(event)) and not device.has_blob(blob):
        if event.kind != "blob" and _may_be_backfill(group, device, blob, event):
            return
        if event.kind == "backfill":
            yield f"{device.name} got {blob} as a backfill, and had neither deferred nor lost it"
        else:
            yield from _check_blob_order(group, device, blob, event)


def check_stable_inbox(group: GroupState, event: events.Event) -> Iterator[str]:
    """A process that reads the inbox again sees the same entries under the same cursors."""
    if not isinstance(event, InboxEntry | events.Synced | events.Waiting):
        return
    device = group.devices[event.device]
    if device.session is not None and device.is_replaying():
        expected_entry = device.inbox[device.session.replay_index]
        # A copy inherits the entries of its source.
        if event != replace(expected_entry, device=device.name):
            yield f"{device.name} printed {event} where it had printed {expected_entry}"


def _check_range_order(group: GroupState, device: DeviceState, event: RangeEntry) -> Iterator[str]:
    sender_id, seqs = event.sender_id, get_reported_seqs(event)
    if sender_id is None or group.may_have_forked(sender_id):
        return
    repeated_seqs = device.covered_seqs & {(sender_id, seq) for seq in seqs}
    if isinstance(event, events.LossReported):
        repeated_seqs -= device.deferred_seqs
    elif isinstance(event, events.ErasureReported):
        repeated_seqs -= device.reported_seqs
    repeated_seqs -= {
        (entry.sender_id, entry.seq)
        for entry in device.inbox
        if isinstance(entry, events.DeletionReported)
    }
    if repeated_seqs or not seqs:
        yield f"{device.name} reported a range that is empty or repeats an entry: {event}"
    elif seqs[0] > 1 and not _has_seq(device, sender_id, seqs[0] - 1):
        yield f"{device.name} reported {event} before any blob with seq {seqs[0] - 1}"


def _check_blob_order(
    group: GroupState, device: DeviceState, blob: Blob, event: events.Received
) -> Iterator[str]:
    position = (event.sender_id, event.seq)
    is_covered = position in device.covered_seqs and not group.is_copied(blob.author)
    if is_covered or position in device.deferred_seqs:
        yield f"{device.name} got {blob} after it had deferred or lost it, and not as a backfill"
    elif blob in device.passed_blobs:
        yield f"{device.name} got {blob} after a later blob of its branch"
    elif blob.predecessor is not None:
        if device.lacks_entry(blob.predecessor):
            yield f"{device.name} got {blob} before {blob.predecessor}"
    elif event.seq > 1 and not _has_seq(device, event.sender_id, event.seq - 1):
        yield f"{device.name} got {blob} before any blob with seq {event.seq - 1}"


def _may_be_backfill(
    group: GroupState, device: DeviceState, blob: Blob, event: events.Received
) -> bool:
    """A range omits the numbers that another branch has filled, and a report without a size follows."""
    position = (event.sender_id, event.seq)
    if position in device.reported_seqs or blob in device.lost_blobs:
        return True
    return (
        position in device.covered_seqs
        and group.is_copied(blob.author)
        and any(entry.sender_id is None for entry in device.inbox)
    )


def _has_seq(device: DeviceState, sender_id: str, seq: int) -> bool:
    is_own = sender_id in device.device_ids and any(blob.seq == seq for blob in device.own_blobs)
    return is_own or (sender_id, seq) in device.covered_seqs


def _get_appending_device(group: GroupState, event: InboxEntry) -> DeviceState | None:
    """Returns the recipient, unless it is reading old entries again."""
    device = group.devices[event.device]
    return None if device.is_replaying() else device
