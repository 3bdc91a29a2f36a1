"""Measures the test nDCG@10 of each round's candidate beside the release gate's figures and decision.

Rounds run in this process, without masks. Usage: python -m benchmarks.release_gate BEIR_DIRECTORY
"""

import argparse
from pathlib import Path

import numpy as np

from benchmarks.quality.dataset import Dataset, read_dataset
from benchmarks.quality.partition import split_dataset
from benchmarks.quality.scoring import CUTOFF, compute_ndcg
from benchmarks.quality.simulation import open_model
from tenbridge.config import Settings
from tenbridge.encoder.base import Encoder
from tenbridge.encoder.loading import create_initial_model
from tenbridge.protocol.versions import Manifest, ModelReference
from tenbridge.rollout.state import select_newest_model
from tenbridge.training.candidate import create_candidate
from tenbridge.training.evaluation import evaluate_candidate
from tenbridge.training.release_gate import decide_release, plan_round
from tenbridge.training.samples import SiteSample, split_pairs
from tenbridge.training.statistics import count_statistics


def describe_quality(dataset: Dataset, encoder: Encoder) -> str:
    queries, texts = dataset.list_test_queries(), list(dataset.documents.values())
    scores = {"dense": encoder.encode_queries(queries) @ encoder.encode_documents(texts).T}
    if encoder.lexical is not None:
        scores["hybrid"] = scores["dense"] + encoder.lexical.score_texts(queries, texts)
    ids = np.array(list(dataset.documents))
    return " ".join(
        f"{name}={compute_ndcg(dataset, ids[np.argsort(-values)[:, :CUTOFF]].tolist()):.3f}"
        for name, values in scores.items()
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--sites", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=10)
    parser.add_argument("--pairs-per-query", type=int, default=4)
    parser.add_argument("--lexical-weight", type=float)
    parser.add_argument("--tolerance", type=float, default=Settings().release_gate_tolerance)
    parser.add_argument("--harm-after", type=int, help="later rounds train on randomly matched pairs")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()

    dataset = read_dataset(arguments.directory)
    generator = np.random.default_rng(arguments.seed)
    samples = [
        SiteSample(site.list_text_pairs(), list(site.documents.values())).remove_identifiers([])
        for site in split_dataset(dataset, arguments.sites, arguments.pairs_per_query, arguments.seed)
    ]
    for sample in samples:
        generator.shuffle(sample.texts)
    site_pairs = [split_pairs(sample.pairs)[0] for sample in samples if sample.pairs]
    encoders = {1: open_model(create_initial_model(Settings(lexical_weight=arguments.lexical_weight)))}
    statistics = count_statistics(encoders[1], [text for sample in samples for text in sample.texts])
    manifests = {1: Manifest(model=ModelReference(1, "", 0), encoder={})}
    print(f"version=1 {describe_quality(dataset, encoders[1])}")
    for version in range(2, arguments.rounds + 2):
        if version - 2 == arguments.harm_after:
            site_pairs = [
                [(query, pairs[generator.integers(len(pairs))][1]) for query, _ in pairs]
                for pairs in site_pairs
            ]
        plan = plan_round(manifests, select_newest_model(manifests))
        base, reference = encoders[plan.base.model.version], encoders[plan.reference.model.version]
        updates = [base.train(pairs, int(generator.integers(1 << 32))) for pairs in site_pairs]
        step = base.compute_step(np.mean(updates, axis=0), len(updates))
        step *= plan.step_scale
        candidate = create_candidate(base, step, statistics, arguments.lexical_weight)
        weights = candidate.lexical_weights
        encoder = open_model(candidate.serialize(weights[0]))
        reports = [
            evaluate_candidate(base, reference, encoder, sample, weights, origin=encoders[1])
            for sample in samples
        ]
        decision = decide_release(reports, weights, arguments.tolerance)
        encoders[version] = open_model(candidate.serialize(decision.lexical_weight))
        manifests[version] = Manifest(
            model=ModelReference(version, "", 0),
            encoder={},
            rejection_reason=decision.rejection_reason,
            best_version=None if decision.is_best else plan.reference.model.version,
        )
        print(
            f"version={version} {describe_quality(dataset, encoders[version])}",
            f"base={plan.base.model.version} reference={plan.reference.model.version}",
            f"lexical_weight={decision.lexical_weight:g}",
            *(f"{name}={value:.3f}" for name, value in decision.evaluation.items() if "candidate" in name),
            decision.rejection_reason or "released",
            flush=True,
        )


if __name__ == "__main__":
    main()
