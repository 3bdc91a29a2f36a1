"""The alert rules, the dashboard and the runbook, against the metrics of a real cluster."""

import json
import os
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from tests.operations.support import create_http_client, read_gateway_metric, scrape_samples
from tests.support import LocalCluster, wait_until

ROOT = Path(__file__).parents[2]
RULES_FILE = ROOT / "deploy/alerts.yml"
DASHBOARD = json.loads((ROOT / "deploy/grafana-dashboard.json").read_text())

requires_promtool = pytest.mark.skipif(
    shutil.which("promtool") is None and os.environ.get("CI") != "true", reason="promtool is not on PATH"
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = {"encoder_buckets": 4096, "min_coverage": 0.5}
    with LocalCluster(tmp_path_factory.mktemp("monitoring"), settings, sites=3, shards=2) as cluster:
        yield cluster


def run_promtool(*arguments, stdin=None):
    result = subprocess.run(["promtool", *map(str, arguments)], input=stdin, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def read_node_values(cluster, name):
    return {sample.labels["node"]: sample.value for sample in read_gateway_metric(cluster, name)}


def test_node_metrics_show_a_pause_and_its_lease_lapses(cluster):
    node = "site-00-node-1"
    old_count = read_node_values(cluster, "tenbridge_lease_lapses_total")[node]
    cluster.pause(node)
    wait_until(lambda: read_node_values(cluster, "tenbridge_node_up")[node] == 0)
    assert read_gateway_metric(cluster, "tenbridge_site_healthy")[0].value == 0
    time.sleep(2.5)  # The default lease_duration_s.
    cluster.resume(node)
    wait_until(
        lambda: read_node_values(cluster, "tenbridge_lease_lapses_total").get(node, 0) >= old_count + 2
    )
    cluster.wait_until_healthy()


def test_every_metric_in_the_rules_dashboard_and_docs_is_exported(cluster):
    # Some series exist only while a site is missing and a version is building.
    cluster.kill(*cluster.list_names("node", "site-02"))
    assert wait_until(lambda: cluster.create_client().search("invoice")).missing_sites
    cluster.create_coordinator_client().roll_back_model(1)
    files = [*ROOT.glob("deploy/*"), ROOT / "docs/how-to/runbook.md", ROOT / "docs/how-to/operations.md"]
    expected_names = {name for path in files for name in re.findall(r"\btenbridge_\w+", path.read_text())}
    state = cluster.state
    urls = (state.sites[0].gateway_urls[0], state.coordinator.urls[0])

    def list_absent_names():
        exported_names = {sample.name for url in urls for sample in scrape_samples(state.ca_file, url)}
        return sorted(expected_names - exported_names)

    wait_until(lambda: "tenbridge_coordinator_site_build_fraction" not in list_absent_names())
    assert len(expected_names) > 30
    assert list_absent_names() == []


def test_every_alert_has_a_runbook_section():
    rules = RULES_FILE.read_text()
    alerts = re.findall(r"- alert: (\w+)", rules)
    assert re.findall(r"^### (\w+)$", (ROOT / "docs/how-to/runbook.md").read_text(), re.MULTILINE) == alerts
    assert re.findall(r"runbook\.md#(\w+)", rules) == [alert.lower() for alert in alerts]


@requires_promtool
def test_exposition_passes_the_linter(cluster):
    state = cluster.state
    with create_http_client(state.ca_file) as http:
        for url in (state.sites[0].gateway_urls[0], state.coordinator.urls[0]):
            run_promtool("check", "metrics", stdin=http.get(f"{url}/metrics").text)


@requires_promtool
def test_rules_and_dashboard_queries_are_valid(tmp_path):
    expressions = [target["expr"] for panel in DASHBOARD["panels"] for target in panel.get("targets", ())]
    rules = [
        {"record": f"panel_{index}", "expr": expression.replace("$__rate_interval", "1m")}
        for index, expression in enumerate(expressions)
    ]
    (tmp_path / "panels.yml").write_text(json.dumps({"groups": [{"name": "panels", "rules": rules}]}))
    run_promtool("check", "rules", RULES_FILE, tmp_path / "panels.yml")
    run_promtool("check", "config", "--syntax-only", ROOT / "deploy/prometheus.yml")


@requires_promtool
@pytest.mark.parametrize(
    ("alert", "healthy_series", "faulty_series"),
    [
        (
            "SearchesFailing",
            {"search_latency_seconds_count": "0+1000x90", 'search_errors_total{code="x"}': "0+1x90"},
            {"search_latency_seconds_count": "0x90", 'search_errors_total{code="x"}': "0+1x90"},
        ),
        (
            "SearchesFailing",
            {"search_latency_seconds_count": "0x90", 'search_errors_total{code="limit_exceeded"}': "0+1x90"},
            {"search_latency_seconds_count": "0x90", 'search_errors_total{code="timeout"}': "0+1x90"},
        ),
        (
            "NodeDown",
            {'node_up{node="a",instance="0"}': "0x90", 'node_up{node="a",instance="1"}': "1x90"},
            {'node_up{node="a",instance="0"}': "0x90", 'node_up{node="a",instance="1"}': "0x90"},
        ),
        (
            "ErasureOverdue",
            {'erasure_overdue_seconds{node="a"}': "0x90"},
            {'erasure_overdue_seconds{node="a"}': "0x80 0+60x10"},
        ),
        (
            "BuildStalled",
            {'build_fraction{version="1"}': "1x90", 'build_fraction{version="2"}': "0+0.003x90"},
            {'build_fraction{version="1"}': "1x90", 'build_fraction{version="2"}': "0.4x90"},
        ),
        (
            "RoundFailed",
            {'coordinator_rounds_total{state="failed"}': "3x90"},
            {'coordinator_rounds_total{state="failed"}': "3x60 4x30"},
        ),
        (
            "RoundFailed",
            {
                'coordinator_rounds_total{state="failed",instance="0"}': "3x60 stale",
                'coordinator_rounds_total{state="failed",instance="1"}': "_x62 3x30",
            },
            {
                'coordinator_rounds_total{state="failed",instance="0"}': "3x60 stale",
                'coordinator_rounds_total{state="failed",instance="1"}': "_x62 4x30",
            },
        ),
        (
            "DiskSpaceLow",
            {"disk_free_bytes": "20x90", "disk_size_bytes": "100x90"},
            {"disk_free_bytes": "0x90", "disk_size_bytes": "0x90"},
        ),
        (
            "SearchesFailing",
            {"search_latency_seconds_count": "0x90", 'search_errors_total{code="unauthenticated"}': "0+1x90"},
            {"search_latency_seconds_count": "0x90", 'search_errors_total{code="unavailable"}': "0+1x90"},
        ),
        (
            "SearchTokensRefused",
            {
                "search_latency_seconds_count": "0+99x90",
                'search_errors_total{code="unauthenticated"}': "0+1x90",
            },
            {"search_latency_seconds_count": "0x90", 'search_errors_total{code="unauthenticated"}': "0+1x90"},
        ),
        (
            "TrainingStopped",
            {"coordinator_training_stopped": "0x90"},
            {"coordinator_training_stopped": "1x90"},
        ),
        ("WebhookFailing", {"webhook_failures_total": "0x10 1x80"}, {"webhook_failures_total": "0+1x90"}),
        ("AuditLogFailing", {"audit_failing": "0x90"}, {"audit_failing": "1x90"}),
        ("AuditArchiveOverdue", {"audit_archive_overdue": "0x90"}, {"audit_archive_overdue": "1x90"}),
    ],
)
def test_alert_fires_for_the_fault_only(tmp_path, alert, healthy_series, faulty_series):
    def describe_case(series, expected_count):
        check = {
            "expr": f'count(ALERTS{{alertname="{alert}",alertstate="firing"}}) or vector(0)',
            "eval_time": "90m",
            "exp_samples": [{"labels": "{}", "value": expected_count}],
        }
        inputs = [{"series": f"tenbridge_{name}", "values": values} for name, values in series.items()]
        return {"interval": "1m", "input_series": inputs, "promql_expr_test": [check]}

    cases = [describe_case(healthy_series, 0), describe_case(faulty_series, 1)]
    (tmp_path / "test.yml").write_text(json.dumps({"rule_files": [str(RULES_FILE)], "tests": cases}))
    run_promtool("test", "rules", tmp_path / "test.yml")
