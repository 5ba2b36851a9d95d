"""Sends blobs by ID, and deletes them through a running session."""

import json
from collections.abc import Sequence

from .devices import Device, Session, sync_devices
from .processes import SETUP_TIMEOUT_S


def send_blob(device: Device, data: bytes, *arguments: str) -> str:
    """Returns the blob's ID once it is `sent`."""
    result = device.run_command("send", f"--timeout={SETUP_TIMEOUT_S}s", *arguments, data=data)
    return result.stdout.split("id=")[1]


def request_deletion(session: Session, blob_ids: Sequence[str]) -> None:
    assert session.process.stdin is not None
    session.process.stdin.write(json.dumps({"op": "delete", "ids": blob_ids}).encode() + b"\n")
    session.process.stdin.flush()


def list_deleted_ids(session: Session) -> set[str]:
    return {blob_id for event in session.list_events("deletion") for blob_id in event["ids"]}


def prune_devices(devices: Sequence[Device]) -> None:
    """Lets the acknowledgments arrive, and then each of `devices` prune and say so."""
    sync_devices(devices, 3)
    for device in devices:
        device.prune_inbox()
    sync_devices(devices)


def select_gateway(device: Device, gateway_index: int) -> None:
    parts = device.cluster.url.split("/")
    parts[2] = parts[2].split(",")[gateway_index]
    device.run_command("set-relay", "--relay", "/".join(parts))
