"""Recall and score checks against a direct exact search."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.accuracy import AccuracyChecker, compute_ndcg
from benchmarks.api import get_weights_path
from benchmarks.corpus import Query, QueryGenerator, QueryKind, format_document_id, get_corpus
from benchmarks.ground_truth import (
    TruthRequest,
    compute_request_digest,
    find_truth_paths,
    get_encoder,
    write_ground_truth,
)
from benchmarks.history import WriteHistory
from benchmarks.profiles import Dataset
from benchmarks.records import Answer, Coverage, Hit, SearchRecord, SearchResponse, WriteRecord
from tenbridge.config import Settings
from tenbridge.encoder.loading import create_initial_model

DOCUMENT_COUNT = 5_000
CORPUS = get_corpus(1)
QUERY = QueryGenerator(CORPUS, [DOCUMENT_COUNT], seed=1).generate_queries(1)[0]._replace(k=10)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("weights")
    for version, buckets in ((1, 4_096), (2, 2_048)):
        get_weights_path(directory, version).write_bytes(
            create_initial_model(Settings(encoder_buckets=buckets))
        )
    return directory


@pytest.fixture(scope="module")
def ranking(directory):
    """The best hits under version 1."""
    encoder = get_encoder(directory, 1)
    vectors = encoder.encode_documents(CORPUS.generate_texts(0, range(DOCUMENT_COUNT)))
    products = vectors @ encoder.encode_queries([QUERY.text])[0]
    scores = encoder.score_documents(QUERY.text, CORPUS.generate_texts(0, range(DOCUMENT_COUNT)))
    return [
        Hit("a", format_document_id(index), float(scores[index]), dense_score=float(products[index]))
        for index in np.argsort(-scores)[:20]
    ]


def check_hits(directory, hits, writes=(), version=1, ranking_name="hybrid"):
    history = WriteHistory([DOCUMENT_COUNT], writes)
    written_indices = [history.get_loaded_content(0, write.id) for write in writes]
    request = TruthRequest(
        dataset=Dataset(
            site_count=1, document_count=DOCUMENT_COUNT, training_pairs_per_site=1, round_count=0
        ),
        texts=[QUERY.text],
        versions=[version],
        ranking=ranking_name,
        excluded_indices=[[index for index in written_indices if index is not None]],
    )
    write_ground_truth(request, directory, [0], process_count=1)
    record = SearchRecord(QUERY, 0, 100, 100, 101, 200, b"")
    answer = Answer(record, SearchResponse(version, hits, Coverage(1, 1, 1), []))
    checker = AccuracyChecker(CORPUS, {"a": 0}, history, directory, ranking_name)
    (truth_path,) = find_truth_paths(directory, compute_request_digest(request, directory), 0)
    return checker.check_answers([answer], np.load(truth_path))


def test_exact_hits_have_full_recall(directory, ranking):
    accuracy = check_hits(directory, ranking[:10])
    assert (accuracy.recall_at_10, accuracy.violations) == (1, [])


def test_omitted_hits_lower_recall(directory, ranking):
    assert check_hits(directory, ranking[3:13]).recall_at_10 == 0.7


def test_scores_of_the_other_ranking_are_violations(directory, ranking):
    dense_hits = [replace(hit, score=hit.dense_score) for hit in ranking[:10]]
    assert len(check_hits(directory, dense_hits).violations) == 10
    assert check_hits(directory, dense_hits, ranking_name="dense").violations == []
    assert len(check_hits(directory, ranking[:10], ranking_name="dense").violations) == 10


@pytest.mark.parametrize("field", ["score", "dense_score"])
def test_wrong_score_is_a_violation(directory, ranking, field):
    hits = [replace(ranking[0], **{field: getattr(ranking[0], field) + 0.02}), *ranking[1:10]]
    assert len(check_hits(directory, hits).violations) == 1


def test_scores_of_another_version_are_violations(directory, ranking):
    assert check_hits(directory, ranking[:10], version=2).violations


@pytest.mark.parametrize(("acknowledge_time", "expected_recall"), [(99, 1), (200, 0.9)])
def test_document_is_expected_until_its_delete_is_sent(directory, ranking, acknowledge_time, expected_recall):
    delete = WriteRecord(0, ranking[0].id, None, acknowledge_time - 1, acknowledge_time)
    assert check_hits(directory, ranking[1:11], [delete]).recall_at_10 == expected_recall


@pytest.mark.parametrize(("acknowledge_time", "expected_recall"), [(99, 1), (60, 0.9)])
def test_put_is_expected_after_thirty_seconds(directory, ranking, acknowledge_time, expected_recall):
    best_content = int(ranking[0].id.removeprefix("case-"))
    put = WriteRecord(0, "hot-0", best_content, acknowledge_time - 1, acknowledge_time)
    assert check_hits(directory, ranking[:10], [put]).recall_at_10 == expected_recall


def test_ndcg_rewards_the_source_and_its_topic():
    topics = CORPUS.compute_topics(0, range(DOCUMENT_COUNT))
    topic = np.bincount(topics).argmax()
    related, unrelated = np.flatnonzero(topics == topic)[:10], np.flatnonzero(topics != topic)[:10]

    def rate_ranking(kind, indices):
        hits = [Hit("a", format_document_id(index), 0) for index in indices]
        return compute_ndcg(CORPUS, {"a": 0}, Query("", 10, kind, 0, related[0], topic), hits)

    assert rate_ranking(QueryKind.SHORT, related) == pytest.approx(1)
    assert 0.5 < rate_ranking(QueryKind.SHORT, related[::-1]) < 0.9
    assert rate_ranking(QueryKind.SHORT, unrelated) == 0
    assert rate_ranking(QueryKind.IDENTIFIER, related[1:]) == 0
    assert rate_ranking(QueryKind.IDENTIFIER, related) == 1
