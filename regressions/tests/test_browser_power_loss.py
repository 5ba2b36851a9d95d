"""A browser's device survives a power loss."""

import json
import shutil

import pytest
from harness.browser import END_MIRROR, run_in_browser
from harness.cluster import Cluster
from harness.isolation import cut_power, mount_image
from harness.processes import require, run_command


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


@pytest.mark.known_issue("34.2")
def test_queued_blob_survives_a_power_loss_before_a_late_writeback(root, has_trigger):
    """No namespace can delay writeback, so it deletes the index that Chromium does not sync."""
    profile = root / "profile"
    options = json.dumps({"relayUrl": Cluster(root).url, "name": "Browser", "isOnline": False})
    create = f'await (await Client.create("notes", {options})).send("note");'
    for statements in (create, END_MIRROR):
        result = run_in_browser(profile, f'{statements} return "done";')
        require(result == "done", f"result={result} of statements={statements}")
    (index_directory,) = profile.glob("Default/File System/*/t/Paths")
    if has_trigger:
        shutil.rmtree(index_directory)

    start = f'const client = await Client.open("notes", {options});'
    assert run_in_browser(profile, f"{start} return (await client.readOwnBlobs()).length;") == "1"
