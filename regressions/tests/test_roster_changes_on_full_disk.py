"""A device whose disk fails or fills up during a roster change."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.cluster import Cluster
from harness.devices import create_group
from harness.faults import SlowLink
from harness.isolation import fill_volume, mount_volume

KILL_PREFIX = ["timeout", "--signal=KILL", "180"]


def run_removals(root, fault, has_trigger):
    """Returns the exit codes of trials whose faults begin at different times."""
    cluster, link = Cluster(root).start_all(), SlowLink(round_trip_s=0.3)

    def run_trial(index):
        mount_volume(root / f"laptop{index}", "8m")
        devices = create_group(cluster, f"laptop{index} phone{index} tablet{index}")
        laptop, _, tablet = devices
        command = laptop.build_command("remove", "--timeout=3s", tablet.get_id())
        if fault == "full":
            command += ["--proxy", link.url]
        elif has_trigger:
            injection = f"-einject=fsync,fdatasync:error=EIO:when={9 + index % 8}+"
            command = ["strace", "-f", "-qq", "-o/dev/null", injection, *command]
        process = subprocess.Popen([*KILL_PREFIX, *command])
        time.sleep(1 + index * 0.07)
        while has_trigger and fault == "full" and process.poll() is None:
            fill_volume(laptop.directory)
            time.sleep(0.002)
        return process.wait()

    with ThreadPoolExecutor(24) as executor:
        return list(executor.map(run_trial, range(24)))


@pytest.mark.parametrize("fault", ["full", "fsync"])
def test_removal_times_out_after_a_storage_error(root, fault, has_trigger):
    assert -signal.SIGKILL not in run_removals(root, fault, has_trigger)
