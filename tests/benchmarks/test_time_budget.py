import os
import time

import pytest

from benchmarks.machine_counters import read_machine_counters
from benchmarks.progress import ProgressSample, find_finish_times
from benchmarks.resources import ResourceUsage, UsageSample
from benchmarks.time_budget import measure_activity, summarize_finish_times


def create_sample(time_s, node_s, **counters):
    usage = ResourceUsage(cpu_s={"node": node_s}, peak_resident_bytes=0, peak_anonymous_bytes=0)
    states = dict.fromkeys(("user_s", "kernel_s", "idle_s", "disk_wait_s", "stolen_s"), 0)
    return UsageSample(time_s, usage, states | counters)


def test_event_loop_time_of_a_server_is_counted():
    roles = {os.getpid(): "node"}
    before = read_machine_counters(roles)
    end_time = time.thread_time() + 0.1
    while time.thread_time() < end_time:
        pass
    assert read_machine_counters(roles)["node_loop_s"] - before["node_loop_s"] > 0.05


def test_activity_covers_only_the_interval():
    samples = [
        create_sample(0, 0),
        create_sample(10, 1, user_s=1, idle_s=19),
        create_sample(20, 11, user_s=11, kernel_s=5, idle_s=24, sent_bytes=500),
    ]
    activity = measure_activity(samples, 9, 21)
    expected = {"node": 1, "other_programs": 0.5, "idle": 0.5, "all": 2, "sent_bytes": 50}
    assert {name: activity[name] for name in expected} == pytest.approx(expected)


def test_phase_ends_at_the_first_sample_that_shows_the_version():
    samples = [
        ProgressSample(5, "a", [1], {"a-0": [1, 2], "a-1": [1]}),
        ProgressSample(9, "a", [1], {"a-0": [1, 2], "a-1": [1, 2]}),
        ProgressSample(13, "a", [1, 2], {"a-0": [1, 2], "a-1": [1]}),
    ]
    assert list(find_finish_times(samples, 2).values()) == [{"a-0": 5, "a-1": 9}, {"a": 13}]


def test_finish_times_are_summarized_from_the_start():
    finish_times = {f"n{number}": 100 + number**2 for number in range(1, 11)}
    assert summarize_finish_times(finish_times, 100) == (181, "50% 25 s, 90% 81 s, last 100 s (n10, n9, n8)")
