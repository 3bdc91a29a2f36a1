"""A corpus of templated text: a name, one of some bodies, a reference number and a common footer."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from benchmarks.corpus import BaseCorpus, Integers, QueryKind, QueryPlan, compute_hashes, extract_bits
from benchmarks.passages import select_excerpt

_SYLLABLES = [consonant + vowel for consonant in "bdfgklmnprstvz" for vowel in "aeiou"]
_FIRST_NAME_COUNT, _LAST_NAME_COUNT = 400, 8_000


class LetterLayout(NamedTuple):
    """The frequency of a body falls with its rank to the power `skew`. A remark is free text."""

    body_count: int
    body_word_count: int
    footer_word_count: int
    skew: float
    remark_word_count: int = 0
    remark_count: int = 50_000


LAYOUTS = (
    LetterLayout(100, 100, 200, 0),
    LetterLayout(50, 60, 150, 0),
    LetterLayout(8, 25, 0, 0),
    LetterLayout(400, 60, 80, 1),
    LetterLayout(100, 100, 200, 0),
    LetterLayout(50, 60, 150, 0),
    LetterLayout(30, 60, 100, 0, 15),
    LetterLayout(10, 100, 400, 0, 5),
    LetterLayout(200, 40, 100, 0.7, 40),
    LetterLayout(3, 150, 0, 0, 0),
)


class FormLetters(BaseCorpus):
    """The bodies and the footer are cut from `passages`. A letter's topic is its body."""

    def __init__(self, seed: int, passages: Sequence[str], layout: LetterLayout) -> None:
        self.seed = seed
        self._key = compute_hashes(np.array([seed], np.uint64), 4)
        random = np.random.default_rng(seed)

        def join_passages(word_count: int) -> str:
            numbers = random.integers(len(passages), size=word_count)
            return " ".join(" ".join([passages[number] for number in numbers]).split()[:word_count])

        def create_names(count: int, syllable_count: int) -> list[str]:
            return ["".join(each).title() for each in random.choice(_SYLLABLES, (count, syllable_count))]

        self.bodies = [join_passages(layout.body_word_count) for _ in range(layout.body_count)]
        self._footer = join_passages(layout.footer_word_count)
        self._first_names = create_names(_FIRST_NAME_COUNT, 2)
        self._last_names = create_names(_LAST_NAME_COUNT, 3)
        remark_count = layout.remark_count if layout.remark_word_count else 0
        self._remarks = [f"{join_passages(layout.remark_word_count)} " for _ in range(remark_count)] or [""]
        weights = np.arange(1.0, layout.body_count + 1) ** -layout.skew
        self._body_bounds = np.cumsum(weights / weights.sum())

    def generate_texts(self, site: ArrayLike, indices: ArrayLike) -> list[str]:
        remarks = [self._remarks[draw % len(self._remarks)] for draw in self._draw_integers(site, indices, 4)]
        return [
            f"Dear {name}, {self.bodies[body]} {remark}Reference {reference}. {self._footer}"
            for (name, body, reference), remark in zip(
                self._describe_letters(site, indices), remarks, strict=True
            )
        ]

    def compute_topics(self, sites: ArrayLike, indices: ArrayLike) -> Integers:
        shares = self._draw_integers(sites, indices, 0) / 2**40
        return np.minimum(self._body_bounds.searchsorted(shares), len(self.bodies) - 1)

    def find_accounts(self, sites: ArrayLike, indices: ArrayLike) -> NDArray[np.bool_]:
        return np.ones(np.shape(indices), np.bool_)

    def generate_query_texts(self, plan: QueryPlan, random: np.random.Generator) -> list[str]:
        """A long query is its source's body with another name and no footer."""
        texts = []
        letters = self._describe_letters(plan.sites, plan.indices)
        for kind, (name, body, reference) in zip(plan.kinds, letters, strict=True):
            excerpt = select_excerpt(f"{name} {self.bodies[body]}", random)
            if kind == QueryKind.LONG:
                texts.append(f"{random.choice(self._last_names)} {self.bodies[body]}")
            else:
                texts.append(excerpt if kind == QueryKind.SHORT else f"{reference} {excerpt.split()[0]}")
        return texts

    def _draw_integers(self, sites: ArrayLike, indices: ArrayLike, counter: int) -> Integers:
        keys = compute_hashes(compute_hashes(self._key, sites), indices)
        return extract_bits(compute_hashes(keys, counter), 0, 40)

    def _describe_letters(self, sites: ArrayLike, indices: ArrayLike) -> list[tuple[str, int, int]]:
        """Return each letter's name, body number and reference number."""
        first, last, references = (self._draw_integers(sites, indices, counter) for counter in (1, 2, 3))
        names = [
            f"{self._first_names[first_number]} {self._last_names[last_number]}"
            for first_number, last_number in zip(
                first % _FIRST_NAME_COUNT, last % _LAST_NAME_COUNT, strict=True
            )
        ]
        bodies, references = self.compute_topics(sites, indices), references % (9 * 10**9) + 10**9
        return list(zip(names, bodies.tolist(), references.tolist(), strict=True))
