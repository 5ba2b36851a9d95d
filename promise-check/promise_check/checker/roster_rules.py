"""All devices see one sequence of rosters, and a removed device is locked out and told."""

import math
from collections.abc import Iterator

from .. import events
from .state import GroupState


def check_roster(group: GroupState, event: events.Event) -> Iterator[str]:
    """No ID returns, changes are reported in one order, and in the end all devices agree."""
    match event:
        case events.GroupFinished():
            yield from list_roster_differences(group)
        case events.MembersListed():
            for member_id in group.devices[event.device].former_member_ids & set(event.member_ids):
                yield f"{event.device} lists {member_id} again"
        case events.RosterChanged():
            change = (event.member_id, event.is_addition)
            earlier_changes = set(group.devices[event.device].roster_changes) - {change}
            for other in group.devices.values():
                if change in other.roster_changes:
                    later_changes = other.roster_changes[other.roster_changes.index(change) :]
                    if swapped_changes := earlier_changes.intersection(later_changes):
                        yield f"{event.device} and {other.name} swap {change} and {swapped_changes}"


def list_roster_differences(group: GroupState) -> Iterator[str]:
    devices = group.list_remaining_devices()
    for device in devices:
        listed_ids = set(device.listed_ids or [])
        if listed_ids != set(devices[0].listed_ids or []):
            yield f"{device.name} and {devices[0].name} list different members"
        for member_id in (group.list_certain_member_ids() | {device.device_id}) - listed_ids:
            yield f"{device.name} does not list the member {member_id}"
        for member_id in listed_ids:
            if member_id in group.removal_times or not group.list_directories(member_id):
                yield f"{device.name} lists {member_id}, which is no member"


def check_removal(group: GroupState, event: events.Event) -> Iterator[str]:
    """After its removal, a device neither syncs, receives, sends nor changes the roster."""
    if isinstance(event, events.GroupFinished):
        yield from _list_ignored_removals(group)
    if not isinstance(event, events.Received | events.Synced | events.RemovalFinished):
        return
    device = group.devices[event.device]
    removal_time = group.removal_times.get(device.device_id, math.inf)
    if isinstance(event, events.Received):
        blob = group.find_received_blob(event)
        if blob and blob.submit_time > removal_time:
            yield f"{device.name} got {blob}, which was submitted after its removal"
    elif isinstance(event, events.Synced):
        if device.session and device.session.start_time > removal_time:
            yield f"{device.name} reported synced after its removal"
    elif event.target_id == device.device_id:
        return  # Leaving again changes nothing.
    elif (event.target_id, device.device_id) in group.successful_removals:
        yield f"{device.name} and {event.target_id} have removed each other"
    elif removal_time < math.inf and all(other.remover is not device for other in group.removals):
        yield f"{device.name} removed {event.target_id} after its own removal"


def _list_ignored_removals(group: GroupState) -> Iterator[str]:
    for blob in group.blobs.values():
        if blob.is_sent and blob.submit_time > group.removal_times.get(
            blob.author.device_id, math.inf
        ):
            yield f"{blob} was submitted after its author's removal, and sent"
    for device in group.devices.values():
        if device.session and group.is_removed(device) and not device.has_reported_removal:
            yield f"{device.name} is running, and has not reported its removal"


def check_false_report(group: GroupState, event: events.Event) -> Iterator[str]:
    if isinstance(event, events.RemovalReported):
        if not group.may_be_removed(group.devices[event.device]):
            yield f"{event.device} reported its removal, but nobody removed it"
    elif isinstance(event, events.RestoreReported | events.MembersListed):
        device = group.devices[event.device]
        has_new_id = event.device_id not in (None, device.device_id)
        if (has_new_id or isinstance(event, events.RestoreReported)) and not group.is_copied(
            device
        ):
            yield f"{event.device} reported a restore, but its directory was never copied"
