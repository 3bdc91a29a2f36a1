"""Commands that read and delete documents."""

import re
from contextlib import suppress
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

_LOOKUP_TIMEOUT_S = 3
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
    with connection.open_gateway("loader") as client:
        all_ids, problems = _resolve_ids(client, all_ids)
        problems += _check_cases(client, case_ids or [])
        document_count, case_count = client.delete_documents(all_ids).acknowledged, len(case_ids or ())
        client.delete_cases([each for case_id in case_ids or () for each in _list_spellings(case_id)])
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
    """The lookup needs all shards, and must not fail a deletion that needed only some."""
    options = {"timeout_s": _LOOKUP_TIMEOUT_S, "read_retry_timeout_s": 0, "write_retry_timeout_s": 0}
    with suppress(TenbridgeError), connection.open_gateway("loader", **options) as client:
        chunks = client.read_documents(client.find_chunk_ids(ids))
        if chunk_ids := sorted(chunk.id for chunk in chunks if chunk.is_chunk):
            print_diagnostic(
                f"warning: further chunks of these ids stay: {len(chunk_ids):,}, such as {chunk_ids[0]!r}"
            )


def _resolve_ids(client: "Client", ids: list[str]) -> tuple[list[str], list[str]]:
    """Return the ids as `load` stores them, and a message for each that may mean another stored id."""
    padded_ids = [each for each in ids if _read_cell(each) not in (each, "")]
    absent_ids = set(padded_ids) - _find_stored_ids(client, padded_ids)
    ids = [_read_cell(each) if each in absent_ids else each for each in ids]
    other_ids = {other_id: each for each in ids if (other_id := respell_number(each))}
    stored_other_ids = sorted(_find_stored_ids(client, list(other_ids.keys() - set(ids))))
    stored_ids = _find_stored_ids(client, [other_ids[each] for each in stored_other_ids])
    return ids, [
        f"id={other_ids[each]!r} is not stored, but id={each!r} is; pass that id if it is the same row"
        for each in stored_other_ids
        if other_ids[each] not in stored_ids
    ]


def _read_cell(text: str) -> str:
    """An export with one column may quote its cells."""
    match = _QUOTED_CELL.fullmatch(text.strip())
    return normalize_row_id(match[1].replace('""', '"') if match else text)


def _find_stored_ids(client: "Client", ids: list[str]) -> set[str]:
    return {document.id for document in client.read_documents(filter(is_within_id_limit, ids))}


def _list_spellings(case_id: str) -> list[str]:
    """The API stores a case as it is written, and `load` without padding or a zero fraction."""
    return list(dict.fromkeys([case_id, normalize_case_id(case_id) or case_id]))


def _check_cases(client: "Client", case_ids: list[str]) -> list[str]:
    """Return a message for each empty case that may mean another one, such as that of a split row."""
    other_ids = {OWN_CASE_PREFIX + each: each for each in case_ids}
    other_ids |= {match[1]: each for each in case_ids if (match := WHOLE_THOUSANDS.fullmatch(each))}
    documents = client.list_case_documents(filter(is_within_id_limit, other_ids.keys() - set(case_ids)))
    return [
        f"case_id={other_ids[each]!r} has no documents, but case_id={each!r} has; pass that if you mean it"
        for each in sorted({document.case_id for document in documents})
        if not client.delete_cases(_list_spellings(other_ids[each]), dry_run=True).document_count
    ]
