"""Runs short-lived commands."""

import asyncio
import contextlib
from asyncio.subprocess import PIPE
from pathlib import Path

COMMAND_TIMEOUT_S = 1200


class CommandError(Exception):
    def __init__(self, message: str, exit_code: int | None = None, output: str = "") -> None:
        super().__init__(message)
        self.exit_code = exit_code
        self.output = output


async def run_command(
    *arguments: str | Path, input_bytes: bytes = b"", kill_after_s: float = COMMAND_TIMEOUT_S
) -> str:
    """Returns the standard output. Raises `CommandError` unless the exit code is 0."""
    process = await asyncio.create_subprocess_exec(*arguments, stdin=PIPE, stdout=PIPE, stderr=PIPE)
    description = " ".join(str(argument)[:100] for argument in arguments)
    try:
        async with asyncio.timeout(kill_after_s):
            output, error_output = await process.communicate(input_bytes)
    except TimeoutError:
        raise CommandError(f"`{description}` was killed after {kill_after_s:.3f} s") from None
    finally:
        if process.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()
    if process.returncode != 0:
        error_text = error_output.decode(errors="replace").strip()[-1000:]
        message = f"`{description}` exited with {process.returncode}: {error_text}"
        raise CommandError(message, process.returncode, output.decode())
    return output.decode().strip()
