"""Each rule accepts a correct history and rejects a doctored one, which no other rule does."""

from dataclasses import replace
from pathlib import Path

import pytest
from promise_check import events as e
from promise_check.checker.judge import RULES, Verdict, judge_history
from promise_check.history import HistoryError, HistoryWriter, Record, merge_histories

Events = list[e.Event]


def form_group(*names: str) -> Events:
    """A device's ID is its name in upper case. Only the first device is left running."""
    founder, *others = names
    return [
        e.DeviceCreated(founder, founder.upper()),
        *(e.DeviceAdded(name, name.upper(), "code", founder) for name in others),
        *list_members(*names),
        e.SessionStarted(founder, None),
    ]


def list_members(*names: str) -> Events:
    return [e.MembersListed(name, [other.upper() for other in names]) for name in names]


def submit_blob(seq: int, device: str = "a", size: int = 10) -> e.Submitted:
    return e.Submitted(device, f"{device}{seq}", f"digest {device}{seq}", size)


def report_state(state: str, seq: int, device: str = "a", is_repeat: bool = False) -> e.Event:
    return e.StateReported(device, f"{device}{seq}", seq, state, is_repeat)


def send_blob(seq: int, device: str = "a", size: int = 10) -> Events:
    return [
        submit_blob(seq, device, size),
        report_state("queued", seq, device),
        report_state("sent", seq, device),
    ]


def receive_blob(seq: int, device: str = "b", author: str = "a") -> e.Received:
    return e.Received(
        device, f"cursor {author}{seq}", author[0].upper(), seq, f"digest {author}{seq}"
    )


def start_session(device: str, cursor: str | None = None) -> e.Event:
    return e.SessionStarted(device, cursor)


def kill_session(device: str) -> e.Event:
    return e.SessionEnded(device, is_killed=True)


def remove_devices(remover: str, targets: str, is_forced: bool) -> Events:
    return [
        event
        for target in targets
        for event in (
            e.RemovalStarted(remover, target.upper(), is_forced),
            e.RemovalFinished(remover, target.upper()),
            e.RemovalReported(target),
        )
    ]


def destroy_devices(names: str) -> Events:
    return [e.DeviceDestroyed(name) for name in names]


