"""Relay data loss that no missing token shows: of some shards, or with backups or old members."""

import copy
import os
import shutil
import signal
import time
from itertools import compress

import pytest
from harness.cluster import Cluster
from harness.devices import (
    Device,
    Session,
    assert_complete_or_told,
    create_group,
    create_groups,
    create_notes,
    decode_blobs,
    select_events,
    sync_devices,
)
from harness.isolation import mount_volume
from harness.processes import (
    MIB,
    SETUP_TIMEOUT_S,
    SORREL,
    map_in_parallel,
    require_condition,
    wait_until,
)

NOTES = create_notes(5)


def has_notes_or_loss_report(inbox):
    return decode_blobs(inbox) == NOTES or bool(select_events(inbox, "lost"))


def is_falsely_synced(device, timeout_s):
    is_synced, inbox = device.receive_inbox(timeout_s)
    return is_synced and not has_notes_or_loss_report(inbox)


def test_device_is_not_falsely_synced_after_most_disks_are_erased(root, has_trigger):
    cluster = Cluster(root, zones="aabbcc").start_all()
    groups = create_groups(cluster, 14, size=5)

    def send_in_new_epoch(group):
        phone = group[0]
        phone.add_device(f"{phone.name}-tablet")
        phone.send_blobs(NOTES)

    map_in_parallel(send_in_new_epoch, groups)
    if has_trigger:
        # Half of the shards survive, so a quarter of the devices keep only their older mailbox.
        cluster.erase_nodes(*cluster.nodes[1:])
        cluster.wait_until_healthy()

    laptops = [device for group in groups for device in group[1:]]
    results = map_in_parallel(lambda laptop: is_falsely_synced(laptop, 10), laptops)
    assert not any(results), f"{sum(results)} of {len(results)} are synced without sent blobs"


def test_device_is_not_falsely_synced_if_the_surviving_replica_has_missed_the_blobs(
    root, has_trigger, timeout_s
):
    cluster = Cluster(root).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    cluster.stop_processes("node-0")
    phone.send_blobs(NOTES)
    if has_trigger:
        cluster.erase_nodes("node-1", "node-2")
    cluster.start_processes("node-0")
    cluster.wait_until_healthy()

    assert not is_falsely_synced(laptop, 10)
    with Session(phone):
        assert decode_blobs(laptop.receive_inbox(timeout_s)[1]) == NOTES


def test_fork_is_reported_on_a_device_whose_mailbox_has_survived(root, has_trigger, timeout_s):
    cluster = Cluster(root, zones="aabbcc").start_all()

    def prepare_group(index):
        phone, laptop = create_group(cluster, f"phone{index} laptop{index}", release_after="8s")
        tablet = phone.add_device(f"tablet{index}")
        phone.send_blobs(NOTES)
        sync_devices([tablet, phone])
        return phone, laptop, tablet

    def has_missed_tablet(group):
        """Connects the laptop alone, and lets it claim the entry's slot if that is lost."""
        laptop = group[1]
        laptop.receive_inbox(10)
        if len(laptop.get_status()["members"]) != 2:
            return False
        laptop.add_device(f"{laptop.name}-desktop")
        return True

    groups = map_in_parallel(prepare_group, range(48))
    if has_trigger:
        # Half of the shards survive, and about half of the groups fork.
        cluster.erase_nodes(*cluster.nodes[1:])
        cluster.wait_until_healthy()
    affected_groups = compress(groups, map_in_parallel(has_missed_tablet, groups))
    sessions = [[Session(device) for device in group] for group in affected_groups]

    def list_partly_forked_groups():
        """Lists the states of phone, laptop and tablet if only some of them are `forked`."""
        states = ([session.get_sync_state() for session in group] for group in sessions)
        return [group for group in states if 0 < group.count("forked") < len(group)]

    if has_trigger:
        require_condition(
            lambda: any(s.get_sync_state() == "forked" for group in sessions for s in group),
            "no device is `forked`",
        )
    # Members probe each other every 2 s, so the other forks are found within this delay.
    time.sleep(15)

    is_consistent = wait_until(lambda: not list_partly_forked_groups(), min(timeout_s, 20))
    assert is_consistent, list_partly_forked_groups()


