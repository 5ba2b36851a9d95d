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
REQUEST_FILL = f"""
    await new Promise((resolve) => (new WebSocket("ws://127.0.0.1:{FILL_PORT}").onclose = resolve));
"""


def fill_volume_at_request(volume, free_bytes):
    """Chromium itself needs space to start, so the disk fills once a page runs `REQUEST_FILL`."""
    listener = socket.create_server(("127.0.0.1", FILL_PORT))

    def fill_after_request():
        with listener, listener.accept()[0]:
            fill_volume(volume, free_bytes)

    threading.Thread(target=fill_after_request, daemon=True).start()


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


@pytest.mark.known_issue("88.3")
def test_page_that_opens_after_relay_data_loss_gets_sent(root, has_trigger, timeout_s):
    """Both members are online. The control loses no relay data."""
    profile = root / "profile"
    cluster, phone = start_browser_pair(root, profile)
    if has_trigger:
        cluster.erase_all_nodes()

    with Session(phone):
        wait = f"{{ timeLimitMs: {timeout_s * 1000} }}"
        send = f'await client.waitUntilSent(await client.send("note"), {wait}); return "sent";'
        result = run_browser_device(profile, send)

    require(result in ("sent", "timedOut"), f"result={result}")
    assert result == "sent"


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

    fill_volume_at_request(volume, 0 if has_trigger else 64 * MIB)
    result = run_in_browser(
        profile,
        f"""
        const client = await Client.open("notes", {{ isOnline: false }});
        const entries = [];
        for await (const entry of client.followInbox()) if (entries.push(entry) === 24) break;
        {REQUEST_FILL}
        // Only a failed write shows a browser that its disk is full.
        await client.{call}({argument}).catch(() => client.{call}({argument}));
        // The next deletion needs the reserve too.
        const root = await navigator.storage.getDirectory();
        const file = await (await root.getDirectoryHandle("sorrel-notes")).getFileHandle("device.reserve");
        for (let index = 0; index < 1000; index++) {{
            await client.getStatus();
            if ((await file.getFile()).size > 0) return "freed";
        }}
        return "the reserve is empty";
        """,
    )

    assert result == "freed"


def test_failed_write_to_indexeddb_is_no_loss_of_a_persistent_device(root, has_trigger):
    """Bug 84.2. The write is the app's own. The control has free space."""
    volume = root / "volume"
    mount_volume(volume, "256m")
    profile = volume / "profile"
    permissions = {"durable_storage": {"http://127.0.0.1:8080,*": {"setting": 1}}}
    (profile / "Default").mkdir(parents=True)
    preferences = {"profile": {"content_settings": {"exceptions": permissions}}}
    (profile / "Default/Preferences").write_text(json.dumps(preferences))
    options = json.dumps({"relayUrl": Cluster(root).url, "name": "Browser", "isOnline": False})
    create = f'await (await Client.create("notes", {options})).send("note");'
    is_persistent = run_in_browser(profile, f"{create} return navigator.storage.persisted();")
    require(is_persistent == "true", f"is_persistent={is_persistent}")
    run_in_browser(profile, END_MIRROR)

    fill_volume_at_request(volume, 0 if has_trigger else 64 * MIB)
    statements = f"""
        const client = await Client.open("notes", {{ isOnline: false }});
        const request = indexedDB.open("app");
        request.onupgradeneeded = () => request.result.createObjectStore("values");
        await new Promise((resolve) => (request.onsuccess = resolve));
        {REQUEST_FILL}
        const transaction = request.result.transaction("values", "readwrite");
        transaction.objectStore("values").put(crypto.getRandomValues(new Uint8Array(50_000)), 0);
        await new Promise((resolve) => (request.result.onclose = transaction.oncomplete = resolve));
        // The worker gets its own event at about the same time.
        for (let index = 0; index < 100; index++) await client.getStatus();
        return (await client.readOwnBlobs()).length;
    """

    assert run_in_browser(profile, statements) == "1"


@pytest.mark.known_issue("48.1")
def test_browser_receives_a_backlog_above_its_quota(root, has_trigger):
    """The control's `maxDatabaseBytes` divides the backlog into portions."""
    profile = root / "profile"
    _, phone = start_browser_pair(root, profile)
    run_in_browser(profile, END_MIRROR)
    phone.send_blobs([os.urandom(300_000) for _ in range(100)])
    options = json.dumps({} if has_trigger else {"maxDatabaseBytes": 6 * MIB})
    statements = f"""
        const client = await Client.open("notes", {options});
        let [blobCount, idleCount, cursor] = [0, 0];
        while (blobCount < 100 && idleCount++ < {20 if has_trigger else 100}) {{
            await client.syncOnce(3000).catch(() => {{}});
            for (let page; (page = await client.readInbox(cursor)).length; idleCount = 0) {{
                [blobCount, cursor] = [blobCount + page.length, page.at(-1).cursor];
            }}
            await client.prune(cursor).catch(() => {{}});
        }}
        return blobCount;
    """

    assert run_in_browser(profile, statements, 48 * MIB) == "100"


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
