"""Sends rows in concurrent batches and, on request, deletes the other documents of their cases."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing
from dataclasses import dataclass, field
from itertools import islice
from multiprocessing.pool import AsyncResult, ThreadPool
from operator import itemgetter

from tenbridge.client import Client
from tenbridge.errors import ConflictError, InvalidRequestError
from tenbridge.loading.case_replacement import plan_replacements
from tenbridge.loading.derived_ids import DerivedIdResolver, MappedRow
from tenbridge.loading.documents import Item, decode_items, defer_row, reject_row
from tenbridge.loading.inventory import Deferral, Inventory
from tenbridge.loading.lookahead import hide_superseded_rows
from tenbridge.loading.mapping import RowMapper
from tenbridge.loading.options import LoadOptions
from tenbridge.loading.own_cases import delete_detached_chunks
from tenbridge.loading.row_writer import WriteOutcome, hide_stored_rows, write_rows
from tenbridge.loading.rows import Rejection, Row, UnreadableRow
from tenbridge.loading.spellings import encode_pairs
from tenbridge.loading.stored_rows import UnmarkedChunkError
from tenbridge.protocol.api import DeletionResponse, LineError
from tenbridge.protocol.chunk_ids import get_parent_id, remove_leading_zeros

# Below the SDK's own target, so that a batch is usually one request.
BATCH_BYTES = 3 * 1024 * 1024

# The errors are those of training pairs.
_BatchResult = tuple[WriteOutcome, list[LineError]]


@dataclass
class LoadSummary:
    """`acknowledged` includes `resumed_count`, the items that were stored already.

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
        on_warning: Callable[[str], None] = lambda _: None,
    ) -> None:
        self.summary = LoadSummary()
        self._client = client
        self._options = options
        self._on_rejection = on_rejection
        self._on_progress = on_progress
        self._on_warning = on_warning
        self._inventory = Inventory()

    def load_rows(self, rows: Iterable[Row | UnreadableRow]) -> LoadSummary:
        """Cases are replaced after all input is saved, so an interruption never leaves a case empty."""
        options = self._options
        resolver = DerivedIdResolver(
            self._client, self._inventory, replace_cases=options.replace_cases, dry_run=options.dry_run
        )
        if not options.training_pairs:
            rows = hide_superseded_rows(rows, options, self._inventory)
        if options.replace_cases:
            rows = map(self._check_truncation, rows)
        groups = _group_rows(map(RowMapper(options, self._inventory).map_row, rows), options.batch_size)
        # Unlike an executor, this pool does not delay Ctrl-C until the requests in flight have ended.
        with closing(self._inventory), ThreadPool(options.concurrency) as pool:
            self._send_batches(groups if options.training_pairs else map(resolver.resolve_ids, groups), pool)
            self._send_batches(
                _group_rows(self._list_rows_to_retry(), options.batch_size), pool, is_final=True
            )
            self._send_batches(
                _group_rows(resolver.resolve_deferred_rows(), options.batch_size), pool, is_final=True
            )
            unordered_ids = self._inventory.list_unordered_private_ids()
            while not options.dry_run and (id_pairs := list(islice(unordered_ids, options.batch_size))):
                hide_stored_rows(self._client, id_pairs)
            self.summary.duplicate_count = self._inventory.count_duplicate_rows()
            if options.replace_cases:
                self._replace_cases(pool)
        return self.summary

    def _check_truncation(self, row: Row | UnreadableRow) -> Row | UnreadableRow:
        """The rows that a truncated file lacks may belong to any case. A `defect` has the same effect."""
        if isinstance(row, Row) and row.may_be_truncated and not row.defect:
            self._inventory.has_unattributed_rejection = True
            detail = (
                f"no case is replaced: the file may be truncated before the flag of line={row.line}; "
                "end it with a line break if it is complete"
            )
            self._report_rejections([Rejection(row.file, 0, None, InvalidRequestError.code, detail)])
        return row

    def _list_rows_to_retry(self) -> Iterator[MappedRow]:
        """The unmarked documents that are rows of the input have been replaced by now."""
        for _, content in self._inventory.list_deferred_rows(Deferral.UNMARKED_CHUNK):
            items = decode_items(content)
            first = items[0]
            if self._inventory.count_rows(first.id) > 1:
                detail = (
                    f"id={first.id!r} may have chunks of release 0.1.0, and is repeated; load one row for it"
                )
                yield reject_row(self._inventory, first, detail)
                continue
            if self._options.replace_cases and first.case_id is not None:
                first.replaces_case = self._inventory.is_case_complete(first.case_id)
            yield items

    def _send_batches(
        self, groups: Iterable[list[MappedRow]], pool: ThreadPool, is_final: bool = False
    ) -> None:
        in_flight: deque[tuple[_Batch, AsyncResult[_BatchResult]]] = deque()

        def finish_oldest_batch() -> None:
            batch, result = in_flight.popleft()
            self._count_batch(batch, *result.get(), is_final)

        try:
            for batch in map(_create_batch, groups):
                # Of two rows with one id the later must win, so they are never in flight together.
                while in_flight and (
                    len(in_flight) == self._options.concurrency
                    or in_flight[0][1].ready()
                    or any(batch.conflicts_with(other) for other, _ in in_flight)
                ):
                    finish_oldest_batch()
                in_flight.append((batch, pool.apply_async(self._save_rows, [batch.rows])))
        except (InvalidRequestError, OSError):
            # Unreadable input must not leave the earlier rows partly replaced.
            while in_flight:
                finish_oldest_batch()
            raise
        while in_flight:
            finish_oldest_batch()

    def _save_rows(self, rows: list[list[Item]]) -> _BatchResult:
        client, options = self._client, self._options
        if not options.training_pairs:
            return write_rows(client, rows, dry_run=options.dry_run, resume=options.resume), []
        lines = [] if options.dry_run else encode_pairs(client, [items[0] for items in rows])
        return WriteOutcome(), client.put_training_pairs(lines).errors

    def _count_batch(
        self, batch: _Batch, outcome: WriteOutcome, errors: list[LineError], is_final: bool
    ) -> None:
        rejections, errors_by_index = batch.rejections, {error.line - 1: error for error in errors}
        for index, items in enumerate(batch.rows):
            first = items[0]
            if error := errors_by_index.get(index):
                rejections.append(
                    (index, Rejection(first.file, first.line, first.id, error.code, error.detail))
                )
            elif (conflict := outcome.conflicts.get(first.id)) is None:
                self.summary.acknowledged += len(items)
                self.summary.resumed_count += len(items) if first.id in outcome.unchanged_ids else 0
                if detail := first.flag_conflict:
                    rejection = Rejection(first.file, first.line, first.id, ConflictError.code, detail)
                    rejections.append((index, rejection))
                if first.is_flag_assumed:
                    self._on_warning(
                        f"{first.file}:{first.line}: the input may be truncated before the last flag, so "
                        f"id={first.id!r} is private unless it was stored unchanged; to share it, write false"
                    )
            elif isinstance(conflict, UnmarkedChunkError) and not is_final:
                defer_row(self._inventory, items, Deferral.UNMARKED_CHUNK)
            else:
                rejections.append((index, reject_row(self._inventory, first, conflict.detail)))
        self._report_rejections(rejection for _, rejection in sorted(rejections, key=itemgetter(0)))
        self._on_progress(self.summary)

    def _report_rejections(self, rejections: Iterable[Rejection]) -> None:
        for rejection in rejections:
            self.summary.rejected_count += 1
            self._on_rejection(rejection)

    def _replace_cases(self, pool: ThreadPool) -> None:
        self.summary.incomplete_case_count = self._inventory.count_incomplete_cases()
        self.summary.deleted_count += delete_detached_chunks(
            self._client, self._inventory, self._report_rejections, dry_run=self._options.dry_run
        )
        in_flight: deque[AsyncResult[DeletionResponse]] = deque()
        for replacement in plan_replacements(self._client, self._inventory):
            if len(in_flight) == self._options.concurrency:
                in_flight.popleft().get()
            # Also without documents, because the barrier of an interrupted run may be incomplete.
            if not self._options.dry_run:
                arguments = [replacement.case_ids, replacement.kept_ids]
                in_flight.append(pool.apply_async(self._client.delete_cases, arguments))
            self.summary.replaced_case_count += replacement.case_count
            self.summary.deleted_count += replacement.deleted_count
            self._report_rejections(replacement.rejections)
        for result in in_flight:
            result.get()


def _create_batch(rows: list[MappedRow]) -> _Batch:
    batch = _Batch()
    for row in rows:
        if isinstance(row, Rejection):
            batch.rejections.append((len(batch.rows), row))
        else:
            batch.add_row(row)
    return batch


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
