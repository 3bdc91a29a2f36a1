"""A node that lacks vectors of the active version waits neither for its worker nor for a retired index."""

import asyncio
import os
import shutil
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import numpy as np
import pytest

from tenbridge.config import Settings
from tenbridge.encoder.hashed import create_hashed_encoder
from tenbridge.errors import UnavailableError
from tenbridge.limits import RESERVED_DISK_BYTES
from tenbridge.node.builds import embedding
from tenbridge.node.state.versions import VersionSlots
from tenbridge.protocol.documents import Document
from tests.terms.support import TermShard

ACTIVE, RETIRED = "a" * 64, "b" * 64
MIB = 1024 * 1024


@pytest.fixture
def node(tmp_path):
    record = Mock(models=[Mock(sha256=ACTIVE)])
    shards = Mock(record=record, replicas={}, indexes={ACTIVE: Mock()}, is_active=ACTIVE.__eq__)
    slots, models = VersionSlots(shards, Mock(), Mock(), tmp_path, Settings()), AsyncMock()
    worker, budget = MagicMock(run=AsyncMock(side_effect=UnavailableError("starting"))), Mock()
    budget.create_pacer.return_value = AsyncMock()
    embedder = embedding.RowEmbedder(MagicMock(), shards, models, worker, slots, Settings(), budget)
    (retired_directory := slots.directory / RETIRED).mkdir()
    (retired_directory / "shard-0.vectors").write_bytes(os.urandom(2 * MIB))
    return SimpleNamespace(**locals())


def test_rows_of_the_active_version_are_embedded_without_the_worker(node, tmp_path):
    encoder = node.slots.encoders[ACTIVE] = create_hashed_encoder(1_024, seed=1)
    shard, texts = TermShard(tmp_path / "shard"), ["cash deposit", "wire transfer"]
    shard.put_documents([Document(text, text) for text in texts])
    shard.shard = 0
    asyncio.run(node.embedder.embed_rows(shard, ACTIVE, np.arange(2), lambda: False))
    _, rows, vectors = node.shards.get_index().write_vectors.call_args.args
    assert rows.tolist() == [0, 1]
    np.testing.assert_array_equal(vectors, encoder.encode_documents(texts).astype(np.float16))


def test_concurrent_blocks_read_an_unloaded_model_once(node, monkeypatch):
    monkeypatch.setattr(embedding, "_read_configuration", read_configuration := Mock(return_value={}))

    async def embed_blocks():
        await asyncio.gather(*(node.embedder.embed_rows(Mock(), ACTIVE, [], bool) for _ in range(5)))

    asyncio.run(embed_blocks())
    read_configuration.assert_called_once()


@pytest.mark.parametrize(
    ("excess_mib", "is_built", "keeps_retired_index"), [(0, True, True), (1, True, False), (3, False, True)]
)
def test_retired_index_is_removed_only_if_the_active_one_then_fits(
    node, monkeypatch, excess_mib, is_built, keeps_retired_index
):
    def measure_disk(_):
        return Mock(free=RESERVED_DISK_BYTES + (0 if node.retired_directory.exists() else 2 * MIB))

    monkeypatch.setattr(shutil, "disk_usage", measure_disk)
    step = node.embedder.free_disk_space(ACTIVE, RESERVED_DISK_BYTES // 2 + excess_mib * MIB)
    if is_built:
        asyncio.run(step)
    else:
        with pytest.raises(UnavailableError, match="bytes of disk"):
            asyncio.run(step)
    assert node.retired_directory.exists() == keeps_retired_index


@pytest.mark.parametrize("job_step", ["touch", "unlink"])
def test_retired_index_is_removed_beside_a_job_that_changes_its_files(node, monkeypatch, job_step):
    temporary_path, unlink = node.retired_directory / "build-1.tmp", os.unlink
    if job_step == "unlink":
        temporary_path.touch()

    def run_job_step(*arguments, **options):
        monkeypatch.setattr(os, "unlink", unlink)
        getattr(temporary_path, job_step)()
        unlink(*arguments, **options)

    monkeypatch.setattr(os, "unlink", run_job_step)
    asyncio.run(node.slots.remove_retired_index())
    assert not node.retired_directory.exists()
