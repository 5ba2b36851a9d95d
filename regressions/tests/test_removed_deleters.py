"""A deletion that a device signs after its removal has returned erases nothing on the members."""

import time

from harness.cluster import Cluster
from harness.deletions import request_deletion, select_gateway, send_blob
from harness.devices import Session, create_group, create_notes, decode_blobs, sync_devices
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


def test_removed_device_deletes_nothing_through_a_partitioned_node(root, has_trigger):
    """The deletion must reach node-2 within the 3 s for which that keeps its subscriptions."""
    cluster = Cluster(root, gateway_count=2).start_all()
    (phone, stolen_device, laptop), blob_ids = create_family(cluster)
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

    assert_notes_remain(phone, laptop)
