"""A browser's device survives a power loss."""

import json
from pathlib import Path

from harness.cluster import Cluster
from harness.isolation import cut_power, mount_image
from harness.npm_package import PACKAGE_DIRECTORY
from harness.processes import require, require_condition, run_command

SCRIPT_PATH = Path(__file__).parents[1] / "harness/run_in_browser.mjs"


def run_in_browser(profile, statements):
    """Returns the result of `statements` or the kind of their error, once Chromium is killed."""
    operation = f"async ({{ Client }}) => {{ {statements} }}"
    command = ["node", SCRIPT_PATH, PACKAGE_DIRECTORY, profile, operation]
    output = run_command("env", "TMPDIR=/dev/shm", *command).stdout
    require_condition(lambda: not has_live_child(), "Chromium has not ended")
    return output


def has_live_child():
    """The process namespace has only this test and its descendants, and nothing reaps those."""
    paths = (path for path in Path("/proc").glob("[0-9]*/task/*/status") if path.parts[2] != "1")
    try:
        return any("State:\tZ" not in path.read_text() for path in paths)
    except OSError:
        return True


def test_queued_blobs_of_a_new_browser_device_survive_power_losses(root, has_trigger):
    volume = root / "volume"
    mount_image(volume, 512, "mkfs.ext4", "-q")
    profile = volume / "profile"
    # The profile is older than the device.
    require(run_in_browser(profile, 'return "started";') == "started", "Chromium has failed")
    run_command("sync", "--file-system", volume)
    options = json.dumps({"relayUrl": Cluster(root).url, "name": "Browser", "isOnline": False})
    send = "await client.send(new Uint8Array(200_000));"
    count = "return (await client.readOwnBlobs()).length;"

    for index, method in enumerate(["create", "open", "open"], start=1):
        start = f'const client = await Client.{method}("notes", {options});'
        assert run_in_browser(profile, f"{start} {send} {count}") == str(index)
        if has_trigger:
            cut_power(volume)
