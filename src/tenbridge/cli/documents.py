"""Commands that read and delete documents."""

import re
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tenbridge.cli.connection import Connection, JsonFlag, add_connection_options
from tenbridge.cli.input import read_lines
from tenbridge.cli.output import print_diagnostic, print_json, print_table, print_text
from tenbridge.errors import InvalidRequestError, NotFoundError, TenbridgeError
from tenbridge.loading.identifiers import (
    WHOLE_THOUSANDS,
    is_within_id_limit,
    normalize_case_id,
    normalize_row_id,
    respell_number,
)
from tenbridge.loading.options import OWN_CASE_PREFIX

if TYPE_CHECKING:
    from tenbridge.client import Client

app = typer.Typer()

# A lookup needs all shards, and must not fail a deletion that needs only some.
_LOOKUP_OPTIONS = {"timeout_s": 3, "read_retry_timeout_s": 0, "write_retry_timeout_s": 0}
_QUOTED_CELL = re.compile(r'=?"(.+)"')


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
    problems, lookup_error = [], None
    try:
        problems = _check_spellings(connection, all_ids, case_ids or [])
    except TenbridgeError as error:
        lookup_error = error
    with connection.open_gateway("loader") as client:
        document_count, case_count = client.delete_documents(all_ids).acknowledged, len(case_ids or ())
        client.delete_cases(case_ids or [])
    if lookup_error:
        print_diagnostic(f"warning: other spellings of the ids were not looked up: {lookup_error}")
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


def _check_spellings(connection: Connection, ids: list[str], case_ids: list[str]) -> list[str]:
    """Return a message for each absent id or case that is stored in another spelling."""
    with connection.open_gateway("loader", **_LOOKUP_OPTIONS) as client:
        find_ids, find_cases = partial(_find_stored_ids, client), partial(_find_stored_cases, client)
        return [
            *_compare_spellings("id", ids, _list_id_spellings, find_ids),
            *_compare_spellings("case_id", case_ids, _list_case_spellings, find_cases),
        ]


def _compare_spellings(
    name: str,
    values: list[str],
    list_spellings: Callable[[str], set[str]],
    find_stored: Callable[[list[str]], set[str]],
) -> list[str]:
    originals = {other: each for each in values for other in list_spellings(each) if other}
    stored_spellings = sorted(find_stored(list(originals.keys() - set(values))))
    stored_values = find_stored([originals[each] for each in stored_spellings])
    return [
        f"{name}={originals[each]!r} is not stored, but {name}={each!r} is; pass that if you mean it"
        for each in stored_spellings
        if originals[each] not in stored_values
    ]


def _list_id_spellings(document_id: str) -> set[str]:
    cell = _read_cell(document_id)
    return {cell, respell_number(cell) or cell}


def _list_case_spellings(case_id: str) -> set[str]:
    cell = _read_cell(case_id)
    return {
        match[1] if (match := WHOLE_THOUSANDS.fullmatch(cell)) else normalize_case_id(cell),
        OWN_CASE_PREFIX + case_id,
        case_id.removeprefix(OWN_CASE_PREFIX),
    }


def _read_cell(text: str) -> str:
    """An export with one column may quote its cells."""
    match = _QUOTED_CELL.fullmatch(text.strip())
    return normalize_row_id(match[1].replace('""', '"') if match else text)


def _find_stored_ids(client: "Client", ids: list[str]) -> set[str]:
    return {document.id for document in client.read_documents(filter(is_within_id_limit, ids))}


def _find_stored_cases(client: "Client", case_ids: list[str]) -> set[str]:
    return {each.case_id for each in client.list_case_documents(filter(is_within_id_limit, case_ids))}
