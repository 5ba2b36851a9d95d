"""A device's files are private, and nothing fails or stalls without a cause."""

from collections.abc import Iterator

from .. import events
from .state import DeviceState, GroupState


def check_device_files(group: GroupState, event: events.Event) -> Iterator[str]:
    if isinstance(event, events.DirectoryScanned):
        yield from (f"{path} contains plaintext" for path in event.plaintext_paths)
        yield from (f"{path} is accessible to other users" for path in event.shared_paths)


def check_failure(group: GroupState, event: events.Event) -> Iterator[str]:
    match event:
        case events.ProcessFailed():
            yield event.description
        case events.ErrorReported() | events.ChangeFailed() if not find_failure_cause(group, event):
            yield f"{event.device} failed without a cause: {event.message}"


def find_failure_cause(
    group: GroupState, event: events.ErrorReported | events.ChangeFailed
) -> str | None:
    device = group.devices[event.device]
    is_leaving = isinstance(event, events.ChangeFailed) and event.command == "leave"
    if group.is_removed(device) or (group.may_be_removed(device) and not is_leaving):
        return "removal of the device"
    if isinstance(event, events.ErrorReported):
        if device.invalid_input_count > 0:
            return "invalid input"
        if device.has_had_full_disk:
            return "full disk"
        return None if device.has_joined else "end of input before joining"
    if event.is_pending:
        return "kill or timeout"
    if "is not a member" in event.message and _may_have_left_unseen(group, device, event.target_id):
        return "earlier removal of the target"
    is_unforced = any(
        removal.remover is device and removal.target_id == event.target_id and not removal.is_forced
        for removal in group.removals
    )
    if not is_unforced:
        return None
    # Only an unforced removal has a timeout that an outage can exceed.
    return "custody guard" if "--force" in event.message else "kill or timeout"


def _may_have_left_unseen(group: GroupState, device: DeviceState, target_id: str) -> bool:
    """A device does not know an ID that was removed before it joined."""
    is_known = target_id in {*(device.listed_ids or []), *device.former_member_ids}
    return not is_known and (
        target_id in group.removal_times
        or any(r.remover is not device and r.target_id == target_id for r in group.removals)
    )


def check_progress(group: GroupState, event: events.Event) -> Iterator[str]:
    if isinstance(event, events.WaitFinished) and event.is_timeout:
        yield f"timeout after {event.seconds:.0f} s, waiting until {event.condition}"
