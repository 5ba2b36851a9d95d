"""Only an app's request erases a blob, and every member that has the blob is told."""

from collections.abc import Iterator

from .. import events
from .rule import describe_blobs
from .state import Blob, DeviceState, GroupState, get_reported_seqs


def check_erasure(group: GroupState, event: events.Event) -> Iterator[str]:
    """An erased blob was named by an app, and a deletion by the app of its sender."""
    match event:
        case events.ErasureReported():
            seqs = {blob.seq for blob in group.list_erasable_blobs(event)}
            if seqs != set(get_reported_seqs(event)):
                yield f"{event.device} erased a blob that no app has deleted: {event}"
        case events.DeletionReported():
            for blob_id in event.blob_ids:
                blob = group.blobs_by_id.get(blob_id)
                if blob is None or not _is_requested(group, blob, event):
                    yield f"{event.sender_id} did not request this deletion of {blob or blob_id}"


def check_deletion(group: GroupState, event: events.Event) -> Iterator[str]:
    """`synced` covers the sent deletions, all members get the same ones, and their blobs are gone."""
    match event:
        case events.Synced() if session := group.devices[event.device].session:
            device = group.devices[event.device]
            if blobs := [
                blob
                for blob in _list_undeleted_blobs(device)
                if blob.deletion_sent_time < session.start_time
                and not _has_reported_deletion_missing(group, device, blob)
            ]:
                yield f"{device.name} reported synced without the deletion of {describe_blobs(blobs)}"
        case events.Received(blob_id=str(blob_id)):
            yield from _check_bytes_are_gone(group, group.devices[event.device], [blob_id])
        case events.InboxReread():
            yield from _check_bytes_are_gone(group, group.devices[event.device], event.blob_ids)
        case events.GroupFinished():
            for device in group.list_remaining_devices():
                if blobs := list(find_missing_deletions(group, device)):
                    yield f"{device.name} never got the deletion of {describe_blobs(blobs)}"


def find_missing_deletions(group: GroupState, device: DeviceState) -> dict[Blob, str]:
    """Returns the blobs of `device` that only other members have deleted, each with its deleter."""
    return {
        blob: other.deleter_ids[blob]
        for blob in _list_undeleted_blobs(device)
        for other in group.list_remaining_devices()
        if blob in other.deleter_ids
    }


def _list_undeleted_blobs(device: DeviceState) -> set[Blob]:
    return (device.received_blobs | device.own_blobs).difference(device.deleter_ids)


def _has_reported_deletion_missing(group: GroupState, device: DeviceState, blob: Blob) -> bool:
    """A deletion is a record, so a `lost` or `deferred` range of its signer can include it."""
    # Only the first request for `blob` sets its `deletion_sent_time`.
    deleter_id = blob.deletion_requests[0].device.original_id
    return any(
        entry.sender_id is None
        or (
            deleter_id in group.list_original_ids(entry.sender_id)
            and len(group.list_blob_seqs(entry)) < len(get_reported_seqs(entry))
        )
        for entry in device.inbox
        if isinstance(entry, events.LossReported | events.DeferralReported)
    )


def _is_requested(group: GroupState, blob: Blob, event: events.DeletionReported) -> bool:
    """A copy inherits the requests of its source."""
    return any(
        request.device.original_id in group.list_original_ids(event.sender_id)
        and (request.replacement is not None) == event.is_replacement
        for request in blob.deletion_requests
    )


def _check_bytes_are_gone(
    group: GroupState, device: DeviceState, blob_ids: list[str]
) -> Iterator[str]:
    for blob in map(group.blobs_by_id.get, blob_ids):
        if blob in device.deleter_ids:
            yield f"{device.name} returned the bytes of {blob} after its deletion"
