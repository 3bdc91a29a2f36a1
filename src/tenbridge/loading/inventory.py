"""Holds the whole input of one load in unlinked temporary files, because it may exceed memory."""

import os
import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby, islice
from operator import itemgetter
from tempfile import TemporaryFile
from typing import Any

import msgspec
from msgspec.structs import astuple

from tenbridge.loading.documents import Content, InputRow

# Below the SDK's own target, so that a batch is usually one request.
BATCH_BYTES = 3 * 1024 * 1024

_COLUMNS = InputRow.__struct_fields__
_SCHEMA = f"""
PRAGMA journal_mode = OFF;
PRAGMA cache_size = -32768;
CREATE TABLE rows (position INTEGER PRIMARY KEY, {", ".join(_COLUMNS[1:])});
CREATE TABLE files (name TEXT NOT NULL);
CREATE TABLE row_numbers (case_id TEXT PRIMARY KEY, number INTEGER NOT NULL) WITHOUT ROWID;
CREATE TABLE case_spellings (case_id TEXT, spelling TEXT, PRIMARY KEY (case_id, spelling)) WITHOUT ROWID;
"""
# One sort after the last insertion is faster than an insertion per row into an index above the cache size.
_INDEXES = """
CREATE INDEX rows_by_id ON rows (id, id_source);
CREATE INDEX rows_by_base_id ON rows (base_id) WHERE base_id IS NOT NULL;
CREATE INDEX rows_by_former_id ON rows (former_id) WHERE former_id IS NOT NULL;
"""
_SAVE_ROW = f"INSERT OR REPLACE INTO rows VALUES ({', '.join('?' * len(_COLUMNS))})"
_INSERT_BATCH_ROWS = 1_000
_MAX_PARAMETERS = 500

_encode_content = msgspec.msgpack.Encoder().encode
_decode_content = msgspec.msgpack.Decoder(Content).decode


