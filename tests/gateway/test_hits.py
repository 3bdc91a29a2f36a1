import asyncio
from types import SimpleNamespace

import pytest

from tenbridge.gateway.hits import DocumentChangedError, fetch_omitted_documents, list_omitted_ids
from tenbridge.index.hits import select_hits
from tenbridge.protocol.documents import Document, GetReply
from tenbridge.search.engine import SearchResult
from tests.index.support import IndexedShards, create_vectors


@pytest.mark.parametrize("change", ["none", "overwrite", "delete"])
def test_a_fetched_document_must_be_the_revision_that_was_scored(tmp_path, change):
    shards = IndexedShards(tmp_path, 16, shards=(0, 1))
    shards.add_vectors(create_vectors(40, 16, seed=1))
    block = shards.index.search(shards.get_snapshots(), create_vectors(2, 16, seed=2), [30, 30], True)
    hits = select_hits([block], [30, 30])[1]
    revisions = {each: row + 1 for ids in shards.ids.values() for row, each in enumerate(ids)}
    outcome = SimpleNamespace(covered_sites=["own"], documents={}, own_block=block, limits=[30, 30])
    result = SearchResult(outcome, hits, None, deadline=0)

    async def get_document(method, request, timeout_s, shard):
        if change == "none" or request.id != hits[-1][1]:
            return GetReply(Document(request.id, "scored"), revisions[request.id])
        return GetReply(Document(request.id, "newer"), 99) if change == "overwrite" else GetReply(None, 0)

    site = SimpleNamespace(entry=SimpleNamespace(name="own", shard_count=2), call_any=get_document)
    fetch = fetch_omitted_documents(site, result, list_omitted_ids(result, "own"))
    if change == "none":
        asyncio.run(fetch)
        assert list_omitted_ids(result, "own") == []
    else:
        with pytest.raises(DocumentChangedError):
            asyncio.run(fetch)
