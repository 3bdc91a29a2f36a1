"""What a node does, beside its searches, to obtain a new model and to pass it on."""

import asyncio
import hashlib
import math
from unittest.mock import AsyncMock, Mock

import pytest

from tenbridge.background_budget import MIN_BYTES_PER_S
from tenbridge.config import Settings
from tenbridge.encoder.hashed import create_hashed_encoder
from tenbridge.errors import CorruptionError
from tenbridge.limits import TRANSFER_CHUNK_BYTES
from tenbridge.node.state import models as models_module
from tenbridge.node.state.models import MAX_LOAD_DELAY_S, NodeModels
from tenbridge.node.state.versions import VersionSlots
from tenbridge.protocol.method import Identity
from tenbridge.protocol.versions import ModelChunk, ReadModelRequest
from tests.node.test_background_budget import SimulatedNode

CONTENT = create_hashed_encoder(2048).serialize()
DIGEST = hashlib.sha256(CONTENT).hexdigest()


async def serve_chunk(method, request, timeout_s):
    return ModelChunk(len(CONTENT), CONTENT[request.offset :][:TRANSFER_CHUNK_BYTES])


def create_models(directory, budget=None):
    network = Mock(**{"get_site.return_value.peers": [Mock(call=serve_chunk)]})
    consortium = Mock(settings=Settings(), coordinators=[], sites=[])
    models = NodeModels(network, consortium, directory / "models", budget)
    models.store.add(CONTENT)
    return models


@pytest.mark.parametrize(
    ("role", "building_digest", "offset", "is_paced"),
    [
        ("gateway", DIGEST, TRANSFER_CHUNK_BYTES, True),
        ("gateway", DIGEST, 0, False),
        ("gateway", None, TRANSFER_CHUNK_BYTES, False),
        ("node", DIGEST, TRANSFER_CHUNK_BYTES, False),
    ],
)
def test_only_a_gateway_download_of_the_building_model_is_paced_by_its_source(
    tmp_path, role, building_digest, offset, is_paced
):
    pacer = AsyncMock()
    models = create_models(tmp_path, Mock(**{"create_pacer.return_value": pacer}))
    models.building_digest = building_digest
    chunk = asyncio.run(models._handle_read(Identity("a", role, "a-0"), ReadModelRequest(DIGEST, offset)))
    assert chunk.content == CONTENT[offset:][:TRANSFER_CHUNK_BYTES]
    assert pacer.pace_step.await_count == is_paced


@pytest.mark.parametrize(
    ("building_digest", "has_searches", "delay_count"),
    [(DIGEST, True, 1), (DIGEST, False, 0), (None, True, 0)],
)
def test_only_the_building_model_is_loaded_late_and_only_beside_searches(
    tmp_path, monkeypatch, building_digest, has_searches, delay_count
):
    models = create_models(tmp_path, Mock(**{"is_limited.return_value": has_searches}))
    models.building_digest = building_digest
    monkeypatch.setattr(models_module, "asyncio", Mock(sleep=(sleep := AsyncMock())))
    asyncio.run(models.wait_for_load_time(DIGEST))
    assert [0 <= call.args[0] <= MAX_LOAD_DELAY_S for call in sleep.await_args_list] == [True] * delay_count


def test_weights_damaged_since_their_verification_are_replaced_at_the_failed_load(tmp_path):
    models = create_models(tmp_path)
    slots = VersionSlots(Mock(), models, Mock(), tmp_path, Settings())
    models.store.get_path(DIGEST).write_bytes(CONTENT[:-1] + bytes([CONTENT[-1] ^ 1]))

    async def load_twice():
        with pytest.raises(CorruptionError):
            await slots._load_encoder(DIGEST)
        assert not slots.encoders
        await slots._load_encoder(DIGEST)

    asyncio.run(load_twice())
    assert DIGEST in slots.encoders


@pytest.mark.parametrize("gateway_count", [0, 1, 3])
def test_backlog_of_puts_does_not_delay_a_download(tmp_path, monkeypatch, gateway_count):
    """With `gateway_count=0` the node itself downloads. The clock is simulated."""
    node = SimulatedNode(monkeypatch)
    node.start_searches(0.9)
    models = create_models(tmp_path, node.budget)
    models.building_digest = DIGEST

    async def download_to_gateway():
        for offset in range(0, len(CONTENT), TRANSFER_CHUNK_BYTES):
            await models._handle_read(Identity("a", "gateway", "a-0"), ReadModelRequest(DIGEST, offset))

    async def measure_download():
        await node.budget.acquire_bytes(round(60 * MIN_BYTES_PER_S), math.inf)
        start_time = node.now
        if not gateway_count:
            models.store.get_path(DIGEST).unlink()
            await models.fetch(DIGEST)
        await asyncio.gather(*(download_to_gateway() for _ in range(gateway_count)))
        return node.now - start_time

    assert 0 < asyncio.run(measure_download()) <= max(gateway_count, 1) * len(CONTENT) / MIN_BYTES_PER_S
