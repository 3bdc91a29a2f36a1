"""The first phase of a load: reads all input, and checks it against the site. It writes nothing."""

from collections.abc import Callable, Iterable
from functools import partial

from msgspec.structs import astuple

from tenbridge.client import Client
from tenbridge.errors import ConflictError, InvalidRequestError, NotFoundError
from tenbridge.loading.case_replacement import describe_unproven_deletion, plan_replacements
from tenbridge.loading.concurrency import map_concurrently
from tenbridge.loading.documents import IdSource, InputRow
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.legacy_rows import LegacyMigration
from tenbridge.loading.mapping import RowMapper
from tenbridge.loading.numbered_rows import NumberedRowChecker
from tenbridge.loading.options import LoadOptions
from tenbridge.loading.private_copies import reject_private_copies
from tenbridge.loading.private_rows import check_private_documents
from tenbridge.loading.rows import Rejection, Row
from tenbridge.loading.spellings import (
    IdSpellings,
    adopt_written_ids,
    find_id_widths,
    reject_respelled_rows,
)
from tenbridge.loading.staging import RowStager
from tenbridge.loading.stored_rows import StoredRows
from tenbridge.loading.text_files import TextFileResolver
from tenbridge.loading.versions import merge_versions
from tenbridge.protocol.chunk_ids import get_parent_id

_MAX_NAMED_IDS = 10


class InputValidator:
    """Each method raises InvalidRequestError to refuse the whole input. A rejected row gets an `error`."""

    def __init__(self, client: Client, options: LoadOptions, inventory: Inventory) -> None:
        self.duplicate_count = 0
        self.migration = LegacyMigration(inventory, options.legacy_chunks)
        self._client = client
        self._options = options
        self._inventory = inventory
        self._numbered_rows = NumberedRowChecker(options)
        self._stager = RowStager(options, inventory)

    def read_input(self, rows: Iterable[Row]) -> None:
        options, inventory = self._options, self._inventory
        mapper = RowMapper(options)
        for row in rows:
            self._stager.add_row(mapper.map_row(row))
        if options.expected_row_count not in (None, inventory.row_count):
            raise InvalidRequestError(
                f"the input has {inventory.row_count} rows, but --expect-rows is {options.expected_row_count}"
            )
        inventory.finish_input()

    def check_rows(self) -> None:
        client, options, inventory = self._client, self._options, self._inventory
        adopt_written_ids(client, inventory, are_pairs=options.training_pairs)
        if options.training_pairs:
            if options.dry_run:
                self._reject_pairs_without_documents()
            return
        TextFileResolver(client, inventory, options).resolve_ids()
        self.duplicate_count = merge_versions(inventory)
        if options.default_flag:
            inventory.database.execute("UPDATE rows SET private = 1 WHERE private IS NULL")
        reject_respelled_rows(client, inventory)
        batches = inventory.list_batches("error IS NULL")
        fetch_batch = partial(self._fetch_batch, id_widths=find_id_widths(client, inventory))
        for rows, (spellings, stored) in map_concurrently(fetch_batch, batches, options.concurrency):
            if stored.documents or spellings.list_respelled_ids() or any(map(_needs_stored_row, rows)):
                inventory.update_rows([row for row in rows if self._check_row(row, spellings, stored)])
        self.migration.reject_orphaning_rows()

    def check_input(self, on_rejection: Callable[[Rejection], None]) -> None:
        client, options = self._client, self._options
        inventory, numbered_rows = self._inventory, self._numbered_rows
        self._check_legacy_chunks(on_rejection)
        if not options.training_pairs and (private_count := client.get_private_count()).document_count:
            self._check_unflagged_rows(is_default_private=private_count.default_private)
        rejected_rows = inventory.select_rows("error IS NOT NULL LIMIT 1")
        if rejected_rows and numbered_rows.overwriting_row:
            raise InvalidRequestError(
                f"{inventory.locate_row(rejected_rows[0])}: {rejected_rows[0].error}. The numbered "
                f"id={numbered_rows.overwriting_row.id!r} would be overwritten, and may hold the only "
                "copy of that row; fix the rejected rows"
            )
        # After a rejection, nothing is deleted.
        may_delete = options.replace_cases and not (options.training_pairs or rejected_rows)
        if may_delete and options.expected_row_count is None:
            for plan in plan_replacements(client, inventory, inventory.list_cases()):
                if plan.deleted_documents:
                    raise InvalidRequestError(describe_unproven_deletion(plan))

    def _reject_pairs_without_documents(self) -> None:
        """The gateway rejects these pairs when they are saved."""
        for rows in self._inventory.list_batches("error IS NULL"):
            stored_ids = {each.id for each in self._client.read_documents({row.get_id() for row in rows})}
            for row in (rows := [row for row in rows if row.id not in stored_ids]):
                row.error_code, row.error = NotFoundError.code, f"document_id={row.id!r} names no document"
            self._inventory.update_rows(rows)

    def _check_unflagged_rows(self, *, is_default_private: bool) -> None:
        inventory, numbered_rows = self._inventory, self._numbered_rows
        if row := numbered_rows.unflagged_row:
            raise InvalidRequestError(
                f"{inventory.locate_row(row)}: the row has neither an id nor a flag, and may be one of "
                "the site's private rows at another position; give it a private value, "
                "or pass --default-flag true or false"
            )
        check_private_documents(self._client, inventory, self._options)
        if self._options.default_flag is None and not is_default_private:
            reject_private_copies(self._client, inventory)

    def _fetch_batch(self, rows: list[InputRow], id_widths: set[int]) -> tuple[IdSpellings, StoredRows]:
        spellings = IdSpellings(self._client, rows, id_widths)
        former_ids = [row.former_id for row in rows if row.former_id]
        ids_to_read = [row.get_id() for row in rows if _needs_stored_row(row)]
        ids_to_read += [*former_ids, *spellings.list_respelled_ids()]
        return spellings, StoredRows(
            self._client, [*(row.get_id() for row in rows), *former_ids], ids_to_read
        )

    def _check_row(self, row: InputRow, spellings: IdSpellings, stored: StoredRows) -> bool:
        """Return whether `row` has changed."""
        previous_fields = astuple(row)
        if row.has_quoted_carriage_return:
            self._stager.keep_stored_line_ends(row, stored)
        spellings.check_row(row, self._inventory, stored)
        if row.error is None and row.id_source == IdSource.POSITION:
            self._numbered_rows.check_row(row, self._inventory.read_content(row), stored)
        if row.error is None:
            self.migration.check_row(row, stored)
        return astuple(row) != previous_fields

    def _check_legacy_chunks(self, on_rejection: Callable[[Rejection], None]) -> None:
        named_ids: list[str] = []
        document_count = 0
        for row, document_id in self.migration.list_undecided_documents():
            detail = f"id={document_id!r} is either a chunk of id={row.id!r} or a row of its own"
            on_rejection(
                Rejection(self._inventory.get_file(row), row.line, document_id, ConflictError.code, detail)
            )
            document_count += 1
            named_ids = [*named_ids, document_id][:_MAX_NAMED_IDS]
        if document_count:
            raise InvalidRequestError(
                f"{document_count} stored documents are either chunks of rows in the input or rows of their "
                f"own (--rejects FILE lists all): {', '.join(f'id={each!r}' for each in named_ids)}; "
                "pass --legacy-chunks delete if all are chunks, or else delete the chunks "
                "and pass --legacy-chunks keep"
            )


def _needs_stored_row(row: InputRow) -> bool:
    return row.id_source == IdSource.POSITION or bool(
        row.has_quoted_carriage_return or row.former_id or get_parent_id(row.get_id())
    )
