"""Devices after all disks of the relay were erased."""

import time

from harness.cluster import Cluster
from harness.devices import (
    Session,
    assert_complete_or_told,
    create_group,
    create_notes,
    sync_devices,
)
from harness.faults import SlowLink
from harness.processes import map_in_parallel, wait_until

NOTES = create_notes(5)


def test_device_without_a_token_in_its_epoch_is_not_falsely_synced(root, has_trigger):
    cluster = Cluster(root).start_all()
    link = SlowLink(round_trip_s=1)

    def prepare_laptop(index):
        phone, laptop = create_group(cluster, f"phone{index} laptop{index}")
        phone.add_device(f"tablet{index}")
        if has_trigger:
            # One of these delays ends the process between its new epoch and its first token there.
            session = Session(laptop, "--proxy", link.url)
            session.require_event("member_added")
            time.sleep(0.5 * index)
            session.kill_process()
        else:
            sync_devices([laptop])
        phone.send_blobs(NOTES)
        return laptop

    laptops = map_in_parallel(prepare_laptop, range(12))
    cluster.erase_all_nodes()

    map_in_parallel(lambda laptop: assert_complete_or_told(laptop, NOTES), laptops)


def test_device_that_joins_afterwards_is_not_falsely_synced(root, has_trigger):
    cluster = Cluster(root).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    phone.send_blobs(NOTES)
    if has_trigger:
        cluster.erase_all_nodes()
    sync_devices([laptop])

    desktop = laptop.add_device("desktop")
    sync_devices([desktop, laptop], 2)

    assert_complete_or_told(desktop, NOTES)


def test_forced_removal_of_the_only_holder_causes_a_loss_report(root, has_trigger):
    cluster = Cluster(root).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    phone.send_blobs(NOTES)
    if has_trigger:
        cluster.erase_all_nodes()
    sync_devices([laptop])

    laptop.remove_device(phone.get_id(), "--force")

    assert_complete_or_told(laptop, NOTES)


def test_removed_device_gets_no_sent(root, has_trigger, timeout_s):
    cluster = Cluster(root).start_all()
    phone, tablet, laptop = create_group(cluster, "phone tablet laptop", release_after="8s")
    phone.remove_device(laptop.get_id())
    sync_devices([tablet, phone])
    if has_trigger:
        cluster.erase_all_nodes()

    with Session(phone) as session, Session(tablet):
        session.require_event("delivered", key=session.send_blob(b"from a member"))
        removed_session = Session(laptop)
        removed_session.send_blob(b"from the removed device")

        assert removed_session.wait_for_event("removed", timeout_s)
        assert not removed_session.list_events("sent")


def test_fork_is_reported_on_every_device_that_lacks_blobs(root, has_trigger, timeout_s):
    cluster = Cluster(root).start_all()
    phone, laptop, tablet = create_group(cluster, "phone laptop tablet", release_after="8s")
    watch = phone.add_device("watch")
    phone.send_blobs(NOTES)
    sync_devices([watch, phone])
    if has_trigger:
        cluster.erase_all_nodes()

    desktop = laptop.add_device("desktop")
    Session(phone), Session(watch)
    sessions = [Session(device) for device in (laptop, tablet, desktop)]

    def is_told(session):
        return session.list_blobs() == NOTES or session.get_sync_state() == "forked"

    assert wait_until(lambda: all(map(is_told, sessions)), timeout_s)
