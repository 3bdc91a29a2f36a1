"""`tenbridge load`: validates exported files, and then sends them to a gateway."""

import dataclasses
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Option

from tenbridge.cli.connection import Connection, JsonFlag, add_connection_options
from tenbridge.cli.input import check_encoding, read_id_lines
from tenbridge.cli.output import create_console, print_diagnostic, print_json, print_text
from tenbridge.files import require_replaceable_output
from tenbridge.loading.options import (
    MAX_CHUNK_SIZE,
    MIN_CHUNK_SIZE,
    DateOrder,
    DecimalSeparator,
    HiddenContent,
    InputFormat,
    LegacyChunks,
    LoadOptions,
    Quoting,
    normalize_name,
)

if TYPE_CHECKING:
    from tenbridge.loading.loader import Loader, LoadSummary
    from tenbridge.loading.readers import InputReader
    from tenbridge.loading.rows import Rejection

app = typer.Typer()

# Also for the first connection and the lookups, which the SDK would retry for only a few seconds.
_RETRY_TIMEOUT_S = 120

_MAX_PRINTED_ERRORS = 20
_MAX_JSON_ERRORS = 1_000
_COLUMN = "COLUMN"


class _Flag(StrEnum):
    TRUE = "true"
    FALSE = "false"


@app.command("load")
@add_connection_options
def load_files(
    connection: Connection,
    paths: Annotated[
        list[Path], typer.Argument(exists=True, allow_dash=True, help="Files or directories; - is stdin.")
    ],
    id_column: Annotated[
        list[str] | None, Option("--id", metavar=_COLUMN, help="Unique id. Default: id.")
    ] = None,
    text: Annotated[list[str] | None, Option(metavar=_COLUMN, help="Repeatable. Default: text.")] = None,
    case_id: Annotated[
        list[str] | None, Option(metavar=_COLUMN, help="Default: case_id, if present.")
    ] = None,
    private: Annotated[
        list[str] | None,
        Option(metavar=_COLUMN, help="True hides a row from other sites. Default: private, if present."),
    ] = None,
    default_flag: Annotated[
        _Flag | None,
        Option(help="true hides every row without a flag. false shares those that also have no id."),
    ] = None,
    metadata: Annotated[
        list[str] | None, Option(metavar=_COLUMN, help="Repeatable. Default: all other columns.")
    ] = None,
    number: Annotated[
        list[str] | None, Option(metavar=_COLUMN, help="Store as a number. Repeatable.")
    ] = None,
    date: Annotated[
        list[str] | None, Option(metavar=_COLUMN, help="Store as an ISO date. Repeatable.")
    ] = None,
    date_order: Annotated[DateOrder | None, Option(help="How to read 01/02/2024.")] = None,
    decimal_separator: Annotated[DecimalSeparator | None, Option(help="How to read 1.234.")] = None,
    chunk_size: Annotated[
        int | None,
        Option(
            min=MIN_CHUNK_SIZE,
            max=MAX_CHUNK_SIZE,
            help="Split text into chunks of up to this many characters. Default: 2000, for text files only.",
        ),
    ] = None,
    replace_cases: Annotated[
        bool,
        Option(
            "--replace-cases",
            help="Delete the documents of the loaded cases that the input lacks, which needs --expect-rows.",
        ),
    ] = False,
    reconcile: Annotated[
        Path | None,
        Option(
            exists=True,
            dir_okay=False,
            metavar="LISTING",
            help="Delete the rows in this output of `list` that the input lacks, which needs --expect-rows.",
        ),
    ] = None,
    append: Annotated[bool, Option("--append", help="Keep those documents, which is the default.")] = False,
    expect_rows: Annotated[
        int | None, Option(min=0, metavar="N", help="Refuse an input that does not have N rows.")
    ] = None,
    legacy_chunks: Annotated[
        LegacyChunks | None,
        Option(help="What to do with a stored ID#N that may be a chunk of a loaded row. Default: refuse."),
    ] = None,
    dry_run: Annotated[bool, Option("--dry-run", help="Validate the input, and change nothing.")] = False,
    resume: Annotated[bool, Option("--resume", help="Skip the rows that the site already holds.")] = False,
    rejects: Annotated[
        Path | None, Option(dir_okay=False, help="Write all rejected rows to this CSV.")
    ] = None,
    input_format: Annotated[
        InputFormat | None, Option("--format", help="Default: by suffix, else jsonl.")
    ] = None,
    encoding: Annotated[
        str, Option(help="Encoding of text without a byte order mark.")
    ] = LoadOptions.encoding,
    quoting: Annotated[
        Quoting | None, Option(help="Whether quotes enclose CSV values. Default: refuse an ambiguous file.")
    ] = None,
    allow_ragged_rows: Annotated[
        bool, Option("--allow-ragged-rows", help="Accept CSV rows that omit or add empty last fields.")
    ] = False,
    skip_footer: Annotated[
        int, Option(min=0, metavar="N", help="Skip the last N non-empty lines of each CSV file.")
    ] = 0,
    sheet: Annotated[
        list[str] | None, Option(metavar="NAME", help="Read only this sheet of each workbook. Repeatable.")
    ] = None,
    workbooks_as_text: Annotated[
        bool, Option("--workbooks-as-text", help="Load each workbook as one text, and not as tables.")
    ] = False,
    allow_scanned_pages: Annotated[
        bool, Option("--allow-scanned-pages", help="Load the other pages of a partly scanned PDF.")
    ] = False,
    hidden_content: Annotated[
        HiddenContent | None,
        Option(
            help="What to do with what a file's viewer hides. Default: refuse a table, and skip in a text."
        ),
    ] = None,
    training_pairs: Annotated[
        bool, Option("--training-pairs", help="Rows are training pairs: query and document_id.")
    ] = False,
    batch_size: Annotated[int, Option(min=1, max=10_000, help="Items per request.")] = LoadOptions.batch_size,
    concurrency: Annotated[int, Option(min=1, max=32, help="Requests in flight.")] = LoadOptions.concurrency,
    as_json: JsonFlag = False,
) -> None:
    """Load JSON Lines, CSV, Parquet, XLSX, text, PDF, DOCX or e-mail files, also gzipped.

    All input is validated first, and a malformed file saves nothing. A row with an invalid value is rejected,
    and the others are saved. The exit code is then 1. A row replaces the stored row with its id, with all of
    its chunks.
    """
    from tenbridge.loading.loader import Loader
    from tenbridge.loading.pending_writes import PendingWrites
    from tenbridge.loading.readers import InputReader

    _check_arguments(paths, encoding, rejects)
    if append and replace_cases:
        raise typer.BadParameter("it contradicts --replace-cases", param_hint="--append")
    if reconcile and (append or training_pairs):
        raise typer.BadParameter("it contradicts --append and --training-pairs", param_hint="--reconcile")
    if reconcile and expect_rows is None:
        raise typer.BadParameter(
            "a truncated export also lacks rows; pass --expect-rows with the row count that the exporting "
            "system reports",
            param_hint="--reconcile",
        )
    listed_ids = read_id_lines(reconcile) if reconcile else []
    if listed_ids and listed_ids[0].startswith('{"id":'):
        raise typer.BadParameter("expected the output of `list` without --json", param_hint="--reconcile")
    options = LoadOptions(
        input_format=input_format,
        encoding=encoding,
        quoting=quoting,
        allow_ragged_rows=allow_ragged_rows,
        skip_footer=skip_footer,
        sheets=tuple(sheet or ()),
        workbooks_as_text=workbooks_as_text,
        allow_scanned_pages=allow_scanned_pages,
        hidden_content=hidden_content,
        expected_row_count=expect_rows,
        default_flag=None if default_flag is None else default_flag == _Flag.TRUE,
        training_pairs=training_pairs,
        id_column=_select_column(id_column, "--id"),
        text_columns=_normalize_names(text),
        case_column=_select_column(case_id, "--case-id"),
        private_column=_select_column(private, "--private"),
        metadata_columns=_normalize_names(metadata),
        number_columns=_normalize_names(number),
        date_columns=_normalize_names(date),
        date_order=date_order,
        decimal_separator=decimal_separator,
        chunk_size=chunk_size,
        replace_cases=replace_cases,
        reconcile=reconcile is not None,
        legacy_chunks=legacy_chunks,
        dry_run=dry_run,
        resume=resume,
        batch_size=batch_size,
        concurrency=concurrency,
    )
    reader = InputReader(paths, options, _print_warning)
    errors: list[Rejection] = []
    with ExitStack() as stack:
        pending_writes = None if dry_run else PendingWrites(connection.identify_gateway())
        wrap_call = pending_writes.record_call if pending_writes else nullcontext
        # The loader refuses a row with an unmarked chunk itself, unless --legacy-chunks decides.
        client = stack.enter_context(
            connection.open_gateway(
                "loader",
                read_retry_timeout_s=_RETRY_TIMEOUT_S,
                wrap_call=wrap_call,
                keep_unmarked_chunks=True,
            )
        )
        if pending_writes:
            pending_writes.cancel_abandoned_writes(client)
        record_rejection = stack.enter_context(_collect_rejections(errors, rejects))
        on_progress = stack.enter_context(_show_progress(reader))
        loader = Loader(client, options, record_rejection, on_progress)
        try:
            summary = loader.load_rows(reader.read_rows(), listed_ids)
        except BaseException:
            if not dry_run and (saved_count := loader.summary.acknowledged):
                print_diagnostic(
                    f"Stopped after saving at least {saved_count:,} items. "
                    "Repeat the command with --resume to continue."
                )
            raise
    if not (summary.acknowledged or errors):
        _print_warning("the input has no rows")
    if as_json:
        print_json({**dataclasses.asdict(summary), "dry_run": dry_run, "errors": errors})
    else:
        _print_summary(summary, errors, options, rejects)
    if errors:
        raise typer.Exit(1)


