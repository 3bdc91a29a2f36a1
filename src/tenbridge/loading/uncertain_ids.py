"""The ids that a CSV row with surplus cells may have, if its flag may be true."""

from tenbridge.loading.records import Header
from tenbridge.loading.values import BOOLEANS


def list_record_ids(cells: list[str], header: Header, path_flag: str | None) -> tuple[str, ...]:
    """A short row has none, because it may be a trailer whose row count equals an id."""
    if header.id_index is None or len(cells) <= len(header.columns):
        return ()
    id_indexes = _list_cell_indexes(header.id_index, len(cells), header)
    if BOOLEANS.get((path_flag or "").lower()):
        return tuple(cells[index] for index in id_indexes)
    if header.private_index is None:
        return ()
    flag_indexes = _list_cell_indexes(header.private_index, len(cells), header)
    true_indexes = {index for index in flag_indexes if BOOLEANS.get(cells[index].lower())}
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
