"""A peer's deletion frees the disk of a full device, also beside a roster change."""

import os
import shutil
from pathlib import Path

import pytest
from harness.cluster import Cluster
from harness.deletions import send_blob
from harness.devices import create_group, decode_blobs, parse_events, sync_devices
from harness.isolation import fill_volume, mount_volume
from harness.processes import MIB, SETUP_TIMEOUT_S, wait_until

TIMEOUT_OPTION = f"--timeout={SETUP_TIMEOUT_S}s"


def fill_phone(root, laptop, phone):
    """Leaves the phone 28 MiB of retained blobs, and no room for the next one in its mailbox.

    Returns their IDs, and the cursor of the last.
    """
    mount_volume(root / "volume", "128M")
    phone.directory = Path(shutil.move(phone.directory, root / "volume"))
    blob_ids = [send_blob(laptop, os.urandom(4 * MIB), "--retain") for _ in range(7)]
    sync_devices([laptop, phone], 2)
    cursor = phone.receive_synced_inbox()[-1]["cursor"]
    fill_volume(root / "volume", 3 * MIB)

    send_blob(laptop, os.urandom(MIB))
    return blob_ids, cursor


@pytest.mark.parametrize("change", ["add", "leave"])
def test_deletion_frees_a_full_device_beside_a_roster_change(root, has_trigger, timeout_s, change):
    laptop, phone = create_group(Cluster(root).start_all(), "laptop phone")
    blob_ids, cursor = fill_phone(root, laptop, phone)
    if has_trigger and change == "add":
        laptop.add_device("tablet")
    laptop.run_command("delete", TIMEOUT_OPTION, *blob_ids)
    send_blob(laptop, b"later")
    if has_trigger and change == "leave":
        laptop.run_command("leave", TIMEOUT_OPTION, "--force")

    assert_later_blob_arrives(phone, cursor, timeout_s)


@pytest.mark.known_issue("54.2")
def test_deletion_of_a_removed_device_of_release_0_4_0_frees_a_full_device(
    root, has_trigger, timeout_s, fourth_release
):
    """The tablet has acknowledged a blob that follows the deletion, and that the phone drops."""
    cluster = Cluster(root, program=fourth_release).start_all()
    laptop, phone, tablet = create_group(cluster, "laptop phone tablet")
    cluster.upgrade_program()
    laptop.program = fourth_release if has_trigger else None
    blob_ids, cursor = fill_phone(root, laptop, phone)
    laptop.run_command("delete", TIMEOUT_OPTION, *blob_ids)
    send_blob(laptop, os.urandom(MIB))
    send_blob(laptop, b"later")
    tablet.receive_synced_inbox()

    tablet.remove_device(laptop.get_id(), "--force")

    assert_later_blob_arrives(phone, cursor, timeout_s)


def assert_later_blob_arrives(phone, cursor, timeout_s):
    results = []

    def has_later_blob():
        phone.run_command("prune", "--through", cursor, check=False)
        arguments = ["--json", "--after", cursor, "--timeout=15s"]
        results.append(phone.run_command("recv", *arguments, check=False))
        return b"later" in decode_blobs(parse_events(results[-1]))

    assert wait_until(has_later_blob, timeout_s), results[-1].stderr