def _print_warning(detail: str) -> None:
    print_diagnostic(f"warning: {detail}")


def _normalize_names(columns: list[str] | None) -> tuple[str, ...]:
    return tuple(map(normalize_name, columns or ()))


def _select_column(columns: list[str] | None, option: str) -> str | None:
    if len(names := set(_normalize_names(columns))) > 1:
        raise typer.BadParameter(f"expected one column, got {columns}", param_hint=option)
    return next(iter(names), None)


def _check_arguments(paths: list[Path], encoding: str, report_path: Path | None) -> None:
    check_encoding(encoding)
    if report_path and any(report_path.resolve().is_relative_to(path.resolve()) for path in paths):
        raise typer.BadParameter(f"{report_path} is part of the input", param_hint="--rejects")
    if report_path:
        require_replaceable_output(report_path, "--rejects", "file,line,id,".encode("utf-8-sig"))


@contextmanager
def _collect_rejections(
    first_rejections: "list[Rejection]", report_path: Path | None
) -> "Iterator[Callable[[Rejection], None]]":
    from tenbridge.loading.report import RejectionReport

    def record_rejection(rejection: "Rejection") -> None:
        if len(first_rejections) < _MAX_JSON_ERRORS:
            first_rejections.append(rejection)
        if report is not None:
            report.add_rejection(rejection)

    with ExitStack() as stack:
        file = report_path and stack.enter_context(report_path.open("w", encoding="utf-8-sig", newline=""))
        report = RejectionReport(file) if file else None
        yield record_rejection


