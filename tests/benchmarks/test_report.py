"""Latency statistics, the rules of a valid run and the search for the main number."""

from collections import Counter

import numpy as np
import pytest

from benchmarks.accuracy import Accuracy
from benchmarks.analysis import TIMING, Analysis
from benchmarks.latency import LatencySeries, compute_percentiles
from benchmarks.measurement import Window
from benchmarks.migration import Migration
from benchmarks.profiles import PROFILES, RunOptions
from benchmarks.progress import ProgressSample
from benchmarks.rate_search import find_highest_rate
from benchmarks.records import NEVER, WriteRecord
from benchmarks.report import create_report
from benchmarks.summary import format_report


def create_example_report(
    latency_s=0.01,
    miss_count=0,
    recall=0.96,
    sample_count=500,
    violations=(),
    new_version=2,
    activation_s=12,
    acknowledge_time=2,
    progress=(),
    kill_s=None,
    **options,
):
    offsets = np.arange(2_000) / 100
    timings = np.zeros(len(offsets), TIMING)
    timings["offset"] = timings["send"] = timings["receive"] = offsets
    timings["latency"] = np.where(np.arange(len(offsets)) < miss_count, NEVER, latency_s)
    timings["version"] = np.where(offsets < 12, 1, new_version)
    timings["is_hedge"][-10:] = True
    window = Window(
        dataset=PROFILES["machine"].dataset,
        options=RunOptions(rate=100, **options),
        site_names=[],
        initial_version=1,
        start_time=0,
        duration_s=20,
        counters={
            "tenbridge_shard_scans_total": 1_020,
            "tenbridge_hedged_shard_scans_total": 20,
        },
        migration=Migration(commit_s=2, activation_s=activation_s, version=2),
        progress=list(progress),
        kill_s=kill_s,
    )
    analysis = Analysis(timings, Counter(no_response=miss_count), list(violations), [], {})
    accuracy = Accuracy(
        sample_count=sample_count, recall_at_10=recall, recall_at_100=None, max_score_error=0, violations=[]
    )
    return create_report(window, analysis, accuracy, [WriteRecord(0, "a", 1, 1, acknowledge_time)])


def test_valid_run_meets_the_target():
    report = create_example_report(miss_count=2)
    assert report.meets_target() and not report.deviations
    assert (report.cutover_s, report.cutover_latency.count) == (12, 1_000)
    assert report.hedge_extra_load == {"searches": 0.005, "shard_scans": 0.02}
    assert format_report(report).endswith("yes")


@pytest.mark.parametrize(
    "change",
    [
        {"latency_s": 0.101},
        {"miss_count": 3},
        {"recall": 0.949},
        {"sample_count": 499},
        {"violations": ["P3: example"]},
        {"new_version": 1},
        {"activation_s": 500},
        {"acknowledge_time": NEVER},
    ],
)
def test_each_rule_fails_a_run(change):
    assert not create_example_report(**change).meets_target()


@pytest.mark.parametrize("change", [{"migration": False}, {"stalls": "pauses"}, {"killed_site_count": 4}])
def test_tuning_run_is_labelled(change):
    assert "NO" in format_report(create_example_report(**change)).splitlines()[-1]


def test_embedding_interval_ends_when_fewer_than_half_of_the_sites_embed():
    finish_times = {"a": (3, 3), "b": (3, 5), "c": (4, 7), "d": (5, 99)}
    progress = [
        ProgressSample(
            time,
            site,
            [1],
            {f"{site}-{index}": [1, 2] if time >= each else [1] for index, each in enumerate(node_times)}
            | {"spare": []},
        )
        for time in range(20)
        for site, node_times in finish_times.items()
    ]
    report = create_example_report(miss_count=300, progress=progress)
    interval = report.embedding
    assert (interval.start_s, interval.end_s, interval.latency.count, interval.miss_count) == (
        2,
        6.5,
        450,
        100,
    )
    assert "while sites embed    p50 10.0 ms, p99 inf ms" in format_report(report)


def test_ten_seconds_after_kills_are_reported():
    report = create_example_report(miss_count=505, kill_s=5)
    assert (report.after_kills.latency.count, report.after_kills.miss_count) == (1_000, 5)
    assert "after kills          p50 10.0 ms, p99 10.0 ms" in format_report(report)
    assert report.deviations == ["fault scenario"]


def test_misses_have_infinite_latency():
    percentiles = compute_percentiles([0.01] * 989 + [NEVER] * 11)
    assert (percentiles.p50_ms, percentiles.p99_ms) == (10, None)
    assert compute_percentiles([0.01] * 990 + [NEVER] * 10).meets_limit()


@pytest.mark.parametrize(("slow_until_s", "expected_recovery_s"), [(10, 0), (13.5, 4), (19, None)])
def test_overload_goodput_and_recovery(slow_until_s, expected_recovery_s):
    offsets = np.arange(2_000) / 100
    latencies = np.where((offsets >= 5) & (offsets < slow_until_s) & (np.arange(2_000) % 4 == 0), NEVER, 0.01)
    overload = LatencySeries(offsets, latencies).summarize_overload(5, 5)
    assert (overload.goodput_per_s, overload.recovery_s) == (75, expected_recovery_s)


@pytest.mark.parametrize("limit", [0, 130, 1_000, 4_321])
def test_rate_search_returns_a_passing_rate_near_the_limit(limit):
    assert limit / 1.05 <= find_highest_rate(lambda rate: rate <= limit, 1_000, 0.05) <= limit
