"""The lexical part of a model version: consortium-wide term statistics, and the weight of BM25 in a score.

`_native/terms_source/scored_text.c` defines a text's terms, and `docs/reference/ranking.md` the score.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from tenbridge._native import terms as native
from tenbridge.encoder.folding import get_folding_table
from tenbridge.limits import MAX_LEXICAL_WEIGHT

# Document frequencies are a count-min sketch: a term is counted in one column of each row, so a rare term
# appears frequent only if it collides in both. The shifts equal those of scored_text.h.
_ROW_SHIFTS = (0, 24)
_COLUMN_COUNT = 1 << 18
DOCUMENT_COUNT_INDEX, TOTAL_LENGTH_INDEX, _FIRST_FREQUENCY_INDEX = range(3)
TERM_COUNTS_SIZE = _FIRST_FREQUENCY_INDEX + len(_ROW_SHIFTS) * _COLUMN_COUNT

# A term is published if it occurs in this many documents, and in this share of them.
MIN_PUBLISHED_FREQUENCY = 10
MIN_PUBLISHED_SHARE = 5e-5

_IDF_STEP = 1 / 16
_DEFAULT_AVERAGE_LENGTH = 64.0
_TEXTS_PER_BATCH = 4096
_QUERY_HEADER_BYTES = 4
_QUERY_TERM = np.dtype([("hash", np.uint64), ("weight", np.float32)])


class DocumentTerms(NamedTuple):
    """A CSR matrix with one row per text: its distinct terms, and their impact codes (`scored_terms.h`)."""

    offsets: NDArray[np.int64]
    hashes: NDArray[np.uint64]
    impact_codes: NDArray[np.uint8]
    total_length: int


class LexicalQuery(NamedTuple):
    """`content` is what sites receive (`scored_terms.h`), and is empty if the query has no scored term.

    `words` has each scored word's bit in a mask of matched terms, and its spelling, in the query's order.
    """

    content: bytes = b""
    words: tuple[tuple[int, str], ...] = ()

    def list_terms(self) -> NDArray[np.void]:
        """Return each term's `hash` and `weight`, in ascending order of the hashes."""
        return np.frombuffer(self.content[_QUERY_HEADER_BYTES:], _QUERY_TERM)


