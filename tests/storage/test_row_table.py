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
    offsets, content = np.array([0, 1, 99], np.uint64), np.frombuffer(b"ab", np.uint8)
    slots = np.zeros(2, np.uint64)
    with pytest.raises(ValueError, match="power of two"):
        row_ids.find_rows(np.zeros(3, np.uint64), offsets, content, [b"a"])
    with pytest.raises(ValueError, match="not bytes"):
        row_ids.find_rows(slots, offsets, content, ["a"])
    with pytest.raises(ValueError, match="first_row"):
        row_ids.insert_rows(slots, offsets, content, [b"a"], 2**32)
    assert row_ids.insert_rows(slots, offsets, content, [b"a", b"b"], 0) == 2
    with pytest.raises(ValueError, match="in use"):
        row_ids.find_rows(slots, offsets, content, [b"b"])
    with pytest.raises(ValueError, match="in use"):
        row_ids.copy_slots(slots, np.zeros(1, np.uint64))
