"""The words that several sites hold. Sites delete all others before they count terms or train.

Deleting a word from the text removes it from every part of a model: its terms, its character trigrams, its
bigrams and the rows that they train. A threshold on hashed features would not, because those collide.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import chain

from tenbridge.encoder.features import locate_tokens, normalize_text, split_at_tokens
from tenbridge.training.samples import Pair, SiteSample
from tenbridge.training.vocabulary_sum import compute_cells, decode_shared_cells

# A lookup has a fixed cost, whatever its number of words.
_TEXTS_PER_LOOKUP = 64


def select_words(sample: SiteSample, max_word_count: int) -> list[str]:
    """Return the `max_word_count` words that occur in the most distinct texts and queries of `sample`."""
    counts: Counter[str] = Counter()
    for text in dict.fromkeys(chain(sample.texts, *sample.pairs, *sample.negative_pairs)):
        if text.isascii():
            words: Iterable[str] = split_at_tokens(normalize_text(text))[1::2]
        else:
            words = map(normalize_text, dict.fromkeys(split_at_tokens(text)[1::2]))
        # A mapping would be counted in Python.
        counts.update(dict.fromkeys(words).keys())
    return [word for word, _ in counts.most_common(max_word_count)]


class Vocabulary:
    """`shared_cells` is the result of `select_shared_cells`. Without cells, the vocabulary has no word."""

    def __init__(self, shared_cells: bytes, key: bytes) -> None:
        self._is_cell_shared = decode_shared_cells(shared_cells)
        self._key = key
        # Each word that has been looked up maps to itself, or to a space.
        self._replacements: dict[str, str] = {}

    def filter_text(self, text: str) -> str:
        """Replace each word that is not in the vocabulary by a space."""
        return self.filter_texts([text])[0]

    def filter_texts(self, texts: Sequence[str]) -> list[str]:
        remainders = []
        for start in range(0, len(texts), _TEXTS_PER_LOOKUP):
            part_lists = list(map(split_at_tokens, texts[start : start + _TEXTS_PER_LOOKUP]))
            words = set(chain.from_iterable(parts[1::2] for parts in part_lists))
            self._look_up_words(list(words.difference(self._replacements)))
            for parts in part_lists:
                parts[1::2] = map(self._replacements.__getitem__, parts[1::2])
                remainders.append("".join(parts))
        return remainders

    def filter_pairs(self, pairs: Sequence[Pair]) -> list[Pair]:
        """A pair is left out if its query or its document has no word left."""
        texts = list(set(chain.from_iterable(pairs)))
        filtered = dict(zip(texts, self.filter_texts(texts), strict=True))
        usable_texts = {text for text, remainder in filtered.items() if any(locate_tokens(remainder))}
        return [(filtered[pair[0]], filtered[pair[1]]) for pair in pairs if usable_texts.issuperset(pair)]

    def _look_up_words(self, words: list[str]) -> None:
        cells = compute_cells(map(normalize_text, words), self._key, len(self._is_cell_shared))
        for word, is_shared in zip(words, self._is_cell_shared[cells].min(axis=1).tolist(), strict=True):
            self._replacements[word] = word if is_shared else " "
