"""What a group's history has established so far."""

import math
from dataclasses import dataclass, field

from .. import events
from ..history import Record

STATES = ("queued", "sent", "delivered")


@dataclass(eq=False)
class Blob:
    key: str
    digest: str
    size: int
    author: "DeviceState"
    submit_time: float
    recipient_ids: frozenset[str]
    """Members that the author certainly knew. It may have known more."""
    excluded_ids: frozenset[str]
    """Devices that the author certainly knew to be removed."""
    seq: int | None = None
    sent_time: float = math.inf
    """When the author first showed that this blob or a later one is `sent`."""
    reported_states: set[str] = field(default_factory=set)

    def __str__(self) -> str:
        return f"blob {self.key} (seq {self.seq} of {self.author.name})"


@dataclass
class Session:
    start_time: float
    replay_index: int
    """The index in `DeviceState.inbox` of the next entry that this process must print."""
    input_indexes: dict[str, int] = field(default_factory=dict)
    last_queued_index: int = -1
    last_sent_seq: int = 0


@dataclass(eq=False)
class DeviceState:
    name: str
    device_id: str
    known_ids: set[str]
    known_removed_ids: set[str] = field(default_factory=set)
    listed_ids: list[str] | None = None
    session: Session | None = None
    process_count: int = 0
    last_offline_time: float = -math.inf
    is_destroyed: bool = False
    has_drained: bool = False
    has_had_full_disk: bool = False
    invalid_input_count: int = 0
    """Invalid lines that have not had their `error` yet."""
    outbox: dict[int, Blob] = field(default_factory=dict)
    sent_seq: int = 0
    inbox: list[events.Received] = field(default_factory=list)
    received_blobs: set[Blob] = field(default_factory=set)
    skipped_blobs: set[Blob] = field(default_factory=set)
    received_seqs: dict[str, set[int]] = field(default_factory=dict)
    """By sender ID. Includes those of `skipped_blobs`."""

    def was_online_since(self, start_time: float) -> bool:
        return self.process_count > 0 or self.last_offline_time > start_time

    def is_replaying(self) -> bool:
        return self.session is not None and self.session.replay_index < len(self.inbox)


@dataclass
class RelayState:
    quorum_loss_time: float = math.inf
    """The start of the current outage."""


