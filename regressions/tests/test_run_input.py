"""`sorrel device run` reports a bad line or a full disk as an `error`, and continues."""

import base64
import contextlib
import json
import os
import resource
import subprocess
import time

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group, decode_blobs, parse_events, select_events
from harness.isolation import mount_image
from harness.processes import MIB, SETUP_TIMEOUT_S, require

# A valid line with a blob of 16 MiB needs less than half of this.
MAX_DATA_BYTES = 512 * MIB

ROUND_COUNT = 12

LARGE_FIELDS = {
    # `JSON.stringify` writes a Node `Buffer` in this form.
    "buffer": lambda: {"data": {"type": "Buffer", "data": list(os.urandom(8_500_000))}},
    "unknown": lambda: {"data": "", "other": [{"": 0}] * 4_000_000},
    "ids": lambda: {"data": "", "replaces": [""] * 10_000_000},
}


def limit_memory():
    resource.setrlimit(resource.RLIMIT_DATA, (MAX_DATA_BYTES, MAX_DATA_BYTES))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


@pytest.mark.parametrize("kind", LARGE_FIELDS)
def test_run_continues_after_a_large_invalid_line(root, has_trigger, kind):
    """The control has 16 MiB as base64."""
    [phone] = create_group(Cluster(root).start_all(), "phone")
    valid_fields = {"data": base64.b64encode(os.urandom(16 * MIB)).decode()}
    fields = LARGE_FIELDS[kind]() if has_trigger else valid_fields
    requests = [{"op": "send", **fields, "key": "large"}, {"op": "send", "key": "next", "data": ""}]
    lines = [json.dumps(request, separators=(",", ":")).encode() for request in requests]
    require(len(lines[0]) < 32 * MIB, f"line_bytes={len(lines[0])} exceeds the limit of a line")

    result = subprocess.run(
        phone.build_command("run"),
        input=b"\n".join([*lines, b""]),
        capture_output=True,
        env={**os.environ, "RUST_BACKTRACE": "0"},
        preexec_fn=limit_memory,
        timeout=SETUP_TIMEOUT_S,
        check=False,
    )

    assert result.returncode == 0, result.stderr[:200]
    events = parse_events(result)
    assert select_events(events, "error" if has_trigger else "queued", key="large")
    assert select_events(events, "queued", key="next")


def test_run_does_not_ignore_a_misspelled_option(root, has_trigger):
    phone, laptop = create_group(Cluster(root).start_all(), "phone laptop")
    field = "idempotency_key" if has_trigger else "key"
    request = {"op": "send", field: "note-1", "data": base64.b64encode(b"note").decode()}

    # The second process repeats the line, as an app does after a crash.
    results = [phone.run_command("run", data=json.dumps(request).encode()) for _ in range(2)]

    phone.receive_synced_inbox()
    assert len(select_events(parse_events(results[0]), "error")) == has_trigger
    assert decode_blobs(laptop.receive_synced_inbox()) == [b"note"] * (not has_trigger)


def write_until_full(path):
    """`fill_volume` does not return if ext4 cannot allocate its last free blocks."""
    with open(path, "wb", buffering=0) as file:
        for chunk_bytes in (1 << 20, 4096):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), file.seek(0, os.SEEK_END), chunk_bytes)


def test_run_exits_with_0_on_a_full_disk(root, has_trigger):
    cluster = Cluster(root).start_all()
    mount_image(root / "volume", 128, "mkfs.ext4", "-b4096", "-m0")
    phone, laptop = create_group(cluster, "volume/phone laptop")

    exit_codes = []
    # One process keeps the directory open, so no later one has to create the database's log.
    with Session(phone) as first_session:
        first_session.require_event("synced")
        for _ in range(ROUND_COUNT):
            laptop.send_blobs([b"note"])
            time.sleep(0.3)
            if has_trigger:
                write_until_full(root / "volume/other-file")
            laptop.send_blobs([b"note"])
            with contextlib.suppress(BrokenPipeError), Session(phone) as session:
                session.send_blob(b"note")
                time.sleep(0.5)
            exit_codes.append(session.process.wait())
            (root / "volume/other-file").unlink(missing_ok=True)

    assert exit_codes == [0] * ROUND_COUNT
