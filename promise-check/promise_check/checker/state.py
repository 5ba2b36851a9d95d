"""What a group's history has established so far. `updates` advances it."""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import combinations

from .. import events

STATES = ("queued", "sent", "delivered")

RangeEntry = events.DeferralReported | events.LossReported | events.ErasureReported
InboxEntry = events.Received | events.DeletionReported | RangeEntry


@dataclass(eq=False)
class Blob:
    key: str
    digest: str
    size: int
    author: "DeviceState"
    submit_time: float
    recipient_ids: frozenset[str]
    """Certainly members when the upload began, whether or not the author knew them."""
    idempotency_key: str
    """Several copies of a directory can each submit a blob under it."""
    sender_id: str | None = None
    """Unknown until it is received, if the author may have changed its ID."""
    seq: int | None = None
    predecessor: "Blob | None" = None
    """The previous blob of its branch."""
    sent_time: float = math.inf
    """When its author first showed that this blob or a later one is `sent`."""
    reported_states: set[str] = field(default_factory=set)
    custodian_sets: list[frozenset["DeviceState"]] = field(default_factory=list)
    """A successful command has promised that one directory of each set holds it."""
    loss_cause: str | None = None
    """Why, at some time, no member could supply it even if it was sent."""
    has_lost_holders: bool = False
    """Whether, at some time, no member was known to hold it."""
    is_retained: bool = False
    blob_id: str | None = None
    position: tuple[str, int] | None = None
    """The sender ID and `seq` that were reported with `blob_id`."""
    deletion_requests: list["DeletionRequest"] = field(default_factory=list)
    deletion_sent_time: float = math.inf

    @property
    def is_sent(self) -> bool:
        return self.sent_time < math.inf

    def __str__(self) -> str:
        return f"blob {self.key} (seq {self.seq} of {self.author.name})"


@dataclass
class DeletionRequest:
    device: "DeviceState"
    replacement: Blob | None


@dataclass
class Session:
    start_time: float
    replay_index: int
    """The index in `DeviceState.inbox` of the next entry that this process must print."""
    synced_index: int
    """A lower bound for the length of the inbox when the next `synced` was decided."""
    input_indexes: dict[str, int] = field(default_factory=dict)
    last_queued_index: int = -1
    last_sent_blob: Blob | None = None
    drain_start_time: float = -math.inf
    """A lower bound, from the last roster change that this process has printed, or its reconnection."""


@dataclass
class Departure:
    """A device was safe to wipe, or was running when it was removed without force."""

    blobs: frozenset[Blob]
    member_ids: frozenset[str]
    holders: list["DeviceState"]
    """The directories that it may have relied on."""


@dataclass(eq=False)
class DeviceState:
    """One directory."""

    name: str
    device_ids: list[str]
    """Every ID that it has had. The first is the same in all copies of one device."""
    confirmed_id_index: int = 0
    """Until a copy is `synced` under its new ID, a removal of the previous one can stop it."""
    listed_ids: list[str] | None = None
    former_member_ids: set[str] = field(default_factory=set)
    roster_changes: list[tuple[str, bool]] = field(default_factory=list)
    session: Session | None = None
    process_count: int = 0
    last_offline_time: float = -math.inf
    handover_start_time: float = -math.inf
    copy_open_time: float = -math.inf
    """When it was first opened, if it is a copy."""
    refused_target_ids: set[str] = field(default_factory=set)
    """The IDs that it could not remove, supposedly because they were removed before it joined."""
    departure: Departure | None = None
    is_backup: bool = False
    is_destroyed: bool = False
    has_reported_removal: bool = False
    has_joined: bool = False
    has_heads: bool = False
    """Whether it has founded the group or was `synced`, and so knows which blobs exist."""
    has_had_full_disk: bool = False
    invalid_input_count: int = 0
    """Invalid lines that have not had their `error` yet."""
    outbox: dict[int, Blob] = field(default_factory=dict)
    """By `seq`, under its latest ID."""
    own_blobs: set[Blob] = field(default_factory=set)
    inbox: list[InboxEntry] = field(default_factory=list)
    received_blobs: set[Blob] = field(default_factory=set)
    lost_blobs: set[Blob] = field(default_factory=set)
    deferred_blobs: set[Blob] = field(default_factory=set)
    """Includes those that have since arrived or been lost."""
    passed_blobs: set[Blob] = field(default_factory=set)
    """Those of its `blob` entries, and their predecessors."""
    pruned_blobs: set[Blob] = field(default_factory=set)
    """An upper bound."""
    possibly_erased_blobs: set[Blob] = field(default_factory=set)
    """They count as received, but their `erased` entry may be that of another branch."""
    deleter_ids: dict[Blob, str] = field(default_factory=dict)
    """For each blob that a `deletion` entry lists, that entry's sender."""
    covered_seqs: set[tuple[str, int]] = field(default_factory=set)
    """The sender IDs and sequence numbers in its inbox, ranges included."""
    deferred_seqs: set[tuple[str, int]] = field(default_factory=set)
    """Those that still need a backfill or a loss report."""
    reported_seqs: set[tuple[str, int]] = field(default_factory=set)
    """Those that were ever deferred or lost."""
    deferred_counts: list[int] = field(default_factory=lambda: [0])
    """The size of `deferred_seqs` for each length of the inbox."""

    @property
    def device_id(self) -> str:
        return self.device_ids[-1]

    @property
    def original_id(self) -> str:
        return self.device_ids[0]

    @property
    def is_live(self) -> bool:
        return not self.is_destroyed and not self.is_backup

    def list_active_ids(self) -> list[str]:
        return self.device_ids[self.confirmed_id_index :]

    def has_blob(self, blob: Blob) -> bool:
        return blob in self.received_blobs or blob in self.own_blobs

    def is_missing(self, blob: Blob) -> bool:
        return not self.has_blob(blob) and blob not in self.lost_blobs

    def lacks_entry(self, blob: Blob) -> bool:
        return self.is_missing(blob) and blob not in self.deferred_blobs

    def is_owed(self, blob: Blob) -> bool:
        """Returns whether `blob` was certainly sent to this device or its original."""
        return not blob.recipient_ids.isdisjoint(self.device_ids)

    def was_online_since(self, start_time: float) -> bool:
        return self.process_count > 0 or self.last_offline_time > start_time

    def is_replaying(self) -> bool:
        return self.session is not None and self.session.replay_index < len(self.inbox)


