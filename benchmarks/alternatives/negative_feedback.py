"""Compares ways to train on "not relevant" marks, in one process; see journal/feedback.md.

python -m benchmarks.alternatives.negative_feedback DATA_DIRECTORY [--test-split dev]
"""

import argparse
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.quality.dataset import Dataset, read_dataset
from benchmarks.quality.partition import SiteData, split_dataset
from benchmarks.quality.scoring import CUTOFF, compute_ndcg
from benchmarks.quality.simulation import aggregate_updates, open_model
from tenbridge.config import Settings
from tenbridge.encoder.base import Encoder
from tenbridge.encoder.contrastive import Pairs, TrainingBatch, iterate_batches
from tenbridge.encoder.loading import create_initial_model

SITE_COUNT, MARKED_HITS, ROUND_COUNT = 3, 5, 6


def ignore_negatives(pairs: Pairs, seed: int, negative_pairs: Pairs) -> Iterator[TrainingBatch]:
    return iterate_batches(pairs, seed)


def share_negatives(pairs: Pairs, seed: int, negative_pairs: Pairs) -> Iterator[TrainingBatch]:
    """Each negative counts against every query of its batch. Queries without a positive are unused."""
    known_pairs, queries = set(pairs), {query for query, _ in pairs}
    for batch in iterate_batches(pairs, seed, [pair for pair in negative_pairs if pair[0] in queries]):
        added = batch.documents[batch.positive_count :]
        batch.mask[:, batch.positive_count :] = [
            [(query, text) in known_pairs for text in added] for query in batch.queries
        ]
        yield batch


def rank_documents(
    encoder: Encoder, queries: list[str], documents: dict[str, str], is_hybrid: bool
) -> list[list[str]]:
    ids, texts = np.array(list(documents)), list(documents.values())
    scores = encoder.encode_queries(queries) @ encoder.encode_documents(texts).T
    if is_hybrid and encoder.lexical is not None:
        scores += encoder.lexical.score_texts(queries, texts)
    return [ids[np.argsort(-row)[:CUTOFF]].tolist() for row in scores]


def mark_hits(encoder: Encoder, dataset: Dataset, site: SiteData) -> tuple[Pairs, Pairs]:
    grades = {dataset.queries[key]: each for key, each in dataset.training_judgements.items()}
    queries = [query for query, _ in site.pairs]
    marks: dict[bool, list[tuple[str, str]]] = {True: [], False: []}
    for query, ids in zip(queries, rank_documents(encoder, queries, site.documents, True), strict=True):
        for document_id in ids[:MARKED_HITS]:
            marks[document_id in grades[query]].append((query, site.documents[document_id]))
    return marks[True], marks[False]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--test-split", default="dev")
    options = parser.parse_args()
    dataset = read_dataset(options.data_directory, test_split=options.test_split)
    initial = open_model(create_initial_model(Settings()))
    statistics = initial.count_statistics(list(dataset.documents.values()))
    initial = open_model(initial.serialize(None, statistics))
    site_marks = [mark_hits(initial, dataset, site) for site in split_dataset(dataset, SITE_COUNT, 1, 0)]
    for variant in (ignore_negatives, share_negatives, iterate_batches):
        encoder = initial
        with patch("tenbridge.encoder.hashed_training.iterate_batches", variant):
            for seed in range(ROUND_COUNT):
                updates = [encoder.train(pairs, seed, negatives) for pairs, negatives in site_marks]
                encoder = open_model(aggregate_updates(encoder, updates, statistics))
        dense, hybrid = (
            compute_ndcg(
                dataset, rank_documents(encoder, dataset.list_test_queries(), dataset.documents, is_hybrid)
            )
            for is_hybrid in (False, True)
        )
        print(f"{variant.__name__}: dense={dense:.3f} hybrid={hybrid:.3f}", flush=True)


if __name__ == "__main__":
    main()