@contextmanager
def _show_progress(reader: "InputReader") -> "Iterator[Callable[[Loader], None]]":
    if not sys.stderr.isatty():
        yield lambda _: None
        return
    from rich.progress import Progress

    with Progress(console=create_console(stderr=True), transient=True) as progress:
        task = progress.add_task("Validating", total=reader.measure_total_bytes())

        def update_progress(loader: "Loader") -> None:
            if loader.document_count is None:
                progress.update(task, completed=reader.count_read_bytes())
            else:
                count = loader.summary.acknowledged
                progress.update(
                    task, total=loader.document_count, completed=count, description=f"{count:,} saved"
                )

        yield update_progress


def _print_summary(
    summary: "LoadSummary", errors: "list[Rejection]", options: LoadOptions, report_path: Path | None
) -> None:
    for error in errors[:_MAX_PRINTED_ERRORS]:
        location = f"{error.file}:{error.line}" if error.line else error.file
        print_diagnostic(f"{location}: {error.detail}")
    if (omitted_count := summary.rejected_count - _MAX_PRINTED_ERRORS) > 0:
        print_diagnostic(f"{omitted_count:,} more errors; {report_path or '--rejects FILE'} lists them all.")
    noun = "training pairs" if options.training_pairs else "documents"
    saved, deleted = ("Dry run. Would save", "Would delete") if options.dry_run else ("Saved", "Deleted")
    print_text(f"{saved} {noun}: {summary.acknowledged:,}. Rejected rows: {summary.rejected_count:,}.")
    if options.replace_cases:
        print_text(f"{deleted} documents: {summary.deleted_count:,}. Cases: {summary.replaced_case_count:,}.")
    if options.reconcile:
        print_text(f"{deleted} listed records that the input lacks: {summary.orphan_count:,}.")
        if summary.rejected_count and not summary.orphan_count:
            print_text("No listed record is deleted until the rejected rows are fixed.")
    for count, description in (
        (summary.kept_file_count, "Listed text files that the input lacks, and that stay"),
        (summary.hidden_count, "Rejected private rows whose stored copy becomes private"),
        (summary.resumed_count, "Of these, stored unchanged and not sent"),
        (summary.duplicate_count, "Rows that replaced an earlier row of the input with the same id"),
        (summary.incomplete_case_count, "Cases that are not replaced until the rejected rows are fixed"),
    ):
        if count:
            print_text(f"{description}: {count:,}.")
