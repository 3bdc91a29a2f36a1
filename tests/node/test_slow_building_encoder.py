"""A load that is running when a slow model starts to build keeps its speed."""

import asyncio
from unittest.mock import MagicMock, Mock

import numpy as np
import pytest

from tenbridge.node.documents.service import DocumentService


def create_encoder(is_fast):
    return Mock(is_fast=is_fast, head=None, encode_documents=lambda texts: np.ones((len(texts), 2)))


@pytest.mark.parametrize(
    ("text_count", "is_active_fast", "is_complete", "expected_digests"),
    [
        (1_000, True, False, {"active"}),
        (10, True, False, {"active", "building"}),
        (1_000, True, True, {"active", "building"}),
        (1_000, False, False, {"active", "building"}),
    ],
)
def test_large_put_leaves_a_slower_building_version_to_its_running_backfill(
    text_count, is_active_fast, is_complete, expected_digests
):
    replica = Mock(record=Mock(active=Mock(sha256="active"), building=Mock(sha256="building")))
    encoders = {"active": create_encoder(is_active_fast), "building": create_encoder(False)}
    shards = MagicMock(serving_replicas=[replica])
    shards.get_index().is_complete.return_value = is_complete

    async def embed_texts():
        slots = Mock(encoders=encoders, get_encoder=encoders.get)
        service = DocumentService(MagicMock(), shards, slots, Mock(), Mock(), Mock(), Mock())
        return await service.embed_documents(replica, ["cash deposit " * 100] * text_count)

    vectors, _ = asyncio.run(embed_texts())
    assert vectors.keys() == expected_digests
