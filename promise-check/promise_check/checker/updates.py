"""Applies a record to the state of its group."""

import contextlib
import math
from collections import Counter
from dataclasses import replace

from .. import events
from ..history import Record
from .departures import record_departure
from .group_rules import EARLIER_REMOVAL, find_failure_cause
from .losses import (
    find_loss_cause,
    is_intact_holder,
    update_loss_cause,
    update_lost_heads,
)
from .state import (
    Blob,
    DeletionRequest,
    DeviceState,
    GroupState,
    InboxEntry,
    RangeEntry,
    Removal,
    Session,
    get_reported_seqs,
)

HOLDER_EVENTS = (
    events.CopyOpened,
    events.DeviceDestroyed,
    events.Pruned,
    events.RemovalStarted,
    events.RemovalFinished,
)


def apply_record(group: GroupState, record: Record) -> None:
    match event := record.event:
        case events.GroupFinished():
            group.is_finished = True
        case events.QuotaConfigured():
            group.mailbox_quota_bytes = event.mailbox_quota_bytes
        case events.Refused():
            group.refused_ids.add(event.recipient_id)
        case events.DeviceCreated() | events.DeviceLinked() | events.DeviceAdded():
            group.devices.setdefault(event.device, DeviceState(event.device, [event.device_id]))
            group.devices[event.device].has_joined |= isinstance(event, events.DeviceCreated)
            group.devices[event.device].has_heads |= isinstance(event, events.DeviceCreated)
            if not isinstance(event, events.DeviceLinked):
                group.added_ids.add(event.device_id)
                group.join_times.setdefault(event.device_id, record.time)
        case events.DeviceCopied():
            group.devices[event.device] = _copy_device(group.devices[event.source], event.device)
        case events.DeviceEvent():
            device = group.devices[event.device]
            _apply_directory_event(group, device, event, record.time)
            _apply_roster_event(group, device, event, record.time)
            _apply_blob_event(group, device, event, record.time)
    if isinstance(event, HOLDER_EVENTS):
        update_lost_heads(group)
        for blob in group.blobs.values():
            update_loss_cause(group, blob)


def _copy_device(source: DeviceState, name: str) -> DeviceState:
    return DeviceState(
        name,
        list(source.device_ids),
        source.confirmed_id_index,
        is_backup=True,
        has_joined=source.has_joined,
        outbox=dict(source.outbox),
        own_blobs=set(source.own_blobs),
        inbox=list(source.inbox),
        received_blobs=set(source.received_blobs),
        lost_blobs=set(source.lost_blobs),
        deferred_blobs=set(source.deferred_blobs),
        passed_blobs=set(source.passed_blobs),
        pruned_blobs=set(source.pruned_blobs),
        possibly_erased_blobs=set(source.possibly_erased_blobs),
        deleter_ids=dict(source.deleter_ids),
        covered_seqs=set(source.covered_seqs),
        deferred_seqs=set(source.deferred_seqs),
        reported_seqs=set(source.reported_seqs),
        deferred_counts=list(source.deferred_counts),
    )


def _apply_directory_event(
    group: GroupState, device: DeviceState, event: events.DeviceEvent, time: float
) -> None:
    match event:
        case events.CopyOpened():
            device.is_backup = False
            device.copy_open_time = time
            group.copied_ids.add(device.original_id)
        case events.DeviceDestroyed():
            device.is_destroyed = True
        case events.DiskFilled():
            device.has_had_full_disk = True
        case events.Pruned():
            _apply_pruning(group, device)
        case events.CommandStarted():
            device.process_count += 1
            if event.command == "handover":
                device.handover_start_time = time
        case events.SessionStarted():
            device.process_count += 1
            cursors = [None, *(entry.cursor for entry in device.inbox)]
            device.session = Session(time, cursors.index(event.after_cursor), len(device.inbox))
        case events.NetworkUnblocked() if device.session:
            device.session.drain_start_time = time
        case events.CommandFinished() | events.SessionEnded():
            device.process_count -= 1
            device.last_offline_time = time
            if isinstance(event, events.SessionEnded):
                device.session = None
        case events.InvalidInputSubmitted():
            device.invalid_input_count += 1
        case events.ErrorReported():
            device.invalid_input_count = max(0, device.invalid_input_count - 1)
        case events.Synced() | events.Waiting():
            device.has_joined = True


