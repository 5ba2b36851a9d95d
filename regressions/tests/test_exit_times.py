"""A server exits in its documented time."""

import re
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest
from harness.processes import SETUP_TIMEOUT_S, SORREL, require, run_command, wait_until

# The limit of docs/gateway.md. A node has none, and needs less.
EXIT_TIMEOUT_S = 17


@pytest.mark.parametrize("kind", ["gateway", "node"])
@pytest.mark.usefixtures("high_priority")
def test_exit_does_not_wait_for_a_name_lookup(root, kind):
    """The name server is silent, so each lookup of another node takes minutes."""
    hosts_path, resolver_path = root / "hosts", root / "resolv.conf"
    hosts_path.write_text("127.0.0.1 first.test\n" * (kind == "node"))
    resolver_path.write_text("nameserver 127.0.0.1\n" * 3 + "options timeout:30 attempts:5\n")
    for path in (hosts_path, resolver_path):
        run_command("mount", "--bind", path, f"/etc/{path.name}")
    addresses = ["first.test:7400", "second.test:7402", "third.test:7404"]
    arguments = ["--dir", root / "relay", "--node", *addresses, "--gateway", "127.0.0.1:7500"]
    run_command(SORREL, "cluster", "create", *arguments)

    with socket.socket(type=socket.SOCK_DGRAM) as name_server:
        name_server.bind(("127.0.0.1", 53))
        name_server.settimeout(SETUP_TIMEOUT_S)
        process = subprocess.Popen([SORREL, kind, "--config", root / f"relay/{kind}-0/config.toml"])
        name_server.recv(512)
        # A gateway's main thread makes its first lookup within a second of the other threads'.
        time.sleep(3)
        process.terminate()

        assert process.wait(EXIT_TIMEOUT_S) == 0


def is_caught(process_id, signal_number):
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(re.search(r"SigCgt:\s*(\w+)", status)[1], 16) >> (signal_number - 1) & 1


@pytest.mark.parametrize("kind", ["gateway", "node"])
def test_signal_during_the_installation_of_its_handler_stops_the_server(
    root, has_trigger, timeout_s, kind
):
    """The trigger delays each return from `sigaction`. The control signals a running server."""
    arguments = ["--dir", root / "relay", "--node", "127.0.0.1:7400", "--replicas", 1]
    run_command(SORREL, "cluster", "create", *arguments, "--gateway", "127.0.0.1:7500")
    options = ["-einject=rt_sigaction:delay_exit=500ms"] if has_trigger else []
    command = [SORREL, kind, "--config", root / f"relay/{kind}-0/config.toml"]
    # With `-D`, the server is the child process.
    process = subprocess.Popen(["strace", "-D", "-qq", "-o/dev/null", *options, *command])

    def has_handler():
        is_server = Path(f"/proc/{process.pid}/comm").read_text() == "sorrel\n"
        return is_server and is_caught(process.pid, signal.SIGTERM)

    require(wait_until(has_handler, SETUP_TIMEOUT_S, 0.01), "the server has no handler")
    time.sleep(0 if has_trigger else 1)
    process.terminate()

    assert wait_until(lambda: process.poll() is not None, min(timeout_s, 60))
