"""The chain of segments stays complete through builds, merges, restarts and damage."""

import random
import struct
from array import array

import msgspec
import numpy as np
import pytest

from tenbridge._native import terms as native
from tenbridge.encoder.folding import get_folding_table
from tenbridge.protocol.documents import Document
from tenbridge.terms import segment, shard_terms
from tenbridge.terms.conditions import encode_field_ranges, encode_word_ranges, select_rows
from tenbridge.terms.text import hash_term
from tests.terms.support import TermShard

WORDS = ["alpha", "beta", "gamma", "delta", "epsilon", "zeta"]


@pytest.fixture(autouse=True)
def small_limits(monkeypatch):
    limits = {"MIN_FILE_ROWS": 40, "MIN_JOB_BYTES": 200, "ROWS_PER_STORED_PART": 16, "MAX_HELD_BYTES": 2000}
    for name, value in (limits | {"MAX_BUILD_MERGE_BYTES": 2000, "MAX_MERGE_BYTES": 6000}).items():
        monkeypatch.setattr(shard_terms, name, value)
    monkeypatch.setattr(segment, "MAX_BUILD_BYTES", 1500)


@pytest.mark.parametrize("seed", range(6))
def test_random_operations_agree_with_a_reference(shard, seed):
    generator = random.Random(seed)
    expected = {}
    for _ in range(250):
        action = generator.choice(
            ["put"] * 4 + ["snapshot", "delete", "build", "build", "purge", "reopen", "damage"]
        )
        ids = [str(generator.randrange(500)) for _ in range(generator.randint(1, 30))]
        if action in ("put", "snapshot"):
            is_private = generator.random() < 0.03
            documents = [
                Document(each, " ".join(generator.choices(WORDS, k=3)), private=is_private) for each in ids
            ]
            shard.put_documents(documents, notify=action == "put")
            expected |= {document.id: document for document in documents}
        elif action == "delete":
            shard.delete_documents(ids)
            expected = {key: document for key, document in expected.items() if key not in ids}
        elif action in ("build", "purge"):
            shard.run_jobs(purge=action == "purge")
        else:
            if action == "damage" and (paths := sorted(shard.directory.iterdir())):
                path = generator.choice(paths)
                content = path.read_bytes()
                path.unlink()
                path.write_bytes(content[: generator.randrange(len(content))])
            shard.reopen_terms()
        word = generator.choice(WORDS)
        assert shard.find_word(word) == {key for key, each in expected.items() if word in each.text.split()}
        shared_rows = shard.store.shared_rows
        shared_ids = {key for key, document in expected.items() if not document.private}
        assert {shared_rows.get_id(row).decode() for row in shared_rows.find_live_rows()} == shared_ids
        assert shared_rows.live_count == len(shared_ids)
        assert (shared_rows is shard.rows) == (len(shared_ids) == len(expected))


@pytest.mark.parametrize("seed", range(4))
def test_a_build_and_a_merge_may_overlap_with_each_other_and_with_writes(shard, seed):
    generator, expected, running_jobs, overlap_count = random.Random(seed), {}, {}, 0
    for _ in range(600):
        action, rows_per_s = generator.choice(["put", "put", "build", "merge"]), generator.choice([0, 10**6])
        if action == "put":
            ids = [str(generator.randrange(300)) for _ in range(generator.choice([1, 1, 20]))]
            expected |= (texts := {each: generator.choice(WORDS) for each in ids})
            shard.put_documents([Document(*item) for item in texts.items()])
        elif job := running_jobs.pop(action, None):
            result = job()
            shard.terms.remove_files(shard.terms.install_segment(result), result)
        else:
            running_job, terms = next(iter(running_jobs.values()), None), shard.terms
            if action == "build":
                job = terms.plan_build(rows_per_s, running_job)
            else:
                job = terms.plan_merge(rows_per_s, running_job) or terms.plan_compaction(running_job)
            if job:
                running_jobs[action], overlap_count = job, overlap_count + len(running_jobs)
        parts, word = shard.terms.get_view().parts, generator.choice(WORDS)
        assert [part.start for part in parts] == [0, *(part.stop for part in parts)][:-1]
        assert set(shard.directory.iterdir()) == {getattr(part, "path", None) for part in parts} - {None}
        assert shard.find_word(word) == {key for key, text in expected.items() if text == word}
    assert overlap_count > 5


def test_single_puts_share_a_pending_part(shard):
    for index in range(10):
        shard.put_text("alpha", document_id=str(index))
        assert len(shard.find_word("alpha")) == index + 1
    assert len(shard.terms.get_view().parts) == 1


def test_a_purge_removes_the_keys_of_dead_rows_from_files_and_memory(shard):
    shard.put_documents([Document(str(index), f"account {10**9 + index}") for index in range(50)])
    shard.run_jobs()
    shard.put_text("account 1000000099", document_id="pending")
    keys = [struct.pack("=Q", *hash_term(number)) for number in ("1000000007", "1000000099")]

    def find_stored_keys():
        contents = [path.read_bytes() for path in shard.directory.iterdir()]
        contents += map(bytes, shard.terms.get_view().get_segments())
        return [key for key in keys if any(key in content for content in contents)]

    shard.delete_documents(["7", "pending"])
    assert find_stored_keys() == keys
    shard.run_jobs(purge=True)
    assert (find_stored_keys(), shard.find_word("1000000008")) == ([], {"8"})


