"""Makes the documents of `protocol.legacy_flags` private. Their ids, texts and chunk marks stay."""

import asyncio
import logging
import secrets
from contextlib import suppress

from msgspec.structs import replace

from tenbridge.errors import ConflictError, UnavailableError
from tenbridge.protocol.documents import PUT_DOCUMENTS, PutRequest
from tenbridge.protocol.legacy_flags import LIST_LEGACY_FLAGS, LegacyFlagRequest
from tenbridge.transport.network import SiteClient

logger = logging.getLogger(__name__)

CALL_TIMEOUT_S = 20.0
MAX_ATTEMPTS = 3
_KEY_BYTES = 16


async def apply_legacy_flags(site: SiteClient) -> int:
    """Return the number of documents that have become private. A repetition continues after a failure."""
    return sum(
        await asyncio.gather(*(_apply_in_shard(site, shard) for shard in range(site.entry.shard_count)))
    )


async def _apply_in_shard(site: SiteClient, shard: int) -> int:
    document_count = 0
    row: int | None = 0
    while row is not None:
        page_count, row = await _apply_in_page(site, shard, row)
        document_count += page_count
    if document_count:
        logger.warning(
            "made document_count=%d of shard=%d private for their metadata.private", document_count, shard
        )
    return document_count


async def _apply_in_page(site: SiteClient, shard: int, start_row: int) -> tuple[int, int | None]:
    """A client's concurrent write fails the condition, and its document is then no longer listed."""
    for _ in range(MAX_ATTEMPTS):
        page = await site.call_leader(
            shard, LIST_LEGACY_FLAGS, LegacyFlagRequest(shard, start_row), CALL_TIMEOUT_S
        )
        with suppress(ConflictError):
            if documents := [replace(each, private=True) for each in page.documents]:
                revisions = dict(zip((each.id for each in documents), page.revisions, strict=True))
                request = PutRequest(shard, secrets.token_bytes(_KEY_BYTES), documents, {**revisions})
                await site.call_leader(shard, PUT_DOCUMENTS, request, CALL_TIMEOUT_S)
            return len(documents), page.next_row
    raise UnavailableError(f"shard={shard} has documents with a true metadata.private that keep changing")
