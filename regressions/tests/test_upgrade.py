"""Upgrades from the programs of earlier releases."""

import os
import time

import pytest
from harness.background_sync import sync_in_background
from harness.cluster import Cluster
from harness.devices import (
    Session,
    assert_complete_or_told,
    create_group,
    create_notes,
    decode_blobs,
    omit_snapshot_report,
    select_events,
    sync_devices,
)
from harness.processes import MIB, require, require_condition, run_command, wait_until

NOTES = create_notes(5)
SMALL_QUOTA = ["--mailbox-quota", "1MiB"]


def fill_mailboxes(sender):
    """Sends blobs of one cell until the other members' mailboxes have no room for a status."""
    with Session(sender) as session:
        for note in create_notes(1100, "filler"):
            session.send_blob(note)
        require_condition(
            lambda: len({event["recipient"] for event in session.list_events("refused")}) == 3,
            "a mailbox is not full",
        )
        time.sleep(2)


def receive_imported_inbox(device):
    is_synced, inbox = device.receive_inbox()
    return is_synced, omit_snapshot_report(inbox)


@pytest.mark.parametrize("release", ["previous_release", "third_release"])
def test_upgrade_of_a_running_relay_and_its_devices(root, request, release, timeout_s):
    program = request.getfixturevalue(release)
    cluster = Cluster(root, "abca", gateway_count=2, program=program).start_all()
    phone, tablet, laptop = create_group(cluster, "phone tablet laptop")
    # These two keep running during the relay's upgrade, and the laptop sleeps through it.
    phone_session, tablet_session = Session(phone), Session(tablet)
    notes = []

    def send_note():
        notes.append(f"note {len(notes)}".encode())
        phone_session.require_event("sent", key=phone_session.send_blob(notes[-1]))

    send_note()
    cluster.upgrade_program()
    notes.append(b"queued by the refused program")
    phone_session.require_event("queued", key=phone_session.send_blob(notes[-1]))
    phone_session.kill_process()
    tablet_session.kill_process()
    phone_session, tablet_session = Session(phone), Session(tablet)
    cluster.run_command("refresh")
    cluster.reload_gateways()
    send_note()
    laptop.send_blobs([b"from the new release"])

    def have_gateways_reported():
        """Only the warning about a restarted gateway may precede its first report."""
        lines = cluster.run_command("status", "--wait").stderr.splitlines()
        warnings = [line for line in lines if "warning" in line]
        assert all("have not reported to a node" in warning for warning in warnings), warnings
        return not warnings

    assert wait_until(have_gateways_reported, timeout_s)
    is_synced, inbox = laptop.receive_inbox()
    assert is_synced and decode_blobs(inbox) == notes
    tablet_session.require_event("blob", sender=laptop.get_id())
    tablet_session.require_event("blob", seq=len(notes))
    assert sorted(tablet_session.list_blobs()) == sorted([*notes, b"from the new release"])


def test_restored_backup_is_not_falsely_synced(root, first_release, has_trigger, timeout_s):
    cluster = Cluster(root, program=first_release).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    phone_id, backup = phone.get_id(), laptop.copy_directory("backup")
    phone.send_blobs(NOTES)
    if has_trigger:
        laptop.receive_inbox()

    cluster.upgrade_program()

    assert_complete_or_told(backup, NOTES)
    assert backup.run_command("remove", phone_id, check=False).returncode != 0
    with Session(phone), Session(backup) as session:
        assert session.wait_for_event("synced", timeout_s) and session.list_blobs() == NOTES


def test_backup_of_an_interrupted_download_is_not_falsely_synced(root, first_release, has_trigger):
    """The trigger is a stored status of the phone, whose position in the backlog is random."""
    cluster = Cluster(root, program=first_release).start_all()
    blobs, groups = [os.urandom(16 * MIB), *NOTES], []
    for index in range(6):
        (phone,) = create_group(cluster, f"phone{index}")
        laptop = phone.add_device(f"laptop{index}")
        sync_devices([laptop, phone, laptop])
        with Session(phone) as session:
            # The phone answers the laptop's last poll with a full status.
            time.sleep(1)
            session.require_event("sent", key=session.send_blob(blobs[0]))
        if has_trigger:
            # SIGXFSZ ends the download, since the database and its log cannot hold the blob.
            limits = ["prlimit", f"--fsize={8 * MIB}", "--core=0"]
            run_command(*limits, *laptop.build_command("recv"), check=False)
            require(laptop.get_status()["inbox"] == 0, "the download was not interrupted")
        groups.append((phone, laptop, laptop.copy_directory(f"{laptop.name}-backup")))
        laptop.receive_inbox()
        phone.send_blobs(NOTES)

    cluster.upgrade_program()

    for phone, laptop, backup in groups:
        sync_devices([phone])
        require(decode_blobs(laptop.receive_inbox()[1]) == blobs, "the original lacks blobs")
        is_synced, inbox = backup.receive_inbox(3)
        assert not is_synced or len(decode_blobs(inbox)) == len(blobs)