PAIR = [*form_group("a", "b"), *send_blob(1), *send_blob(2)]
TRIO = [*form_group("a", "b", "c"), *send_blob(1)]
WAKE = [start_session("b"), receive_blob(1), receive_blob(2)]
COMPLETE_PAIR = [*PAIR, *WAKE]
COMPLETE_TRIO = [*TRIO, *map(start_session, "bc"), receive_blob(1), receive_blob(1, "c")]
REMOVE_C = [*remove_devices("a", "c", is_forced=False), *list_members("a", "b")]
COPY_A = [e.DeviceCopied("a'", "a"), e.CopyOpened("a'")]
FORK = [
    *form_group("a", "b"),
    *send_blob(1),
    *COPY_A,
    *send_blob(2),
    *WAKE,
    e.DeviceDestroyed("a"),
    e.MembersListed("a'", ["A", "B"]),
    start_session("a'"),
    *send_blob(2, "a'"),
    *send_blob(3, "a'"),
    receive_blob(2, "a'"),
]
COMPLETE_FORK = [*FORK, receive_blob(2, author="a'"), receive_blob(3, author="a'")]
OUTAGE = [*COMPLETE_PAIR, e.QuorumLost(), submit_blob(3), report_state("queued", 3)]
DORMANT_DEVICE_OUTAGE = [*form_group("a", "b"), e.QuorumLost(), *send_blob(1), *WAKE[:2]]
QUOTA = [e.QuotaConfigured(2 << 20), *form_group("a", "b"), *send_blob(1, size=2 << 20)]
ADD_C = [e.DeviceAdded("c", "C", "code", "a"), *list_members("a", "b", "c"), start_session("c")]
NEW_DEVICE = [*COMPLETE_PAIR, *ADD_C]
HISTORY = [receive_blob(1, "c"), receive_blob(2, "c")]
LOSS = e.LossReported("c", "loss", "A", 1, 2)
PRUNED_HOLDER = [*COMPLETE_PAIR, e.Pruned("b"), *ADD_C]
"""Only a holds two blobs that c lacks."""
EVICTED = [*form_group("a", "b", "c"), *send_blob(1), *send_blob(2), *WAKE, start_session("c")]
"""Device c lacks two blobs that a and b hold."""
RESTORE_B = [
    *form_group("a", "b"),
    e.DeviceCopied("b'", "b"),
    *send_blob(1),
    *WAKE[:2],
    e.CopyOpened("b'"),
    e.DeviceDestroyed("b"),
    start_session("b'"),
    e.RestoreReported("b'", "B2"),
    *(e.MembersListed(name, ["A", "B", "B2"]) for name in ("a", "b'")),
]
RESTORE_LOSS = e.LossReported("b'", "loss", "A", 1, 1)
RESTORE_A = [*PAIR, e.DeviceCopied("a'", "a"), kill_session("a"), e.CopyOpened("a'")]
RUN_COPY = [start_session("a'"), e.MembersListed("a'", ["A", "B"])]
WAIT_FOR_REPAIR = [WAKE[0], e.Waiting("b", 1), *WAKE[1:]]
LOSE_COPIES = [
    e.DeviceDestroyed("a"),
    e.DeviceDestroyed("a'"),
    *WAKE[:2],
    replace(LOSS, device="b", first_seq=2),
]
START_REMOVAL = e.RemovalStarted("a", "B", is_forced=True)
PENDING_REMOVAL = [START_REMOVAL, e.ChangeFailed("a", "remove", "B", "killed", is_pending=True)]
REFUSAL = [
    e.RemovalStarted("c", "B", is_forced=True),
    e.ChangeFailed("c", "remove", "B", "B is not a member", is_pending=False),
]
SYNC_C = [start_session("c"), *HISTORY]
REMOVE_B = [e.RemovalFinished("a", "B"), e.RemovalReported("b"), *list_members("a", "c")]
BACKFILLS = [replace(event, kind="backfill") for event in HISTORY]
DEFERRAL = e.DeferralReported("c", "deferral", "A", 1, 2)
PRUNED_AUTHOR = [*COMPLETE_PAIR, e.Pruned("a"), *ADD_C, *send_blob(3), receive_blob(3)]
DEFER_HISTORY = [*PRUNED_AUTHOR, DEFERRAL, receive_blob(3, "c")]
COPY_DEFERRAL = e.DeferralReported("b'", "deferral", "A", 1, 1)
DEFER_ON_COPY = [*RESTORE_B, e.Pruned("a"), *send_blob(2), COPY_DEFERRAL, receive_blob(2, "b'")]
REPEAT_KEY = [
    *form_group("a", "b"),
    e.DeviceCopied("a'", "a"),
    *send_blob(1),
    *WAKE[:2],
    e.CopyOpened("a'"),
    e.DeviceDestroyed("a"),
    start_session("a'"),
    e.RestoreReported("a'", "A2"),
    *(e.MembersListed(name, ["A", "A2", "B"]) for name in ("a'", "b")),
    e.Submitted("a'", "a'1", "digest a1", 10, repeated_key="a1"),
]
"""Only the original's blob on a', and the repetition on b, are still missing."""
REPETITION = e.Received("b", "repetition", "A2", 1, "digest a1", "duplicate")
UNKNOWN_LOSS = e.LossReported("c", "unknown loss", None, None, None)