def _apply_pruning(group: GroupState, device: DeviceState) -> None:
    """Marks every blob that each member known to `device` may have acknowledged."""
    member_ids = group.list_certain_member_ids().intersection(device.listed_ids or [])
    device.pruned_blobs.update(
        blob
        for blob in group.blobs.values()
        if (not blob.is_retained or blob.deletion_requests)
        and all(
            group.was_member_online_since(member_id, blob.submit_time)
            for member_id in member_ids - set(device.device_ids)
        )
    )


def _apply_roster_event(
    group: GroupState, device: DeviceState, event: events.DeviceEvent, time: float
) -> None:
    match event:
        case events.CommandStarted(command="add"):
            for other in group.devices.values():
                if other.original_id not in group.added_ids:
                    group.change_start_times.setdefault((other.original_id, True), time)
        case events.RemovalStarted():
            group.change_start_times.setdefault((event.target_id, False), time)
            if not group.is_removed(device):
                group.removals.append(Removal(device, event.target_id, event.is_forced, time))
        case events.RemovalFinished():
            group.successful_removals.add((device.device_id, event.target_id))
            _commit_removal(group, event.target_id, time)
        case events.ChangeFailed() if event.command != "add":
            _apply_failed_removal(group, device, event)
        case events.RemovalReported():
            device.has_reported_removal = True
            if len(device.list_active_ids()) == 1 and group.may_be_removed(device):
                _commit_removal(group, device.device_id, time)
        case events.RestoreReported():
            _apply_device_id(group, device, event.device_id)
        case events.MembersListed():
            _apply_device_id(group, device, event.device_id)
            if device.device_id in event.member_ids:
                device.former_member_ids |= set(device.listed_ids or []) - set(event.member_ids)
            device.listed_ids = event.member_ids
            group.listed_rosters.add(frozenset(event.member_ids))
            for member_id in set(event.member_ids) - set(device.device_ids):
                group.first_listing_times.setdefault(member_id, time)
            for member_id in device.former_member_ids & group.list_targeted_ids():
                _commit_removal(group, member_id, time)
        case events.RosterChanged():
            change = (event.member_id, event.is_addition)
            device.roster_changes.append(change)
            if event.member_id not in device.device_ids:
                group.first_listing_times.setdefault(event.member_id, time)
            # A copy can leave under an ID that no command has named.
            if (session := device.session) and not group.may_have_forked(event.member_id):
                start_time = group.change_start_times.get(change, -math.inf)
                session.drain_start_time = max(session.drain_start_time, start_time)
        case events.Synced():
            device.confirmed_id_index = len(device.device_ids) - 1
            device.has_heads = True
            group.added_ids.add(device.device_id)
        case events.HandoverFinished():
            record_departure(group, device, is_handover=True)
            successors = frozenset(group.list_successors(device, event.successor_id))
            for blob in filter(device.has_blob, group.blobs.values()):
                if is_intact_holder(group, device, blob):
                    blob.custodian_sets.append(successors)


def _apply_device_id(group: GroupState, device: DeviceState, device_id: str | None) -> None:
    if device_id is None or device_id in device.device_ids:
        return
    # `leave` syncs first, so a copy leaves under its new ID.
    for removal in group.removals:
        if removal.remover is device and removal.target_id == device.device_id:
            removal.target_id = device_id
    device.device_ids.append(device_id)


def _apply_failed_removal(
    group: GroupState, device: DeviceState, event: events.ChangeFailed
) -> None:
    if find_failure_cause(group, event) == EARLIER_REMOVAL:
        device.refused_target_ids.add(event.target_id)
    for removal in group.removals:
        is_attempt = removal.remover is device and removal.target_id == event.target_id
        if is_attempt and not removal.is_pending:
            removal.is_pending = event.is_pending
            if not event.is_pending:
                group.removals.remove(removal)
            return


