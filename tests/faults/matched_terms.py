"""The documented meaning of `matched_terms`, evaluated without the product's tokenizer and stemmer."""

from functools import lru_cache

from tests.faults.conditions import split_words
from tests.faults.history import get_ranking

MAX_SCORED_WORD_COUNT = 16
# Two random words can have one stem. They then share a prefix of at least this length.
MIN_STEM_LENGTH = 3


@lru_cache(maxsize=1 << 16)
def get_word_set(text):
    return frozenset(split_words(text))


def has_correct_terms(record, hit, text):
    """Whether the `matched_terms` of `hit`, if it has any, are right for the document `text`."""
    if "matched_terms" not in hit:
        return True
    terms, query = hit["matched_terms"], record.request["query"]
    if get_ranking(record) == "dense":
        return not terms
    query_words, folded_text = get_word_set(query), text.casefold()
    # Which words of a longer query are scored depends on the version's statistics.
    required = query_words & get_word_set(text) if len(query_words) <= MAX_SCORED_WORD_COUNT else set()
    return (
        len(set(terms)) == len(terms) <= MAX_SCORED_WORD_COUNT
        and required <= {term.casefold() for term in terms}
        and all(term in query and term.casefold()[:MIN_STEM_LENGTH] in folded_text for term in terms)
    )