CORRECT_HISTORIES: dict[str, Events] = {
    "a pair": [*COMPLETE_PAIR, e.Synced("b", 2), report_state("delivered", 1)],
    "reading the inbox again": [*COMPLETE_PAIR, kill_session("b"), *WAKE, e.Synced("b", 2)],
    "a repeated key": [*COMPLETE_PAIR, submit_blob(1), report_state("sent", 1, is_repeat=True)],
    "equal contents": [
        *COMPLETE_PAIR,
        e.Submitted("a", "a3", "digest a2", 10),
        e.Received("b", "cursor a3", "A", 3, "digest a2"),
        report_state("queued", 3),
    ],
    "an unsent blob of a destroyed author": [*OUTAGE, e.DeviceDestroyed("a")],
    "a blob that is sent after an outage": [
        *DORMANT_DEVICE_OUTAGE[:-3],
        e.QuorumRestored(),
        *DORMANT_DEVICE_OUTAGE[-3:],
    ],
    "an acknowledgment during an outage": [*OUTAGE, receive_blob(3), report_state("sent", 3)],
    "eviction with two holders": [
        *TRIO,
        start_session("c"),
        receive_blob(1, "c"),
        start_session("b"),
        e.Waiting("b", 1),
        receive_blob(1),
    ],
    "a fork": COMPLETE_FORK,
    "a restore": [*RESTORE_B, receive_blob(1, "b'"), e.Synced("b'", 3)],
    "a copy that leaves under its new ID": [
        *RESTORE_B[:-3],
        e.RemovalStarted("b'", "B"),
        e.RestoreReported("b'", "B2"),
        e.RemovalReported("b'"),
        e.RemovalFinished("b'", "B2"),
    ],
    "leaving after a removal": [*COMPLETE_TRIO, *REMOVE_C, *remove_devices("c", "c", False)],
    "a new device": [*NEW_DEVICE, *HISTORY, e.Synced("c", 3)],
    "a refused removal": [
        *COMPLETE_PAIR,
        e.RemovalStarted("a", "B"),
        e.ChangeFailed("a", "remove", "B", "pass --force", is_pending=False),
    ],
    "the removal of a device that had left before the remover joined": [
        *form_group("a", "b"),
        *remove_devices("a", "b", is_forced=True),
        e.DeviceAdded("c", "C", "code", "a"),
        *list_members("a", "c"),
        e.RemovalStarted("c", "B", is_forced=True),
        e.ChangeFailed("c", "remove", "B", "B is not a member", is_pending=False),
        *send_blob(1),
        start_session("c"),
        receive_blob(1, "c"),
    ],
    "a pending removal that had committed before the remover joined": [
        *COMPLETE_PAIR,
        *PENDING_REMOVAL,
        ADD_C[0],
        *REFUSAL,
        *SYNC_C,
        *REMOVE_B[1:],
    ],
    "eviction by a device and its running clone": [*PAIR, *COPY_A, *RUN_COPY, *WAIT_FOR_REPAIR],
    "deferred history": [*DEFER_HISTORY, e.Synced("c", 3, 2), *BACKFILLS, e.Synced("c", 3, 0)],
    "an inbox that is printed ahead of synced": [*DEFER_HISTORY, *BACKFILLS, e.Synced("c", 3, 2)],
    "deferred history whose holder is destroyed": [*DEFER_HISTORY, e.DeviceDestroyed("b"), LOSS],
    "a copy that waits for a deferred blob": [
        *DEFER_ON_COPY,
        e.Waiting("b'", 1),
        RESTORE_LOSS,
        e.Synced("b'", 3, 0),
    ],
    "a repeated key of a copy": [*REPEAT_KEY, REPETITION, receive_blob(1, "a'")],
    "a duplicate of an own blob": [
        *REPEAT_KEY,
        REPETITION,
        replace(receive_blob(1, "a'"), kind="duplicate"),
    ],
    "a backfill after a loss": [
        *EVICTED,
        *destroy_devices("ab"),
        LOSS,
        replace(receive_blob(1, "c"), kind="backfill"),
    ],
    "a lost branch": [*PAIR, *COPY_A, *RUN_COPY, *LOSE_COPIES, replace(UNKNOWN_LOSS, device="b")],
    "a removal": [*COMPLETE_TRIO, *REMOVE_C, *send_blob(2), receive_blob(2), submit_blob(1, "c")],
    "a refusal": [*QUOTA, e.Refused("a", "a2", "B", "mailbox_quota"), *WAKE[:2]],
    "a private directory": [*COMPLETE_PAIR, e.DirectoryScanned("a", [], [])],
    "an invalid line": [
        *COMPLETE_PAIR,
        e.InvalidInputSubmitted("a"),
        e.ErrorReported("a", None, ""),
    ],
}

EXEMPT_HISTORIES: dict[str, Events] = {
    "destruction": [*EVICTED, *destroy_devices("ab"), LOSS],
    "forced removal": [*EVICTED, *remove_devices("c", "ab", True), *list_members("c"), LOSS],
    "pruning": [*COMPLETE_PAIR, e.Pruned("a"), e.Pruned("b"), *ADD_C, LOSS],
    "restore": [*PAIR, *COPY_A, *RUN_COPY, *LOSE_COPIES],
    "pruning and restore": [*RESTORE_B, e.Pruned("a"), RESTORE_LOSS],
    "forced removal, of unknown size": [
        *NEW_DEVICE,
        *remove_devices("c", "ab", True),
        *list_members("c"),
        UNKNOWN_LOSS,
    ],
}

IDENTIFIED_PAIR = [
    replace(event, blob_id=f"id {event.seq}", sender_id="A")
    if isinstance(event, e.StateReported)
    else event
    for event in PAIR
]
FIRST_BLOB, SECOND_BLOB = (replace(receive_blob(seq), blob_id=f"id {seq}") for seq in (1, 2))
DELETE_FIRST = [
    *IDENTIFIED_PAIR,
    e.DeletionRequested("a", ["id 1"]),
    e.DeleteCommandSucceeded("a", ["id 1"]),
    e.DeletionReported("a", "deletion", "A", 3, ["id 1"], is_replacement=False),
    start_session("b"),
]
ERASURE = e.ErasureReported("b", "erasure", "A", 1, 1)
DELETION = e.DeletionReported("b", "deletion", "A", 3, ["id 1"], is_replacement=False)
REPLACE_FIRST = [
    *IDENTIFIED_PAIR,
    submit_blob(3),
    e.DeletionRequested("a", ["id 1"], "a3"),
    e.DeviceDestroyed("a"),
    start_session("b"),
    ERASURE,
    SECOND_BLOB,
    replace(DELETION, seq=4, is_replacement=True),
]
"""The replacement was never reported as `sent`."""
WAIT_FOR_ERASURE = [e.Waiting("b", 1), ERASURE, SECOND_BLOB, DELETION]
KEYLESS_STATE = e.StateReported("a", None, 2, "delivered", False, sender_id="A")
CORRECT_HISTORIES |= {
    "erasure": [*DELETE_FIRST, ERASURE, SECOND_BLOB, DELETION, e.Synced("b", 2)],
    "deletion after a read": [*DELETE_FIRST, FIRST_BLOB, SECOND_BLOB, DELETION],
    "replacement": [*REPLACE_FIRST[:-1], receive_blob(3), REPLACE_FIRST[-1]],
    "release during a drain": [*DELETE_FIRST, *WAIT_FOR_ERASURE],
    "states of an erased blob and its deletion": [
        *DELETE_FIRST,
        *(ERASURE, SECOND_BLOB, DELETION),
        *(replace(KEYLESS_STATE, seq=seq) for seq in (1, 3)),
    ],
}

