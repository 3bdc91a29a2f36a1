"""Gives each text file the id of its stored document, or a new opaque one, because other sites see ids.

A file's `source` is a digest of its absolute path. Its `path` is that within the loaded directory, such as
`notes.txt`. If another file has that path, it is stored with its qualified path, such as `feb/notes.txt`.
"""

import os
import secrets
from collections.abc import Iterator
from pathlib import Path, PurePosixPath
from urllib.parse import unquote

from msgspec.structs import replace

from tenbridge.client import Client
from tenbridge.loading.directories import TEXT_SUFFIXES, find_format
from tenbridge.loading.documents import EXPLICIT_CASE_SOURCE, IdSource, InputRow, encode_json, hash_path
from tenbridge.loading.identifiers import is_within_id_limit
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.options import EXTRACTED_FORMATS, InputFormat, LoadOptions, normalize_name
from tenbridge.loading.stored_rows import StoredRows, get_stored_case_id
from tenbridge.loading.values import OPPOSITE_FLAGS
from tenbridge.protocol.api import StoredDocument
from tenbridge.protocol.chunk_ids import OWN_CASE_SOURCE
from tenbridge.protocol.load_lookups import PATH_FIELD

# `stored_files` holds the documents with a path of the input, or with the id that earlier releases derived
# from it. `claims` gives each of them, and each new id, to at most one file.
_SCHEMA = """
CREATE TABLE listed_paths (path TEXT PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE stored_files (path TEXT, id TEXT, source TEXT, PRIMARY KEY (path, id)) WITHOUT ROWID;
CREATE INDEX stored_files_by_source ON stored_files (source);
CREATE TABLE claims (id TEXT PRIMARY KEY, source TEXT UNIQUE, path TEXT) WITHOUT ROWID;
CREATE INDEX claims_by_path ON claims (path);
CREATE TABLE unused_ids (source TEXT PRIMARY KEY, id TEXT) WITHOUT ROWID;
"""
_FILES = f"id_source = {IdSource.FILE} AND written_id IS NOT NULL"
_UNRESOLVED_FILES = f"{_FILES} AND id IS NULL AND error IS NULL"

# A stored document, and the path under which it was found.
_Candidate = tuple[StoredDocument, str]


