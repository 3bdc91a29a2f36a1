import asyncio
from types import SimpleNamespace

from prometheus_client import CollectorRegistry

from tenbridge.clock import read_clock
from tenbridge.gateway.search_route import SearchRoute
from tenbridge.index.hits import select_hits
from tenbridge.protocol.api import SearchRequest
from tenbridge.protocol.documents import Document
from tenbridge.protocol.search import SiteReply, SiteRequest
from tenbridge.search.metrics import SearchMetrics
from tests.index.support import IndexedShards, create_vectors
from tests.search.test_engine import Gateway


class OverwritingGateway(Gateway):
    """Every row is overwritten between its scan and its read."""

    def answer(self, site, request):
        if not isinstance(request, SiteRequest):
            return []
        reply = super().answer(site, request)
        if site != "site-00" or request.omits_documents or not request.batch.limits:
            return reply
        hits = select_hits([reply.block], request.batch.limits)[0]
        return SiteReply(reply.active_version, reply.block, [Document(hit[1], "text") for hit in hits])


def test_search_for_a_document_that_keeps_changing_is_repeated_only_once(tmp_path):
    shards = IndexedShards(tmp_path, 16, shards=(0, 1))
    shards.add_vectors(create_vectors(100, 16, seed=1))

    async def run():
        gateway = OverwritingGateway(shards)
        site = SimpleNamespace(entry=SimpleNamespace(name="site-00"))
        route = SearchRoute(gateway.engine, site, SearchMetrics(CollectorRegistry()), None)
        search = SearchRequest("query", timeout_ms=5_000)
        await route._search_with_documents(search, None, read_clock(), False)
        assert [each.omits_documents for each in gateway.list_requests("site-01")] == [True, False]

    asyncio.run(run())
