"""What a site holds under the ids of some rows, and which of those documents are their chunks."""

from collections import defaultdict
from collections.abc import Container, Iterable

from tenbridge.client import Client
from tenbridge.errors import ConflictError
from tenbridge.loading.documents import Item
from tenbridge.loading.identifiers import normalize_case_id
from tenbridge.loading.options import CASE_FIELD, MIN_CHUNK_SIZE
from tenbridge.protocol.api import StoredDocument
from tenbridge.protocol.chunk_ids import CHUNK_SEPARATOR, get_parent_id
from tenbridge.protocol.documents import CaseDocument

# A first chunk fills half of the chunk size, less the whitespace at its ends.
MIN_FIRST_CHUNK_LENGTH = MIN_CHUNK_SIZE // 2 - len(" \r\n\r\n")


class UnmarkedChunkError(ConflictError):
    """A later row of the input may show that the document is no chunk."""


class StoredRows:
    """`documents` holds the stored `ID#N` of each fetched row, `ID` if there is one, and the ids to read.

    The first release marked no chunks. `unmarked_chunk_ids` are those that `identify_chunks` has recognised,
    and `own_copy_ids` are unmarked documents that the caller knows to be rows.
    """

    def __init__(self, client: Client) -> None:
        self.documents: dict[str, StoredDocument] = {}
        self.unmarked_chunk_ids: set[str] = set()
        self.own_copy_ids: set[str] = set()
        self._client = client
        self._ids_by_parent: defaultdict[str | None, set[str]] = defaultdict(set)

    def fetch_rows(self, row_ids: Iterable[str], ids_to_read: Iterable[str] = ()) -> None:
        ids = {*self._client.find_chunk_ids(row_ids), *ids_to_read}
        for document in self._client.read_documents(ids | set(filter(None, map(get_parent_id, ids)))):
            self.documents.setdefault(document.id, document)
            self._ids_by_parent[get_parent_id(document.id)].add(document.id)

    def list_documents(self, row_id: str) -> list[StoredDocument]:
        """Return the fetched documents of the row, in the order of its text."""
        chunks = list(filter(self.is_chunk, self._list_candidates(row_id)))
        first = self.documents.get(row_id)
        return chunks if first is None or self.is_chunk(first) else [first, *chunks]

    def list_detached_chunks(self, item: Item) -> list[StoredDocument]:
        """Return the other documents `ID#N` with a part of the row's text, as after a put to a chunk."""
        return [
            document
            for document in self._list_candidates(item.id)
            if document.is_chunk is False
            and (text := document.text.strip()) not in ("", item.row_text.strip())
            and text in item.row_text
        ]

    def is_chunk(self, document: StoredDocument) -> bool:
        return (
            bool(document.is_chunk and get_parent_id(document.id)) or document.id in self.unmarked_chunk_ids
        )

    def identify_chunks(self, row_id: str, item: Item, other_row_ids: Container[str] = ()) -> None:
        """Raise UnmarkedChunkError if an unmarked document may be either a chunk of the row or another row.

        It is a chunk if the row's text continues with it, or if its case is one that the row replaces.
        """
        if not (candidates := list(filter(self._may_be_unmarked_chunk, self._list_candidates(row_id)))):
            return
        contained_ids, first = self._find_contained_ids(row_id, item.row_text), self.documents.get(row_id)
        chunk_ids = []
        for document in candidates:
            has_same_case = get_stored_case_id(document) == normalize_case_id(item.case_id or row_id)
            has_same_metadata = first is not None and first.metadata == document.metadata
            is_continuation = document.id in contained_ids or (has_same_case and item.case_id is None)
            if (has_same_case and item.replaces_case) or (has_same_metadata and is_continuation):
                chunk_ids.append(document.id)
            elif document.id not in other_row_ids or self._resembles_chunk(document):
                raise UnmarkedChunkError(_describe_ambiguity(document))
        self.unmarked_chunk_ids.update(chunk_ids)

    def check_overwrite(self, row_id: str) -> None:
        """Raise ConflictError if the row's id may be that of another row's unmarked chunk."""
        document = self.documents.get(row_id)
        if document is not None and not self.is_chunk(document) and self._resembles_chunk(document):
            raise ConflictError(_describe_ambiguity(document))

    def _may_be_unmarked_chunk(self, document: StoredDocument) -> bool:
        """The first release numbered chunks from 2, and gave each its row's case or else the row's id."""
        digits = document.id.rpartition(CHUNK_SEPARATOR)[2]
        return (
            document.is_chunk is None
            and document.id not in self.own_copy_ids
            and digits != "1"
            and not digits.startswith("0")
            and document.metadata.get(CASE_FIELD) not in (None, document.id)
        )

    def _resembles_chunk(self, document: StoredDocument) -> bool:
        first = self.documents.get(get_parent_id(document.id) or "")
        return (
            first is not None
            and self._may_be_unmarked_chunk(document)
            and len(first.text) >= MIN_FIRST_CHUNK_LENGTH
            and first.metadata == document.metadata
        )

    def _list_candidates(self, row_id: str) -> list[StoredDocument]:
        ids = sorted(self._ids_by_parent.get(row_id, ()), key=lambda each: int(each[len(row_id) + 1 :]))
        return [self.documents[each] for each in ids]

    def _find_contained_ids(self, row_id: str, text: str) -> set[str]:
        """Return the ids of the consecutive documents that `text` starts with. They do not overlap."""
        ids = set()
        for document in filter(None, [self.documents.get(row_id), *self._list_candidates(row_id)]):
            text, chunk = text.lstrip(), document.text.strip()
            if not text.startswith(chunk):
                break
            ids.add(document.id)
            text = text[len(chunk) :]
        return ids


def list_row_ids(document: CaseDocument) -> list[str]:
    """Return the ids of the rows that the document may belong to."""
    parent_id = None if document.is_chunk is False else get_parent_id(document.id)
    return [document.id, parent_id] if parent_id else [document.id]


def get_stored_case_id(document: StoredDocument) -> str | None:
    value = document.metadata.get(CASE_FIELD)
    return None if value is None else normalize_case_id(str(value))


def _describe_ambiguity(document: StoredDocument) -> str:
    return (
        f"release 0.1.0 stored the {'private' if document.private else 'shared'} id={document.id!r}, "
        f"which is either a chunk of id={get_parent_id(document.id)!r} or a row of its own; "
        "delete it, or load it unchanged as a row, and then load this row again"
    )
