"""A device that reads and prunes gets a backlog that is larger than its free space."""

import asyncio
import os
import shutil
from datetime import timedelta

import pytest
from harness.cluster import Cluster
from harness.devices import Device, create_group, parse_events
from harness.isolation import fill_volume, mount_volume
from harness.processes import MIB, require

# A device that still receives blobs gets any number of rounds.
MAX_ROUNDS_WITHOUT_PROGRESS = 6


def receive_in_rounds(run_round, blob_count):
    """Returns the sum of the numbers of new blobs that the calls of `run_round` return."""
    received_count = stalled_round_count = 0
    while received_count < blob_count and stalled_round_count < MAX_ROUNDS_WITHOUT_PROGRESS:
        new_count = run_round()
        received_count += new_count
        stalled_round_count = 0 if new_count else stalled_round_count + 1
    return received_count


class BindingApp:
    """Reads each entry once, and prunes it."""

    def __init__(self, device: Device) -> None:
        self.directory, self.cursor = device.directory, None

    async def run_round(self) -> int:
        import sorrel

        options = sorrel.ClientOptions(is_online=False, max_database_bytes=20 * MIB)
        client = await sorrel.Client.open(str(self.directory), options)
        try:
            await client.sync_once(timedelta(seconds=15))
        except sorrel.SorrelError.Retryable as error:
            require(error.kind.name == "STORAGE_FULL", str(error))
        blob_count = 0
        while entries := await client.read_inbox(self.cursor):
            self.cursor = entries[-1].cursor
            blob_count += sum(entry.content.is_blob() for entry in entries)
        await client.prune(self.cursor)
        await client.send(os.urandom(20_000))
        await client.shutdown()
        return blob_count


def test_backlog_above_max_database_bytes(root):
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    phone.send_blobs([os.urandom(20_000) for _ in range(1600)])
    app = BindingApp(laptop)

    assert receive_in_rounds(lambda: asyncio.run(app.run_round()), 1600) == 1600


@pytest.mark.parametrize("blob_bytes", [5000, 10 * MIB])
def test_backlog_of_60_mib_with_40_mib_free(root, blob_bytes):
    """With the small blobs, the mailbox has over 65,536 cells."""
    cluster = Cluster(root, options=["--mailbox-quota", "128MiB"]).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    blob_count = 60 * MIB // blob_bytes
    phone.send_blobs([os.urandom(blob_bytes) for _ in range(blob_count)])
    mount_volume(root / "volume", "512M")
    laptop.directory = shutil.move(laptop.directory, root / "volume" / "laptop")
    fill_volume(root / "volume", 40 * MIB)

    def run_round():
        blobs = [event for event in parse_events(laptop.run_recv(15)) if event["event"] == "blob"]
        laptop.run_command("prune", *(["--through", blobs[-1]["cursor"]] if blobs else []))
        return len(blobs)

    assert receive_in_rounds(run_round, blob_count) == blob_count
