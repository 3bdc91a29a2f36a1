"""Scans of selected rows against a NumPy reference."""

import random
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from tenbridge.errors import LimitExceededError
from tenbridge.index.hits import select_hits
from tenbridge.index.jobs import run_index_job
from tenbridge.index.version_index import VersionIndex
from tenbridge.protocol.api import SearchRequest
from tenbridge.protocol.documents import Document
from tenbridge.protocol.search import QueryBatch, SearchOptions
from tenbridge.storage.cases import get_written_case_id
from tenbridge.terms import matching, scan
from tenbridge.terms.conditions import (
    encode_proven_case_ranges,
    exclude_cases,
    select_phrase_rows,
    select_proven_rows,
)
from tenbridge.terms.filters import create_selection
from tenbridge.terms.text import contains_phrases, hash_term, list_word_sequences
from tests.index.support import create_vectors
from tests.search.support import run_steps
from tests.terms.support import TermShard
from tests.training.test_vocabulary import create_random_words

ROW_COUNT = 100_000
VECTORS = create_vectors(ROW_COUNT, 32, seed=1).astype(np.float16)
QUERIES = create_vectors(40, 32, seed=2)
SCORES = QUERIES @ VECTORS.astype(np.float32).T
ROWS = np.arange(ROW_COUNT)


@pytest.fixture(scope="module")
def search(tmp_path_factory):
    directory = tmp_path_factory.mktemp("scan")
    shard, index = TermShard(directory), VersionIndex(directory / "index", 32, [0], 0.95)
    for start in range(0, ROW_COUNT, 10_000):
        shard.put_documents(
            [
                Document(
                    str(row),
                    "b a O'Neil" if row % 100 else "a b O'Neil",
                    msgspec.json.encode({"n": row, "case_id": row % 20}),
                )
                for row in range(start, start + 10_000)
            ]
        )
        shard.run_jobs()
    index.write_vectors(0, ROWS, VECTORS)
    snapshots = {0: shard.rows}
    while job := index.plan_job(snapshots):
        run_index_job(job, create_vectors(300, 32, seed=3))
        index.install_job(job)

    def search(exact=False, **options):
        selection = create_selection(SearchRequest("query", **options))
        views, readers = {0: shard.terms.get_view()}, {0: shard.open_reader()}
        term_scan = scan.ShardScan(
            index, index.prepare_scan(snapshots, exact), exact, selection, snapshots, views, readers, None
        )
        batch = QueryBatch(1, "", QUERIES.tobytes(), (10,) * len(QUERIES), SearchOptions(exact, selection))
        return [
            [int(hit[1]) for hit in hits]
            for hits in select_hits([run_steps(term_scan.find_hits(batch)).block], batch.limits)
        ]

    return search


def measure_recall(results, eligible_rows):
    expected = [eligible_rows[np.argsort(-scores[eligible_rows])[:10]] for scores in SCORES]
    assert all(np.isin(rows, eligible_rows).all() and len(rows) == 10 for rows in results)
    return np.mean([np.isin(rows, best).mean() for rows, best in zip(results, expected, strict=True)])


@pytest.mark.parametrize("selected_count", [10, 1_000, 10_000, 50_000, 90_000])
def test_filtered_recall(search, selected_count):
    assert measure_recall(search(filter={"n": {"lt": selected_count}}), ROWS[:selected_count]) >= 0.95


def test_a_rare_phrase_of_common_words_is_found(search):
    assert measure_recall(search(exact=True, terms=["a b"]), ROWS[::100]) == 1


def test_grouping_returns_the_best_rows_of_the_best_cases(search):
    for rows, scores in zip(search(exact=True, group_by="case_id"), SCORES, strict=True):
        best_scores = np.sort(scores.reshape(-1, 20).max(axis=0))[::-1][:10]
        assert scores[rows] == pytest.approx(best_scores, abs=1e-5)


def test_a_phrase_that_needs_too_many_reads_fails_instead_of_omitting_hits(search, monkeypatch):
    """The word sequences cannot exclude a row in which a word of the phrase is a key of two words."""
    monkeypatch.setattr(scan, "MAX_READ_COUNT", 100)
    with pytest.raises(LimitExceededError):
        search(terms=["b oneil"])


def test_a_frequent_phrase_reads_no_word_sequences(search, monkeypatch):
    monkeypatch.delattr(matching, "select_phrase_rows")
    assert measure_recall(search(terms=["b a"]), ROWS[ROWS % 100 > 0]) >= 0.95
    assert not matching.is_narrowing_due({0: SimpleNamespace(live_count=10**6)}, 200, 5, 10)


def test_rare_and_absent_phrases_of_common_words_need_few_reads(search, monkeypatch):
    monkeypatch.setattr(scan, "MAX_READ_COUNT", 150)
    assert measure_recall(search(terms=["a b"]), ROWS[::100]) >= 0.95
    assert not any(search(terms=["neil a"]))


