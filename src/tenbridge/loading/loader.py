"""Sends rows in concurrent batches and, on request, deletes the other documents of their cases."""

import hashlib
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing
from dataclasses import dataclass, field
from multiprocessing.pool import AsyncResult, ThreadPool
from operator import itemgetter
from pathlib import Path

from tenbridge.client import Client
from tenbridge.loading.checkpoints import Checkpoints
from tenbridge.loading.derived_ids import DerivedIdResolver, MappedRow
from tenbridge.loading.documents import Item
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.mapping import RowMapper
from tenbridge.loading.options import LoadOptions
from tenbridge.loading.row_writer import write_rows
from tenbridge.loading.rows import Rejection, Row, UnreadableRow
from tenbridge.loading.stored_rows import StoredRows
from tenbridge.protocol.api import BulkResponse
from tenbridge.protocol.chunk_ids import get_parent_id, remove_leading_zeros

# Below the SDK's own target, so that a batch is usually one request.
BATCH_BYTES = 3 * 1024 * 1024
CASE_BATCH_IDS = 5_000


@dataclass
class LoadSummary:
    """`acknowledged` includes `resumed_count`, the items that an interrupted run had saved.

    `deleted_count` counts the documents of replaced cases that the input lacks.
    """

    acknowledged: int = 0
    resumed_count: int = 0
    rejected_count: int = 0
    duplicate_count: int = 0
    replaced_case_count: int = 0
    deleted_count: int = 0
    incomplete_case_count: int = 0


@dataclass
class _Batch:
    """A rejection is paired with the number of rows before it, to report all errors in input order."""

    number: int
    digest: bytes = b""
    rows: list[list[Item]] = field(default_factory=list)
    rejections: list[tuple[int, Rejection]] = field(default_factory=list)
    ids: set[str] = field(default_factory=set)
    parent_ids: set[str | None] = field(default_factory=set)

    def add_row(self, items: list[Item]) -> None:
        self.rows.append(items)
        self.ids.add(remove_leading_zeros(items[0].id))
        self.parent_ids.add(get_parent_id(items[0].id))

    def conflicts_with(self, other: "_Batch") -> bool:
        """Return whether both batches may write one id, as that of a row or of a chunk."""
        return bool(self.ids & other.ids or self.ids & other.parent_ids or self.parent_ids & other.ids)


