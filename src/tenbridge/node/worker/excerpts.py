"""Excerpts of documents, which stand for the queries of every kind and length in calibration."""

import random
from collections import Counter
from collections.abc import Sequence
from itertools import accumulate, chain, groupby, pairwise

from tenbridge.encoder.features import locate_tokens

# A large sample shows the templates of a small share of the rows. A small segment is cheap to search anyway.
_ROWS_PER_TEXT, _MIN_TEXT_COUNT, _MAX_TEXT_COUNT = 64, 128, 4_096
_MAX_CHARACTER_COUNT = 4 << 20
_TEXTS_PER_QUERY, _MIN_GROUP_SIZE, _MAX_GROUP_SIZE = 4, 32, 128
_KEYWORD_RANGE, _SHORT_RANGE = (1, 3), (4, 10)
# Whole documents stand for queries beyond the last range.
_PARAGRAPH_RANGES = ((11, 40), (41, 200))
_SHORT_WINDOW_CHARACTERS = 256
# Two documents that share this many consecutive words have them from a template.
_TEMPLATE_WORD_COUNT = 8
# The mean of fewer documents says too little about their kind.
_MIN_KIND_SIZE = 16

# Each word includes the separators after it.
Words = list[str]


def choose_text_count(row_count: int) -> int:
    """Return the number of texts for `create_query_groups`, for a segment of `row_count` rows."""
    return min(max(row_count // _ROWS_PER_TEXT, _MIN_TEXT_COUNT), _MAX_TEXT_COUNT)


def select_short_excerpt(text: str, generator: random.Random) -> str:
    """Takes constant time."""
    start = generator.randint(0, max(len(text) - _SHORT_WINDOW_CHARACTERS, 0))
    words = _split_words(text[start : start + _SHORT_WINDOW_CHARACTERS])
    return _select_words(words, generator.randint(*_SHORT_RANGE), generator)


def create_query_groups(texts: Sequence[str], generator: random.Random) -> list[list[str]]:
    """Return short and long paragraphs, and then keywords and whole passages for each kind of document.

    The last two come from the text that no template has given a document. If that is the smaller part, it is
    hard to find, because the template decides the document's lists. So such documents are their own kind.
    """
    shuffled = generator.sample(texts, len(texts))
    sizes = zip(shuffled, accumulate(map(len, shuffled)), strict=True)
    documents = [_split_words(text) for text, size in sizes if size <= _MAX_CHARACTER_COUNT]
    group_size = min(max(len(texts) // _TEXTS_PER_QUERY, _MIN_GROUP_SIZE), _MAX_GROUP_SIZE)
    groups = [_select_excerpts(documents, each, group_size, generator) for each in _PARAGRAPH_RANGES]
    runs_by_kind: tuple[list[list[Words]], ...] = ([], [])
    for words, runs in zip(documents, _find_free_runs(documents), strict=True):
        if runs:
            runs_by_kind[2 * sum(map(len, runs)) < len(words)].append(runs)
    for kind in runs_by_kind:
        if len(kind) >= _MIN_KIND_SIZE:
            groups.append(_select_excerpts(list(chain(*kind)), _KEYWORD_RANGE, group_size, generator))
            groups.append(
                ["".join(max(runs, key=len)[: _PARAGRAPH_RANGES[-1][1]]) for runs in kind[:group_size]]
            )
    return [group for group in groups if group]


def _split_words(text: str) -> Words:
    return [
        text[start:stop]
        for start, stop in pairwise([*(start for start, _ in locate_tokens(text)), len(text)])
    ]


def _select_words(words: Words, length: int, generator: random.Random) -> str:
    start = generator.randint(0, max(len(words) - length, 0))
    return "".join(words[start : start + length])


def _select_excerpts(
    texts: list[Words], length_range: tuple[int, int], count: int, generator: random.Random
) -> list[str]:
    """The length is uniform in its logarithm."""
    min_length, max_length = length_range
    usable, excerpts = [words for words in texts if len(words) >= min_length], []
    for words in generator.choices(usable, k=count) if usable else ():
        length = round(min_length * (min(max_length, len(words)) / min_length) ** generator.random())
        excerpts.append(_select_words(words, length, generator))
    return excerpts


def _find_free_runs(documents: list[Words]) -> list[list[Words]]:
    """Return each document's runs of words that are from no template."""
    sequences = [
        list(map(hash, zip(*(words[offset:] for offset in range(_TEMPLATE_WORD_COUNT)), strict=False)))
        for words in documents
    ]
    counts = Counter(chain.from_iterable(map(set, sequences)))
    runs = []
    for words, each in zip(documents, sequences, strict=True):
        remainder = list(words)
        for start, sequence in enumerate(each):
            if counts[sequence] > 1:
                remainder[start : start + _TEMPLATE_WORD_COUNT] = [""] * _TEMPLATE_WORD_COUNT
        runs.append([list(run) for is_free, run in groupby(remainder, bool) if is_free])
    return runs
