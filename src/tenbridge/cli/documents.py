"""Commands that read and delete documents."""

import re
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, NamedTuple

import typer

from tenbridge.cli.connection import Connection, JsonFlag, add_connection_options
from tenbridge.cli.input import read_lines
from tenbridge.cli.output import print_diagnostic, print_json, print_table, print_text
from tenbridge.errors import InvalidRequestError, NotFoundError, TenbridgeError, UnavailableError
from tenbridge.loading.identifiers import (
    is_within_id_limit,
    normalize_case_id,
    normalize_row_id,
    respell_case_id,
    respell_number,
)
from tenbridge.loading.options import OWN_CASE_PREFIX
from tenbridge.protocol.padding import remove_id_padding

if TYPE_CHECKING:
    from tenbridge.client import Client

app = typer.Typer()

# A lookup needs all shards, and must not fail a deletion that needs only some.
_LOOKUP_OPTIONS = {"timeout_s": 3, "read_retry_timeout_s": 0, "write_retry_timeout_s": 0}
_QUOTED_CELL = re.compile(r'=?"(.+)"')
_MAX_WARNINGS = 20


class _StoredSpelling(NamedTuple):
    """Another spelling of a deleted id or case. `is_error` says that it may be the intended one."""

    detail: str
    is_error: bool


@app.command("get")
@add_connection_options
def get_document(
    connection: Connection,
    document_id: Annotated[str, typer.Argument(metavar="ID")],
    as_json: JsonFlag = False,
) -> None:
    """Print a document of your own site."""
    with connection.open_gateway("analyst") as client:
        try:
            document = client.get_document(document_id)
        except NotFoundError:
            if (row_id := normalize_row_id(document_id)) in (document_id, ""):
                raise
            document = client.get_document(row_id)
    if as_json:
        print_json(document)
    else:
        row = (document.id, document.revision, "yes" if document.private else "no", document.metadata or None)
        print_table(("id", "revision", "private", "metadata"), [row])
        print_text(f"\n{document.text}")


@app.command("delete")
@add_connection_options
def delete_documents(
    connection: Connection,
    document_ids: Annotated[list[str] | None, typer.Argument(metavar="[ID]...")] = None,
    ids_file: Annotated[
        list[Path] | None, typer.Option(help="A file with one id per line; - is stdin; repeatable.")
    ] = None,
    case_ids: Annotated[
        list[str] | None, typer.Option("--case", help="Delete this whole case; repeatable.")
    ] = None,
    as_json: JsonFlag = False,
) -> None:
    """Delete documents of your own site. No later search returns them."""
    if not document_ids and not case_ids and not ids_file:
        raise InvalidRequestError("no document is selected: pass ids, --ids-file or --case")
    all_ids = [*(document_ids or ()), *(line for path in ids_file or () for line in read_lines(path))]
    lookup_error = None
    stored_ids = None
    try:
        spellings = _find_id_spellings(connection, all_ids, set())
    except TenbridgeError as error:
        spellings, lookup_error = [], error
        # This read needs only the shards of the deletion, but it also waits for its audit record.
        with suppress(TenbridgeError), connection.open_gateway("loader", **_LOOKUP_OPTIONS) as client:
            stored_ids = {each.id for each in client.read_documents(filter(_is_valid_id, all_ids))}
    with connection.open_gateway("loader") as client:
        # A case deletion needs all shards too, so this lookup waits as long.
        spellings += _find_case_spellings(client, case_ids or [])
        if all_ids and case_ids:
            # The gateway refuses an ambiguous case only while that still holds its other documents.
            client.delete_cases(set(case_ids).difference(all_ids), dry_run=True)
        document_count, case_count = client.delete_documents(all_ids).acknowledged, len(case_ids or ())
        client.delete_cases(case_ids or [])
    if lookup_error:
        with suppress(TenbridgeError):
            spellings += _find_id_spellings(connection, all_ids, stored_ids or set())
            lookup_error = None
    problems = [each.detail for each in spellings if each.is_error]
    for detail in [each.detail for each in spellings if not each.is_error][:_MAX_WARNINGS]:
        print_diagnostic(f"warning: {detail}")
    if lookup_error:
        _report_failed_lookup(all_ids, stored_ids, lookup_error)
    else:
        _warn_about_chunks(connection, all_ids)
    if problems:
        raise InvalidRequestError(f"{problems[0]}. Not deleted: {len(problems):,}; all others are deleted")
    if as_json:
        print_json({"acknowledged": document_count + case_count})
        return
    if document_count or not case_count:
        print_text(f"Documents deleted or already absent: {document_count:,}")
    if case_count:
        print_text(f"Cases deleted or already absent: {case_count:,}")


