"""`prune` ends on a device that has deferred many deleted blobs."""

import os
import shutil
import subprocess

from harness.cluster import Cluster
from harness.devices import Session, create_group, create_notes, parse_events
from harness.isolation import fill_volume, mount_volume
from harness.processes import MIB, SETUP_TIMEOUT_S, require_condition, wait_until

TIMEOUT_OPTION = f"--timeout={SETUP_TIMEOUT_S}s"


def delete_alternate_notes(device):
    """Sends 1,000 notes, and deletes every second one."""
    with Session(device) as session:
        *_, key = (session.send_blob(note) for note in create_notes(1000))
        session.require_event("sent", key=key)
    blob_ids = [event["id"] for event in session.list_events("queued")]
    device.run_command("delete", TIMEOUT_OPTION, *blob_ids[::2])


def assert_prune_ends(device, cursor, timeout_s):
    process = subprocess.Popen(device.build_command("prune", "--through", cursor))
    wait_until(lambda: process.poll() is not None, timeout_s)
    assert process.poll() == 0


def test_prune_ends_after_a_portion_of_a_former_member(root, has_trigger, timeout_s):
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    delete_alternate_notes(phone)
    phone.send_blobs([os.urandom(20_000) for _ in range(1000)])
    if has_trigger:
        phone.run_command("leave", TIMEOUT_OPTION, "--force")
    mount_volume(root / "volume", "128M")
    laptop.directory = shutil.move(laptop.directory, root / "volume" / laptop.name)
    fill_volume(root / "volume", 22 * MIB)
    inbox = []

    def has_portion():
        inbox[:] = parse_events(laptop.run_recv(3))
        return len(inbox) > 1000

    require_condition(has_portion, "no portion has arrived")

    assert_prune_ends(laptop, inbox[-1]["cursor"], timeout_s)


def test_prune_ends_after_relay_data_loss(root, has_trigger, timeout_s):
    """The tablet is dormant, and the laptop has ample free space."""
    cluster = Cluster(root).start_all()
    phone, laptop, _ = create_group(cluster, "phone laptop tablet")
    delete_alternate_notes(phone)
    phone.send_blobs([b"later"])
    if has_trigger:
        cluster.erase_all_nodes()
    with Session(phone), Session(laptop) as session:
        require_condition(lambda: b"later" in session.list_blobs(), "the last blob is missing")

    assert_prune_ends(laptop, session.list_events("blob")[-1]["cursor"], timeout_s)
