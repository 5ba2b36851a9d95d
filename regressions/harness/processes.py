"""Child processes, waits and the failures of a test's setup."""

import os
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

MIB = 1 << 20

# No step of a setup comes near it, so a slow machine gets the same verdict.
SETUP_TIMEOUT_S = 240

SORREL = Path(os.environ.get("SORREL_BIN", "target/debug")).resolve() / "sorrel"

Item = TypeVar("Item")
Value = TypeVar("Value")
Result = subprocess.CompletedProcess[str]


class SetupError(Exception):
    """A step before the checked promise has failed. It is never an expected failure."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise SetupError(message)


def wait_until(condition: Callable[[], object], timeout_s: float, interval_s: float = 0.1) -> bool:
    """Returns whether `condition` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def require_condition(condition: Callable[[], object], message: str) -> None:
    require(wait_until(condition, SETUP_TIMEOUT_S), message)


def run_command(*arguments: object, data: bytes = b"", check: bool = True) -> Result:
    """Runs a command with `data` as its input. With `check`, a failure raises `SetupError`."""
    command = [str(argument) for argument in arguments]
    raw = subprocess.run(
        command, check=False, input=data, capture_output=True, timeout=2 * SETUP_TIMEOUT_S
    )
    stdout, stderr = (text.decode(errors="replace").strip() for text in (raw.stdout, raw.stderr))
    require(not check or raw.returncode == 0, f"{command[:5]} exit_code={raw.returncode}: {stderr}")
    return subprocess.CompletedProcess(command, raw.returncode, stdout, stderr)


def map_in_parallel(function: Callable[[Item], Value], items: Iterable[Item]) -> list[Value]:
    with ThreadPoolExecutor(8) as executor:
        return list(executor.map(function, items))
