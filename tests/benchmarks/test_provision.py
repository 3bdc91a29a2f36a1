"""The layout of a profile on separate machines, and the division of a site's work among them."""

import pytest

from benchmarks.cluster import BenchmarkError
from benchmarks.ground_truth import find_truth_paths, get_truth_path
from benchmarks.layout import (
    Sizing,
    count_node_cores,
    count_node_documents,
    create_layout,
    estimate_set_cpu_seconds,
)
from benchmarks.parallel import Part
from benchmarks.profiles import PROFILES
from benchmarks.provision import describe_organisations, list_assignments
from benchmarks.resources import sum_usage

DATASET = PROFILES["consortium"].dataset
LAYOUT = create_layout(DATASET, Sizing(3_000))
HOSTS = [f"host-{index}" for index in range(193)]


def test_large_sites_get_more_nodes_and_busy_sites_gateway_hosts():
    descriptions = describe_organisations(LAYOUT, HOSTS)
    assert [len(descriptions[name]["nodes"]) for name in ("site-00", "site-02", "site-39")] == [9, 6, 3]
    rows = [row.split() for row in list_assignments(descriptions)]
    assert [host for host, name, *_ in rows if "node" in name or "coordinator" in name] == HOSTS[:165]
    assert [host for host, name, *_ in rows if "gateway" in name][:29] == [*HOSTS[165:], "host-85"]
    assert ["host-10", "site-01-node-1", "1", "2/9"] in rows
    assert ["host-161", "site-39-gateway-1", "-", "-"] in rows


def test_every_site_has_two_gateway_hosts_and_the_cores_for_every_query():
    assert {len(set(site.gateway_indexes)) for site in LAYOUT.sites} == {2}
    for site, size in zip(LAYOUT.sites, DATASET.site_sizes, strict=True):
        set_cores = 3_000 * estimate_set_cpu_seconds(count_node_documents(size, len(site.node_indexes)))
        assert all(set_cores < 2 * LAYOUT.machines[index].core_count for index in site.node_indexes)


def test_cores_follow_the_documents_the_rate_and_the_utilization():
    assert [count_node_cores(count, 100, Sizing(3_000)) for count in (1e6, 4e6, 9e6, 13e6)] == [3, 4, 5, 6]
    assert [count_node_cores(9e6, 100, Sizing(rate)) for rate in (100, 2_000, 5_000)] == [3, 4, 8]
    assert count_node_cores(9e6, 100, Sizing(3_000, max_utilization=0.9)) == 4


def test_gateways_of_a_single_site_carry_its_peak_without_one():
    (site,) = create_layout(PROFILES["site"].dataset, Sizing(3_000)).sites
    assert (len(site.gateway_indexes), site.gateway_process_count) == (4, 4)


def test_too_few_hosts_are_refused():
    with pytest.raises(BenchmarkError, match="needs 193 hosts, got 192"):
        describe_organisations(LAYOUT, HOSTS[1:])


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
