"""The ids and cases of one load. A temporary database holds them, because 30 million exceed memory."""

import sqlite3
from collections.abc import Iterable, Iterator
from enum import Flag, auto
from itertools import groupby, islice
from operator import itemgetter
from typing import Any

_SCHEMA = """
PRAGMA journal_mode = OFF;
PRAGMA cache_size = -32768;
CREATE TABLE rows (id TEXT NOT NULL, case_id TEXT, id_source INTEGER NOT NULL);
CREATE INDEX rows_by_id ON rows (id);
CREATE TABLE rejected_rows (id TEXT PRIMARY KEY, may_be_private INTEGER NOT NULL) WITHOUT ROWID;
CREATE TABLE deferred_rows (id TEXT NOT NULL, case_id TEXT, id_source INTEGER, reason INTEGER, content BLOB);
CREATE INDEX deferred_rows_by_id ON deferred_rows (id);
CREATE TABLE private_rows (id TEXT PRIMARY KEY, last_index INTEGER NOT NULL) WITHOUT ROWID;
CREATE TABLE uncertain_rows (id TEXT PRIMARY KEY, last_index INTEGER, location TEXT) WITHOUT ROWID;
CREATE TABLE private_files (
    id TEXT, directory INTEGER, file TEXT, parsed_id TEXT, written_id TEXT, PRIMARY KEY (id, directory, file)
);
CREATE TABLE input_cases (case_id TEXT PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE derived_cases (case_id TEXT PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE private_texts (prefix TEXT, id TEXT PRIMARY KEY, case_id TEXT, is_numbered INTEGER);
CREATE INDEX private_texts_by_prefix ON private_texts (prefix, is_numbered, id);
CREATE TABLE row_numbers (case_id TEXT PRIMARY KEY, number INTEGER NOT NULL) WITHOUT ROWID;
CREATE TABLE case_spellings (case_id TEXT, spelling TEXT, PRIMARY KEY (case_id, spelling)) WITHOUT ROWID;
CREATE TABLE excluded_cases (case_id TEXT PRIMARY KEY, needs_flags INTEGER NOT NULL) WITHOUT ROWID;
CREATE TABLE padded_ids (stripped_id TEXT, id TEXT, PRIMARY KEY (stripped_id, id)) WITHOUT ROWID;
CREATE TABLE row_versions (id TEXT, directory INTEGER, file TEXT, digest BLOB);
CREATE INDEX row_versions_by_id ON row_versions (id, directory);
CREATE TABLE unordered_rows (id TEXT, directory INTEGER, detail TEXT, PRIMARY KEY (id, directory));
CREATE TABLE file_ids (id TEXT PRIMARY KEY, path TEXT NOT NULL) WITHOUT ROWID;
"""
_INSERT_BATCH_ROWS = 1_000
_MAX_PARAMETERS = 500


class Deferral(Flag):
    """Why only the rest of the input can tell whether a row may be saved."""

    UNMARKED_CHUNK = auto()
    OVERWRITES_ROW = auto()
    MAY_BE_PRIVATE = auto()
    HAS_PRIVATE_TEXT = auto()
    FOLLOWS_DEFERRED_ROW = auto()


