"""Archives, through `sorrel device export` and `create --from-archive`."""

import shutil
from pathlib import Path

from .cluster import Cluster
from .devices import Device, Event
from .processes import SORREL, Result, require, run_command


def generate_key_file(path: Path) -> Path:
    path.write_text(run_command(SORREL, "device", "generate-recovery-key").stdout)
    return path


class Archive:
    """A directory of segments, and the file with its recovery key."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.directory = cluster, cluster.root / "archive"
        self.key_path = generate_key_file(cluster.root / "recovery.key")

    def build_export_command(self, device: Device, *options: str) -> list[str]:
        arguments = ["--key-file", self.key_path, "--to", self.directory, *options]
        return device.build_command("export", *arguments)

    def run_export(self, device: Device, *options: str, check: bool = True) -> Result:
        return run_command(*self.build_export_command(device, *options), check=check)

    def list_segments(self) -> list[Path]:
        """Lists them oldest first."""
        paths = self.directory.glob("*.sorrel-segment")
        return sorted(paths, key=lambda path: path.stat().st_mtime_ns)

    def run_restore(self, *options: str) -> tuple[Result, list[Event]]:
        """Returns the result of `create`, and the new inbox, which is empty after a failure."""
        device = Device(self.cluster, "restored")
        shutil.rmtree(device.directory, ignore_errors=True)
        arguments = ["--from-archive", self.directory, "--key-file", self.key_path, *options]
        result = device.run_command("create", "--relay", self.cluster.url, *arguments, check=False)
        return result, device.receive_synced_inbox() if result.returncode == 0 else []

    def restore_inbox(self, *options: str) -> list[Event]:
        result, inbox = self.run_restore(*options)
        require(result.returncode == 0, result.stderr)
        return inbox
