"""Hybrid scans of two shards against `score_documents`."""

import random
import struct
from collections import Counter

import msgspec
import numpy as np
import pytest

from benchmarks.corpus import QueryGenerator, get_corpus
from benchmarks.index.sites import compute_recalls
from tenbridge._native import scan as native
from tenbridge.encoder.hashed import DEFAULT_LEXICAL_WEIGHT, create_hashed_encoder
from tenbridge.encoder.lexical import LexicalModel, count_terms
from tenbridge.errors import InvalidRequestError
from tenbridge.index.hits import list_hit_rows, select_detailed_hits
from tenbridge.index.hybrid import LexicalSearch
from tenbridge.index.jobs import run_index_job
from tenbridge.index.version_index import VersionIndex
from tenbridge.protocol.api import SearchRequest
from tenbridge.protocol.documents import Document
from tenbridge.protocol.search import QueryBatch, SearchOptions
from tenbridge.terms import scan as term_scan
from tenbridge.terms.filters import create_selection
from tenbridge.terms.scan import ShardScan
from tests.search.support import run_steps
from tests.terms.support import TermShard

# Shard 0 spans more than one window of hybrid.c. Each shard ends with rows that await a build.
SHARD_BATCHES = {
    0: [range(18_000), range(18_000, 36_000), range(36_000, 39_990), range(39_990, 40_000)],
    1: [range(40_000, 41_990), range(41_990, 42_000)],
}
TEXTS = get_corpus(1).generate_texts(0, range(42_000))
QUERIES = [query.text for query in QueryGenerator(get_corpus(1), [len(TEXTS)], 1).generate_queries(60)]
NUMBERS = np.arange(len(TEXTS))
IS_LIVE = NUMBERS % 10 > 0
ENCODER = create_hashed_encoder(4096, 32)
LEXICAL = LexicalModel.from_counts(count_terms(TEXTS), DEFAULT_LEXICAL_WEIGHT)
WORD_COUNTS = Counter(word for text in TEXTS[:1_000] for word in text.split())
FREQUENT_WORDS = [word for word, _ in WORD_COUNTS.most_common(100) if LEXICAL.parse_query(word).content][:20]


class Site:
    def __init__(self, directory):
        self.shards = {shard: TermShard(directory / str(shard)) for shard in SHARD_BATCHES}
        self.index = VersionIndex(directory / "index", ENCODER.dimension, list(SHARD_BATCHES), 0.95)
        vectors = ENCODER.encode_documents(TEXTS).astype(np.float16)
        self.dense_scores = ENCODER.encode_queries(QUERIES) @ vectors.astype(np.float32).T
        self.scores = self.dense_scores + LEXICAL.score_texts(QUERIES, TEXTS)
        for number, shard in self.shards.items():
            for batch in SHARD_BATCHES[number]:
                self.index.append_vectors(number, shard.rows.row_count, vectors[batch])
                shard.put_documents(
                    [
                        Document(str(n), TEXTS[n], msgspec.json.encode({"n": n, "case_id": n % 30}))
                        for n in batch
                    ]
                )
                shard.run_jobs()
                shard.delete_documents([str(n) for n in batch if not IS_LIVE[n]])
        self.snapshots = {number: shard.rows for number, shard in self.shards.items()}
        self.views = {number: shard.terms.get_view() for number, shard in self.shards.items()}

    def search(self, queries=QUERIES, exact=False, scored_terms=None, k=10, **options):
        selection = create_selection(SearchRequest("query", **options))
        readers = {number: shard.open_reader() for number, shard in self.shards.items()}
        prepared = self.index.prepare_scan(self.snapshots, exact)
        scan = ShardScan(self.index, prepared, exact, selection, self.snapshots, self.views, readers, None)
        terms = scored_terms or tuple(LEXICAL.parse_query(query).content for query in queries)
        vectors, limits = ENCODER.encode_queries(queries).tobytes(), (k,) * len(queries)
        batch = QueryBatch(1, "", vectors, limits, SearchOptions(exact, selection), scored_terms=terms)
        return select_detailed_hits([run_steps(scan.find_hits(batch)).block], limits)

    def search_natively(self, query, postings):
        lexical = LexicalSearch(postings, (LEXICAL.parse_query(query).content,), (10,))
        shards = self.index.prepare_scan(self.snapshots, True).shards
        return native.search(shards, (), ENCODER.encode_queries([query]), ENCODER.dimension, (10,), lexical)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    return Site(tmp_path_factory.mktemp("hybrid"))


@pytest.fixture(scope="module")
def indexed_site(tmp_path_factory):
    site = Site(tmp_path_factory.mktemp("indexed"))
    job = site.index.plan_job(site.snapshots)
    run_index_job(job, ENCODER.encode_queries([text[:60] for text in TEXTS[:512]]))
    site.index.install_job(job)
    assert site.index.prepare_scan(site.snapshots, False).segments
    return site


def measure_recall(site, results, is_selected=IS_LIVE):
    """Also checks every hit's scores."""
    found_count = 0
    for hits, scores, dense_scores in zip(results, site.scores, site.dense_scores, strict=True):
        numbers = [int(hit[1]) for hit in hits]
        assert len(set(numbers)) == 10 and is_selected[numbers].all()
        assert [hit[2] for hit in hits] == pytest.approx(scores[numbers], abs=1e-3)
        assert [hit[3] for hit in hits] == pytest.approx(dense_scores[numbers], abs=1e-4)
        found_count += np.sum(scores[numbers] >= np.sort(scores[is_selected])[-10] - 1e-3)
    return found_count / (10 * len(results))


