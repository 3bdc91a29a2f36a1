"""Commands that read and delete documents."""

import re
import sys
from collections.abc import Iterable
from contextlib import nullcontext, suppress
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, NamedTuple

import msgspec
import typer

from tenbridge.cli.connection import Connection, JsonFlag, add_connection_options
from tenbridge.cli.input import format_id_line, read_id_lines, unescape_id
from tenbridge.cli.output import configure_stdout, print_diagnostic, print_json, print_table, print_text
from tenbridge.errors import (
    ConfigurationError,
    InvalidRequestError,
    NotFoundError,
    TenbridgeError,
    UnavailableError,
)
from tenbridge.limits import MAX_LOOKUP_IDS
from tenbridge.loading.directories import TEXT_SUFFIXES
from tenbridge.loading.documents import hash_path
from tenbridge.loading.identifiers import (
    is_damaged_id,
    is_within_id_limit,
    list_equivalent_ids,
    normalize_case_id,
    normalize_row_id,
    respell_case_id,
    respell_number,
)
from tenbridge.protocol.api import StoredDocument
from tenbridge.protocol.chunk_ids import OWN_CASE_SOURCE, get_parent_id
from tenbridge.protocol.document_limits import check_record_id
from tenbridge.protocol.listing import MAX_LIST_LIMIT
from tenbridge.protocol.load_lookups import FILE_SUFFIXES
from tenbridge.protocol.padding import remove_id_padding

if TYPE_CHECKING:
    from tenbridge.client import Client
    from tenbridge.loading.pending_writes import PendingWrites

app = typer.Typer()

# A lookup needs all shards, and must not delay a deletion that needs only some.
_LOOKUP_OPTIONS = {"timeout_s": 3, "read_retry_timeout_s": 0, "write_retry_timeout_s": 0}
_QUOTED_CELL = re.compile(r'=?"(.+)"')
_MAX_WARNINGS = 20
_encode_lines = msgspec.json.Encoder().encode_lines
# Earlier releases gave a split row without a case the case `ID` or `row:ID`.
_OWN_CASE_PREFIX = "row:"


class _StoredSpelling(NamedTuple):
    """A document or case that stays, and resembles a deleted one. `is_error` says that it may be intended."""

    detail: str
    is_error: bool
    # The given value that is a file's path, and whose deletion the gateway would refuse.
    path: str | None = None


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
        if document.chunk_count:
            print_diagnostic(f"note: this is one of the {document.chunk_count:,} chunks of its record")


@app.command("list")
@add_connection_options
def list_documents(
    connection: Connection,
    as_json: Annotated[
        bool, typer.Option("--json", help="Print JSON lines, with revisions and flags.")
    ] = False,
) -> None:
    """Print the id of each record of your own site, in no particular order."""
    configure_stdout("utf-8")
    with connection.open_gateway("loader") as client:
        documents = client.iterate_documents()
        while batch := list(islice(documents, MAX_LIST_LIMIT)):
            if as_json:
                print_text(_encode_lines(batch).decode().removesuffix("\n"))
            else:
                is_terminal = sys.stdout.isatty()
                lines = [format_id_line(each.id, is_terminal=is_terminal) for each in batch]
                print("\n".join(lines), flush=True)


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
    """Delete records of your own site, with all their chunks. No later search returns them."""
    if not document_ids and not case_ids and not ids_file:
        raise InvalidRequestError("no document is selected: pass ids, --ids-file or --case")
    all_ids = [*(document_ids or ()), *(line for path in ids_file or () for line in read_id_lines(path))]
    for each in filter(_is_valid_id, all_ids):
        check_record_id(each)
    spellings, lookup_error = _look_up_ids(connection, all_ids, set())
    stored_ids: set[str] = set()
    if lookup_error:
        # The second lookup follows the deletion, and must know which of the given ids were stored.
        with suppress(TenbridgeError), connection.open_gateway("loader", **_LOOKUP_OPTIONS) as client:
            stored_ids = {each.id for each in client.read_documents(filter(_is_valid_id, all_ids))}
    pending_writes = _open_pending_writes(connection)
    wrap_call = pending_writes.record_call if pending_writes else nullcontext
    with connection.open_gateway("loader", wrap_call=wrap_call, keep_unmarked_chunks=True) as client:
        # A case deletion needs all shards too, so this lookup waits as long.
        case_spellings = _find_case_spellings(client, case_ids, all_ids) if case_ids else []
        paths = {each.path for each in spellings}
        deleted_ids = [each for each in all_ids if each not in paths]
        document_count, case_count = len(deleted_ids), len(case_ids or ())

        def send_deletions() -> None:
            client.delete_documents(deleted_ids)
            client.delete_cases(case_ids or [])

        # Another command may cancel them meanwhile.
        had_pending_writes = pending_writes is not None and pending_writes.has_uncancelled_writes()
        send_deletions()
        if lookup_error:
            spellings, lookup_error = _look_up_ids(connection, all_ids, stored_ids)
        # A cancellation needs all shards, so it follows the deletions, which its write may have undone.
        if not lookup_error and pending_writes and had_pending_writes:
            pending_writes.cancel_abandoned_writes(client)
            send_deletions()
    spellings += case_spellings
    problems = [each.detail for each in spellings if each.is_error]
    for detail in [each.detail for each in spellings if not each.is_error][:_MAX_WARNINGS]:
        print_diagnostic(f"warning: {detail}")
    if lookup_error:
        raise UnavailableError(
            f"the ids are deleted as given, but id={all_ids[0]!r} may be stored in another spelling; "
            f"repeat the command, because that lookup failed: {lookup_error}"
        ) from lookup_error
    if problems:
        raise InvalidRequestError(f"{problems[0]}. Not deleted: {len(problems):,}; all others are deleted")
    if as_json:
        print_json({"acknowledged": document_count + case_count})
        return
    if document_count or not case_count:
        print_text(f"Documents deleted or already absent: {document_count:,}")
    if case_count:
        print_text(f"Cases deleted or already absent: {case_count:,}")


