import os
from contextlib import closing

from tenbridge.replication.log import LogWrite
from tenbridge.replication.messages import Entry, Position
from tenbridge.replication.segments import SegmentedLog


def test_only_copy_detects_a_damaged_tail_after_a_power_loss(tmp_path, monkeypatch):
    path, durable_contents = tmp_path / "log.synced", [b""]

    def record_content(descriptor):
        if path.exists() and os.path.samestat(os.fstat(descriptor), path.stat()):
            durable_contents.append(path.read_bytes())

    monkeypatch.setattr(os, "fdatasync", record_content)
    with closing(SegmentedLog(tmp_path / "log", 4096, is_only_copy=True)) as log:
        log.load()
        log.write(LogWrite(1, Position(0, 0), [Entry(1, b"first")]))
        log.write(LogWrite(1, Position(1, 1), [Entry(1, b"second")]))
    path.write_bytes(durable_contents[-1])
    (segment,) = tmp_path.glob("log/*.log")
    os.truncate(segment, segment.stat().st_size - 1)
    assert SegmentedLog(tmp_path / "log", 4096).load().is_incomplete(Position(0, 0))