def test_a_view_keeps_the_rows_of_its_moment(shard):
    shard.put_documents([Document(str(index), "alpha") for index in range(50)])
    shard.run_jobs()
    view, rows = shard.terms.get_view(), shard.rows
    shard.put_documents([Document(str(index), "alpha") for index in range(50)])
    shard.run_jobs(purge=True)
    assert select_rows(view, rows, encode_word_ranges(hash_term("alpha"))).live_count == 50


def test_segments_ahead_of_the_store_are_kept_for_the_replay(shard, tmp_path):
    batches = [[Document(f"{batch}/{index}", "alpha") for index in range(30)] for batch in range(3)]
    for batch in batches[:2]:
        shard.put_documents(batch)
    shard.run_jobs()
    restarted = TermShard(tmp_path / "restarted")
    restarted.directory = shard.directory
    restarted.reopen_terms()
    for count, batch in enumerate(batches, 1):
        restarted.put_documents(batch)
        assert len(restarted.find_word("alpha")) == 30 * count
    assert restarted.terms.get_view().pending_row_count == 30


def test_a_replica_with_many_pending_rows_is_not_searchable(shard, monkeypatch):
    monkeypatch.setattr(shard_terms, "MAX_PENDING_ROWS", 20)
    shard.put_documents([Document(str(index), "alpha") for index in range(50)], notify=False)
    assert not shard.terms.get_view().is_searchable and not shard.terms.is_falling_behind()
    shard.run_jobs()
    shard.put_documents([Document(str(index), "alpha") for index in range(15)])
    assert shard.terms.get_view().is_searchable and shard.terms.is_falling_behind()


@pytest.mark.parametrize(("word_format", "expected_to_wait"), [("{}", True), ("word,", False)])
def test_writes_wait_for_a_backlog_of_costly_rows(shard, monkeypatch, word_format, expected_to_wait):
    monkeypatch.setattr(shard_terms, "MAX_BACKLOG_BYTES", 200_000)
    texts = [" ".join(map(word_format.format, range(100 * row, 100 * row + 100))) for row in range(200)]
    documents = [Document(str(row), text) for row, text in enumerate(texts)]
    shard.put_documents(documents)
    shard.run_jobs()
    shard.put_documents(documents)
    assert shard.terms.is_falling_behind() == expected_to_wait
    shard.run_jobs()
    assert not shard.terms.is_falling_behind()


def test_damaged_input_never_selects_a_row_outside_the_mask(shard):
    generator = random.Random(3)
    shard.put_documents([Document(str(index), f"alpha {index}", b'{"n":%d}' % index) for index in range(300)])
    content = bytes(shard.terms.get_view().get_segments()[0])
    mask, phrase = np.full(20, 255, np.uint8), array("Q", hash_term("alpha 7")).tobytes()
    ranges = encode_word_ranges([*hash_term("alpha"), *hash_term("7")]) + encode_field_ranges("n")
    for _ in range(2000):
        damaged = bytearray(content[: generator.choice([len(content), generator.randrange(len(content))])])
        for _ in range(20 if damaged else 0):
            damaged[generator.randrange(len(damaged))] = generator.randrange(256)
        metadata = bytes(generator.choices(b'{}[]":,\\-1e2024T', k=generator.randrange(30)))
        native.encode_value_ranges(metadata, get_folding_table())
        try:
            segments = (memoryview(bytes(damaged)),)
            results = [
                native.select_rows(segments, ranges, mask, 150),
                native.select_phrase_rows(segments, phrase, mask, 150),
            ]
        except ValueError:
            continue
        for bitmap, count in filter(None, results):
            assert int.from_bytes(bitmap, "little") >> 150 == 0 and count <= 150
        native.merge_segments(segments, np.full(38, 255, np.uint8), 300, len)


@pytest.mark.parametrize("length", [0, 20, 200, 2_000, 70_000])
def test_records_of_every_length_class_are_read(shard, length):
    padding = "x " * (length // 2)
    metadata = msgspec.json.encode({"note": padding})
    shard.put_documents(
        [Document("a" * 300, padding + "ALPHA", metadata), Document("b", padding + "Stra\u00dfe", metadata)]
    )
    assert shard.find_word("alpha") == {"a" * 300}
    assert shard.find_word("strasse") == {"b"}


def test_truncated_record_is_refused():
    record = msgspec.msgpack.encode(Document("case-1", "alpha " * 50, b'{"year":2024}'))
    for size in range(record.index(b"}") + 1):
        with pytest.raises(ValueError, match="not an encoded document"):
            native.build_segment(0, 1, (0,), (record[:size],), get_folding_table(), False)


def test_index_of_a_few_large_documents_survives_a_restart(shard):
    text = " ".join(str(10_000 + index) for index in range(40_000))
    shard.put_text(text)
    shard.run_jobs()
    shard.reopen_terms()
    assert shard.terms.get_view().pending_row_count == 0
    assert shard.find_word("49999") == {"only"}
