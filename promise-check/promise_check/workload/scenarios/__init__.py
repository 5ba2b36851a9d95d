"""The life of one group each. The runner then makes its devices converge."""

from collections.abc import Awaitable, Callable

from ..group import Group
from . import (
    copies,
    custody,
    delivery,
    departures,
    directory,
    families,
    new_devices,
    removals,
    roster,
)

Scenario = Callable[[Group], Awaitable[None]]

ALL_SCENARIOS: dict[str, Scenario] = {
    name.removeprefix("run_"): function
    for module in (
        delivery,
        directory,
        custody,
        roster,
        removals,
        new_devices,
        departures,
        copies,
        families,
    )
    for name, function in vars(module).items()
    if name.startswith("run_")
}
VOLUME_SCENARIOS = ["device_disk_faults"]
OPTIONAL_SCENARIOS = ["large_group"]
DEFAULT_SCENARIOS = [
    name for name in ALL_SCENARIOS if name not in VOLUME_SCENARIOS + OPTIONAL_SCENARIOS
]
