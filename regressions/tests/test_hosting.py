"""What service managers, containers and load balancers do to a process."""

import os
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest
from harness.cluster import PORT, Cluster
from harness.devices import Device
from harness.faults import stall_fsync
from harness.isolation import ROUTER_ADDRESS
from harness.processes import SORREL, require_condition, run_command, wait_until


def build_server_command(cluster, name):
    config = cluster.directory / name / "config.toml"
    return [*cluster.network.build_prefix(name), SORREL, name.split("-")[0], "--config", config]


@pytest.mark.parametrize("name", ["node-0", "gateway-0", "notifier"])
def test_sighup_reopens_the_log_file(root, name, timeout_s):
    cluster = Cluster(root, "a")
    cluster.run_command("add-notifier", f"{ROUTER_ADDRESS}:{PORT}")
    path = root / "server.log"
    process = subprocess.Popen([*build_server_command(cluster, name), "--log-file", path])
    require_condition(lambda: path.exists() and "starting" in path.read_text(), "there is no log")

    path.rename(root / "server.log.1")
    process.send_signal(signal.SIGHUP)

    assert wait_until(lambda: path.exists() or process.poll(), timeout_s)
    process.terminate()
    assert process.wait(timeout_s) == 0


def test_health_check_may_start_with_a_proxy_header(root):
    options = ["--proxy-protocol", "--public-address", "relay.invalid:443"]
    cluster = Cluster(root, "a", options).start_all()
    address = (cluster.network.get_address("gateway-0"), PORT + 1)
    for header in (b"PROXY UNKNOWN\r\n", b"\r\n\r\n\0\r\nQUIT\n\x20\0\0\0", b""):
        with socket.create_connection(address) as connection:
            connection.sendall(header + b"GET /health HTTP/1.1\r\nHost: gateway\r\n\r\n")
            assert connection.recv(4096).startswith(b"HTTP/1.1 200 "), header


def test_node_with_read_only_credentials_keeps_its_state_elsewhere(root):
    cluster = Cluster(root, "a", gateway_count=2)
    credentials = shutil.copytree(cluster.directory / "node-0/credentials", root / "credentials")
    run_command("mount", "--bind", "-o", "ro", credentials, credentials)
    cluster.set_option(cluster.nodes, "credentials_directory", str(credentials))
    cluster.set_option(cluster.nodes, "state_directory", "state")
    cluster.start_all()
    cluster.stop_processes("gateway-0")
    cluster.run_command("remove-gateway", 0)
    for step in ("start", "finish", "verify"):
        cluster.run_command("rotate-token", step)
        cluster.reload_gateways()

    # No command follows, because `status` would repeat the revocation.
    cluster.erase_nodes("node-0")
    cluster.start_processes("gateway-0")

    assert wait_until(lambda: cluster.is_healthy("node-0"), 180)
    expected = "refusing the links of a removed gateway"
    assert wait_until(lambda: expected in (root / "node-0.log").read_text(), 180)


def test_first_process_of_a_container_stops_on_sigterm(root, timeout_s):
    cluster = Cluster(root, "ab")
    phone = Device(cluster, "phone")
    phone.create_identity("create")
    for command in (
        phone.build_command("recv", "--follow"),
        [SORREL, "cluster", "status", "--wait", "--dir", cluster.directory],
        build_server_command(cluster, "node-0"),
        build_server_command(cluster, "gateway-0"),
    ):
        parent = subprocess.Popen(["unshare", "--pid", "--fork", *command], stderr=subprocess.PIPE)
        parent.stderr.readline()
        pid = int(Path(f"/proc/{parent.pid}/task/{parent.pid}/children").read_text())
        os.kill(pid, signal.SIGTERM)

        assert wait_until(lambda parent=parent: parent.poll() is not None, timeout_s), command


def test_node_with_a_hung_disk_gives_up_its_clean_stop(root, timeout_s):
    cluster = Cluster(root, "a").start_all()
    stall_fsync(cluster.processes["node-0"].pid)
    cluster.processes["node-0"].terminate()

    assert wait_until(lambda: "exiting" in (root / "node-0.log").read_text(), timeout_s)


@pytest.mark.parametrize("name", ["node-0", "gateway-0", "notifier"])
def test_thread_limit_is_an_error_that_names_it(root, name):
    """`strace` fails each thread start from the nth on, because root has no RLIMIT_NPROC."""
    cluster = Cluster(root, "a")
    cluster.run_command("add-notifier", f"{ROUTER_ADDRESS}:{PORT}")
    command = build_server_command(cluster, name)
    for thread_count in range(1, 50):
        injection = f"inject=clone,clone3:error=EAGAIN:when={thread_count}+"
        tracer = ["strace", "-D", "-o", "/dev/null", "-e", "trace=clone,clone3", "-e", injection]
        result = run_command("timeout", "-sKILL", 10, *tracer, *command, check=False)
        assert "panicked" not in result.stderr
        if result.returncode != 1:
            break
        assert "cannot start a thread" in result.stderr, thread_count
    assert thread_count > 2


def test_node_syncs_its_credentials_and_state_directory_before_it_writes_its_store(root):
    """Either may be a copy that is only in the page cache, and the store needs its key."""
    cluster = Cluster(root, "a")
    command = build_server_command(cluster, "node-0")
    config_path = Path(command[-1])
    state_directory = root / "state"
    state_directory.mkdir()
    (state_directory / "copied").write_text("copied")
    config_path.write_text(f'state_directory = "{state_directory}"\n{config_path.read_text()}')
    trace_path = root / "trace"
    tracer = ["strace", "-D", "-f", "-y", "-o", trace_path, "-e", "trace=fsync,fdatasync"]
    node = subprocess.Popen([*tracer, *command])
    require_condition(
        lambda: trace_path.exists() and "/data" in trace_path.read_text(), "no store was created"
    )
    node.kill()

    trace = trace_path.read_text().partition("/data")[0]
    credentials_directory = config_path.parent / "credentials"
    for directory in (credentials_directory, state_directory):
        assert f"<{directory}>" in trace
    for path in (*credentials_directory.glob("*.toml"), state_directory / "copied"):
        assert f"<{path}>" in trace
