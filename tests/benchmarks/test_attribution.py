import msgspec

from benchmarks.attribution import attribute_slowest_searches
from benchmarks.records import SearchRecord


def create_record(batch_ms=2, site_ms=32, attempt_count=1, queue_delay_ms=0, http_ms=3):
    site = {"took_ms": site_ms, "attempt_count": attempt_count, "queue_delay_ms": queue_delay_ms}
    trace = {"batch_ms": batch_ms, "scatter_ms": site_ms, "sites": [site | {"round_trip_ms": 30}]}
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
    causes = attribute_slowest_searches([create_record()] * 396 + slow_records)
    assert causes == dict.fromkeys(("batching", "further attempt at a site", "queue at a site", "HTTP"), 0.25)
