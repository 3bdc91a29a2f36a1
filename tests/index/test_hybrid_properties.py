"""Pruned hybrid searches of random sites against the scores of all rows."""

import itertools

import msgspec
import numpy as np
import pytest

from benchmarks.index.sites import create_snapshot
from tenbridge.encoder.lexical import LexicalModel, count_terms
from tenbridge.errors import UnavailableError
from tenbridge.index.hits import select_detailed_hits
from tenbridge.index.hybrid import LexicalSearch
from tenbridge.index.jobs import run_index_job
from tenbridge.index.version_index import InvalidVectorError, VersionIndex
from tenbridge.protocol.documents import Document
from tenbridge.terms.segment import PendingRows, build_segment, save_segments
from tests.index.support import create_vectors, normalize_rows, overwrite_bytes

DIMENSION, SHARD_COUNT = 16, 2
WORDS = np.array([f"w{first}{second}o" for first in "bcdfghkmnpqrtvxz" for second in "bcdfghkmnpqrtvxz"])
# The expected seconds of a vector search: it runs at once, during the scan of postings, or only if it must.
DENSE_COSTS = (0.0, 2e-5, 1e3)


def index_texts(texts, start, stop):
    records = [msgspec.msgpack.encode(Document("", text)) for text in texts[start:stop]]
    rows = PendingRows(start, stop, 0, lambda: (range(start, stop), records))
    return build_segment([rows], in_background=False, omits_keys=True)


def build_postings(texts, start, stop):
    return index_texts(texts, start, stop).scored_postings


class RandomSite:
    """Rows repeat `distinct_count` documents, so they tie. Each run of rows prefers other words."""

    def __init__(self, directory, seed, row_count, distinct_count):
        self.random = random = np.random.default_rng(seed)
        ranks = random.zipf(1.3, (distinct_count, 30)) + np.arange(distinct_count)[:, None] // 3_000 * 5
        lengths = random.integers(0, 30, distinct_count)
        texts = [" ".join(WORDS[row[:size] % len(WORDS)]) for row, size in zip(ranks, lengths, strict=True)]
        self.texts, self.sources = texts, np.arange(row_count) % distinct_count
        self.vectors = create_vectors(distinct_count, DIMENSION, seed).astype(np.float16)
        self.index = VersionIndex(directory, DIMENSION, range(SHARD_COUNT), 0.95)
        postings = []
        for shard in range(SHARD_COUNT):
            sources = self.sources[shard::SHARD_COUNT]
            self.index.append_vectors(shard, 0, self.vectors[sources])
            stops = np.unique([0, *(len(sources) * random.random(3) ** 0.2).astype(int), len(sources)])
            shard_texts = [texts[source] for source in sources]
            postings.append(
                tuple(build_postings(shard_texts, *pair) for pair in itertools.pairwise(stops.tolist()))
            )
        self.postings = tuple(postings)

    def prepare_scan(self, is_live):
        shards = range(SHARD_COUNT)
        snapshots = {shard: create_snapshot(shard, is_live[shard::SHARD_COUNT]) for shard in shards}
        self.ids = np.empty(len(is_live), object)
        for shard, rows in snapshots.items():
            self.ids[shard::SHARD_COUNT] = [rows.get_id(row).decode() for row in range(rows.row_count)]
        return self.index.prepare_scan(snapshots, True)

    def create_query(self):
        ranks = self.random.zipf(1.2, self.random.choice([1, 2, 4, 8, 20])) % len(WORDS)
        return " ".join([*WORDS[ranks], *["absent"] * self.random.integers(2)])

    def search(self, scan, vector, terms, limit, dense_cost=0.0, **options):
        scan = scan._replace(seconds_per_query=dense_cost, exact_seconds_per_query=dense_cost)
        block = scan.search(vector.data, (limit,), LexicalSearch(self.postings, (terms,), (10,)), **options)
        return select_detailed_hits([block], (limit,))[0]


@pytest.mark.parametrize(
    ("seed", "row_count", "distinct_count"), [(1, 7, 7), (2, 900, 3), (3, 6_000, 300), (4, 40_000, 12_000)]
)
def test_pruned_search_returns_the_first_of_all_rows(
    tmp_path, instruction_set, seed, row_count, distinct_count
):
    site = RandomSite(tmp_path, seed, row_count, distinct_count)
    counts = count_terms(site.texts)
    for live_share in (1, 0.3, 0.01):
        is_live = site.random.random(row_count) < live_share
        scan = site.prepare_scan(is_live)
        for weight, norm in [(8, 1), (8, 1), (8, 0), (8, 5), (1, 1), (0.01, 1)]:
            model, query = LexicalModel.from_counts(counts, weight), site.create_query()
            vector = (norm * site.vectors[site.random.integers(distinct_count)]).astype(np.float32)
            terms = model.parse_query(query).content
            all_hits = site.search(scan, vector, terms, row_count)
            scores = site.vectors.astype(np.float32) @ vector + model.score_texts([query], site.texts)[0]
            hit_scores = {hit[1]: hit[2] for hit in all_hits}
            assert len(all_hits) == is_live.sum()
            np.testing.assert_allclose(
                [hit_scores[each] for each in site.ids[is_live]], scores[site.sources[is_live]], atol=2e-3
            )
            for limit, dense_cost in itertools.product((1, 10, 200), DENSE_COSTS):
                assert site.search(scan, vector, terms, limit, dense_cost) == all_hits[:limit]


