"""Commands that verify, archive and export audit logs."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import msgspec
import typer

from tenbridge.cli.connection import Connection, JsonFlag, add_connection_options
from tenbridge.cli.output import print_diagnostic, print_json, print_table, print_text
from tenbridge.errors import InvalidRequestError, TenbridgeError, UnavailableError
from tenbridge.validation import convert_value

if TYPE_CHECKING:
    from tenbridge.protocol.admin_api import AuditQuery, AuditRecord

T = TypeVar("T")

app = typer.Typer(help="Verify, archive and export audit logs.", no_args_is_help=True)


@app.command("verify")
def verify_logs(
    path: Annotated[Path, typer.Argument(help="An audit directory, or a directory that contains some.")],
    head: Annotated[
        list[str] | None, typer.Option(help="An earlier head, which a log must contain. Repeatable.")
    ] = None,
    as_json: JsonFlag = False,
) -> None:
    """Check the hash chains of the logs under PATH. Store each head elsewhere, for later use with --head."""
    from tenbridge.audit.chain import RECOVERED_DIRECTORY
    from tenbridge.audit.reading import verify_chain

    problems: dict[str, str] = {}
    directories = _find_logs(path, problems)
    absent_heads = {each.strip().lower() for each in head or ()}
    if head:
        # A recovered copy would still hold the head of a log that has been truncated.
        directories = [each for each in directories if each.parent.name != RECOVERED_DIRECTORY] or directories
    summaries = _process_logs(directories, lambda each: verify_chain(each, absent_heads.discard))
    if as_json:
        print_json(summaries)
    elif summaries:
        headers = ("log", "first block", "blocks", "records", "dropped", "crashes", "head")
        print_table(headers, [(name, *msgspec.structs.astuple(each)) for name, each in summaries.items()])
    for each in sorted(absent_heads):
        print_diagnostic(f"error: no block under {path} has head={each}; its log was truncated or rewritten")
    _report_problems(problems)
    if absent_heads or len(summaries) < len(directories):
        raise typer.Exit(1)


@app.command("archive")
def archive_logs(
    path: Annotated[Path, typer.Argument(help="An audit directory, or a directory that contains some.")],
    destination: Annotated[Path, typer.Argument(help="The archive, which gets the layout of PATH.")],
    as_json: JsonFlag = False,
) -> None:
    """Copy the logs under PATH, except a running process's newest file. Only archived files are deleted."""
    from tenbridge.audit.retention import archive_files, archive_last_file

    if destination.resolve().is_relative_to(path.resolve()):
        raise InvalidRequestError(f"destination={destination} must lie outside path={path}")
    problems: dict[str, str] = {}
    # A link below PATH may lead to the archive.
    directories = [
        each
        for each in _find_logs(path, problems)
        if not each.resolve().is_relative_to(destination.resolve())
    ]

    def archive_log(directory: Path) -> int:
        target = destination / directory.relative_to(path)
        return archive_files(directory, target) + archive_last_file(directory, target)

    counts = _process_logs(directories, archive_log)
    if as_json:
        print_json(counts)
    elif counts:
        print_table(("log", "archived files"), list(counts.items()))
    _report_problems(problems)
    if len(counts) < len(directories):
        raise typer.Exit(1)


@app.command("export")
@add_connection_options
def export_records(
    connection: Connection,
    path: Annotated[Path | None, typer.Argument(help="Read the logs under PATH instead of a site's.")] = None,
    request_id: Annotated[str | None, typer.Option(help="Only this request.")] = None,
    kind: Annotated[str | None, typer.Option(help="Only this kind of record.")] = None,
    user: Annotated[str | None, typer.Option(help="Only this user or pseudonym.")] = None,
    since: Annotated[str | None, typer.Option(help="ISO 8601, inclusive; UTC without an offset.")] = None,
    until: Annotated[str | None, typer.Option(help="ISO 8601, exclusive; UTC without an offset.")] = None,
) -> None:
    """Print audit records as JSON lines. The exit status is 1 if a log could not be read."""
    from tenbridge.protocol.admin_api import AuditQuery

    try:
        filters = {
            "request_id": request_id and request_id.strip().lower(),
            "kind": kind,
            "user": user,
            "since": since and _parse_time("since", since),
            "until": until and _parse_time("until", until),
        }
        query = convert_value(filters, AuditQuery)
    except ValueError as error:
        raise InvalidRequestError(str(error)) from error
    problems: dict[str, str] = {}
    pages = _read_site(connection, query, problems) if path is None else _read_files(path, query, problems)
    record_count = 0
    for records in pages:
        _print_records(records)
        record_count += len(records)
    if not record_count:
        conditions = "".join(f" {name}={value}" for name, value in filters.items() if value)
        print_diagnostic(f"no audit record matches{conditions}")
    _report_problems(problems)