DOCTORED_HISTORIES: list[tuple[str, Events]] = [
    (
        "erasure",
        [
            *DELETE_FIRST,
            FIRST_BLOB,
            replace(ERASURE, first_seq=2, last_seq=2),
            DELETION,
            e.DeviceDestroyed("b"),
        ],
    ),
    ("erasure", [*DELETE_FIRST, ERASURE, SECOND_BLOB, replace(DELETION, is_replacement=True)]),
    ("erasure", [*DELETE_FIRST, ERASURE, SECOND_BLOB, replace(DELETION, sender_id="B")]),
    ("deletion", [*DELETE_FIRST, ERASURE, SECOND_BLOB]),
    ("deletion", [*DELETE_FIRST, FIRST_BLOB, SECOND_BLOB, e.Synced("b", 2), DELETION]),
    ("deletion", [*DELETE_FIRST, DELETION, FIRST_BLOB, SECOND_BLOB]),
    ("deletion", [*CORRECT_HISTORIES["erasure"], e.InboxReread("b", ["id 1", "id 2"])]),
    ("completeness", [*DELETE_FIRST, FIRST_BLOB, DELETION]),
    ("completeness", REPLACE_FIRST),
    (
        "loss",
        [
            *COMPLETE_PAIR,
            e.DeletionRequested("a", [], "a2"),
            *map(e.Pruned, "ab"),
            *ADD_C,
            LOSS,
            e.DeviceDestroyed("c"),
        ],
    ),
    ("exactly_once", [*DELETE_FIRST, ERASURE, SECOND_BLOB, FIRST_BLOB, DELETION]),
    ("custody", [*DELETE_FIRST[:-1], kill_session("a"), DELETE_FIRST[-1], *WAIT_FOR_ERASURE]),
    ("idempotency", [*CORRECT_HISTORIES["erasure"], KEYLESS_STATE]),
    ("idempotency", [*CORRECT_HISTORIES["erasure"], replace(KEYLESS_STATE, seq=3, state="queued")]),
    ("idempotency", [*CORRECT_HISTORIES["erasure"], replace(KEYLESS_STATE, device="b", seq=3)]),
    ("integrity", [*IDENTIFIED_PAIR, WAKE[0], replace(FIRST_BLOB, blob_id="other"), SECOND_BLOB]),
    ("integrity", [*COMPLETE_PAIR, e.Received("b", "cursor", "A", 3, "another digest")]),
    ("integrity", [*COMPLETE_PAIR, e.Received("b", "cursor", "A", 3, "digest a2")]),
    ("integrity", [*COMPLETE_PAIR, receive_blob(1, "a")]),
    ("exactly_once", [*COMPLETE_PAIR, receive_blob(2)]),
    ("exactly_once", [*COMPLETE_PAIR, kill_session("b"), start_session("b", "cursor a2"), WAKE[1]]),
    ("order", [*PAIR, start_session("b"), receive_blob(2), receive_blob(1)]),
    ("order", [*FORK, receive_blob(3, author="a'"), receive_blob(2, author="a'")]),
    ("order", [*NEW_DEVICE, HISTORY[1], e.DeviceDestroyed("c")]),
    ("order", [*EXEMPT_HISTORIES["destruction"], HISTORY[0]]),
    ("order", [*NEW_DEVICE, replace(HISTORY[0], kind="backfill"), HISTORY[1]]),
    ("exactly_once", [*DEFER_HISTORY, *BACKFILLS, BACKFILLS[0]]),
    ("exactly_once", [*DEFER_HISTORY, BACKFILLS[0], replace(BACKFILLS[1], may_be_duplicate=True)]),
    ("exactly_once", [*REPEAT_KEY, replace(REPETITION, kind="blob"), receive_blob(1, "a'")]),
    ("exactly_once", [*PAIR, *WAKE[:2], replace(WAKE[2], kind="duplicate")]),
    # Equal bytes under another key are no duplicate.
    (
        "exactly_once",
        [
            *REPEAT_KEY[:-1],
            replace(REPEAT_KEY[-1], repeated_key=None),
            REPETITION,
            receive_blob(1, "a'"),
        ],
    ),
    ("order", [*DEFER_HISTORY, *HISTORY]),
    ("order", [*DEFER_HISTORY, DEFERRAL, *BACKFILLS]),
    ("order", [*PRUNED_AUTHOR, replace(DEFERRAL, first_seq=2), e.DeviceDestroyed("c")]),
    ("order", [*EXEMPT_HISTORIES["destruction"], LOSS]),
    ("order", [*EXEMPT_HISTORIES["forced removal, of unknown size"], *reversed(HISTORY)]),
    (
        "stable_inbox",
        [*DEFER_HISTORY, *BACKFILLS, kill_session("c"), start_session("c"), HISTORY[0]],
    ),
    ("durability", [*DEFER_ON_COPY, e.Synced("b'", 3, 1), RESTORE_LOSS]),
    *(
        ("deferral", [*history, e.DeviceDestroyed("c")])
        for history in [
            # The blobs are owed, their author has them, or they do not exist.
            [*EVICTED, *destroy_devices("ab"), DEFERRAL],
            [*NEW_DEVICE, DEFERRAL],
            [*PRUNED_AUTHOR, replace(DEFERRAL, last_seq=3)],
            [*NEW_DEVICE, *destroy_devices("ab"), replace(DEFERRAL, last_seq=3)],
            [*DEFER_HISTORY, e.Synced("c", 3, 1)],
            [*DEFER_HISTORY, e.Synced("c", 3, 2), e.Synced("c", 3, 0)],
        ]
    ),
    # The second blob follows the join of the copy's new ID.
    (
        "deferral",
        [
            *RESTORE_B,
            *send_blob(2),
            e.DeviceDestroyed("a"),
            replace(COPY_DEFERRAL, last_seq=2),
            e.DeviceDestroyed("b'"),
        ],
    ),
    # Nobody has the blob, which was never sent, but its deferral must end.
    (
        "deferral",
        [
            *COMPLETE_PAIR,
            *send_blob(3)[:2],
            *ADD_C,
            *HISTORY,
            e.DeviceDestroyed("a"),
            replace(DEFERRAL, first_seq=3, last_seq=3),
        ],
    ),
    # Both have pruned, but b has not run since c was added.
    (
        "loss",
        [
            *COMPLETE_PAIR,
            e.Pruned("a"),
            e.Pruned("b"),
            kill_session("b"),
            e.DeviceLinked("c", "C"),
            e.CommandStarted("a", "add"),
            *ADD_C,
            LOSS,
        ],
    ),
    *(
        (
            "loss",
            [
                *EXEMPT_HISTORIES["forced removal, of unknown size"][:-1],
                replace(UNKNOWN_LOSS, cause=cause),
            ],
        )
        for cause in ("relay_data_loss", "forked_sender", "copied_directory", "import")
    ),
    ("stable_inbox", [*COMPLETE_PAIR, kill_session("b"), *WAKE[:2], e.Synced("b", 2)]),
    ("stable_inbox", [*COMPLETE_PAIR, kill_session("b"), start_session("b"), receive_blob(2)]),
    ("idempotency", [*COMPLETE_PAIR, e.StateReported("a", "a1", 3, "sent", True)]),
    (
        "idempotency",
        [*OUTAGE[:-1], e.StateReported("a", "a3", 2, "queued", False), e.DeviceDestroyed("a")],
    ),
    ("idempotency", [*COMPLETE_PAIR, report_state("queued", 3)]),
    ("state_order", [*COMPLETE_PAIR, report_state("sent", 2)]),
    ("state_order", [*COMPLETE_PAIR, report_state("queued", 2, is_repeat=True)]),
    (
        "state_order",
        [*COMPLETE_PAIR, submit_blob(4), *send_blob(3), report_state("queued", 4)]
        + [receive_blob(3), receive_blob(4)],
    ),
    ("quorum", DORMANT_DEVICE_OUTAGE),
    (
        "quorum",
        [
            *DORMANT_DEVICE_OUTAGE[:-3],
            e.SendCommandSucceeded("a", "a1"),
            e.QuorumRestored(),
            *DORMANT_DEVICE_OUTAGE[-3:],
        ],
    ),
    ("acknowledgment", [*PAIR, report_state("delivered", 1), *WAKE]),
    ("quota", [*QUOTA, *send_blob(2, size=2 << 20), *WAKE]),
    ("quota", [*COMPLETE_PAIR, e.Refused("a", "a2", "Z", "mailbox_quota")]),
    ("quota", [*COMPLETE_PAIR, e.Refused("a", "a2", "B", "unknown")]),
    ("durability", [*PAIR, *WAKE[:2], e.Synced("b", 2), receive_blob(2)]),
    ("durability", [*NEW_DEVICE, e.Synced("c", 3), *HISTORY]),
    ("durability", [*RESTORE_B, e.Synced("b'", 3), receive_blob(1, "b'")]),
    *(
        ("loss", [*history, LOSS, e.DeviceDestroyed("c")])
        for history in [
            [*EVICTED, e.DeviceDestroyed("a")],
            # Nobody may prune what c lacks.
            [*EVICTED, e.Pruned("a"), e.Pruned("b")],
            [*EVICTED, *remove_devices("c", "ab", is_forced=False)],
            [*COMPLETE_PAIR, e.Pruned("a"), *ADD_C],
            [*NEW_DEVICE, e.HandoverFinished("a", "C"), *destroy_devices("ab")],
        ]
    ),
    *(
        ("loss", [*PRUNED_HOLDER, kill_session("a"), *departure, LOSS, *list_members("b", "c")])
        for departure in [
            remove_devices("a", "a", is_forced=False),
            remove_devices("b", "a", is_forced=False),
            [e.HandoverFinished("a", None), e.DeviceDestroyed("a")]
            + remove_devices("c", "a", is_forced=True),
        ]
    ),
    (
        "acknowledgment",
        [*COMPLETE_PAIR, kill_session("b"), e.CommandStarted("a", "handover")]
        + [e.HandoverFinished("a", None)],
    ),
    (
        "loss",
        [*form_group("a", "b"), *send_blob(1), *WAKE[:2], *COPY_A, *send_blob(2)[:2]]
        + [e.DeviceDestroyed("a"), replace(LOSS, device="b"), *destroy_devices("b")]
        + [e.DeviceDestroyed("a'")],
    ),
    # With one holder, the relay keeps the copies.
    (
        "loss",
        [*form_group("a", "b", "c"), *PAIR[-6:], *destroy_devices("ab"), start_session("c")]
        + [HISTORY[0], replace(LOSS, first_seq=2), e.DeviceDestroyed("c")],
    ),
    ("loss", [*RESTORE_B, RESTORE_LOSS, e.DeviceDestroyed("b'")]),
    ("loss", [*EVICTED, *destroy_devices("ab"), replace(LOSS, last_seq=3)]),
    *(
        ("loss", [*NEW_DEVICE, *HISTORY, *history, UNKNOWN_LOSS])
        for history in [
            Events(),
            # The founder, or a member that was synced, has the heads.
            [*remove_devices("c", "b", True), *list_members("a", "c")],
            [e.Synced("b", 3), *remove_devices("c", "a", True), *list_members("b", "c")],
            [e.DeviceCopied("b'", "b"), e.CopyOpened("b'"), e.DeviceDestroyed("b'")],
            [e.Synced("c", 3), *remove_devices("c", "ab", True), *list_members("c")],
            [*remove_devices("c", "ab", is_forced=False), *list_members("c")],
        ]
    ),
    # A backfill does not excuse the loss report that it refutes.
    ("loss", [*PRUNED_AUTHOR, LOSS, *BACKFILLS, receive_blob(3, "c")]),
    ("completeness", [*EVICTED, *destroy_devices("ab")]),
    ("completeness", RESTORE_B),
    (
        "completeness",
        [*COMPLETE_TRIO, e.RemovalStarted("a", "C", True), *send_blob(1, "c"), *REMOVE_C],
    ),
    ("custody", [*PAIR, *WAKE[:2], e.Waiting("b", 1), receive_blob(2)]),
    ("custody", [*TRIO, start_session("b"), e.Waiting("b", 1), WAKE[1], e.DeviceDestroyed("c")]),
    ("completeness", [*PAIR, *WAKE[:2]]),
    ("completeness", [*PAIR, e.DeviceDestroyed("a"), *WAKE[:2]]),
    ("completeness", OUTAGE),
    ("completeness", [*COMPLETE_TRIO, *send_blob(1, "c"), *REMOVE_C]),
    ("completeness", [*COMPLETE_TRIO, *REMOVE_C, submit_blob(1, "c"), receive_blob(1, author="c")]),
    (
        "removal",
        [*COMPLETE_TRIO, *REMOVE_C, *send_blob(1, "c")]
        + [start_session("a"), receive_blob(1, "a", "c"), receive_blob(1, author="c")],
    ),
    ("removal", [*COMPLETE_TRIO, *REMOVE_C[:2], *REMOVE_C[3:]]),
    ("removal", [*COMPLETE_TRIO, *REMOVE_C, start_session("c", "cursor a1"), e.Synced("c", 3)]),
    ("removal", [*COMPLETE_TRIO, *REMOVE_C, *remove_devices("c", "b", True), *list_members("a")]),
    (
        "roster",
        [*COMPLETE_PAIR, e.RosterChanged("a", "X", True), e.RosterChanged("a", "Y", True)]
        + [e.RosterChanged("b", "Y", True), e.RosterChanged("b", "X", True)],
    ),
    ("roster", [*COMPLETE_PAIR, e.MembersListed("a", ["A"]), *list_members("a", "b")]),
    ("acknowledgment", [*PAIR, e.MembersListed("a", ["A", "B"], "A", ["B"]), *WAKE]),
    ("acknowledgment", [*PAIR, e.HandoverFinished("a", "B"), *WAKE]),
    (
        "failure",
        [
            *COMPLETE_PAIR,
            e.RemovalStarted("a", "B", is_forced=True),
            e.ChangeFailed("a", "remove", "B", "B is not a member", is_pending=False),
        ],
    ),
    *(
        ("failure", [*COMPLETE_PAIR, *history])
        for history in [
            # The removal has only started.
            [START_REMOVAL, ADD_C[0], *REFUSAL, *SYNC_C, *REMOVE_B],
            # It starts after c has joined.
            [ADD_C[0], START_REMOVAL, *REMOVE_B, *REFUSAL, *SYNC_C],
            # It is pending, and commits after c has joined, or never.
            [*PENDING_REMOVAL, ADD_C[0], *REFUSAL, ADD_C[1], *SYNC_C, *REMOVE_B[1:]],
            [*PENDING_REMOVAL, ADD_C[0], *REFUSAL, *ADD_C[1:], *HISTORY],
        ]
    ),
    # A destroyed original and its restored backup are one holder.
    ("custody", [*RESTORE_A, e.DeviceDestroyed("a"), *RUN_COPY, *WAIT_FOR_REPAIR]),
    ("loss", [*RESTORE_A, *RUN_COPY, *LOSE_COPIES, e.DeviceDestroyed("b")]),
    ("failure", [*COMPLETE_PAIR, e.ChangeFailed("a", "add", "C", "error", is_pending=False)]),
    ("removal", [*COMPLETE_TRIO, *REMOVE_C, *send_blob(2), receive_blob(2), receive_blob(2, "c")]),
    ("roster", [*COMPLETE_TRIO, *REMOVE_C, e.MembersListed("b", ["A", "B", "C"])]),
    ("false_report", [*COMPLETE_PAIR, e.RestoreReported("b")]),
    ("false_report", [*COMPLETE_PAIR, e.RemovalReported("b")]),
    ("device_files", [*COMPLETE_PAIR, e.DirectoryScanned("a", ["a/device.sqlite-wal"], [])]),
    ("device_files", [*COMPLETE_PAIR, e.DirectoryScanned("a", [], ["a/device.sqlite"])]),
    ("failure", [*COMPLETE_PAIR, e.ErrorReported("a", "a1", "database is locked")]),
    ("failure", [*COMPLETE_PAIR, e.ProcessFailed("node-0 exited with 101")]),
    ("progress", [*COMPLETE_PAIR, e.WaitFinished("b is drained", 240, is_timeout=True)]),
    ("coverage", PAIR[:4]),
]


