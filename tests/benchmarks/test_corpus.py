import hashlib
import re
from collections import Counter

import numpy as np
import pytest

from benchmarks.case_notes import CaseNotes
from benchmarks.corpus import Corpus, QueryGenerator, QueryKind, compute_site_sizes, get_corpus


def test_any_document_is_reproducible_by_itself():
    texts = Corpus(1).generate_texts(3, range(2_000))
    assert Corpus(1).generate_texts(3, [1_999, 7]) == [texts[1_999], texts[7]]
    assert Corpus(1).generate_texts([2, 3], [7, 7])[1] == texts[7]
    assert Corpus(1).generate_texts(2, [7]) != [texts[7]]
    assert Corpus(2).generate_texts(3, [7]) != [texts[7]]


def test_documents_are_identical_on_every_machine():
    text = "\n".join(Corpus(1).generate_texts(0, range(1_000)))
    assert hashlib.sha256(text.encode()).hexdigest()[:16] == "25f0e42f08f07887"


def test_documents_have_the_stated_lengths_and_vocabulary():
    documents = [text.split() for site in range(8) for text in Corpus(1).generate_texts(site, range(5_000))]
    assert (min(map(len, documents)), max(map(len, documents))) == (30, 120)
    assert len({word for words in documents for word in words if word.islower()}) >= 100_000
    assert np.mean([words[-1].isdigit() for words in documents]) == pytest.approx(0.25, abs=0.02)


def test_sites_differ_in_size_and_topics():
    sizes = compute_site_sizes(4_000_000, 40)
    assert sum(sizes) == 4_000_000
    assert sizes[0] / sizes[-1] == pytest.approx(15, rel=0.01)
    frequent_topics = [
        {topic for topic, _ in Counter(get_corpus(1).compute_topics(site, range(20_000))).most_common(20)}
        for site in (0, 1)
    ]
    assert len(frequent_topics[0] & frequent_topics[1]) < 10


def test_queries_are_distinct_across_partitions_and_follow_the_mix():
    generators = [QueryGenerator(get_corpus(1), [200, 100], seed=5, partition=number) for number in (0, 1)]
    queries = [query for generator in generators for query in generator.generate_queries(5_000)]
    assert len({query.text for query in queries}) == 10_000
    long_queries = [query for query in queries if query.k == 100]
    assert len(long_queries) == pytest.approx(1_000, abs=120)
    assert all(50 <= len(query.text.split()) <= 200 for query in long_queries)


def test_identifier_query_holds_the_account_of_its_source():
    corpus = get_corpus(1)
    queries = QueryGenerator(corpus, [5_000, 1_000], seed=5).generate_queries(1_000)
    identifier_queries = [query for query in queries if query.kind == QueryKind.IDENTIFIER]
    assert identifier_queries
    for query in identifier_queries:
        account = corpus.generate_texts(query.site, [query.index])[0].split()[-1]
        assert account.isdigit() and account in query.text.split()


def test_training_queries_hold_synonyms_that_no_document_holds():
    corpus = get_corpus(1)
    document_words = set(" ".join(corpus.generate_texts(0, range(20_000))).split())
    query_words = " ".join(query for query, _ in corpus.generate_training_pairs(0, 1_000, 1_000)).split()
    assert 0.05 < np.mean([word not in document_words for word in query_words]) < 0.25


def test_case_notes_depend_only_on_seed_site_and_index():
    texts = CaseNotes(1).generate_texts(3, range(100))
    assert CaseNotes(1).generate_texts([3, 3], [99, 7]) == [texts[99], texts[7]]
    assert len({texts[7], *CaseNotes(1).generate_texts(2, [7]), *CaseNotes(2).generate_texts(3, [7])}) == 3


def test_queries_for_case_notes_are_distinct_and_name_the_account_of_their_source():
    corpus = CaseNotes(1)
    generators = [QueryGenerator(corpus, [5_000, 1_000], seed=5, partition=number) for number in (0, 1, 2)]
    queries = [query for generator in generators for query in generator.generate_queries(500)]
    assert len({query.text for query in queries}) == len(queries)
    identifier_queries = [query for query in queries if query.kind == QueryKind.IDENTIFIER]
    assert identifier_queries
    for query in identifier_queries:
        (account,) = re.findall(r"\d{10}", query.text)
        assert account in corpus.generate_texts(query.site, [query.index])[0]
