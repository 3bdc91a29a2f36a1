"""The ids and cases of one load. A temporary database holds them, because 30 million exceed memory."""

import sqlite3
from collections.abc import Iterator
from itertools import groupby
from operator import itemgetter

_SCHEMA = """
PRAGMA journal_mode = OFF;
PRAGMA cache_size = -32768;
CREATE TABLE rows (id TEXT NOT NULL, case_id TEXT, chunk_count INTEGER NOT NULL);
CREATE TABLE row_numbers (case_id TEXT PRIMARY KEY, number INTEGER NOT NULL) WITHOUT ROWID;
CREATE TABLE excluded_cases (case_id TEXT PRIMARY KEY) WITHOUT ROWID;
"""
_INSERT_BATCH_ROWS = 1_000


def get_chunk_id(row_id: str, index: int) -> str:
    """The first chunk keeps the row's id, so references to it stay valid when the text grows."""
    return f"{row_id}#{index + 1}" if index else row_id


class Inventory:
    """`has_unattributed_rejection` says that a rejected row may belong to any case."""

    def __init__(self) -> None:
        self.has_unattributed_rejection = False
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

    def add_row(self, row_id: str, case_id: str | None, chunk_count: int) -> None:
        self._pending_rows.append((row_id, case_id, chunk_count))
        if len(self._pending_rows) == _INSERT_BATCH_ROWS:
            self._flush_rows()

    def exclude_case(self, case_id: str) -> None:
        """Keep the old chunks of a case: one of them may be the only copy of a rejected row."""
        self._database.execute("INSERT OR IGNORE INTO excluded_cases VALUES (?)", [case_id])

    def count_duplicate_rows(self) -> int:
        return self._query_count(
            "SELECT total(size - 1) FROM (SELECT count(*) AS size FROM rows GROUP BY id)"
        )

    def count_incomplete_cases(self) -> int:
        """Count the cases that have saved rows and keep their old chunks."""
        condition = "1" if self.has_unattributed_rejection else "case_id IN excluded_cases"
        return self._query_count(f"SELECT count(DISTINCT case_id) FROM rows WHERE {condition}")

    def list_complete_cases(self) -> Iterator[tuple[str, list[str]]]:
        """Yield each case without a rejected row, and its document ids. Of equal ids the last wins."""
        if self.has_unattributed_rejection:
            return
        self._flush_rows()
        # With max(), SQLite takes the other columns from the row that holds the maximum.
        rows = self._database.execute(
            """SELECT case_id, id, chunk_count, max(rowid) FROM rows
               WHERE case_id IS NOT NULL AND case_id NOT IN excluded_cases
               GROUP BY case_id, id ORDER BY case_id, id"""
        )
        for case_id, case_rows in groupby(rows, itemgetter(0)):
            yield case_id, [get_chunk_id(row[1], index) for row in case_rows for index in range(row[2])]

    def _query_count(self, statement: str) -> int:
        self._flush_rows()
        return int(self._database.execute(statement).fetchone()[0])

    def _flush_rows(self) -> None:
        self._database.executemany("INSERT INTO rows VALUES (?, ?, ?)", self._pending_rows)
        self._pending_rows.clear()
