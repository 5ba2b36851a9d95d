"""Devices of the npm package in Node, which stand in for those of `sorrel device`."""

import contextlib
import os
import re
import socket
import threading
from pathlib import Path

from .cluster import PORT, Cluster
from .devices import Device, create_group
from .processes import SETUP_TIMEOUT_S, require

PACKAGE_DIRECTORY = Path(os.environ.get("SORREL_WEB", "crates/sorrel-web")).resolve()
WEB_PORT = PORT + 2


class NodeDevice(Device):
    """It has the commands of `node_device.mjs`, and one process at a time."""

    def build_command(self, command: str, *arguments: object) -> list[str]:
        script = Path(__file__).with_name("node_device.mjs")
        words = ["node", script, find_entry_url(), command, "--dir", self.directory, *arguments]
        return [str(word) for word in words]

    def create_identity(self, command: str) -> str:
        arguments = ["--relay", build_web_url(self.cluster), "--name", self.name]
        return self.run_command(command, *arguments).stdout


def find_entry_url() -> str:
    path = PACKAGE_DIRECTORY / "dist/node/index.js"
    require(path.exists(), f"{path} is missing; `.ci/run build-web` builds it")
    return path.as_uri()


def find_database(device: Device) -> Path:
    name = "device.db" if isinstance(device, NodeDevice) else "device.sqlite"
    return Path(device.directory) / name


def build_web_url(cluster: Cluster) -> str:
    return re.sub("//[^/]+", f"//127.0.0.1:{WEB_PORT}", cluster.url, count=1)


def start_pair(root: Path, names: str, platform: str) -> tuple[Device, Device]:
    """Starts a cluster, and returns two synced devices. The first runs on `platform`."""
    cluster = Cluster(root)
    if platform == "native":
        device, peer = create_group(cluster.start_all(), names)
        return device, peer
    add_web_listener(cluster)
    name, peer_name = names.split()
    (peer,) = create_group(cluster.start_all(), peer_name)
    device = NodeDevice(cluster, name)
    peer.run_command("add", f"--timeout={SETUP_TIMEOUT_S}s", device.create_identity("link"))
    for member in (peer, device) * 3:
        member.receive_synced_inbox()
    return device, peer


def add_web_listener(cluster: Cluster) -> None:
    """The package omits TLS only on loopback, so a proxy there forwards to the gateway's host."""
    (name,) = cluster.gateways
    with open(cluster.directory / name / "config.toml", "a") as config:
        config.write(f'\n[web]\nlisten = "0.0.0.0:{WEB_PORT}"\n')
    listener = socket.create_server(("127.0.0.1", WEB_PORT))

    def forward_bytes(source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := source.recv(1 << 16):
                target.sendall(chunk)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def accept_connections() -> None:
        while True:
            client, _ = listener.accept()
            try:
                gateway = socket.create_connection((cluster.network.get_address(name), WEB_PORT))
            except OSError:
                client.close()
                continue
            for ends in ((client, gateway), (gateway, client)):
                threading.Thread(target=forward_bytes, args=ends, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
