"""`tenbridge screen`: lists the documents of all sites that hold a customer's name or identifier."""

import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Option

from tenbridge.cli.connection import Connection, add_connection_options
from tenbridge.cli.input import check_encoding
from tenbridge.cli.output import create_console, escape_controls, print_diagnostic, print_text
from tenbridge.cli.search_options import SitesOption
from tenbridge.errors import InvalidRequestError
from tenbridge.files import require_replaceable_output, write_atomically
from tenbridge.limits import MAX_TIMEOUT_MS
from tenbridge.loading.options import HiddenContent, InputFormat, LoadOptions, Quoting, normalize_name

if TYPE_CHECKING:
    from tenbridge.screening.customers import Customer
    from tenbridge.screening.progress import Progress

app = typer.Typer()

_MAX_PRINTED_LINES = 50
# Short, because the other sites' searches would wait behind a failing one. A later pass repeats it.
_RETRY_TIMEOUT_S = 1.0
_COLUMN = "COLUMN"


@app.command("screen")
@add_connection_options
def screen_customers(
    connection: Connection,
    path: Annotated[
        Path, typer.Argument(exists=True, dir_okay=False, allow_dash=True, help="A table; - is stdin.")
    ],
    output: Annotated[Path, Option(dir_okay=False, metavar="MATCHES.csv", help="One row per match.")],
    name: Annotated[
        list[str] | None, Option(metavar=_COLUMN, help="The name. Repeat it for given and family names.")
    ] = None,
    identifier: Annotated[
        list[str] | None, Option(metavar=_COLUMN, help="An account, card or phone number. Repeatable.")
    ] = None,
    resume: Annotated[bool, Option("--resume", help="Search only what the last run has left.")] = False,
    purpose: Annotated[str | None, Option(help="The reason for the searches.")] = None,
    sites: SitesOption = None,
    input_format: Annotated[
        InputFormat | None, Option("--format", help="Default: by suffix, else csv.")
    ] = None,
    encoding: Annotated[
        str, Option(help="Encoding of text without a byte order mark.")
    ] = LoadOptions.encoding,
    quoting: Annotated[Quoting | None, Option(help="Whether quotes enclose CSV values.")] = None,
    allow_ragged_rows: Annotated[
        bool, Option("--allow-ragged-rows", help="Accept CSV rows that omit or add empty last fields.")
    ] = False,
    skip_footer: Annotated[int, Option(min=0, metavar="N", help="Skip the last N non-empty lines.")] = 0,
    timeout_ms: Annotated[float, Option(min=1, max=MAX_TIMEOUT_MS, help="Each search's deadline.")] = 10_000,
    concurrency: Annotated[int, Option(min=1, max=32, help="Searches in flight.")] = 4,
) -> None:
    """Search all sites for each row's name and identifiers.

    The exit code is 0 only if every site was searched for every row, and none has a possible match.
    """
    from tenbridge.loading.directories import find_format
    from tenbridge.loading.readers import InputReader
    from tenbridge.screening import report
    from tenbridge.screening.customers import create_batches, read_customers
    from tenbridge.screening.progress import Progress
    from tenbridge.screening.screener import Screener

    name_columns = list(dict.fromkeys(map(normalize_name, name or ())))
    identifier_columns = list(dict.fromkeys(map(normalize_name, identifier or ())))
    if not (columns := (*name_columns, *identifier_columns)):
        raise typer.BadParameter("pass --name, --identifier or both")
    if output.resolve() == path.resolve():
        raise typer.BadParameter(f"{output} is the input", param_hint="--output")
    if not output.parent.is_dir():
        raise typer.BadParameter(f"{output.parent} is not a directory", param_hint="--output")
    if output.exists() and not output.is_file():
        raise typer.BadParameter(f"{output} is no regular file", param_hint="--output")
    require_replaceable_output(output, "--output", ",".join(report.MatchRow._fields[:3]).encode())
    check_encoding(encoding)
    input_format = input_format or find_format(path)
    options = LoadOptions(
        input_format=InputFormat.CSV if input_format in (None, InputFormat.TEXT) else input_format,
        encoding=encoding,
        quoting=quoting,
        allow_ragged_rows=allow_ragged_rows,
        skip_footer=skip_footer,
        hidden_content=HiddenContent.LOAD,
        id_column=columns[0],
        text_columns=columns,
        identifier_columns=tuple(identifier_columns),
        column_options="--name and --identifier",
    )
    # The results of an earlier run must not pass for those of a failed one.
    log_path = output.with_name(f"{output.name}.log")
    output.unlink(missing_ok=True)
    log_path.unlink(missing_ok=True)
    problems: list[str] = []
    reader = InputReader([path], options, on_warning=problems.append)
    if not (customers := read_customers(reader.read_rows(), name_columns, identifier_columns)):
        raise InvalidRequestError(f"{path} has no rows, so nobody was screened")
    batches = create_batches(customers)
    progress_path = output.with_name(f"{output.name}.progress")
    with connection.open_gateway("analyst", read_retry_timeout_s=_RETRY_TIMEOUT_S) as client:
        screener = Screener(client, batches, purpose=purpose, timeout_ms=timeout_ms)
        sites = sorted(set(sites)) if sites else screener.list_members()
        progress = Progress(progress_path, batches, connection.identify_gateway(), resume)
        try:
            with _show_progress(progress, len(batches) * len(sites)) as on_progress:
                screener.run_searches(sites, progress, concurrency, on_progress)
        except BaseException:
            print_diagnostic("Stopped. Repeat the command with --resume to continue.")
            raise
    rows = list(report.list_match_rows(customers, batches, progress.results))
    report.write_match_rows(output, rows)
    failures = []
    for site in sites:
        if unsearched := [
            each for index, each in enumerate(batches) if site not in progress.searched_sites[index]
        ]:
            row_numbers = report.list_rows_of_batches(customers, unsearched)
            failures.append(
                f"{site} ({screener.failures.get(site)}) for {len(row_numbers):,} rows: "
                + report.format_row_ranges(row_numbers)
            )
    problems += _list_problems(customers)
    notices = report.describe_notices(customers, batches, progress.results)
    lines = [f"NOT SEARCHED: {each}" for each in failures + problems] + [
        f"NOTICE: {each}" for each in notices
    ]
    _report_lines(lines, log_path)
    print_text(
        f"Rows: {len(customers):,}. Rows with a match: {len({row.row for row in rows}):,}. "
        f"Matches in {output}: {len(rows):,}. Sites searched for all rows: "
        f"{len(sites) - len(failures)} of {len(sites)}."
    )
    if not failures:
        progress.remove_file()
    if failures or problems:
        remedy = "Repeat the command with --resume." if failures else "Correct the input."
        if failures and not purpose and "refused" in screener.failures.values():
            remedy += " A bank that refuses may require --purpose."
        print_diagnostic(f"error: the screening is incomplete, so further matches may exist. {remedy}")
    elif notices:
        print_diagnostic("error: the rows with a NOTICE may have further matches. Search them by hand.")
    if lines:
        raise typer.Exit(1)


def _list_problems(customers: "Sequence[Customer]") -> list[str]:
    return [f"row {customer.row}: {problem}" for customer in customers for problem in customer.problems]


def _report_lines(lines: Sequence[str], log_path: Path) -> None:
    for line in lines[:_MAX_PRINTED_LINES]:
        print_diagnostic(line)
    if lines:
        write_atomically(log_path, "".join(f"{escape_controls(line)}\n" for line in lines).encode())
    if len(lines) > _MAX_PRINTED_LINES:
        print_diagnostic(f"{len(lines) - _MAX_PRINTED_LINES:,} more lines; {log_path} lists them all.")


@contextmanager
def _show_progress(progress: "Progress", total: int) -> Iterator[Callable[[], object]]:
    if not sys.stderr.isatty():
        yield lambda: None
        return
    import rich.progress

    with rich.progress.Progress(console=create_console(stderr=True), transient=True) as bar:
        task = bar.add_task("Screening", total=total, completed=progress.count_searches())
        yield lambda: bar.update(task, completed=progress.count_searches())
