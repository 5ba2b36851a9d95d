"""One `sync_once` through the Python binding, in a process of its own as on a phone."""

import asyncio
import json
import os
import sys
import threading
import time
from datetime import timedelta
from pathlib import Path
from typing import Any

from .processes import SETUP_TIMEOUT_S, run_command


def sync_in_background(
    directory: Path,
    time_limit_s: float = SETUP_TIMEOUT_S,
    proxy: str | None = None,
    is_low_memory: bool = False,
) -> Any:
    """Returns `is_synced`, and in `peak_mib` the growth of the process's anonymous memory."""
    arguments = json.dumps([str(directory), time_limit_s, proxy, is_low_memory])
    return json.loads(run_command(sys.executable, "-m", __name__, arguments).stdout)


def read_anonymous_kib() -> int:
    fields = dict(line.split(":", 1) for line in Path("/proc/self/status").read_text().splitlines())
    return int(fields["RssAnon"].split()[0])


async def run_sync(
    directory: str, time_limit_s: float, proxy: str | None, is_low_memory: bool
) -> None:
    import sorrel

    initial_kib = peak_kib = read_anonymous_kib()

    def sample_memory() -> None:
        nonlocal peak_kib
        while True:
            peak_kib = max(peak_kib, read_anonymous_kib())
            time.sleep(0.002)

    threading.Thread(target=sample_memory, daemon=True).start()
    options = sorrel.ClientOptions(is_online=False, proxy=proxy, is_low_memory=is_low_memory)
    client = await sorrel.Client.open(directory, options)
    outcome = await client.sync_once(timedelta(seconds=time_limit_s))
    await client.shutdown()
    result = {"is_synced": outcome.is_synced(), "peak_mib": (peak_kib - initial_kib) / 1024}
    os.write(1, json.dumps(result).encode())


if __name__ == "__main__":
    asyncio.run(run_sync(*json.loads(sys.argv[1])))