class Loader:
    """Runs one load. `summary` is current also after an error."""

    def __init__(
        self,
        client: Client,
        options: LoadOptions,
        on_rejection: Callable[[Rejection], None],
        on_progress: Callable[[LoadSummary], None] = lambda _: None,
    ) -> None:
        self.summary = LoadSummary()
        self._client = client
        self._options = options
        self._on_rejection = on_rejection
        self._on_progress = on_progress
        self._inventory = Inventory()

    def load_rows(
        self, rows: Iterable[Row | UnreadableRow], checkpoint_path: Path | None = None, resume: bool = False
    ) -> LoadSummary:
        """Cases are replaced after all input is saved, so an interruption never leaves a case empty."""
        is_finished = False
        # Unlike an executor, this pool does not delay Ctrl-C until the requests in flight have ended.
        with closing(self._inventory), ThreadPool(self._options.concurrency) as pool:
            checkpoints = Checkpoints(checkpoint_path)
            try:
                self._send_batches(self._create_batches(rows), pool, checkpoints, resume)
                self.summary.duplicate_count = self._inventory.count_duplicate_rows()
                if self._options.replace_cases:
                    self._replace_cases(pool)
                is_finished = True
            finally:
                checkpoints.close(is_finished=is_finished)
        return self.summary

    def _create_batches(self, rows: Iterable[Row | UnreadableRow]) -> Iterator[_Batch]:
        resolver = DerivedIdResolver(self._client, self._inventory, replace_cases=self._options.replace_cases)
        mapped_rows = map(RowMapper(self._options, self._inventory).map_row, rows)
        input_hash = hashlib.sha256()
        for number, group in enumerate(_group_rows(mapped_rows, self._options.batch_size)):
            batch = _Batch(number)
            for row in resolver.resolve_ids(group):
                if isinstance(row, Rejection):
                    batch.rejections.append((len(batch.rows), row))
                    continue
                batch.add_row(row)
                if not self._options.training_pairs:
                    self._inventory.add_row(row[0].id, row[0].case_id)
                for item in row:
                    input_hash.update(item.content)
            batch.digest = input_hash.digest()
            yield batch

    def _send_batches(
        self, batches: Iterator[_Batch], pool: ThreadPool, checkpoints: Checkpoints, resume: bool
    ) -> None:
        in_flight: deque[tuple[_Batch, AsyncResult[BulkResponse]]] = deque()

        def finish_oldest_batch() -> None:
            batch, result = in_flight.popleft()
            response = result.get()
            checkpoints.add_response(batch.number, batch.digest, response)
            self._count_batch(batch, response)

        is_sending = False
        for batch in batches:
            if not is_sending:
                if resume and (response := checkpoints.find_response(batch.number, batch.digest)):
                    self.summary.resumed_count += response.acknowledged
                    self._count_batch(batch, response)
                    continue
                checkpoints.discard_from(batch.number)
                is_sending = True
            # Of two rows with one id the later must win, so they are never in flight together.
            while in_flight and (
                len(in_flight) == self._options.concurrency
                or in_flight[0][1].ready()
                or any(batch.conflicts_with(other) for other, _ in in_flight)
            ):
                finish_oldest_batch()
            in_flight.append((batch, pool.apply_async(self._save_rows, [batch.rows])))
        while in_flight:
            finish_oldest_batch()

    def _save_rows(self, rows: list[list[Item]]) -> BulkResponse:
        if self._options.dry_run:
            return BulkResponse(sum(map(len, rows)), [])
        if self._options.training_pairs:
            return self._client.put_training_pairs([items[0].content for items in rows])
        return write_rows(self._client, rows)

    def _count_batch(self, batch: _Batch, response: BulkResponse) -> None:
        rejections = batch.rejections
        for error in response.errors:
            item = batch.rows[error.line - 1][0]
            rejection = Rejection(item.file, item.line, item.id, error.code, error.detail)
            rejections.append((error.line - 1, rejection))
        for _, rejection in sorted(rejections, key=itemgetter(0)):
            self._on_rejection(rejection)
        self.summary.acknowledged += response.acknowledged
        self.summary.rejected_count += len(rejections)
        self._on_progress(self.summary)

    def _replace_cases(self, pool: ThreadPool) -> None:
        self.summary.incomplete_case_count = self._inventory.count_incomplete_cases()
        in_flight: deque[AsyncResult[int]] = deque()
        for case_ids, row_ids in _group_cases(self._inventory.list_complete_cases()):
            if len(in_flight) == self._options.concurrency:
                self.summary.deleted_count += in_flight.popleft().get()
            in_flight.append(pool.apply_async(self._delete_other_documents, [case_ids, row_ids]))
            self.summary.replaced_case_count += len(case_ids)
        self.summary.deleted_count += sum(result.get() for result in in_flight)

    def _delete_other_documents(self, case_ids: list[str], row_ids: list[str]) -> int:
        """Count first: a deletion that is retried would count only its remainder."""
        stored = StoredRows(self._client)
        stored.fetch_rows(row_ids)
        kept_ids = {*row_ids, *(each.id for row_id in row_ids for each in stored.list_documents(row_id))}
        document_count = self._client.delete_cases(case_ids, kept_ids, dry_run=True).document_count or 0
        # Also without documents, because the barrier of an interrupted run may be incomplete.
        if not self._options.dry_run:
            self._client.delete_cases(case_ids, kept_ids)
        return document_count


def _group_rows(rows: Iterable[MappedRow], max_items: int) -> Iterator[list[MappedRow]]:
    """A row is never divided, because its chunks are replaced together."""
    group: list[MappedRow] = []
    item_count = byte_count = 0
    for row in rows:
        group.append(row)
        item_count += len(row) if isinstance(row, list) else 1
        byte_count += sum([len(item.content) for item in row]) if isinstance(row, list) else 0
        if item_count >= max_items or byte_count >= BATCH_BYTES:
            yield group
            group, item_count, byte_count = [], 0, 0
    yield group


def _group_cases(cases: Iterator[tuple[str, list[str]]]) -> Iterator[tuple[list[str], list[str]]]:
    """A case is never divided: a request would delete the documents that only the other one lists."""
    case_ids: list[str] = []
    document_ids: list[str] = []
    for case_id, case_document_ids in cases:
        if case_ids and len(document_ids) + len(case_document_ids) > CASE_BATCH_IDS:
            yield case_ids, document_ids
            case_ids, document_ids = [], []
        case_ids.append(case_id)
        document_ids += case_document_ids
    if case_ids:
        yield case_ids, document_ids
