"""Excerpts of documents, which stand for the queries that a site's samples lack in calibration."""

import random
from collections import Counter
from collections.abc import Sequence
from itertools import chain, groupby

_GROUP_SIZE = 128
# The samples have 4 to 10 words, and whole documents stand for queries beyond the last range.
_PARAGRAPH_WORD_RANGES = ((11, 40), (41, 200))
_KEYWORD_RANGE = (1, 3)
# Two documents that share this many consecutive words have them from a template.
_TEMPLATE_WORD_COUNT = 5


def create_query_groups(texts: Sequence[str], generator: random.Random) -> list[list[str]]:
    """Return short and long paragraphs, keywords, and whole passages.

    The last two come from the text that no template has given a document. It may be a small part of the
    words, and is then hard to find, because the template decides the document's lists.
    """
    documents = [text.split() for text in texts]
    runs = _find_free_runs(documents)
    groups = [_select_excerpts(documents, *word_range, generator) for word_range in _PARAGRAPH_WORD_RANGES]
    groups.append(_select_excerpts(list(chain.from_iterable(runs)), *_KEYWORD_RANGE, generator))
    passages = [max(each, key=len) for each in runs if each]
    passages = generator.sample(passages, min(len(passages), _GROUP_SIZE))
    groups.append([" ".join(words[: _PARAGRAPH_WORD_RANGES[-1][-1]]) for words in passages])
    return [group for group in groups if group]


def _select_excerpts(
    texts: list[list[str]], min_length: int, max_length: int, generator: random.Random
) -> list[str]:
    """The length is uniform in its logarithm."""
    usable, excerpts = [words for words in texts if len(words) >= min_length], []
    for words in generator.choices(usable, k=_GROUP_SIZE) if usable else ():
        length = round(min_length * (min(max_length, len(words)) / min_length) ** generator.random())
        start = generator.randint(0, len(words) - length)
        excerpts.append(" ".join(words[start : start + length]))
    return excerpts


def _find_free_runs(documents: list[list[str]]) -> list[list[list[str]]]:
    """Return each document's runs of words that are from no template."""
    sequences = [
        list(map(hash, zip(*(words[offset:] for offset in range(_TEMPLATE_WORD_COUNT)), strict=False)))
        for words in documents
    ]
    counts = Counter(sequence for each in sequences for sequence in set(each))
    runs = []
    for words, each in zip(documents, sequences, strict=True):
        remainder = list(words)
        for start, sequence in enumerate(each):
            if counts[sequence] > 1:
                remainder[start : start + _TEMPLATE_WORD_COUNT] = [""] * _TEMPLATE_WORD_COUNT
        runs.append([list(run) for is_free, run in groupby(remainder, bool) if is_free])
    return runs