def test_forced_removal_causes_a_loss_report_beside_a_member_on_the_previous_release(
    root, has_trigger, timeout_s, previous_release, third_release
):
    """The tablet's answer is in the laptop's mailbox when that is upgraded."""
    cluster = Cluster(root, program=third_release).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    tablet = Device(copy.copy(cluster), "tablet")
    if has_trigger:
        tablet.cluster.program = previous_release
    phone.run_command("add", f"--timeout={SETUP_TIMEOUT_S}s", tablet.create_identity("link"))
    for device in (tablet, laptop, phone) * 2:
        device.run_command("recv", f"--timeout={SETUP_TIMEOUT_S}s")
    phone.send_blobs(NOTES)
    cluster.erase_all_nodes()
    sync_devices([laptop])

    laptop.remove_device(phone.get_id(), "--force")
    sync_devices([tablet], 2)
    cluster.upgrade_program()

    assert not laptop.receive_inbox(10)[0]
    tablet.cluster.program = SORREL
    Session(tablet)
    assert has_notes_or_loss_report(laptop.receive_inbox(timeout_s)[1])


@pytest.mark.parametrize("has_synced", [True, False])
def test_backup_of_a_group_of_one_is_not_falsely_synced(root, has_trigger, has_synced):
    cluster = Cluster(root).start_all()
    phone = Device(cluster, "phone")
    phone.create_identity("create")
    if has_synced:
        phone.run_command("recv", f"--timeout={SETUP_TIMEOUT_S}s")
    backup = phone.copy_directory("backup")
    laptop = phone.add_device("laptop")
    sync_devices([laptop, phone])
    laptop.send_blobs(NOTES)
    if has_trigger:
        cluster.erase_all_nodes()

    # `recv` may fail, since no member is online.
    assert not is_falsely_synced(backup, 60)


@pytest.mark.parametrize("is_in_place", [False, True])
def test_blobs_of_a_restored_sender_arrive_or_are_reported_as_lost(
    root, has_trigger, timeout_s, is_in_place
):
    cluster = Cluster(root).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    backup = phone.copy_directory("backup")
    phone.send_blobs(NOTES)
    if has_trigger:
        cluster.erase_all_nodes()
    original_id = phone.get_id()
    if is_in_place:
        shutil.copytree(backup.directory, phone.directory, dirs_exist_ok=True)
        backup = phone

    with Session(backup), Session(laptop) as session:
        assert wait_until(lambda: has_notes_or_loss_report(list(session.events)), timeout_s)

        if has_trigger:
            assert wait_until(lambda: original_id in backup.get_status()["silent"], timeout_s)
            assert not session.list_events("synced")
        backup.remove_device(original_id, "--force")
        assert backup.try_send(b"later note", timeout_s)
        assert laptop.receive_inbox(timeout_s)[0]


def test_dormant_device_rejoins_after_its_only_peer_was_replaced(root, has_trigger, timeout_s):
    cluster = Cluster(root).start_all()
    old_phone, laptop = create_group(cluster, "old-phone laptop", release_after="8s")
    new_phone = old_phone.add_device("new-phone")
    with Session(old_phone):
        new_phone.run_command("recv", f"--timeout={SETUP_TIMEOUT_S}s")
    sync_devices([new_phone, old_phone, new_phone])
    new_phone.remove_device(old_phone.get_id())
    new_phone.send_blobs(NOTES)
    if has_trigger:
        cluster.erase_all_nodes()

    with Session(new_phone), Session(laptop) as session:

        def is_complete_or_forked():
            return session.list_blobs() == NOTES or session.get_sync_state() == "forked"

        is_resolved = wait_until(is_complete_or_forked, timeout_s)
        assert is_resolved, f"sync_state={session.get_sync_state()}"


@pytest.mark.parametrize("first_command", ["send", "add"])
def test_device_that_is_moved_before_its_first_sync_works(
    root, has_trigger, timeout_s, first_command
):
    phone = Device(Cluster(root).start_all(), "phone")
    phone.create_identity("create")
    if has_trigger:
        phone = phone.copy_directory("moved")
    devices = [phone]
    if first_command == "add":
        devices.append(phone.add_device("laptop"))
        sync_devices(devices, 3)

    assert phone.try_send(b"note", timeout_s)

    for device in devices:
        is_synced, inbox = device.receive_inbox(timeout_s)
        causes = [event["cause"] for event in select_events(inbox, "lost")]
        expected_causes = ["copied_directory"] if has_trigger and device is phone else []
        assert (is_synced, causes) == (True, expected_causes)