def _open_pending_writes(connection: Connection) -> "PendingWrites | None":
    """Without a state directory, no load has left a record, and a deletion is still better than none."""
    from tenbridge.loading.pending_writes import PendingWrites

    target = connection.identify_gateway()
    try:
        return PendingWrites(target)
    except ConfigurationError as error:
        print_diagnostic(f"warning: if this command is interrupted, it may take effect later: {error.detail}")
        return None


def _look_up_ids(
    connection: Connection, ids: list[str], deleted_ids: set[str]
) -> tuple[list[_StoredSpelling], TenbridgeError | None]:
    try:
        with connection.open_gateway("loader", **_LOOKUP_OPTIONS) as client:
            spellings = _find_id_spellings(client, ids, deleted_ids) + _find_unmarked_chunks(client, ids)
            absent_ids = _list_absent_ids(client, [each for each in ids if each not in deleted_ids])
            spellings += _find_equivalent_ids(client, absent_ids, ids) + _find_local_files(
                client, absent_ids, ids
            )
            return spellings + _find_files(client, "id", absent_ids, ids), None
    except TenbridgeError as error:
        return [], error


def _find_id_spellings(client: "Client", ids: list[str], deleted_ids: set[str]) -> list[_StoredSpelling]:
    originals = {other: each for each in ids for other in _list_id_spellings(each) if _is_valid_id(other)}
    other_ids = {each.id for each in client.read_documents(originals.keys() - ids)}
    other_ids |= set(client.find_padded_ids(list(originals))).difference(ids)
    pairs = [(originals[remove_id_padding(each)], each) for each in sorted(other_ids)]
    given_ids = [given for given, _ in pairs if _is_valid_id(given)]
    stored_ids = deleted_ids | {each.id for each in client.read_documents(given_ids)}
    return [_describe_spelling("id", given, other, given not in stored_ids) for given, other in pairs]


def _find_equivalent_ids(client: "Client", absent_ids: list[str], ids: list[str]) -> list[_StoredSpelling]:
    """Without its digits, a rounded id cannot be looked up."""
    given_ids = set(ids)
    spellings = [
        _StoredSpelling(f"id={each!r} was damaged by a spreadsheet; export that column as text", True)
        for each in absent_ids
        if is_damaged_id(_read_cell(each))
    ]
    for start in range(0, len(absent_ids), MAX_LOOKUP_IDS):
        originals = {
            other: each
            for each in absent_ids[start : start + MAX_LOOKUP_IDS]
            for other in _list_similar_values(_read_cell(each)) - _list_id_spellings(each)
            if _is_valid_id(other)
        }
        documents = client.read_documents(originals.keys() - given_ids)
        spellings += [_describe_spelling("id", originals[each.id], each.id, True) for each in documents]
    return spellings


def _find_local_files(client: "Client", absent_ids: list[str], ids: list[str]) -> list[_StoredSpelling]:
    """A value may be the path that `load` was given, from which the file's id is derived."""
    paths = [each for each in absent_ids if each.lower().removesuffix(".gz").endswith(FILE_SUFFIXES)]
    originals = dict(zip(client.derive_file_ids(list(map(hash_path, paths))), paths, strict=True))
    return [
        _describe_spelling("id", originals[each.id], each.id, True)
        for each in client.read_documents(originals.keys() - ids)
    ]


def _find_unmarked_chunks(client: "Client", ids: list[str]) -> list[_StoredSpelling]:
    """The gateway keeps the legacy chunks that have no mark."""
    candidate_ids = set(client.find_chunk_ids(filter(_is_valid_id, ids))).difference(ids)
    candidates = [
        (each, get_parent_id(each.id) or "")
        for each in client.read_documents(candidate_ids)
        if not each.is_chunk and each.metadata.get("case_id") not in (None, each.id)
    ]
    rows = {each.id: each for each in client.read_documents({row_id for _, row_id in candidates})}
    return [
        _StoredSpelling(
            f"id={each.id!r} is stored, and may be an unmarked chunk of id={row_id!r}; pass it if it is", True
        )
        for each, row_id in candidates
        if _may_be_chunk(each, rows.get(row_id))
    ]


