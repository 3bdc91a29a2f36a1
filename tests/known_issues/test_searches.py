"""Valid searches that are refused, or that misread a spelling."""

from itertools import product

import numpy as np
import pytest

from tenbridge.errors import LimitExceededError
from tenbridge.node.state.backlog import MAX_ENTRY_COST, MAX_NODE_BACKLOG_BYTES
from tenbridge.protocol.chunk_ids import get_record_chunk_id
from tenbridge.protocol.documents import Document
from tenbridge.terms.names import encode_names, match_names
from tests.index.support import IndexedShards, create_vectors, normalize_rows
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.terms.support import TermShard
from tests.terms.test_possible_names import classify_name
from tests.terms.test_readings import HIT, MISS, classify_term
from tests.training.test_vocabulary import create_random_words


@pytest.mark.xfail(reason="an entry holds whole records", raises=KnownIssueError, strict=True)
def test_largest_record_of_numbers_is_indexed_in_steps_of_bounded_cost(tmp_path):
    shard, text = TermShard(tmp_path), "12 34 56 78 " * 20_000
    shard.put_documents([Document(get_record_chunk_id("a", index), text) for index in range(32)])
    with detect_known_issue():
        assert shard.terms.count_backlog_bytes() <= MAX_NODE_BACKLOG_BYTES + MAX_ENTRY_COST


@pytest.mark.xfail(reason="only some suffixes have keys", raises=AssertionError, strict=True)
@pytest.mark.parametrize(
    ("term", "text"), [("1926819", "6016131926819"), ("12345678901", "30006000011234567890189")]
)
def test_account_inside_a_longer_number_is_a_hit_or_a_possible_match(term, text):
    assert classify_term(term, text) != MISS


@pytest.mark.xfail(reason="only spellings of the given words match", raises=AssertionError, strict=True)
@pytest.mark.parametrize(
    ("name", "text"),
    [("Robert Okafor", "Bob Okafor"), ("Ivan Petrov", "Иван Петров"), ("Li Xiuying", "李秀英")],
)
def test_nickname_or_transliteration_is_a_hit_or_a_possible_match(tmp_path, name, text):
    assert classify_name(TermShard(tmp_path), name, text) != "miss"


@pytest.mark.xfail(reason="metadata has keys only for whole words", raises=AssertionError, strict=True)
def test_initial_in_metadata_is_a_possible_match(tmp_path):
    assert classify_name(TermShard(tmp_path), "Maria Rossi", "A note", {"customer": "M. Rossi"}) != "miss"


@pytest.mark.xfail(reason="calibration sees too few such rows", raises=KnownIssueError, strict=True)
def test_dense_search_finds_the_remarks_of_a_rare_template(tmp_path):
    """In 1% of the rows, a topic decides the lists, and five rows share each remark."""
    remarks = normalize_rows(np.random.default_rng(3).standard_normal((60, 128)))
    letters = normalize_rows(create_vectors(300, 128, 4, noise=0.2) + 0.5 * np.repeat(remarks, 5, axis=0))
    node = IndexedShards(tmp_path, 128)
    node.add_vectors(np.concatenate([create_vectors(30_000, 128, 2, noise=0.5), letters]))
    node.run_jobs(create_vectors(512, 128, 1))
    assert node.uses_segments()
    recall = node.measure_recall(remarks)
    with detect_known_issue():
        assert recall >= 0.95, recall


@pytest.mark.xfail(reason="a statement line has two numbers in that form", raises=AssertionError, strict=True)
def test_amount_is_no_hit_in_a_spaced_amount_with_a_decimal_point():
    assert classify_term("$500", "a transfer of 9 500.00") != HIT


@pytest.mark.xfail(reason="a repeated word has many assignments", raises=LimitExceededError, strict=True)
def test_names_with_nine_repeated_words_match_a_list_of_them_all():
    syllables = (["Bak", "Dum", "Fol", "Gir"], ["ane", "iso", "otu", "ury"], ["lt", "mp", "ng", "sk"])
    names = [f"{''.join(each)} bin Ali bin Ali bin Ali bin Ali Al Ali" for each in product(*syllables)]
    assert all(match_names(", ".join(names), encode_names(names))[: len(names)])


@pytest.mark.xfail(reason="BM25 rewards a repeated word", raises=KnownIssueError, strict=True)
def test_own_text_of_a_form_letter_is_its_exact_top_hit(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    loader, analyst = cluster.create_client(role="loader"), cluster.create_client()
    text = " ".join(create_random_words(100, seed=1))
    loader.put_document("own", text)
    (hit,) = analyst.search(text, exact=True).hits
    loader.put_document("other", f"{text} {hit.matched_terms[0]}")
    assert analyst.search(text, k=1, exact=True, ranking="dense").hits[0].id == "own"
    (hit,) = analyst.search(text, k=1, exact=True).hits
    with detect_known_issue():
        assert hit.id == "own"
