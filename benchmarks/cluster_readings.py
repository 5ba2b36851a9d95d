"""Reads the kernel's counters for the processes of a loopback cluster. It needs Linux and `ss`."""

import collections
import contextlib
import re
import subprocess
import sys
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

from loopback_cluster import Cluster


@dataclass
class Reading:
    """Totals since the processes started, by the kind of process."""

    time_s: float
    cpu_ns: collections.Counter[str]
    wakeups: collections.Counter[str]
    # Data segments by the kinds of the sending and the receiving process.
    segments: collections.Counter[tuple[str, str]]
    node_connections: list[int]
    # Bytes that the nodes have received on links.
    node_bytes: int


def read_thread_totals(pid: int) -> tuple[int, int]:
    """Returns the run time in nanoseconds and the number of voluntary context switches."""
    cpu_ns = wakeup_count = 0
    for directory in Path(f"/proc/{pid}/task").iterdir():
        try:
            cpu_ns += int((directory / "schedstat").read_text().split()[0])
            status = (directory / "status").read_text()
        except (FileNotFoundError, ProcessLookupError):
            continue
        wakeup_count += int(re.findall(r"\nvoluntary_ctxt_switches:\s+(\d+)", status)[0])
    return cpu_ns, wakeup_count


def read_peak_memory_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024


def read_duration_totals(cluster: Cluster) -> dict[str, float]:
    """Returns the sum and the count of each unlabeled histogram of durations, over all processes."""
    totals = collections.defaultdict[str, float](float)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for name in cluster.processes:
        config = (cluster.directory / name / "config.toml").read_text()
        address = re.findall(r'(?m)^metrics_address = "(.*)"', config)[0]
        with (
            contextlib.suppress(TimeoutError),
            opener.open(f"http://{address}/metrics", timeout=1) as page,
        ):
            pattern = r"(?m)^sorrel_(\w+_seconds_(?:sum|count)) (.*)"
            for key, value in re.findall(pattern, page.read().decode()):
                totals[key] += float(value)
    return totals


def compute_mean_durations(first: dict[str, float], last: dict[str, float]) -> dict[str, float]:
    """Returns the mean of each histogram between two results of `read_duration_totals`, in ms."""
    means = {}
    for name in [key.removesuffix("_seconds_sum") for key in last if key.endswith("_sum")]:
        total_s, count = (
            last[key] - first[key] for key in [f"{name}_seconds_sum", f"{name}_seconds_count"]
        )
        if count > 0:
            means[f"{name}_ms"] = total_s * 1000 / count
    return means


def take_reading(cluster: Cluster) -> Reading:
    for name, process in cluster.processes.items():
        if process.poll() is not None:
            sys.exit(f"{name} ended: {(cluster.directory / name / 'process.log').read_text()}")
    kinds = {process.pid: name.split("-")[0] for name, process in cluster.processes.items()}
    time_s = time.monotonic()
    cpu_ns, wakeups = collections.Counter[str](), collections.Counter[str]()
    for pid, kind in kinds.items():
        process_cpu_ns, wakeup_count = read_thread_totals(pid)
        cpu_ns[kind] += process_cpu_ns
        wakeups[kind] += wakeup_count
    sockets = {}
    node_bytes = 0
    for line in subprocess.check_output(["ss", "-tinpHO"], text=True).splitlines():
        owner, sent = re.search(r"pid=(\d+)", line), re.search(r"data_segs_out:(\d+)", line)
        if owner and int(owner[1]) in kinds:
            local, remote = line.split()[3:5]
            sockets[local, remote] = int(owner[1]), int(sent[1]) if sent else 0
            received = re.search(r"bytes_received:(\d+)", line)
            if received and kinds[int(owner[1])] == "node":
                node_bytes += int(received[1])
    segments = collections.Counter[tuple[str, str]]()
    connections = collections.Counter[int]()
    for (local, remote), (pid, segment_count) in sockets.items():
        if peer := sockets.get((remote, local)):
            segments[kinds[pid], kinds[peer[0]]] += segment_count
            if kinds[pid] == "node":
                connections[pid] += 1
    return Reading(time_s, cpu_ns, wakeups, segments, list(connections.values()), node_bytes)
