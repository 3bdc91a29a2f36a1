"""What a node does, beside its searches, to obtain a new model and to pass it on."""

import asyncio
import hashlib
from unittest.mock import AsyncMock, Mock

import pytest

from tenbridge.config import Settings
from tenbridge.encoder.hashed import create_hashed_encoder
from tenbridge.errors import CorruptionError
from tenbridge.limits import TRANSFER_CHUNK_BYTES
from tenbridge.node.state import models as models_module
from tenbridge.node.state.models import MAX_LOAD_DELAY_S, NodeModels
from tenbridge.node.state.versions import VersionSlots
from tenbridge.protocol.method import Identity
from tenbridge.protocol.versions import ModelChunk, ReadModelRequest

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
