"""The directories and mailboxes that each released program has written open whole."""

import os
from collections import defaultdict
from pathlib import Path

import pytest
from harness.cluster import Cluster
from harness.devices import (
    Event,
    Session,
    create_group,
    create_notes,
    decode_blobs,
    omit_snapshot_report,
    select_events,
    sync_devices,
)
from harness.processes import MIB, require, require_condition

LARGE_BLOB_BYTES = 3 * MIB
# The statuses in a dormant device's mailboxes take fewer cells, and each batch of notes takes more.
EVICTED_CELL_COUNT = 100


def has_snapshot_report(program: Path) -> bool:
    return program.parent.name in ("0.1.0", "0.2.0")


class Family:
    """A group whose laptop is dormant, and the blobs that its other members have sent."""

    def __init__(self, cluster: Cluster, release_after: str) -> None:
        self.cluster, self.has_snapshot_report = cluster, has_snapshot_report(cluster.program)
        # The import of 0.1.0 needs a second member that has met the laptop: the desktop.
        self.phone, self.tablet, self.desktop, self.laptop = create_group(
            cluster, "phone tablet desktop laptop", release_after
        )
        self.blobs_by_sender: dict[str, list[bytes]] = defaultdict(list)

    def send_batches(self, label: str) -> None:
        for device in (self.phone, self.tablet):
            notes = create_notes(EVICTED_CELL_COUNT + 1, f"{device.name} {label}")
            blobs = [notes[0], os.urandom(LARGE_BLOB_BYTES), *notes[1:]]
            device.send_blobs(blobs)
            self.blobs_by_sender[device.get_id()] += blobs

    def replace_tablet(self, label: str) -> None:
        """Adds a tablet and removes the previous one, between two batches of each sender."""
        self.send_batches(f"{label} first")
        successor = self.phone.add_device(f"tablet-{label}")
        with Session(self.phone), Session(self.tablet), Session(successor) as session:
            blob_count = sum(map(len, self.blobs_by_sender.values()))
            require_condition(lambda: len(session.list_blobs()) == blob_count, "no history")
        sync_devices([successor, self.tablet, self.phone])
        self.phone.remove_device(self.tablet.get_id())
        self.tablet = successor
        self.send_batches(f"{label} second")

    def upgrade_and_replace_tablet(self) -> None:
        self.cluster.upgrade_program()
        sync_devices([self.phone, self.desktop, self.tablet], 2)
        self.replace_tablet("after")

    def assert_complete(self, inbox: list[Event]) -> None:
        """Asserts that `inbox` has each blob once and in its sender's order, and nothing else."""
        if self.has_snapshot_report:
            inbox = omit_snapshot_report(inbox)
        for sender, expected_blobs in self.blobs_by_sender.items():
            blobs = decode_blobs(select_events(inbox, "blob", sender=sender))
            assert [hash(blob) for blob in blobs] == [hash(blob) for blob in expected_blobs]
        assert len(inbox) == sum(map(len, self.blobs_by_sender.values()))


class EvictingFamily(Family):
    """Evicts the laptop's copies of each batch."""

    def send_batches(self, label: str) -> None:
        super().send_batches(label)
        with Session(self.phone), Session(self.tablet), Session(self.desktop):
            require_condition(
                lambda: self.cluster.get_metric("node-0", "cells") < EVICTED_CELL_COUNT,
                "the laptop's copies were not evicted",
            )


def test_dormant_laptop_reads_its_mailboxes_without_a_peer(root: Path, any_release: Path) -> None:
    family = Family(Cluster(root, program=any_release).start_all(), release_after="7d")
    family.replace_tablet("before")
    family.upgrade_and_replace_tablet()

    is_synced, inbox = family.laptop.receive_inbox()

    family.assert_complete(inbox)
    assert is_synced


