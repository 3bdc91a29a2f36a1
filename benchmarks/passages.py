"""A corpus of real text: each document joins three random lines of a file of passages."""

from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike, NDArray

from benchmarks.corpus import BaseCorpus, Integers, QueryKind, QueryPlan, compute_hashes

PASSAGES_PER_DOCUMENT = 3
# The first passages occur in no document.
HELD_OUT_COUNT = 20_000
_PASSAGES_PER_LONG_QUERY = 20


def select_excerpt(text: str, random: np.random.Generator, min_length: int = 5) -> str:
    words, length = text.split(), random.integers(min_length, 11)
    return " ".join(words[random.integers(max(len(words) - length, 0) + 1) :][:length])


class Passages(BaseCorpus):
    """Documents have no topics and no accounts."""

    def __init__(self, seed: int, path: Path) -> None:
        self.seed = seed
        self._key = compute_hashes(np.array([seed], np.uint64), 3)
        self._passages = path.read_text().split("\n")

    def generate_texts(self, site: ArrayLike, indices: ArrayLike) -> list[str]:
        keys = compute_hashes(compute_hashes(self._key, site), indices)
        draws = compute_hashes(keys[:, None], np.arange(PASSAGES_PER_DOCUMENT))
        numbers = HELD_OUT_COUNT + draws % np.uint64(len(self._passages) - HELD_OUT_COUNT)
        return [" ".join([self._passages[number] for number in row]) for row in numbers.tolist()]

    def compute_topics(self, sites: ArrayLike, indices: ArrayLike) -> Integers:
        return np.zeros(np.shape(indices), np.int64)

    def find_accounts(self, sites: ArrayLike, indices: ArrayLike) -> NDArray[np.bool_]:
        return np.zeros(np.shape(indices), np.bool_)

    def generate_query_texts(self, plan: QueryPlan, random: np.random.Generator) -> list[str]:
        """Every query is an excerpt of its source."""
        return [select_excerpt(text, random) for text in self.generate_texts(plan.sites, plan.indices)]

    def generate_held_out_query(self, kind: QueryKind, random: np.random.Generator) -> str:
        """A short query is an excerpt of one passage. A long query has 50 to 200 words of several."""
        numbers = random.integers(HELD_OUT_COUNT, size=_PASSAGES_PER_LONG_QUERY)
        if kind != QueryKind.LONG:
            return select_excerpt(self._passages[numbers[0]], random)
        words = " ".join([self._passages[number] for number in numbers]).split()
        return " ".join(words[: random.integers(50, 201)])