def _warn_about_chunks(connection: Connection, ids: list[str]) -> None:
    with suppress(TenbridgeError), connection.open_gateway("loader", **_LOOKUP_OPTIONS) as client:
        chunks = client.read_documents(client.find_chunk_ids(ids))
        if chunk_ids := sorted(chunk.id for chunk in chunks if chunk.is_chunk):
            print_diagnostic(
                f"warning: further chunks of these ids stay: {len(chunk_ids):,}, such as {chunk_ids[0]!r}"
            )


def _report_failed_lookup(ids: list[str], stored_ids: set[str] | None, error: TenbridgeError) -> None:
    """Fail if another spelling of an id may be the intended one. `stored_ids` is None if its read failed."""
    if stored_ids is None:
        uncertain_ids = [each for each in ids if normalize_case_id(_read_cell(each)) != each]
    else:
        uncertain_ids = [each for each in ids if each not in stored_ids]
    if uncertain_ids:
        raise UnavailableError(
            f"the ids are deleted as given, but id={uncertain_ids[0]!r} may be stored in another spelling; "
            f"repeat the command, because that lookup failed: {error}"
        ) from error
    print_diagnostic(f"warning: other spellings of the ids were not looked up: {error}")


def _find_id_spellings(
    connection: Connection, ids: list[str], deleted_ids: set[str]
) -> list[_StoredSpelling]:
    originals = {other: each for each in ids for other in _list_id_spellings(each) if _is_valid_id(other)}
    with connection.open_gateway("loader", **_LOOKUP_OPTIONS) as client:
        other_ids = {each.id for each in client.read_documents(originals.keys() - ids)}
        other_ids |= set(client.find_padded_ids(list(originals))).difference(ids)
        pairs = [(originals[remove_id_padding(each)], each) for each in sorted(other_ids)]
        given_ids = [given for given, _ in pairs if _is_valid_id(given)]
        stored_ids = deleted_ids | {each.id for each in client.read_documents(given_ids)}
    return [_describe_spelling("id", given, other, given not in stored_ids) for given, other in pairs]


def _find_case_spellings(client: "Client", case_ids: list[str]) -> list[_StoredSpelling]:
    """Formats differ in a case's padding, so one case can be stored in two spellings."""
    originals = {
        other: each for each in case_ids for other in _list_case_spellings(each) if _is_valid_id(other)
    }
    stored_ids = {each.case_id for each in client.list_case_documents(list(originals), ignore_padding=True)}
    pairs = [(originals[each.strip()], each) for each in sorted(stored_ids.difference(case_ids))]
    return [
        _describe_spelling("case_id", given, other, given not in stored_ids or given.strip() == other.strip())
        for given, other in pairs
    ]


def _describe_spelling(name: str, given: str, other: str, is_error: bool) -> _StoredSpelling:
    detail = f"{name}={other!r} is stored, and is not deleted with {name}={given!r}; pass it if you mean it"
    return _StoredSpelling(detail, is_error)


def _list_id_spellings(document_id: str) -> set[str]:
    cell = remove_id_padding(_read_cell(document_id))
    return {remove_id_padding(document_id), cell, respell_number(cell) or cell}


def _list_case_spellings(case_id: str) -> set[str]:
    loaded_id = respell_case_id(normalize_case_id(_read_cell(case_id)))
    spellings = (case_id, loaded_id, OWN_CASE_PREFIX + case_id, case_id.removeprefix(OWN_CASE_PREFIX))
    return set(map(str.strip, spellings))


def _read_cell(text: str) -> str:
    """An export with one column may quote its cells."""
    match = _QUOTED_CELL.fullmatch(text.strip())
    return normalize_row_id(match[1].replace('""', '"') if match else text)


def _is_valid_id(text: str) -> bool:
    return bool(text) and is_within_id_limit(text)
