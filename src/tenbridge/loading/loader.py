"""Runs a load: validates all input, then writes each row as one record, and on request replaces cases."""

import errno
import sqlite3
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass, field

from tenbridge.client import Client
from tenbridge.errors import ConfigurationError, ConflictError, InvalidRequestError
from tenbridge.loading.case_replacement import CaseReplacement, describe_unproven_deletion, plan_replacements
from tenbridge.loading.concurrency import map_concurrently
from tenbridge.loading.documents import InputRow, Stage, encode_json, encode_record
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.options import LoadOptions
from tenbridge.loading.reconciliation import find_orphans
from tenbridge.loading.rejected_rows import hide_stored_copies
from tenbridge.loading.rows import Rejection, Row
from tenbridge.loading.stored_rows import StoredRows, has_content
from tenbridge.loading.validation import InputValidator
from tenbridge.protocol.api import TrainingPairLine


@dataclass
class LoadSummary:
    """`acknowledged` counts each chunk, and includes `resumed_count`, the chunks that were stored already.

    `deleted_count` counts the documents of replaced cases that the input lacks, and `orphan_count` such
    records of a reconciled listing. `kept_file_count` counts the text files among the latter, which stay.
    `hidden_count` counts the stored copies of rejected private rows that became private.
    """

    acknowledged: int = 0
    resumed_count: int = 0
    rejected_count: int = 0
    duplicate_count: int = 0
    replaced_case_count: int = 0
    deleted_count: int = 0
    incomplete_case_count: int = 0
    orphan_count: int = 0
    kept_file_count: int = 0
    hidden_count: int = 0


@dataclass
class _Batch:
    """`obsolete_ids` are those of `LegacyMigration.list_obsolete_ids`."""

    rows: list[InputRow]
    obsolete_ids: list[tuple[int, str, bool]] = field(default_factory=list)