@pytest.mark.parametrize(
    "options", [{}, {"exact": True}, {"filter": {"n": {"lt": 30_000}}}, {"filter": {"n": {"lt": 99}}}]
)
def test_search_omits_no_row_if_the_dense_hits_are_exact(site, options):
    stop = options.get("filter", {"n": {"lt": len(TEXTS)}})["n"]["lt"]
    assert measure_recall(site, site.search(**options), IS_LIVE & (stop > NUMBERS)) == 1


@pytest.mark.parametrize("k", [1, 10, 100, 1_000])
@pytest.mark.parametrize("options", [{}, {"filter": {"n": {"lt": 35_000}}}, {"terms": FREQUENT_WORDS[:1]}])
@pytest.mark.parametrize("model", [LEXICAL, LexicalModel(DEFAULT_LEXICAL_WEIGHT), LexicalModel(1)])
def test_search_of_segments_reaches_the_recall_target(indexed_site, monkeypatch, k, options, model):
    monkeypatch.setattr(term_scan, "MAX_EXACT_ROWS", 0)
    for queries in (QUERIES[:20], FREQUENT_WORDS):
        terms = tuple(model.parse_query(query).content for query in queries)
        scores, exact_scores = (
            [
                np.array([hit[2] for hit in hits])
                for hits in indexed_site.search(queries, exact, terms, k, **options)
            ]
            for exact in (False, True)
        )
        assert compute_recalls(scores, exact_scores, k).mean() >= 0.95


def test_grouping_keeps_the_best_hybrid_score_of_each_case(site):
    for hits, scores in zip(
        site.search(QUERIES[:5], exact=True, group_by="case_id"), site.scores, strict=False
    ):
        case_scores = np.where(IS_LIVE, scores, -np.inf).reshape(-1, 30).max(axis=0)
        assert [hit[2] for hit in hits] == pytest.approx(np.sort(case_scores)[::-1][:10], abs=1e-3)


def test_matched_terms_are_the_scored_words_of_the_document(site):
    for query, hits in zip(QUERIES, site.search(), strict=True):
        for _, number, _, _, term_mask in hits:
            words = TEXTS[int(number)].split()
            for bit, word in LEXICAL.parse_query(query).words:
                has_inflection = any(other.startswith(word[:3]) for other in words)
                assert (word in words) <= bool(bit & term_mask) <= has_inflection


def test_query_without_scored_terms_ranks_by_the_inner_product(site):
    (hits,) = site.search(["of the"])
    assert len(hits) == 10 and all(
        score == dense_score and not mask for _, _, score, dense_score, mask in hits
    )


@pytest.mark.parametrize(
    "content",
    [
        b"odd",
        struct.pack("<fQf", 0, 1, 1),
        struct.pack("<fQf", 50, 1, -1),
        struct.pack("<fQf", 50, 1, float("nan")),
        struct.pack("<f", 50) + 17 * struct.pack("<Qf", 1, 1),
    ],
)
def test_malformed_terms_are_refused(site, content):
    with pytest.raises(InvalidRequestError):
        site.search(["query"], scored_terms=(content,))


def test_damaged_postings_never_give_a_dead_row(site):
    generator, (first, second) = (
        random.Random(1),
        [view.get_scored_postings() for view in site.views.values()],
    )
    for query in QUERIES:
        damaged = bytearray(second[0])
        for _ in range(2_000):
            damaged[generator.randrange(len(damaged) - 32)] = generator.randrange(256)
        block, *_ = site.search_natively(query, (first, (memoryview(bytes(damaged)), *second[1:])))
        assert all(IS_LIVE[int(site.snapshots[shard].get_id(row))] for shard, row in list_hit_rows(block))


def test_damaged_trailer_is_refused_or_gives_no_dead_row(site):
    first, (content, *others) = [view.get_scored_postings() for view in site.views.values()]
    for offset in range(1, 33):
        for bit in (1, 128):
            damaged = bytearray(content)
            damaged[-offset] ^= bit
            try:
                block, *_ = site.search_natively(QUERIES[0], (first, (memoryview(bytes(damaged)), *others)))
            except ValueError:
                continue
            assert all(IS_LIVE[int(site.snapshots[shard].get_id(row))] for shard, row in list_hit_rows(block))


def test_hybrid_search_builds_no_keys_of_pending_rows(tmp_path):
    shard = TermShard(tmp_path)
    shard.put_text(" ".join(map(str, range(1_000, 1_300))))
    view = shard.terms.get_view()
    (postings,), (segment,) = view.get_scored_postings(), view.get_segments()
    assert bytes(postings) in bytes(segment) and len(postings.obj) < len(postings) + 128 < 0.8 * len(segment)


def test_purge_removes_every_scored_term_of_a_deleted_document(tmp_path):
    shard = TermShard(tmp_path)
    shard.put_documents([Document(str(index), "other case") for index in range(3_000)])
    shard.put_text("Wojciechowskis")
    hashes = [value.tobytes() for value in LexicalModel(1).parse_query("Wojciechowskis").list_terms()["hash"]]

    def count_stored_hashes():
        shard.run_jobs(purge=True)
        contents = [
            *shard.terms.get_view().get_segments(),
            *(path.read_bytes() for path in shard.directory.iterdir()),
        ]
        return sum(value in b"".join(contents) for value in hashes)

    assert count_stored_hashes() == len(hashes) == 6
    shard.delete_documents(["only"])
    assert count_stored_hashes() == 0
