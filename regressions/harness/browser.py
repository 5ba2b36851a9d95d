"""The npm package in a page of Chromium."""

import json
from pathlib import Path

from .cluster import Cluster
from .devices import Device, create_group
from .npm_package import PACKAGE_DIRECTORY, add_web_listener, build_web_url
from .processes import SETUP_TIMEOUT_S, require, require_condition, run_command

SCRIPT_PATH = Path(__file__).with_name("run_in_browser.mjs")

# Ends the time in which IndexedDB has a copy of a new device's files.
END_MIRROR = """
    const request = indexedDB.open("sorrel/notes");
    await new Promise((resolve) => request.addEventListener("success", resolve));
    const store = request.result.transaction("device", "readwrite").objectStore("device");
    store.put({ startTimeMs: 0 }, "mirror");
    await (await Client.open("notes", { isOnline: false })).close();
"""


def run_in_browser(profile: Path, statements: str, quota_bytes: int | None = None) -> str:
    """Returns the result of `statements` or the kind of their error, once Chromium is killed."""
    operation = f"async ({{ Client }}) => {{ {statements} }}"
    command = ["node", SCRIPT_PATH, PACKAGE_DIRECTORY, profile, operation, quota_bytes or ""]
    output = run_command("env", "TMPDIR=/dev/shm", *command).stdout
    require_condition(lambda: not has_live_browser(), "Chromium has not ended")
    return output


def run_browser_device(profile: Path, statements: str) -> str:
    """Like `run_in_browser`, with the profile's device as `client`."""
    return run_in_browser(profile, f'const client = await Client.open("notes"); {statements}')


def start_browser_pair(root: Path, profile: Path) -> tuple[Cluster, Device]:
    """Starts a cluster, and returns a phone that is synced with a new device in `profile`."""
    cluster = Cluster(root)
    add_web_listener(cluster)
    (phone,) = create_group(cluster.start_all(), "phone")
    options = json.dumps({"relayUrl": build_web_url(cluster), "name": "Browser"})
    code = run_in_browser(profile, f'return (await Client.link("notes", {options})).getLinkCode();')
    phone.run_command("add", f"--timeout={SETUP_TIMEOUT_S}s", code)
    for _ in range(2):
        require(sync_browser_device(profile, SETUP_TIMEOUT_S) == "synced", "the browser waits")
        phone.receive_synced_inbox()
    return cluster, phone


def sync_browser_device(profile: Path, timeout_s: float) -> str:
    """Returns the type of the outcome."""
    return run_browser_device(profile, f"return (await client.syncOnce({timeout_s * 1000})).type;")


def has_live_browser() -> bool:
    """The process namespace has only this test and its descendants, and nothing reaps those."""

    def is_live_thread(directory: Path) -> bool:
        is_browser = "chrom" in (directory.parents[1] / "comm").read_text()
        return is_browser and "State:\tZ" not in (directory / "status").read_text()

    try:
        return any(map(is_live_thread, Path("/proc").glob("[0-9]*/task/*")))
    except OSError:
        return True