def judge_events(history: Events) -> Verdict:
    return judge_history(Record(index, "group", event) for index, event in enumerate(history))


def list_violated_rules(history: Events) -> list[str]:
    return [violation.rule for violation in judge_events(history).violations]


@pytest.mark.parametrize("cause", EXEMPT_HISTORIES)
def test_counts_permitted_loss_by_cause(cause: str) -> None:
    verdict = judge_events([*EXEMPT_HISTORIES[cause], e.GroupFinished()])
    assert (verdict.violations, list(verdict.exemption_counts)) == ([], [f"loss by {cause}"])


@pytest.mark.parametrize("name", CORRECT_HISTORIES)
def test_accepts_correct_history(name: str) -> None:
    assert list_violated_rules([*CORRECT_HISTORIES[name], e.GroupFinished()]) == []


@pytest.mark.parametrize(("rule", "history"), DOCTORED_HISTORIES)
def test_rejects_doctored_history(rule: str, history: Events) -> None:
    assert list_violated_rules([*history, e.GroupFinished()]) == [rule]


LINKED_PAIR = [*COMPLETE_PAIR, e.DeviceLinked("c", "C")]


@pytest.mark.parametrize(
    ("prefix", "request_event", "suffix"),
    [
        (
            LINKED_PAIR,
            e.CommandStarted("a", "add"),
            [e.RosterChanged("b", "C", is_addition=True), e.Synced("b", 3)],
        ),
        (
            [*LINKED_PAIR, start_session("c")],
            e.CommandStarted("a", "add"),
            [receive_blob(1, "c"), receive_blob(2, "c"), e.Synced("c", 3)],
        ),
        (
            [*LINKED_PAIR, e.DeviceAdded("c", "C", "other code", "a")],
            e.RemovalStarted("a", "C", is_forced=True),
            [e.RosterChanged("b", "C", is_addition=False), e.Synced("b", 2)],
        ),
    ],
)
def test_synced_of_a_running_process_covers_only_blobs_sent_before_a_roster_change(
    prefix: Events, request_event: e.Event, suffix: Events
) -> None:
    assert "durability" in list_violated_rules([*prefix, *send_blob(3), request_event, *suffix])
    assert "durability" not in list_violated_rules([*prefix, request_event, *send_blob(3), *suffix])