def test_device_that_upgrades_after_relay_data_loss_stays_in_its_group(
    root, first_release, has_trigger, timeout_s
):
    cluster = Cluster(root, program=first_release).start_all()
    phone, tablet, laptop = create_group(cluster, "phone tablet laptop", release_after="8s")
    cluster.upgrade_program()
    sync_devices([phone, tablet] if has_trigger else [phone, tablet, laptop], 2)
    phone.send_blobs([b"before"])
    tablet.receive_inbox()
    cluster.erase_all_nodes()
    sessions = [Session(phone), Session(tablet)]
    # Several probe intervals, in which they repeat what the relay has lost.
    time.sleep(15)

    sessions.append(Session(laptop))
    sessions[0].send_blob(b"later")
    sessions[-1].send_blob(b"note")

    expected = [[b"note"], [b"before", b"later", b"note"], [b"before", b"later"]]
    assert wait_until(lambda: [sorted(s.list_blobs()) for s in sessions] == expected, timeout_s)


def test_blobs_that_a_removal_has_voided_are_reported_as_lost(root, first_release, has_trigger):
    cluster = Cluster(root, options=SMALL_QUOTA, program=first_release).start_all()
    phone, desktop, tablet, laptop = create_group(cluster, "phone desktop tablet laptop")
    if not has_trigger:
        tablet.send_blobs(NOTES)
    fill_mailboxes(desktop)
    phone.run_command("remove", tablet.get_id(), "--timeout=3s", check=False)
    sync_devices([laptop, tablet])
    if has_trigger:
        tablet.send_blobs(NOTES)
    sync_devices([phone])

    cluster.upgrade_program()
    sync_devices([phone, laptop, desktop, tablet], 3)

    assert_complete_or_told(laptop, NOTES, omits_snapshot_report=True)


def test_pruned_history_is_reported_as_lost_and_own_pruning_is_not(root, first_release):
    cluster = Cluster(root, program=first_release).start_all()
    phone, tablet = create_group(cluster, "phone tablet")
    phone.send_blobs(NOTES)
    sync_devices([tablet, phone], 3)
    phone.prune_inbox()
    tablet.prune_inbox()
    laptop = phone.add_device("laptop")
    sync_devices([laptop, phone, tablet], 3)

    cluster.upgrade_program()
    sync_devices([phone, tablet, laptop], 2)

    assert receive_imported_inbox(phone) == receive_imported_inbox(tablet) == (True, [])
    is_synced, inbox = receive_imported_inbox(laptop)
    assert is_synced and [event["event"] for event in inbox] == ["deferred", "lost"]


def test_removed_device_that_upgrades_first_does_not_split_the_group(
    root, first_release, has_trigger, timeout_s
):
    cluster = Cluster(root, options=SMALL_QUOTA, program=first_release).start_all()
    phone, desktop, tablet, laptop = create_group(cluster, "phone desktop tablet laptop")
    fill_mailboxes(desktop)
    phone.run_command("remove", tablet.get_id(), "--timeout=3s", check=False)

    cluster.upgrade_program()
    sync_devices([tablet, laptop, phone] if has_trigger else [phone, tablet, laptop])
    phone_session, laptop_session, _ = map(Session, (phone, laptop, tablet))
    phone_session.send_blob(b"note")

    assert wait_until(lambda: b"note" in laptop_session.list_blobs(), timeout_s)


