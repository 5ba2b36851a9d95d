"""The example app, on a device's directory."""

from pathlib import Path

from .devices import Device
from .processes import SORREL, Result, run_command


def get_notes_directory(device: Device) -> Path:
    path = device.directory.with_name(f"{device.name}-notes")
    path.mkdir(exist_ok=True)
    return path


def sync_notes(device: Device, *arguments: str, check: bool = True) -> Result:
    options = ["--device", device.directory, "--notes", get_notes_directory(device), *arguments]
    return run_command(SORREL.with_name("sorrel-notes"), *options, "--settle-time=0s", check=check)


def write_note(device: Device, name: str, text: str) -> None:
    (get_notes_directory(device) / name).write_text(text)
