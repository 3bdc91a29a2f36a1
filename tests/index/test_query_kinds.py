"""Each kind of query reaches the recall target by itself, however rare it is among the sample queries."""

import numpy as np
import pytest
from msgspec.structs import asdict, replace

from benchmarks.index.sites import compute_recalls, select_scores
from tenbridge._native import scan
from tenbridge.index.codebook import choose_list_count, train_codebook
from tenbridge.index.segment import Effort, create_segment, get_segment_path, open_segment, write_segment
from tests.index.support import IndexedShards, create_vectors, normalize_rows

DIMENSION = 128
COMMON_ROW_COUNT = 30_000


def create_common_vectors(count, seed):
    return create_vectors(count, DIMENSION, seed)


def create_new_topic_vectors(count, seed):
    """A model clusters the topics that it was not trained on only loosely."""
    return create_vectors(count, DIMENSION, seed, noise=2.5, topic_seed=100)


def create_absent_topic_vectors(count, seed):
    return normalize_rows(np.random.default_rng(seed).standard_normal((count, DIMENSION)))


SAMPLE_QUERIES = create_common_vectors(512, 1)


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    node = IndexedShards(tmp_path_factory.mktemp("index"), DIMENSION)
    node.add_vectors(create_common_vectors(COMMON_ROW_COUNT, 2))
    node.add_vectors(create_new_topic_vectors(600, 3))
    node.run_jobs(SAMPLE_QUERIES)
    assert node.uses_segments()
    return node


@pytest.mark.parametrize(
    "create_queries", [create_common_vectors, create_new_topic_vectors, create_absent_topic_vectors]
)
def test_recall_holds_for_each_kind_of_query(node, create_queries):
    assert node.measure_recall(create_queries(400, 4)) >= 0.95


def test_queries_on_common_topics_scan_only_their_topic(node):
    prepared = node.index.prepare_scan(node.get_snapshots(), exact=False)
    queries = create_common_vectors(200, 4)
    _, posting_count, _ = scan.search(prepared.shards, prepared.segments, queries, DIMENSION, (10,) * 200)
    postings_per_topic = 2 * COMMON_ROW_COUNT / 50
    assert posting_count / len(queries) < 1.5 * postings_per_topic


def test_easy_sample_queries_do_not_compensate_for_hard_ones(tmp_path):
    node = IndexedShards(tmp_path, DIMENSION)
    node.add_vectors(np.concatenate([create_common_vectors(8000, 2), create_new_topic_vectors(12_000, 3)]))
    node.run_jobs(np.concatenate([SAMPLE_QUERIES[:384], create_new_topic_vectors(128, 5)]))
    assert node.uses_segments()
    assert node.measure_recall(create_new_topic_vectors(400, 4)) >= 0.95


def test_recall_of_new_topics_holds_after_every_build_under_churn(tmp_path):
    node = IndexedShards(tmp_path, DIMENSION)
    node.add_vectors(create_common_vectors(10_000, 2))
    levels = set()
    for seed in range(10, 18):
        node.delete_share(0.05, seed)
        node.add_vectors(create_common_vectors(500, seed))
        node.add_vectors(create_new_topic_vectors(100, seed + 10))
        levels |= {job.level for job in node.run_jobs(SAMPLE_QUERIES)}
        assert node.uses_segments()
        assert node.measure_recall(create_new_topic_vectors(300, 4)) >= 0.95
    assert levels == {0, 1}


def test_rare_topics_get_their_own_centroids():
    """Each has a quarter of the rows of an average list, so most get none of the random seeds."""
    topics = create_absent_topic_vectors(50, 100)
    rare_vectors = normalize_rows(np.repeat(topics, 5, axis=0) + 0.8 * create_absent_topic_vectors(250, 3))
    vectors = np.concatenate([create_common_vectors(20_000, 2), rare_vectors]).astype(np.float16)
    codebook = train_codebook(vectors, choose_list_count(len(vectors)), np.random.default_rng(0))
    assert codebook.assign_lists(topics.astype(np.float16), 1).weights.min() > 0.7


@pytest.mark.parametrize("group_limits", [(), (((0.3, 0.1),),)])
def test_segment_of_the_first_format_is_searched_until_it_is_built_again(tmp_path, monkeypatch, group_limits):
    node = IndexedShards(tmp_path, DIMENSION)
    node.add_vectors(create_common_vectors(COMMON_ROW_COUNT, 2))
    node.run_jobs(SAMPLE_QUERIES)
    path = get_segment_path(tmp_path, 0)
    segment = open_segment(path)
    path.unlink()
    with path.open("wb") as file, monkeypatch.context() as patch:
        patch.setattr("tenbridge.index.segment._FORMAT_VERSION", 1)
        header = replace(
            segment.header, effort=(0.06, 0.7, 1, 1, *group_limits), search_seconds=3.5e-5, sketch_counts={}
        )
        write_segment(file, header, segment.arrays[:5])
    node.reopen_index()
    assert node.uses_segments()
    for create_queries in (create_common_vectors, create_absent_topic_vectors):
        assert node.measure_recall(create_queries(200, 4)) >= 0.95
    assert [job.level for job in node.run_jobs(SAMPLE_QUERIES)] == [0]
    assert not open_segment(path).header.is_outdated


def test_segment_of_the_first_calibration_gets_a_reserve_until_it_is_built_again(tmp_path):
    node = IndexedShards(tmp_path, DIMENSION)
    node.add_vectors(create_common_vectors(10_000, 2))
    node.run_jobs(SAMPLE_QUERIES)
    path = get_segment_path(tmp_path, 0)
    segment = open_segment(path)
    fields = asdict(segment.header)
    del fields["calibration_version"]
    for header in (fields, None):
        # The second pass stores the converted header, as a change of the node's shards does.
        header = header or open_segment(path).header
        path.unlink()
        with path.open("wb") as file:
            write_segment(file, header, segment.arrays)
        converted = open_segment(path).header
        assert converted.is_outdated
        assert np.exp(
            converted.effort.log_list_count - segment.header.effort.log_list_count
        ) == pytest.approx(8)
    node.reopen_index()
    assert [job.level for job in node.run_jobs(SAMPLE_QUERIES)] == [0]
    assert not open_segment(path).header.is_outdated


def test_lists_are_added_while_they_give_hits(node):
    """The effort is far too low for queries on no topic, whose centroid scores do not tie."""
    segment = open_segment(get_segment_path(node.directory, 0))
    view = create_segment(replace(segment.header, effort=Effort(0, error_margin=2)), segment.arrays).view
    prepared = node.index.prepare_scan(node.get_snapshots(), exact=False)._replace(segments=(view,))
    queries, limits = create_absent_topic_vectors(100, 4), (100,) * 100
    scores = select_scores([prepared.search(queries.data, limits)], limits)
    assert compute_recalls(scores, -np.sort(-node.compute_scores(queries)[1]), 100).mean() >= 0.9
