"""Runs `sorrel-sim run` against a loopback cluster whose node threads get a small share of one CPU.

A small load then saturates them. The processes use only the CPUs of this one, so select those with
`taskset`. The last is for the slow threads, and should be otherwise idle.
"""

import json
import math
import os
import re
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from loopback_cluster import Cluster, generate_addresses

# A thread's scheduling weight falls by this factor with each step of niceness.
WEIGHT_FACTOR = 1.25
MAX_NICENESS = 19

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))

WORKLOAD = """
seed = {seed}
relay_nodes = {node_count}
devices = {device_count}
group_sizes = [[2, 1]]
dormant_share = 0
intermittent_share = 0
online_s = 30
offline_s = 60
blob_bytes = [[10000, 30000, 1]]
group_skew = 0
sender_skew = 1
burst_mean = 1
burst_gap_ms = 200
drain_s = 120

[[cohort]]
name = "families"
groups = {group_count}
size = {group_size}
dormant = {dormant_count}
traffic_share = 1
"""


def format_phases(phases: Sequence[tuple[float, float]]) -> str:
    """Returns a workload's `[[phase]]` tables for pairs of a duration and a send rate."""
    return "".join(
        f'[[phase]]\nname = "{index}"\nduration_s = {duration_s}\nrate = {rate}\n'
        for index, (duration_s, rate) in enumerate(phases)
    )


class SlowCluster(Cluster):
    """Node `index` is in zone `index % 3`."""

    def __init__(self, executables: Path, root: Path, node_count: int, *options: str) -> None:
        super().__init__(executables / "sorrel", root / "relay")
        *other_cpus, self.slow_cpu = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, other_cpus)
        addresses = generate_addresses(20000 + self.slow_cpu % 100 * 100)
        self.nodes = {f"node-{index}": next(addresses) for index in range(node_count)}
        nodes = [f"{address}@{'abc'[i % 3]}" for i, address in enumerate(self.nodes.values())]
        gateways = [next(addresses), next(addresses)]
        self.url = self.run_command("create", "--node", *nodes, "--gateway", *gateways, *options)
        self.root, self.start_time = root, time.time()

    def start_all(self) -> None:
        for index in range(len(self.nodes)):
            self.start_process("node", index, RUNTIME_DIRECTORY=str(self.root))
        for index in range(2):
            self.start_process("gateway", index)
        self.run_command("form", "--grace=120s", "--timeout=120s")
        self.wait_until_settled()

    def start_load(
        self, groups: tuple[int, int, int], phases: list[tuple[int, int]], events: str = ""
    ) -> float:
        """Waits for the first phase, and returns the duration of the enrolment in seconds.

        `groups` is their number, size and dormant members. A phase is a duration and a send rate.
        """
        group_count, group_size, dormant_count = groups
        workload = WORKLOAD.format(
            seed=len(self.processes),
            node_count=len(self.nodes),
            device_count=group_count * group_size,
            group_count=group_count,
            group_size=group_size,
            dormant_count=dormant_count,
        )
        name = f"generator-{len(self.processes)}"
        return self.start_generator(name, workload + format_phases(phases) + events, "--no-drain")

    def start_generator(self, name: str, workload: str, *options: str) -> float:
        """Waits for the first phase of `workload`, and returns the enrolment's duration in seconds."""
        started_at = time.time()
        path, start_path, log_path = (
            self.root / f"{name}.{end}" for end in ("toml", "start", "log")
        )
        path.write_text(workload)
        command: list[Any] = [self.executable.with_name("sorrel-sim"), "run", path]
        command += ["--relay", self.url.strip(), "--start-file", start_path]
        command += ["--report", path.with_suffix(".json"), "--enrolment=in-process"]
        command += ["--external-node-events", *options]
        with log_path.open("wb") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
        while "enrolled" not in log_path.read_text():
            if self.processes[name].poll() is not None:
                sys.exit(log_path.read_text())
            time.sleep(0.2)
        enrolment_s, self.start_time = time.time() - started_at, int(time.time()) + 2
        start_path.write_text(str(self.start_time))
        self.sleep_until(0)
        return enrolment_s

    def slow_down_nodes(self, cpu_share: float, names: list[str] | None = None) -> None:
        """Moves the main threads of `names`, or of all nodes, beside busy loops.

        Those leave each thread about `cpu_share`.
        """
        names = names or list(self.nodes)
        # In multiples of the weight of one thread at MAX_NICENESS.
        total_weight = 1 / cpu_share - len(names)
        loop_count = math.ceil(total_weight / WEIGHT_FACTOR ** (MAX_NICENESS - os.nice(0)))
        niceness = MAX_NICENESS - round(math.log(total_weight / loop_count, WEIGHT_FACTOR))
        threads = []
        for index in range(loop_count):
            code = f"import os\nwhile os.getppid() == {os.getpid()}: pass"
            self.processes[f"loop-{index}"] = loop = subprocess.Popen([sys.executable, "-c", code])
            threads.append((loop.pid, niceness))
        for name in names:
            for task in Path(f"/proc/{self.processes[name].pid}/task").iterdir():
                if (task / "comm").read_text() == "node\n":
                    threads.append((int(task.name), MAX_NICENESS))
        for thread_id, thread_niceness in threads:
            os.sched_setaffinity(thread_id, [self.slow_cpu])
            os.setpriority(os.PRIO_PROCESS, thread_id, thread_niceness)

    def stop_busy_loops(self) -> None:
        for name, process in self.processes.items():
            if name.startswith("loop-"):
                process.kill()

    def pause_nodes(self, names: list[str], duration_s: float) -> None:
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP)
        time.sleep(duration_s)
        for name in names:
            self.processes[name].send_signal(signal.SIGCONT)

    def sum_metrics(self, names: list[str], keys: list[str]) -> dict[str, float]:
        """Returns the sums of the nodes' metrics `keys`, which have no prefix."""
        sums = dict.fromkeys(keys, 0.0)
        for name in names:
            host, port = self.nodes[name].split(":")
            with OPENER.open(f"http://{host}:{int(port) + 1}/metrics", timeout=60) as response:
                samples = re.findall(r"(?m)^sorrel_node_(\S+) (\S+)$", response.read().decode())
            for key, value in samples:
                if key in sums:
                    sums[key] += float(value)
        return sums

    def print_pull_counters(self, names: list[str]) -> None:
        keys = ["listed_cells", "repaired_cells", "pushed_cells", "failed_pulls", "dropped_steps"]
        print(json.dumps(self.sum_metrics(names, [f"{key}_total" for key in keys])))

    def get_elapsed_s(self) -> float:
        return time.time() - self.start_time

    def sleep_until(self, elapsed_s: float) -> None:
        time.sleep(max(0, elapsed_s - self.get_elapsed_s()))
