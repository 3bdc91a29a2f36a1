"""What a power loss can cost: vectors are synced soon after their write, and a backfill finds the gaps."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import numpy as np
import pytest

from tenbridge.config import Settings
from tenbridge.index.column import VectorColumn
from tenbridge.index.version_index import VersionIndex
from tenbridge.node.state import versions
from tenbridge.storage.row_table import RowTable


def test_only_a_written_index_is_synced_and_a_failed_sync_is_repeated(monkeypatch, tmp_path):
    index = VersionIndex(tmp_path / "indexes" / "digest", 16, [0], 0.95)
    shards = MagicMock(indexes={"digest": index}, get_index={"digest": index}.get)
    slots = versions.VersionSlots(shards, AsyncMock(), MagicMock(), tmp_path, Settings())
    monkeypatch.setattr(versions, "sync_path", sync_path := MagicMock())

    def list_synced_names():
        sync_path.reset_mock()
        asyncio.run(slots._sync_written_indexes())
        return {call.args[0].name for call in sync_path.call_args_list}

    expected_names = {"shard-0.vectors", "shard-0.checksums", "digest", "indexes"}
    assert list_synced_names() == expected_names
    assert not list_synced_names()
    index.append_vectors(0, 0, np.ones((1, 16), np.float16))
    assert list_synced_names() == expected_names
    index.write_vectors(0, np.array([5]), np.ones((1, 16), np.float16))
    sync_path.side_effect = OSError("disk failure")
    with pytest.raises(OSError, match="disk failure"):
        list_synced_names()
    sync_path.side_effect = None
    assert list_synced_names() == expected_names


def test_first_missing_row_skips_present_and_dead_rows(tmp_path):
    table, column = RowTable(), VectorColumn(tmp_path, 0, 16)
    table.append_rows([b"%d" % row for row in range(50_000)])
    table.remove_rows([20_000])
    rows = np.setdiff1d(np.arange(50_000), [3, 20_000, 40_001, 49_999])
    column.write_vectors(rows, np.ones((len(rows), 16), np.float16))
    starts = (0, 3, 4, 40_002, 50_000)
    missing_rows = [column.find_first_missing_row(table.create_snapshot(), start) for start in starts]
    assert missing_rows == [3, 3, 40_001, 49_999, None]


def test_only_the_building_index_is_kept_in_memory(tmp_path):
    indexes = {"active": MagicMock(), "building": MagicMock()}
    shards = MagicMock(replicas={0: MagicMock()}, get_index=indexes.get)
    shards.record.building.sha256 = "building"
    slots = versions.VersionSlots(shards, AsyncMock(), MagicMock(), tmp_path, Settings())
    asyncio.run(slots._touch_building_index())
    shards.record.building = None
    asyncio.run(slots._touch_building_index())
    indexes["building"].touch_vectors.assert_called_once_with({0: shards.replicas[0].rows})
    indexes["active"].touch_vectors.assert_not_called()