class Inventory:
    """`has_unattributed_rejection` says that a rejected row may belong to any case."""

    def __init__(self) -> None:
        self.has_unattributed_rejection = False
        self.has_private_rows = False
        self.has_uncertain_rows = False
        self._has_private_rejection = False
        self._pending_rows: list[tuple[str, str | None, int]] = []
        # SQLite keeps a database without a name in an unlinked temporary file.
        self._database = sqlite3.connect("")
        self._database.executescript(_SCHEMA)

    def close(self) -> None:
        self._database.close()

    def allocate_row_number(self, case_id: str) -> int:
        """Number the rows of a case from 1, wherever in the input they are."""
        statement = """INSERT INTO row_numbers VALUES (?, 1)
                       ON CONFLICT DO UPDATE SET number = number + 1 RETURNING number"""
        return int(self._database.execute(statement, [case_id]).fetchone()[0])

    def claim_file_id(self, row_id: str, path: str) -> str:
        """Return the path of the first file that has claimed `row_id`."""
        statement = "INSERT INTO file_ids VALUES (?, ?) ON CONFLICT DO UPDATE SET path = path RETURNING path"
        return str(self._database.execute(statement, [row_id, path]).fetchone()[0])

    def release_file_id(self, row_id: str) -> None:
        self._database.execute("DELETE FROM file_ids WHERE id = ?", [row_id])

    def add_row(self, row_id: str, case_id: str | None, id_source: int) -> None:
        self._pending_rows.append((row_id, case_id, id_source))
        if len(self._pending_rows) == _INSERT_BATCH_ROWS:
            self._flush_rows()

    def select_saved_ids(self, row_ids: Iterable[str]) -> set[str]:
        return {row[0] for row in self._select_rows("SELECT id FROM rows WHERE id", row_ids)}

    def select_id_sources(self, row_ids: set[str]) -> dict[str, int]:
        """Return how each of the ids that a saved or deferred row has was derived."""
        statements = (f"SELECT id, id_source FROM {table} WHERE id" for table in ("rows", "deferred_rows"))
        return dict(row for statement in statements for row in self._select_rows(statement, row_ids))

    def add_padded_id(self, stripped_id: str, row_id: str) -> None:
        self._database.execute("INSERT OR IGNORE INTO padded_ids VALUES (?, ?)", [stripped_id, row_id])

    def select_padded_ids(self, stripped_ids: Iterable[str]) -> set[str]:
        return {
            row[0] for row in self._select_rows("SELECT id FROM padded_ids WHERE stripped_id", stripped_ids)
        }

    def count_rows(self, row_id: str) -> int:
        return len(self._select_rows("SELECT id FROM rows WHERE id", [row_id]))

    def add_private_row(self, row_id: str, index: int) -> None:
        """`index` is the row's position in the whole input."""
        self.has_private_rows = True
        self._database.execute("INSERT OR REPLACE INTO private_rows VALUES (?, ?)", [row_id, index])

    def has_later_private_row(self, row_id: str, index: int) -> bool:
        statement = "SELECT 1 FROM private_rows WHERE id = ? AND last_index > ?"
        return self._database.execute(statement, [row_id, index]).fetchone() is not None

    def add_uncertain_row(self, row_id: str, index: int, location: str) -> None:
        """Record a rejected line that may be a private version of `row_id`."""
        self.has_uncertain_rows = True
        statement = "INSERT OR REPLACE INTO uncertain_rows VALUES (?, ?, ?)"
        self._database.execute(statement, [row_id, index, location])

    def find_uncertain_row(self, row_id: str, min_index: int) -> str | None:
        """Return the location of the last such line, unless it precedes `min_index`."""
        statement = "SELECT location FROM uncertain_rows WHERE id = ? AND last_index >= ?"
        return next(map(itemgetter(0), self._database.execute(statement, [row_id, min_index])), None)

    def add_private_file(
        self, row_id: str, directory: int, file: str, parsed_id: str, written_id: str
    ) -> None:
        """`row_id` is normalized. The row is stored as `written_id`, or else as `parsed_id`."""
        statement = "INSERT OR IGNORE INTO private_files VALUES (?, ?, ?, ?, ?)"
        self._database.execute(statement, [row_id, directory, file, parsed_id, written_id])

    def remove_private_file(self, row_id: str, directory: int, file: str) -> None:
        statement = "DELETE FROM private_files WHERE id = ? AND directory = ? AND file = ?"
        self._database.execute(statement, [row_id, directory, file])

    def find_private_file(self, row_id: str, directory: int) -> str | None:
        """Return a file of the directory whose last flag for `row_id` may be true."""
        statement = "SELECT file FROM private_files WHERE id = ? AND directory = ? LIMIT 1"
        return next(map(itemgetter(0), self._database.execute(statement, [row_id, directory])), None)

    def add_row_version(self, row_id: str, directory: int, file: str, digest: bytes) -> None:
        self._database.execute(
            "INSERT INTO row_versions VALUES (?, ?, ?, ?)", [row_id, directory, file, digest]
        )

    def list_row_versions(self) -> Iterator[tuple[str, int, dict[str, bytes]]]:
        """Yield each id and directory, with the digest of the id's last row in each file, in input order."""
        rows = self._database.execute("SELECT * FROM row_versions ORDER BY id, directory, rowid")
        for (row_id, directory), versions in groupby(rows, itemgetter(0, 1)):
            yield row_id, directory, dict(map(itemgetter(2, 3), versions))

    def add_unordered_row(self, row_id: str, directory: int, detail: str) -> None:
        self._database.execute("INSERT INTO unordered_rows VALUES (?, ?, ?)", [row_id, directory, detail])

    def find_order_conflict(self, row_id: str, directory: int) -> str | None:
        statement = "SELECT detail FROM unordered_rows WHERE id = ? AND directory = ?"
        return next(map(itemgetter(0), self._database.execute(statement, [row_id, directory])), None)

    def list_unordered_private_ids(self) -> Iterator[tuple[str, str]]:
        """Return the parsed and written id of each unsaved private row with an order conflict."""
        self._flush_rows()
        return self._database.execute(
            """SELECT DISTINCT parsed_id, written_id
               FROM unordered_rows JOIN private_files USING (id, directory)
               WHERE NOT EXISTS (SELECT 1 FROM rows WHERE rows.id IN (parsed_id, written_id))"""
        )

    def add_input_case(self, case_id: str) -> None:
        self._database.execute("INSERT OR IGNORE INTO input_cases VALUES (?)", [case_id])

    def select_input_cases(self, case_ids: Iterable[str]) -> set[str]:
        return {
            row[0] for row in self._select_rows("SELECT case_id FROM input_cases WHERE case_id", case_ids)
        }

    def list_caseless_ids(self) -> Iterator[str]:
        self._flush_rows()
        statement = (
            "SELECT id FROM rows GROUP BY id HAVING count(case_id) = 0 EXCEPT SELECT id FROM rejected_rows"
        )
        return map(itemgetter(0), self._database.execute(statement))

    def add_derived_case(self, case_id: str) -> None:
        """Record a case that has rows with derived ids, or whose stored rows with such ids are replaced."""
        self._database.execute("INSERT OR IGNORE INTO derived_cases VALUES (?)", [case_id])

    def list_derived_cases(self) -> Iterator[str]:
        return map(itemgetter(0), self._database.execute("SELECT case_id FROM derived_cases"))

    def add_private_text(self, prefix: str, row_id: str, case_id: str) -> None:
        self._database.execute(
            "INSERT OR IGNORE INTO private_texts VALUES (?, ?, ?, ?)",
            [prefix, row_id, case_id, row_id.startswith(f"{case_id}/")],
        )

    def find_private_text(self, prefix: str, *, numbered_only: bool) -> tuple[str, str] | None:
        """Return the id and case of a stored private row with `prefix`, unless a saved row has that id."""
        statement = "SELECT id, case_id FROM private_texts WHERE prefix = ? AND is_numbered >= ? LIMIT 1"
        while row := self._database.execute(statement, [prefix, numbered_only]).fetchone():
            if not self.count_rows(row[0]):
                return row[0], row[1]
            self._database.execute("DELETE FROM private_texts WHERE id = ?", [row[0]])
        return None

    def add_rejected_row(self, row_id: str, *, may_be_private: bool = False) -> None:
        self._has_private_rejection |= may_be_private
        statement = """INSERT INTO rejected_rows VALUES (?, ?)
                       ON CONFLICT DO UPDATE SET may_be_private = may_be_private OR excluded.may_be_private"""
        self._database.execute(statement, [row_id, may_be_private])

    def select_rejected_ids(self, row_ids: Iterable[str]) -> set[str]:
        return {row[0] for row in self._select_rows("SELECT id FROM rejected_rows WHERE id", row_ids)}

    def has_private_rejection(self, row_id: str) -> bool:
        statement = "SELECT id FROM rejected_rows WHERE may_be_private AND id = ?"
        return self._has_private_rejection and bool(self._database.execute(statement, [row_id]).fetchone())

    def defer_row(
        self, row_id: str, case_id: str | None, id_source: int, reason: Deferral, content: bytes
    ) -> None:
        values = [row_id, case_id, id_source, reason.value, content]
        self._database.execute("INSERT INTO deferred_rows VALUES (?, ?, ?, ?, ?)", values)

    def list_deferred_cases(self, reasons: Deferral) -> Iterator[str]:
        statement = "SELECT DISTINCT case_id FROM deferred_rows WHERE reason & ?"
        return map(itemgetter(0), self._database.execute(statement, [reasons.value]))

    def list_deferred_rows(self, reasons: Deferral) -> Iterator[tuple[Deferral, bytes]]:
        """Yield the rows with any of `reasons`, in the order of their deferral."""
        statement = "SELECT reason, content FROM deferred_rows WHERE reason & ? ORDER BY rowid"
        for reason, content in self._database.execute(statement, [reasons.value]):
            yield Deferral(reason), content

    def add_case_spelling(self, case_id: str, spelling: str) -> None:
        self._database.execute("INSERT OR IGNORE INTO case_spellings VALUES (?, ?)", [case_id, spelling])

    def select_case_spellings(self, case_ids: Iterable[str]) -> dict[str, str]:
        """Map `case_ids`, and their spellings in the input, to the case id."""
        spellings = {case_id: case_id for case_id in case_ids}
        statement = "SELECT spelling, case_id FROM case_spellings WHERE case_id"
        return spellings | dict(self._select_rows(statement, spellings))

    def exclude_case(self, case_id: str, *, needs_flags: bool = False) -> None:
        """Keep the other documents of a case: one of them may be the only copy of a rejected row.

        `needs_flags` says that a stored private row of the case may be at another position in the input.
        """
        statement = """INSERT INTO excluded_cases VALUES (?, ?)
                       ON CONFLICT DO UPDATE SET needs_flags = needs_flags OR excluded.needs_flags"""
        self._database.execute(statement, [case_id, needs_flags])

    def needs_flags(self, case_id: str) -> bool:
        return bool(
            self._select_rows("SELECT 1 FROM excluded_cases WHERE needs_flags AND case_id", [case_id])
        )

    def is_case_complete(self, case_id: str) -> bool:
        statement = "SELECT 1 FROM excluded_cases WHERE case_id"
        return not (self.has_unattributed_rejection or self._select_rows(statement, [case_id]))

    def count_duplicate_rows(self) -> int:
        return self._query_count(
            "SELECT total(size - 1) FROM (SELECT count(*) AS size FROM rows GROUP BY id)"
        )

    def count_incomplete_cases(self) -> int:
        """Count the cases that have valid rows and keep their other documents."""
        condition = (
            "1" if self.has_unattributed_rejection else "case_id IN (SELECT case_id FROM excluded_cases)"
        )
        cases = "SELECT case_id FROM rows UNION SELECT case_id FROM deferred_rows"
        return self._query_count(f"SELECT count(case_id) FROM ({cases}) WHERE {condition}")

    def list_complete_cases(self) -> Iterator[tuple[str, list[str]]]:
        """Yield each case without a rejected row, and the ids of its rows."""
        if self.has_unattributed_rejection:
            return
        self._flush_rows()
        rows = self._database.execute(
            """SELECT case_id, id FROM rows
               WHERE case_id IS NOT NULL AND case_id NOT IN (SELECT case_id FROM excluded_cases)
               GROUP BY case_id, id ORDER BY case_id, id"""
        )
        for case_id, case_rows in groupby(rows, itemgetter(0)):
            yield case_id, [row[1] for row in case_rows]

    def _select_rows(self, statement: str, values: Iterable[str]) -> list[Any]:
        """`statement` ends with the column that must have one of `values`."""
        self._flush_rows()
        remaining_values, rows = iter(values), []
        while part := list(islice(remaining_values, _MAX_PARAMETERS)):
            rows += self._database.execute(f"{statement} IN ({','.join('?' * len(part))})", part).fetchall()
        return rows

    def _query_count(self, statement: str) -> int:
        self._flush_rows()
        return int(self._database.execute(statement).fetchone()[0])

    def _flush_rows(self) -> None:
        self._database.executemany("INSERT INTO rows VALUES (?, ?, ?)", self._pending_rows)
        self._pending_rows.clear()
