"""A device's files are private, and nothing fails or stalls without a cause."""

import math
from collections.abc import Iterator

from .. import events
from .state import DeviceState, GroupState

EARLIER_REMOVAL = "earlier removal of the target"


def check_device_files(group: GroupState, event: events.Event) -> Iterator[str]:
    if isinstance(event, events.DirectoryScanned):
        yield from (f"{path} contains plaintext" for path in event.plaintext_paths)
        yield from (f"{path} is accessible to other users" for path in event.shared_paths)


def check_failure(group: GroupState, event: events.Event) -> Iterator[str]:
    match event:
        case events.ProcessFailed():
            yield event.description
        case events.GroupFinished():
            yield from _list_false_refusals(group)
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
        return EARLIER_REMOVAL
    is_unforced = any(
        removal.remover is device and removal.target_id == event.target_id and not removal.is_forced
        for removal in group.removals
    )
    if not is_unforced:
        return None
    # Only an unforced removal has a timeout that an outage can exceed.
    return "custody guard" if "--force" in event.message else "kill or timeout"


def _may_have_left_unseen(group: GroupState, device: DeviceState, target_id: str) -> bool:
    """A device does not know an ID that was removed before it joined.

    A pending removal can commit without an event, so `_list_false_refusals` checks its outcome.
    """
    join_time = group.join_times.get(device.original_id, math.inf)
    has_earlier_removal = group.removal_times.get(target_id, math.inf) < join_time or any(
        removal.remover is not device
        and removal.target_id == target_id
        and removal.start_time < join_time
        and (removal.is_pending or target_id in group.removal_times)
        for removal in group.removals
    )
    return has_earlier_removal and not _has_shared_roster(group, device, target_id)


def _has_shared_roster(group: GroupState, device: DeviceState, target_id: str) -> bool:
    return any({device.original_id, target_id} <= roster for roster in group.listed_rosters)


def _list_false_refusals(group: GroupState) -> Iterator[str]:
    """Lists each `is not a member` whose target was not removed, or only after the remover joined."""
    member_ids = {
        member_id
        for device in group.list_remaining_devices()
        for member_id in device.listed_ids or []
    }
    for device in group.devices.values():
        for target_id in sorted(device.refused_target_ids):
            if target_id in member_ids or _has_shared_roster(group, device, target_id):
                yield f"{device.name} failed to remove {target_id} as a non-member, but it was a member"


def check_progress(group: GroupState, event: events.Event) -> Iterator[str]:
    if isinstance(event, events.WaitFinished) and event.is_timeout:
        yield f"timeout after {event.seconds:.0f} s, waiting until {event.condition}"
