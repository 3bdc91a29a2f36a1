"""Finds the live documents that tombstones refer to."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from weakref import WeakKeyDictionary

from tenbridge.storage.chunk_index import DigestIndex
from tenbridge.storage.document_store import DocumentStore


class DigestLookup:
    def __init__(self) -> None:
        # With one thread, an index sees the snapshots of its store in order.
        self._executor = ThreadPoolExecutor(1, "digests")
        self._indexes: WeakKeyDictionary[DocumentStore, DigestIndex] = WeakKeyDictionary()

    async def find_live_ids(self, store: DocumentStore, hex_digests: list[str]) -> tuple[list[bytes], int]:
        """Also return the number of rows that were searched."""
        index, rows = self._indexes.setdefault(store, DigestIndex()), store.rows
        ids = await asyncio.wrap_future(self._executor.submit(index.find_ids, rows, hex_digests))
        return [each.encode() for each in ids], rows.row_count
