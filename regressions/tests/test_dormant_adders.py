"""A new device gets the blobs of connected members while its adder is dormant."""

import subprocess

from harness.cluster import Cluster
from harness.deletions import send_blob
from harness.devices import Device, Session, create_group, sync_devices
from harness.faults import SlowLink
from harness.processes import SETUP_TIMEOUT_S, require, require_condition, wait_until


def test_new_device_gets_blobs_after_an_interrupted_add(root, has_trigger, timeout_s):
    """The group has never deleted a blob. The tablet stays connected."""
    cluster = Cluster(root).start_all()
    phone, tablet = devices = create_group(cluster, "phone tablet")
    send_blob(tablet, b"earlier")
    sync_devices(devices)
    new_device = Device(cluster, "new", phone.options)
    link = SlowLink(round_trip_s=3)
    options = [f"--proxy={link.url}", f"--timeout={SETUP_TIMEOUT_S}s"]
    command = phone.build_command("add", *options, new_device.create_identity("link"))

    with Session(tablet) as tablet_session:
        adder = subprocess.Popen(command)
        if has_trigger:
            require_condition(lambda: len(tablet.get_status()["members"]) == 3, "no roster change")
            adder.kill()
        require((adder.wait() != 0) == has_trigger, f"`add` has exit_code={adder.returncode}")
        with Session(new_device) as session:
            require_condition(session.get_sync_state, "the new device has not joined")
            tablet_session.send_blob(b"later")
            wait_until(lambda: len(session.list_blobs()) == 2, timeout_s)

    assert session.list_blobs() == [b"earlier", b"later"], session.events[-1:]
