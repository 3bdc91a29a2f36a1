"""Valid searches that are refused, or that misread a spelling."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from tenbridge.gateway.search.queries import DEFAULT_TIMEOUT_MS
from tenbridge.terms.names import encode_names, match_names
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.process.support import Gateway, put_texts, repeat_in_background
from tests.terms.test_readings import MISS, classify_term


@pytest.mark.xfail(reason="a search first indexes all pending rows", raises=KnownIssueError, strict=False)
def test_term_searches_succeed_during_a_bulk_load_of_numbers(start_cluster):
    generator = random.Random(1)
    texts = [" ".join(map(str, generator.sample(range(100_000), 250))) for _ in range(1_000)]
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE | {"shards": 32})
    gateway, codes = Gateway(cluster), []

    def load_documents(prefix):
        put_texts(cluster, {f"{prefix}-{index}": text for index, text in enumerate(texts * 4)})

    def search_once():
        codes.append(gateway.search("cash", terms=["cash"], timeout_ms=DEFAULT_TIMEOUT_MS).get("code"))

    with repeat_in_background(search_once, interval_s=0.1), ThreadPoolExecutor(4) as executor:
        list(executor.map(load_documents, range(4)))
    with detect_known_issue():
        assert not any(codes), codes


@pytest.mark.xfail(reason="any word may be a title, or a further name", raises=AssertionError, strict=True)
@pytest.mark.parametrize(
    ("name", "text"),
    [("Barrister Ngozi Eze", "Ngozi Eze"), ("POPESCU ION VASILE", "CREDIT POPESCU ION RENT")],
)
def test_name_matches_without_an_outer_word(name, text):
    assert match_names(text, encode_names([name]))[0]


@pytest.mark.xfail(reason="names have no possible matches", raises=AssertionError, strict=True)
@pytest.mark.parametrize(
    ("name", "text"), [("Maria Rossi", "M. Rossi"), ("Robert Finch", "Bob Finch"), ("Li Xiuying", "李秀英")]
)
def test_name_matches_an_initial_a_nickname_or_another_script(name, text):
    assert match_names(text, encode_names([name]))[0]


@pytest.mark.xfail(reason="only suffixes of 8 to 12 digits have keys", raises=AssertionError, strict=True)
@pytest.mark.parametrize(
    ("term", "text"), [("1926819", "6016131926819"), ("12345678901", "30006000011234567890189")]
)
def test_account_inside_a_longer_number_is_a_hit_or_a_possible_match(term, text):
    assert classify_term(term, text) != MISS


@pytest.mark.xfail(reason="only spellings of the given words match", raises=AssertionError, strict=True)
@pytest.mark.parametrize(
    ("name", "text"),
    [("Robert Okafor", "Bob Okafor"), ("Maria Rossi", "M. Rossi"), ("Ivan Petrov", "Иван Петров")],
)
def test_name_matches_its_nickname_initial_or_transliteration(name, text):
    assert match_names(text, encode_names([name]))[0]
