"""A deletion that a device signs after its removal has returned erases nothing on the members."""

import time

import pytest
from harness.cluster import Cluster
from harness.deletions import request_deletion, select_gateway, send_blob
from harness.devices import (
    Session,
    create_group,
    create_notes,
    decode_blobs,
    select_events,
    sync_devices,
)
from harness.processes import require

NOTES = create_notes(3)


def create_family(cluster):
    """Returns the three devices, and the IDs of the notes that the phone has sent to the others."""
    devices = create_group(cluster, "phone stolen laptop")
    blob_ids = [send_blob(devices[0], note) for note in NOTES]
    sync_devices(devices, 2)
    require(decode_blobs(devices[2].receive_synced_inbox()) == NOTES, "the laptop lacks a note")
    return devices, blob_ids


def assert_notes_remain(phone, laptop):
    sync_devices([laptop, phone], 2)
    inboxes = {device.name: device.receive_synced_inbox() for device in (laptop, phone)}
    kinds = {name: [event["event"] for event in inbox] for name, inbox in inboxes.items()}
    assert set(NOTES) <= set(decode_blobs(inboxes["laptop"])), kinds
    assert "deletion" not in kinds["phone"], kinds


def test_removed_device_deletes_nothing_after_relay_data_loss(root, has_trigger):
    """The laptop has been dormant since before the removal, and syncs before the phone."""
    cluster = Cluster(root).start_all()
    (phone, stolen_device, laptop), blob_ids = create_family(cluster)
    phone.remove_device(stolen_device.get_id())
    if has_trigger:
        cluster.erase_all_nodes()

    deletion = stolen_device.run_command("delete", "--timeout=10s", *blob_ids, check=False)
    require(deletion.returncode == 1, "the deletion of a removed device has become `sent`")

    assert_notes_remain(phone, laptop)


@pytest.mark.parametrize(
    "reader_name", [pytest.param("laptop", marks=pytest.mark.known_issue("30.3")), "phone"]
)
def test_removed_device_deletes_nothing_beside_a_member_of_release_0_4_0(
    root, has_trigger, fourth_release, reader_name
):
    """Only the phone is upgraded. The dormant laptop applies the deletion, and forwards it."""
    cluster = Cluster(root, program=fourth_release).start_all()
    (phone, stolen_device, laptop), blob_ids = create_family(cluster)
    cluster.upgrade_program()
    stolen_device.program = laptop.program = fourth_release
    phone.remove_device(stolen_device.get_id())
    if has_trigger:
        cluster.erase_all_nodes()

    stolen_device.run_command("delete", "--timeout=10s", *blob_ids, check=False)

    sync_devices([laptop, phone], 4)
    inbox = {"laptop": laptop, "phone": phone}[reader_name].receive_synced_inbox()
    assert not select_events(inbox, "deletion"), inbox


def delete_through_partitioned_node(cluster, phone, stolen_device, blob_ids, has_trigger):
    """The deletion must reach node-2 within the 3 s for which that keeps its subscriptions."""
    stolen_id = stolen_device.get_id()
    select_gateway(phone, 0)
    select_gateway(stolen_device, 1)
    # This only makes node-2 serve the subscriptions of the stolen device.
    cluster.network.partition_hosts(["gateway-1"], ["node-0", "node-1"])
    session = Session(stolen_device)
    session.require_event("sent", key=session.send_blob(b"first upload"))
    time.sleep(1)
    if has_trigger:
        cluster.network.partition_hosts(["node-2"], ["node-0", "node-1", "gateway-0"])
    phone.remove_device(stolen_id)

    request_deletion(session, blob_ids)
    time.sleep(5)
    session.kill_process()
    cluster.network.heal_partitions()
    cluster.wait_until_healthy()


def test_removed_device_deletes_nothing_through_a_partitioned_node(root, has_trigger):
    cluster = Cluster(root, gateway_count=2).start_all()
    (phone, stolen_device, laptop), blob_ids = create_family(cluster)

    delete_through_partitioned_node(cluster, phone, stolen_device, blob_ids, has_trigger)

    assert_notes_remain(phone, laptop)


def test_snapshot_voids_a_deletion_that_a_member_of_release_0_4_0_forwards(
    root, has_trigger, fourth_release
):
    """The tablet is upgraded. It has been dormant since before the removal, like the laptop."""
    cluster = Cluster(root, gateway_count=2, program=fourth_release).start_all()
    (phone, stolen_device, laptop), blob_ids = create_family(cluster)
    tablet = phone.add_device("tablet")
    sync_devices([tablet, phone, stolen_device, laptop], 2)
    cluster.upgrade_program()
    stolen_device.program = laptop.program = fourth_release

    delete_through_partitioned_node(cluster, phone, stolen_device, blob_ids, has_trigger)

    sync_devices([laptop, tablet, phone], 4)
    assert set(NOTES) <= set(decode_blobs(tablet.receive_synced_inbox()))
    assert not select_events(phone.receive_synced_inbox(), "deletion")