@pytest.mark.parametrize("dense_cost", DENSE_COSTS)
def test_erased_vector_of_a_hit_fails_the_search(tmp_path, dense_cost):
    site = RandomSite(tmp_path, 5, 2_000, 2_000)
    scan, vector = site.prepare_scan(np.ones(2_000, bool)), site.vectors[0].astype(np.float32)
    terms = LexicalModel(8).parse_query(site.texts[0]).content
    assert site.search(scan, vector, terms, 1, dense_cost)[0][1] == site.ids[0]
    site.index.erase_vectors(0, np.array([0]))
    with pytest.raises(InvalidVectorError):
        site.search(scan, vector, terms, 1, dense_cost)


def test_search_beyond_its_time_limit_fails_and_affects_no_later_search(tmp_path):
    site = RandomSite(tmp_path, 6, 2_000, 2_000)
    scan, vector = site.prepare_scan(np.ones(2_000, bool)), site.vectors[0].astype(np.float32)
    terms, absent_terms = (LexicalModel(8).parse_query(text).content for text in (site.texts[0], "absent"))
    expected = site.search(scan, vector, terms, 10)
    with pytest.raises(TimeoutError):
        site.search(scan, vector, terms, 10, time_limit_s=-1)
    with pytest.raises(TimeoutError):
        site.search(scan, vector, absent_terms, 10, dense_cost=1e4, time_limit_s=1e3)
    with pytest.raises(TimeoutError):
        scan.search(vector.data, (10,), time_limit_s=0)
    assert site.search(scan, vector, terms, 10, time_limit_s=1e3) == expected


@pytest.mark.parametrize("topic_size", [15, 1_000])
def test_estimates_keep_a_topic_with_better_vectors_and_fewer_terms(tmp_path, topic_size):
    """Unrelated rows have the best lexical scores, so they fill the first rounds of candidates."""
    random, row_count, dimension, topic_count = np.random.default_rng(7), 40_000, 64, 10
    centers = normalize_rows(random.standard_normal((topic_count, dimension)))
    vectors = normalize_rows(random.standard_normal((row_count, dimension)))
    topics = np.arange(topic_count * topic_size) % topic_count
    topic_rows = random.permutation(row_count)[: len(topics)]
    vectors[topic_rows] = normalize_rows(centers[topics] + 0.5 * vectors[topic_rows])
    texts = np.array(
        [f"alpha {'beta ' * (row % 5 == 0)}{'x ' * (row % 23)}" for row in range(row_count)], object
    )
    texts[topic_rows] = [f"beta {'x ' * (row % 23)}" for row in topic_rows]
    index, snapshots = (
        VersionIndex(tmp_path, dimension, [0], 0.95),
        {0: create_snapshot(0, np.ones(row_count, bool))},
    )
    index.append_vectors(0, 0, vectors.astype(np.float16))
    job = index.plan_job(snapshots)
    run_index_job(job, centers.astype(np.float32))
    index.install_job(job)
    scan, model, postings = (
        index.prepare_scan(snapshots, False),
        LexicalModel(1),
        build_postings(texts, 0, row_count),
    )
    assert scan.segments and scan.miss_share
    lexical = LexicalSearch(((postings,),), (model.parse_query("alpha beta").content,), (10,))
    scores = centers @ vectors.T + model.score_texts(["alpha beta"], texts.tolist())
    for limit in (1, 10, 100):
        recalls = []
        for center, row_scores in zip(centers.astype(np.float32), scores, strict=True):
            (hits,) = select_detailed_hits([scan.search(center.data, (limit,), lexical)], (limit,))
            recalls += [hit[2] >= np.sort(row_scores)[-limit] - 1e-3 for hit in hits]
        assert len(recalls) == topic_count * limit and np.mean(recalls) >= 0.95