def _report_problems(problems: dict[str, str]) -> None:
    for process, detail in problems.items():
        print_diagnostic(f"error: the log of {process} is incomplete: {detail}")
    if problems:
        raise typer.Exit(1)


def _process_logs(directories: list[Path], process_log: Callable[[Path], T]) -> dict[str, T]:
    """Return the results by directory. The logs are independent, so an error is printed and ends only one."""
    results = {}
    for directory in directories:
        try:
            results[str(directory)] = process_log(directory)
        except (TenbridgeError, OSError) as error:
            print_diagnostic(f"error: log={directory}: {error}")
    return results


def _read_site(
    connection: Connection, query: "AuditQuery", problems: dict[str, str]
) -> Iterator[list["AuditRecord"]]:
    """Each gateway serves only its own log, and the first that answers also reads those of the nodes."""
    from tenbridge.client import Client

    endpoint = connection.get_gateway_endpoint("auditor")
    include_nodes = True
    read_gateways: set[str] = set()
    known_gateways: set[str] = set()
    former_release_urls = set()
    for url in endpoint.urls if len(endpoint.urls) > 1 else ():
        # A gateway that has lost its log answers once the nodes serve it, which must precede their reading.
        with (
            Client(url, endpoint.token, endpoint.ca_file, read_retry_timeout_s=0) as client,
            suppress(UnavailableError),
        ):
            page = client.query_audit(limit=1, include_nodes=False)
            _merge_problems(problems, page.problems)
            if not page.gateway:
                former_release_urls.add(url)
    # A gateway of release 0.2.0 would omit the logs that the nodes have recovered.
    for url in sorted(endpoint.urls, key=former_release_urls.__contains__):
        arguments: dict[str, Any] = msgspec.structs.asdict(query) | {"include_nodes": include_nodes}
        with Client(url, endpoint.token, endpoint.ca_file) as client:
            while True:
                try:
                    page = client.query_audit(**arguments)
                except UnavailableError as error:
                    problems[url] = error.detail
                    break
                include_nodes = False
                read_gateways.add(page.gateway)
                known_gateways.update(page.other_gateways)
                _merge_problems(problems, page.problems)
                yield page.records
                if page.cursor is None:
                    break
                arguments["cursor"] = page.cursor
    # A gateway of release 0.2.0 does not state its name.
    for name in sorted(known_gateways - read_gateways) if "" not in read_gateways else ():
        problems[name] = (
            "no given URL answered as that process; pass the URL of each gateway. If it is retired, "
            f"archive and delete the nodes' logs audit/recovered/{name}.*.exposed"
        )


def _read_files(path: Path, query: "AuditQuery", problems: dict[str, str]) -> Iterator[list["AuditRecord"]]:
    from tenbridge.audit.reading import PageStarts, read_chunk

    for directory in _find_logs(path, problems):
        next_block: int | None = 0
        page_starts = PageStarts()
        while next_block is not None:
            chunk = read_chunk(directory, str(directory), query, next_block, page_starts=page_starts)
            next_block = chunk.next_block
            if chunk.problem is not None:
                _merge_problems(problems, {str(directory): chunk.problem})
            yield chunk.records


def _merge_problems(problems: dict[str, str], page_problems: dict[str, str]) -> None:
    """Add `page_problems` to `problems` without duplicates: every page names the lost files."""
    for process, detail in page_problems.items():
        parts = f"{problems.get(process, detail)}; {detail}".split("; ")
        problems[process] = "; ".join(dict.fromkeys(parts))


def _print_records(records: Iterable["AuditRecord"]) -> None:
    if lines := msgspec.json.Encoder().encode_lines(records):
        print_text(lines.decode().removesuffix("\n"))


def _find_logs(path: Path, problems: dict[str, str]) -> list[Path]:
    from tenbridge.audit.directories import find_logs

    def report_error(error: OSError) -> None:
        problems[str(error.filename)] = f"that path cannot be read: {error.strerror}"

    directories = find_logs(path, report_error) if path.is_dir() else []
    if not (directories or problems):
        raise InvalidRequestError(f"path={path} is not a directory with audit files")
    return directories


def _parse_time(parameter: str, text: str) -> datetime:
    try:
        value = datetime.fromisoformat(text.strip())
    except ValueError as error:
        raise ValueError(f"{parameter}={text!r} is not an ISO 8601 date or time") from error
    return value if value.tzinfo else value.replace(tzinfo=UTC)
