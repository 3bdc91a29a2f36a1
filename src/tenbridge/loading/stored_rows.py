"""What a site holds under the ids of some rows, and which of those documents are their chunks."""

from collections import defaultdict
from collections.abc import Iterable

from tenbridge.client import Client
from tenbridge.loading.options import CASE_FIELD, MIN_CHUNK_SIZE
from tenbridge.protocol.api import StoredDocument
from tenbridge.protocol.chunk_ids import get_parent_id

# A first chunk fills half of the chunk size, less the whitespace at its ends.
_MIN_FIRST_CHUNK_LENGTH = MIN_CHUNK_SIZE // 2 - len(" \r\n\r\n")


class StoredRows:
    """`documents` holds the stored `ID#N` of each fetched row, `ID` if there is one, and the ids to read."""

    def __init__(self, client: Client) -> None:
        self.documents: dict[str, StoredDocument] = {}
        self._client = client
        self._ids_by_parent: defaultdict[str | None, set[str]] = defaultdict(set)

    def fetch_rows(self, row_ids: Iterable[str], ids_to_read: Iterable[str] = ()) -> None:
        ids = {*self._client.find_chunk_ids(row_ids), *ids_to_read}
        for document in self._client.read_documents(ids | set(filter(None, map(get_parent_id, ids)))):
            self.documents.setdefault(document.id, document)
            self._ids_by_parent[get_parent_id(document.id)].add(document.id)

    def list_documents(self, row_id: str) -> list[StoredDocument]:
        """Return the fetched documents of the row, in the order of its text."""
        candidates = (self.documents[each] for each in self._ids_by_parent.get(row_id, ()))
        chunks = sorted(filter(self.is_chunk, candidates), key=lambda each: int(each.id[len(row_id) + 1 :]))
        first = self.documents.get(row_id)
        return chunks if first is None or self.is_chunk(first) else [first, *chunks]

    def is_chunk(self, document: StoredDocument) -> bool:
        """The first release marked no chunks, but gave each a case and the metadata of its first chunk."""
        if document.is_chunk is False or (parent_id := get_parent_id(document.id)) is None:
            return False
        if document.is_chunk or document.metadata.get(CASE_FIELD) == parent_id:
            return True
        first = self.documents.get(parent_id)
        return (
            first is not None
            and first.is_chunk is None
            and len(first.text) >= _MIN_FIRST_CHUNK_LENGTH
            and CASE_FIELD in first.metadata
            and first.metadata == document.metadata
        )
