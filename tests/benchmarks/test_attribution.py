import msgspec

from benchmarks.attribution import attribute_slowest_searches, compute_time_budgets, list_traced_searches
from benchmarks.records import SearchRecord


def create_record(batch_ms=2, site_ms=32, attempt_count=1, queue_delay_ms=0, http_ms=3):
    site = {"took_ms": site_ms, "attempt_count": attempt_count, "queue_delay_ms": queue_delay_ms}
    site |= {"site": "far", "round_trip_ms": 30}
    sites = [site] + [site | {"site": "near", "took_ms": took_ms} for took_ms in range(1, 10)]
    trace = {"batch_ms": batch_ms, "scatter_ms": site_ms, "sites": sites}
    trace |= dict.fromkeys(("encode_ms", "merge_ms", "respond_ms", "rerun_count"), 0)
    body = msgspec.json.encode({"took_ms": batch_ms + site_ms, "trace": trace})
    return SearchRecord(None, 0, 0.0, 0.0, (batch_ms + site_ms + http_ms) / 1000, 200, body)


def test_each_slow_search_is_attributed_to_its_largest_excess():
    slow_records = [
        create_record(batch_ms=20),
        create_record(site_ms=70, attempt_count=2),
        create_record(site_ms=70, queue_delay_ms=35),
        create_record(site_ms=40, http_ms=20),
    ]
    causes = attribute_slowest_searches(list_traced_searches([create_record()] * 396 + slow_records))
    assert causes == dict.fromkeys(("batching", "further attempt at a site", "queue at a site", "HTTP"), 0.25)


def test_budgets_separate_typical_searches_from_the_slowest():
    searches = list_traced_searches(
        [create_record()] * 198 + [create_record(site_ms=90, attempt_count=2)] * 2
    )
    typical, slowest = compute_time_budgets(searches).values()
    assert (typical["latency"], slowest["latency"]) == (37, 95)
    assert [slowest[f"{percent}% of sites answered"] for percent in (50, 90, 100)] == [5, 9, 90]
    assert (slowest["last site's attempts"], slowest["share with far last"]) == (2, 1)