class Inventory:
    """Rows are added, then `finish_input` is called, and then they are read and updated.

    The table `rows` has the fields of `InputRow`. Contents are in a separate file, so that scans skip them.
    Only `read_content` may be called from another thread.
    """

    def __init__(self, batch_size: int) -> None:
        self.row_count = 0
        self._batch_size = batch_size
        self._pending_rows: list[tuple[Any, ...]] = []
        self._last_file: tuple[str | None, int] = (None, 0)
        self._contents = TemporaryFile(buffering=1024 * 1024)  # noqa: SIM115
        self._content_size = 0
        # SQLite keeps a database without a name in an unlinked temporary file.
        self.database = sqlite3.connect("")
        self.database.executescript(_SCHEMA)

    def close(self) -> None:
        self.database.close()
        self._contents.close()

    def add_file(self, name: str) -> int:
        """Return the index of the file. Consecutive calls with one name share it."""
        if name != self._last_file[0]:
            self._last_file = (
                name,
                self.database.execute("INSERT INTO files VALUES (?)", [name]).lastrowid or 0,
            )
        return self._last_file[1]

    def get_file(self, row: InputRow) -> str:
        return str(self.select_value("SELECT name FROM files WHERE rowid = ?", row.file_index))

    def locate_row(self, row: InputRow) -> str:
        return f"{self.get_file(row)}:{row.line}"

    def allocate_row_number(self, case_id: str) -> int:
        """Number the rows of a case from 1, wherever in the input they are."""
        statement = """INSERT INTO row_numbers VALUES (?, 1)
                       ON CONFLICT DO UPDATE SET number = number + 1 RETURNING number"""
        return int(self.select_value(statement, case_id))

    def add_case_spelling(self, case_id: str, spelling: str) -> None:
        self.database.execute("INSERT OR IGNORE INTO case_spellings VALUES (?, ?)", [case_id, spelling])

    def add_row(self, row: InputRow, content: Content | None) -> None:
        self.row_count += 1
        if content is not None:
            self._append_content(row, content)
        self._pending_rows.append(astuple(row))
        if len(self._pending_rows) == _INSERT_BATCH_ROWS:
            self._flush_rows()

    def finish_input(self) -> None:
        self._flush_rows()
        self._contents.flush()
        self.database.executescript(_INDEXES)

    def read_content(self, row: InputRow) -> Content:
        return _decode_content(os.pread(self._contents.fileno(), row.content_size, row.content_offset))

    def replace_content(self, row: InputRow, content: Content) -> None:
        """Takes effect with `update_rows`."""
        self._append_content(row, content)
        self._contents.flush()

    def update_rows(self, rows: Iterable[InputRow]) -> None:
        self.database.executemany(_SAVE_ROW, map(astuple, rows))

    def select_rows(self, condition: str, *parameters: object) -> list[InputRow]:
        """`condition` is the text after `WHERE`."""
        rows = [
            InputRow(*each)
            for each in self.database.execute(f"SELECT * FROM rows WHERE {condition}", parameters)
        ]
        for row in rows:
            if row.private is not None:
                row.private = bool(row.private)
        return rows

    def list_batches(self, condition: str) -> Iterator[list[InputRow]]:
        """Yield the rows that satisfy `condition`, in input order. They may be updated meanwhile."""
        statement, position = f"position > ? AND ({condition}) ORDER BY position LIMIT ?", 0
        while rows := self.select_rows(statement, position, self._batch_size):
            position = rows[-1].position
            start = document_count = byte_count = 0
            for stop, row in enumerate(rows, 1):
                document_count += row.document_count
                byte_count += row.content_size
                if document_count >= self._batch_size or byte_count >= BATCH_BYTES or stop == len(rows):
                    yield rows[start:stop]
                    start, document_count, byte_count = stop, 0, 0

    def select_value(self, statement: str, *parameters: object) -> Any:
        """Return the first value of the first result, or None."""
        result = self.database.execute(statement, parameters).fetchone()
        return result and result[0]

    def select_input_ids(self, ids: Iterable[str]) -> set[str]:
        """Return those of `ids` that a row has or had, also if it is rejected."""
        ids = list(ids)
        statements = (f"SELECT {column} FROM rows WHERE {column}" for column in ("id", "former_id"))
        return {each[0] for statement in statements for each in self._select_matches(statement, ids)}

    def select_case_spellings(self, case_ids: Sequence[str]) -> set[str]:
        """Return `case_ids`, and their other spellings in the input."""
        matches = self._select_matches("SELECT spelling FROM case_spellings WHERE case_id", case_ids)
        return {*case_ids, *map(itemgetter(0), matches)}

    def select_input_cases(self, case_ids: Iterable[str]) -> set[str]:
        self._index_cases()
        matches = self._select_matches("SELECT DISTINCT case_id FROM rows WHERE case_id", case_ids)
        return set(map(itemgetter(0), matches))

    def list_cases(self, condition: str = "1") -> Iterator[tuple[str, list[str]]]:
        """Yield each case with rows that satisfy `condition`, and the ids of those rows."""
        self._index_cases()
        statement = f"""SELECT case_id, id FROM rows WHERE case_id IS NOT NULL AND id IS NOT NULL
                        AND ({condition}) ORDER BY case_id"""
        for case_id, rows in groupby(self.database.execute(statement), itemgetter(0)):
            yield case_id, [row[1] for row in rows]

    def _append_content(self, row: InputRow, content: Content) -> None:
        row.content_offset = self._content_size
        row.content_size = self._contents.write(_encode_content(content))
        self._content_size += row.content_size

    def _index_cases(self) -> None:
        """Few loads need this index."""
        self.database.execute("CREATE INDEX IF NOT EXISTS rows_by_case ON rows (case_id, id)")

    def _select_matches(self, statement: str, values: Iterable[str]) -> list[Any]:
        """`statement` ends with the column that must have one of `values`."""
        remaining_values, rows = iter(values), []
        while part := list(islice(remaining_values, _MAX_PARAMETERS)):
            rows += self.database.execute(f"{statement} IN ({','.join('?' * len(part))})", part).fetchall()
        return rows

    def _flush_rows(self) -> None:
        self.database.executemany(_SAVE_ROW, self._pending_rows)
        self._pending_rows.clear()
