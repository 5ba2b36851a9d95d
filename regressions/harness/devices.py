"""Devices, driven through `sorrel device`."""

import base64
import json
import math
import shutil
import subprocess
import threading
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, Self

from .cluster import Cluster
from .processes import (
    SETUP_TIMEOUT_S,
    Result,
    map_in_parallel,
    require,
    require_condition,
    run_command,
    wait_until,
)

Event = dict[str, Any]


class Device:
    """A device directory. `options` are those with which it and the devices that it adds begin."""

    def __init__(self, cluster: Cluster, name: str, options: Sequence[str] = ()) -> None:
        self.cluster, self.name, self.options = cluster, name, options
        self.directory = cluster.root / name
        # It overrides the program of the cluster.
        self.program: Path | None = None

    def build_command(self, command: str, *arguments: object) -> list[str]:
        program = self.program or self.cluster.program
        words = [program, "device", command, "--dir", self.directory, *arguments]
        return [str(word) for word in words]

    def run_command(
        self, command: str, *arguments: object, data: bytes = b"", check: bool = True
    ) -> Result:
        return run_command(*self.build_command(command, *arguments), data=data, check=check)

    def create_identity(self, command: str) -> str:
        """Runs `create` or `link`, and returns its output."""
        arguments = ["--relay", self.cluster.url, "--name", self.name, *self.options]
        return self.run_command(command, *arguments).stdout

    def add_device(self, name: str, *arguments: str) -> "Device":
        """Adds a new device, which does not connect."""
        device = Device(self.cluster, name, self.options)
        timeout = f"--timeout={SETUP_TIMEOUT_S}s"
        self.run_command("add", timeout, *arguments, device.create_identity("link"))
        return device

    def remove_device(self, device_id: str, *arguments: str) -> None:
        self.run_command("remove", f"--timeout={SETUP_TIMEOUT_S}s", *arguments, device_id)

    def get_status(self) -> Any:
        return json.loads(self.run_command("status", "--json").stdout)

    def get_id(self) -> str:
        return str(self.get_status()["id"])

    def send_blobs(self, blobs: Sequence[bytes]) -> None:
        """Returns once all of `blobs` are `sent`."""
        with Session(self) as session:
            *_, key = (session.send_blob(blob) for blob in blobs)
            session.require_event("sent", key=key)

    def try_send(self, blob: bytes, timeout_s: float) -> bool:
        """Returns whether `blob` became `sent` within `timeout_s`."""
        with Session(self) as session:
            return session.wait_for_event("sent", timeout_s, key=session.send_blob(blob))

    def run_recv(self, timeout_s: float) -> Result:
        """It may fail, but not crash."""
        result = self.run_command("recv", "--json", f"--timeout={timeout_s}s", check=False)
        require(result.returncode in (0, 1), f"exit_code={result.returncode}: {result.stderr}")
        return result

    def receive_inbox(self, timeout_s: float = SETUP_TIMEOUT_S) -> tuple[bool, list[Event]]:
        """Returns whether `recv` reported the inbox as complete, and the inbox."""
        result = self.run_recv(timeout_s)
        return result.returncode == 0, parse_events(result)

    def receive_synced_inbox(self, timeout_s: float = SETUP_TIMEOUT_S) -> list[Event]:
        """Returns the inbox, and raises `SetupError` unless `recv` reported it as complete."""
        result = self.run_recv(timeout_s)
        require(result.returncode == 0, f"{self.name} is not synced: {result.stderr}")
        return parse_events(result)

    def prune_inbox(self) -> None:
        inbox = self.receive_inbox()[1]
        self.run_command("prune", *(["--through", inbox[-1]["cursor"]] if inbox else []))

    def copy_directory(self, name: str) -> "Device":
        copy = Device(self.cluster, name, self.options)
        shutil.copytree(self.directory, copy.directory)
        return copy


