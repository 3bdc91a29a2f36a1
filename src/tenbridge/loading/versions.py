"""Reduces the rows of the input to one version per id."""

from collections.abc import Iterable, Iterator
from itertools import groupby
from operator import attrgetter

from tenbridge.errors import ConflictError, InvalidRequestError
from tenbridge.loading.documents import InputRow
from tenbridge.loading.inventory import Inventory

_PAGE_ROWS = 1_000


def merge_versions(inventory: Inventory) -> int:
    """The last version wins, with the last flag. Return the number of versions that were dropped.

    A rejected version rejects the others too, because it may be the newest, or private. A derived id that
    equals the id of another kind of row is a coincidence, and rejects the row whose id is derived.
    """
    database, dropped_count = inventory.database, 0
    database.execute(
        """CREATE TABLE repeated_ids AS SELECT id, min(id_source), max(id_source)
           FROM rows GROUP BY id HAVING count(id) > 1"""
    )
    for row_id, id_source, max_id_source in database.execute("SELECT * FROM repeated_ids"):
        condition = f"id = ? AND id_source = {id_source}"
        if rejected := inventory.select_rows(f"{condition} AND error IS NOT NULL LIMIT 1", row_id):
            detail = f"another version of id={row_id!r} is rejected: {inventory.locate_row(rejected[0])}"
            _reject_rows(inventory, condition, row_id, detail)
        else:
            last = _select_last_version(inventory, _list_versions(inventory, condition, row_id))
            dropped_count += database.execute(f"DELETE FROM rows WHERE {condition}", [row_id]).rowcount - 1
            inventory.update_rows([last])
        if max_id_source != id_source:
            detail = (
                f"id={row_id!r}, derived from a position or a file name, is also that of another row; "
                "add an id column, or rename the file"
            )
            _reject_rows(inventory, f"id = ? AND id_source > {id_source}", row_id, detail)
    return dropped_count


def _list_versions(inventory: Inventory, condition: str, row_id: str) -> Iterator[InputRow]:
    statement, position = f"{condition} AND position > ? ORDER BY position LIMIT {_PAGE_ROWS}", 0
    while rows := inventory.select_rows(statement, row_id, position):
        yield from rows
        position = rows[-1].position


def _select_last_version(inventory: Inventory, versions: Iterable[InputRow]) -> InputRow:
    """Lines and arguments have an order. The files of a directory have only names, so they must agree."""
    last: InputRow | None = None
    for directory_index, rows in groupby(versions, attrgetter("directory_index")):
        directory_last: InputRow | None = None
        for _, file_rows in groupby(rows, attrgetter("file_index")):
            file_last: InputRow | None = None
            for row in file_rows:
                file_last = _replace_version(file_last, row)
            assert file_last is not None
            if directory_index is not None and directory_last is not None:
                _check_agreement(inventory, directory_last, file_last)
            directory_last = _replace_version(directory_last, file_last)
        assert directory_last is not None
        last = _replace_version(last, directory_last)
    assert last is not None
    return last


def _replace_version(previous: InputRow | None, row: InputRow) -> InputRow:
    if previous is not None:
        row.private = previous.private if row.private is None else row.private
        row.former_id = row.former_id or previous.former_id
    return row


def _check_agreement(inventory: Inventory, row: InputRow, other: InputRow) -> None:
    if {row.private, other.private} == {True, False} or (
        inventory.read_content(row) != inventory.read_content(other)
    ):
        raise InvalidRequestError(
            f"id={row.id!r} differs between {inventory.locate_row(row)} and {inventory.locate_row(other)}, "
            "and the names in a directory do not say which is newer; "
            "list the files from the oldest to the newest"
        )


def _reject_rows(inventory: Inventory, condition: str, row_id: str, detail: str) -> None:
    statement = f"UPDATE rows SET error_code = ?, error = ? WHERE error IS NULL AND {condition}"
    inventory.database.execute(statement, [ConflictError.code, detail, row_id])
