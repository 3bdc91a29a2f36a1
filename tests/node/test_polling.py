"""The intervals and wake-ups of a node's periodic tasks."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tenbridge.node.builds.segments import MIN_URGENT_CHANGES, IndexMaintenance
from tenbridge.node.maintenance.scrubbing import VectorScrubber


def create_shards(row_count):
    rows = SimpleNamespace(row_count=row_count, live_count=row_count)
    return Mock(replicas={0: SimpleNamespace(rows=rows)}, create_change_event=asyncio.Event), rows


@pytest.mark.parametrize(
    ("row_count", "expected_cycle_s"), [(102_400, 100), (2_048_000, 600), (8_192_000, 1_000)]
)
def test_scrubbing_cycle_depends_on_the_row_count(row_count, expected_cycle_s):
    (shards, _), tasks = create_shards(row_count), Mock()
    verified_ranges = []
    shards.get_index().find_corrupt_rows = lambda shard, start, stop: (
        verified_ranges.append((start, stop)) or ()
    )
    VectorScrubber(shards, tasks)
    verify_next_range, get_interval, _ = tasks.run_periodically.call_args.args

    async def measure_cycle():
        cycle_s = 0
        while sum(stop - start for start, stop in verified_ranges) < row_count:
            await verify_next_range()
            cycle_s += get_interval()
        return cycle_s

    assert asyncio.run(measure_cycle()) == pytest.approx(expected_cycle_s)
    assert len(set(verified_ranges)) == len(verified_ranges)


@pytest.mark.parametrize(("new_row_count", "live_count_change"), [(1, 1), (0, -1)], ids=["puts", "deletes"])
def test_accumulated_writes_wake_the_index_maintenance(new_row_count, live_count_change):
    (shards, rows), tasks = create_shards(1_000), Mock()
    IndexMaintenance(shards, Mock(), Mock(), Mock(), Mock(), Mock(), tasks)
    arguments = {call.args[2]: call.args for call in tasks.run_periodically.call_args_list}
    watch_writes, wake_event = arguments["watch writes"][0], arguments["maintain indexes"][3]

    async def count_writes_until_wake_up():
        await watch_writes()
        wake_event.clear()
        for write_count in range(1, 1_000):
            rows.row_count += new_row_count
            rows.live_count += live_count_change
            await watch_writes()
            if wake_event.is_set():
                return write_count

    assert asyncio.run(count_writes_until_wake_up()) == MIN_URGENT_CHANGES
