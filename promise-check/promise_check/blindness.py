"""Searches what the relay stores, logs and has in memory for what it must not know."""

import base64
import contextlib
import re
from collections.abc import Iterable, Iterator
from pathlib import Path

from . import events
from .checker.judge import Violation
from .history import Record
from .markers import NAME_MARKER, PLAINTEXT_MARKER

WORD_BYTES = 8
CHUNK_BYTES = 1 << 20
OVERLAP_BYTES = 512
"""More than the longest secret in any encoding."""
SAMPLED_BLOCK = re.compile(rb"\xa7(?=(.{64}))", re.DOTALL)
"""Blocks are chosen by content, so a repeated cell yields about four of them at any offset."""
MIN_DISTINCT_BYTE_COUNT = 48
MAX_STOP_DURATION_S = 5
RAFT_FILE_NAME = "control.state"
"""Holds no cell, and repeats the random member IDs of the control group."""
IDENTIFIER = re.compile(
    r"\b[0-9a-fA-F]{32,}\b"
    r"|(?:\d{1,3}, ){15}\d{1,3}"
    r"|(?<![\w/+-])(?=[\w/+-]*[a-z]\d)(?=[\w/+-]*[a-z][A-Z])(?=[\w/+-]*[A-Z]{2})[\w/+-]{22,}"
)
"""16 or more bytes in hexadecimal, as a decimal list, or in Base64."""
IPV4_ADDRESS = re.compile(r"\d+(?:\.\d+){3}")
RUN_FILE_NAME = re.compile(r"\w+\.run\b")


class SecretScanner:
    """Finds secrets as bytes, hexadecimal and Base64, in one pass however many there are."""

    def __init__(self, secrets: dict[bytes, str]) -> None:
        """`secrets` maps each value of 15 or more bytes to its description."""
        self.scanned_byte_count = 0
        # Any 15 bytes contain an aligned word, so it is enough to look up the aligned words.
        self._patterns_by_word: dict[int, list[tuple[bytes, str]]] = {}
        for secret, description in secrets.items():
            for pattern in _encode_secret(secret):
                for offset in range(WORD_BYTES):
                    (word,) = memoryview(pattern[offset : offset + WORD_BYTES]).cast("Q")
                    self._patterns_by_word.setdefault(word, []).append((pattern, description))

    def scan_chunks(self, location: str, chunks: Iterable[bytes]) -> list[Violation]:
        descriptions = set()
        tail = b""
        for chunk in chunks:
            self.scanned_byte_count += len(chunk)
            data = tail + chunk
            tail = data[-OVERLAP_BYTES:]
            words = memoryview(data)[: len(data) // WORD_BYTES * WORD_BYTES].cast("Q")
            for word in self._patterns_by_word.keys() & words:
                descriptions |= {
                    description
                    for pattern, description in self._patterns_by_word[word]
                    if pattern in data
                }
        return [Violation("secret", location, f"contains {text}") for text in sorted(descriptions)]

    def scan_files(self, root: Path) -> list[Violation]:
        violations = []
        for path in _list_files(root):
            violations += self.scan_chunks(str(path), [path.name.encode(), *_read_chunks(path)])
        return violations


def list_secrets(records: Iterable[Record]) -> dict[bytes, str]:
    secrets = {PLAINTEXT_MARKER.encode(): "plaintext", NAME_MARKER.encode(): "a device name"}
    for record in records:
        event = record.event
        if isinstance(event, events.DeviceCreated | events.DeviceAdded):
            secrets[bytes.fromhex(event.device_id)] = f"the ID of {record.group}/{event.device}"
        if isinstance(event, events.DeviceAdded):
            # After a version byte, a card starts with a public key, which identifies the device.
            card = base64.b32decode(event.link_code[:64])
            secrets[card[4:28]] = f"the card of {record.group}/{event.device}"
    return secrets


def find_repeated_ciphertext(data_directory: Path) -> list[Violation]:
    """Equal random-looking blocks on one node would pair the mailboxes that hold them."""
    first_locations: dict[bytes, str] = {}
    for path in _list_files(data_directory):
        if path.name == RAFT_FILE_NAME or _is_unfinished_merge(path) or _is_manifest_copy(path):
            continue
        for match in SAMPLED_BLOCK.finditer(path.read_bytes()):
            block, location = match[1], f"{path} at offset {match.start()}"
            if len(set(block)) < MIN_DISTINCT_BYTE_COUNT:
                continue
            if (first_location := first_locations.setdefault(block, location)) != location:
                return [Violation("repeated_ciphertext", location, f"repeats {first_location}")]
    return []


def find_log_violations(root: Path, client_addresses: list[str]) -> list[Violation]:
    """Logs and metrics hold no mailbox ID, cell ID, channel, key or client address, and report no panic."""
    violations = {}
    for path in _list_files(root):
        for line in path.read_text(errors="replace").splitlines():
            if IDENTIFIER.search(RUN_FILE_NAME.sub("", line)):
                violations["identifier", path] = Violation("identifier", str(path), line)
            if set(IPV4_ADDRESS.findall(line)).intersection(client_addresses):
                violations["address", path] = Violation("address", str(path), line)
            if "panicked at" in line:
                violations["failure", path] = Violation("failure", str(path), line)
    return list(violations.values())


def read_process_memory(pid: int) -> Iterator[bytes]:
    """Yields the non-zero parts of a process's writable memory. Needs the right to trace it."""
    zeros = bytes(CHUNK_BYTES)
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            address_range, permissions, *_ = line.split()
            start, end = (int(address, 16) for address in address_range.split("-"))
            if not permissions.startswith("rw"):
                continue
            with contextlib.suppress(OSError):  # The process may have unmapped it since.
                memory.seek(start)
                for address in range(start, end, CHUNK_BYTES):
                    if (chunk := memory.read(min(CHUNK_BYTES, end - address))) != zeros:
                        yield chunk


def _is_manifest_copy(path: Path) -> bool:
    """The manifest is scanned, and an exact copy of it adds nothing."""
    manifest_path = path.with_name("manifest")
    return (
        path.name == "manifest.copy"
        and manifest_path.exists()
        and path.read_bytes() == manifest_path.read_bytes()
    )


def _is_unfinished_merge(path: Path) -> bool:
    """A merge copies ciphertext. A stop abandons its output, shortly before the last manifest."""
    manifest_path = path.with_name("manifest")
    if path.suffix != ".run" or not manifest_path.exists():
        return False
    return path.stat().st_mtime > manifest_path.stat().st_mtime - MAX_STOP_DURATION_S


def _encode_secret(secret: bytes) -> set[bytes]:
    patterns = {secret, secret.hex().encode(), secret.hex().upper().encode()}
    for offset in range(3):
        # The characters that do not depend on the surrounding bytes, for each alignment.
        aligned = secret[offset : offset + (len(secret) - offset) // 3 * 3]
        patterns |= {base64.b64encode(aligned), base64.urlsafe_b64encode(aligned)}
    return patterns


def _list_files(root: Path) -> list[Path]:
    root.stat()  # A mistyped path must not pass as an empty one.
    return sorted(path for path in root.rglob("*") if path.is_file()) if root.is_dir() else [root]


def _read_chunks(path: Path) -> Iterator[bytes]:
    # A running node may have deleted the file since it was listed.
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        while chunk := file.read(CHUNK_BYTES):
            yield chunk
