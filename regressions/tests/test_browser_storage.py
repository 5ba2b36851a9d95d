"""A browser's device keeps the native promises about restores and full disks."""

import json
import os
import shutil
import socket
import threading

import pytest
from harness.browser import (
    END_MIRROR,
    run_browser_device,
    run_in_browser,
    start_browser_pair,
    sync_browser_device,
)
from harness.cluster import Cluster
from harness.devices import Device, Session, decode_blobs, sync_devices
from harness.isolation import fill_volume, mount_volume
from harness.processes import MIB, SETUP_TIMEOUT_S, require

FILL_PORT = 8081


def test_sent_blob_of_a_restored_browser_reaches_every_member(
    root, has_trigger, wrong_answer_timeout_s
):
    """The original adds a laptop that the phone does not know. The control loses no relay data."""
    profile, backup = root / "profile", root / "backup"
    cluster, phone = start_browser_pair(root, profile)
    shutil.copytree(profile, backup, symlinks=True)
    laptop = Device(cluster, "laptop")
    addition = f'await client.addDevice("{laptop.create_identity("link")}"); return "added";'
    require(run_browser_device(profile, addition) == "added", "the laptop was not added")
    laptop.receive_synced_inbox()
    if has_trigger:
        cluster.erase_all_nodes()

    with Session(phone):
        wait = f"{{ timeLimitMs: {min(wrong_answer_timeout_s, 30) * 1000} }}"
        send = f'await client.waitUntilSent(await client.send("note"), {wait}); return "sent";'
        result = run_browser_device(backup, send)

    require(result in ("sent", "timedOut"), f"result={result}")
    assert result != "sent" or b"note" in decode_blobs(laptop.receive_inbox(20)[1])


@pytest.mark.parametrize("call", ["prune", "deleteBlobs"])
def test_browser_frees_space_after_another_program_has_filled_the_disk(root, has_trigger, call):
    volume = root / "volume"
    mount_volume(volume, "512m")
    profile = volume / "profile"
    _, phone = start_browser_pair(root, profile)
    run_in_browser(profile, END_MIRROR)
    phone.send_blobs([os.urandom(MIB) for _ in range(24)])
    sync_devices([phone])
    require(sync_browser_device(profile, SETUP_TIMEOUT_S) == "synced", "the browser waits")
    argument = "entries.at(-1).cursor" if call == "prune" else "[entries[0].content.id]"

    # Chromium itself needs space to start, so the disk fills once the device is open.
    def fill_after_request():
        with socket.create_server(("127.0.0.1", FILL_PORT)) as listener, listener.accept()[0]:
            fill_volume(volume, 0 if has_trigger else 64 * MIB)

    threading.Thread(target=fill_after_request, daemon=True).start()
    result = run_in_browser(
        profile,
        f"""
        const client = await Client.open("notes", {{ isOnline: false }});
        const entries = [];
        for await (const entry of client.followInbox()) if (entries.push(entry) === 24) break;
        await new Promise((resolve) => (new WebSocket("ws://127.0.0.1:{FILL_PORT}").onclose = resolve));
        // Only a failed write shows a browser that its disk is full.
        await client.{call}({argument}).catch(() => client.{call}({argument}));
        return "freed";
        """,
    )

    assert result == "freed"


@pytest.mark.known_issue("53.3")
def test_leader_that_is_frozen_twice_without_its_site_ends_its_worker(root, has_trigger):
    """A frozen worker keeps the leader lock. Chromium freezes only a hidden page, so this sends the events."""
    options = json.dumps({"relayUrl": Cluster(root).url, "name": "Browser", "isOnline": False})
    statements = f"""
        let [loadCount, endCount] = [0, 0];
        globalThis.Worker = class extends Worker {{
            constructor(url, options) {{
                super(++loadCount > 2 && {json.dumps(has_trigger)} ? "/unreachable.js" : url, options);
                globalThis.loading = new Promise((resolve) => {{
                    for (const type of ["message", "error"]) this.addEventListener(type, resolve);
                }});
            }}
            terminate() {{
                endCount++;
                super.terminate();
            }}
        }};
        const client = await Client.create("notes", {options});
        for (const type of ["freeze", "resume"]) document.dispatchEvent(new Event(type));
        await loading;
        await client.getStatus();
        document.dispatchEvent(new Event("freeze"));
        return endCount;
    """

    assert run_in_browser(root / "profile", statements) == "2"