def _commit_removal(group: GroupState, target_id: str, time: float) -> None:
    """An unforced removal makes its remover the custodian of all that its target could supply."""
    if target_id in group.removal_times:
        return
    removers = {removal.remover for removal in group.removals if removal.target_id == target_id}
    targets = [device for device in group.devices.values() if target_id in device.list_active_ids()]
    attempts = [removal for removal in group.removals if removal.target_id == target_id]
    if attempts and not any(removal.is_forced for removal in attempts):
        for target in targets:
            if target.is_live and not group.is_copied(target):
                record_departure(group, target, is_handover=False)
    if not removers.isdisjoint(targets):
        # It has left, so any other member may be the custodian.
        removers = {device for device in group.devices.values() if not device.is_backup}
    for blob in group.blobs.values():
        for target in targets:
            if target.is_backup or not removers or not is_intact_holder(group, target, blob):
                continue
            if target.has_blob(blob):
                blob.custodian_sets.append(frozenset([target]))
            blob.custodian_sets = [
                custodians - {target} | removers if target in custodians else custodians
                for custodians in blob.custodian_sets
            ]
    group.removal_times[target_id] = time


def _apply_blob_event(
    group: GroupState, device: DeviceState, event: events.DeviceEvent, time: float
) -> None:
    match event:
        case events.Submitted():
            _apply_submission(group, device, event, time)
        case events.StateReported() if event.key in group.blobs:
            _apply_state_report(group, device, group.blobs[event.key], event, time)
        case events.SendCommandSucceeded():
            _mark_sent(group.blobs[event.key], time)
        case events.Synced(deferred_count=int(count)) if session := device.session:
            with contextlib.suppress(ValueError):
                session.synced_index = device.deferred_counts.index(count, session.synced_index)
        case events.DeletionRequested():
            group.deleting_ids.add(device.original_id)
            replacement = group.blobs[event.replacement_key] if event.replacement_key else None
            if replacement is not None:
                replacement.is_retained = True
            for blob_id in event.blob_ids:
                request = DeletionRequest(device, replacement)
                group.blobs_by_id[blob_id].deletion_requests.append(request)
        case events.DeleteCommandSucceeded():
            for blob in (group.blobs_by_id[blob_id] for blob_id in event.blob_ids):
                # The command skips a blob that an unsent deletion has erased already.
                if len(blob.deletion_requests) == 1:
                    blob.deletion_sent_time = time
        case _ if isinstance(event, InboxEntry):
            if not device.is_replaying():
                _append_to_inbox(group, device, event, time)
            if device.session is not None:
                device.session.replay_index += 1


def _apply_submission(
    group: GroupState, device: DeviceState, event: events.Submitted, time: float
) -> None:
    if device.session is not None:
        indexes = device.session.input_indexes
        indexes.setdefault(event.key, len(indexes))
    if event.key in group.blobs:
        return
    recipient_ids = frozenset(group.added_ids - set(group.removal_times) - set(device.device_ids))
    idempotency_key = event.repeated_key or event.key
    blob = Blob(event.key, event.digest, event.size, device, time, recipient_ids, idempotency_key)
    group.blobs[event.key] = blob
    group.blobs_by_digest.setdefault(event.digest, []).append(blob)
    device.own_blobs.add(blob)


def _apply_state_report(
    group: GroupState, device: DeviceState, blob: Blob, event: events.StateReported, time: float
) -> None:
    _assign_seq(group, blob, event)
    _assign_id(group, blob, event)
    if event.state != "queued":
        _mark_sent(blob, time)
    if blob.author is not device:
        return
    blob.reported_states.add(event.state)
    if device.session is not None and not event.is_repeat:
        if event.state == "queued":
            device.session.last_queued_index = device.session.input_indexes.get(blob.key, -1)
        elif event.state == "sent":
            device.session.last_sent_blob = blob


def _mark_sent(blob: Blob | None, time: float) -> None:
    """`sent` covers all earlier blobs, whose own events a kill may have discarded."""
    while blob is not None and blob.sent_time == math.inf:
        blob.sent_time = time
        blob = blob.predecessor


