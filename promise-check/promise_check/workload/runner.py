"""Runs groups side by side until the end time."""

import asyncio
import itertools
import shutil
import sys
import time

from .. import events
from ..commands import CommandError
from ..history import HistoryWriter
from .convergence import converge_group
from .group import Group, Settings, WaitTimeoutError
from .scenarios import Scenario


async def run_workload(
    settings: Settings,
    history: HistoryWriter,
    seed: int,
    scenarios: list[tuple[str, Scenario]],
    group_count: int,
) -> None:
    """Keeps `group_count` groups alive. Each slot repeats one of `scenarios`, at least once."""

    async def run_slot(slot_index: int) -> None:
        scenario_name, scenario = scenarios[slot_index % len(scenarios)]
        for group_index in itertools.count():
            group = Group(f"{scenario_name}-{seed}-{slot_index}-{group_index}", settings, history)
            group.record_event(events.GroupStarted(scenario_name))
            await _run_group(group, scenario)
            if time.monotonic() > settings.end_time:
                return

    async with asyncio.TaskGroup() as tasks:
        for slot_index in range(group_count):
            tasks.create_task(run_slot(slot_index))


async def _run_group(group: Group, scenario: Scenario) -> None:
    group.directory.mkdir(parents=True)
    try:
        try:
            # After a failed command, the devices must still converge.
            for step in (scenario, converge_group):
                try:
                    await step(group)
                except CommandError as error:
                    group.record_event(events.ProcessFailed(str(error)))
        except WaitTimeoutError:
            pass  # The history has the timeout.
        group.record_event(events.GroupFinished())
    finally:
        for device in group.devices:
            device.is_copied = False
            await device.kill()
    if group.has_violation:
        print(f"keeping {group.directory}, which has a violation", file=sys.stderr)
    else:
        shutil.rmtree(group.directory)
