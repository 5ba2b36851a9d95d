"""The alert rules, on the metrics of real nodes."""

import json
import shutil
from pathlib import Path

import pytest
from harness.cluster import Cluster
from harness.devices import create_group
from harness.processes import require, require_condition, run_command

RULE_FILE = Path("deploy/alerts.yml").resolve()

pytestmark = pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is missing")


def has_alert(root, series, selector, time_offset):
    """Returns whether `series`, with one value per minute, raises one alert that matches."""
    query = {
        "expr": f"count(ALERTS{{{selector}}})",
        "eval_time": time_offset,
        "exp_samples": [{"labels": "{}", "value": 1}],
    }
    case = {"interval": "1m", "input_series": series, "promql_expr_test": [query]}
    test_file = root / "alerts-test.json"
    test_file.write_text(json.dumps({"rule_files": [str(RULE_FILE)], "tests": [case]}))
    return run_command("promtool", "test", "rules", test_file, check=False).returncode == 0


def test_erasure_of_a_replaced_disk_raises_an_alert(root, has_trigger):
    cluster = Cluster(root).start_all()
    if has_trigger:
        cluster.erase_nodes("node-1")
        cluster.wait_until_healthy()
    previous_count = cluster.get_metric("node-1", "rejoins_total")
    cluster.erase_nodes("node-1")
    cluster.wait_until_healthy()
    count = cluster.get_metric("node-1", "rejoins_total")
    require(count > 0, "node-1 counted no rejoin")

    # The scraped values, with 3 hours before the last erasure and 5 minutes after it.
    name = 'sorrel_node_rejoins_total{instance="a"}'
    uptime_name = 'sorrel_node_uptime_seconds{instance="a"}'
    uptime_s = cluster.get_metric("node-1", "uptime_seconds")
    series = [
        {"series": name, "values": f"{previous_count}x180 {count}x5"},
        {"series": uptime_name, "values": f"0+60x180 {uptime_s}+60x5"},
    ]

    assert has_alert(root, series, 'alertname="SorrelNodeRejoined"', "185m"), (
        f"rejoins_total went from {previous_count} to {count}"
    )


def test_outage_of_all_shards_pages_without_traffic(root, has_trigger, timeout_s):
    """The trigger is an erased disk beside the dead node."""
    cluster = Cluster(root).start_all()
    phone, _ = create_group(cluster, "phone laptop")
    names = cluster.nodes[:2]
    require_condition(lambda: all(map(cluster.is_healthy, names)), f"one of {names} is unhealthy")
    cluster.stop_processes("node-2")
    if has_trigger:
        cluster.erase_nodes("node-1")
    is_sent = phone.try_send(b"note", 15 if has_trigger else timeout_s)
    require(is_sent != has_trigger, f"{is_sent=}")
    series = [
        {"series": f'{metric}{{instance="{name}"}}', "values": f"{value}x2"}
        for name in names
        for metric, value in cluster.list_samples(name)
    ]

    selector = 'alertname="SorrelNoShardServed", severity="page", alertstate="firing"'
    assert has_alert(root, series, selector, "2m") == has_trigger
