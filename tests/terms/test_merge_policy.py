"""The number of segments and the rewritten bytes that the merge policy gives."""

from types import SimpleNamespace

import pytest

from tenbridge.node.builds import term_indexing
from tenbridge.terms.merge_policy import compute_size_ratio, select_merged_segments


def create_segment(start, stop):
    return SimpleNamespace(start=start, stop=stop, content=range(stop - start))


def merge_due_segments(segments, rows_per_s, max_bytes=10**9):
    merged = select_merged_segments(segments, compute_size_ratio(rows_per_s), max_bytes)
    segments[-len(merged) :] = [create_segment(merged[0].start, merged[-1].stop)]
    return len(segments[-1].content)


@pytest.mark.parametrize(
    ("rows_per_s", "build_rows", "max_mean_count", "max_amplification"),
    [(1, 8, 3, 150), (40, 24, 3.2, 70), (1_000, 200, 7, 8), (20_000, 4_000, 7, 5)],
)
def test_segment_count_and_write_amplification(rows_per_s, build_rows, max_mean_count, max_amplification):
    segments, counts, written_size, row_count = [], [], 0, 1_250_000
    for start in range(0, row_count, build_rows):
        segments.append(create_segment(start, start + build_rows))
        written_size += merge_due_segments(segments, rows_per_s)
        counts.append(len(segments))
    assert sum(counts) / len(counts) <= max_mean_count
    assert written_size / row_count <= max_amplification
    merge_due_segments(segments, 0)
    assert len(segments) <= 3


def test_a_merge_stays_within_max_bytes():
    segments = [create_segment(start, start + 100) for start in range(0, 1_000, 100)]
    assert merge_due_segments(segments, 0, max_bytes=350) == 300


def test_write_rate_is_zero_after_a_pause(monkeypatch):
    rate, rates = term_indexing.WriteRate(), []
    for time_s, row_count in [(0, 0), (5, 50_000), (10, 100_000), (15, 100_000), (20, 100_000)]:
        monkeypatch.setattr(term_indexing, "read_clock", lambda time_s=time_s: time_s)
        rates.append(rate.measure_rows_per_s(row_count))
    assert rates == [0, 5_000, 10_000, 5_000, 0]
