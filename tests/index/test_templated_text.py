"""Recall of queries of every length on form letters, in several builds, whose calibration is random."""

import random
import string

import numpy as np
import pytest

from benchmarks.form_letters import FormLetters, LetterLayout
from benchmarks.index.sites import compute_recalls, create_snapshot, select_scores
from benchmarks.passages import select_excerpt
from benchmarks.quality.simulation import open_model
from tenbridge.config import Settings
from tenbridge.encoder.loading import create_initial_model
from tenbridge.index.hybrid import LexicalSearch
from tenbridge.index.jobs import run_index_job
from tenbridge.index.version_index import VersionIndex
from tenbridge.node.worker.excerpts import choose_text_count, create_query_groups, select_short_excerpt
from tenbridge.training.candidate import create_candidate
from tenbridge.training.statistics import count_statistics
from tests.index.test_hybrid_properties import build_postings

ROW_COUNT, QUERY_COUNT, BUILD_COUNT = 60_000, 200, 2
LAYOUTS = {
    # The letters of one body spread over about a hundred lists, whose centroids score alike.
    "footer": LetterLayout(body_count=25, body_word_count=100, footer_word_count=200, skew=0),
    # A hit may share only the remark with the query, and so be in a list of another body.
    "remark": LetterLayout(12, 20, 0, 0, remark_word_count=25, remark_count=12_000),
    # The body decides the lists of a letter, so the letters with one remark are in unrelated lists.
    "short remark": LetterLayout(25, 100, 0, 0, remark_word_count=20, remark_count=12_000),
}


def create_passages(generator):
    words = [
        "".join(generator.choices(string.ascii_lowercase, k=generator.randint(3, 9))) for _ in range(8_000)
    ]
    draws = generator.choices(words, [1 / rank for rank in range(10, 8_010)], k=200_000)
    return [" ".join(draws[start : start + 10]) for start in range(0, len(draws), 10)]


def select_excerpts(texts, seed):
    generator = np.random.default_rng(seed)
    return [select_excerpt(text, generator, min_length=4) for text in texts]


class LetterSite:
    """One shard under the model of a round without training pairs."""

    def __init__(self, directory, layout):
        generator = random.Random(1)
        letters = FormLetters(1, create_passages(generator), layout)
        self.texts = letters.generate_texts(0, range(ROW_COUNT))
        base = open_model(create_initial_model(Settings()))
        candidate = create_candidate(base, None, count_statistics(base, self.texts[:2_048]), None)
        self.encoder = open_model(candidate.serialize(base.default_lexical_weight))
        self.index = VersionIndex(directory, self.encoder.dimension, [0], 0.95)
        self.index.append_vectors(0, 0, self.encoder.encode_documents(self.texts).astype(np.float16))
        self.snapshots = {0: create_snapshot(0, np.ones(ROW_COUNT, bool))}
        self.postings = ((build_postings(self.texts, 0, ROW_COUNT),),)
        new_texts = letters.generate_texts(1, range(QUERY_COUNT))
        bodies = [text.partition(" Reference ")[0].split() for text in new_texts]
        self.queries = {
            "excerpt": select_excerpts(new_texts, 0),
            "name": [" ".join(words[1:3]) for words in bodies],
            "last words": [" ".join(words[-20:]) for words in bodies],
            "body": [" ".join(words) for words in bodies],
            "letter": new_texts,
        }
        self.scans = [self._build_scan(seed) for seed in range(1, BUILD_COUNT + 1)]

    def _build_scan(self, seed):
        generator = random.Random(seed)
        texts = generator.sample(self.texts, choose_text_count(ROW_COUNT))
        samples = self.encoder.encode_queries(select_excerpts(texts, seed))
        groups = list(map(self.encoder.encode_queries, create_query_groups(texts, generator)))
        self.index.discard_segments()
        job = self.index.plan_job(self.snapshots)
        run_index_job(job, samples, query_groups=groups)
        self.index.install_job(job)
        return self.index.prepare_scan(self.snapshots, exact=False)

    def search_scores(self, scan, queries, limit, is_hybrid):
        limits, lexical = (limit,) * len(queries), None
        if is_hybrid:
            terms = tuple(self.encoder.lexical.parse_query(query).content for query in queries)
            lexical = LexicalSearch(self.postings, terms, (10,) * len(queries))
        return select_scores(
            [scan.search(self.encoder.encode_queries(queries).data, limits, lexical)], limits
        )


@pytest.fixture(scope="module", params=LAYOUTS)
def site(request, tmp_path_factory):
    return LetterSite(tmp_path_factory.mktemp("letters"), LAYOUTS[request.param])


@pytest.mark.parametrize("is_hybrid", [False, True], ids=["dense", "hybrid"])
@pytest.mark.parametrize("kind", ["excerpt", "name", "last words", "body", "letter"])
def test_recall_holds_in_every_build(site, kind, is_hybrid):
    queries, exact_scan = site.queries[kind], site.index.prepare_scan(site.snapshots, exact=True)
    exact_scores = site.search_scores(exact_scan, queries, 300, is_hybrid)
    assert all(scan.segments for scan in site.scans)
    recalls = {
        (build, limit): compute_recalls(
            site.search_scores(scan, queries, limit, is_hybrid), exact_scores, limit
        ).mean()
        for build, scan in enumerate(site.scans)
        for limit in (1, 10, 32, 300)
    }
    assert min(recalls.values()) >= 0.95, recalls


@pytest.mark.parametrize("separator", [" ", ""], ids=["spaced", "unspaced"])
def test_excerpts_cover_every_length_and_the_text_outside_templates(separator):
    """Each word is one Han character. One document in twenty is a letter."""
    generator, characters = random.Random(0), [chr(0x4E00 + index) for index in range(4_000)]
    template, note_words, remark_words = characters[:300], characters[1_000:2_000], characters[2_000:]
    texts = [separator.join(generator.sample(note_words, 200)) for _ in range(950)]
    texts += [separator.join(template + remark_words[20 * index :][:20]) for index in range(50)]
    groups = [["".join(each.split()) for each in group] for group in create_query_groups(texts, generator)]
    short, long, note_keywords, note_passages, keywords, passages = groups
    excerpts = ["".join(select_short_excerpt(text, generator).split()) for text in texts]
    for group, min_length, max_length in (
        (short, 11, 40),
        (long, 41, 200),
        (keywords, 1, 3),
        (excerpts, 4, 10),
    ):
        assert min_length <= min(map(len, group)) <= 1.1 * min_length
        assert 0.9 * max_length <= max(map(len, group)) <= max_length
    assert set("".join(note_keywords + note_passages)) <= set(note_words)
    assert set("".join(keywords)) <= set(remark_words)
    assert sorted("".join(passages)) == remark_words[:1_000] and set(map(len, passages)) == {20}


@pytest.mark.parametrize(
    ("texts", "group_count"), [([], 0), (["", " "], 0), (["one"] * 16, 2), (["a b c d e f g h"] * 16, 0)]
)
def test_short_and_equal_texts_give_fewer_groups(texts, group_count):
    assert len(create_query_groups(texts, random.Random(0))) == group_count
