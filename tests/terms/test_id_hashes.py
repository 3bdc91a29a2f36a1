"""The hashes by which a cursor remembers ids."""

import pytest

from tenbridge._native import id_hashes
from tenbridge.protocol.chunk_ids import get_record_id
from tenbridge.storage.row_table import RowTable

IDS = ["a", "a#chunk=2", "a#chunk=", "a#chunk=2x", "#chunk=2", "a#chunk=2#chunk=3", "é#chunk=12", "é", "a#2"]


def test_ids_that_differ_in_one_byte_or_in_length_have_distinct_hashes():
    ids = {
        "a" * index + letter + "a" * count for index in range(50) for count in range(50) for letter in "ab\0"
    }
    ids |= {f"{prefix}{number}" for prefix in ("", "case-2024-0001/note-") for number in range(100_000)}
    assert len(set(map(id_hashes.hash_id, ids))) == len(ids)


@pytest.mark.parametrize("matches_records", [False, True])
@pytest.mark.parametrize("listed_id", IDS)
def test_exactly_the_listed_rows_are_cleared(listed_id, matches_records):
    table = RowTable()
    table.append_rows([each.encode() for each in IDS])
    rows, hashes = table.create_snapshot(), id_hashes.hash_id(listed_id)
    count = id_hashes.clear_rows(
        rows.id_offsets, rows.id_bytes, rows.liveness, rows.row_count, hashes, matches_records, 12345
    )
    keys = map(get_record_id, IDS) if matches_records else IDS
    expected_rows = [row for row, key in enumerate(keys) if listed_id not in (key, IDS[row])]
    assert (rows.find_live_rows().tolist(), count) == (expected_rows, len(IDS) - len(expected_rows))
