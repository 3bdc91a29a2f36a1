"""Finds the lines of a private CSV row with unquoted line breaks that pass for shared rows."""

from collections import deque
from collections.abc import Iterable, Iterator

from tenbridge.loading.records import Header, Record, get_flag_cell
from tenbridge.loading.values import BOOLEANS

# The longest broken row that is recognised. That much input is held back.
MAX_ROW_CHARACTERS = 64 * 1024


def reject_fragments(records: Iterable[Record], header: Header) -> Iterator[Record]:
    """If the flag follows the text, a broken row ends in a short line that has the flag further left."""
    if header.private_index is None or header.private_index < header.text_index:
        yield from records
        return
    flag_offset = len(header.columns) - header.private_index
    pending: deque[Record] = deque()
    character_count = 0
    for record in records:
        cells = record.cells
        if flag_offset < len(cells) < len(header.columns) and BOOLEANS.get(cells[-flag_offset].lower()):
            for fragment in _find_fragments(record, reversed(pending), header, flag_offset):
                fragment.defect = fragment.defect or (
                    f"the line may be a fragment of the private row that ends at line={record.line}; "
                    "quote values that contain a line break"
                )
        while character_count > MAX_ROW_CHARACTERS:
            character_count -= sum(map(len, pending[0].cells))
            yield pending.popleft()
        pending.append(record)
        character_count += sum(map(len, cells))
    yield from pending


def _find_fragments(
    last: Record, earlier_records: Iterable[Record], header: Header, flag_offset: int
) -> list[Record]:
    """Return the records from `last` back to the row's first line. `earlier_records` has the nearest first.

    That line reaches the text column, and follows the previous private row. Of such lines, it is the nearest
    without a valid flag cell, or else the nearest short one, or else the nearest.
    """
    if get_flag_cell(last.cells, header) in BOOLEANS:
        return []
    candidates = [last]
    starts = []
    for record in earlier_records:
        cells, flag = record.cells, get_flag_cell(record.cells, header)
        if BOOLEANS.get(flag) or (len(cells) > flag_offset and BOOLEANS.get(cells[-flag_offset].lower())):
            break
        candidates.append(record)
        if len(cells) > header.text_index:
            has_flag_cell = len(cells) > len(header.columns) - flag_offset and (not flag or flag in BOOLEANS)
            starts.append((has_flag_cell, has_flag_cell and len(cells) >= header.min_width, len(candidates)))
    return candidates[: min(starts)[-1]] if starts else []
