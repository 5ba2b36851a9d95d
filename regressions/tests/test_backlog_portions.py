"""A device that reads and prunes gets a backlog that is larger than its free space."""

import asyncio
import os
import shutil
from datetime import timedelta

import pytest
from harness.cluster import Cluster
from harness.deletions import send_blob
from harness.devices import Device, Session, create_group, parse_events
from harness.faults import SlowLink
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


def limit_free_space(root, device, free_bytes):
    mount_volume(root / "volume", "512M")
    device.directory = shutil.move(device.directory, root / "volume" / device.name)
    fill_volume(root / "volume", free_bytes)


def receive_and_prune(device):
    """Returns the number of blobs."""
    blobs = [event for event in parse_events(device.run_recv(15)) if event["event"] == "blob"]
    device.run_command("prune", *(["--through", blobs[-1]["cursor"]] if blobs else []))
    return len(blobs)


@pytest.mark.parametrize(
    ("blob_count", "blob_bytes"), [(12_000, 600), (30_000, 600), (12_500, 5000), (6, 10 * MIB)]
)
def test_backlog_above_40_mib_of_free_space(root, blob_count, blob_bytes):
    """With blobs of 5,000 bytes, the mailbox has over 65,536 cells."""
    cluster = Cluster(root, options=["--mailbox-quota", "128MiB"]).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    phone.send_blobs([os.urandom(blob_bytes) for _ in range(blob_count)])
    limit_free_space(root, laptop, 40 * MIB)

    assert receive_in_rounds(lambda: receive_and_prune(laptop), blob_count) == blob_count


def test_portions_pass_the_deletion_of_a_former_member(root, has_trigger):
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    draft_id = send_blob(phone, b"draft")
    if has_trigger:
        phone.run_command("delete", draft_id)
    phone.send_blobs([os.urandom(20_000) for _ in range(1200)])
    phone.run_command("leave", "--force")
    limit_free_space(root, laptop, 24 * MIB)
    blob_count = 1200 + (not has_trigger)

    assert receive_in_rounds(lambda: receive_and_prune(laptop), blob_count) >= blob_count


def test_connections_that_are_shorter_than_a_pass_drain_a_backlog_that_fits(root, timeout_s):
    """The backlog has 12 MB, and one connection carries 3 MB."""
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    phone.send_blobs([os.urandom(20_000) for _ in range(600)])
    limit_free_space(root, laptop, 40 * MIB)
    link = SlowLink(max_bytes=3_000_000)

    with Session(laptop, f"--proxy={link.url}") as session:
        assert session.wait_for_event("synced", timeout_s)

    assert len(session.list_events("blob")) == 600


def test_prune_frees_a_blob_that_is_larger_than_the_free_space(root):
    """The database is too small for a reserve."""
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    phone.send_blobs([os.urandom(10 * MIB)])
    (event,) = laptop.receive_synced_inbox()
    laptop.run_command("prune")
    limit_free_space(root, laptop, 8 * MIB)

    result = laptop.run_command("prune", "--through", event["cursor"], check=False)

    assert result.returncode == 0, result.stderr
    assert shutil.disk_usage(root / "volume").free > 17 * MIB


def test_reserve_of_a_small_database_takes_no_space_from_a_portion(root):
    """Bug 78.1. The database passes 2 MiB during the first portion."""
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    phone.send_blobs([os.urandom(30_000) for _ in range(180)])
    limit_free_space(root, laptop, 12 * MIB)

    assert receive_in_rounds(lambda: receive_and_prune(laptop), 180) == 180
