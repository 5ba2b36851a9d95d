"""What a sender is told about its blobs is true."""

import math
from collections.abc import Iterator

from .. import events
from .state import STATES, Blob, GroupState

REFUSAL_REASONS = ("mailbox_quota", "relay_full")
QUOTA_SLACK_BYTES = 1 << 20
"""Each replica checks the quota by itself, so requests in flight may exceed it."""


def check_idempotency(group: GroupState, event: events.Event) -> Iterator[str]:
    """A key has one `seq`, across crashes, and a `seq` has one key."""
    if not isinstance(event, events.StateReported) or (
        event.key is None and _may_lack_key(group, event)
    ):
        return
    device = group.devices[event.device]
    blob = group.blobs.get(event.key or "")
    is_new_id = group.is_first_blob_of_copy(device, event)
    if blob is None or blob not in device.own_blobs:
        yield f"{device.name} reported a blob that was never submitted to it: {event}"
    elif blob.seq not in (None, event.seq):
        yield f"{device.name} reported {blob} with seq {event.seq}"
    elif blob.seq is None and event.seq in device.outbox and not is_new_id:
        yield f"{device.name} reused the seq of {device.outbox[event.seq]} for key {blob.key}"


def check_state_order(group: GroupState, event: events.Event) -> Iterator[str]:
    """States are reported once each and never regress, and blobs advance in input order."""
    if not isinstance(event, events.StateReported):
        return
    device = group.devices[event.device]
    blob = group.blobs.get(event.key or "")
    if blob is None or blob.author is not device or device.session is None:
        return
    first_forbidden_index = STATES.index(event.state) + event.is_repeat
    if blob.reported_states.intersection(STATES[first_forbidden_index:]):
        yield f"{blob} was reported {event.state} after {sorted(blob.reported_states)}"
    elif event.is_repeat:
        return
    elif event.state == "queued":
        if device.session.input_indexes.get(blob.key, -1) < device.session.last_queued_index:
            yield f"{blob} was queued after a later input line"
    elif event.state == "sent" and device.session.last_sent_blob is not None:
        later_blob = device.session.last_sent_blob
        if event.seq < (later_blob.seq or 0) and not group.is_copied(device):
            yield f"{blob} was sent after {later_blob}"


def check_quorum(group: GroupState, event: events.Event) -> Iterator[str]:
    """Without a majority, only the acknowledgments of all recipients can make a new blob `sent`."""
    blob = _find_sent_blob(group, event)
    if blob is None or blob.submit_time < group.relay.quorum_loss_time:
        return
    for recipient_id in _list_absent_recipients(group, blob):
        yield f"{blob} was sent while no shard had a majority and {recipient_id} was offline"
    if len(group.devices) == 1:
        yield f"{blob} was sent in a group of one while no shard had a majority"


def check_acknowledgment(group: GroupState, event: events.Event) -> Iterator[str]:
    """`delivered` needs the member to have run since the submission, and a handover since its start."""
    match event:
        case events.StateReported(state="delivered", key=str(key)) if key in group.blobs:
            for recipient_id in _list_absent_recipients(group, group.blobs[key]):
                yield f"{group.blobs[key]} was delivered although {recipient_id} has not run since"
        case events.MembersListed():
            for member_id in event.acknowledging_ids:
                # A copy's new ID can be listed before the copy reports it.
                is_known = bool(group.list_directories(member_id))
                if is_known and not group.was_member_online_since(member_id, -math.inf):
                    yield f"{event.device} counts blobs as delivered to {member_id}, which never ran"
        case events.HandoverFinished():
            device = group.devices[event.device]
            successors = group.list_successors(device, event.successor_id)
            for blob in filter(device.has_blob, group.blobs.values()):
                start_time = max(blob.submit_time, device.handover_start_time)
                if not any(successor.was_online_since(start_time) for successor in successors):
                    yield f"{blob} was handed over although no successor has run since"


def check_quota(group: GroupState, event: events.Event) -> Iterator[str]:
    """Refusals name a member and a reason, and a pair's dormant device gets no more than its quota."""
    if isinstance(event, events.Refused) and event.reason not in REFUSAL_REASONS:
        yield f"invalid reason in {event}"
    # A refusal can name a new device before `add` has printed its ID.
    if isinstance(event, events.GroupFinished):
        for recipient_id in group.refused_ids:
            if not group.list_directories(recipient_id):
                yield f"a refusal named {recipient_id}, which was never a member"
    blob = _find_sent_blob(group, event)
    if blob is None or group.mailbox_quota_bytes is None or len(group.devices) != 2:
        return
    stored_bytes = sum(
        other.size
        for other in blob.author.outbox.values()
        if (other is blob or other.is_sent) and _list_absent_recipients(group, other)
    )
    if stored_bytes > group.mailbox_quota_bytes + QUOTA_SLACK_BYTES:
        yield f"{stored_bytes} bytes are sent to a dormant device, with a quota of {group.mailbox_quota_bytes}"


def _may_lack_key(group: GroupState, event: events.StateReported) -> bool:
    """Returns whether `event` may be that of an erased blob, or of a deletion, which is never `queued`."""
    device, position = group.devices[event.device], (event.sender_id, event.seq)
    blobs = [blob for blob in group.blobs_by_id.values() if blob.position == position]
    return any(blob.deletion_requests for blob in blobs) or (
        event.state != "queued"
        and device.original_id in group.deleting_ids
        and device.own_blobs.isdisjoint(blobs)
    )


def _find_sent_blob(group: GroupState, event: events.Event) -> Blob | None:
    if isinstance(event, events.SendCommandSucceeded):
        return group.blobs[event.key]
    if isinstance(event, events.StateReported) and event.state != "queued":
        return group.blobs.get(event.key or "")
    return None


def _list_absent_recipients(group: GroupState, blob: Blob) -> list[str]:
    return [
        recipient_id
        for recipient_id in sorted(blob.recipient_ids - group.list_targeted_ids())
        if not group.was_member_online_since(recipient_id, blob.submit_time)
    ]
