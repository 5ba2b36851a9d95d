"""Injects faults in a seeded order until the end time."""

import asyncio
import time

from .. import events
from ..commands import CommandError
from .cluster import Cluster
from .data_faults import DATA_FAULTS, EXCESSIVE_FAULTS, VOLUME_FAULTS
from .injector import Fault, Injector
from .transient_faults import TRACING_FAULTS, TRANSIENT_FAULTS

DEFAULT_FAULTS = TRANSIENT_FAULTS + DATA_FAULTS
FAULTS = {
    fault.__name__: fault
    for fault in DEFAULT_FAULTS + VOLUME_FAULTS + TRACING_FAULTS + EXCESSIVE_FAULTS
}


async def inject_faults(cluster: Cluster, faults: list[Fault], end_time: float) -> None:
    """Goes through `faults` in shuffled rounds, and leaves every process running."""
    injector = Injector(cluster)
    remaining_faults: list[Fault] = []
    try:
        while faults:
            await asyncio.sleep(injector.random.uniform(0.5, 4))
            if time.monotonic() > end_time:
                break
            remaining_faults = remaining_faults or injector.random.sample(faults, len(faults))
            fault = remaining_faults.pop()
            injector.record_step(f"begin {fault.__name__}")
            if fault not in TRANSIENT_FAULTS:
                await cluster.wait_until_healthy()
            await fault(injector)
        await cluster.wait_until_healthy()
    except CommandError as error:
        cluster.history.append_event(events.ProcessFailed(str(error)))
