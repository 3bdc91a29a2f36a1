"""`POST /v1/search`."""

import msgspec
from aiohttp import web

from tenbridge.audit.origins import SearchAuditor
from tenbridge.clock import read_clock
from tenbridge.errors import TenbridgeError
from tenbridge.gateway.document_routes import fetch_document
from tenbridge.gateway.parsing import check_query
from tenbridge.protocol.api import Hit, SearchRequest, SearchResponse
from tenbridge.search.engine import SearchEngine, SearchResult
from tenbridge.search.metrics import SearchMetrics
from tenbridge.transport.network import SiteClient
from tenbridge.web.json import create_json_response, decode_json
from tenbridge.web.routes import Route, annotate_request, get_request_id, get_token, read_body

MAX_SEARCH_BODY_BYTES = 1024 * 1024

_decode_metadata = msgspec.json.Decoder(dict).decode


class SearchRoute:
    def __init__(
        self, engine: SearchEngine, site: SiteClient, metrics: SearchMetrics, auditor: SearchAuditor
    ) -> None:
        self._auditor = auditor
        self._engine = engine
        self._site = site
        self._metrics = metrics

    def list_routes(self) -> list[Route]:
        summary = "Search all sites"
        return [
            Route("POST", "/v1/search", self._search, summary, ("analyst",), SearchRequest, SearchResponse)
        ]

    async def _search(self, request: web.Request) -> web.Response:
        arrival_time, request_id = read_clock(), get_request_id(request)
        try:
            search = decode_json(await read_body(request, MAX_SEARCH_BODY_BYTES), SearchRequest)
            check_query(search.query)
            origin = self._auditor.create_origin(request_id, get_token(request).name, search.purpose)
            annotate_request(request, **self._auditor.describe_query(origin, search.query))
            result = await self._engine.search(search, arrival_time, origin)
            hits = await self._create_hits(result)
        except TenbridgeError as error:
            self._metrics.errors.labels(error.code).inc()
            raise
        outcome = result.outcome
        latency_s = read_clock() - arrival_time
        self._metrics.latency.observe(latency_s)
        self._metrics.coverage.observe(outcome.coverage.fraction)
        version = outcome.record.active.version
        own_ids = [hit.id for hit in hits if hit.text is not None]
        annotate_request(request, model_version=version, hit_count=len(hits), own_ids=own_ids)
        return create_json_response(
            SearchResponse(
                version,
                hits,
                outcome.coverage,
                outcome.missing_sites,
                round(1000 * latency_s, 2),
                request_id=request_id,
            )
        )

    async def _create_hits(self, result: SearchResult) -> list[Hit]:
        own_site = self._site.entry.name
        sites, documents = result.outcome.covered_sites, result.outcome.documents
        hits = []
        for site_index, document_id, score in result.hits:
            site = sites[site_index]
            if site != own_site:
                hits.append(Hit(site, document_id, score, {}))
                continue
            document = documents.get(document_id)
            if document is None:
                # The reply had no room for it. If it was deleted since the scan, it is no hit any more.
                reply = await fetch_document(self._site, document_id, result.deadline - read_clock())
                document = reply.document
            if document is not None:
                hits.append(Hit(site, document_id, score, _decode_metadata(document.metadata), document.text))
        return hits