class TextFileResolver:
    def __init__(self, client: Client, inventory: Inventory, options: LoadOptions) -> None:
        self._client = client
        self._inventory = inventory
        self._database = inventory.database
        self._options = options

    def resolve_ids(self) -> None:
        """Each step covers all files before the next, so that better evidence claims a document first."""
        inventory = self._inventory
        if inventory.select_value(f"SELECT 1 FROM rows WHERE {_FILES}") is None:
            return
        self._database.executescript(
            f"{_SCHEMA} CREATE INDEX files_by_path ON rows (written_id, id) WHERE {_FILES}"
        )
        for step, condition in (
            (self._match_sources, _FILES),
            (self._match_texts, _UNRESOLVED_FILES),
            (self._match_shared_partitions, f"{_FILES} AND id IS NULL"),
            (self._match_qualified_paths, _UNRESOLVED_FILES),
            (self._resolve_remaining_files, _UNRESOLVED_FILES),
        ):
            for rows in inventory.list_batches(condition):
                step(rows)
                inventory.update_rows(rows)

    def _match_sources(self, rows: list[InputRow]) -> None:
        """A put through the API removes `source`, and possibly the path, but keeps the derived id."""
        sources = list(map(self._get_source, rows))
        derived_ids = self._client.derive_file_ids(sources)
        documents = {each.id: each for each in self._client.read_documents(derived_ids)}
        self._fetch_stored_files(rows)
        for row, source, derived_id in zip(rows, sources, derived_ids, strict=True):
            if (document := documents.get(derived_id)) is None:
                self._database.execute("INSERT OR IGNORE INTO unused_ids VALUES (?, ?)", [source, derived_id])
            # Earlier releases stored a file once for each directory through which it was loaded.
            statement = "SELECT id, path FROM stored_files WHERE source = ? ORDER BY path != ?"
            if stored_file := self._database.execute(statement, [source, row.written_id]).fetchone():
                self._claim_id(row, *stored_file)
            elif document is not None and _get_path_hash(document.source) in (None, source):
                self._claim_id(row, derived_id, str(row.written_id))

    def _fetch_stored_files(self, rows: list[InputRow]) -> None:
        legacy_ids = {(path, _get_legacy_id(path)) for row in rows for path in self._list_paths(row)}
        legacy_ids |= {(path, path) for path in map(self._get_qualified_path, rows)}
        # A file may have been loaded through any directory above it. Only `source` identifies it then.
        other_ids = {
            (path, each)
            for row in rows
            for path in self._list_relative_paths(row)
            for each in (path, _get_legacy_id(path))
        }
        all_ids, sources = legacy_ids | other_ids, set(map(self._get_source, rows))
        statement = "INSERT OR IGNORE INTO listed_paths VALUES (?)"
        paths = [path for path, _ in all_ids if self._database.execute(statement, [path]).rowcount]
        stored_files = [(each.path, each.id, each.source) for each in self._client.list_file_documents(paths)]
        ids = {each for _, each in all_ids if is_within_id_limit(each)}
        documents = {each.id: each for each in self._client.read_documents(ids)}
        stored_files += [
            (path, each, documents[each].source)
            for path, each in all_ids
            if each in documents
            and ((path, each) in legacy_ids or _get_path_hash(documents[each].source) in sources)
        ]
        self._database.executemany(
            "INSERT OR IGNORE INTO stored_files VALUES (?, ?, ?)",
            ((path, document_id, _get_path_hash(source)) for path, document_id, source in stored_files),
        )

    def _match_texts(self, rows: list[InputRow]) -> None:
        """The file's directory has moved, or its document was overwritten through the API."""
        for row, candidates, stored in self._fetch_candidates(rows):
            for document, path in candidates:
                if get_stored_case_id(document) in (None, document.id, row.case_id) and stored.has_text(
                    document.id, self._inventory.read_content(row).text
                ):
                    self._claim_id(row, document.id, path)
                    break

    def _match_shared_partitions(self, rows: list[InputRow]) -> None:
        """A move from `private=false/` to `private=true/` changes a file's flag, and not its identity."""
        for row, candidates, _ in self._fetch_candidates(rows):
            sources = {hash_path(file) for file, _ in self._list_shared_locations(row)}
            for document, path in candidates:
                if _get_path_hash(document.source) in sources:
                    self._claim_id(row, document.id, path)
                    break

    def _match_qualified_paths(self, rows: list[InputRow]) -> None:
        for row, candidates, _ in self._fetch_candidates(rows):
            if candidates := [each for each in candidates if each[1] == self._get_qualified_path(row)]:
                self._replace_other_text(row, candidates, is_only_file=True)

    def _resolve_remaining_files(self, rows: list[InputRow]) -> None:
        select_value = self._inventory.select_value
        legacy_ids = filter(is_within_id_limit, {_get_legacy_id(str(row.written_id)) for row in rows})
        private_ids = {each.id for each in self._client.read_documents(legacy_ids) if each.private}
        for row, candidates, _ in self._fetch_candidates(rows):
            path = str(row.written_id)
            if candidates:
                statement = (
                    f"SELECT 1 FROM rows WHERE {_FILES} AND written_id = ? AND id IS NULL AND position != ?"
                )
                self._replace_other_text(
                    row, candidates, is_only_file=not select_value(statement, path, row.position)
                )
                continue
            has_flag = row.private is not None or self._options.default_flag is not None
            if not has_flag and (legacy_id := _get_legacy_id(path)) in private_ids:
                # Release 0.1.0 stored all files with one path under that id, so its flag may be this file's.
                row.reject(
                    f"the private id={legacy_id!r} belongs to another file with this name, and may have been "
                    "this file's too; pass --default-flag true or false"
                )
                continue
            if select_value("SELECT 1 FROM claims WHERE path = ?", path):
                path = self._get_qualified_path(row)
            # The derived id is in use if its file has moved, and was loaded from its new directory.
            unused_id = select_value("SELECT id FROM unused_ids WHERE source = ?", self._get_source(row))
            self._claim_id(row, unused_id or f"file-{secrets.token_hex(16)}", path)

    def _replace_other_text(self, row: InputRow, candidates: list[_Candidate], *, is_only_file: bool) -> None:
        """A file from another directory is either a new version of the stored one, or unrelated to it."""
        (document, path), advice = candidates[0], "rename this file, or load both files with one command"
        if is_only_file and len(candidates) == 1 and _may_be_earlier_version(document, row):
            if self._options.replace_cases:
                self._claim_id(row, document.id, path)
                return
            advice += ", or pass --replace-cases if it is a new version of that one"
        row.reject(
            f"id={document.id!r} has the path {path!r} and other text or another case, and is not known "
            f"to be from this directory; {advice}"
        )

    def _fetch_candidates(
        self, rows: list[InputRow]
    ) -> Iterator[tuple[InputRow, list[_Candidate], StoredRows]]:
        """Yield each unresolved row with the unclaimed documents that have one of its paths."""
        statement = "SELECT id, path FROM stored_files WHERE path = ? AND id NOT IN (SELECT id FROM claims)"

        def select_candidates(row: InputRow) -> dict[str, str]:
            paths = [self._get_qualified_path(row), *self._list_paths(row)]
            return dict(each for path in paths for each in self._database.execute(statement, [path]))

        ids = {each for row in rows for each in select_candidates(row)}
        stored = StoredRows(self._client, ids, ids)
        for row in rows:
            # The arguments may name one file twice.
            claim_statement = "SELECT id, path FROM claims WHERE source = ?"
            if claim := self._database.execute(claim_statement, [self._get_source(row)]).fetchone():
                self._claim_id(row, *claim)
                continue
            candidates = select_candidates(row).items()
            yield (
                row,
                [(stored.documents[each], path) for each, path in candidates if each in stored.documents],
                stored,
            )

    def _claim_id(self, row: InputRow, document_id: str, stored_path: str) -> None:
        """A file keeps a qualified path, so that its document is no candidate for later files of its name."""
        row.id, path = document_id, str(row.written_id)
        if stored_path != path and stored_path == self._get_qualified_path(row) and row.error is None:
            path, content = stored_path, self._inventory.read_content(row)
            metadata = encode_json(content.decode_metadata() | {PATH_FIELD: path})
            self._inventory.replace_content(row, replace(content, metadata=metadata))
        self._database.execute(
            "INSERT OR IGNORE INTO claims VALUES (?, ?, ?)", [row.id, self._get_source(row), path]
        )

    def _list_paths(self, row: InputRow) -> list[str]:
        """Return the file's path, and those that it may have had, unless another file has them.

        These have another suffix or, for a file below `private=true/`, are below `private=false/`.
        """
        path, file = str(row.written_id), os.path.abspath(self._inventory.get_file(row))
        stem, suffix = os.path.splitext(path)
        paths = [path]
        for other_suffix in () if find_format(PurePosixPath(path)) in EXTRACTED_FORMATS else TEXT_SUFFIXES:
            other_file = os.path.join(os.path.dirname(file), os.path.basename(stem) + other_suffix)
            if other_suffix != suffix and not os.path.lexists(other_file):
                paths.append(stem + other_suffix)
        return paths + [each for _, each in self._list_shared_locations(row) if each != path]

    def _list_shared_locations(self, row: InputRow) -> list[tuple[str, str]]:
        """Return a private file's absolute path and its path below `private=false/`, if no file is there."""
        path, file = str(row.written_id), os.path.abspath(self._inventory.get_file(row))
        locations = []
        for directory in PurePosixPath(file).parent.parts if row.private else ():
            name, _, value = directory.partition("=")
            is_flag = normalize_name(unquote(name)) == self._options.private_name
            if is_flag and (opposite := OPPOSITE_FLAGS.get(value.lower())):
                opposite = (
                    opposite.title() if value.istitle() else opposite.upper() if value.isupper() else opposite
                )
                old, new = f"/{directory}/", f"/{name}={opposite}/"
                if not os.path.lexists(file.replace(old, new)):
                    locations.append((file.replace(old, new), f"/{path}".replace(old, new)[1:]))
        return locations

    def _get_qualified_path(self, row: InputRow) -> str:
        """Return the path with one directory more. Earlier releases used it as an id."""
        return "/".join(self._split_absolute_path(row)[-str(row.written_id).count("/") - 2 :])

    def _list_relative_paths(self, row: InputRow) -> list[str]:
        """Return the file's path within each directory above it."""
        directories, name = self._split_absolute_path(row)[1:-1], os.path.basename(str(row.written_id))
        return ["/".join([*directories[start:], name]) for start in range(len(directories) + 1)]

    def _split_absolute_path(self, row: InputRow) -> tuple[str, ...]:
        # The name of the working directory need not be valid Unicode.
        file = os.path.abspath(self._inventory.get_file(row)).encode(errors="backslashreplace").decode()
        return Path(file).parts

    def _get_source(self, row: InputRow) -> str:
        return hash_path(self._inventory.get_file(row))


def _get_legacy_id(path: str) -> str:
    """Earlier releases could not read binary files, so `7.pdf` is unrelated to a stored id `7`."""
    is_binary = find_format(PurePosixPath(path)) in (InputFormat.PDF, InputFormat.DOCX, InputFormat.XLSX)
    return path if is_binary else os.path.splitext(path)[0]


def _get_path_hash(source: str | None) -> str | None:
    return source and source.removeprefix(EXPLICIT_CASE_SOURCE)


def _may_be_earlier_version(document: StoredDocument, row: InputRow) -> bool:
    """Earlier releases gave a file without a case its id as a case. A row of a table has no path."""
    case_id = get_stored_case_id(document)
    if row.case_id is None and case_id is None:
        return PATH_FIELD in document.metadata
    return case_id == (row.case_id or document.id) and document.source != OWN_CASE_SOURCE
