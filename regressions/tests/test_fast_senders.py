"""A call waits only for what was due when it began, also if a member sends faster than the link."""

import contextlib
import os
import subprocess
import threading
from collections.abc import Iterator, Sequence

import pytest
from harness.cluster import Cluster
from harness.devices import Device, Session, create_group
from harness.faults import SlowLink
from harness.processes import require_condition, wait_until

LINK_BYTES_PER_S = 100_000
SEND_INTERVAL_S = 0.4
DUE_ROUND_COUNT = 3

pytestmark = pytest.mark.usefixtures("high_priority")


@contextlib.contextmanager
def send_continuously(
    device: Device,
    blob_sizes: Sequence[int],
    should_continue: bool,
    due_round_count: int = DUE_ROUND_COUNT,
) -> Iterator[None]:
    """Has `due_round_count` rounds of blobs `sent`, then sends one round per `SEND_INTERVAL_S`."""
    device.send_blobs([os.urandom(size) for size in list(blob_sizes) * due_round_count])
    session, stop_event = Session(device), threading.Event()
    session.require_event("synced")

    def send_rounds() -> None:
        while should_continue and not stop_event.wait(SEND_INTERVAL_S):
            for size in blob_sizes:
                session.send_blob(os.urandom(size))

    thread = threading.Thread(target=send_rounds, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        session.kill_process()


def start_command(device: Device, command: str, *arguments: str) -> subprocess.Popen[bytes]:
    proxy = ["--proxy", SlowLink(LINK_BYTES_PER_S, 0.3).url]
    words = device.build_command(command, *proxy, *arguments)
    return subprocess.Popen(words, stdout=subprocess.DEVNULL)


def test_recv_ends_once_it_has_the_blobs_that_were_due(root, has_trigger, timeout_s):
    laptop, phone = create_group(Cluster(root).start_all(), "laptop phone")
    blob_sizes = (60_000, 20)
    with send_continuously(laptop, blob_sizes, has_trigger):
        process = start_command(phone, "recv")
        due_count = DUE_ROUND_COUNT * len(blob_sizes)
        require_condition(lambda: phone.get_status()["inbox"] >= due_count, "due blobs are missing")

        wait_until(lambda: process.poll() is not None, timeout_s)
        assert process.poll() == 0, phone.get_status()


def test_recv_ends_behind_a_backlog_that_later_blobs_overtake(root, has_trigger, timeout_s):
    """The blobs that are due at the end of the drain need about a minute of the link."""
    laptop, phone = create_group(Cluster(root).start_all(), "laptop phone")
    with send_continuously(laptop, (60_000, 20), has_trigger, due_round_count=32):
        process = start_command(phone, "recv")

        wait_until(lambda: process.poll() is not None, 2 * timeout_s)
        assert process.poll() == 0, phone.get_status()


def test_forced_removal_ends_while_its_target_sends(root, has_trigger, timeout_s):
    stolen, phone = create_group(Cluster(root).start_all(), "stolen phone")
    stolen_id = stolen.get_id()
    with send_continuously(stolen, (200_000,), has_trigger):
        process = start_command(phone, "remove", "--force", stolen_id)

        wait_until(lambda: process.poll() is not None, timeout_s)
        assert process.poll() == 0, phone.get_status()
