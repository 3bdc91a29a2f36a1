"""Vectors that another process writes count only once the index has their checksums."""

import numpy as np
import pytest

from tenbridge.errors import InvalidRequestError
from tenbridge.index.column import get_vector_path, write_uncommitted_vectors
from tenbridge.index.version_index import VersionIndex
from tests.index.support import create_snapshot, create_vectors

ROW_COUNT, DIMENSION = 300, 16


@pytest.mark.parametrize(("start", "stop"), [(0, ROW_COUNT), (13, 101), (8, 16), (299, 300)])
def test_commit_adds_exactly_the_written_rows_that_are_live_and_missing(tmp_path, start, stop):
    generator, rows = np.random.default_rng(stop), np.arange(ROW_COUNT)
    is_live, is_present, is_written = generator.random((3, ROW_COUNT)) < [[0.8], [0.2], [0.7]]
    is_written[start] = True
    is_written &= (rows >= start) & (rows < stop)
    snapshot = create_snapshot(list(map(str, rows)), is_live)
    vectors = create_vectors(ROW_COUNT, DIMENSION, 0).astype(np.float16)
    index = VersionIndex(tmp_path, DIMENSION, [0], 0.95)
    index.write_vectors(0, rows[is_present], vectors[is_present])

    checksums = np.zeros(ROW_COUNT, np.uint32)
    path = get_vector_path(tmp_path, 0)
    checksums[is_written] = write_uncommitted_vectors(path, rows[is_written], vectors[is_written])
    assert (index.read_vectors(0, rows)[0] == rows[is_present]).all()

    is_new = is_written & is_live & ~is_present
    assert index.commit_vectors(0, snapshot, start, checksums[start:stop]) == is_new.sum()
    for each in (index, VersionIndex(tmp_path, DIMENSION, [0], 0.95)):
        stored_rows, stored_vectors = each.read_vectors(0, rows)
        assert stored_rows.tolist() == rows[is_present | is_new].tolist()
        assert (stored_vectors == vectors[stored_rows]).all()
        assert each.count_missing_rows(0, snapshot) == (is_live & ~is_present & ~is_new).sum()


def test_infinite_component_is_refused(tmp_path):
    VersionIndex(tmp_path, DIMENSION, [0], 0.95)
    vectors = np.full((1, DIMENSION), np.inf, np.float16)
    with pytest.raises(InvalidRequestError, match="not finite"):
        write_uncommitted_vectors(get_vector_path(tmp_path, 0), np.arange(1), vectors)