@pytest.mark.parametrize("filler_count", [5, 10, 20])
def test_last_rows_with_equal_vectors_and_a_lower_lexical_score_are_found(tmp_path, filler_count):
    """The inner products of the candidates with better lexical scores do not predict these rows."""
    row_count, dimension, limit = 40_000, 64, 200
    vectors = normalize_rows(np.random.default_rng(1).standard_normal((row_count, dimension)))
    query = vectors[-1].astype(np.float32)
    texts = [f"payment {'x ' * (row % 60)}" for row in range(row_count)]
    vectors[-limit:], texts[-limit:] = query, [f"payment {'x ' * filler_count}"] * limit
    index = VersionIndex(tmp_path, dimension, [0], 0.95)
    snapshots = {0: create_snapshot(0, np.ones(row_count, bool))}
    index.append_vectors(0, 0, vectors.astype(np.float16))
    job = index.plan_job(snapshots)
    run_index_job(job, vectors[1:100].astype(np.float32))
    index.install_job(job)
    # As in a large index, a vector search costs more than the candidates.
    scan, model = index.prepare_scan(snapshots, False)._replace(seconds_per_query=1.0), LexicalModel(4)
    assert scan.segments and scan.miss_share
    postings = build_postings(texts, 0, row_count)
    lexical = LexicalSearch(((postings,),), (model.parse_query("payment").content,), (10,))
    (hits,) = select_detailed_hits([scan.search(query.data, (limit,), lexical)], (limit,))
    scores = np.sort(vectors @ query + model.score_texts(["payment"], texts)[0])[::-1]
    np.testing.assert_allclose([hit[2] for hit in hits], scores[:limit], atol=2e-3)


def test_deep_vector_searches_keep_the_recall_of_queries_with_one_frequent_word(tmp_path):
    """Most queries match no topic. The others have 30 equal rows, which lack the word or have a low score."""
    random, row_count, dimension, query_count = np.random.default_rng(9), 60_000, 64, 40
    vectors = normalize_rows(random.standard_normal((row_count, dimension)))
    queries = normalize_rows(random.standard_normal((query_count, dimension))).astype(np.float32)
    texts = np.array(
        [f"{'payment ' * (row % 3 > 0)}{'x ' * (60 + row % 7)}" for row in range(row_count)], object
    )
    for query, rows in zip(queries[:10], random.permutation(row_count)[:300].reshape(10, 30), strict=True):
        vectors[rows], texts[rows] = query, f"{'payment ' * (rows[0] % 2)}{'x ' * 150}"
    index = VersionIndex(tmp_path, dimension, [0], 0.95)
    snapshots = {0: create_snapshot(0, np.ones(row_count, bool))}
    index.append_vectors(0, 0, vectors.astype(np.float16))
    job = index.plan_job(snapshots)
    run_index_job(job, np.zeros((0, dimension), np.float32))
    index.install_job(job)
    # A cheap vector search makes the scan deepen it, instead of scoring the word's 40,000 rows.
    scan = index.prepare_scan(snapshots, False)._replace(seconds_per_query=1e-5)
    assert scan.segments and scan.miss_share
    postings = build_postings(texts, 0, row_count)
    for weight, limit in itertools.product((1, 3, 8), (1, 10, 100)):
        model, recalls = LexicalModel(weight), []
        lexical = LexicalSearch(((postings,),), (model.parse_query("payment absent").content,), (10,))
        scores = queries @ vectors.T + model.score_texts(["payment absent"], texts.tolist())
        for query, row_scores in zip(queries, scores, strict=True):
            (hits,) = select_detailed_hits([scan.search(query.data, (limit,), lexical)], (limit,))
            recalls += [hit[2] >= np.sort(row_scores)[-limit] - 1e-3 for hit in hits]
        assert len(recalls) == query_count * limit and np.mean(recalls) >= 0.95


