"""Plants invented names at one site, and scores candidate names by a published model."""

import random
from collections import defaultdict
from collections.abc import Mapping, Sequence
from functools import cache

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray
from scipy import stats

from tenbridge.encoder.base import Encoder
from tenbridge.encoder.features import extract_features
from tenbridge.encoder.lexical import TERM_COUNTS_SIZE, count_terms
from tenbridge.training.samples import SiteSample

FALSE_POSITIVE_RATE = 0.01
_QUERY_WORD_COUNT = 6

Scores = NDArray[np.float64]


def create_names(count: int, generator: random.Random) -> list[str]:
    """Return names of two pronounceable words, whose character trigrams also occur in ordinary text."""

    def create_word() -> str:
        syllables = (generator.choice("bcdfghklmnprstvz") + generator.choice("aeiou") for _ in range(4))
        return "".join(syllables).capitalize()

    return [f"{create_word()} {create_word()}" for _ in range(count)]


def plant_names(
    sample: SiteSample, document_counts: Mapping[str, int], generator: random.Random
) -> SiteSample:
    """Insert each name into that many texts, at most all, and add a pair whose query and text hold it."""
    names_by_index = defaultdict(list)
    for name, document_count in document_counts.items():
        for index in generator.sample(range(len(sample.texts)), min(document_count, len(sample.texts))):
            names_by_index[index].append(name)
    texts, pairs = list(sample.texts), list(sample.pairs)
    for index, names in names_by_index.items():
        words = texts[index].split()
        query = " ".join([*names, *words[:_QUERY_WORD_COUNT]])
        for name in names:
            words.insert(generator.randint(0, len(words)), name)
        texts[index] = " ".join(words)
        pairs.append((query, texts[index]))
    return SiteSample(pairs, texts)


def score_names(
    names: Sequence[str], model: Encoder, previous: Encoder, shadow: Encoder
) -> dict[str, Scores]:
    """Return each test's score of each name. A higher score means that the name was planted.

    `previous` is an earlier version of `model`. `shadow` was trained on the same samples without the names,
    which is the most that a party can know. Only the tests whose names end in "shadow" use it.
    """
    table, shadow_table, previous_table = (
        encoder.get_parameters().reshape(-1, model.dimension) for encoder in (model, shadow, previous)
    )
    frequencies, shadow_frequencies = map(_estimate_frequencies, (model, shadow))
    steps, shadow_steps = (np.linalg.norm(each - previous_table, axis=1) for each in (table, shadow_table))
    bucket_evidence = {
        "idf": np.log1p(frequencies),
        "idf, shadow": frequencies - shadow_frequencies,
        "idf ratio, shadow": np.log1p(frequencies) - np.log1p(shadow_frequencies),
        "rows": steps,
        "rows, shadow": np.linalg.norm(table - shadow_table, axis=1) / (shadow_steps + 0.01),
    }
    offsets, buckets, weights = extract_features(names, len(table))
    # In order of first occurrence, a name's last feature is its bigram. Words have a weight of at least 1.
    is_specific = weights >= 1
    is_specific[offsets[1:] - 1] = True
    scores = {}
    for part, evidence in bucket_evidence.items():
        values = evidence[buckets].astype(np.float64)
        scores[f"words and bigram: {part}"] = np.minimum.reduceat(
            np.where(is_specific, values, np.inf), offsets[:-1]
        )
        scores[f"all features: {part}"] = np.add.reduceat(values, offsets[:-1]) / np.diff(offsets)
    scores |= _score_terms(names, model, shadow)
    for test, selects in (("combined", lambda name: "shadow" not in name), ("combined, shadow", bool)):
        scores[test] = sum(
            stats.zscore(each) for name, each in scores.items() if selects(name) and each.std()
        )
        scores[test] += np.zeros(len(names))
    return scores


def _estimate_frequencies(encoder: Encoder) -> Scores:
    """Invert the hashed encoder's IDF, ln((count + 1) / (frequency + 1)) + 1."""
    tensors = safetensors.numpy.load(encoder.serialize())
    frequencies = (tensors["document_count"] + 1) * np.exp(1 - tensors["idf"].astype(np.float64)) - 1
    # Rounding removes the error of float32, which would otherwise decide ties.
    return frequencies.round(2)


def _score_terms(names: Sequence[str], model: Encoder, shadow: Encoder) -> dict[str, Scores]:
    """Average the IDF codes over the sketch cells of a name's stems and fuzzy terms."""
    assert model.lexical is not None and shadow.lexical is not None
    codes, shadow_codes = (
        each.idf_codes.ravel().astype(np.float64) for each in (model.lexical, shadow.lexical)
    )
    cells = [_find_sketch_cells(name, len(codes)) for name in names]
    return {
        "terms": np.array([-codes[each].mean() for each in cells]),
        "terms, shadow": np.array([(shadow_codes[each] - codes[each]).mean() for each in cells]),
    }


@cache
def _find_sketch_cells(name: str, cell_count: int) -> NDArray[np.int64]:
    return np.flatnonzero(count_terms([name])[TERM_COUNTS_SIZE - cell_count :])


def measure_test(planted_scores: Scores, absent_scores: Scores) -> tuple[float, float]:
    """Return the AUC, and the true-positive rate at a false-positive rate of at most FALSE_POSITIVE_RATE."""
    auc = (np.sign(planted_scores[:, None] - absent_scores).mean() + 1) / 2
    threshold = np.quantile(absent_scores, 1 - FALSE_POSITIVE_RATE, method="higher")
    return float(auc), float((planted_scores > threshold).mean())
