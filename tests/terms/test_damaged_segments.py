"""A term segment whose file changes while it is mapped gives the right result or an error."""

import errno
import os
import random
from array import array
from contextlib import suppress

import numpy as np
import pytest

from tenbridge._native import terms as native
from tenbridge.encoder.lexical import LexicalModel
from tenbridge.errors import UnavailableError
from tenbridge.index.hybrid import LexicalSearch
from tenbridge.index.version_index import VersionIndex
from tenbridge.protocol.documents import Document
from tenbridge.terms import segment
from tenbridge.terms.conditions import encode_bound_range, encode_word_ranges
from tenbridge.terms.names import encode_names
from tenbridge.terms.text import hash_term
from tests.index.support import create_vectors, overwrite_bytes
from tests.terms.support import TermShard

ROW_COUNT, BLOCK_BYTES = 1_100, 256
WORDS = [f"w{first}{second}o" for first in "bcdfghk" for second in "bcdfghk"]


@pytest.fixture
def shard(tmp_path):
    shard, generator = TermShard(tmp_path), random.Random(1)
    weights = [1 / (rank + 1) for rank in range(len(WORDS))]
    texts = [" ".join(generator.choices(WORDS, weights, k=8)) for _ in range(ROW_COUNT)]
    # The accounts fill the dictionary and the key table. An inflected word and a stop word have exceptions.
    endings = [f"{generator.choice(['rate', 'rates', 'the'])} {10**9 + index}" for index in range(ROW_COUNT)]
    shard.put_documents(
        [
            Document(str(index), f"{text} {ending}", b'{"n":%d}' % index)
            for index, (text, ending) in enumerate(zip(texts, endings, strict=True))
        ]
    )
    shard.run_jobs()
    return shard


@pytest.mark.parametrize("create_damage", [bytes, lambda size: b"\xff" * size, random.Random(1).randbytes])
def test_no_damaged_block_changes_a_result(shard, tmp_path, create_damage):
    index, vectors = VersionIndex(tmp_path / "index", 8, [0], 0.95), create_vectors(ROW_COUNT, 8, 1)
    index.append_vectors(0, 0, vectors.astype(np.float16))
    scan, view = index.prepare_scan({0: shard.rows}, True), shard.terms.get_view()
    last_rows = np.packbits(np.arange(ROW_COUNT) > ROW_COUNT - 20, bitorder="little")
    reads = []
    words = [*WORDS, "rate", "rates", "the", *(str(10**9 + index) for index in range(0, ROW_COUNT, 100))]
    for low in range(0, ROW_COUNT, 100):
        ranges = encode_bound_range("n", [("gte", low), ("lt", low + 120)])
        reads.append((native.select_rows, view.get_segments(), ranges, shard.rows.liveness, ROW_COUNT))
    for word, other_word in zip(words, reversed(words), strict=True):
        ranges, terms = (
            encode_word_ranges(hash_term(word)),
            LexicalModel(8).parse_query(f"{word} {other_word}"),
        )
        lexical = LexicalSearch((view.get_scored_postings(),), (terms.content,), (10,))
        phrase = array("Q", hash_term(f"{word} {WORDS[0]}")).tobytes()
        reads += [
            (native.select_phrase_rows, view.get_segments(), phrase, shard.rows.liveness, ROW_COUNT),
            (native.select_rows, view.get_segments(), ranges, shard.rows.liveness, ROW_COUNT),
            (native.probe_segments, view.get_segments(), ranges, None),
            (native.probe_ranges, view.get_segments(), ranges, last_rows, ROW_COUNT),
            (scan.search, vectors[0].data, (10,), lexical),
        ]
    for names in (["rates the"], [f"{WORDS[-1]} the", f"rate {10**9}"], ["ab the"]):
        table = encode_names(names)
        reads.append((native.select_name_rows, view.get_segments(), table, shard.rows.liveness, ROW_COUNT))
    expected_results = [function(*arguments) for function, *arguments in reads]
    (path,) = shard.directory.iterdir()
    content = path.read_bytes()
    for offset in range(0, len(content), BLOCK_BYTES):
        block = content[offset : offset + BLOCK_BYTES]
        overwrite_bytes(path, offset, create_damage(len(block)))
        for (function, *arguments), expected in zip(reads, expected_results, strict=True):
            with suppress(UnavailableError):
                assert function(*arguments) == expected
        overwrite_bytes(path, offset, block)
    assert [function(*arguments) for function, *arguments in reads] == expected_results


@pytest.mark.parametrize("is_reopened", [False, True])
@pytest.mark.parametrize("word", [WORDS[0], WORDS[-1]], ids=["frequent", "rare"])
def test_segment_is_built_again_after_a_read_finds_damage(shard, is_reopened, word):
    if is_reopened:
        shard.reopen_terms()
    (path,), expected_ids = shard.directory.iterdir(), shard.find_word(word)
    content = path.read_bytes()
    overwrite_bytes(path, BLOCK_BYTES, bytes(len(content) - BLOCK_BYTES))
    with pytest.raises(UnavailableError, match="term segment"):
        shard.find_word(word)
    shard.run_jobs()
    assert (shard.find_word(word), path.read_bytes()) == (expected_ids, content)


def test_merge_does_not_copy_damage_into_a_valid_file(shard):
    shard.delete_documents(["0"])
    (path,), expected_ids = shard.directory.iterdir(), list(map(shard.find_word, WORDS))
    overwrite_bytes(path, 8 * BLOCK_BYTES, bytes(BLOCK_BYTES))
    with pytest.raises(UnavailableError, match="term segment"):
        shard.run_jobs(purge=True)
    shard.run_jobs(purge=True)
    assert list(map(shard.find_word, WORDS)) == expected_ids


def test_truncation_does_not_clear_the_resident_bitmaps(shard):
    """A failed read replaces a whole region of the mapping by zeros, and no read of a bitmap is verified."""
    (path,), (content,) = shard.directory.iterdir(), shard.terms.get_view().get_segments()
    resident_offset = int.from_bytes(content[-8:], "little")
    expected_content = bytes(content[resident_offset:])
    os.truncate(path, 0)
    with pytest.raises(UnavailableError, match="term segment"):
        shard.find_word(WORDS[-1])
    assert bytes(content[resident_offset:]) == expected_content


def test_merge_of_several_chunks_survives_a_failed_write(tmp_path, monkeypatch):
    shard, write_incrementally = TermShard(tmp_path), segment.write_incrementally
    texts = [" ".join(f"x{row}y{index}," for index in range(2_000)) for row in range(150)]
    shard.put_documents([Document(str(row), text) for row, text in enumerate(texts)])
    shard.run_jobs()
    shard.delete_documents(["0"])
    paths = list(shard.directory.iterdir())

    def fail_second_write(file, content):
        if file.tell():
            raise OSError(errno.ENOSPC, "the disk is full")
        write_incrementally(file, content)

    with monkeypatch.context() as patch, pytest.raises(OSError, match="disk is full"):
        patch.setattr(segment, "write_incrementally", fail_second_write)
        shard.run_jobs(purge=True)
    assert list(shard.directory.iterdir()) == paths
    shard.run_jobs(purge=True)
    assert max(path.stat().st_size for path in paths) > 4 * 1024**2
    for _ in range(2):
        assert [shard.find_word(f"x{row}y1999") for row in range(150)] == [
            set(),
            *({str(row)} for row in range(1, 150)),
        ]
        shard.reopen_terms()
    assert not shard.terms.get_view().pending_parts
