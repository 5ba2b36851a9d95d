"""Runs a cluster on the loopback interface with the commands of docs/operations.md."""

import json
import os
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent

NodeStatuses = dict[int, dict[str, Any]]


def build_executables() -> Path:
    subprocess.run(["cargo", "build", "--release", "--locked"], cwd=REPOSITORY, check=True)
    metadata = subprocess.check_output(
        ["cargo", "metadata", "--no-deps", "--format-version=1"], cwd=REPOSITORY
    )
    return Path(json.loads(metadata)["target_directory"]) / "release"


def generate_addresses(first_port: int = 7400) -> Iterator[str]:
    """Yields loopback addresses whose port and next port are free and below the ephemeral range."""
    for port in range(first_port, 32000, 2):
        with socket.socket() as listener, socket.socket() as metrics_listener:
            try:
                listener.bind(("127.0.0.1", port))
                metrics_listener.bind(("127.0.0.1", port + 1))
            except OSError:
                continue
        yield f"127.0.0.1:{port}"


class Cluster:
    def __init__(
        self, executable: Path, directory: Path, environment: dict[str, str] | None = None
    ) -> None:
        """`environment` replaces that of the nodes and gateways."""
        self.environment = environment
        self.executable, self.directory = executable, directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def run_command(self, subcommand: str, *arguments: str) -> str:
        command: list[str | Path] = [
            self.executable,
            "cluster",
            subcommand,
            "--dir",
            self.directory,
            *arguments,
        ]
        return subprocess.check_output(command, text=True)

    def start_process(self, kind: str, index: int, *wrapper: str, **variables: str) -> None:
        directory = self.directory / f"{kind}-{index}"
        command: list[str | Path] = [
            *wrapper,
            self.executable,
            kind,
            "--config",
            directory / "config.toml",
            "--log-file",
            directory / "process.log",
            "--exit-on-stdin-close",
        ]
        self.processes[directory.name] = subprocess.Popen(
            command, stdin=subprocess.PIPE, env={**(self.environment or os.environ), **variables}
        )

    def wait_until_settled(self) -> NodeStatuses:
        """Returns each node's status by node ID."""
        status = json.loads(self.run_command("status", "--json", "--wait", "--timeout", "5m"))
        return {node["node_id"]: node["status"] for node in status["nodes"]}

    def stop_processes(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()