@dataclass
class Removal:
    """An attempt that has not been refused."""

    remover: DeviceState
    target_id: str
    is_forced: bool
    start_time: float
    is_pending: bool = False


@dataclass
class RelayState:
    quorum_loss_time: float = math.inf
    """The start of the current outage."""


@dataclass
class GroupState:
    relay: RelayState = field(default_factory=RelayState)
    devices: dict[str, DeviceState] = field(default_factory=dict)
    blobs: dict[str, Blob] = field(default_factory=dict)
    blobs_by_digest: dict[str, list[Blob]] = field(default_factory=dict)
    blobs_by_id: dict[str, Blob] = field(default_factory=dict)
    deleting_ids: set[str] = field(default_factory=set)
    """The `original_id` of each device that has requested a deletion."""
    added_ids: set[str] = field(default_factory=set)
    """Certainly added, and possibly removed since."""
    join_times: dict[str, float] = field(default_factory=dict)
    """When the creation or addition of each ID first returned."""
    first_listing_times: dict[str, float] = field(default_factory=dict)
    """When another device first showed each ID as a member."""
    change_start_times: dict[tuple[str, bool], float] = field(default_factory=dict)
    """By member ID and `is_addition`: the start of the first command that may make that change."""
    listed_rosters: set[frozenset[str]] = field(default_factory=set)
    """Every member list that a device has shown."""
    removals: list[Removal] = field(default_factory=list)
    removal_times: dict[str, float] = field(default_factory=dict)
    """When each ID was first known to be removed."""
    successful_removals: set[tuple[str, str]] = field(default_factory=set)
    """The IDs of the remover and the target."""
    copied_ids: set[str] = field(default_factory=set)
    """The `original_id` of each copy that was opened."""
    may_have_lost_heads: bool = False
    """Whether a forced removal or a copy has ever left no certain member with `has_heads`."""
    refused_ids: set[str] = field(default_factory=set)
    mailbox_quota_bytes: int | None = None
    exemption_counts: Counter[str] = field(default_factory=Counter)
    is_finished: bool = False

    def is_removed(self, device: DeviceState) -> bool:
        return device.has_reported_removal or device.device_id in self.removal_times

    def may_be_removed(self, device: DeviceState) -> bool:
        return not self.list_targeted_ids().isdisjoint(device.list_active_ids())

    def is_copied(self, device: DeviceState) -> bool:
        return device.original_id in self.copied_ids

    def may_have_forked(self, sender_id: str) -> bool:
        return any(map(self.is_copied, self.list_directories(sender_id)))

    def list_remaining_devices(self) -> list[DeviceState]:
        devices = self.devices.values()
        return [device for device in devices if device.is_live and not self.is_removed(device)]

    def list_targeted_ids(self) -> set[str]:
        return {removal.target_id for removal in self.removals} | set(self.removal_times)

    def list_certain_member_ids(self) -> set[str]:
        return self.added_ids - self.list_targeted_ids()

    def list_directories(self, device_id: str) -> list[DeviceState]:
        return [device for device in self.devices.values() if device_id in device.device_ids]

    def list_successors(self, device: DeviceState, successor_id: str | None) -> list[DeviceState]:
        """Lists the directories that a handover of `device` may rely on."""
        if successor_id is not None:
            return self.list_directories(successor_id)
        return [other for other in self.devices.values() if other is not device and other.is_live]

    def was_member_online_since(self, device_id: str, start_time: float) -> bool:
        directories = self.list_directories(device_id)
        return any(directory.was_online_since(start_time) for directory in directories)

    def may_have_sender(self, blob: Blob, sender_id: str) -> bool:
        if blob.sender_id is not None:
            return sender_id == blob.sender_id
        # A peer can print a copy's new ID before the copy does.
        is_new_id = self.is_copied(blob.author) and not self.list_directories(sender_id)
        return sender_id in blob.author.device_ids or is_new_id

    def find_received_blob(self, event: events.Received) -> Blob | None:
        """Matches by sender and content. Only `seq` tells equal contents apart."""
        candidates = [
            blob
            for blob in self.blobs_by_digest.get(event.digest, [])
            if self.may_have_sender(blob, event.sender_id)
        ]
        exact = [blob for blob in candidates if blob.seq == event.seq]
        unnumbered = [blob for blob in candidates if blob.seq is None]
        return next(iter(exact + unnumbered), None)

    def list_repetitions(self, blob: Blob) -> list[Blob]:
        """Lists the other blobs with the same idempotency key and bytes."""
        return [
            other
            for other in self.blobs_by_digest[blob.digest]
            if other is not blob and other.idempotency_key == blob.idempotency_key
        ]

    def is_first_blob_of_copy(
        self, author: DeviceState, event: events.Received | events.StateReported
    ) -> bool:
        """A copy starts at 1 again under its new ID, unless deletions have taken the first numbers."""
        sender_ids = {blob.position[0] for blob in author.outbox.values() if blob.position}
        is_new_id = author.original_id in self.deleting_ids and event.sender_id not in sender_ids
        return self.is_copied(author) and (event.seq == 1 or is_new_id)

    def list_original_ids(self, sender_id: str) -> set[str]:
        """An ID that no directory has reported yet belongs to any copy."""
        original_ids = {device.original_id for device in self.list_directories(sender_id)}
        return original_ids or self.copied_ids

    def may_have_deleted(self, sender_id: str) -> bool:
        return not self.deleting_ids.isdisjoint(self.list_original_ids(sender_id))

    def list_blob_seqs(self, event: RangeEntry) -> list[int]:
        """Lists the numbers of `event` that cannot be those of deletions."""
        seqs = get_reported_seqs(event)
        if event.sender_id is None or not self.may_have_deleted(event.sender_id):
            return list(seqs)
        if self.may_have_forked(event.sender_id):
            return []
        positions = {blob.position for blob in self.blobs.values()}
        return [seq for seq in seqs if (event.sender_id, seq) in positions]

    def list_erasable_blobs(self, event: events.ErasureReported) -> list[Blob]:
        """Lists the blobs in the range of `event` whose deletion an app has requested."""
        positions = {(event.sender_id, seq) for seq in get_reported_seqs(event)}
        return [
            blob
            for blob in self.blobs_by_id.values()
            if blob.deletion_requests and blob.position in positions
        ]

    def list_reported_blobs(self, event: RangeEntry) -> list[Blob]:
        """Lists the blobs that the device lacks and that `event` may refer to."""
        device = self.devices[event.device]
        blobs = [blob for blob in self.blobs.values() if not device.has_blob(blob)]
        if event.sender_id is None:
            return blobs
        return [
            blob
            for blob in blobs
            if self.may_have_sender(blob, event.sender_id)
            and (blob.seq is None or blob.seq in get_reported_seqs(event))
        ]


def has_two_holders(devices: Iterable[DeviceState]) -> bool:
    """Returns whether `devices` has two directories of which neither has replaced the other."""
    ordered_devices = sorted(devices, key=lambda device: device.copy_open_time)
    return not all(
        _has_replaced(later, earlier) for earlier, later in combinations(ordered_devices, 2)
    )


def _has_replaced(later: DeviceState, earlier: DeviceState) -> bool:
    """A copy replaces each directory of its device that has not run since the copy was opened."""
    # No device can notice that `later` is a copy if only `earlier` has taken a new ID.
    is_undetected = later.device_id in earlier.device_ids[:-1]
    return (
        later.original_id == earlier.original_id
        and not is_undetected
        and not earlier.was_online_since(later.copy_open_time)
    )


def get_reported_seqs(event: RangeEntry) -> range:
    return range(event.first_seq or 1, (event.last_seq or 0) + 1)
