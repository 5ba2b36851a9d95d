"""A copy of all nodes' files may be a restore, and devices are told. No other move or restart is."""

import os
import shutil
import signal

import pytest
from harness.cluster import Cluster
from harness.devices import create_group, create_notes, decode_blobs, select_events

NOTES = create_notes(5)


def shut_down_machines(cluster, *names):
    cluster.stop_processes(*names, signal_number=signal.SIGTERM)
    for path in os.scandir("/dev/shm"):
        if any(f"-{name.removeprefix('node-')}." in path.name for name in names):
            os.unlink(path)


def replace_with_copy(directory):
    original_directory = directory.rename(directory.with_name("original"))
    shutil.copytree(original_directory, directory)
    shutil.rmtree(original_directory)


@pytest.mark.parametrize("has_position_file", [True, False])
def test_restore_of_all_nodes_is_reported_while_the_sender_is_offline(
    root, has_trigger, wrong_answer_timeout_s, has_position_file
):
    """The control restores only the data directories."""
    cluster = Cluster(root, options=["--shards", 4])
    phone, laptop = create_group(cluster.start_all(), "phone laptop")
    shut_down_machines(cluster, *cluster.nodes)
    backup_directory = shutil.copytree(cluster.directory, root / "backup")
    for path in [] if has_position_file else backup_directory.rglob("*.position"):
        path.unlink()
    cluster.start_all()
    phone.send_blobs(NOTES)

    shut_down_machines(cluster, *cluster.nodes)
    for name in cluster.nodes:
        path = name if has_trigger else f"{name}/data"
        shutil.rmtree(cluster.directory / path)
        shutil.copytree(backup_directory / path, cluster.directory / path)
    cluster.start_processes(*cluster.nodes)
    cluster.wait_until_healthy()

    is_synced, inbox = laptop.receive_inbox(min(wrong_answer_timeout_s, 20))
    assert not is_synced or select_events(inbox, "lost") or decode_blobs(inbox) == NOTES


@pytest.mark.parametrize(
    "procedure", ["one_by_one", "two_at_once", "declared", "redeployed", "credentials", "data"]
)
def test_move_starts_no_recovery(root, has_trigger, timeout_s, procedure):
    """A recovery would wait for the sender, which stays offline. The control copies nothing."""
    cluster = Cluster(root, options=["--shards", 4])
    phone, laptop = create_group(cluster.start_all(), "phone laptop")
    old_directory = shutil.copytree(
        cluster.directory, root / "old", ignore=shutil.ignore_patterns("data")
    )
    cluster.restart_nodes(*cluster.nodes)
    phone.send_blobs(NOTES)
    if procedure == "declared":
        cluster.set_option(cluster.nodes, "disks_are_never_restored", True)
    batches = {
        "one_by_one": [[name] for name in cluster.nodes],
        "two_at_once": [cluster.nodes[:2], cluster.nodes[1:]],
    }

    for names in batches.get(procedure, [cluster.nodes]):
        shut_down_machines(cluster, *names)
        for name in names if has_trigger else []:
            if procedure == "redeployed":
                path = f"{name}/credentials"
                shutil.rmtree(cluster.directory / path)
                shutil.copytree(old_directory / path, cluster.directory / path)
            elif procedure in ("credentials", "data"):
                replace_with_copy(cluster.directory / name / procedure)
            else:
                replace_with_copy(cluster.directory / name)
        cluster.start_processes(*names)
        cluster.wait_until_healthy()

    is_synced, inbox = laptop.receive_inbox(timeout_s)
    assert is_synced and decode_blobs(inbox) == NOTES and not select_events(inbox, "lost")
    assert set(cluster.list_node_values("incarnation").values()) == {0}