@pytest.mark.parametrize(
    "create_damage", [bytes, lambda size: b"\xff" * size, np.random.default_rng(1).bytes]
)
def test_no_damaged_block_changes_a_search_of_many_chunks(tmp_path, create_damage):
    """The rare word comes in bursts, so the other lists are read, then looked up, and then read again."""
    random, row_count, block_bytes = np.random.default_rng(8), 40_000, 256
    rows = np.arange(row_count)
    shares = {
        "rare": np.where((rows < 500) | (rows > 39_000), 0.1, 1e-4),
        "medium": 0.025,
        "usual": 0.1,
        "common": 0.5,
    }
    texts = np.array(["x " * length for length in random.integers(1, 9, row_count)], object)
    for word, share in shares.items():
        texts[random.random(row_count) < share] += f"{word} "
    texts[[9_000, 20_000]] = "rare rare medium usual common"
    vectors, snapshot = create_vectors(row_count, DIMENSION, 8), create_snapshot(0, np.ones(row_count, bool))
    index, model = (
        VersionIndex(tmp_path / "index", DIMENSION, [0], 0.95),
        LexicalModel.from_counts(count_terms(texts.tolist()), 32),
    )
    index.append_vectors(0, 0, vectors.astype(np.float16))
    scan = index.prepare_scan({0: snapshot}, True)._replace(
        seconds_per_query=1e3, exact_seconds_per_query=1e3
    )
    segment = save_segments(tmp_path, [index_texts(texts, 0, row_count)], snapshot, lambda: None)
    queries = ["rare medium", "rare medium usual common", "medium usual common", "usual common"]
    searches = [
        LexicalSearch(((segment.scored_postings,),), (model.parse_query(query).content,), (10,))
        for query in queries
    ]
    expected_blocks = [scan.search(vectors[0].data, (10,), each) for each in searches]
    for block, scores in zip(expected_blocks, model.score_texts(queries, texts.tolist()), strict=True):
        hit_scores = [hit[2] for hit in select_detailed_hits([block], (10,))[0]]
        assert hit_scores == pytest.approx(np.sort(scores + vectors @ vectors[0])[::-1][:10], abs=5e-3)
    content, error_count = segment.path.read_bytes(), 0
    for offset in range(0, len(content), block_bytes):
        original = content[offset : offset + block_bytes]
        overwrite_bytes(segment.path, offset, create_damage(len(original)))
        for each, expected_block in zip(searches, expected_blocks, strict=True):
            try:
                assert scan.search(vectors[0].data, (10,), each) == expected_block
            except UnavailableError:
                error_count += 1
        overwrite_bytes(segment.path, offset, original)
    assert error_count
    assert [scan.search(vectors[0].data, (10,), each) for each in searches] == expected_blocks


@pytest.fixture(scope="module")
def frequent_word_site(tmp_path_factory):
    """Return the scan, vectors, texts and term segment of rows that have three frequent words.

    Few rows repeat a word, except in one run, which a sample from the start of a chunk does not predict.
    """
    random, row_count = np.random.default_rng(10), 70_000
    texts = np.array(["x " * length for length in random.integers(5, 60, row_count)], object)
    for word, share in {"alpha": 0.3, "beta": 0.97, "gamma": 0.05, "rare": 1e-3}.items():
        counts = (random.random(row_count) < share) * random.geometric(0.9, row_count)
        texts += np.array([f"{word} " * count for count in counts], object)
    texts[45_000:60_000] = "alpha alpha alpha beta beta"
    directory, vectors = tmp_path_factory.mktemp("site"), create_vectors(row_count, DIMENSION, 10)
    index = VersionIndex(directory / "index", DIMENSION, [0], 0.95)
    index.append_vectors(0, 0, vectors.astype(np.float16))
    snapshot = create_snapshot(0, np.ones(row_count, bool))
    segment = save_segments(directory, [index_texts(texts, 0, row_count)], snapshot, lambda: None)
    scan = index.prepare_scan({0: snapshot}, True)._replace(
        seconds_per_query=1e3, exact_seconds_per_query=1e3
    )
    return scan, vectors, texts.tolist(), segment


@pytest.mark.parametrize("query", ["alpha", "beta", "alpha rare", "alpha beta", "alpha beta gamma rare"])
def test_clipped_lists_find_the_best_rows(frequent_word_site, instruction_set, query):
    scan, vectors, texts, segment = frequent_word_site
    model = LexicalModel(32)
    lexical = LexicalSearch(((segment.scored_postings,),), (model.parse_query(query).content,), (10,))
    lexical_scores = model.score_texts([query], texts)[0]
    for vector, limit in itertools.product(vectors[:3], (1, 10, 200)):
        (hits,) = select_detailed_hits([scan.search(vector.data, (limit,), lexical)], (limit,))
        expected_scores = np.sort(lexical_scores + vectors @ vector)[::-1][:limit]
        assert [hit[2] for hit in hits] == pytest.approx(expected_scores, abs=5e-3)


@pytest.mark.parametrize("damage", [b"\0", b"\x07", b"\xff"])
def test_no_damaged_block_changes_a_search_of_clipped_lists(frequent_word_site, damage):
    scan, vectors, _, segment = frequent_word_site
    lexical = LexicalSearch(
        ((segment.scored_postings,),), (LexicalModel(32).parse_query("gamma").content,), (10,)
    )
    expected_block = scan.search(vectors[0].data, (10,), lexical)
    content, error_count = segment.path.read_bytes(), 0
    for offset in range(0, len(content), 256):
        original = content[offset : offset + 256]
        overwrite_bytes(segment.path, offset, damage * len(original))
        try:
            assert scan.search(vectors[0].data, (10,), lexical) == expected_block
        except UnavailableError:
            error_count += 1
        finally:
            overwrite_bytes(segment.path, offset, original)
    assert error_count >= 10