def test_backup_adds_no_removed_device(root, first_release, has_trigger, timeout_s):
    cluster = Cluster(root, program=first_release).start_all()
    (phone,) = create_group(cluster, "phone")
    removed_ids = set()
    for batch_index in range(2 if has_trigger else 1):
        ids = [phone.add_device(f"device{batch_index}-{index}").get_id() for index in range(40)]
        if batch_index == 0:
            backup = phone.copy_directory("backup")
        for device_id in ids:
            phone.remove_device(device_id)
        removed_ids.update(ids)

    cluster.upgrade_program()
    phone.receive_inbox()
    session, _ = Session(phone), Session(backup)

    def list_member_ids():
        return {member["id"] for member in phone.get_status()["members"]}

    session.require_event("member_added")
    assert not wait_until(lambda: list_member_ids() & removed_ids, 120 if has_trigger else 20, 1)


def test_backup_stays_in_a_group_with_a_long_chain_of_adders(
    root, first_release, has_trigger, timeout_s
):
    """In the control, the founder adds every device."""
    cluster = Cluster(root, program=first_release).start_all()
    founder_name, *names = (f"device{index}-".ljust(64, "x") for index in range(50))
    (founder,) = create_group(cluster, founder_name)
    newest, backup = founder, founder.copy_directory("backup")
    for name in names:
        newest = (newest if has_trigger else founder).add_device(name)
        newest.receive_inbox()
    newest.send_blobs([b"note"])
    founder.receive_inbox()

    cluster.upgrade_program()
    sync_devices([newest, founder])
    session, _ = Session(backup), Session(newest)
    # The group is full.
    session.require_event("restored")
    backup.remove_device(founder.get_id(), "--force")

    assert wait_until(lambda: session.list_blobs() == [b"note"], timeout_s)


def test_backup_from_before_its_first_sync_rejoins(root, first_release, has_trigger, timeout_s):
    cluster = Cluster(root, program=first_release).start_all()
    if not has_trigger:
        cluster.upgrade_program()
    (phone,) = create_group(cluster, "phone")
    laptop = phone.add_device("laptop")
    backup = laptop.copy_directory("backup")
    laptop.receive_inbox()
    phone.send_blobs(NOTES)

    cluster.upgrade_program()
    sync_devices([phone, laptop])
    session, _ = Session(backup), Session(phone)

    assert wait_until(lambda: session.list_blobs() == NOTES, timeout_s)


def test_member_does_not_wait_for_a_removed_device(root, first_release, has_trigger, timeout_s):
    cluster = Cluster(root, program=first_release).start_all()
    phone, tablet, laptop = create_group(cluster, "phone tablet laptop", release_after="2s")
    phone.send_blobs(NOTES)
    with Session(phone), Session(tablet):
        require_condition(
            lambda: cluster.get_metric("node-0", "cells") < len(NOTES), "no note was evicted"
        )
    sync_devices([laptop])
    backup = laptop.copy_directory("backup")
    phone.run_command("remove", tablet.get_id(), "--timeout=3s", check=False)
    sync_devices([tablet, laptop])
    laptop = backup if has_trigger else laptop

    cluster.upgrade_program()
    laptop.remove_device(phone.get_id(), "--force")
    session, _ = Session(laptop), Session(tablet)

    assert session.wait_for_event("synced", timeout_s)


def test_low_memory_import_stays_within_15_mib(root, first_release, has_trigger):
    cluster = Cluster(root, program=first_release).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    blobs = [os.urandom(16 * MIB if has_trigger else 100) for _ in range(3)]
    phone.send_blobs(blobs)

    cluster.upgrade_program()

    assert sync_in_background(laptop.directory, is_low_memory=True)["peak_mib"] <= 15
    assert decode_blobs(laptop.receive_inbox(10)[1]) == blobs


@pytest.mark.known_issue("18.6")
def test_removal_releases_the_mailbox_of_a_device_that_never_upgraded(
    root, first_release, has_trigger, timeout_s
):
    cluster = Cluster(root, program=first_release).start_all()
    phone, tablet, laptop = create_group(cluster, "phone tablet laptop", release_after="1h")
    if not has_trigger:
        cluster.upgrade_program()
        sync_devices([phone, tablet, laptop], 2)
    phone.send_blobs([os.urandom(MIB)])
    sync_devices([tablet, phone])

    cluster.upgrade_program()
    with Session(phone), Session(tablet):
        phone.remove_device(laptop.get_id(), "--force")

        assert wait_until(lambda: cluster.get_metric("node-0", "cells") < 100, timeout_s)


