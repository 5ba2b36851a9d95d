"""Applies every rule to every record of a history."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from .. import events
from ..history import Record
from . import delivery_rules, group_rules, inbox_rules, outbox_rules
from .rule import Rule
from .state import GroupState, RelayState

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
    "completeness": delivery_rules.check_completeness,
    "removal": group_rules.check_removal,
    "roster": group_rules.check_roster,
    "false_report": group_rules.check_false_report,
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


def judge_history(records: Iterable[Record]) -> Verdict:
    relay = RelayState()
    groups: dict[str | None, GroupState] = defaultdict(lambda: GroupState(relay))
    violations: dict[tuple[str, str | None], Violation] = {}
    counts: Counter[str] = Counter()
    for record in records:
        group = groups[record.group]
        for violation in judge_record(group, record):
            violations.setdefault((violation.rule, record.group), violation)
        counts.update(_list_count_names(relay, record.event))
        if isinstance(record.event, events.QuorumLost):
            relay.quorum_loss_time = record.time
        elif isinstance(record.event, events.QuorumRestored):
            relay.quorum_loss_time = math.inf
    counts["history blobs skipped"] = sum(
        len(device.skipped_blobs) for group in groups.values() for device in group.devices.values()
    )
    return Verdict([*violations.values(), *_check_coverage(groups, counts)], counts)


def judge_record(group: GroupState, record: Record) -> list[Violation]:
    """Also applies `record` to `group`."""
    violations = [
        Violation(name, f"{record.group or 'the relay'} at {record.time:.3f}", message)
        for name, rule in RULES.items()
        for message in rule(group, record.event)
    ]
    group.apply_record(record)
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


def _list_count_names(relay: RelayState, event: events.Event) -> list[str]:
    match event:
        case events.GroupStarted():
            return [f"groups {event.scenario}"]
        case events.StateReported() if not event.is_repeat:
            return [f"blobs {event.state}"]
        case events.Submitted() if relay.quorum_loss_time < math.inf:
            return ["Submitted", "Submitted without a quorum"]
        case events.Refused():
            return [f"Refused {event.reason}"]
        case events.SessionEnded() if event.is_killed:
            return ["devices killed"]
        case (
            events.Submitted()
            | events.Received()
            | events.Synced()
            | events.Waiting()
            | events.DeviceAdded()
            | events.DeviceCopied()
            | events.DeviceDestroyed()
            | events.RemovalFinished()
            | events.FaultInjected()
        ):
            return [type(event).__name__]
    return []
