import zlib

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tenbridge._native import scan
from tenbridge.errors import CorruptionError
from tenbridge.index.column import VectorColumn
from tenbridge.index.hits import list_hit_rows
from tenbridge.index.segment import create_segment, get_segment_path, open_segment
from tests.index.support import IndexedShards, create_vectors

DIMENSION = 16
# Most mutations should hit the header, the codebook and the offsets, which come first.
offsets = st.integers(0, 250) | st.integers(0, 2000) | st.integers(0, 30_000)
mutations = st.lists(st.tuples(offsets, st.binary(min_size=1, max_size=4)), max_size=3)


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    node = IndexedShards(tmp_path_factory.mktemp("index"), DIMENSION)
    node.add_vectors(create_vectors(600, DIMENSION, 1))
    node.delete_share(0.1)
    assert node.run_jobs()
    return node


@pytest.fixture(scope="module")
def shard_views(node):
    columns = {shard: VectorColumn(node.directory, shard, DIMENSION) for shard in node.shards}
    yield tuple(columns[shard].get_view(snapshot) for shard, snapshot in node.get_snapshots().items())
    for column in columns.values():
        column.close()


@settings(deadline=None, max_examples=1000)
@given(changes=mutations, length=st.none() | offsets)
def test_damaged_file_fails_its_checksum_and_is_safe_with_a_matching_one(node, shard_views, changes, length):
    original = get_segment_path(node.directory, 0).read_bytes()
    content = bytearray(original)
    for offset, replacement in changes:
        content[offset : offset + len(replacement)] = replacement
    path = node.directory / "damaged"
    path.unlink(missing_ok=True)
    path.write_bytes(content[:length])
    if content[:length] != original:
        with pytest.raises(CorruptionError):
            open_segment(path)
    path.write_bytes(zlib.crc32(content[4:length]).to_bytes(4, "little") + content[4:length])
    try:
        segment = open_segment(path)
    except CorruptionError:
        return
    if segment.header.dimension == DIMENSION:
        queries = create_vectors(2, DIMENSION, 2)
        block, _, _ = scan.search(shard_views, (segment.view,), queries, DIMENSION, (10, 1000))
        assert all(node.is_live[shard][row] for shard, row in list_hit_rows(block))


@pytest.mark.parametrize("component", [np.nan, np.inf, 1e30])
def test_unbounded_mean_is_refused(node, component):
    segment = open_segment(get_segment_path(node.directory, 0))
    arrays = segment.arrays._replace(mean=np.full(DIMENSION, component, np.float32))
    with pytest.raises(ValueError, match="mean has a component"):
        create_segment(segment.header, arrays)


def test_index_needs_at_most_352_bytes_per_document(tmp_path):
    node = IndexedShards(tmp_path, 128, shards=range(8))
    node.add_vectors(create_vectors(8 * 2048, 128, 1))
    node.run_jobs()
    assert np.sum([path.stat().st_size for path in tmp_path.iterdir()]) / (8 * 2048) <= 352
