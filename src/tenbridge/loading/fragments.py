"""Finds the lines of a private CSV row with unquoted line breaks that pass for shared rows."""

import re
from collections import deque
from collections.abc import Iterable, Iterator

from tenbridge.loading.records import Header, Record, get_flag_cell
from tenbridge.loading.values import BOOLEANS

# The longest broken row that is recognised. That much input is held back.
MAX_ROW_CHARACTERS = 64 * 1024
_DIGITS = re.compile(r"\d+")
_ROW_COUNT_TRAILER = re.compile(r"\(\d+ [\w ()]+\)|\d+ (rows?|records?|record\(s\))( \w+)?\.?", re.IGNORECASE)


def reject_fragments(records: Iterable[Record], header: Header) -> Iterator[Record]:
    """Once a line may belong to a broken private row, every line that may be part of that row is rejected."""
    if header.private_index is None:
        yield from records
        return
    finder_type = _TrailingFlagFinder if header.private_index > header.text_index else _LeadingFlagFinder
    finder = finder_type(header)
    pending: deque[Record] = deque()
    character_count = 0
    for record in records:
        finder.add_record(record)
        while character_count > MAX_ROW_CHARACTERS:
            character_count -= sum(map(len, pending[0].cells))
            if finder.candidates and finder.candidates[0] is pending[0]:
                finder.candidates.popleft()
            yield pending.popleft()
        pending.append(record)
        character_count += sum(map(len, record.cells))
    yield from pending


class _TrailingFlagFinder:
    """The flag follows the text. `candidates` are the lines since the end of the previous private row."""

    def __init__(self, header: Header) -> None:
        self.candidates: deque[Record] = deque()
        self._header = header
        self._flag_offset = len(header.columns) - (header.private_index or 0)

    def add_record(self, record: Record) -> None:
        cells, flag = record.cells, BOOLEANS.get(get_flag_cell(record.cells, self._header))
        is_shifted = len(cells) > len(self._header.columns) or (
            flag is None and len(cells) > self._flag_offset
        )
        if flag:
            fragments = [record]
            for candidate in reversed(self.candidates) if record.has_spaced_delimiter else ():
                fragments.append(candidate)
                if _continues_prose(record, candidate):
                    _reject_records(fragments, record)
                if not candidate.has_spaced_delimiter and len(candidate.cells) > 1:
                    break
        elif is_shifted and BOOLEANS.get(cells[-self._flag_offset].lower()):
            fragments = [record]
            for candidate in reversed(self.candidates):
                if self._is_previous_row(candidate, fragments[-1]):
                    break
                fragments.append(candidate)
            _reject_records(fragments if self.candidates else [], record)
        else:
            self.candidates.append(record)
            return
        self.candidates.clear()

    def _is_previous_row(self, record: Record, following: Record) -> bool:
        """Return whether `record` is complete and shared, and `following` starts like the row after it."""
        return (
            len(record.cells) >= self._header.min_width
            and BOOLEANS.get(get_flag_cell(record.cells, self._header)) is False
            and not record.has_spaced_delimiter
            and len(following.cells) > 1
            and _is_next_id(record.cells[0], following.cells[0])
            and not self._may_start_with_prose(following, record)
        )

    def _may_start_with_prose(self, record: Record, previous: Record) -> bool:
        """Return whether the first delimiter may be that of `250, he said` or `250,000 moved`."""
        first, second = record.cells[:2]
        is_within_number = self._header.delimiter == "," and first[-1:].isdigit() and second[:1].isdigit()
        is_numeric_column = self._header.text_index > 1 and _is_next_id(previous.cells[1], second)
        return record.has_spaced_delimiter or (is_within_number and not is_numeric_column)


class _LeadingFlagFinder:
    """The flag precedes the text. `candidates` are the lines since the last known part of a private row."""

    def __init__(self, header: Header) -> None:
        self.candidates: deque[Record] = deque()
        self._header = header
        self._private_record: Record | None = None

    def add_record(self, record: Record) -> None:
        start, flag = self._private_record, get_flag_cell(record.cells, self._header)
        is_prose = start is not None and _continues_prose(record, start)
        if BOOLEANS.get(flag) and not is_prose:
            self._private_record = record
            self.candidates.clear()
        elif start is not None:
            self.candidates.append(record)
            if is_prose or 0 < len(record.cells) <= self._header.text_index:
                # Lines whose first cells are numbered like `start`'s are rows, but prose has integers too.
                pattern = _DIGITS.sub("0", start.cells[0])
                has_rows = pattern != "0" or _ROW_COUNT_TRAILER.fullmatch(record.cells[0])
                _reject_records(
                    (
                        each
                        for each in self.candidates
                        if each is record or not (has_rows and _starts_with(each, pattern))
                    ),
                    start,
                )
                self.candidates.clear()


def _continues_prose(record: Record, start: Record) -> bool:
    """Return whether `record` starts like `He said, no`, whereas `start` starts like `n1,true`."""
    return (
        record.has_spaced_delimiter
        and not start.has_spaced_delimiter
        and len(start.cells) > 1
        and _classify_cell(record.cells[0]) != _classify_cell(start.cells[0])
    )


def _is_next_id(cell: str, next_cell: str) -> bool:
    """Prose has integers too, so these must have the same length, except at a power of ten."""
    if cell.isdecimal() != next_cell.isdecimal():
        return False
    if cell.isdecimal():
        return len(cell) == len(next_cell) or (not cell.strip("9") and next_cell == "1" + "0" * len(cell))
    return _DIGITS.sub("0", cell) == _DIGITS.sub("0", next_cell) or (
        len(cell) == len(next_cell) and _classify_cell(cell) == _classify_cell(next_cell) == (False, True)
    )


def _starts_with(record: Record, pattern: str) -> bool:
    return (
        bool(record.cells)
        and not record.has_spaced_delimiter
        and _DIGITS.sub("0", record.cells[0]) == pattern
    )


def _classify_cell(cell: str) -> tuple[bool, bool]:
    return " " in cell, any(map(str.isdigit, cell))


def _reject_records(records: Iterable[Record], private_record: Record) -> None:
    for record in records:
        record.defect = record.defect or (
            f"the line may be a fragment of the private row whose flag is at line={private_record.line}; "
            "quote values that contain a line break"
        )
