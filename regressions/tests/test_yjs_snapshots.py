"""The snapshot recipe of the app guide, through the `Replica` of `yjs_document.py`."""

import asyncio
import os
import runpy
from datetime import timedelta
from pathlib import Path

from harness.cluster import Cluster
from harness.processes import require

EXAMPLE = Path(__file__).parents[2] / "crates/sorrel-ffi/examples/yjs_document.py"
TIME_LIMIT = timedelta(seconds=60)
QUOTA_BYTES = 256 << 10


def load_example(url):
    """Returns the globals of the example, without running its `main`."""
    os.environ["SORREL_RELAY_URL"] = url
    return runpy.run_path(str(EXAMPLE))


async def edit_document(url, has_refusal):
    """Returns the text of each device once all are synced."""
    from sorrel import Client, DeviceConfig, SorrelError

    example = load_example(url)
    link_replica = example["link_replica"]
    phone = example["Replica"](await Client.create("phone", url, DeviceConfig(name="phone")))
    laptop = await link_replica("laptop", phone)
    tablet = await link_replica("tablet", phone)
    for replica in [phone, laptop, tablet] * 3:
        await replica.sync_document()

    # The phone's edit reaches the laptop. With the trigger, the tablet's mailbox refuses its end.
    await tablet.client.set_online(False)
    await laptop.client.set_online(False)
    if has_refusal:
        await laptop.append_text("x" * (QUOTA_BYTES * 5 // 8))
        await laptop.client.set_online(True)
        await laptop.client.flush(TIME_LIMIT)
        await laptop.client.set_online(False)
    await phone.sync_document()
    await phone.append_text("y" * (QUOTA_BYTES * 5 // 8))
    try:
        await phone.client.wait_until_sent(1, TIME_LIMIT)
        is_refused = False
    except SorrelError:
        is_refused = True
    require(is_refused == has_refusal, f"is_refused={is_refused}")
    await phone.client.set_online(False)

    await tablet.client.set_online(True)
    await tablet.sync_document()
    await laptop.client.set_online(True)
    await laptop.sync_document()
    require("y" in str(laptop.text), "the laptop lacks the phone's edit")
    await laptop.append_text(" buy oat milk")
    await laptop.client.flush(TIME_LIMIT)
    await tablet.sync_document()
    await tablet.send_snapshot()

    await phone.client.set_online(True)
    for replica in [phone, laptop, tablet] * 2:
        await replica.sync_document()
    desktop = await link_replica("desktop", laptop)
    await desktop.sync_document()
    replicas = {"phone": phone, "laptop": laptop, "tablet": tablet, "desktop": desktop}
    for replica in replicas.values():
        await replica.client.shutdown()
    return {name: str(replica.text) for name, replica in replicas.items()}


def test_snapshot_keeps_an_edit_that_arrived_before_its_dependency(root, has_trigger, monkeypatch):
    """Bug 30.6."""
    monkeypatch.chdir(root)
    cluster = Cluster(root, options=[f"--mailbox-quota={QUOTA_BYTES >> 10}KiB"]).start_all()

    texts = asyncio.run(edit_document(cluster.url, has_refusal=has_trigger))

    assert [name for name, text in texts.items() if " buy oat milk" not in text] == []