class Loader:
    """Runs one load. `summary` is current also after an error.

    `document_count` is the number of documents or pairs to save, or None until all input is validated.
    """

    def __init__(
        self,
        client: Client,
        options: LoadOptions,
        on_rejection: Callable[[Rejection], None],
        on_progress: Callable[["Loader"], None] = lambda _: None,
    ) -> None:
        self.summary = LoadSummary()
        self.document_count: int | None = None
        self._client = client
        self._options = options
        self._on_rejection = on_rejection
        self._on_progress = on_progress
        self._inventory = Inventory(options.batch_size)

    def load_rows(self, rows: Iterable[Row], listed_ids: Iterable[str] = ()) -> LoadSummary:
        """With `options.reconcile`, those of `listed_ids` that the input lacks are deleted.

        Cases are replaced after all input is saved, so an interruption never leaves a case empty.
        """
        options, inventory = self._options, self._inventory
        with _explain_full_disk(), closing(inventory):
            validator = InputValidator(self._client, options, inventory)
            try:
                validator.read_input(self._report_reading(rows))
                validator.check_rows()
                validator.check_input(self._on_rejection)
            except InvalidRequestError as error:
                error.detail = f"{error.detail.removesuffix('.')}. Nothing was saved."
                error.args = (error.detail,)
                raise
            self.summary.duplicate_count = validator.duplicate_count
            for batch in inventory.list_batches("error IS NOT NULL"):
                self._report_rows(batch)
            self.summary.hidden_count = hide_stored_copies(self._client, inventory, dry_run=options.dry_run)
            self._save_rows(validator)
            if options.reconcile and not self.summary.rejected_count:
                self._delete_orphans(listed_ids)
            if options.replace_cases and not options.training_pairs:
                self._replace_cases()
        return self.summary

    def _report_reading(self, rows: Iterable[Row]) -> Iterator[Row]:
        for index, row in enumerate(rows):
            if index % self._options.batch_size == 0:
                self._on_progress(self)
            yield row

    def _save_rows(self, validator: InputValidator) -> None:
        inventory, summary = self._inventory, self.summary
        statement = (
            "SELECT stage, sum(document_count) FROM rows WHERE error IS NULL GROUP BY stage ORDER BY stage"
        )
        counts_by_stage = dict(inventory.database.execute(statement))
        self.document_count = sum(counts_by_stage.values())
        if self._options.dry_run:
            summary.acknowledged = self.document_count
            return
        summary.acknowledged = summary.resumed_count = counts_by_stage.pop(Stage.UNCHANGED, 0)
        for stage in counts_by_stage:
            batches = (
                _Batch(rows, validator.migration.list_obsolete_ids(rows))
                for rows in inventory.list_batches(f"stage = {stage} AND error IS NULL")
            )
            for batch, resumed_count in map_concurrently(
                self._save_batch, batches, self._options.concurrency
            ):
                summary.acknowledged += sum(row.document_count for row in batch.rows if row.error is None)
                summary.resumed_count += resumed_count
                self._report_rows(batch.rows)
                self._on_progress(self)

    def _save_batch(self, batch: _Batch) -> int:
        """Give an `error` to the rows that the gateway refuses. Return the count of chunks that it had."""
        client, options, resumed_count = self._client, self._options, 0
        contents = [(row, self._inventory.read_content(row)) for row in batch.rows]
        if options.training_pairs:
            lines = [encode_json(TrainingPairLine(content.text, row.get_id())) for row, content in contents]
            errors = client.put_training_pairs(lines).errors
        else:
            if options.resume:
                ids = [row.get_id() for row in batch.rows]
                stored, changed_contents = StoredRows(client, ids, ids), []
                for row, content in contents:
                    documents = stored.list_chunks(row.get_id())
                    if has_content(documents, row, content) and documents[0].source == content.source:
                        resumed_count += row.document_count
                    else:
                        changed_contents.append((row, content))
                contents = changed_contents
            client.delete_documents(
                [each for _, each, is_deleted_first in batch.obsolete_ids if is_deleted_first]
            )
            errors = client.put_documents([encode_record(row, content) for row, content in contents]).errors
        for error in errors:
            row = contents[error.line - 1][0]
            row.error_code, row.error = error.code, error.detail
        saved_positions = {row.position for row in batch.rows if row.error is None}
        client.delete_documents(
            [
                each
                for position, each, is_deleted_first in batch.obsolete_ids
                if position in saved_positions and not is_deleted_first
            ]
        )
        return resumed_count

    def _report_rows(self, rows: list[InputRow]) -> None:
        self._report_rejections(
            Rejection(self._inventory.get_file(row), row.line, row.id, str(row.error_code), row.error)
            for row in rows
            if row.error is not None
        )

    def _report_rejections(self, rejections: Iterable[Rejection]) -> None:
        for rejection in rejections:
            self.summary.rejected_count += 1
            self._on_rejection(rejection)

    def _delete_orphans(self, listed_ids: Iterable[str]) -> None:
        assert self._options.expected_row_count is not None, "only a complete input proves an orphan"
        for batch in find_orphans(self._client, self._inventory, listed_ids):
            if not self._options.dry_run:
                self._client.delete_documents(batch.orphan_ids)
            self.summary.orphan_count += batch.stored_count
            self.summary.kept_file_count += batch.file_count
            self._report_rejections(batch.rejections)

    def _replace_cases(self) -> None:
        """After a rejection, any document that the input seems to lack may be the only copy of that row."""
        inventory, summary = self._inventory, self.summary
        if summary.rejected_count:
            statement = "SELECT count(DISTINCT case_id) FROM rows WHERE error IS NULL"
            summary.incomplete_case_count = inventory.select_value(statement)
            return
        plans = plan_replacements(self._client, inventory, inventory.list_cases())
        for plan, _ in map_concurrently(self._delete_absent_documents, plans, self._options.concurrency):
            summary.replaced_case_count += plan.case_count
            summary.deleted_count += len(plan.deleted_documents)
            self._report_rejections(plan.rejections)

    def _delete_absent_documents(self, plan: CaseReplacement) -> None:
        """Also without such documents, because the barrier of an interrupted run may be incomplete."""
        if self._options.expected_row_count is None:
            # The validation found no such document, so another client has saved it since.
            if plan.deleted_documents:
                raise ConflictError(describe_unproven_deletion(plan))
        elif not self._options.dry_run:
            self._client.delete_cases(plan.case_ids, plan.kept_ids)


@contextmanager
def _explain_full_disk() -> Iterator[None]:
    try:
        yield
    except (OSError, sqlite3.OperationalError) as error:
        if isinstance(error, OSError) and error.errno not in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
            raise
        raise ConfigurationError(
            f"a temporary file cannot be written: {error}; set TMPDIR to a directory that can hold the input"
        ) from error