@pytest.mark.parametrize("reads_per_case", [1, 2, 16])
def test_exclusion_of_large_cases_keeps_their_best_rows(search, monkeypatch, reads_per_case):
    monkeypatch.setattr(scan, "MAX_READS_PER_CASE", reads_per_case)
    monkeypatch.setattr(scan, "MAX_READ_COUNT", 5 * reads_per_case)
    results = search(group_by="case_id", filter={"case_id": {"lt": 5}})
    for rows, scores in zip(results, SCORES, strict=True):
        best_scores = np.sort(scores.reshape(-1, 20).max(axis=0)[:5])[::-1]
        assert scores[rows] == pytest.approx(best_scores, abs=1e-5)


@pytest.mark.parametrize("case_id", ["2024-01-31", 2**53 + 1])
def test_case_with_an_ambiguous_key_is_excluded(tmp_path, case_id):
    shard = TermShard(tmp_path)
    shard.put_text("", {"case_id": case_id})
    assert not exclude_cases(
        shard.terms.get_view(), shard.rows, encode_proven_case_ranges([str(case_id)])
    ).live_count


def test_record_whose_chunks_an_earlier_restore_has_scattered_is_excluded(tmp_path):
    shard = TermShard(tmp_path)
    chunks = [Document(each, "", chunk_count=2) for each in ("long", "other", "long#chunk=2")]
    shard.put_documents(chunks)
    assert scan._exclude_record({0: shard.rows}, (0, 0), chunks[0])[0].find_live_rows().tolist() == [1]


def test_exclusion_of_a_case_keeps_the_rows_of_all_other_cases(tmp_path):
    values = ["a", "A", " a", ["a"], [["a"]], {"case_id": "a"}, 81, 81.0, "81", "081", [81], True, 1, "-0", 0]
    ambiguous_values = ["2024-01-31", "2024-01-31T00:00Z", "2024-01-31T10:00Z", 1e23, 10**23]
    shard, case_ids = TermShard(tmp_path), []
    for row, value in enumerate(values + ambiguous_values):
        metadata = {"tags": ["a"], "case_id": value, "notes": [81]}
        shard.put_text("", metadata, str(row))
        case_ids.append(get_written_case_id(Document("", "", msgspec.json.encode(metadata))))
    for case_id in filter(None, case_ids):
        rows = exclude_cases(shard.terms.get_view(), shard.rows, encode_proven_case_ranges([case_id]))
        remaining_ids = [case_ids[row] for row in rows.find_live_rows()]
        assert len(remaining_ids) == rows.live_count
        assert rows.live_count - remaining_ids.count(case_id) == len(case_ids) - case_ids.count(case_id)
        assert case_id not in remaining_ids


def test_excluded_phrase_of_a_template_needs_few_reads(search, monkeypatch):
    monkeypatch.setattr(scan, "MAX_READ_COUNT", 100)
    assert measure_recall(search(exclude_terms=["b a"]), ROWS[::100]) >= 0.95


def test_rows_that_are_excluded_without_a_read_hold_the_phrase(tmp_path):
    """Long rows have colliding fingerprints, and other spellings have the keys of absent words."""
    generator, shard = random.Random(1), TermShard(tmp_path)
    fillers = create_random_words(3_000, seed=1)
    spellings = ["oneil", "O'Neil", "paid", "paying", "250", "1,250", "250,000", "us", "U.S.", "pa\u200bid"]
    texts = []
    for row in range(1_500):
        words = generator.sample(fillers, 2_000 if row % 2 else 30)
        for _ in range(len(words) // 10):
            words.insert(generator.randrange(len(words)), generator.choice(spellings))
        texts.append(" ".join([*words, "paid oneil" * (row % 3 == 0)]))
        shard.put_text(texts[-1], document_id=str(row))
    shard.run_jobs()
    proven_count = 0
    for phrase in ["paid oneil", "oneil paid", "paid 250", "250 paid", "us paid", "paid paid", "paid us 250"]:
        for words in list_word_sequences(term := hash_term(phrase)):
            rows = select_proven_rows(shard.terms.get_view(), shard.rows, words)
            proven_rows = rows.find_live_rows() if rows else []
            assert all(contains_phrases(texts[row], [term]) for row in proven_rows), phrase
            proven_count += len(proven_rows)
    assert proven_count > 100


def test_colliding_word_proves_no_phrase(tmp_path):
    shard, fillers = TermShard(tmp_path), create_random_words(3_000, seed=1)
    text = "positive " + " ".join(f"false {each}" for each in fillers)
    shard.put_documents([Document(str(row), text) for row in range(100)])
    view, term = shard.terms.get_view(), hash_term("false positive")
    assert select_phrase_rows(view, shard.rows, term).live_count > 5
    assert select_proven_rows(view, shard.rows, *list_word_sequences(term)) is None


@pytest.mark.xfail(reason="word sequences hold only plain words", raises=LimitExceededError, strict=True)
def test_absent_phrase_with_a_punctuated_name_needs_few_reads(search, monkeypatch):
    monkeypatch.setattr(scan, "MAX_READ_COUNT", 150)
    assert not any(search(terms=["oneil a"]))


@pytest.mark.xfail(reason="word sequences hold only plain words", raises=LimitExceededError, strict=True)
def test_excluded_phrase_with_a_punctuated_name_needs_few_reads(search, monkeypatch):
    monkeypatch.setattr(scan, "MAX_READ_COUNT", 150)
    assert measure_recall(search(exclude_terms=["a oneil"]), ROWS[::100]) >= 0.95
