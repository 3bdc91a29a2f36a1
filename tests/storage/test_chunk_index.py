import re

from hypothesis import given, settings
from hypothesis import strategies as st

from tenbridge.storage.chunk_index import ChunkIndex
from tenbridge.storage.row_table import RowTable

IDS = st.lists(st.sampled_from(["a", "ä", "#", "#2", "0", "\0"]), min_size=1, max_size=3).map("".join)


@settings(deadline=None)
@given(st.lists(st.tuples(st.sets(IDS, max_size=30), st.lists(IDS)), max_size=8))
def test_lookup_matches_a_scan_after_overwrites(steps):
    table, index, stored_ids = RowTable(), ChunkIndex(), set()
    for ids, other_parent_ids in steps:
        encoded_ids, parent_ids = [each.encode() for each in ids], ["a", "ä", *other_parent_ids]
        table.remove_rows([row for row in table.find_live_rows(encoded_ids) if row is not None])
        table.append_rows(encoded_ids)
        stored_ids |= ids
        expected = filter(re.compile(f"({'|'.join(parent_ids)})#[0-9]+").fullmatch, stored_ids)
        assert sorted(index.find_ids(table.create_snapshot(), parent_ids)) == sorted(expected)
