"""A restore into a running site embeds its documents, so its requests must suit a slow encoder."""

import io
from types import SimpleNamespace

import pytest

from tenbridge.client import backup
from tenbridge.client.pacing import TARGET_DURATION_S
from tenbridge.protocol.backup import Page, ShardEntries, SiteHeader, encode_frame, read_frame
from tenbridge.protocol.restore import RestoreProgress, RestoreResponse

SECONDS_PER_DOCUMENT = 0.1


def test_page_is_split_by_the_measured_speed(tmp_path, monkeypatch):
    entries = [(index.to_bytes(8), bytes(1_000)) for index in range(1_000)]
    (tmp_path / "backup").write_bytes(
        encode_frame(Page("id", 0, None, ShardEntries(0, 0, "documents", entries)))
    )
    parts = []

    def fetch_json(frame, response_type):
        if response_type is RestoreProgress:
            return RestoreProgress([], [])
        parts.append(read_frame(io.BytesIO(frame))[0].content.entries)
        yield
        return RestoreResponse(len(parts[-1]), 0)

    clock = SimpleNamespace(monotonic=lambda: SECONDS_PER_DOCUMENT * sum(map(len, parts)))
    monkeypatch.setattr(backup, "time", clock)
    monkeypatch.setattr(backup, "create_write", lambda method, path, frame, *_: frame)
    list(backup.restore_backup(SimpleNamespace(fetch_json=fetch_json), tmp_path / "backup"))
    assert [entry for part in parts for entry in part] == entries
    assert 0 <= max(map(len, parts)) - TARGET_DURATION_S / SECONDS_PER_DOCUMENT <= 1


@pytest.mark.parametrize(
    ("statuses", "expected_shards"),
    [
        (["intact", "restoring"], [1]),
        (["restored", "kept"], []),
        (["kept", "kept", "restoring"], [0, 1]),
    ],
)
def test_documents_of_a_final_shard_are_sent_only_under_another_shard_count(
    tmp_path, monkeypatch, statuses, expected_shards
):
    contents = [
        SiteHeader("site", 2),
        *(ShardEntries(shard, 0, "documents", [(b"k", b"v")]) for shard in (0, 1)),
    ]
    pages = [Page("id", number, "next" if number < 2 else None, each) for number, each in enumerate(contents)]
    (tmp_path / "backup").write_bytes(b"".join(map(encode_frame, pages)))
    sent_shards = []

    def fetch_json(frame, response_type):
        yield from ()
        if response_type is RestoreProgress:
            return RestoreProgress(statuses, [""] * len(statuses))
        sent_shards.append(read_frame(io.BytesIO(frame))[0].content.shard)
        return RestoreResponse(1, 0)

    monkeypatch.setattr(backup, "create_write", lambda method, path, frame, *_: frame)
    with pytest.raises(StopIteration) as completion:
        next(backup.restore_backup(SimpleNamespace(fetch_json=fetch_json), tmp_path / "backup"))
    assert sent_shards == expected_shards
    assert completion.value.value.skipped_count == 2 - len(expected_shards)
