"""A relay works with the lowest limits that it accepts, and after an upgrade on a full disk."""

import os
import re
import signal

import pytest
from harness.cluster import Cluster
from harness.devices import Session, create_group
from harness.isolation import fill_volume, mount_volume
from harness.processes import MIB, SORREL, require, wait_until


@pytest.mark.parametrize("key", ["connection_output_bytes", "worker_output_bytes"])
def test_backlog_arrives_with_the_lowest_accepted_output_limit(root, has_trigger, timeout_s, key):
    cluster = Cluster(root).start_all()
    phone, laptop = create_group(cluster, "phone laptop")
    blobs = [os.urandom(MIB) for _ in range(20)]
    phone.send_blobs(blobs)
    path = cluster.directory / "gateway-0/config.toml"
    config = re.sub(rf"(?m)^{key} = .*$", "", path.read_text())
    require("[limits]" in config, f"{path} has no limits")

    for limit_kib in (256, 512, 1024, 2048, 4096) if has_trigger else (4096,):
        cluster.stop_processes("gateway-0")
        path.write_text(config.replace("[limits]", f'[limits]\n{key} = "{limit_kib}KiB"'))
        cluster.start_processes("gateway-0")
        process = cluster.processes["gateway-0"]
        wait_until(lambda p=process: p.poll() is not None or cluster.is_healthy("gateway-0"), 240)
        if process.poll() is None:
            break
    require(cluster.is_healthy("gateway-0"), "the gateway accepts none of the limits")

    session = Session(laptop)
    wait_until(lambda: len(session.list_events("blob")) == len(blobs), timeout_s)
    received_count = len(session.list_events("blob"))
    assert received_count == len(blobs), f"limit_kib={limit_kib}"


@pytest.mark.parametrize("any_release", ["0.1.0", "0.2.0"], indirect=True)
@pytest.mark.parametrize("free_bytes", [0, MIB])
def test_upgraded_node_starts_on_a_full_disk(root, has_trigger, timeout_s, any_release, free_bytes):
    """Without any free block, it waits until the disk has 1 MiB."""
    cluster = Cluster(root, program=any_release)
    volumes = [root / f"{name}-volume" for name in cluster.nodes]
    for name, volume in zip(cluster.nodes, volumes, strict=True):
        mount_volume(volume, "1G")
        cluster.set_option([name], "data_directory", str(volume / "data"))
    cluster.start_all()
    phone, _ = create_group(cluster, "phone laptop")
    phone.send_blobs([os.urandom(100_000) for _ in range(20)])
    cluster.stop_processes(*cluster.nodes, *cluster.gateways, signal_number=signal.SIGTERM)
    for volume in volumes * has_trigger:
        (volume / "spare-file").write_bytes(bytes(MIB - free_bytes))
        fill_volume(volume, free_bytes)

    cluster.program = SORREL
    cluster.start_processes(*cluster.nodes, *cluster.gateways)

    def list_exit_codes():
        return [cluster.processes[name].poll() for name in cluster.nodes]

    def is_waiting(name):
        return "the disk is full" in (root / f"{name}.log").read_text()

    if has_trigger and not free_bytes:
        wait_until(lambda: all(map(is_waiting, cluster.nodes)) or any(list_exit_codes()), timeout_s)
        for volume in volumes:
            (volume / "spare-file").unlink()

    def is_serving():
        return all(map(cluster.is_healthy, cluster.nodes))

    wait_until(lambda: is_serving() or any(list_exit_codes()), timeout_s)
    assert is_serving(), f"exit_codes={list_exit_codes()}"