@dataclass(frozen=True, eq=False)
class LexicalModel:
    """`LexicalModel(weight)` has no statistics: all terms have the same IDF. Raises ValueError if invalid.

    With `omits_frequent_terms`, a query does not score a term with under a tenth of its stems' highest IDF.
    Rare stems count towards that IDF only in a query of up to three stems.
    """

    weight: float
    document_count: int = 0
    average_length: float = _DEFAULT_AVERAGE_LENGTH
    idf_codes: NDArray[np.uint8] = field(default_factory=lambda: np.ones((len(_ROW_SHIFTS), 1), np.uint8))
    omits_frequent_terms: bool = False

    def __post_init__(self) -> None:
        if not 0 <= self.weight <= MAX_LEXICAL_WEIGHT:
            raise ValueError(f"lexical weight={self.weight} is outside [0, {MAX_LEXICAL_WEIGHT}]")
        if not self.average_length >= 1:
            raise ValueError(f"average_length={self.average_length} is below 1")
        if len(self.idf_codes) != len(_ROW_SHIFTS) or not self.idf_codes.size or not self.idf_codes.all():
            raise ValueError(
                f"idf_codes has shape={self.idf_codes.shape}, expected {len(_ROW_SHIFTS)} rows without zeros"
            )
        # Fill the cache now: the first query may be parsed inside the event loop.
        get_folding_table()

    @classmethod
    def from_counts(cls, counts: NDArray[np.integer[Any]], weight: float) -> Self:
        """`counts` is a sum of results of `count_terms`. The model keeps no frequency of a rare term."""
        if counts.shape != (TERM_COUNTS_SIZE,):
            raise ValueError(f"counts has shape={counts.shape}, expected ({TERM_COUNTS_SIZE},)")
        if not (document_count := int(counts[DOCUMENT_COUNT_INDEX])):
            return cls(weight)
        threshold = max(MIN_PUBLISHED_FREQUENCY, MIN_PUBLISHED_SHARE * document_count)
        sketch = counts[_FIRST_FREQUENCY_INDEX:].reshape(len(_ROW_SHIFTS), -1)
        # Most unpublished terms are far below the threshold.
        frequencies = np.where(sketch >= threshold, sketch, threshold / 4)
        idf = np.log((document_count + 1) / (frequencies + 0.5))
        codes = np.clip(np.rint(idf / _IDF_STEP), 1, 255).astype(np.uint8)
        average_length = max(int(counts[TOTAL_LENGTH_INDEX]) / document_count, 1)
        return cls(weight, document_count, average_length, codes, omits_frequent_terms=True)

    @cached_property
    def _rare_code(self) -> int:
        return int(self.idf_codes.max())

    def parse_query(self, query: str) -> LexicalQuery:
        """Choose the query's scored terms, at most 16. A model of weight 0 scores none."""
        if not self.weight:
            return LexicalQuery()
        return LexicalQuery(
            *native.choose_query_terms(
                query,
                get_folding_table(),
                self.idf_codes,
                self._rare_code,
                self.weight,
                self.average_length,
                self.omits_frequent_terms,
            )
        )

    def compute_saturations(self) -> NDArray[np.float32]:
        """Return the share of a term's weight that a document gets, by impact code."""
        return np.frombuffer(native.compute_saturations(self.average_length), np.float32)

    def score_texts(self, queries: Sequence[str], texts: Sequence[str]) -> NDArray[np.float32]:
        """Return what hybrid ranking adds to the inner products, with one row per query."""
        query_terms = [self.parse_query(query).list_terms() for query in queries]
        documents = extract_terms(texts)
        order = np.argsort(documents.hashes)
        hashes = documents.hashes[order]
        text_indexes = np.repeat(np.arange(len(texts)), np.diff(documents.offsets))[order]
        saturations = self.compute_saturations()[documents.impact_codes[order]]
        scores = np.zeros((len(queries), len(texts)), np.float32)
        for row, terms in zip(scores, query_terms, strict=True):
            starts, stops = hashes.searchsorted(terms["hash"]), hashes.searchsorted(terms["hash"], "right")
            for weight, start, stop in zip(terms["weight"], starts, stops, strict=True):
                row[text_indexes[start:stop]] += weight * saturations[start:stop]
        return scores


def extract_terms(texts: Sequence[str]) -> DocumentTerms:
    if isinstance(texts, str):
        raise TypeError("texts is one str, expected a sequence of str")
    offsets, hashes, codes, total_length = native.extract_scored_terms(
        tuple([text.encode(errors="surrogatepass") for text in texts]), get_folding_table()
    )
    return DocumentTerms(
        np.frombuffer(offsets, np.int64),
        np.frombuffer(hashes, np.uint64),
        np.frombuffer(codes, np.uint8),
        total_length,
    )


def count_terms(texts: Sequence[str]) -> NDArray[np.uint32]:
    """Return TERM_COUNTS_SIZE additive values: the document count, total length and document frequencies."""
    counts = np.zeros(TERM_COUNTS_SIZE, np.int64)
    counts[DOCUMENT_COUNT_INDEX] = len(texts)
    sketch = counts[_FIRST_FREQUENCY_INDEX:].reshape(len(_ROW_SHIFTS), -1)
    for start in range(0, len(texts), _TEXTS_PER_BATCH):
        documents = extract_terms(texts[start : start + _TEXTS_PER_BATCH])
        counts[TOTAL_LENGTH_INDEX] += documents.total_length
        for row, shift in zip(sketch, _ROW_SHIFTS, strict=True):
            np.add.at(row, ((documents.hashes >> shift) % _COLUMN_COUNT).astype(np.int64), 1)
    return counts.astype(np.uint32)