class Session:
    """A `sorrel device run` process, with the events that it has printed."""

    def __init__(self, device: Device, *arguments: str) -> None:
        self.events: list[Event] = []
        pipe = subprocess.PIPE
        command = device.build_command("run", *arguments)
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe)
        self._key_prefix, self._send_count = f"{self.process.pid}-", 0
        self._reader = threading.Thread(target=self._read_events, daemon=True)
        self._reader.start()

    def send_blob(self, blob: bytes) -> str:
        """Returns the blob's idempotency key."""
        assert self.process.stdin is not None
        self._send_count += 1
        key = f"{self._key_prefix}{self._send_count}"
        request = {"op": "send", "key": key, "data": base64.b64encode(blob).decode()}
        self.process.stdin.write(json.dumps(request).encode() + b"\n")
        self.process.stdin.flush()
        return key

    def list_events(self, kind: str, **fields: object) -> list[Event]:
        return select_events(list(self.events), kind, **fields)

    def wait_for_event(self, kind: str, timeout_s: float, **fields: object) -> bool:
        return wait_until(lambda: self.list_events(kind, **fields), timeout_s, 0.02)

    def require_event(self, kind: str, **fields: object) -> None:
        require_condition(lambda: self.list_events(kind, **fields), f"no `{kind}` with {fields}")

    def list_blobs(self) -> list[bytes]:
        return decode_blobs(list(self.events))

    def get_sync_state(self) -> str | None:
        kinds = (event["event"] for event in reversed(list(self.events)))
        return next((k for k in kinds if k in ("synced", "waiting", "forked", "removed")), None)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()
        self._reader.join()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        assert self.process.stdin is not None
        self.process.stdin.close()
        self.process.wait(SETUP_TIMEOUT_S)
        self._reader.join()

    def _read_events(self) -> None:
        assert self.process.stdout is not None
        for line in self.process.stdout:
            if line.endswith(b"\n"):
                self.events.append(json.loads(line))


def create_group(cluster: Cluster, names: str, release_after: str = "7d") -> list[Device]:
    """Returns one synced device for each word of `names`."""
    founder_name, *other_names = names.split()
    founder = Device(cluster, founder_name, ["--release-after", release_after])
    founder.create_identity("create")
    devices = [founder, *(founder.add_device(name) for name in other_names)]
    for device in devices * 3:
        device.run_command("recv", f"--timeout={SETUP_TIMEOUT_S}s")
    return devices


def create_groups(cluster: Cluster, group_count: int, size: int = 2) -> list[list[Device]]:
    names = (" ".join(f"group{i}-{j}" for j in range(size)) for i in range(group_count))
    return map_in_parallel(lambda group_names: create_group(cluster, group_names), names)


def sync_devices(devices: Sequence[Device], round_count: int = 1) -> None:
    """Connects each of `devices` in turn. It may stay `waiting`."""
    for device in list(devices) * round_count:
        device.run_command("recv", "--timeout=5s", check=False)


def count_unsent_blobs(senders: Iterable[Device], timeout_s: float) -> int:
    """Has each of `senders` send a note at once, and counts those not `sent` in `timeout_s`."""
    sessions = [Session(sender) for sender in senders]
    keys = [session.send_blob(b"note") for session in sessions]

    def count_unsent() -> int:
        return sum(not s.list_events("sent", key=k) for s, k in zip(sessions, keys, strict=True))

    wait_until(lambda: count_unsent() == 0, timeout_s)
    for session in sessions:
        session.kill_process()
    return count_unsent()


def create_notes(count: int, prefix: str = "note") -> list[bytes]:
    return [f"{prefix} {index}".encode() for index in range(count)]


def parse_events(result: Result) -> list[Event]:
    return [json.loads(line) for line in result.stdout.splitlines()]


def select_events(events: Iterable[Event], kind: str, **fields: object) -> list[Event]:
    return [event for event in events if event["event"] == kind and fields.items() <= event.items()]


def decode_blobs(events: Iterable[Event]) -> list[bytes]:
    """Returns the bytes that an app applies: those of `blob` and `backfill` events."""
    kinds = ("blob", "backfill")
    return [base64.b64decode(event["data"]) for event in events if event["event"] in kinds]


def omit_snapshot_report(inbox: Iterable[Event]) -> list[Event]:
    """Omits the one `copied_directory` entry of a synced device of 0.1.0 or 0.2.0."""
    events = list(inbox)
    reports = select_events(events, "lost", cause="copied_directory")
    assert len(reports) == 1, reports
    return [event for event in events if event not in reports]


def assert_complete_or_told(
    device: Device, expected_blobs: Sequence[bytes], *, omits_snapshot_report: bool = False
) -> None:
    """Asserts that `recv` waits for a peer, or prints or reports as lost all of `expected_blobs`."""
    results = []

    def has_drained_mailbox() -> bool:
        results.append(device.run_recv(10))
        return results[-1].returncode == 0 or "waiting for" in results[-1].stderr

    require(wait_until(has_drained_mailbox, SETUP_TIMEOUT_S), results[-1].stderr)
    inbox = parse_events(results[-1])
    if omits_snapshot_report and results[-1].returncode == 0:
        inbox = omit_snapshot_report(inbox)
    missing_blobs = set(expected_blobs) - set(decode_blobs(inbox))
    lost_count = sum(
        loss["last_seq"] - loss["first_seq"] + 1 if loss["sender"] else math.inf
        for loss in select_events(inbox, "lost")
    )
    assert results[-1].returncode != 0 or len(missing_blobs) <= lost_count, missing_blobs