@dataclass
class GroupState:
    relay: RelayState = field(default_factory=RelayState)
    devices: dict[str, DeviceState] = field(default_factory=dict)
    blobs: dict[str, Blob] = field(default_factory=dict)
    blobs_by_content: dict[tuple[str, str], list[Blob]] = field(default_factory=dict)
    removal_times: dict[str, float] = field(default_factory=dict)
    copied_ids: set[str] = field(default_factory=set)
    refused_ids: set[str] = field(default_factory=set)
    mailbox_quota_bytes: int | None = None
    release_after_s: float = math.inf
    is_finished: bool = False

    def list_remaining_devices(self) -> list[DeviceState]:
        return [
            device
            for device in self.devices.values()
            if not device.is_destroyed and device.device_id not in self.removal_times
        ]

    def list_member_ids(self) -> set[str]:
        return {device.device_id for device in self.devices.values()} - set(self.removal_times)

    def list_directories(self, device_id: str) -> list[DeviceState]:
        return [device for device in self.devices.values() if device.device_id == device_id]

    def find_received_blob(self, event: events.Received) -> Blob | None:
        """Matches by sender and content. Only `seq` tells equal contents apart."""
        candidates = self.blobs_by_content.get((event.sender_id, event.digest), [])
        exact = [blob for blob in candidates if blob.seq == event.seq]
        unnumbered = [blob for blob in candidates if blob.seq is None]
        return next(iter(exact + unnumbered), None)

    def find_reported_blob(self, event: events.StateReported) -> Blob | None:
        if event.key is None:
            return self.devices[event.device].outbox.get(event.seq)
        return self.blobs.get(event.key)

    def list_skippable_blobs(self, event: events.Received) -> list[Blob]:
        """Lists the blobs that `event` skips, if all of them are history that it may give up on."""
        device = self.devices[event.device]
        seqs = device.received_seqs.get(event.sender_id, set())
        if event.seq == 1 or event.seq - 1 in seqs:
            return []
        skipped_seqs = set(range(1, event.seq)) - seqs
        blobs = [
            blob
            for blob in self.blobs.values()
            if blob.author.device_id == event.sender_id and blob.seq in skipped_seqs
        ]
        is_skippable = {blob.seq for blob in blobs} == skipped_seqs and all(
            self._is_unreachable_history(device, blob) for blob in blobs
        )
        return blobs if is_skippable else []

    def apply_record(self, record: Record) -> None:
        match event := record.event:
            case events.GroupFinished():
                self.is_finished = True
            case events.QuotaConfigured():
                self.mailbox_quota_bytes = event.mailbox_quota_bytes
            case events.ReleaseConfigured():
                self.release_after_s = event.release_after_s
            case events.Refused():
                self.refused_ids.add(event.recipient_id)
            case events.DeviceCreated():
                self._insert_device(event.device, event.device_id, {event.device_id})
            case events.DeviceAdded():
                adder = self.devices[event.adder]
                adder.known_ids.add(event.device_id)
                self._insert_device(event.device, event.device_id, set(adder.known_ids))
            case events.DeviceCopied():
                device_id = self.devices[event.source].device_id
                self.copied_ids.add(device_id)
                self._insert_device(event.device, device_id, {device_id})
            case events.DeviceEvent():
                self._apply_device_event(self.devices[event.device], event, record.time)

    def _is_unreachable_history(self, device: DeviceState, blob: Blob) -> bool:
        return device.device_id not in blob.recipient_ids and all(
            other.device_id in self.removal_times
            for other in self.devices.values()
            if other is blob.author or blob in other.received_blobs
        )

    def _insert_device(self, name: str, device_id: str, known_ids: set[str]) -> None:
        self.devices[name] = DeviceState(name, device_id, known_ids)

    def _apply_device_event(
        self, device: DeviceState, event: events.DeviceEvent, time: float
    ) -> None:
        match event:
            case events.DeviceDestroyed():
                device.is_destroyed = True
            case events.DiskFilled():
                device.has_had_full_disk = True
            case events.RemovalStarted():
                self.removal_times.setdefault(event.target_id, time)
            case events.RemovalFinished():
                device.known_removed_ids.add(event.target_id)
            case events.MembersListed():
                device.listed_ids = event.member_ids
                device.known_removed_ids |= device.known_ids - set(event.member_ids)
                device.known_ids |= set(event.member_ids)
            case events.CommandStarted():
                device.process_count += 1
            case events.SessionStarted():
                device.process_count += 1
                cursors = [None, *(entry.cursor for entry in device.inbox)]
                device.session = Session(time, cursors.index(event.after_cursor))
            case events.CommandFinished() | events.SessionEnded():
                device.process_count -= 1
                device.last_offline_time = time
                if isinstance(event, events.SessionEnded):
                    device.session = None
            case events.Submitted():
                self._apply_submission(device, event, time)
            case events.InvalidInputSubmitted():
                device.invalid_input_count += 1
            case events.ErrorReported():
                device.invalid_input_count = max(0, device.invalid_input_count - 1)
            case events.StateReported():
                self._apply_state_report(device, event, time)
            case events.SendCommandSucceeded():
                blob = self.blobs[event.key]
                blob.sent_time = min(blob.sent_time, time)
            case events.Received():
                self._apply_reception(device, event)
            case events.Synced() | events.Waiting():
                device.has_drained = True

    def _apply_submission(self, device: DeviceState, event: events.Submitted, time: float) -> None:
        if device.session is not None:
            indexes = device.session.input_indexes
            indexes.setdefault(event.key, len(indexes))
        if event.key in self.blobs:
            return
        excluded_ids = frozenset(device.known_removed_ids)
        recipient_ids = frozenset(device.known_ids - excluded_ids - {device.device_id})
        blob = Blob(event.key, event.digest, event.size, device, time, recipient_ids, excluded_ids)
        self.blobs[event.key] = blob
        self.blobs_by_content.setdefault((device.device_id, event.digest), []).append(blob)

    def _apply_state_report(
        self, device: DeviceState, event: events.StateReported, time: float
    ) -> None:
        blob = self.find_reported_blob(event)
        if blob is None:
            return
        if event.state != "queued":
            blob.sent_time = min(blob.sent_time, time)
        if blob.author is not device:
            return
        blob.reported_states.add(event.state)
        _assign_seq(blob, event.seq)
        if event.state != "queued":
            # `sent` covers all earlier blobs, whose own events a kill may have discarded.
            for seq in range(device.sent_seq + 1, event.seq):
                if earlier := device.outbox.get(seq):
                    earlier.sent_time = min(earlier.sent_time, time)
            device.sent_seq = max(device.sent_seq, event.seq)
        if device.session is not None and not event.is_repeat:
            if event.state == "queued":
                device.session.last_queued_index = device.session.input_indexes.get(blob.key, -1)
            elif event.state == "sent":
                device.session.last_sent_seq = event.seq

    def _apply_reception(self, device: DeviceState, event: events.Received) -> None:
        if not device.is_replaying():
            device.inbox.append(event)
            skipped_blobs = self.list_skippable_blobs(event)
            device.skipped_blobs.update(skipped_blobs)
            seqs = device.received_seqs.setdefault(event.sender_id, set())
            seqs.update(range(1 if skipped_blobs else event.seq, event.seq + 1))
            if blob := self.find_received_blob(event):
                device.received_blobs.add(blob)
                _assign_seq(blob, event.seq)
        if device.session is not None:
            device.session.replay_index += 1


def _assign_seq(blob: Blob, seq: int) -> None:
    if blob.seq is None:
        blob.seq = seq
        blob.author.outbox.setdefault(seq, blob)
