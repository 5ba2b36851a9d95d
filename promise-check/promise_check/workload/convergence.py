"""The end of every scenario: the devices stay connected until nothing is missing.

No running device is restarted, and none sends. The only action is the one that the product asks of
the user: a forced removal of a dead member that a device is rightly waiting for, also for deferred
blobs, whose full mailbox cannot be evicted, or whose unfinished upload has reached only some members.
"""

import math
from functools import partial
from typing import Any

from .. import events
from ..checker.deletion_rules import find_missing_deletions
from ..checker.delivery_rules import is_next_blob, list_missing_blobs
from ..checker.losses import find_loss_cause
from ..checker.roster_rules import list_roster_differences
from .device import Device
from .group import Group

MAX_PROMPT_GROUP_SIZE = 8
"""Larger groups delay their acknowledgments for too long to wait for `delivered`."""


async def converge_group(group: Group) -> None:
    await group.start_devices(group.list_live_devices())
    await group.wait_until("the group has converged", partial(_is_converged, group))
    devices = group.list_remaining_devices()
    if len(devices) <= MAX_PROMPT_GROUP_SIZE:
        for device in devices:
            condition = f"{device.name} has delivered its blobs"
            await group.wait_until(condition, partial(_is_delivered, group, device))
    await group.wait_until("the group is still converged", partial(_is_converged, group))
    if group.has_deletions:
        for device in group.list_remaining_devices():
            await device.reread_inbox()


async def _is_converged(group: Group) -> bool:
    statuses = {device: await device.get_status() for device in group.list_live_devices()}
    devices = group.list_remaining_devices()
    for device in devices:
        if dead_id := (
            _find_awaited_dead_member(group, device)
            or _find_full_dead_member(group, statuses[device])
            or _find_dead_member_of_deferral(group, device)
            or _find_dead_member_of_unsent_blobs(group, device)
        ):
            group.record_event(events.SilentMemberAbandoned(device.name, dead_id))
            await group.try_remove_member(device, dead_id, is_forced=True)
            return False
    return (
        not any(list_roster_differences(group.state))
        and all(
            group.state.devices[device.name].has_reported_removal
            for device in statuses
            if device not in devices
        )
        and all(
            isinstance(device.last_drain, events.Synced)
            and not device.unqueued_blobs
            and statuses[device]["outbox"]["queued"] == 0
            and not statuses[device].get("pending_changes")
            and group.is_complete(device)
            and not find_missing_deletions(group.state, group.state.devices[device.name])
            and not group.state.devices[device.name].deferred_seqs
            for device in devices
        )
    )


async def _is_delivered(group: Group, device: Device) -> bool:
    """A dead member never acknowledges."""
    members = (await device.get_status())["members"]
    live_ids = {other.device_id for other in group.list_remaining_devices()} - {device.device_id}
    return all(
        member["queued"] == member["sent"] == 0 for member in members if member["id"] in live_ids
    )


def _find_full_dead_member(group: Group, status: dict[str, Any]) -> str | None:
    """Eviction needs two holders."""
    if len(group.state.list_remaining_devices()) > 1:
        return None
    full_ids = [
        member["id"] for member in status["members"] if member["refusal"] and member["queued"]
    ]
    return _select_dead_member(group, full_ids)


def _find_dead_member_of_deferral(group: Group, device: Device) -> str | None:
    """A deferred blob that nobody can supply is reported as lost once every member has answered."""
    state = group.state.devices[device.name]
    if any(
        state.is_missing(blob) and find_loss_cause(group.state, blob)
        for blob in state.deferred_blobs
    ):
        return _select_dead_member(group, state.listed_ids or [])
    return None


def _find_dead_member_of_unsent_blobs(group: Group, device: Device) -> str | None:
    """No promise covers a blob before `sent`. A peer names it after the removal of its author."""
    state = group.state.devices[device.name]
    blobs = list_missing_blobs(group.state, state)
    if not isinstance(device.last_drain, events.Synced) or any(blob.is_sent for blob in blobs):
        return None
    deletions = find_missing_deletions(group.state, state)
    sender_ids = [blob.sender_id for blob in blobs if blob.sender_id]
    sender_ids += [deletions[blob] for blob in deletions if blob.deletion_sent_time == math.inf]
    return _select_dead_member(group, sender_ids)


def _select_dead_member(group: Group, member_ids: list[str]) -> str | None:
    dead_ids = set(member_ids) - set(group.state.removal_times)
    dead_ids -= {device.device_id for device in group.list_remaining_devices()}
    # An ID that no directory has reported yet belongs to a live copy.
    return min(filter(group.state.list_directories, dead_ids), default=None)


def _find_awaited_dead_member(group: Group, device: Device) -> str | None:
    if not isinstance(device.last_drain, events.Waiting):
        return None
    state, devices = group.state.devices[device.name], group.list_remaining_devices()
    dead_id = _select_dead_member(group, device.last_drain.silent_ids)
    if dead_id is None:
        return None
    for blob in list_missing_blobs(group.state, state):
        if is_next_blob(state, blob) and not find_loss_cause(group.state, blob):
            return None
    lacks_lost_blob = any(
        state.is_missing(blob) and find_loss_cause(group.state, blob)
        for blob in group.state.blobs.values()
    )
    # A new device or a copy waits until some member has told it what exists.
    has_synced_peer = any(isinstance(other.last_drain, events.Synced) for other in devices)
    return dead_id if lacks_lost_blob or not has_synced_peer else None
