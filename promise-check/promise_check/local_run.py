"""The whole check on one machine: a cluster, the workload, faults and the blindness scan."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from . import blindness
from .checker.judge import Violation
from .history import read_history
from .markers import CLIENT_ADDRESS
from .relay.cluster import Cluster
from .relay.injector import Fault
from .relay.network import raise_proxy_priority
from .relay.schedule import inject_faults


async def run_locally(
    cluster: Cluster,
    faults: list[Fault],
    duration_s: float,
    run_workload: Callable[[str, float], Awaitable[None]],
    history_path: Path,
) -> list[Violation]:
    """Returns the violations of blindness. `run_workload` gets the relay URL and the end time."""
    raise_proxy_priority()
    try:
        relay_url = await cluster.start()
        end_time = time.monotonic() + duration_s
        await asyncio.gather(
            run_workload(relay_url, end_time), inject_faults(cluster, faults, end_time)
        )
        return await _scan_cluster(cluster, blindness.list_secrets(read_history(history_path)))
    finally:
        await cluster.close()


async def _scan_cluster(cluster: Cluster, secrets: dict[bytes, str]) -> list[Violation]:
    scanner = blindness.SecretScanner(secrets | {CLIENT_ADDRESS.encode(): "a client address"})
    gateway_memory_scanner = blindness.SecretScanner(secrets)
    violations = []
    running_servers = [(server, pid) for server in cluster.servers if (pid := server.get_pid())]
    await asyncio.gather(*(server.save_metrics() for server, _ in running_servers))
    for server, pid in running_servers:
        # Nodes encrypt their files, so only their memory shows what they were sent.
        memory_scanner = scanner if server.role == "node" else gateway_memory_scanner
        memory = blindness.read_process_memory(pid)
        violations += memory_scanner.scan_chunks(f"the memory of {server.name}", memory)
    # A graceful stop empties the write-ahead log, so the files are searched before it.
    for node in cluster.nodes:
        violations += scanner.scan_files(node.data_directory)
    # A running node may not have deleted the inputs of a merge yet.
    await asyncio.gather(*(server.terminate() for server in cluster.servers))
    for server in cluster.servers:
        if server.role == "node":
            violations += blindness.find_repeated_ciphertext(server.data_directory)
        if server.snapshot_directory.exists():
            violations += scanner.scan_files(server.snapshot_directory)
        for path in filter(Path.exists, [server.log_path, server.metrics_path]):
            violations += scanner.scan_files(path)
            violations += blindness.find_log_violations(path, [CLIENT_ADDRESS])
    return violations
