"""The form in which a row waits between its validation and its write."""

import hashlib
import os
from enum import IntEnum, auto
from typing import Any

import msgspec

from tenbridge.errors import ConflictError

# The `source` of a row whose case equals its id. Earlier releases gave that case to rows without one.
EXPLICIT_CASE_SOURCE = "case:"
# The `source` of a row with an id like `INV#2`, which is thus known not to be a legacy chunk of `INV`.
SEPARATE_ROW_SOURCE = "record"

encode_json = msgspec.json.Encoder(decimal_format="number").encode


class IdSource(IntEnum):
    COLUMN = auto()
    POSITION = auto()
    FILE = auto()


class Stage(IntEnum):
    """The rows of a stage are written once those of all earlier stages are acknowledged."""

    # Stored unchanged, and not written.
    UNCHANGED = auto()
    # Numbered rows without a flag need a site without private documents, also when a load is resumed.
    UNFLAGGED = auto()
    DEFAULT = auto()
    # The id is that of a legacy chunk, which the write of its own row deletes.
    REPLACES_CHUNK = auto()


class InputRow(msgspec.Struct, gc=False):
    """One row of the inventory. `position` counts the rows of the whole input from 1.

    `id` is None if it is unknown, or for a text file, not yet resolved. `written_id` is the id as the input
    spells it, if that differs, or a text file's path within its directory. `base_id` is the id without
    padding or a zero fraction, if that differs. `former_id` is the id that release 0.1.0 gave to the row.
    `other_id` is another spelling of `id`, for which the row is rejected.
    `checked_revision` is the stored revision that a numbered row may replace, or 0 if its id was unused.
    """

    position: int
    file_index: int
    line: int
    directory_index: int | None
    id: str | None
    id_source: int
    case_id: str | None
    private: bool | None
    written_id: str | None = None
    base_id: str | None = None
    former_id: str | None = None
    other_id: str | None = None
    has_quoted_carriage_return: bool = False
    content_offset: int = 0
    content_size: int = 0
    document_count: int = 0
    stage: int = Stage.DEFAULT
    checked_revision: int | None = None
    error_code: str | None = None
    error: str | None = None

    def get_id(self) -> str:
        assert self.id is not None, "only a rejected row has no id"
        return self.id

    def reject(self, detail: str) -> None:
        self.error_code, self.error = ConflictError.code, detail


class Content(msgspec.Struct, array_like=True, gc=False):
    """`metadata` is JSON. `spans` are the start and stop of each chunk in `text`, if that is split."""

    text: str
    metadata: bytes = b"{}"
    source: str | None = None
    spans: list[tuple[int, int]] | None = None

    def list_chunks(self) -> list[str]:
        return [self.text[start:stop] for start, stop in self.spans] if self.spans else [self.text]

    def decode_metadata(self) -> dict[str, Any]:
        return msgspec.json.decode(self.metadata, type=dict[str, Any])


class _RecordLine(msgspec.Struct, omit_defaults=True, gc=False):
    """A `DocumentLine` whose metadata is already encoded."""

    id: str
    metadata: msgspec.Raw
    text: str | None = None
    chunks: list[str] | None = None
    private: bool | None = None
    source: str | None = None
    if_exists: bool | None = None
    if_revision: int | None = None


def encode_record(row: InputRow, content: Content) -> bytes:
    line = _RecordLine(
        row.get_id(),
        msgspec.Raw(content.metadata),
        None if content.spans else content.text,
        content.list_chunks() if content.spans else None,
        row.private,
        content.source,
        False if row.checked_revision == 0 else None,
        row.checked_revision or None,
    )
    return encode_json(line)


def hash_content(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:16]


def hash_path(file: str) -> str:
    """Return the `source` of a text file."""
    return hash_content(os.fsencode(os.path.abspath(file)))
