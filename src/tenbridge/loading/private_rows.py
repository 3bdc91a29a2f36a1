"""Refuses an input that would share the text of a private document of its cases under a new id."""

from collections.abc import Iterable
from itertools import islice

from tenbridge.client import Client
from tenbridge.errors import InvalidRequestError
from tenbridge.limits import MAX_LOOKUP_IDS
from tenbridge.loading.case_replacement import plan_replacements
from tenbridge.loading.documents import IdSource
from tenbridge.loading.identifiers import respell_case_id
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.options import MIN_CHUNK_SIZE, LoadOptions
from tenbridge.protocol.documents import CaseDocument

# A first chunk fills half of the chunk size, less the whitespace at its ends.
PREFIX_LENGTH = MIN_CHUNK_SIZE // 2 - len(" \r\n\r\n")
UNFLAGGED_ROWS = f"private IS NULL AND error IS NULL AND id_source != {IdSource.POSITION}"


def check_private_documents(client: Client, inventory: Inventory, options: LoadOptions) -> None:
    """Raise InvalidRequestError."""
    inventory.database.execute("CREATE TABLE private_texts (prefix TEXT, is_numbered INTEGER, id TEXT)")
    inventory.database.execute("CREATE INDEX private_texts_by_prefix ON private_texts (prefix, is_numbered)")
    if not options.replace_cases and not inventory.select_value(
        f"SELECT 1 FROM rows WHERE id_source = {IdSource.FILE} AND case_id IS NOT NULL"
    ):
        return
    condition = "1" if options.replace_cases else f"id_source = {IdSource.FILE}"
    # Earlier releases stored the case `12.000` as `12`.
    former_cases = (
        (respell_case_id(case_id), ids)
        for case_id, ids in inventory.list_cases(f"{condition} AND case_id LIKE '%.000'")
    )
    for plan in plan_replacements(client, inventory, former_cases, private_only=True):
        _add_private_texts(client, inventory, plan.absent_documents)
    for plan in plan_replacements(client, inventory, inventory.list_cases(condition), private_only=True):
        _add_private_texts(client, inventory, plan.absent_documents)
    if options.default_flag is None and inventory.select_value("SELECT 1 FROM private_texts"):
        _check_new_rows(client, inventory)


def _add_private_texts(client: Client, inventory: Inventory, documents: Iterable[CaseDocument]) -> None:
    case_ids = {each.id: each.case_id for each in documents if not each.is_chunk}
    remaining_ids = iter(case_ids)
    while ids := list(islice(remaining_ids, MAX_LOOKUP_IDS)):
        values = [
            (_get_prefix(each.text), each.id.startswith(f"{case_ids[each.id]}/"), each.id)
            for each in client.read_documents(ids)
        ]
        inventory.database.executemany("INSERT INTO private_texts VALUES (?, ?, ?)", values)


def _check_new_rows(client: Client, inventory: Inventory) -> None:
    """A file was renamed, or an export has gained ids. Two rows that both have ids of their own differ."""
    statement = "SELECT id FROM private_texts WHERE prefix = ? AND is_numbered >= ?"
    for rows in inventory.list_batches(UNFLAGGED_ROWS):
        matches = {}
        for row in rows:
            prefix = _get_prefix(inventory.read_content(row).text)
            if private_id := inventory.select_value(statement, prefix, row.id_source == IdSource.COLUMN):
                matches[row.get_id()] = row, private_id
        for document in client.read_documents(list(matches)):
            del matches[document.id]
        for row, private_id in matches.values():
            raise InvalidRequestError(
                f"{inventory.locate_row(row)}: the row is new and has no flag, and its text starts like "
                f"that of the private id={private_id!r}; give it a private value, "
                "or pass --default-flag true or false"
            )


def _get_prefix(text: str) -> str:
    return text.strip()[:PREFIX_LENGTH]
