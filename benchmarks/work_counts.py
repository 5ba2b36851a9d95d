"""Counts the work of a cluster's processes with callgrind and count_calls.c."""

import collections
import re
import struct
import subprocess
from pathlib import Path

from loopback_cluster import Cluster

# `struct counters` of count_calls.c.
CALL_COUNTERS = struct.Struct("qq")

# Valgrind has no AVX-512, so the instructions of ciphers, hashes and copies are not the real ones.
BULK_FUNCTION = re.compile(r".*(aes|gcm|ghash|blake3|25519|memcpy|memmove|memset|\bring[:_])")
ALLOCATOR_FUNCTION = re.compile(r"_?mi_|.*alloc(_zeroed)?\n")
ALLOCATOR_CALL = re.compile(
    r"\ncfn=(?:mi_\w*alloc\w*|\S*__rust_(?:re)?alloc\w*|malloc|calloc|\S*OPENSSL_[mz]alloc)\ncalls=(\d+)"
)


def build_wrapper(process_directory: Path) -> list[str]:
    return [
        "env",
        f"COUNT_FILE={process_directory / 'counts'}",
        *["valgrind", "-q", "--tool=callgrind", "--instr-atstart=no", "--compress-strings=no"],
        f"--callgrind-out-file={process_directory / 'callgrind'}",
    ]


def run_monitor_command(cluster: Cluster, *command: str) -> None:
    monitors = [
        subprocess.Popen(
            ["vgdb", "--max-invoke-ms=0", f"--pid={process.pid}", *command],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        for process in cluster.processes.values()
    ]
    if {monitor.wait() for monitor in monitors} != {0}:
        raise RuntimeError(f"vgdb failed with command={command}")


def read_call_counts(cluster: Cluster) -> collections.Counter[str]:
    counts = collections.Counter[str]()
    for name in cluster.processes:
        kind = name.split("-")[0]
        calls, copied = CALL_COUNTERS.unpack((cluster.directory / name / "counts").read_bytes())
        counts.update({f"{kind}_system_calls": calls, f"{kind}_copied_bytes": copied})
    return counts


def read_profile_counts(cluster: Cluster) -> collections.Counter[str]:
    """Sums the first dump of each process."""
    counts = collections.Counter[str]()
    for name in cluster.processes:
        kind = name.split("-")[0]
        for block in (cluster.directory / name / "callgrind.1").read_text().split("\nfn=")[1:]:
            if not BULK_FUNCTION.match(block):
                costs = re.findall(r"(?m)^[-+*\d]\S* (\d+)", re.sub(r"\ncalls=.*\n.*", "", block))
                counts[f"{kind}_instructions"] += sum(map(int, costs))
            if not ALLOCATOR_FUNCTION.match(block):
                counts[f"{kind}_allocations"] += sum(map(int, ALLOCATOR_CALL.findall(block)))
    return counts