def test_accepts_synced_that_precedes_the_line_of_a_roster_change() -> None:
    history = [*LINKED_PAIR, *send_blob(3), e.CommandStarted("a", "add"), e.Synced("b", 2)]
    assert "durability" not in list_violated_rules(history)


def test_synced_after_a_reconnection_covers_the_blobs_sent_before_it() -> None:
    unblock, suffix = (
        e.NetworkUnblocked("b"),
        [e.Synced("b", 2), receive_blob(3), e.GroupFinished()],
    )
    assert list_violated_rules([*COMPLETE_PAIR, *send_blob(3), unblock, *suffix]) == ["durability"]
    assert list_violated_rules([*COMPLETE_PAIR, unblock, *send_blob(3), *suffix]) == []


@pytest.mark.parametrize("suffix", [[], BACKFILLS[:1], [e.DeviceDestroyed("b")]])
def test_rejects_a_deferral_that_never_ends(suffix: Events) -> None:
    rules = list_violated_rules([*DEFER_HISTORY, *suffix, e.GroupFinished()])
    assert rules == ["deferral", "completeness"]


@pytest.mark.parametrize(
    ("sender_id", "seq", "is_violation"), [("A", 3, False), ("A", 2, True), ("C", 3, True)]
)
def test_only_a_range_that_can_include_a_deletion_permits_synced_without_it(
    sender_id: str, seq: int, is_violation: bool
) -> None:
    loss = e.LossReported("b", "loss", sender_id, seq, seq)
    history = [*DELETE_FIRST, FIRST_BLOB, loss, e.Synced("b", 2)]
    assert ("deletion" in list_violated_rules(history)) == is_violation


