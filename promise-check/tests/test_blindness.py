"""The scan finds planted leaks, and nothing in random data."""

import base64
import os
import random
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from promise_check import blindness, events
from promise_check.history import Record
from promise_check.markers import NAME_MARKER, PLAINTEXT_MARKER

GENERATOR = random.Random(1)
NOISE = GENERATOR.randbytes(blindness.CHUNK_BYTES + 4096)
DEVICE_ID, CARD, CELL = (GENERATOR.randbytes(size) for size in (16, 140, 1024))
ADDITION = events.DeviceAdded("b", DEVICE_ID.hex(), base64.b32encode(CARD).decode(), "a")
SCANNER = blindness.SecretScanner(blindness.list_secrets([Record(0, "group", ADDITION)]))
ENCODINGS: list[Callable[[bytes], bytes]] = [
    bytes,
    lambda data: data.hex().encode(),
    base64.b64encode,
    lambda data: base64.urlsafe_b64encode(b"x" + data),
    lambda data: base64.b64encode(b"xx" + data),
]


@pytest.mark.parametrize("encode", ENCODINGS)
@pytest.mark.parametrize(
    ("secret", "expected_message"),
    [
        (PLAINTEXT_MARKER.encode(), "contains plaintext"),
        (NAME_MARKER.encode(), "contains a device name"),
        (DEVICE_ID, "contains the ID of group/b"),
        (CARD, "contains the card of group/b"),
    ],
)
def test_finds_secret_at_any_offset(
    encode: Callable[[bytes], bytes], secret: bytes, expected_message: str
) -> None:
    for offset in range(16):
        data = NOISE[:offset] + encode(secret) + NOISE[:offset]
        violations = SCANNER.scan_chunks("file", [data[:20], data[20:]])
        assert [violation.message for violation in violations] == [expected_message]


def test_finds_secret_in_file_content_and_name(tmp_path: Path) -> None:
    (tmp_path / "clean").write_bytes(NOISE)
    (tmp_path / "leak").write_bytes(NOISE[: blindness.CHUNK_BYTES - 5] + DEVICE_ID)
    (tmp_path / f"{NAME_MARKER}.run").touch()
    names = [Path(violation.location).name for violation in SCANNER.scan_files(tmp_path)]
    assert names == [f"{NAME_MARKER}.run", "leak"]


def test_finds_secret_in_process_memory() -> None:
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as cat:
        assert cat.stdin is not None and cat.stdout is not None
        violation_counts = []
        for data in (b"no secret", DEVICE_ID):
            cat.stdin.write(data)
            cat.stdout.read(len(data))
            memory = blindness.read_process_memory(cat.pid)
            violation_counts.append(len(SCANNER.scan_chunks("cat", memory)))
    assert violation_counts == [0, 1]


def test_finds_cell_that_two_files_share(tmp_path: Path) -> None:
    padding = b"\xa7" + bytes(4095)
    (tmp_path / "a.run").write_bytes(NOISE + padding + CELL)
    (tmp_path / "b.run").write_bytes(padding)
    assert blindness.find_repeated_ciphertext(tmp_path) == []

    (tmp_path / "b.run").write_bytes(padding + b"odd" + CELL)
    (violation,) = blindness.find_repeated_ciphertext(tmp_path)
    assert violation.rule == "repeated_ciphertext"


@pytest.mark.parametrize(("manifest_time", "expected_count"), [(2, 0), (4, 0), (60, 1)])
def test_ignores_only_runs_that_were_written_during_the_stop(
    tmp_path: Path, manifest_time: int, expected_count: int
) -> None:
    for name, data, time in [
        ("a.run", CELL, 1),
        ("b.run", CELL, 3),
        ("manifest", b"", manifest_time),
    ]:
        (tmp_path / name).write_bytes(data)
        os.utime(tmp_path / name, (time, time))
    assert len(blindness.find_repeated_ciphertext(tmp_path)) == expected_count


@pytest.mark.parametrize(
    ("line", "expected_rules"),
    [
        ("INFO sorrel_control::voters: step=Admit(NodeId(1)) address=10.1.2.34:7400", []),
        ('sorrel_gateway_write_duration_seconds_bucket{le="0.001"} 0.021693445000000003', []),
        (f"WARN cannot read {CELL[:16].hex()}.run", []),
        (f"INFO stored mailbox={CELL[:16].hex()}", ["identifier"]),
        (f"INFO stored mailbox={list(CELL[:16])}", ["identifier"]),
        (f"INFO opened channel={base64.b64encode(CELL[:32]).decode()}", ["identifier"]),
        ("WARN closed peer=10.1.2.3:50412", ["address"]),
        ("thread 'main' panicked at src/main.rs:1:1:", ["failure"]),
    ],
)
def test_judges_log_line(tmp_path: Path, line: str, expected_rules: list[str]) -> None:
    path = tmp_path / "process.log"
    path.write_text(f"{line}\n")
    violations = blindness.find_log_violations(path, ["10.1.2.3"])
    assert [violation.rule for violation in violations] == expected_rules


def test_accepts_only_an_exact_copy_of_the_manifest(tmp_path):
    manifest = random.Random(1).randbytes(1 << 16)
    (tmp_path / "manifest").write_bytes(manifest)
    for copy, expected_count in [(manifest, 0), (manifest + b"x", 1)]:
        (tmp_path / "manifest.copy").write_bytes(copy)
        assert len(blindness.find_repeated_ciphertext(tmp_path)) == expected_count
