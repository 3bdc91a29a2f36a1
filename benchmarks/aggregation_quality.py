"""Measures what each step of a private round costs in nDCG@10, against plain averaging.

Masks cancel exactly, so they are left out. Usage: python -m benchmarks.aggregation_quality BEIR_DIRECTORY
"""

import argparse
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from benchmarks.quality.dataset import read_dataset
from benchmarks.quality.partition import split_dataset
from benchmarks.quality.scoring import evaluate_encoder
from benchmarks.quality.simulation import aggregate_updates, open_model
from tenbridge.config import Settings
from tenbridge.encoder.base import Encoder
from tenbridge.encoder.loading import create_initial_model
from tenbridge.training.payload import PayloadLayout
from tenbridge.training.samples import SiteSample, split_pairs

# Each variant adds one step to the one before it.
VARIANTS = ("plain", "quantized", "filtered", "held-out")


def train_round(
    encoder: Encoder, samples: Sequence[SiteSample], site_count: int, variant: str, seeds: Sequence[int]
) -> Encoder:
    layout = PayloadLayout(site_count, encoder.statistics_size, len(encoder.get_parameters()))
    updates = []
    statistics = np.zeros(encoder.statistics_size, np.uint32)
    for sample, seed in zip(samples, seeds, strict=True):
        update = encoder.train(split_pairs(sample.pairs)[0] if variant == "held-out" else sample.pairs, seed)
        site_statistics = encoder.count_statistics(sample.texts)
        if variant != "plain":
            payload = layout.encode_contribution(update, site_statistics, np.random.default_rng(seed))
            update, site_statistics = layout.decode_sum(payload, 1)
        updates.append(update)
        statistics += site_statistics
    return open_model(aggregate_updates(encoder, updates, statistics))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--dropouts", type=int, default=8, help="sites absent from each round")
    parser.add_argument("--rounds", type=int, default=30)
    parser.add_argument("--pairs-per-query", type=int, default=4)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=VARIANTS)
    arguments = parser.parse_args()

    settings = Settings()
    dataset = read_dataset(arguments.directory)
    sites = split_dataset(dataset, arguments.sites, arguments.pairs_per_query, arguments.seed)
    for variant in arguments.variants:
        samples = [SiteSample(site.list_text_pairs(), list(site.documents.values())) for site in sites]
        if variant in ("filtered", "held-out"):
            samples = [sample.remove_identifiers([]) for sample in samples]
        generator = np.random.default_rng(arguments.seed)
        encoder = open_model(create_initial_model(settings))
        for _ in range(arguments.rounds):
            indexes = generator.permutation(arguments.sites)[arguments.dropouts :]
            present = [samples[index] for index in indexes if samples[index].pairs]
            seeds = generator.integers(1 << 32, size=len(present)).tolist()
            encoder = train_round(encoder, present, arguments.sites, variant, seeds)
        print(f"{variant}: nDCG@10 {evaluate_encoder(dataset, encoder):.4f}", flush=True)


if __name__ == "__main__":
    main()
