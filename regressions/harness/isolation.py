"""The network and the disks of a test. `regressions/run` gives each test its own namespaces."""

import contextlib
import errno
import fcntl
import os
import shutil
import socket
import struct
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from .processes import require, run_command

# Every host reaches the test's own namespace at this address.
ROUTER_ADDRESS = "10.77.255.1"

# An ioctl of ext4 and XFS, after which a file system writes nothing more.
SHUTDOWN_REQUEST = 0x8004587D
SHUTDOWN_WITHOUT_LOG_FLUSH = 2


def require_private_namespaces() -> None:
    outer_namespaces = os.environ.get("OUTER_NAMESPACES", "").split()
    namespaces = [os.readlink(f"/proc/self/ns/{kind}") for kind in ("net", "mnt", "pid")]
    require(
        len(outer_namespaces) == len(namespaces)
        and set(outer_namespaces).isdisjoint(namespaces)
        and all(name != "eth0" for _, name in socket.if_nameindex()),
        "the test is not in private namespaces; start it with regressions/run",
    )


def prepare_namespaces(directory: Path) -> None:
    """Enables routing, and mounts a tmpfs on `directory`. Fails outside of private namespaces."""
    require_private_namespaces()
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[name]
    run_ip_commands(
        "link set lo up",
        f"address add {ROUTER_ADDRESS}/32 dev lo",
    )
    mount_volume(Path("/dev/shm"), "10%")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    mount_volume(directory, "50%")


def run_ip_commands(*commands: str, prefix: Iterable[str] = ()) -> None:
    run_command(*prefix, "ip", "-batch", "-", data="\n".join(commands).encode())


def mount_volume(directory: Path, size: str) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    run_command("mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", directory)


def mount_image(directory: Path, size_mib: int, *mkfs_command: str) -> Path:
    """Mounts a new file system on a loop device, which needs root, and returns its image."""
    require_private_namespaces()
    directory.mkdir()
    image_path = directory.with_suffix(".img")
    run_command("truncate", f"--size={size_mib}M", image_path)
    run_command(*mkfs_command, image_path)
    run_command("mount", "-o", "loop", image_path, directory)
    return image_path


def cut_power(directory: Path) -> None:
    """Mounts the image of `directory` again without its page cache. No process may be using it."""
    require_private_namespaces()
    require(directory.is_mount(), f"{directory} is no mount point")
    image_path = directory.with_suffix(".img")
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, SHUTDOWN_REQUEST, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
    os.close(descriptor)
    run_command("umount", directory)
    run_command("mount", "-o", "loop", image_path, directory)


def fill_volume(directory: Path, free_bytes: int = 0) -> None:
    """Grows a file of another program in `directory` until its volume has `free_bytes`."""
    with open(directory / "other-file", "ab") as file:
        max_added_bytes = shutil.disk_usage(directory).total
        while max_added_bytes:
            added_bytes = min(max_added_bytes, shutil.disk_usage(directory).free - free_bytes)
            if added_bytes <= 0:
                return
            try:
                os.posix_fallocate(file.fileno(), file.seek(0, os.SEEK_END), added_bytes)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                # Another process has written since the measurement, or the file system counts
                # blocks as free that it cannot allocate, such as one that an extent tree needs.
                max_added_bytes = added_bytes // 2


def keep_volumes_full(directories: list[Path]) -> None:
    """Stands for a program that takes all space as soon as it is free."""

    def fill_volumes() -> None:
        for directory in directories:
            fill_volume(directory)

    def fill_forever() -> None:
        while True:
            time.sleep(0.05)
            fill_volumes()

    fill_volumes()
    threading.Thread(target=fill_forever, daemon=True).start()


class Network:
    """One namespace per host, routed through the test's own, so partitions drop real packets."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._addresses: dict[str, str] = {}
        self._rules: list[str] = []

    def add_host(self, name: str) -> str:
        """Returns the address of the new host."""
        subnet = f"10.77.{len(self._addresses)}"
        path = self._directory / f"{name}.net"
        path.touch()
        run_command("unshare", f"--net={path}", "true")
        run_ip_commands(
            f"link add {name} type veth peer name uplink netns {path}",
            f"address add {subnet}.1/24 dev {name}",
            # An IPv6 link-local address would appear 1 to 2 s later, and abort Chromium's requests.
            f"link set {name} addrgenmode none",
            f"link set {name} up",
        )
        run_ip_commands(
            "link set lo up",
            f"address add {subnet}.2/24 dev uplink",
            "link set uplink up",
            f"route add default via {subnet}.1",
            prefix=self.build_prefix(name),
        )
        self._addresses[name] = f"{subnet}.2"
        return self._addresses[name]

    def get_address(self, name: str) -> str:
        return self._addresses.get(name, ROUTER_ADDRESS)

    def build_prefix(self, name: str) -> list[str]:
        """Returns the words that run a command on the host `name`, if that was added."""
        path = self._directory / f"{name}.net"
        return ["nsenter", f"--net={path}"] if path.exists() else []

    def partition_hosts(self, first_names: Iterable[str], second_names: Iterable[str]) -> None:
        """Drops the packets between the two sets of hosts. Devices and commands reach both."""
        second_addresses = [self._addresses[name] for name in second_names]
        pairs = [(self._addresses[a], b) for a in first_names for b in second_addresses]
        pairs += [(target, source) for source, target in pairs]
        rules = [f"from {source} to {target} blackhole" for source, target in pairs]
        run_ip_commands(*(f"rule add {rule}" for rule in rules))
        self._rules += rules

    @contextlib.contextmanager
    def refuse_connections(self, name: str) -> Iterator[None]:
        """Resets the connections to the host `name` and refuses new ones, as a stopped proxy does."""
        address = f"{self._addresses[name]}/32 dev lo"
        run_ip_commands(f"address add {address}")
        yield
        run_ip_commands(f"address del {address}")

    def heal_partitions(self) -> None:
        run_ip_commands(*(f"rule del {rule}" for rule in self._rules))
        self._rules.clear()