@pytest.mark.parametrize(("seq", "is_violation"), [(1, True), (2, False)])
def test_erased_blob_may_arrive_only_if_another_branch_has_its_seq(
    seq: int, is_violation: bool
) -> None:
    history = [
        *IDENTIFIED_PAIR[:-3],
        *COPY_A,
        *IDENTIFIED_PAIR[-3:],
        submit_blob(2, "a'"),
        e.StateReported("a'", "a'2", 2, "queued", False, "id 2'", "A"),
        e.DeletionRequested("a", ["id 1", "id 2", "id 2'"]),
        start_session("b"),
        replace(ERASURE, last_seq=2),
        replace(receive_blob(seq), blob_id=f"id {seq}"),
    ]
    assert ("exactly_once" in list_violated_rules(history)) == is_violation


def test_every_rule_has_a_doctored_history() -> None:
    assert {rule for rule, _ in DOCTORED_HISTORIES} >= set(RULES)


def test_rejects_truncated_history() -> None:
    assert list_violated_rules(COMPLETE_PAIR) == ["coverage"]


def test_merges_relay_events_from_another_file(tmp_path: Path) -> None:
    paths = [tmp_path / "devices.jsonl", tmp_path / "relay.jsonl"]
    with paths[0].open("w") as device_file, paths[1].open("w") as relay_file:
        device_history, relay_history = HistoryWriter(device_file), HistoryWriter(relay_file)
        for event in [*DORMANT_DEVICE_OUTAGE, e.GroupFinished()]:
            if isinstance(event, e.QuorumLost):
                relay_history.append_event(event)
            else:
                device_history.append_event(event, "group")

    assert judge_history(merge_histories(paths[:1])).violations == []
    (violation,) = judge_history(merge_histories(paths)).violations
    assert violation.rule == "quorum"


@pytest.mark.parametrize("text", ['{"format_version": 3}\n', '{"format_version": 1}\n{"time": 1'])
def test_refuses_invalid_history_file(tmp_path: Path, text: str) -> None:
    path = tmp_path / "history.jsonl"
    path.write_text(text)
    with pytest.raises(HistoryError, match="history.jsonl"):
        list(merge_histories([path]))
