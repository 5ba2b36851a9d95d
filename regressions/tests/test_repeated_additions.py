"""An addition that succeeds has given the device exactly the requested right."""

import pytest
from harness.cluster import Cluster
from harness.deletions import send_blob
from harness.devices import Device, create_group, decode_blobs, sync_devices
from harness.processes import SETUP_TIMEOUT_S, require

TIMEOUT_OPTION = f"--timeout={SETUP_TIMEOUT_S}s"


@pytest.mark.parametrize("first_adder_name", ["phone", "laptop"])
def test_successful_restricted_addition_withholds_the_right(root, has_trigger, first_adder_name):
    """The first `add` lacks the option, so the user repeats the command. It may fail instead."""
    cluster = Cluster(root).start_all()
    devices = {device.name: device for device in create_group(cluster, "phone laptop")}
    phone, tablet = devices["phone"], Device(cluster, "tablet")
    link_code = tablet.create_identity("link")
    if has_trigger:
        devices[first_adder_name].run_command("add", TIMEOUT_OPTION, link_code)

    addition = phone.run_command(
        "add", TIMEOUT_OPTION, "--no-roster-changes", link_code, check=False
    )
    require(has_trigger or addition.returncode == 0, addition.stderr)
    blob_id = send_blob(phone, b"note")
    sync_devices([*devices.values(), tablet], 2)
    require(decode_blobs(tablet.receive_synced_inbox()) == [b"note"], "the tablet lacks the note")

    deletion = tablet.run_command("delete", TIMEOUT_OPTION, blob_id, check=False)
    removal = tablet.run_command("remove", TIMEOUT_OPTION, "--force", phone.get_id(), check=False)

    assert addition.returncode != 0 or (deletion.returncode, removal.returncode) == (1, 1)
