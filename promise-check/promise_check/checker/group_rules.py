"""Members agree on the roster, outsiders get no blob, and nothing fails without a cause."""

from collections.abc import Iterator

from .. import events
from .state import GroupState


def check_removal(group: GroupState, event: events.Event) -> Iterator[str]:
    if isinstance(event, events.Received):
        blob = group.find_received_blob(event)
        if blob and group.devices[event.device].device_id in blob.excluded_ids:
            yield f"{event.device} got {blob}, whose author knew of its removal"


def check_roster(group: GroupState, event: events.Event) -> Iterator[str]:
    if isinstance(event, events.GroupFinished):
        expected_ids = sorted(group.list_member_ids())
        for device in group.list_remaining_devices():
            if sorted(device.listed_ids or []) != expected_ids:
                yield f"{device.name} lists the members {device.listed_ids}, not {expected_ids}"


def check_false_report(group: GroupState, event: events.Event) -> Iterator[str]:
    if not isinstance(event, events.RestoreReported | events.RemovalReported):
        return
    device_id = group.devices[event.device].device_id
    if isinstance(event, events.RestoreReported) and device_id not in group.copied_ids:
        yield f"{event.device} reported a restore, but its directory was never copied"
    if isinstance(event, events.RemovalReported) and device_id not in group.removal_times:
        yield f"{event.device} reported its removal, but nobody removed it"


def check_device_files(group: GroupState, event: events.Event) -> Iterator[str]:
    if isinstance(event, events.DirectoryScanned):
        yield from (f"{path} contains plaintext" for path in event.plaintext_paths)
        yield from (f"{path} is accessible to other users" for path in event.shared_paths)


def check_failure(group: GroupState, event: events.Event) -> Iterator[str]:
    if isinstance(event, events.ProcessFailed):
        yield event.description
    elif isinstance(event, events.ErrorReported):
        device = group.devices[event.device]
        if not (
            device.invalid_input_count > 0
            or device.has_had_full_disk
            or device.device_id in group.removal_times
        ):
            yield f"{device.name} reported an error for key {event.key}: {event.message}"


def check_progress(group: GroupState, event: events.Event) -> Iterator[str]:
    if isinstance(event, events.WaitFinished) and event.is_timeout:
        yield f"timeout after {event.seconds:.0f} s, waiting until {event.condition}"
