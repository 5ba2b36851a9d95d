"""Faults of one node's threads and machine, and tests that need several clusters in turn."""

import shutil
import subprocess
from pathlib import Path

from .cluster import Cluster
from .isolation import require_private_namespaces, run_ip_commands
from .processes import require_condition


def inject_thread_fault(
    process_id: int, thread_name: str, system_calls: str, fault: str
) -> subprocess.Popen[bytes]:
    """Applies strace's `fault` to one thread, until the returned process is terminated."""
    tasks = Path(f"/proc/{process_id}/task").iterdir()
    [task] = (path for path in tasks if (path / "comm").read_text().strip() == thread_name)
    options = [f"-etrace={system_calls}", f"-einject={system_calls}:{fault}", f"-p{task.name}"]
    tracer = subprocess.Popen(["strace", "-qq", "-o/dev/null", *options])
    require_condition(
        lambda: f"TracerPid:\t{tracer.pid}\n" in (task / "status").read_text(),
        f"strace did not attach to thread_name={thread_name}",
    )
    return tracer


def erase_runtime_files() -> None:
    """Makes the next start of each stopped node one after a reboot."""
    require_private_namespaces()
    for path in Path("/dev/shm").iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()


def remove_cluster(cluster: Cluster) -> None:
    """Ends the processes and hosts of `cluster`, so that another can use their names."""
    cluster.stop_processes(*cluster.processes)
    run_ip_commands(*(f"link delete {name}" for name in [*cluster.nodes, *cluster.gateways]))
