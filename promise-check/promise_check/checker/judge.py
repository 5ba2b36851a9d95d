"""Applies every rule to every record of a history."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from .. import events
from ..history import Record
from . import deletion_rules, delivery_rules, group_rules, inbox_rules, outbox_rules, roster_rules
from .rule import Rule
from .state import GroupState, RelayState
from .updates import apply_record

RULES: dict[str, Rule] = {
    "integrity": inbox_rules.check_integrity,
    "exactly_once": inbox_rules.check_exactly_once,
    "order": inbox_rules.check_order,
    "stable_inbox": inbox_rules.check_stable_inbox,
    "idempotency": outbox_rules.check_idempotency,
    "state_order": outbox_rules.check_state_order,
    "quorum": outbox_rules.check_quorum,
    "acknowledgment": outbox_rules.check_acknowledgment,
    "quota": outbox_rules.check_quota,
    "durability": delivery_rules.check_durability,
    "custody": delivery_rules.check_custody,
    "loss": delivery_rules.check_loss,
    "deferral": delivery_rules.check_deferral,
    "completeness": delivery_rules.check_completeness,
    "erasure": deletion_rules.check_erasure,
    "deletion": deletion_rules.check_deletion,
    "removal": roster_rules.check_removal,
    "roster": roster_rules.check_roster,
    "false_report": roster_rules.check_false_report,
    "device_files": group_rules.check_device_files,
    "failure": group_rules.check_failure,
    "progress": group_rules.check_progress,
}


@dataclass(frozen=True)
class Violation:
    rule: str
    location: str
    message: str

    def __str__(self) -> str:
        return f"VIOLATION {self.rule} in {self.location}: {self.message}"


@dataclass(frozen=True)
class Verdict:
    violations: list[Violation]
    """The first of each rule in each group. Later ones are usually its consequences."""
    counts: Counter[str]
    """What the history exercised."""
    exemption_counts: Counter[str]
    """Sent blobs that a member reported as lost, by their permitted cause."""


def judge_history(records: Iterable[Record]) -> Verdict:
    relay = RelayState()
    groups: dict[str | None, GroupState] = defaultdict(lambda: GroupState(relay))
    violations: dict[tuple[str, str | None], Violation] = {}
    counts: Counter[str] = Counter()
    for record in records:
        group = groups[record.group]
        counts.update(_list_count_names(group, record.event))
        for violation in judge_record(group, record):
            violations.setdefault((violation.rule, record.group), violation)
        if isinstance(record.event, events.QuorumLost):
            relay.quorum_loss_time = record.time
        elif isinstance(record.event, events.QuorumRestored):
            relay.quorum_loss_time = math.inf
    exemption_counts = sum((group.exemption_counts for group in groups.values()), Counter[str]())
    all_violations = [*violations.values(), *_check_coverage(groups, counts)]
    return Verdict(all_violations, counts, exemption_counts)


def judge_record(group: GroupState, record: Record) -> list[Violation]:
    """Also applies `record` to `group`."""
    violations = [
        Violation(name, f"{record.group or 'the relay'} at {record.time:.3f}", message)
        for name, rule in RULES.items()
        for message in rule(group, record.event)
    ]
    apply_record(group, record)
    return violations


def _check_coverage(groups: dict[str | None, GroupState], counts: Counter[str]) -> list[Violation]:
    """A truncated or empty history must not pass."""
    violations = [
        Violation("coverage", name, "the history ends before the group finished")
        for name, group in groups.items()
        if name is not None and not group.is_finished
    ]
    if not counts["blobs sent"] or not counts["Received"]:
        violations.append(Violation("coverage", "the history", "no blob was sent and received"))
    return violations


def _list_count_names(group: GroupState, event: events.Event) -> list[str]:
    match event:
        case events.GroupStarted():
            return [f"groups {event.scenario}"]
        case events.StateReported() if not event.is_repeat:
            return [f"blobs {event.state}"]
        case events.Submitted() if group.relay.quorum_loss_time < math.inf:
            return ["Submitted", "Submitted without a quorum"]
        case events.Refused():
            return [f"Refused {event.reason}"]
        case events.ErrorReported() | events.ChangeFailed():
            operation = event.command if isinstance(event, events.ChangeFailed) else "send"
            return [f"{operation} failed by {group_rules.find_failure_cause(group, event)}"]
        case events.RemovalStarted():
            return ["RemovalStarted forced" if event.is_forced else "RemovalStarted"]
        case events.Received() if event.kind != "blob":
            return [f"Received {event.kind}"]
        case events.SessionEnded() if event.is_killed:
            return ["devices killed"]
        case (
            events.Submitted()
            | events.Received()
            | events.Synced()
            | events.Waiting()
            | events.DeviceAdded()
            | events.CopyOpened()
            | events.SilentMemberAbandoned()
            | events.RestoreReported()
            | events.DeferralReported()
            | events.LossReported()
            | events.DeletionReported()
            | events.ErasureReported()
            | events.NetworkUnblocked()
            | events.DeviceDestroyed()
            | events.RemovalFinished()
            | events.FaultInjected()
        ):
            return [type(event).__name__]
    return []
