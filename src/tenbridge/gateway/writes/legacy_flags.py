"""Makes the documents of `protocol.legacy_flags` private. Their ids, texts and chunk marks stay."""

import asyncio
import logging

from tenbridge.gateway.writes.calls import commit_request
from tenbridge.protocol.legacy_flags import APPLY_LEGACY_FLAGS, LegacyFlagReply, LegacyFlagRequest
from tenbridge.transport.network import SiteClient

logger = logging.getLogger(__name__)

CALL_TIMEOUT_S = 20.0


async def apply_legacy_flags(site: SiteClient) -> int:
    """Return the number of documents that have become private. A repetition continues after a failure."""
    return sum(
        await asyncio.gather(*(_apply_in_shard(site, shard) for shard in range(site.entry.shard_count)))
    )


async def _apply_in_shard(site: SiteClient, shard: int) -> int:
    document_count = 0
    row: int | None = 0
    while row is not None:
        page: LegacyFlagReply = await commit_request(
            site, shard, APPLY_LEGACY_FLAGS, LegacyFlagRequest(shard, row), CALL_TIMEOUT_S
        )
        document_count, row = document_count + page.document_count, page.next_row
    if document_count:
        logger.warning(
            "made document_count=%d of shard=%d private for their metadata.private", document_count, shard
        )
    return document_count
