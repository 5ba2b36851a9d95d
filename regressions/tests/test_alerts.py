"""Every erasure of a node's store opens a ticket."""

import json
import shutil
from pathlib import Path

import pytest
from harness.cluster import Cluster
from harness.processes import require, run_command

RULE_FILE = Path("deploy/alerts.yml").resolve()


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is missing")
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
    query = {
        "expr": 'count(ALERTS{alertname="SorrelNodeRejoined"})',
        "eval_time": "185m",
        "exp_samples": [{"labels": "{}", "value": 1}],
    }
    case = {"interval": "1m", "input_series": series, "promql_expr_test": [query]}
    test_file = root / "alerts-test.json"
    test_file.write_text(json.dumps({"rule_files": [str(RULE_FILE)], "tests": [case]}))
    result = run_command("promtool", "test", "rules", test_file, check=False)

    assert result.returncode == 0, f"rejoins_total went from {previous_count} to {count}"
