import pytest

from tests.index.support import IndexedShards, create_vectors


@pytest.fixture
def indexed_shards(tmp_path):
    """Shards 0 and 1 with 40 vectors of dimension 16."""
    shards = IndexedShards(tmp_path / "index", 16, shards=(0, 1))
    shards.add_vectors(create_vectors(40, 16, seed=1))
    return shards
