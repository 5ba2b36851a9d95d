"""The events of a history: what the check asked for, and what the product answered.

`device` names one directory. A backup or a clone has its own name, and starts with its source's ID.
A request is recorded before it is made and an answer after it is read, so the recorded interval
contains the real one. Fields with a default are absent from the oldest histories.
"""

from dataclasses import dataclass, field
from typing import Literal


@dataclass(frozen=True)
class Event:
    pass


@dataclass(frozen=True)
class GroupStarted(Event):
    scenario: str


@dataclass(frozen=True)
class GroupFinished(Event):
    """The remaining devices have converged, or have had the whole timeout to do so."""


@dataclass(frozen=True)
class WaitFinished(Event):
    condition: str
    seconds: float
    is_timeout: bool


@dataclass(frozen=True)
class DeviceEvent(Event):
    device: str


@dataclass(frozen=True)
class DeviceCreated(DeviceEvent):
    device_id: str


@dataclass(frozen=True)
class DeviceLinked(DeviceEvent):
    """A member is about to add it."""

    device_id: str


@dataclass(frozen=True)
class DeviceAdded(DeviceEvent):
    device_id: str
    link_code: str
    adder: str


@dataclass(frozen=True)
class DeviceCopied(DeviceEvent):
    """The copy is a backup until `CopyOpened`."""

    source: str


@dataclass(frozen=True)
class CopyOpened(DeviceEvent):
    pass


@dataclass(frozen=True)
class Pruned(DeviceEvent):
    """Recorded both before and after the command."""


@dataclass(frozen=True)
class DeviceDestroyed(DeviceEvent):
    """The directory is never opened again."""


@dataclass(frozen=True)
class DiskFilled(DeviceEvent):
    pass


@dataclass(frozen=True)
class DirectoryScanned(DeviceEvent):
    """The device is encrypted, or has pruned every blob."""

    plaintext_paths: list[str]
    shared_paths: list[str]
    """With a permission bit for another user."""


@dataclass(frozen=True)
class RemovalStarted(DeviceEvent):
    """A device that leaves is its own target."""

    target_id: str
    is_forced: bool = False


@dataclass(frozen=True)
class RemovalFinished(DeviceEvent):
    target_id: str


@dataclass(frozen=True)
class ChangeFailed(DeviceEvent):
    """`command` is `add`, `remove` or `leave`."""

    command: str
    target_id: str
    message: str
    is_pending: bool
    """It was killed or timed out, so the change may still be committed."""


@dataclass(frozen=True)
class SilentMemberAbandoned(DeviceEvent):
    """The device is held up by a member whose directory is gone, so the user removes it by force."""

    member_id: str


@dataclass(frozen=True)
class HandoverFinished(DeviceEvent):
    successor_id: str | None


@dataclass(frozen=True)
class MembersListed(DeviceEvent):
    member_ids: list[str]
    device_id: str | None = None
    acknowledging_ids: list[str] = field(default_factory=list)
    """The other members to which it counts any blob as delivered."""


@dataclass(frozen=True)
class RosterChanged(DeviceEvent):
    member_id: str
    is_addition: bool


@dataclass(frozen=True)
class CommandStarted(DeviceEvent):
    """A command other than `run` that connects to the relay."""

    command: str


@dataclass(frozen=True)
class CommandFinished(DeviceEvent):
    command: str


@dataclass(frozen=True)
class SessionStarted(DeviceEvent):
    """One `sorrel device run` or `recv` process."""

    after_cursor: str | None


@dataclass(frozen=True)
class SessionEnded(DeviceEvent):
    is_killed: bool


@dataclass(frozen=True)
class NetworkUnblocked(DeviceEvent):
    """The process has printed every event of its earlier connections, and may now connect again."""


@dataclass(frozen=True)
class Submitted(DeviceEvent):
    key: str
    digest: str
    size: int
    repeated_key: str | None = None
    """The product gets this key instead, which another copy has used for the same bytes."""


@dataclass(frozen=True)
class InvalidInputSubmitted(DeviceEvent):
    pass


@dataclass(frozen=True)
class StateReported(DeviceEvent):
    key: str | None
    seq: int
    state: str
    is_repeat: bool
    blob_id: str | None = None
    sender_id: str | None = None


@dataclass(frozen=True)
class SendCommandSucceeded(DeviceEvent):
    key: str


@dataclass(frozen=True)
class Refused(DeviceEvent):
    key: str | None
    recipient_id: str
    reason: str


@dataclass(frozen=True)
class Received(DeviceEvent):
    cursor: str
    sender_id: str
    seq: int
    digest: str
    kind: Literal["blob", "backfill", "duplicate"] = "blob"
    may_be_duplicate: bool = False
    blob_id: str | None = None


@dataclass(frozen=True)
class DeferralReported(DeviceEvent):
    """An inbox entry that lets later blobs pass."""

    cursor: str
    sender_id: str
    first_seq: int
    last_seq: int


@dataclass(frozen=True)
class LossReported(DeviceEvent):
    """An inbox entry. A loss of unknown size has a cause, but no sender and no range."""

    cursor: str
    sender_id: str | None
    first_seq: int | None
    last_seq: int | None
    cause: str | None = None


@dataclass(frozen=True)
class DeletionRequested(DeviceEvent):
    blob_ids: list[str]
    replacement_key: str | None = None
    """The submitted blob that replaces them, which is retained."""


@dataclass(frozen=True)
class DeleteCommandSucceeded(DeviceEvent):
    blob_ids: list[str]


@dataclass(frozen=True)
class DeletionReported(DeviceEvent):
    """An inbox entry, which takes a `seq` of its sender."""

    cursor: str
    sender_id: str
    seq: int
    blob_ids: list[str]
    is_replacement: bool


@dataclass(frozen=True)
class ErasureReported(DeviceEvent):
    """An inbox entry for blobs that were deleted before it was read."""

    cursor: str
    sender_id: str
    first_seq: int
    last_seq: int


@dataclass(frozen=True)
class InboxReread(DeviceEvent):
    """The blobs whose bytes a read from the start has returned."""

    blob_ids: list[str]


@dataclass(frozen=True)
class Waiting(DeviceEvent):
    missing_count: int
    silent_ids: list[str] = field(default_factory=list)


@dataclass(frozen=True)
class Synced(DeviceEvent):
    member_count: int
    deferred_count: int | None = None
    """None for a successful `recv`."""


@dataclass(frozen=True)
class RestoreReported(DeviceEvent):
    device_id: str | None = None


@dataclass(frozen=True)
class RemovalReported(DeviceEvent):
    pass


@dataclass(frozen=True)
class ErrorReported(DeviceEvent):
    key: str | None
    message: str


@dataclass(frozen=True)
class QuotaConfigured(Event):
    mailbox_quota_bytes: int


@dataclass(frozen=True)
class ReleaseConfigured(Event):
    """For the devices that are created from now on."""

    release_after_s: int


@dataclass(frozen=True)
class ProcessFailed(Event):
    """A process or command that had to succeed did not."""

    description: str


@dataclass(frozen=True)
class FaultInjected(Event):
    description: str


@dataclass(frozen=True)
class QuorumLost(Event):
    """No shard has a connected majority until `QuorumRestored`."""


@dataclass(frozen=True)
class QuorumRestored(Event):
    pass
