"""A LangChain retriever. It needs the `langchain` extra."""

import logging
from typing import Any

import msgspec
from langchain_core.callbacks import AsyncCallbackManagerForRetrieverRun, CallbackManagerForRetrieverRun
from langchain_core.documents import Document
from langchain_core.retrievers import BaseRetriever
from langchain_core.runnables import run_in_executor

from tenbridge.client import AsyncClient, Client
from tenbridge.client.gateway import merge_search_options
from tenbridge.errors import ConfigurationError, InsufficientCoverageError, InvalidRequestError
from tenbridge.protocol.api import Hit, SearchResponse
from tenbridge.protocol.notices import ADVISORY_CODES, list_doubtful_notices

logger = logging.getLogger(__name__)


class TenbridgeRetriever(BaseRetriever, extra="forbid"):
    """Searches the consortium. Every document's metadata names the model version and the coverage.

    `search_kwargs` are passed to `Client.search`; keyword arguments of `invoke` override them and `k`,
    but add to their `filter` and `terms`.
    `ainvoke` uses `async_client`, or else `client` in a thread. The caller closes the clients.
    """

    client: Client | None = None
    async_client: AsyncClient | None = None
    k: int = 4
    search_kwargs: dict[str, Any] = {}  # noqa: RUF012 (pydantic copies the default)

    def _get_relevant_documents(
        self, query: str, *, run_manager: CallbackManagerForRetrieverRun, **options: Any
    ) -> list[Document]:
        options = self._merge_options(options)
        return _convert_response(self._get_client().search(query, **options), options)

    async def _aget_relevant_documents(
        self, query: str, *, run_manager: AsyncCallbackManagerForRetrieverRun, **options: Any
    ) -> list[Document]:
        options = self._merge_options(options)
        if self.async_client is not None:
            return _convert_response(await self.async_client.search(query, **options), options)
        response = await run_in_executor(None, self._get_client().search, query, **options)
        return _convert_response(response, options)

    def _get_client(self) -> Client:
        if self.client is None:
            raise ConfigurationError("client=None: pass a Client, or an async_client and use ainvoke")
        return self.client

    def _merge_options(self, options: dict[str, Any]) -> dict[str, Any]:
        # `verbose` is an option of LangChain's callbacks, which it passes on.
        options.pop("verbose", None)
        return merge_search_options({"k": self.k, **self.search_kwargs}, options)


def _convert_response(response: SearchResponse, options: dict[str, Any]) -> list[Document]:
    """List the documents that contain an identifier of the query first."""
    summary = {
        "model_version": response.model_version,
        "ranking": response.ranking,
        "coverage": msgspec.to_builtins(response.coverage),
        "missing_sites": msgspec.to_builtins(response.missing_sites),
        "withheld_sites": response.withheld_sites,
        "identifiers": response.identifiers,
        "identifier_sites": msgspec.to_builtins(response.identifier_sites),
        "notices": msgspec.to_builtins(response.notices),
    }
    documents: dict[tuple[str, str], Document] = {}
    for match, hits in (("identifier", response.identifier_hits or []), ("similarity", response.hits)):
        for hit in hits:
            documents.setdefault((hit.site, hit.id), _convert_hit(hit, {"match": match, **summary}))
    if not documents:
        _check_empty_result(response, summary, options.get("filter"))
    return list(documents.values())


def _check_empty_result(response: SearchResponse, summary: dict[str, Any], conditions: object) -> None:
    """An empty list has no metadata, so a chain takes it for "no match". Raise unless it means that."""
    if sites := [missing.site for missing in response.missing_sites] + response.withheld_sites:
        raise InsufficientCoverageError(
            f"no hits, but these sites were not searched: {', '.join(sites)}", **summary
        )
    advice = [notice for notice in response.notices if notice.code in ADVISORY_CODES]
    codes = {notice.code for notice in advice}
    if notices := list_doubtful_notices(response.notices, conditions):
        details = " ".join(notice.detail for notice in dict.fromkeys(notices + advice))
        raise InvalidRequestError(f"no hits as typed: {details}", **summary)
    if advice:
        # The details quote the user's values, which must stay out of logs.
        logger.warning(
            "no hits as typed, with notices=%s: see Client.search for their details", sorted(codes)
        )


def _convert_hit(hit: Hit, summary: dict[str, Any]) -> Document:
    """The owner's fields are nested, so that none of them can replace the site or the coverage."""
    notice = f"[{hit.site} holds the related document {hit.id}. Reading it needs an access request.]"
    metadata = {
        "site": hit.site,
        "id": hit.id,
        "score": hit.score,
        "dense_score": hit.dense_score,
        "matched_terms": hit.matched_terms,
        "has_text": hit.text is not None,
    }
    return Document(
        notice if hit.text is None else hit.text,
        id=f"{hit.site}/{hit.id}",
        metadata={**metadata, "fields": hit.metadata, **summary},
    )