def _may_be_chunk(document: StoredDocument, row: StoredDocument | None) -> bool:
    """Release 0.1.0 gave a chunk its row's metadata and no mark. A put to a later chunk removed its mark.

    Such an edited chunk is recognised by the case that an earlier release gave to its caseless row alone.
    """
    if document.is_chunk is None:
        return row is None or row.metadata == document.metadata
    return (
        row is not None
        and (row.source, document.source) == (OWN_CASE_SOURCE, None)
        and row.metadata.get("case_id") == document.metadata["case_id"]
    )


def _list_absent_ids(client: "Client", ids: list[str]) -> list[str]:
    """Each batch is read separately, so that memory does not hold the texts of all `ids`."""
    absent_ids: list[str] = []
    for start in range(0, len(ids), MAX_LOOKUP_IDS):
        batch = set(filter(_is_valid_id, ids[start : start + MAX_LOOKUP_IDS]))
        absent_ids += batch.difference(each.id for each in client.read_documents(batch))
    return absent_ids


def _find_files(client: "Client", name: str, values: Iterable[str], ids: list[str]) -> list[_StoredSpelling]:
    """Earlier releases gave a text file its path without the suffix, as its id and as its case."""
    originals = {each + suffix: each for each in values for suffix in ("", *TEXT_SUFFIXES)}
    given_ids = set(ids)
    return [
        _StoredSpelling(
            f"id={each.id!r} is stored with the path {each.path!r}, and is not deleted with "
            f"{name}={originals[each.path]!r}; pass its id if you mean it",
            True,
            originals[each.path],
        )
        for each in client.list_file_documents(sorted(originals))
        if each.id not in given_ids
    ]


def _find_case_spellings(client: "Client", case_ids: list[str], ids: list[str]) -> list[_StoredSpelling]:
    """Formats differ in a case's padding, so one case can be stored in two spellings.

    A record without a case has no case to delete, although earlier releases deleted it as a case of its id.
    """
    originals = {
        other: each for each in case_ids for other in _list_case_spellings(each) if _is_valid_id(other)
    }
    stored_ids = {each.case_id for each in client.list_case_documents(list(originals), ignore_padding=True)}
    pairs = [(originals[each.strip()], each) for each in sorted(stored_ids.difference(case_ids))]
    spellings = [
        _describe_spelling("case_id", given, other, given not in stored_ids or given.strip() == other.strip())
        for given, other in pairs
    ]
    for record in client.read_documents(originals.keys() - ids):
        if record.source == OWN_CASE_SOURCE or record.metadata.get("case_id") in (None, ""):
            case_id = originals[record.id]
            detail = (
                f"id={record.id!r} is stored without a case, and is not deleted with case_id={case_id!r}; "
                "pass its id if you mean it"
            )
            spellings.append(_StoredSpelling(detail, case_id not in stored_ids))
    # A file that has kept its path as its id is a record without a case, and is reported above.
    absent_case_ids = filter(_is_valid_id, set(case_ids) - stored_ids)
    return spellings + _find_files(client, "case_id", absent_case_ids, [*ids, *originals])


def _describe_spelling(name: str, given: str, other: str, is_error: bool) -> _StoredSpelling:
    detail = f"{name}={other!r} is stored, and is not deleted with {name}={given!r}; pass it if you mean it"
    return _StoredSpelling(detail, is_error)


def _list_id_spellings(document_id: str) -> set[str]:
    cell = remove_id_padding(_read_cell(document_id))
    # An id may contain the text of an escape, and an argument may be a line that `list` has printed.
    escaped_id = format_id_line(document_id, is_terminal=True)
    spellings = (document_id, escaped_id, unescape_id(document_id))
    return {*map(remove_id_padding, spellings), cell, respell_number(cell) or cell}


def _list_case_spellings(case_id: str) -> set[str]:
    loaded_id = respell_case_id(normalize_case_id(_read_cell(case_id)))
    spellings = (case_id, loaded_id, _OWN_CASE_PREFIX + case_id, case_id.removeprefix(_OWN_CASE_PREFIX))
    return set(map(str.strip, spellings)) | _list_similar_values(loaded_id)


def _list_similar_values(text: str) -> set[str]:
    return list_equivalent_ids(text) | {text.lower(), text.upper()}


def _read_cell(text: str) -> str:
    """An export with one column may quote its cells."""
    match = _QUOTED_CELL.fullmatch(text.strip())
    return normalize_row_id(match[1].replace('""', '"') if match else text)


def _is_valid_id(text: str) -> bool:
    return bool(text) and is_within_id_limit(text)
