"""Each inbox has only what was sent, once, in per-sender order and without gaps."""

from collections.abc import Iterator
from dataclasses import replace

from .. import events
from .state import DeviceState, GroupState, InboxEntry


def check_integrity(group: GroupState, event: events.Event) -> Iterator[str]:
    if isinstance(event, events.Received):
        blob = group.find_received_blob(event)
        if blob is None:
            yield f"{event.device} got an entry that its sender did not submit as such: {event}"
        elif blob in group.devices[event.device].own_blobs:
            yield f"{event.device} got its own blob with seq {event.seq}"


def check_exactly_once(group: GroupState, event: events.Event) -> Iterator[str]:
    if isinstance(event, events.Received) and (device := _get_appending_device(group, event)):
        blob = group.find_received_blob(event)
        if blob in device.received_blobs:
            yield f"{device.name} got {blob} twice"


def check_order(group: GroupState, event: events.Event) -> Iterator[str]:
    """Two copies of a sender reuse sequence numbers, and each branch keeps its own order."""
    if not isinstance(event, events.Received):
        return
    device = _get_appending_device(group, event)
    blob = group.find_received_blob(event)
    if device is None or blob is None or device.has_blob(blob):
        return
    is_covered = (event.sender_id, event.seq) in device.covered_seqs
    if event.is_recovered:
        if not is_covered and blob not in device.lost_blobs:
            yield f"{device.name} got {blob} as recovered, and had not reported it as lost"
    elif is_covered and not group.is_copied(blob.author):
        yield f"{device.name} got {blob} after its loss report, and not as recovered"
    elif blob.predecessor is not None:
        if device.is_missing(blob.predecessor):
            yield f"{device.name} got {blob} before {blob.predecessor}"
    elif event.seq > 1 and not _has_seq(device, event.sender_id, event.seq - 1):
        yield f"{device.name} got {blob} before any blob with seq {event.seq - 1}"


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


def _has_seq(device: DeviceState, sender_id: str, seq: int) -> bool:
    is_own = sender_id in device.device_ids and any(blob.seq == seq for blob in device.own_blobs)
    return is_own or (sender_id, seq) in device.covered_seqs


def _get_appending_device(group: GroupState, event: events.Received) -> DeviceState | None:
    """Returns the recipient, unless it is reading old entries again."""
    device = group.devices[event.device]
    return None if device.is_replaying() else device
