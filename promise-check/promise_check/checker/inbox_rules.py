"""Each inbox has only what was sent, once, in per-sender order and without gaps."""

from collections.abc import Iterator

from .. import events
from .state import DeviceState, GroupState


def check_integrity(group: GroupState, event: events.Event) -> Iterator[str]:
    if isinstance(event, events.Received):
        if group.find_received_blob(event) is None:
            yield f"{event.device} got an entry that its sender did not submit as such: {event}"
        elif event.sender_id == group.devices[event.device].device_id:
            yield f"{event.device} got its own blob with seq {event.seq}"


def check_exactly_once(group: GroupState, event: events.Event) -> Iterator[str]:
    if isinstance(event, events.Received) and (device := _get_appending_device(group, event)):
        blob = group.find_received_blob(event)
        if blob in device.received_blobs:
            yield f"{device.name} got {blob} twice"


def check_order(group: GroupState, event: events.Event) -> Iterator[str]:
    if not isinstance(event, events.Received):
        return
    device = _get_appending_device(group, event)
    blob = group.find_received_blob(event)
    if device is None or blob is None or blob in device.received_blobs:
        return
    if group.list_skippable_blobs(event):
        return
    seqs = device.received_seqs.get(event.sender_id, set())
    if event.sender_id not in group.copied_ids:
        if event.seq != len(seqs) + 1:
            yield f"{device.name} got {blob} when seq {len(seqs) + 1} was next"
        return
    # Two copies of a sender reuse sequence numbers, and each copy's blobs keep their order.
    earlier_seqs = [seq for seq in blob.author.outbox if seq < event.seq]
    if event.seq > 1 and event.seq - 1 not in seqs:
        yield f"{device.name} got {blob} before any blob with seq {event.seq - 1}"
    elif earlier_seqs:
        predecessor = blob.author.outbox[max(earlier_seqs)]
        if predecessor not in device.received_blobs:
            yield f"{device.name} got {blob} before {predecessor}"


def check_stable_inbox(group: GroupState, event: events.Event) -> Iterator[str]:
    """A process that reads the inbox again sees the same entries under the same cursors."""
    if not isinstance(event, events.Received | events.Synced | events.Waiting):
        return
    device = group.devices[event.device]
    if device.session is not None and device.is_replaying():
        expected_entry = device.inbox[device.session.replay_index]
        if event != expected_entry:
            yield f"{device.name} printed {event} where it had printed {expected_entry}"


def _get_appending_device(group: GroupState, event: events.Received) -> DeviceState | None:
    """Returns the recipient, unless it is reading old entries again."""
    device = group.devices[event.device]
    return None if device.is_replaying() else device
