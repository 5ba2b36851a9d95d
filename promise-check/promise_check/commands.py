"""Runs short-lived commands."""

import asyncio
from asyncio.subprocess import PIPE
from pathlib import Path

COMMAND_TIMEOUT_S = 1200


class CommandError(Exception):
    pass


async def run_command(*arguments: str | Path) -> str:
    """Returns the standard output. Raises `CommandError` unless the exit code is 0."""
    output, _ = await capture_outputs(*arguments)
    return output


async def capture_outputs(*arguments: str | Path, input_bytes: bytes = b"") -> tuple[str, str]:
    """Like `run_command`, and also returns the standard error."""
    process = await asyncio.create_subprocess_exec(*arguments, stdin=PIPE, stdout=PIPE, stderr=PIPE)
    description = " ".join(map(str, arguments))
    try:
        async with asyncio.timeout(COMMAND_TIMEOUT_S):
            output, error_output = await process.communicate(input_bytes)
    except TimeoutError:
        raise CommandError(f"`{description}` ran for {COMMAND_TIMEOUT_S} s") from None
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()
    error_text = error_output.decode(errors="replace").strip()
    if process.returncode != 0:
        message = error_text[-1000:]
        raise CommandError(f"`{description}` exited with {process.returncode}: {message}")
    return output.decode().strip(), error_text
