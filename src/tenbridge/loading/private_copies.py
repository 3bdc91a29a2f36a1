"""Rejects a new row without a flag that may be a private record of the site under another id."""

import os
from collections.abc import Iterator
from itertools import islice
from pathlib import PurePath

from tenbridge.client import Client
from tenbridge.errors import InvalidRequestError
from tenbridge.limits import MAX_LOOKUP_IDS
from tenbridge.loading.documents import EXPLICIT_CASE_SOURCE, IdSource, hash_path
from tenbridge.loading.identifiers import list_equivalent_ids
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.private_rows import PREFIX_LENGTH, UNFLAGGED_ROWS
from tenbridge.loading.stored_rows import get_stored_case_id
from tenbridge.protocol.api import StoredDocument
from tenbridge.protocol.load_lookups import PATH_FIELD

_COMPARED_CHARACTERS = 2_000
_SCHEMA = """
CREATE TABLE unflagged_texts (prefix TEXT, position INTEGER, case_id TEXT);
CREATE TABLE file_directories (directory TEXT, position INTEGER);
CREATE TABLE private_copies (position INTEGER PRIMARY KEY, cause TEXT);
"""


def reject_private_copies(client: Client, inventory: Inventory) -> None:
    """Compare the unflagged rows with each private record that the input lacks. Call it at most once."""
    database = inventory.database
    if not inventory.select_value(f"SELECT 1 FROM rows WHERE {UNFLAGGED_ROWS}"):
        return
    database.executescript(_SCHEMA)
    directories: list[str] | None = None
    for document in _read_absent_private_records(client, inventory):
        if directories is None:
            directories = _index_rows(inventory)
        _match_id(inventory, document)
        _match_text(inventory, document)
        _match_directory(inventory, document, directories)
    for rows in inventory.list_batches("position IN (SELECT position FROM private_copies)"):
        stored_ids = {each.id for each in client.read_documents([row.get_id() for row in rows])}
        for row in rows:
            if row.id not in stored_ids:
                statement = "SELECT cause FROM private_copies WHERE position = ?"
                row.reject(
                    f"the row is new and has no flag, and {inventory.select_value(statement, row.position)}; "
                    "give it a private value, or pass --default-flag true or false"
                )
        inventory.update_rows(rows)


def _list_private_ids(client: Client) -> Iterator[str]:
    try:
        yield from (each.id for each in client.iterate_documents(private_only=True))
    except InvalidRequestError:
        # A gateway of release 0.2.0 refuses the parameter.
        yield from (each.id for each in client.iterate_documents() if each.private)


def _read_absent_private_records(client: Client, inventory: Inventory) -> Iterator[StoredDocument]:
    private_ids = _list_private_ids(client)
    while ids := set(islice(private_ids, MAX_LOOKUP_IDS)):
        yield from client.read_documents(ids - inventory.select_input_ids(ids))


def _index_rows(inventory: Inventory) -> list[str]:
    """Return the directories through which the text files are loaded, and those above them."""
    database, directories = inventory.database, set()
    for rows in inventory.list_batches(UNFLAGGED_ROWS):
        database.executemany(
            "INSERT INTO unflagged_texts VALUES (?, ?, ?)",
            [(_normalize_text(inventory.read_content(row).text), row.position, row.case_id) for row in rows],
        )
        for row in rows:
            if row.id_source == IdSource.FILE:
                parents = list(map(str, PurePath(os.path.abspath(inventory.get_file(row))).parents))
                directories.update(parents[str(row.written_id).count("/") :])
                database.executemany(
                    "INSERT INTO file_directories VALUES (?, ?)",
                    [(hash_path(each), row.position) for each in parents],
                )
    database.execute("CREATE INDEX unflagged_texts_by_prefix ON unflagged_texts (prefix, case_id)")
    database.execute("CREATE INDEX file_directories_by_directory ON file_directories (directory)")
    return sorted(directories)


def _match_id(inventory: Inventory, document: StoredDocument) -> None:
    """The sample of `sample_id_widths` may lack the width of this id."""
    statement = (
        f"INSERT OR IGNORE INTO private_copies SELECT position, ? FROM rows WHERE id = ? AND {UNFLAGGED_ROWS}"
    )
    for other_id in list_equivalent_ids(document.id, ()):
        inventory.database.execute(statement, [f"its id resembles the private id={document.id!r}", other_id])


def _match_text(inventory: Inventory, document: StoredDocument) -> None:
    """Unrelated rows have equal short texts, such as `Closed`, so those must also have an equal case."""
    prefix = _normalize_text(document.text)
    parameters: list[str | None]
    if len(document.text) >= PREFIX_LENGTH and prefix:
        condition, parameters = "prefix BETWEEN ? AND ?", [prefix, f"{prefix}\U0010ffff"]
    else:
        condition, parameters = "prefix = ? AND case_id IS ?", [prefix, get_stored_case_id(document)]
    cause = f"its text starts with that of the private id={document.id!r}"
    _move_matches(inventory, f"unflagged_texts WHERE {condition}", parameters, cause)


def _match_directory(inventory: Inventory, document: StoredDocument, directories: list[str]) -> None:
    """A file may be both renamed and edited. Its former absolute path then no longer exists."""
    if not isinstance(path := document.metadata.get(PATH_FIELD), str) or document.source is None:
        return
    source = document.source.removeprefix(EXPLICIT_CASE_SOURCE)
    for directory in directories:
        if hash_path(file := os.path.join(directory, path)) == source and not os.path.lexists(file):
            cause = f"it may be the private id={document.id!r}, whose file {path!r} no longer exists"
            _move_matches(inventory, "file_directories WHERE directory = ?", [hash_path(directory)], cause)


def _move_matches(inventory: Inventory, selection: str, parameters: list[str | None], cause: str) -> None:
    """Deleting each match keeps the time linear when many rows and records have one text."""
    matches = inventory.database.execute(f"DELETE FROM {selection} RETURNING position", parameters).fetchall()
    inventory.database.executemany(
        "INSERT OR IGNORE INTO private_copies VALUES (?, ?)", [(position, cause) for (position,) in matches]
    )


def _normalize_text(text: str) -> str:
    """Another format or export changes the line breaks and other whitespace."""
    return "".join(text[: 2 * _COMPARED_CHARACTERS].split())[:_COMPARED_CHARACTERS]
