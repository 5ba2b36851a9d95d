"""A server exits in its documented time."""

import contextlib
import socket
import subprocess

from harness.processes import SETUP_TIMEOUT_S, SORREL, run_command


def test_exit_does_not_wait_for_a_name_lookup(root):
    """Each lookup of the third node's name takes minutes, so only an exit without it ends in time."""
    hosts_path, resolver_path = root / "hosts", root / "resolv.conf"
    hosts_path.write_text("")
    resolver_path.write_text("nameserver 127.0.0.1\n" * 3 + "options timeout:30 attempts:5\n")
    for path in (hosts_path, resolver_path):
        run_command("mount", "--bind", path, f"/etc/{path.name}")
    addresses = ["127.0.0.1:7400", "127.0.0.1:7402", "node.test:7404"]
    arguments = ["--dir", root / "relay", "--node", *addresses, "--gateway", "127.0.0.1:7500"]
    run_command(SORREL, "cluster", "create", *arguments)

    with socket.socket(type=socket.SOCK_DGRAM) as name_server:
        name_server.bind(("127.0.0.1", 53))
        name_server.settimeout(SETUP_TIMEOUT_S)
        for name in ("gateway-0", "node-0"):
            config_path = root / "relay" / name / "config.toml"
            process = subprocess.Popen([SORREL, name.split("-")[0], "--config", config_path])
            name_server.recv(512)
            process.terminate()

            assert process.wait(60) == 0
            name_server.setblocking(False)
            with contextlib.suppress(BlockingIOError):
                while name_server.recv(512):
                    pass
            name_server.settimeout(SETUP_TIMEOUT_S)
