"""The quarantine admits every `sent` deletion, and none that follows its author's removal."""

import time

import pytest
from harness.cluster import Cluster
from harness.deletions import request_deletion, select_gateway, send_blob
from harness.devices import Session, create_group, create_notes, decode_blobs, sync_devices
from harness.processes import SORREL, require, require_condition, wait_until

NOTES = create_notes(3)


def summarize_inbox(inbox):
    return [(e["event"], e.get("seq") or (e.get("first_seq"), e.get("last_seq"))) for e in inbox]


def test_sent_deletion_takes_effect_if_the_remover_lacks_it(root, has_trigger):
    """The new phone has the old phone's heads, but not all its records, when it removes that."""
    cluster = Cluster(root).start_all()
    old_phone, laptop = create_group(cluster, "old-phone laptop")
    old_id = old_phone.get_id()
    secret_id = send_blob(old_phone, b"secret")
    sync_devices([laptop, old_phone], 2)
    new_phone = old_phone.copy_directory("backup")

    old_phone.run_command("delete", secret_id)
    send_blob(old_phone, b"later")
    sync_devices([new_phone, old_phone, new_phone])
    if not has_trigger:
        laptop.receive_inbox(5)
    new_phone.remove_device(old_id, "--force")

    with Session(new_phone):
        sync_devices([laptop], 3)
        is_synced, inbox = laptop.receive_inbox(20)
    blobs = decode_blobs(inbox)
    assert (is_synced, b"secret" in blobs, b"later" in blobs) == (True, False, True), (
        summarize_inbox(inbox)[-5:]
    )


@pytest.mark.parametrize("runs_0_4_0", [False, True])
def test_stolen_original_deletes_nothing_after_its_copy_has_removed_it(
    root, has_trigger, fourth_release, runs_0_4_0
):
    """The laptop is dormant, so the restored phone removes its original without any heads."""
    stolen_program = fourth_release if runs_0_4_0 else SORREL
    cluster = Cluster(root, gateway_count=2, program=stolen_program).start_all()
    stolen_phone, laptop = create_group(cluster, "stolen-phone laptop")
    blob_ids = [send_blob(laptop, note) for note in NOTES]
    sync_devices([stolen_phone, laptop], 2)
    stolen_id = stolen_phone.get_id()
    restored_phone = stolen_phone.copy_directory("restored-phone")
    send_blob(stolen_phone, b"after the backup")
    sync_devices([stolen_phone])
    cluster.upgrade_program()
    stolen_phone.program = stolen_program
    if not has_trigger:
        sync_devices([restored_phone, laptop, restored_phone])
    select_gateway(restored_phone, 0)
    select_gateway(stolen_phone, 1)
    # This only makes node-2 serve the subscriptions of the stolen phone.
    cluster.network.partition_hosts(["gateway-1"], ["node-0", "node-1"])
    session = Session(stolen_phone)
    session.require_event("sent", key=session.send_blob(b"first upload"))
    time.sleep(1)
    cluster.network.partition_hosts(["node-2"], ["node-0", "node-1", "gateway-0"])
    restored_phone.run_recv(0.5)
    require(restored_phone.get_id() != stolen_id, "the restore was not detected")
    restored_phone.remove_device(stolen_id, "--force")

    request_deletion(session, blob_ids)
    time.sleep(5)
    session.kill_process()
    cluster.network.heal_partitions()
    cluster.wait_until_healthy()

    sync_devices([laptop, restored_phone], 3)
    inbox = restored_phone.receive_inbox(10)[1]
    assert set(NOTES) <= set(decode_blobs(inbox)), summarize_inbox(inbox)


def test_blobs_behind_a_deletion_arrive_after_relay_data_loss(root, has_trigger):
    """The tablet is dormant. The phone and the laptop stay connected."""
    cluster = Cluster(root).start_all()
    phone, laptop, _ = create_group(cluster, "phone laptop tablet")
    blob_id = send_blob(phone, b"draft")
    sync_devices([laptop, phone], 2)
    if has_trigger:
        phone.run_command("delete", blob_id)
    send_blob(phone, b"sent before the loss")
    cluster.erase_all_nodes()

    with Session(phone) as sender, Session(laptop) as recipient:
        sender.send_blob(b"queued after the loss")
        expected_blobs = {b"sent before the loss", b"queued after the loss"}
        wait_until(lambda: expected_blobs <= set(recipient.list_blobs()), 45)
        blobs = recipient.list_blobs()
    assert expected_blobs <= set(blobs), recipient.events[-3:]


@pytest.mark.parametrize(
    "syncs_after_upgrade", [pytest.param(False, marks=pytest.mark.known_issue("76.1")), True]
)
def test_deletion_from_before_the_upgrade_outlasts_its_author(
    root, has_trigger, fourth_release, syncs_after_upgrade
):
    """Bug 76.1. The laptop is dormant while the backup removes the phone."""
    cluster = Cluster(root, program=fourth_release).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    phone_id, secret_id = phone.get_id(), send_blob(phone, b"secret")
    sync_devices([laptop, phone], 2)
    backup = phone.copy_directory("backup")
    if not has_trigger:
        cluster.upgrade_program()
    phone.run_command("delete", secret_id)
    if has_trigger:
        cluster.upgrade_program()
    if syncs_after_upgrade:
        phone.receive_synced_inbox()
    require_condition(lambda: backup.run_recv(1) and backup.get_id() != phone_id, "no new ID")

    backup.remove_device(phone_id, "--force")

    assert decode_blobs(laptop.receive_synced_inbox()) == []


def test_sent_deletions_of_release_0_4_0_are_marked_beside_an_unsent_one(root, fourth_release):
    """Bug 76.5. The last deletion is signed, and finds the mailbox of the dormant laptop full."""
    cluster = Cluster(root, options=["--mailbox-quota", "32KiB"], program=fourth_release)
    phone, laptop = create_group(cluster.start_all(), "phone laptop")
    phone_id, blob_ids = phone.get_id(), []
    for _ in range(4):
        blob_ids += [send_blob(phone, note) for note in create_notes(10, f"after {len(blob_ids)}")]
        sync_devices([laptop, phone])
    first_blob = decode_blobs(laptop.receive_synced_inbox())[0]
    backup = phone.copy_directory("backup")
    phone.run_command("delete", blob_ids[0])
    results = (phone.run_command("delete", "--timeout=5s", id, check=False) for id in blob_ids[1:])
    require(any(result.returncode for result in results), "no deletion is refused")
    cluster.upgrade_program()
    phone.run_recv(30)
    require_condition(lambda: backup.run_recv(1) and backup.get_id() != phone_id, "no new ID")

    backup.remove_device(phone_id, "--force")

    assert first_blob not in decode_blobs(laptop.receive_synced_inbox())


def test_upgraded_member_applies_a_deletion_from_before_a_removal_by_a_backup(root, fourth_release):
    """Bug 92.1. The laptop is dormant until the upgrade."""
    cluster = Cluster(root, program=fourth_release).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    phone_id, secret_id = phone.get_id(), send_blob(phone, b"secret")
    sync_devices([laptop, phone], 2)
    backup = phone.copy_directory("backup")
    phone.run_command("delete", secret_id)
    require_condition(lambda: backup.run_recv(1) and backup.get_id() != phone_id, "no new ID")
    backup.remove_device(phone_id, "--force")

    cluster.upgrade_program()

    assert decode_blobs(laptop.receive_synced_inbox()) == []