def test_dormant_laptop_fetches_the_blobs_that_were_evicted_before_and_after_the_upgrade(
    root: Path, any_release: Path, timeout_s: int
) -> None:
    family = EvictingFamily(Cluster(root, program=any_release).start_all(), release_after="2s")
    family.replace_tablet("before")
    family.upgrade_and_replace_tablet()

    with Session(family.laptop) as session:
        assert session.wait_for_event("waiting", timeout_s)
    assert session.list_events("synced") == []
    with Session(family.tablet):
        is_synced, inbox = family.laptop.receive_inbox(timeout_s)

    family.assert_complete(inbox)
    assert is_synced
    member_ids = {member["id"] for member in family.laptop.get_status()["members"]}
    members = family.phone, family.tablet, family.desktop, family.laptop
    assert member_ids == {member.get_id() for member in members}


def test_directory_keeps_its_id_inbox_outbox_and_keys(root: Path, any_release: Path) -> None:
    cluster = Cluster(root, program=any_release).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    sent_blob, queued_blob = (os.urandom(LARGE_BLOB_BYTES) for _ in range(2))
    laptop.send_blobs([b"note", os.urandom(LARGE_BLOB_BYTES)])
    phone.run_command("send", "--key=sent", "--timeout=120s", data=sent_blob)
    unwelcomed = phone.add_device("unwelcomed")
    expected_id, (_, expected_inbox) = phone.get_id(), phone.receive_inbox()
    require(len(expected_inbox) == 2, "the phone lacks a blob")
    cluster.stop_processes(*cluster.gateways)
    with Session(phone) as session:
        session.require_event("queued", key=session.send_blob(queued_blob))
        session.kill_process()
    cluster.start_processes(*cluster.gateways)

    cluster.upgrade_program()
    phone.run_command("send", "--key=sent", "--timeout=120s", data=sent_blob)

    with Session(phone), Session(laptop), Session(unwelcomed):
        inboxes = [device.receive_inbox() for device in (phone, laptop, unwelcomed)]
        assert [is_synced for is_synced, _ in inboxes] == [True] * 3
        phone.send_blobs([b"later"])
        for device in (laptop, unwelcomed):
            events = select_events(device.receive_inbox()[1], "blob", sender=expected_id)
            assert decode_blobs(events) == [sent_blob, queued_blob, b"later"]
    assert phone.get_id() == expected_id
    inbox = (
        omit_snapshot_report(inboxes[0][1]) if has_snapshot_report(any_release) else inboxes[0][1]
    )
    for event, expected in zip(inbox, expected_inbox, strict=True):
        assert all(event[key] == expected[key] for key in ("cursor", "sender", "seq", "data"))


def test_deletions_of_the_fourth_release_take_effect(root: Path, fourth_release: Path) -> None:
    """One is in the laptop's mailbox, and one still waits in the phone's queue."""
    cluster = Cluster(root, program=fourth_release).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    phone.send_blobs([b"deleted", b"replaced", b"kept"])
    deleted_id, replaced_id, _ = (event["id"] for event in laptop.receive_synced_inbox())
    phone.run_command("delete", "--timeout=120s", deleted_id)
    phone.run_command("send", "--timeout=120s", "--replaces", replaced_id, data=b"replacement")

    cluster.upgrade_program()
    assert decode_blobs(laptop.receive_synced_inbox()) == [b"replaced", b"kept", b"replacement"]
    phone.run_command("delete", "--timeout=120s", replaced_id)

    assert decode_blobs(laptop.receive_synced_inbox()) == [b"kept", b"replacement"]
    tablet = phone.add_device("tablet")
    with Session(phone):
        assert decode_blobs(tablet.receive_synced_inbox()) == [b"kept", b"replacement"]


@pytest.mark.parametrize("is_pruned", [False, True])
def test_payload_hashes_of_the_fourth_release_mark_a_duplicate(
    root: Path, fourth_release: Path, is_pruned: bool
) -> None:
    """`prune` moves the hashes into the current index."""
    cluster = Cluster(root, program=fourth_release).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    backup = phone.copy_directory("backup")
    phone.run_command("send", "--key=note", "--timeout=120s", data=b"note")
    (first_event,) = laptop.receive_synced_inbox()

    cluster.upgrade_program()
    if is_pruned:
        laptop.prune_inbox()
    with Session(laptop), Session(phone):
        backup.receive_synced_inbox()
        backup.run_command("send", "--key=note", "--timeout=120s", data=b"note")

    inbox = [event for event in laptop.receive_synced_inbox() if event != first_event]
    assert [event["event"] for event in inbox] == ["duplicate"]
