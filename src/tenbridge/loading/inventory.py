"""The ids and cases of one load. A temporary database holds them, because 30 million exceed memory."""

import json
import sqlite3
from collections.abc import Iterator
from itertools import groupby
from operator import itemgetter

_SCHEMA = """
PRAGMA journal_mode = OFF;
PRAGMA cache_size = -32768;
CREATE TABLE rows (id TEXT NOT NULL, case_id TEXT);
CREATE TABLE row_numbers (case_id TEXT PRIMARY KEY, number INTEGER NOT NULL) WITHOUT ROWID;
CREATE TABLE excluded_cases (case_id TEXT PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE file_ids (id TEXT PRIMARY KEY, path TEXT NOT NULL) WITHOUT ROWID;
"""
_INSERT_BATCH_ROWS = 1_000


class Inventory:
    """`has_unattributed_rejection` says that a rejected row may belong to any case."""

    def __init__(self) -> None:
        self.has_unattributed_rejection = False
        self._pending_rows: list[tuple[str, str | None]] = []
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

    def add_row(self, row_id: str, case_id: str | None) -> None:
        self._pending_rows.append((row_id, case_id))
        if len(self._pending_rows) == _INSERT_BATCH_ROWS:
            self._flush_rows()

    def exclude_case(self, case_id: str) -> None:
        """Keep the other documents of a case: one of them may be the only copy of a rejected row."""
        self._database.execute("INSERT OR IGNORE INTO excluded_cases VALUES (?)", [case_id])

    def select_excluded_cases(self, case_ids: set[str]) -> set[str]:
        statement = "SELECT value FROM json_each(?) WHERE value IN excluded_cases"
        return {row[0] for row in self._database.execute(statement, [json.dumps(list(case_ids))])}

    def count_duplicate_rows(self) -> int:
        return self._query_count(
            "SELECT total(size - 1) FROM (SELECT count(*) AS size FROM rows GROUP BY id)"
        )

    def count_incomplete_cases(self) -> int:
        """Count the cases that have saved rows and keep their other documents."""
        condition = "1" if self.has_unattributed_rejection else "case_id IN excluded_cases"
        return self._query_count(f"SELECT count(DISTINCT case_id) FROM rows WHERE {condition}")

    def list_complete_cases(self) -> Iterator[tuple[str, list[str]]]:
        """Yield each case without a rejected row, and the ids of its rows."""
        if self.has_unattributed_rejection:
            return
        self._flush_rows()
        rows = self._database.execute(
            """SELECT case_id, id FROM rows
               WHERE case_id IS NOT NULL AND case_id NOT IN excluded_cases
               GROUP BY case_id, id ORDER BY case_id, id"""
        )
        for case_id, case_rows in groupby(rows, itemgetter(0)):
            yield case_id, [row[1] for row in case_rows]

    def _query_count(self, statement: str) -> int:
        self._flush_rows()
        return int(self._database.execute(statement).fetchone()[0])

    def _flush_rows(self) -> None:
        self._database.executemany("INSERT INTO rows VALUES (?, ?)", self._pending_rows)
        self._pending_rows.clear()