def test_backup_that_upgrades_first_adds_a_later_member(
    root, first_release, has_trigger, timeout_s
):
    cluster = Cluster(root, program=first_release).start_all()
    (phone,) = create_group(cluster, "phone", release_after="10s")
    backup = phone.copy_directory("backup")
    laptop = phone.add_device("laptop")
    sync_devices([laptop, phone], 3)
    laptop.send_blobs(NOTES)
    sync_devices([phone, laptop], 3)

    cluster.upgrade_program()
    sync_devices([backup if has_trigger else laptop])

    with Session(laptop) as laptop_session, Session(backup) as session:
        session.send_blob(b"new")
        assert wait_until(lambda: session.list_blobs() == NOTES, timeout_s)
        assert wait_until(lambda: laptop_session.list_blobs()[-1:] == [b"new"], timeout_s)


def test_backup_gets_the_blobs_of_a_former_member_that_it_never_knew(
    root, first_release, has_trigger, timeout_s
):
    cluster = Cluster(root, program=first_release).start_all()
    phone, laptop = create_group(cluster, "phone laptop", release_after="10s")
    backup = laptop.copy_directory("backup")
    tablet = phone.add_device("tablet")
    sync_devices([tablet, laptop, phone], 2)
    tablet.send_blobs(NOTES)
    sync_devices([laptop, phone, tablet], 2)
    laptop.remove_device(tablet.get_id())
    sync_devices([phone, laptop], 3)

    cluster.upgrade_program()
    sync_devices([phone] if has_trigger else [phone, laptop])

    with Session(phone), Session(backup) as session:
        assert session.wait_for_event("synced", timeout_s) and session.list_blobs() == NOTES


def test_member_that_joined_after_a_removal_does_not_split_the_group(
    root, first_release, has_trigger, timeout_s
):
    cluster = Cluster(root, program=first_release).start_all()
    phone, tablet, laptop = create_group(cluster, "phone tablet laptop", release_after="10s")
    # Neither backup knows of the removal.
    removed, unaware = tablet.copy_directory("removed"), laptop.copy_directory("unaware")
    phone.remove_device(tablet.get_id())
    desktop = phone.add_device("desktop")
    sync_devices([desktop, phone, laptop, tablet], 3)

    cluster.upgrade_program()
    sync_devices([removed, unaware, *([desktop, phone] if has_trigger else [phone, desktop])])
    desktop_session, session, _ = map(Session, (desktop, unaware, phone))
    desktop_session.send_blob(b"note")

    assert wait_until(lambda: b"note" in session.list_blobs(), timeout_s)


def test_member_that_a_removed_device_has_added_stays_in_the_group(
    root, first_release, has_trigger, timeout_s
):
    cluster = Cluster(root, program=first_release).start_all()
    phone, tablet = create_group(cluster, "phone tablet", release_after="10s")
    removed = tablet.copy_directory("removed")
    laptop = phone.add_device("laptop")
    sync_devices([laptop, phone, tablet], 3)
    unaware = laptop.copy_directory("unaware")
    phone.remove_device(tablet.get_id())
    desktop = phone.add_device("desktop")
    sync_devices([desktop, phone, laptop, tablet], 3)

    cluster.upgrade_program()
    sync_devices([removed, unaware, removed, unaware])
    sync_devices([desktop, phone] if has_trigger else [phone, desktop])
    desktop_session, session, _ = map(Session, (desktop, unaware, phone))
    desktop_session.require_event("synced")
    desktop_session.send_blob(b"note")

    assert wait_until(lambda: b"note" in session.list_blobs(), timeout_s)


def test_backup_from_before_the_first_addition_reports_unreadable_blobs(
    root, first_release, has_trigger
):
    cluster = Cluster(root, program=first_release).start_all()
    (phone,) = create_group(cluster, "phone")
    backup = phone.copy_directory("backup")
    laptop = phone.add_device("laptop")
    sync_devices([laptop, phone], 3)
    laptop.send_blobs(NOTES)

    cluster.upgrade_program()

    device = backup if has_trigger else phone
    assert_complete_or_told(device, NOTES, omits_snapshot_report=not has_trigger)
    if has_trigger:
        losses = select_events(device.receive_synced_inbox(), "lost")
        assert [event["cause"] for event in losses] == ["import"]


