"""Sends rows in concurrent batches, then removes the chunks that the loaded cases no longer have."""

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
from tenbridge.loading.documents import Item
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.mapping import RowMapper
from tenbridge.loading.options import LoadOptions
from tenbridge.loading.rows import Rejection, Row, UnreadableRow
from tenbridge.protocol.api import BulkResponse

# Below the SDK's own target, so that a batch is usually one request.
BATCH_BYTES = 3 * 1024 * 1024
CASE_BATCH_IDS = 5_000


@dataclass
class LoadSummary:
    """`acknowledged` includes `resumed_count`, the items that an interrupted run had saved."""

    acknowledged: int = 0
    resumed_count: int = 0
    rejected_count: int = 0
    duplicate_count: int = 0
    replaced_case_count: int = 0
    incomplete_case_count: int = 0


@dataclass
class _Batch:
    """A rejection is paired with the number of items before it, to report all errors in input order."""

    number: int
    digest: bytes = b""
    items: list[Item] = field(default_factory=list)
    rejections: list[tuple[int, Rejection]] = field(default_factory=list)
    ids: set[str] = field(default_factory=set)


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
        """Nothing is removed before all input is saved, so an interruption never leaves a case empty."""
        is_finished = False
        # Unlike an executor, this pool does not delay Ctrl-C until the requests in flight have ended.
        with closing(self._inventory), ThreadPool(self._options.concurrency) as pool:
            checkpoints = Checkpoints(checkpoint_path)
            try:
                self._send_batches(self._create_batches(rows), pool, checkpoints, resume)
                self.summary.duplicate_count = self._inventory.count_duplicate_rows()
                if not self._options.append:
                    self._remove_old_chunks(pool)
                is_finished = True
            finally:
                checkpoints.close(is_finished=is_finished)
        return self.summary

    def _create_batches(self, rows: Iterable[Row | UnreadableRow]) -> Iterator[_Batch]:
        mapper = RowMapper(self._options, self._inventory)
        input_hash = hashlib.sha256()
        batch, size = _Batch(0), 0
        for row in rows:
            result = mapper.map_row(row)
            for entry in [result] if isinstance(result, Rejection) else result:
                if isinstance(entry, Rejection):
                    batch.rejections.append((len(batch.items), entry))
                else:
                    batch.items.append(entry)
                    batch.ids.add(entry.id)
                    input_hash.update(entry.content)
                    size += len(entry.content)
                if (
                    size >= BATCH_BYTES
                    or len(batch.items) + len(batch.rejections) == self._options.batch_size
                ):
                    batch.digest = input_hash.digest()
                    yield batch
                    batch, size = _Batch(batch.number + 1), 0
        batch.digest = input_hash.digest()
        yield batch

    def _send_batches(
        self, batches: Iterator[_Batch], pool: ThreadPool, checkpoints: Checkpoints, resume: bool
    ) -> None:
        client = self._client
        put_lines = client.put_training_pairs if self._options.training_pairs else client.put_documents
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
                or not all(batch.ids.isdisjoint(other.ids) for other, _ in in_flight)
            ):
                finish_oldest_batch()
            in_flight.append((batch, pool.apply_async(put_lines, [[item.content for item in batch.items]])))
        while in_flight:
            finish_oldest_batch()

    def _count_batch(self, batch: _Batch, response: BulkResponse) -> None:
        rejections = batch.rejections
        for error in response.errors:
            item = batch.items[error.line - 1]
            if item.case_id is not None:
                self._inventory.exclude_case(item.case_id)
            hint = "; --chunk-size splits long text" if " text has " in f" {error.detail}" else ""
            rejection = Rejection(item.file, item.line, item.id, error.code, error.detail + hint)
            rejections.append((error.line - 1, rejection))
        for _, rejection in sorted(rejections, key=itemgetter(0)):
            self._on_rejection(rejection)
        self.summary.acknowledged += response.acknowledged
        self.summary.rejected_count += len(rejections)
        self._on_progress(self.summary)

    def _remove_old_chunks(self, pool: ThreadPool) -> None:
        self.summary.incomplete_case_count = self._inventory.count_incomplete_cases()
        in_flight: deque[AsyncResult[int]] = deque()
        for case_ids, document_ids in _group_cases(self._inventory.list_complete_cases()):
            if len(in_flight) == self._options.concurrency:
                self.summary.replaced_case_count += in_flight.popleft().get()
            in_flight.append(pool.apply_async(self._delete_cases, [case_ids, document_ids]))
        self.summary.replaced_case_count += sum(result.get() for result in in_flight)

    def _delete_cases(self, case_ids: list[str], except_ids: list[str]) -> int:
        return self._client.delete_cases(case_ids, except_ids=except_ids).acknowledged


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
