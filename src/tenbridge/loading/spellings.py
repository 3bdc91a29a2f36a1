"""Keeps a row from being stored beside its copy under another spelling of its id."""

from collections import defaultdict
from collections.abc import Iterable
from itertools import chain, islice

from tenbridge.client import Client
from tenbridge.loading.documents import IdSource, InputRow
from tenbridge.loading.identifiers import (
    ALL_ID_WIDTHS,
    is_within_id_limit,
    list_equivalent_ids,
    normalize_case_id,
    respell_case_id,
    respell_number,
)
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.stored_rows import StoredRows, get_stored_case_id
from tenbridge.protocol.padding import remove_id_padding

_MIN_LISTED_IDS = 10_000


def adopt_written_ids(client: Client, inventory: Inventory, *, are_pairs: bool) -> None:
    """A document that has a row's id exactly as it is written, such as a padded CSV cell, keeps that id."""
    for rows in inventory.list_batches(f"written_id IS NOT NULL AND id_source = {IdSource.COLUMN}"):
        ids = {each for row in rows for each in (row.get_id(), str(row.written_id))}
        stored_ids = {each.id for each in client.read_documents(ids)}
        rows = [row for row in rows if row.written_id in stored_ids]
        for row in rows:
            if are_pairs or row.id not in stored_ids:
                row.base_id, row.id = row.base_id or row.id, row.written_id
            elif row.error is None:
                _reject_spelling(row, str(row.written_id))
        inventory.update_rows(rows)


def find_id_widths(client: Client, inventory: Inventory) -> set[int]:
    """Return at least the widths of the site's ids that have leading zeros, if the input has numeric ids.

    The site is listed only as long as that costs less than the lookups of every width.
    """
    statement = "SELECT count(*) FROM rows WHERE id >= '0' AND id < ':' AND id NOT GLOB '*[^0-9.,]*'"
    if not (row_count := inventory.select_value(statement)):
        return set()
    documents = iter(client.iterate_documents())
    ids = (each.id for each in islice(documents, _MIN_LISTED_IDS + row_count))
    widths = {len(each) for each in ids if each.startswith("0") and each.isdecimal()}
    return widths if next(documents, None) is None else {*widths, *ALL_ID_WIDTHS}


class IdSpellings:
    """The other spellings of the ids of one batch that the site may hold."""

    def __init__(self, client: Client, rows: list[InputRow], id_widths: Iterable[int]) -> None:
        """A private row is compared with ids of every width, and any other with those of `id_widths`."""
        rows = [row for row in rows if row.id_source != IdSource.FILE]
        stripped_ids = [remove_id_padding(row.get_id()) for row in rows]
        padded_ids = defaultdict(list)
        for padded_id in client.find_padded_ids(set(stripped_ids)):
            padded_ids[remove_id_padding(padded_id)].append(padded_id)
        candidates = {
            row.get_id(): spellings
            for row, stripped_id in zip(rows, stripped_ids, strict=True)
            if (
                spellings := [
                    each
                    for each in (
                        stripped_id,
                        _respell_id(row, stripped_id),
                        *padded_ids.get(stripped_id, ()),
                        *sorted(
                            list_equivalent_ids(stripped_id, ALL_ID_WIDTHS if row.private else id_widths)
                        ),
                    )
                    if each and each != row.id and each != row.former_id and is_within_id_limit(each)
                ]
            )
        }
        ids = {each for spellings in candidates.values() for each in spellings}
        self._documents = {each.id: each for each in client.read_documents(ids)}
        self._stored_spellings = {
            row_id: stored_ids
            for row_id, spellings in candidates.items()
            if (stored_ids := [each for each in spellings if each in self._documents])
        }

    def list_respelled_ids(self) -> list[str]:
        """Return the ids of the rows for which another spelling is stored."""
        return list(self._stored_spellings)

    def check_row(self, row: InputRow, inventory: Inventory, stored: StoredRows) -> None:
        """Reject `row` if its id is new, and the site has it in another spelling.

        Two spellings of a case may be two cases, so a numbered row is rejected only for its text.
        """
        if row.id in stored.documents:
            return
        other_ids = self._stored_spellings.get(row.get_id(), [])
        if row.id_source == IdSource.POSITION:
            other_ids = [
                each
                for each in other_ids
                if self._documents[each].text.strip() in inventory.read_content(row).text
            ]
        equivalent_ids = list_equivalent_ids(remove_id_padding(row.get_id()))
        equivalent_ids.discard(normalize_case_id(row.get_id().strip()) if "." in row.get_id() else "")
        for other_id in other_ids:
            if other_id not in equivalent_ids or self._may_be_stored_as(row, other_id, inventory):
                _reject_spelling(row, other_id)
                return

    def _may_be_stored_as(self, row: InputRow, other_id: str, inventory: Inventory) -> bool:
        """`7` and `007` may be two rows. They are if the input has both, or if their cases differ."""
        case_id = get_stored_case_id(self._documents[other_id])
        if row.case_id and case_id and case_id not in (row.case_id, *list_equivalent_ids(row.case_id)):
            return False
        return not inventory.select_input_ids([other_id])


def reject_respelled_rows(client: Client, inventory: Inventory) -> None:
    """Reject all spellings of an id in the input, unless each is stored as a document of its own.

    They may be versions of one row, of which the one with the new spelling is private.
    """
    other_rows = "SELECT 1 FROM rows AS other WHERE other.id != rows.id AND"
    condition = f"""error IS NULL AND id_source = {IdSource.COLUMN} AND (
        EXISTS ({other_rows} other.base_id = coalesce(rows.base_id, rows.id))
        OR base_id IS NOT NULL AND EXISTS ({other_rows} other.id = rows.base_id))"""
    if inventory.select_value("SELECT 1 FROM rows WHERE base_id IS NOT NULL") is None:
        return
    for rows in inventory.list_batches(condition):
        statement = "SELECT id FROM rows WHERE (id = ? OR base_id = ?) AND id != ?"
        other_ids = [
            [
                each
                for (each,) in inventory.database.execute(statement, [row.base_id or row.id] * 2 + [row.id])
            ]
            for row in rows
        ]
        ids = {*(row.get_id() for row in rows), *chain.from_iterable(other_ids)}
        stored_ids = {each.id for each in client.read_documents(ids)}
        for row, row_other_ids in zip(rows, other_ids, strict=True):
            if not stored_ids.issuperset([row.id, *row_other_ids]):
                _reject_spelling(row, row_other_ids[0])
        inventory.update_rows(rows)


def _respell_id(row: InputRow, stripped_id: str) -> str | None:
    if row.id_source == IdSource.COLUMN:
        return respell_number(stripped_id)
    case_id, _, number = stripped_id.rpartition("/")
    return f"{respell_case_id(case_id)}/{number}"


def _reject_spelling(row: InputRow, other_id: str) -> None:
    row.other_id = other_id
    row.reject(
        f"id={row.id!r} and id={other_id!r} may be one row, which would then have two copies; "
        "spell the id in one way, and delete the document with the other spelling"
        + (", which becomes private only if it has the same text" if row.private else "")
    )
