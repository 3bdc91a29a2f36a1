"""The lookups with which `tenbridge load` identifies text files and checks rows without a flag."""

import re
from typing import Annotated

from msgspec import Meta, Struct

from tenbridge.limits import MAX_LOOKUP_IDS
from tenbridge.protocol.api import RequestBody
from tenbridge.protocol.feature_levels import gate_field
from tenbridge.protocol.method import Caller, Method

# The metadata field with a text file's path within the loaded directory.
PATH_FIELD = "source_path"
# The suffixes that make a file one record. `load` omits a further `.gz` from its path.
FILE_SUFFIXES = (".txt", ".md", ".pdf", ".docx", ".eml", ".xlsx")
# The opaque id of a text file.
FILE_ID = re.compile(r"file-[0-9a-f]{32}")


class FileIdsRequest(RequestBody, frozen=True):
    """Each of `sources` is a digest that identifies one file."""

    sources: Annotated[list[Annotated[str, Meta(max_length=64)]], Meta(max_length=MAX_LOOKUP_IDS)]


class FileIdsResponse(Struct, frozen=True):
    """One id per source. It depends on a secret of the site, so no other site can test a guessed source."""

    ids: list[str]


class FileDocumentsRequest(RequestBody, frozen=True):
    """Lists the documents whose `metadata.source_path` is in `paths`. `cursor` is from the previous page."""

    paths: Annotated[list[str], Meta(max_length=MAX_LOOKUP_IDS)]
    cursor: list[Annotated[int, Meta(ge=0, le=2**53)] | None] | None = None


class FileDocument(Struct, frozen=True, gc=False):
    id: str
    path: str
    source: str | None


class FileDocumentsResponse(Struct, frozen=True):
    """Further chunks are left out. `cursor` is null on the last page."""

    documents: list[FileDocument]
    cursor: list[int | None] | None


class PrivateCountResponse(Struct, frozen=True):
    """`default_private` is that of the policy."""

    document_count: int
    default_private: Annotated[bool, gate_field(2, is_ignorable=True)] = False


class FileListRequest(Struct, frozen=True):
    shard: int
    paths: list[str]
    start_row: int


class FileListReply(Struct, frozen=True):
    """`next_row` is the `start_row` of the next page, or None after the last page."""

    documents: list[FileDocument]
    next_row: int | None


LIST_FILE_DOCUMENTS = Method(
    "list_file_documents", FileListRequest, FileListReply, Caller.OWN_GATEWAY, bulk=True
)
# The request is a shard number.
COUNT_PRIVATE_DOCUMENTS = Method("count_private_documents", int, int, Caller.OWN_GATEWAY)
