"""The changelog's "Upgrade of the relay", on a cluster that a released program has stored."""

import os
import re
import shutil
import signal
from pathlib import Path

from harness.cluster import Cluster
from harness.devices import Session, create_group, create_notes
from harness.processes import MIB, SORREL, require_condition, run_command, wait_until
from harness.services import PushService

CHANGELOG_PATH = Path(__file__).parents[2] / "CHANGELOG.md"


def test_changelog_has_the_commands_that_the_test_runs():
    steps = re.search(
        r"(?s)### Upgrade of the relay\n.*?\n(1\. .*?)\n\n", CHANGELOG_PATH.read_text()
    )
    assert re.findall(r"`sorrel ([^`]+)`", steps[1]) == [
        "cluster status --wait",
        "node --config FILE --check",
        "cluster status --wait",
        "cluster refresh",
    ]


def test_upgrade_steps_keep_every_stored_blob(root, any_release, timeout_s):
    """The sender is gone, so only the relay has the blobs."""
    cluster = Cluster(root, options=["--shards", 16], program=any_release)
    push_service = PushService()
    # Release 0.1.0 has no notifier.
    notifiers = [] if any_release.parent.name == "0.1.0" else ["notifier"]
    if notifiers:
        cluster.add_notifier(push_service.origin)
    phone, laptop = create_group(cluster.start_all(), "phone laptop")
    watch, tablet = create_group(cluster, "watch tablet")
    if notifiers:
        tablet.run_command("set-push", "--web-push", f"{push_service.origin}/tablet")
        watch.receive_synced_inbox()
    blobs = [*create_notes(20), os.urandom(MIB), *create_notes(20, "after the addition")]
    phone.send_blobs(blobs[:21])
    cluster.start_processes(*cluster.add_nodes("ab"))
    cluster.wait_until_healthy()
    cluster.run_command("remove", 0)
    cluster.stop_processes(cluster.nodes.pop(0))
    phone.send_blobs(blobs[21:])
    shutil.rmtree(phone.directory)

    cluster.run_command("status", "--wait")
    expected_values = [cluster.list_node_values(key) for key in ("cell_count", "incarnation")]
    for name in cluster.nodes + cluster.gateways + notifiers:
        config = cluster.directory / name / "config.toml"
        run_command(SORREL, name.split("-")[0], "--config", config, "--check")
    for names in (cluster.gateways + notifiers, cluster.nodes):
        cluster.stop_processes(*names, signal_number=signal.SIGTERM)
    cluster.program = SORREL
    cluster.start_processes(*cluster.nodes, *cluster.gateways, *notifiers)
    cluster.run_command("status", "--wait", f"--timeout={timeout_s}s")
    for name in cluster.nodes:
        (cluster.directory / name / "credentials/log-position").unlink(
            missing_ok=any_release.parent.name == "0.4.0"
        )
    cluster.run_command("refresh")

    assert [cluster.list_node_values(k) for k in ("cell_count", "incarnation")] == expected_values
    require_condition(lambda: cluster.get_status()["gateways"], "the gateway has not reported")
    assert cluster.run_command("status").stderr == ""
    # A start without `log-position` is no rollback.
    cluster.restart_nodes(*cluster.nodes)
    assert cluster.list_node_values("incarnation") == expected_values[1]
    # A ticket of the earlier release still wakes its device.
    push_service.paths.clear()
    watch.send_blobs([b"note"])
    assert not notifiers or wait_until(lambda: "/tablet" in push_service.paths, timeout_s)
    # The laptop keeps the URL that it has stored.
    session = Session(laptop)
    assert wait_until(lambda: len(session.list_blobs()) >= len(blobs), timeout_s)
    assert session.list_blobs() == blobs
    # A device of 0.1.0 waits for its peer, and reports nothing until then.
    if any_release.parent.name == "0.2.0":
        session.require_event("synced")
    expected_causes = ["copied_directory"] * (any_release.parent.name == "0.2.0")
    assert [event["cause"] for event in session.list_events("lost")] == expected_causes
    # The nodes have recorded that they have served.
    cluster.erase_nodes(*cluster.nodes[:3])
    cluster.wait_until_healthy()


def test_recover_refuses_running_nodes_of_another_release(root, fourth_release):
    cluster = Cluster(root, options=["--shards", 16], program=fourth_release).start_all()
    cluster.stop_processes("node-0", signal_number=signal.SIGTERM)
    cluster.program = SORREL
    cluster.start_processes("node-0")
    require_condition(lambda: cluster.get_status()["nodes"][0]["status"], "node-0 is silent")

    for arguments in (["status"], ["recover", "--lost", 1, 2]):
        result = cluster.run_command(*arguments, check=False)
        assert result.returncode and "node_ids=[1, 2] run another release" in result.stderr
        assert "gone for good" not in result.stderr