def _append_to_inbox(
    group: GroupState, device: DeviceState, event: InboxEntry, time: float
) -> None:
    device.inbox.append(event)
    match event:
        case events.Received():
            _apply_receipt(group, device, event)
        case events.DeferralReported():
            _apply_deferral(group, device, event)
        case events.LossReported():
            device.deferred_seqs -= _apply_range(device, event)
            _apply_loss(group, device, event)
        case events.ErasureReported():
            _apply_erasure(group, device, event)
        case events.DeletionReported():
            _apply_deletion(group, device, event, time)
    device.deferred_counts.append(len(device.deferred_seqs))


def _apply_receipt(group: GroupState, device: DeviceState, event: events.Received) -> None:
    device.covered_seqs.add((event.sender_id, event.seq))
    device.deferred_seqs.discard((event.sender_id, event.seq))
    blob = group.find_received_blob(event)
    if blob is None:
        return
    device.received_blobs.add(blob)
    device.possibly_erased_blobs.discard(blob)
    blob.sender_id = event.sender_id
    _assign_seq(group, blob, event)
    _assign_id(group, blob, event)
    while event.kind == "blob" and blob is not None and blob not in device.passed_blobs:
        device.passed_blobs.add(blob)
        blob = blob.predecessor


def _apply_deferral(group: GroupState, device: DeviceState, event: events.DeferralReported) -> None:
    """A range omits the numbers that another branch has filled."""
    device.deferred_seqs |= _apply_range(device, event)
    device.deferred_blobs.update(
        blob
        for blob in group.list_reported_blobs(replace(event, first_seq=1))
        if blob.seq is None
        or blob.seq >= event.first_seq
        or (group.is_copied(blob.author) and (event.sender_id, blob.seq) in device.covered_seqs)
    )


def _apply_erasure(group: GroupState, device: DeviceState, event: events.ErasureReported) -> None:
    positions = {(event.sender_id, seq) for seq in get_reported_seqs(event)}
    device.covered_seqs |= positions
    device.deferred_seqs -= positions
    blobs = set(group.list_erasable_blobs(event))
    blob_counts = Counter(blob.position for blob in blobs)
    device.possibly_erased_blobs.update(
        blob for blob in blobs - device.received_blobs if blob_counts[blob.position] > 1
    )
    device.received_blobs |= blobs


def _apply_deletion(
    group: GroupState, device: DeviceState, event: events.DeletionReported, time: float
) -> None:
    device.covered_seqs.add((event.sender_id, event.seq))
    device.deferred_seqs.discard((event.sender_id, event.seq))
    for blob in filter(None, map(group.blobs_by_id.get, event.blob_ids)):
        device.deleter_ids[blob] = event.sender_id
        # A deletion is signed only after its replacement is `sent`, so every member is owed that.
        if len(blob.deletion_requests) == 1:
            _mark_sent(blob.deletion_requests[0].replacement, time)


def _assign_id(
    group: GroupState, blob: Blob, event: events.Received | events.StateReported
) -> None:
    if event.blob_id is not None and event.sender_id is not None and blob.blob_id is None:
        blob.blob_id, blob.position = event.blob_id, (event.sender_id, event.seq)
        group.blobs_by_id[event.blob_id] = blob


def _apply_range(device: DeviceState, event: RangeEntry) -> set[tuple[str, int]]:
    """Returns the sender ID and sequence number of each blob that `event` names."""
    seqs = {(event.sender_id, seq) for seq in get_reported_seqs(event) if event.sender_id}
    device.covered_seqs |= seqs
    device.reported_seqs |= seqs
    return seqs


def _apply_loss(group: GroupState, device: DeviceState, event: events.LossReported) -> None:
    for blob in group.list_reported_blobs(event):
        if device.is_missing(blob) and (cause := find_loss_cause(group, blob)):
            device.lost_blobs.add(blob)
            if blob.is_sent:
                size = "" if event.sender_id else ", of unknown size"
                group.exemption_counts[f"loss by {cause}{size}"] += 1


def _assign_seq(
    group: GroupState, blob: Blob, event: events.Received | events.StateReported
) -> None:
    if blob.seq is not None:
        return
    outbox, seq = blob.author.outbox, event.seq
    if group.is_first_blob_of_copy(blob.author, event):
        outbox.clear()
    blob.seq, blob.predecessor = seq, outbox.get(seq - 1)
    outbox.setdefault(seq, blob)
