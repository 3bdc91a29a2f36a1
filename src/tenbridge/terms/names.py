"""Names of people and companies, as the table of hashes that `_native/terms_source/names.h` defines."""

import reprlib
from collections.abc import Sequence
from enum import IntEnum

from tenbridge._native import terms as native
from tenbridge.encoder.folding import get_folding_table, list_variants
from tenbridge.errors import InvalidRequestError, LimitExceededError
from tenbridge.limits import MAX_NAME_TABLE_BYTES
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.conditions import create_snapshot
from tenbridge.terms.name_readings import list_readings
from tenbridge.terms.shard_terms import TermView

# As in names.h.
MAX_NAME_WORDS, MAX_NAME_LETTERS = 31, 127


class NameMatch(IntEnum):
    """A higher value is a closer match. 0 is none."""

    FUZZY = 1
    VARIANT = 2
    EXACT = 3


def encode_names(names: Sequence[str]) -> bytes:
    """Return about 8 KB per name. Further readings follow all `names`. Raises InvalidRequestError."""
    readings = list(map(list_readings, names))
    owned = [(index, each[0]) for index, each in enumerate(readings)]
    owned += [(index, reading) for index, each in enumerate(readings) for reading in each[1:]]
    entries = [(text.encode(), flags, index - owner) for index, (owner, (text, flags)) in enumerate(owned)]
    try:
        table = native.encode_names(tuple(entries), get_folding_table(), MAX_NAME_TABLE_BYTES)
    except ValueError as error:
        index = owned[int(str(error))][0]
        raise InvalidRequestError(
            f"names[{index}]={reprlib.repr(names[index])} must have 1 to {MAX_NAME_WORDS} words, "
            f"with at most {MAX_NAME_LETTERS} letters and digits"
        ) from None
    if table is None:
        raise LimitExceededError(
            f"the spellings of names need more than {MAX_NAME_TABLE_BYTES} bytes; send fewer in one search"
        )
    return table


def match_names(text: str, names: bytes) -> bytes:
    """Return the best `NameMatch` in `text`, or 0, for each name and reading of `encode_names`."""
    best_matches = b""
    for variant in list_variants(text):
        if (matches := native.match_names(variant, get_folding_table(), names)) is None:
            raise LimitExceededError("names repeat a word too often to be matched")
        best_matches = bytes(map(max, best_matches, matches)) if best_matches else matches
    return best_matches


def select_name_rows(
    view: TermView, rows: RowSnapshot, names: bytes, name_filter: bytes | None = None
) -> RowSnapshot | None:
    """Like `select_rows`, for the rows that have the words of some name. `match_names` decides them."""
    try:
        selection = native.select_name_rows(
            view.get_segments(), names, rows.liveness, rows.row_count, name_filter
        )
    except ValueError as error:
        raise InvalidRequestError(str(error)) from error
    return selection and create_snapshot(rows, *selection)
