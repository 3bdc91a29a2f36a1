"""The layout of a profile on separate machines, and the division of a site's work among them."""

import pytest

from benchmarks.cluster import BenchmarkError
from benchmarks.ground_truth import find_truth_paths, get_truth_path
from benchmarks.parallel import Part
from benchmarks.profiles import PROFILES
from benchmarks.provision import describe_organisations, list_assignments
from benchmarks.resources import sum_usage

DATASET = PROFILES["consortium"].dataset
HOSTS = [f"host-{index}" for index in range(157)]


def test_large_sites_get_more_nodes_and_busy_sites_a_gateway_host():
    descriptions = describe_organisations(DATASET, HOSTS, 15_000_000, 0.05)
    assert [len(descriptions[name]["nodes"]) for name in ("site-00", "site-39")] == [6, 3]
    rows = [row.split() for row in list_assignments(descriptions)]
    assert [host for host, name, *_ in rows if "node" in name or "coordinator" in name] == HOSTS[:153]
    assert [host for host, name, *_ in rows if "gateway" in name][:5] == [*HOSTS[153:], "host-29"]
    assert ["host-7", "site-01-node-1", "1", "2/6"] in rows
    assert ["host-149", "site-39-gateway-0", "-", "-"] in rows


def test_too_few_hosts_are_refused():
    with pytest.raises(BenchmarkError, match="needs 157 hosts, got 156"):
        describe_organisations(DATASET, HOSTS[1:], 15_000_000, 0.05)


def test_parts_cover_every_index_once():
    indices = range(5, 105)
    assert [each for number in range(7) for each in Part(number + 1, 7).select_indices(indices)] == [*indices]


def test_truth_of_a_site_needs_every_part(tmp_path):
    paths = [get_truth_path(tmp_path, "digest", 1, Part(number, 2)) for number in (1, 2)]
    paths[0].touch()
    assert find_truth_paths(tmp_path, "digest", 1) == []
    paths[1].touch()
    assert find_truth_paths(tmp_path, "digest", 1) == paths


def test_usage_counts_only_the_window(tmp_path):
    line = (
        '{"time":%d,"usage":{"cpu_s":{"node":%d},"stolen_s":%d,'
        '"peak_resident_bytes":7,"peak_anonymous_bytes":5}}\n'
    )
    path = tmp_path / "usage"
    path.write_text("".join(line % (100 + second, 2 * second, second) for second in range(10)) + '{"time":')
    usage = sum_usage([path, path], start_time=102.1, duration_s=5)
    assert (usage.cpu_s, usage.stolen_s, usage.peak_resident_bytes) == ({"node": 20}, 10, 14)
