"""The words that several sites hold. Sites delete all others before they count terms or train.

Deleting a word from the text removes it from every part of a model: its terms, its character trigrams, its
bigrams and the rows that they train. A threshold on hashed features would not, because those collide.
"""

from collections import Counter
from collections.abc import Sequence
from itertools import chain

from tenbridge.encoder.features import locate_tokens, normalize_text
from tenbridge.training.samples import Pair, SiteSample
from tenbridge.training.vocabulary_sum import compute_cells, decode_shared_cells


def select_words(sample: SiteSample, max_word_count: int) -> list[str]:
    """Return the `max_word_count` words that occur in the most distinct texts and queries of `sample`."""
    counts: Counter[str] = Counter()
    for text in dict.fromkeys(chain(sample.texts, *sample.pairs, *sample.negative_pairs)):
        words = dict.fromkeys(text[start:stop] for start, stop in locate_tokens(text))
        counts.update(dict.fromkeys(map(normalize_text, words), 1))
    return [word for word, _ in counts.most_common(max_word_count)]


class Vocabulary:
    """`shared_cells` is the result of `select_shared_cells`. Without cells, the vocabulary has no word."""

    def __init__(self, shared_cells: bytes, key: bytes) -> None:
        self._is_cell_shared = decode_shared_cells(shared_cells)
        self._key = key
        self._is_word_shared: dict[str, bool] = {}

    def filter_text(self, text: str) -> str:
        """Replace each word that is not in the vocabulary by a space."""
        kept_parts, kept_start = [], 0
        for start, stop in locate_tokens(text):
            if not self._contains_word(text[start:stop]):
                kept_parts.append(text[kept_start:start])
                kept_start = stop
        return " ".join([*kept_parts, text[kept_start:]])

    def filter_pairs(self, pairs: Sequence[Pair]) -> list[Pair]:
        """A pair is left out if its query or its document has no word left."""
        filtered = {text: self.filter_text(text) for text in set(chain.from_iterable(pairs))}
        usable_texts = {text for text, remainder in filtered.items() if any(locate_tokens(remainder))}
        return [(filtered[pair[0]], filtered[pair[1]]) for pair in pairs if usable_texts.issuperset(pair)]

    def _contains_word(self, word: str) -> bool:
        if (is_shared := self._is_word_shared.get(word)) is None:
            cells = compute_cells(normalize_text(word), self._key, len(self._is_cell_shared))
            is_shared = self._is_word_shared[word] = bool(self._is_cell_shared[cells].all())
        return is_shared
