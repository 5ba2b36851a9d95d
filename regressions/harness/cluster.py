"""A cluster of `sorrel cluster create`, with one host per node and gateway."""

import contextlib
import json
import re
import shutil
import signal
import subprocess
import urllib.request
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, Self

from .isolation import ROUTER_ADDRESS, Network
from .processes import SETUP_TIMEOUT_S, SORREL, Result, require_condition, run_command

PORT = 7400


class Cluster:
    """Each character of `zones` is one node's zone. `program` runs its processes and devices."""

    def __init__(
        self,
        root: Path,
        zones: str = "abc",
        options: Sequence[object] = (),
        gateway_count: int = 1,
        program: Path = SORREL,
    ) -> None:
        self.root, self.directory, self.program = root, root / "relay", program
        self.network = Network(root)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.nodes: list[str] = []
        self.gateways = [f"gateway-{index}" for index in range(gateway_count)]
        gateways = [f"{self.network.add_host(name)}:{PORT}" for name in self.gateways]
        addresses = ["--node", *self._add_node_hosts(zones), "--gateway", *gateways]
        self.url = self.run_command("create", *addresses, "--metrics-ip=0.0.0.0", *options).stdout

    def run_command(self, command: str, *arguments: object, check: bool = True) -> Result:
        prefix = [self.program, "cluster", command, "--dir", self.directory]
        return run_command(*prefix, *arguments, check=check)

    def add_nodes(self, zones: str) -> list[str]:
        """Registers nodes without starting them."""
        self.run_command("add-node", *self._add_node_hosts(zones), "--metrics-ip=0.0.0.0")
        return self.nodes[-len(zones) :]

    def add_notifier(self, push_origin: str) -> None:
        """Starts a notifier beside the devices. Call it before the gateways start."""
        self.run_command("add-notifier", f"{ROUTER_ADDRESS}:{PORT}", "--push-origin", push_origin)
        self.start_processes("notifier")

    def set_option(self, names: Sequence[str], key: str, value: object) -> None:
        """Replaces `key` in the configuration of each of `names`, or adds it at the top level."""
        line = f"{key} = {json.dumps(value)}"
        for path in (self.directory / name / "config.toml" for name in names):
            text, count = re.subn(rf"(?m)^{key} = .*$", line, path.read_text())
            path.write_text(text if count else f"{line}\n{text}")

    def get_data_directory(self, name: str) -> Path:
        return self.directory / name / "data"

    def start_processes(self, *names: str) -> None:
        for name in names:
            config = self.directory / name / "config.toml"
            command = [str(self.program), name.split("-")[0], "--config", str(config)]
            with open(self.root / f"{name}.log", "ab") as log:
                self.processes[name] = subprocess.Popen(
                    [*self.network.build_prefix(name), *command], stdout=log, stderr=log
                )

    def stop_processes(self, *names: str, signal_number: int = signal.SIGKILL) -> None:
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait(SETUP_TIMEOUT_S)

    def start_all(self, *form_options: str) -> Self:
        """Starts all nodes and gateways, and forms the cluster unless it has a control group."""
        self.start_processes(*self.nodes, *self.gateways)
        timeouts = [f"--grace={SETUP_TIMEOUT_S}s", f"--timeout={SETUP_TIMEOUT_S}s"]
        self.run_command("form", *timeouts, *form_options)
        self.wait_until_healthy()
        return self

    def restart_nodes(self, *names: str) -> None:
        """Restarts `names` one at a time."""
        for name in names:
            self.stop_processes(name, signal_number=signal.SIGTERM)
            self.start_processes(name)
            require_condition(lambda: self.get_status()["is_replicated"], f"{name} is behind")

    def reload_gateways(self) -> None:
        for name in self.gateways:
            if name in self.processes:
                self.processes[name].send_signal(signal.SIGHUP)

    def upgrade_program(self) -> None:
        """Stops all processes and starts them with the current program, which devices then use."""
        names = [name for name in (*self.nodes, *self.gateways) if name in self.processes]
        self.stop_processes(*names, signal_number=signal.SIGTERM)
        self.program = SORREL
        self.start_all()

    def erase_nodes(self, *names: str) -> None:
        """Restarts `names` with empty disks."""
        self.stop_processes(*names)
        for name in names:
            shutil.rmtree(self.get_data_directory(name))
        self.start_processes(*names)

    @contextlib.contextmanager
    def roll_back_data(self, name: str) -> Iterator[None]:
        """Undoes the block's changes to the data of `name`, which is stopped before and after it."""
        data_directory, snapshot_directory = self.get_data_directory(name), self.root / "snapshot"
        shutil.copytree(data_directory, snapshot_directory)
        yield
        # A snapshot of the volume keeps the birth time of the data directory.
        for path in data_directory.iterdir():
            path.unlink()
        shutil.copytree(snapshot_directory, data_directory, dirs_exist_ok=True)
        shutil.rmtree(snapshot_directory)

    def erase_all_nodes(self) -> None:
        self.erase_nodes(*self.nodes)
        self.wait_until_healthy()

    def wait_until_healthy(self) -> None:
        self.run_command("status", "--wait", "--timeout", f"{SETUP_TIMEOUT_S}s")
        gateways = [name for name in self.gateways if name in self.processes]
        require_condition(lambda: all(map(self.is_healthy, gateways)), "a gateway is unhealthy")

    def get_status(self) -> Any:
        return json.loads(self.run_command("status", "--json", check=False).stdout)

    def list_node_values(self, key: str) -> dict[str, Any]:
        """Returns `key` of the status of each node that answers."""
        nodes = (node for node in self.get_status()["nodes"] if node["status"])
        return {f"node-{node['node_id']}": node["status"][key] for node in nodes}

    def list_control_nodes(self, role: str | None) -> list[str]:
        nodes = self.get_status()["nodes"]
        return [f"node-{node['node_id']}" for node in nodes if node["control_role"] == role]

    def is_healthy(self, name: str) -> bool:
        return self._fetch_page(name, "health") is not None

    def get_metric(self, name: str, metric: str) -> int:
        """Returns the value of `metric`, without its prefix, or 0 if `name` does not answer."""
        match = re.search(rf"(?m)^sorrel_[a-z]+_{metric} (\d+)", self._fetch_page(name) or "")
        return int(match[1]) if match else 0

    def list_samples(self, name: str) -> list[tuple[str, str]]:
        """Returns the name and the value of each metric of `name` that has no labels."""
        return re.findall(r"(?m)^(\w+) (\S+)$", self._fetch_page(name) or "")

    def _fetch_page(self, name: str, path: str = "metrics") -> str | None:
        url = f"http://{self.network.get_address(name)}:{PORT + 1}/{path}"
        try:
            with urllib.request.urlopen(url, timeout=30) as response:
                return str(response.read().decode())
        except OSError:
            return None

    def _add_node_hosts(self, zones: str) -> list[str]:
        addresses = []
        for zone in zones:
            self.nodes.append(f"node-{len(self.nodes)}")
            addresses.append(f"{self.network.add_host(self.nodes[-1])}:{PORT}@{zone}")
        return addresses
