"""The interpolated search of large segments, against the position that the test gave each key."""

import struct

import numpy as np
import pytest

from tenbridge._native import terms as native

WORD_COUNT = 70_000
MAX_HASH = 2**64 - 1


def create_segment(hashes, metadata_key_count):
    """Key i has `1 + i % 5` bytes of postings."""
    keys = np.zeros((len(hashes) + metadata_key_count, 2), np.uint64)
    keys[: len(hashes), 1] = hashes
    keys[len(hashes) :, 0] = 1
    keys[len(hashes) :, 1] = np.arange(metadata_key_count)
    offsets = np.concatenate([[0], np.cumsum(1 + np.arange(len(keys)) % 5)]).astype(np.uint32)
    header, body = struct.Struct("=IIIIQ"), keys.tobytes() + offsets.tobytes() + bytes(int(offsets[-1]))
    return memoryview(header.pack(0, 2_000_000, 0, len(keys), header.size + len(body)) + body)


@pytest.mark.parametrize("metadata_key_count", [0, 100_000])
@pytest.mark.parametrize(("low", "high"), [(0, MAX_HASH), (0, 10**6), (MAX_HASH - 10**6, MAX_HASH), (0, 0)])
def test_words_are_found_whatever_the_distribution_of_their_hashes(low, high, metadata_key_count):
    generator = np.random.default_rng(1)
    hashes = np.unique(generator.integers(low, high, WORD_COUNT if high else 0, np.uint64, endpoint=True))
    segments = (create_segment(hashes, metadata_key_count),)
    expected_sizes = {value: 1 + index % 5 for index, value in enumerate(hashes.tolist())}
    samples = [0, MAX_HASH - 1, *hashes[::37].tolist(), *hashes[-1:].tolist()]
    for value in {min(sample + offset, MAX_HASH) for sample in samples for offset in (0, 1)}:
        ranges = struct.pack("=QQQ", 0, value, value)
        assert native.count_posting_bytes(segments, ranges) == expected_sizes.get(value, 0)
