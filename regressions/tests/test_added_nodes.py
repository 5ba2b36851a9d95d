"""An `add-node` that ends after writing `cluster.toml` and before changing the map."""

import shutil

import pytest
from harness.cluster import PORT, Cluster
from harness.processes import require, run_command


@pytest.mark.parametrize("command", ["add-node", "remove"])
def test_interrupted_add_node_can_be_repeated_or_undone(root, command, has_trigger):
    """The trigger resets the founders, so that only the operator's files have the new node."""
    cluster = Cluster(root, "abc", ["--shards", 4])
    founders, backup_directory = list(cluster.nodes), root / "backup"
    shutil.copytree(cluster.directory, backup_directory)
    cluster.start_all()
    arguments = [f"{cluster.network.add_host('node-3')}:{PORT}@a", "--metrics-ip=0.0.0.0"]
    if has_trigger or command == "remove":
        cluster.run_command("add-node", *arguments)
    if has_trigger:
        cluster.stop_processes(*founders)
        for name in founders:
            shutil.rmtree(cluster.directory / name)
            shutil.copytree(backup_directory / name, cluster.directory / name)
        cluster.start_processes(*founders)
        run_command(
            cluster.program, "cluster", "form", "--no-other-nodes", "--dir", backup_directory
        )
        require(len(cluster.get_status()["nodes"]) == 3, "the map has node-3")

    result = cluster.run_command(command, *([3] if command == "remove" else arguments), check=False)

    assert result.returncode == 0, result.stderr
    assert len(cluster.get_status()["nodes"]) == (3 if command == "remove" else 4)
    assert not (cluster.directory / "node-4").exists()
