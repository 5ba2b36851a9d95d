"""A device that was safe to wipe, or was removed without force, excuses no loss."""

from collections.abc import Iterator

from .. import events
from .rule import describe_blobs
from .state import Departure, DeviceState, GroupState


def record_departure(group: GroupState, device: DeviceState, is_handover: bool) -> None:
    """A handover needs a new answer, so it cannot rely on a directory that is already destroyed."""
    others = [other for other in group.devices.values() if other is not device]
    device.departure = device.departure or Departure(
        blobs=frozenset((device.received_blobs | device.own_blobs) - device.pruned_blobs),
        member_ids=frozenset(group.list_certain_member_ids()),
        holders=[other for other in others if other.is_live or not is_handover],
    )


def list_departure_losses(group: GroupState, event: events.LossReported) -> Iterator[str]:
    """A member loses a departed device's blob only if a holder that stayed behind has failed."""
    device = group.devices[event.device]
    # A restore loses what the group has seen the device receive.
    if group.is_copied(device):
        return
    for departed in group.devices.values():
        departure = departed.departure
        if departure is None or device.device_id not in departure.member_ids:
            continue
        failed_holders = [holder for holder in departure.holders if _has_failed(group, holder)]
        blobs = [
            blob
            for blob in group.list_reported_blobs(event)
            if blob in departure.blobs
            and blob.is_sent
            and blob.sender_id is not None
            and not group.is_copied(blob.author)
            and not any(holder.was_online_since(blob.submit_time) for holder in failed_holders)
        ]
        if blobs:
            yield f"{device.name} lost {describe_blobs(blobs)} through the departure of {departed.name}"


def _has_failed(group: GroupState, holder: DeviceState) -> bool:
    is_forced_out = any(
        removal.is_forced and removal.target_id in holder.device_ids for removal in group.removals
    )
    has_failed = holder.is_destroyed or is_forced_out or group.is_copied(holder)
    return has_failed and holder.departure is None
