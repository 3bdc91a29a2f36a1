"""Stalled replicas under load, and many rounds in a row."""

import os
import re
import signal
import time
from pathlib import Path

import pytest

from tests.process.support import (
    Gateway,
    ScoreChecker,
    create_cluster,
    create_texts,
    get_data_directory,
    put_texts,
    put_training_pairs,
    repeat_in_background,
    run_searches,
    wait_for_observations,
)
from tests.support import wait_until

HEDGE_BUDGET_RATIO = 0.1
HEDGE_BUDGET_DEPTH = 256
MIB = 1024 * 1024


def read_counter(gateway, name):
    metrics = gateway.send("GET", "/metrics", "analyst").text
    return sum(map(float, re.findall(rf"^tenbridge_{name}_total\S* (\S+)$", metrics, re.MULTILINE)))


def report_latency(phase, observations):
    latencies = sorted(each.body["took_ms"] for each in observations)
    median, p99 = latencies[len(latencies) // 2], latencies[len(latencies) * 99 // 100]
    print(f"{phase}: query_count={len(latencies)} median_ms={median:.1f} p99_ms={p99:.1f}")


def slow_down_nodes(cluster, duration_s):
    """Let every node run for a third of the time."""
    group_ids = [cluster.get_process(name).pid for name in cluster.list_names("node")]
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        for signal_number, interval_s in ((signal.SIGSTOP, 0.04), (signal.SIGCONT, 0.02)):
            for group_id in group_ids:
                os.killpg(group_id, signal_number)
            time.sleep(interval_s)


def freeze_node(cluster, duration_s):
    cluster.pause("site-00-node-1")
    time.sleep(duration_s)
    cluster.resume("site-00-node-1")


@pytest.mark.parametrize(
    ("inject_fault", "duration_s"),
    [(slow_down_nodes, 10), pytest.param(freeze_node, 60, marks=pytest.mark.slow)],
)
def test_stalls_fail_no_request_and_hedges_stay_within_budget(tmp_path, inject_fault, duration_s):
    with create_cluster(tmp_path, sites=1) as cluster:
        texts, gateway = create_texts("case", 500), Gateway(cluster)
        put_texts(cluster, texts)
        loader = cluster.create_client(role="loader")
        with (
            run_searches([gateway] * 8, interval_s=0.01) as observations,
            repeat_in_background(lambda: loader.put_document("case-0", texts["case-0"])),
        ):
            wait_for_observations(observations, 200)
            start_index = len(observations)
            inject_fault(cluster, duration_s)
            stop_index = len(observations)
            cluster.wait_until_healthy()
            recovered_index = len(observations)
            wait_for_observations(observations, 200)
        ScoreChecker(cluster).check_observations(observations)
        report_latency("before", observations[:start_index])
        report_latency("during", observations[start_index:stop_index])
        report_latency("after", observations[recovered_index:])
        hedge_count = read_counter(gateway, "site_hedges")
        print(f"hedge_count={hedge_count:.0f} query_count={len(observations)}")
        assert 0 < hedge_count <= HEDGE_BUDGET_DEPTH + HEDGE_BUDGET_RATIO * len(observations)


def load_sites(cluster, document_count):
    for site in cluster.site_names:
        put_texts(cluster, create_texts(site, document_count), site)
        put_training_pairs(cluster, create_texts(site, 50), site)


def commit_round(coordinator):
    info = coordinator.wait_for_round(coordinator.start_round(), 120)
    assert info.state == "committed", info.failure_reason
    return info.model_version


def test_versions_advance_on_two_indexes_while_ten_rounds_outpace_the_builds(tmp_path):
    settings = {"reembed_rate_limit": 100, "release_gate_tolerance": 1}
    with create_cluster(tmp_path, settings, sites=2, replicas=1, nodes_per_site=1) as cluster:
        load_sites(cluster, 300)
        coordinator, index_counts = cluster.create_coordinator_client(), set()
        directories = [get_data_directory(cluster, name) / "indexes" for name in cluster.list_names("node")]
        with (
            run_searches([Gateway(cluster, site) for site in cluster.site_names]) as observations,
            repeat_in_background(
                lambda: index_counts.update(len(list(path.iterdir())) for path in directories)
            ),
        ):
            versions = [commit_round(coordinator)]
            while len(versions) < 10 or "skipped" not in [
                each.state for each in coordinator.list_models().models
            ]:
                versions.append(commit_round(coordinator))
            wait_until(lambda: any(each.body.get("model_version") == versions[-1] for each in observations))
        ScoreChecker(cluster).check_observations(observations)
        assert len({each.body["model_version"] for each in observations}) >= 3
        assert max(index_counts) == 2


def measure_resources(cluster):
    """Return each process's anonymous memory, open and mapped files, and disk use without the archives."""
    usage = {}
    for process in cluster.state.processes:
        status = Path(f"/proc/{process.pid}/status").read_text()
        # Nodes and coordinators keep every version by design, and the audit log grows with the searches.
        excluded_names = {"audit"} if process.role == "gateway" else {"audit", "models"}
        paths = [
            path for path in Path(process.data_directory).rglob("*") if excluded_names.isdisjoint(path.parts)
        ]
        usage[process.name] = {
            "memory_mib": int(re.search(r"RssAnon:\s+(\d+)", status)[1]) / 1024,
            "disk_mib": sum(path.stat().st_blocks * 512 for path in paths) / MIB,
            "open_files": len(list(Path(f"/proc/{process.pid}/fd").iterdir())),
            "mapped_files": Path(f"/proc/{process.pid}/maps").read_text().count(process.data_directory),
        }
    return usage


@pytest.mark.slow
def test_memory_and_disk_stay_flat_over_fifty_rounds(tmp_path):
    allowed_growth = {"memory_mib": 16, "disk_mib": 1, "open_files": 8, "mapped_files": 4}
    with create_cluster(tmp_path, {"release_gate_tolerance": 1}, sites=3) as cluster:
        load_sites(cluster, 5_000)
        coordinator, samples = cluster.create_coordinator_client(), {}
        with run_searches([Gateway(cluster)], interval_s=0.1) as observations:
            for round_count in range(1, 51):
                coordinator.wait_for_version(commit_round(coordinator), 120)
                if round_count % 10 == 0:
                    # Sites may still be closing the retired version.
                    time.sleep(2)
                    samples[round_count] = measure_resources(cluster)
        ScoreChecker(cluster).check_observations(observations)
    for name in samples[10]:
        for quantity in allowed_growth:
            print(name, quantity, *(f"{usage[name][quantity]:.1f}" for usage in samples.values()))
    for name in samples[10]:
        for quantity, limit in allowed_growth.items():
            assert samples[50][name][quantity] - samples[10][name][quantity] <= limit, (name, quantity)
