"""The events of a history: what the check asked for, and what the product answered.

`device` names one directory. A restored or cloned directory has its own name and the same ID.
A request is recorded before it is made and an answer after it is read, so the recorded interval
contains the real one.
"""

from dataclasses import dataclass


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
class DeviceAdded(DeviceEvent):
    device_id: str
    link_code: str
    adder: str


@dataclass(frozen=True)
class DeviceCopied(DeviceEvent):
    source: str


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
    target_id: str


@dataclass(frozen=True)
class RemovalFinished(DeviceEvent):
    target_id: str


@dataclass(frozen=True)
class MembersListed(DeviceEvent):
    member_ids: list[str]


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
class Submitted(DeviceEvent):
    key: str
    digest: str
    size: int


@dataclass(frozen=True)
class InvalidInputSubmitted(DeviceEvent):
    pass


@dataclass(frozen=True)
class StateReported(DeviceEvent):
    key: str | None
    seq: int
    state: str
    is_repeat: bool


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


@dataclass(frozen=True)
class Waiting(DeviceEvent):
    missing_count: int


@dataclass(frozen=True)
class Synced(DeviceEvent):
    member_count: int


@dataclass(frozen=True)
class RestoreReported(DeviceEvent):
    pass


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
