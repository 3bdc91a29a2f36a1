"""The table from ids to rows, against a dictionary."""

import random

import numpy as np
import pytest

from tenbridge._native import row_ids
from tenbridge.storage.row_table import RowTable


def test_ids_lead_to_their_newest_live_row_through_growth():
    generator, table, expected = random.Random(1), RowTable(), {}
    # Among 400,000 ids, about 18 pairs share the 32 bits of the hash that a slot holds.
    all_ids = [b"case-%d" % number for number in range(400_000)]
    for size in (1, 40, 3, 5_000, 1, 1_000_000, 700):
        ids = generator.choices(all_ids, k=size)
        expected.update(zip(ids, range(table.row_count, table.row_count + size), strict=True))
        table.append_rows(ids)
        table.remove_rows([expected.pop(document_id) for document_id in set(ids[::7])])
        assert table.find_live_rows(all_ids) == list(map(expected.get, all_ids))


def test_inconsistent_arguments_are_refused():
    offsets, content, liveness = np.zeros(4, np.uint64), np.zeros(3, np.uint8), np.full(1, 255, np.uint8)
    slots = np.zeros(2, np.uint64)
    with pytest.raises(ValueError, match="power of two"):
        row_ids.find_live_rows(np.zeros(3, np.uint64), offsets, content, liveness, [b"a"])
    with pytest.raises(ValueError, match="not bytes"):
        row_ids.find_live_rows(slots, offsets, content, liveness, ["a"])
    with pytest.raises(ValueError, match="first_row"):
        row_ids.insert_rows(slots, offsets, content, [b"a"], 2**32)
    for ids, first_row in (([b"long"], 0), ([b"a"], 3)):
        with pytest.raises(ValueError, match="no capacity"):
            row_ids.insert_rows(slots, offsets, content, ids, first_row)
    assert row_ids.insert_rows(slots, offsets, content, [b"a", b"b"], 0) == 2
    assert row_ids.find_live_rows(slots, offsets, content, liveness[:0], [b"a"]) == [None]
    offsets[2] = 99
    with pytest.raises(ValueError, match="in use"):
        row_ids.find_live_rows(slots, offsets, content, liveness, [b"b"])
    with pytest.raises(ValueError, match="in use"):
        row_ids.copy_slots(slots, np.zeros(1, np.uint64))
