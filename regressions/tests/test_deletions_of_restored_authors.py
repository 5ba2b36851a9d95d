"""After relay data loss, a quarantined deletion delays no later blob of a restored author."""

from harness.cluster import Cluster
from harness.deletions import send_blob
from harness.devices import Session, create_group, sync_devices
from harness.processes import require, wait_until


def test_blobs_of_a_restored_author_arrive_after_relay_data_loss(root, has_trigger, timeout_s):
    """Every member has seen the restore before the deletion. The tablet is then dormant."""
    cluster = Cluster(root).start_all()
    old_phone, laptop, tablet = create_group(cluster, "old-phone laptop tablet")
    phone = old_phone.copy_directory("phone")
    send_blob(old_phone, b"after the backup")
    sync_devices([old_phone, phone, laptop, tablet], 2)
    require(phone.get_id() != old_phone.get_id(), "the restore was not detected")
    phone.remove_device(old_phone.get_id(), "--force")
    sync_devices([phone, laptop, tablet], 2)

    blob_id = send_blob(phone, b"draft")
    sync_devices([laptop, phone], 2)
    if has_trigger:
        phone.run_command("delete", blob_id)
    send_blob(phone, b"sent before the loss")
    cluster.erase_all_nodes()

    expected_blobs = {b"sent before the loss", b"queued after the loss"}
    with Session(phone) as sender, Session(laptop) as recipient:
        sender.send_blob(b"queued after the loss")
        wait_until(lambda: expected_blobs <= set(recipient.list_blobs()), timeout_s)
    assert expected_blobs <= set(recipient.list_blobs()), recipient.events[-1:]
