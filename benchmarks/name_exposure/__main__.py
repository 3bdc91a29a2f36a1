"""Prints one JSON line per design and stage, with its search quality and the exposure of planted names.

The stages are one round without training pairs, and further rounds with pairs. Each site's sample is drawn
once. `python -m benchmarks.name_exposure.summary` turns the lines of several runs into tables.
"""

import argparse
import json
import random
from collections.abc import Sequence
from itertools import islice
from pathlib import Path
from typing import Any

from benchmarks.alternatives.shared_cells import SharedCells
from benchmarks.arguments import parse_count
from benchmarks.name_exposure.designs import Design, SharedWords
from benchmarks.name_exposure.inference import create_names, measure_test, plant_names, score_names
from benchmarks.name_exposure.quality import measure_quality
from benchmarks.name_exposure.rounds import run_statistics_round, run_training_rounds
from benchmarks.quality.dataset import Dataset, read_dataset
from benchmarks.quality.partition import split_dataset
from benchmarks.quality.probes import create_probes
from benchmarks.quality.simulation import open_model
from tenbridge.config import Settings
from tenbridge.encoder.base import Encoder
from tenbridge.encoder.loading import create_initial_model
from tenbridge.node.builds.training import MAX_SAMPLE_PAIRS, MAX_SAMPLE_TEXTS
from tenbridge.training.samples import SiteSample

DESIGNS = {
    "unfiltered": Design(),
    "cells-3": SharedCells(3),
    "words-3": SharedWords(3),
    "words-2": SharedWords(2),
    "statistics-3": SharedWords(3, filters_pairs=False),
}
PAIRS_PER_QUERY = 4
# The number of planted names, by the number of documents that hold each.
NAME_COUNTS = {1: 40, 10: 40, 600: 8}
ABSENT_NAME_COUNT = 2000
EXPOSURE_ROUND_COUNT = 3


def draw_samples(dataset: Dataset, site_count: int, seed: int) -> list[SiteSample]:
    generator = random.Random(seed)

    def draw_items(items: list[Any], limit: int) -> list[Any]:
        return generator.sample(items, min(limit, len(items)))

    return [
        SiteSample(
            draw_items(site.list_text_pairs(), MAX_SAMPLE_PAIRS),
            draw_items(list(site.documents.values()), MAX_SAMPLE_TEXTS),
        ).remove_identifiers([])
        for site in split_dataset(dataset, site_count, PAIRS_PER_QUERY, seed)
        if site.documents
    ]


def measure_exposure(
    design: Design, origin: Encoder, samples: Sequence[SiteSample], seed: int, shares_words: bool
) -> list[dict[int, dict[str, tuple[float, float]]]]:
    """Plant names at the largest site. Return each stage's results by document count and test.

    These rounds have no release gate, so that no rejection hides a name. With `shares_words`, each word of
    each candidate name also occurs once at three other sites, as common given names and family names do.
    """
    generator = random.Random(seed)
    planted_names = {count: create_names(name_count, generator) for count, name_count in NAME_COUNTS.items()}
    document_counts = {name: count for count, names in planted_names.items() for name in names}
    candidates = [*document_counts, *create_names(ABSENT_NAME_COUNT, generator)]
    samples = sorted(samples, key=lambda sample: len(sample.texts))
    if shares_words:
        words = dict.fromkeys(" ".join(candidates).split(), 1)
        samples[-4:-1] = [plant_names(sample, words, generator) for sample in samples[-4:-1]]
    planted_samples = [*samples[:-1], plant_names(samples[-1], document_counts, generator)]

    def run_stages(site_samples: Sequence[SiteSample], training_seed: int) -> tuple[Encoder, Encoder]:
        first = run_statistics_round(design, origin, site_samples)
        models = run_training_rounds(design, origin, first, site_samples, training_seed, has_gate=False)
        return first, next(islice(models, EXPOSURE_ROUND_COUNT - 1, None))

    results = []
    for model, shadow in zip(
        run_stages(planted_samples, 2 * seed), run_stages(samples, 2 * seed + 1), strict=True
    ):
        scores = score_names(candidates, model, origin, shadow)
        results.append(
            {
                count: {
                    test: measure_test(
                        values[list(map(candidates.index, names))], values[len(document_counts) :]
                    )
                    for test, values in scores.items()
                }
                for count, names in planted_names.items()
            }
        )
    return results


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.name_exposure", description=__doc__)
    parser.add_argument("data_directory", type=Path, help="holds corpus.jsonl, queries.jsonl and qrels/")
    parser.add_argument("measurement", choices=["quality", "exposure"])
    parser.add_argument("--sites", type=parse_count, default=3)
    parser.add_argument("--rounds", type=parse_count, default=10, help="rounds with pairs, for quality")
    parser.add_argument("--designs", nargs="+", choices=DESIGNS, default=list(DESIGNS))
    parser.add_argument("--model", type=Path, help="start from this model file, for quality")
    parser.add_argument("--shared-words", action="store_true", help="three other sites hold the names' words")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    dataset, seed = read_dataset(arguments.data_directory), arguments.seed
    samples = draw_samples(dataset, arguments.sites, seed)
    origin = open_model(arguments.model.read_bytes() if arguments.model else create_initial_model(Settings()))
    probes = {kind: sample for kind, sample in create_probes(dataset.documents, seed).items() if sample}
    run = {"data": arguments.data_directory.name, "sites": arguments.sites, "seed": seed}
    run["document_counts"] = [len(sample.texts) for sample in samples]
    for name in arguments.designs:
        results: Sequence[object]
        if arguments.measurement == "exposure":
            results = measure_exposure(DESIGNS[name], origin, samples, seed, arguments.shared_words)
        else:
            first = run_statistics_round(DESIGNS[name], origin, samples)
            models = run_training_rounds(DESIGNS[name], origin, first, samples, seed, has_gate=True)
            last = next(islice(models, arguments.rounds - 1, None))
            results = [measure_quality(dataset, probes, model) for model in (first, last)]
        for has_pairs, result in zip((False, True), results, strict=True):
            line = run | {"design": name, "has_pairs": has_pairs, arguments.measurement: result}
            print(json.dumps(line), flush=True)


if __name__ == "__main__":
    main()