@pytest.mark.parametrize("has_old_sync", [False, True])
def test_app_upgrade_starts_a_recovery_for_a_loss_that_has_left_the_token(
    root, has_trigger, previous_release, third_release, has_old_sync, timeout_s
):
    """With `has_old_sync`, the laptop connects after the loss, and before its upgrade."""
    cluster = Cluster(root, program=third_release).start_all()
    cluster.program = previous_release
    phone, laptop = create_group(cluster, "phone laptop")
    cluster.stop_processes("node-0")
    phone.send_blobs(NOTES)
    cluster.program = third_release
    if has_trigger:
        cluster.erase_nodes("node-1", "node-2")
    cluster.start_processes("node-0")
    cluster.wait_until_healthy()
    if has_old_sync:
        cluster.program = previous_release
        laptop.send_blobs([b"after the loss"])
    cluster.upgrade_program()

    assert not is_falsely_synced(laptop, 10)
    with Session(phone):
        assert decode_blobs(laptop.receive_inbox(timeout_s)[1]) == NOTES


def test_app_upgrade_recovers_once_from_a_loss_that_it_cannot_date(
    root, has_trigger, timeout_s, previous_release, third_release
):
    cluster = Cluster(root, options=["--shards", 16], program=third_release).start_all()
    if has_trigger:
        create_group(cluster, "stranger other")
        cluster.erase_nodes("node-0", "node-1")
        cluster.wait_until_healthy()
    cluster.program = previous_release
    phone, laptop = create_group(cluster, "phone dormant-laptop")
    phone.send_blobs([b"before the app upgrade"])

    cluster.upgrade_program()

    if has_trigger:
        result = phone.run_command("recv", "--timeout=10s", check=False)
        assert "the relay may have lost data; sync dormant-laptop" in result.stderr
        Session(laptop)
    assert phone.try_send(b"note", timeout_s)
    is_synced, inbox = phone.receive_inbox(timeout_s)
    assert is_synced and [event["cause"] for event in inbox] == ["relay_data_loss"] * has_trigger


def test_device_is_not_falsely_synced_after_damage_to_both_copies(root, has_trigger):
    """The control damages one of the two copies."""
    cluster = Cluster(root, options=["--shards", 1]).start_all()
    (phone, laptop), (filler, _) = create_groups(cluster, 2)
    # The tokens stay in a large run, which is not merged with the next one.
    filler.send_blobs([os.urandom(4 * MIB)])
    cluster.wait_until_healthy()
    cluster.restart_nodes(*cluster.nodes)
    time.sleep(3)
    cluster.stop_processes("node-2", signal_number=signal.SIGTERM)
    earlier_runs = set(cluster.directory.glob("*/data/*.run"))
    phone.send_blobs([b"note"])
    cluster.stop_processes("node-0", "node-1", signal_number=signal.SIGTERM)
    for name in cluster.nodes[: 2 if has_trigger else 1]:
        for path in set(cluster.get_data_directory(name).glob("*.run")) - earlier_runs:
            path.write_bytes(bytes(os.path.getsize(path)))
    cluster.start_processes(*cluster.nodes)
    cluster.wait_until_healthy()
    time.sleep(6)

    assert_complete_or_told(laptop, [b"note"])


def test_sync_of_a_departed_member_ends_the_wait_after_data_loss(root, has_trigger, timeout_s):
    """Without the trigger, the members learn of the departure before the loss."""
    cluster = Cluster(root).start_all()
    phone, laptop, tablet = create_group(cluster, "phone laptop tablet")
    tablet.run_command("leave")
    if not has_trigger:
        sync_devices([phone, laptop])
    cluster.erase_all_nodes()

    sync_devices([tablet, phone, laptop], 2)

    with Session(laptop):
        assert phone.receive_inbox(timeout_s)[0]


def test_each_moved_device_removes_its_own_id_after_data_loss(root, has_trigger):
    """The trigger is the second moved directory."""
    cluster = Cluster(root).start_all()
    devices = create_group(cluster, "phone laptop tablet")
    devices[0].send_blobs([b"note"])
    moved_devices = devices[1 if has_trigger else 2 :]
    mount_volume(root / "volume", "400m")
    for device in moved_devices:
        device.directory = shutil.move(device.directory, root / "volume")
    cluster.erase_nodes("node-1", "node-2")
    cluster.wait_until_healthy()
    for device in devices * 2:
        device.receive_inbox(1)

    for device in moved_devices:
        if device.get_id() in device.get_status()["silent"]:
            result = device.run_command("remove", "--force", device.get_id(), check=False)
            assert "cannot remove itself" not in result.stderr