def create_group_with_headers(root, releases, variant, has_headers):
    """Returns an upgraded phone, tablet and laptop, and the blobs that the laptop has pruned.

    With `has_headers`, 0.1.0 has given the laptop the headers of NOTES, which only the tablet has.
    """
    first_release, previous_release = releases
    cluster = Cluster(root, program=first_release).start_all()
    phone, tablet = create_group(cluster, "phone tablet")
    phone.send_blobs(NOTES)
    sync_devices([tablet, phone], 2)
    if has_headers:
        phone.prune_inbox()
    laptop = phone.add_device("laptop")
    sync_devices([laptop, phone], 3)
    phone.send_blobs([b"later"])
    if "two_senders" in variant:
        tablet.send_blobs([b"reply"])
    sync_devices([laptop, tablet, phone], 3)
    blobs = decode_blobs(laptop.receive_inbox()[1])
    if "pruned" in variant:
        laptop.prune_inbox()
    if "previous_release" in variant:
        cluster.stop_processes(*cluster.nodes, *cluster.gateways)
        cluster.program = previous_release
        cluster.start_all()
        sync_devices([phone, tablet, laptop], 2)
    cluster.upgrade_program()
    return phone, tablet, laptop, blobs if "pruned" in variant else []


@pytest.mark.parametrize(
    "variant",
    [
        "direct",
        "pruned",
        "previous_release",
        "pruned-previous_release",
        "two_senders-previous_release",
        "two_senders-pruned",
    ],
)
def test_blobs_of_imported_headers_are_recovered(
    root, first_release, previous_release, variant, has_trigger, timeout_s
):
    releases = first_release, previous_release
    phone, tablet, laptop, blobs = create_group_with_headers(root, releases, variant, has_trigger)
    expected_blobs = sorted([*NOTES, b"later", *([b"reply"] if "two_senders" in variant else [])])

    session, _, _ = map(Session, (laptop, phone, tablet))

    assert wait_until(lambda: sorted(blobs + session.list_blobs()) == expected_blobs, timeout_s)


@pytest.mark.parametrize("release", [None, "previous_release", "third_release"])
def test_last_holder_of_unproven_records_is_safe_to_wipe_only_after_their_backfill(
    root, first_release, request, release, has_trigger, timeout_s
):
    releases = first_release, release and request.getfixturevalue(release)
    variant = "two_senders-pruned-previous_release" if release else "two_senders-pruned"
    phone, tablet, laptop, _ = create_group_with_headers(root, releases, variant, has_trigger)

    with Session(laptop), Session(phone):
        tablet.run_command("handover", f"--timeout={timeout_s}s")

    is_synced, inbox = receive_imported_inbox(laptop)
    blobs = decode_blobs(inbox)
    kinds = [(event["event"], event.get("may_be_duplicate")) for event in inbox]
    assert is_synced and kinds == [("lost", None), *[("backfill", True)] * len(blobs)] * has_trigger
    # 0.2.0 has discarded which records came from their authors, so those return too.
    assert len(set(blobs)) == len(blobs) and (not has_trigger or set(NOTES) <= set(blobs))


def test_backup_is_not_confirmed_by_a_device_that_it_has_added(
    root, first_release, has_trigger, timeout_s
):
    cluster = Cluster(root, program=first_release).start_all()
    tablet, phone = create_group(cluster, "tablet phone")
    backup = phone.copy_directory("backup") if has_trigger else phone
    tablet.send_blobs(NOTES)
    sync_devices([phone, tablet, phone], 2)
    laptop = backup.add_device("laptop")
    sync_devices([backup, laptop], 2)

    cluster.upgrade_program()
    sync_devices([backup, laptop], 2)

    assert_complete_or_told(backup, NOTES)
    assert_complete_or_told(laptop, NOTES)
    with Session(tablet), Session(backup) as session:
        assert session.wait_for_event("synced", timeout_s) and session.list_blobs() == NOTES


def test_two_upgraded_members_are_synced_beside_a_dormant_one(root, first_release, timeout_s):
    cluster = Cluster(root, program=first_release).start_all()
    phone, tablet, _ = create_group(cluster, "phone tablet laptop")

    cluster.upgrade_program()

    sessions = [Session(phone), Session(tablet)]
    assert all(session.wait_for_event("synced", timeout_s) for session in sessions)
