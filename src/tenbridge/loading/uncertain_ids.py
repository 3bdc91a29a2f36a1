"""The ids that a malformed line may have, if it may be a private version of a row."""

import re
from contextlib import suppress

from msgspec import json

from tenbridge.loading.options import normalize_name
from tenbridge.loading.records import Header, Record
from tenbridge.loading.values import BOOLEANS, may_be_true

# Each field is matched by itself, because a stray quote inverts all strings after it.
_JSON_FIELD = re.compile(
    r"""["'{,]([^"'{},:]{1,1000}+)["']?\s*+:\s*+"""
    r"""(?="((?:[^"\\]|\\.){0,4096})|'([^']{0,4096}+)|([^\s,:{}]{1,4096}+))"""
)


def list_json_ids(line: str, id_name: str) -> tuple[str, ...]:
    """Return the value of each field `id_name`, at any depth."""
    return tuple(
        _decode_escapes("".join(match.groups("")[1:]))
        for match in _JSON_FIELD.finditer(line)
        if normalize_name(_decode_escapes(match[1])) == id_name
    )


def _decode_escapes(text: str) -> str:
    with suppress(ValueError):
        return json.decode(f'"{text}"', type=str)
    return text


def list_record_ids(record: Record, header: Header, has_external_flag: bool) -> tuple[str, ...]:
    """`has_external_flag` says that the path or a misspelled column may make any row of the file private."""
    if header.id_index is None or (header.private_index is None and not has_external_flag):
        return ()
    cells = record.cells or [cell.strip().strip('"') for cell in record.raw_cells]
    if record.defect or len(cells) < len(header.columns):
        # The line may start and end within any column.
        is_last_column = header.id_index == len(header.columns) - 1
        return tuple(cells[:1] if header.id_index == 0 else cells[-1:] if is_last_column else cells[1:])
    id_indexes = _list_cell_indexes(header.id_index, len(cells), header)
    if header.private_index is None or has_external_flag:
        return tuple(cells[index] for index in id_indexes)
    flag_indexes = _list_cell_indexes(header.private_index, len(cells), header)
    true_indexes = {index for index in flag_indexes if BOOLEANS.get(cells[index].lower())}
    if not true_indexes and all(may_be_true(cells[index]) for index in flag_indexes):
        true_indexes = set(flag_indexes)
    # Adjacent columns shift together.
    distance = header.private_index - header.id_index
    return tuple(
        cells[index]
        for index in id_indexes
        if (index + distance in true_indexes if abs(distance) == 1 else true_indexes)
    )


def _list_cell_indexes(column_index: int, cell_count: int, header: Header) -> range:
    """Return where unquoted delimiters in other columns can put the column's cell."""
    if column_index == len(header.columns) - 1:
        return range(cell_count - 1, cell_count)
    return range(column_index, column_index + 1 + (cell_count - len(header.columns) if column_index else 0))
