"""A machine is slow while the hypervisor has recently withheld over a quarter of its CPU time."""

import asyncio
from unittest.mock import Mock

from tenbridge.node.builds import stolen_time
from tenbridge.node.builds.stolen_time import SAMPLE_COUNT, StolenTimeMeter


def test_only_recent_samples_count(tmp_path, monkeypatch):
    monkeypatch.setattr(stolen_time, "STAT_FILE", tmp_path / "stat")
    meter, idle_ticks, stolen_ticks = StolenTimeMeter(Mock()), 0, 0
    assert not meter.is_machine_slow()
    for stolen_percent, expected in [(0, False), (40, True), (20, False)]:
        for _ in range(SAMPLE_COUNT):
            idle_ticks, stolen_ticks = idle_ticks + 100 - stolen_percent, stolen_ticks + stolen_percent
            stolen_time.STAT_FILE.write_text(f"cpu  0 0 0 {idle_ticks} 0 0 0 {stolen_ticks} 999999 0\ncpu0 1")
            asyncio.run(meter.take_sample())
        assert meter.is_machine_slow() == expected
