"""Stops the library's calls into Python before the interpreter is finalized.

From then on Python ends any other thread that needs the interpreter with a forced unwind, which
aborts the process if that thread is inside the library.
"""

import atexit
import threading
import time
from collections.abc import Callable
from typing import Any

from ._generated import sorrel as bindings

POLL_INTERVAL_S = 0.001


class CallbackGate:
    """Guards the functions that call back on their caller's thread, such as a daemon thread."""

    def __init__(self) -> None:
        self.is_closed = False
        self.thread_ids: list[int] = []

    def run_function(self, function: Callable[..., None], *arguments: Any) -> None:
        thread_id = threading.get_ident()
        self.thread_ids.append(thread_id)
        try:
            if not self.is_closed:
                function(*arguments)
        finally:
            self.thread_ids.remove(thread_id)

    def close(self) -> None:
        self.is_closed = True
        bindings.stop_callbacks()
        # A forked process has inherited entries of threads that it does not have.
        while any(thread.ident in self.thread_ids for thread in threading.enumerate()):
            time.sleep(POLL_INTERVAL_S)


class ExitHandler:
    """Closes `gate` when `atexit` releases it, after every handler, since those may use a client."""

    def __init__(self, gate: CallbackGate) -> None:
        self.gate = gate
        self.is_exiting = False

    def __call__(self) -> None:
        self.is_exiting = True

    def __del__(self) -> None:
        if self.is_exiting:
            self.gate.close()


def install_exit_handler() -> None:
    gate, call_async = CallbackGate(), bindings._uniffi_rust_call_async

    def call_through_gate(future: Any, poll: Any, complete: Any, free: Any, *rest: Any) -> Any:
        if gate.is_closed and threading.current_thread() is threading.main_thread():
            raise RuntimeError("cannot call sorrel after the interpreter's exit handlers have run")
        return call_async(
            future,
            lambda *arguments: gate.run_function(poll, *arguments),
            complete,
            lambda future: gate.run_function(free, future),
            *rest,
        )

    bindings._uniffi_rust_call_async = call_through_gate
    atexit.register(ExitHandler(gate))
