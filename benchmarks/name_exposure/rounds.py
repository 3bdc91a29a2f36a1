"""Rounds in one process, with the product's training, statistics and release gate, but without masks."""

from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from benchmarks.name_exposure.designs import Design
from benchmarks.quality.simulation import open_model
from tenbridge.config import Settings
from tenbridge.encoder.base import Encoder
from tenbridge.protocol.versions import Manifest, ModelReference
from tenbridge.rollout.state import select_newest_model
from tenbridge.training.candidate import create_candidate
from tenbridge.training.evaluation import evaluate_candidate
from tenbridge.training.release_gate import decide_release, plan_round
from tenbridge.training.samples import SiteSample, split_pairs
from tenbridge.training.statistics import count_statistics


def compute_statistics(design: Design, encoder: Encoder, samples: Sequence[SiteSample]) -> NDArray[np.uint32]:
    counts = [count_statistics(encoder, sample.texts) for sample in design.filter_samples(samples)]
    return design.sum_statistics(np.array(counts))


def run_statistics_round(design: Design, base: Encoder, samples: Sequence[SiteSample]) -> Encoder:
    """Return the model of a round in which no site has training pairs."""
    statistics = compute_statistics(design, base, [SiteSample([], sample.texts) for sample in samples])
    return open_model(create_candidate(base, None, statistics, None).serialize(base.default_lexical_weight))


def run_training_rounds(
    design: Design, origin: Encoder, first: Encoder, samples: Sequence[SiteSample], seed: int, has_gate: bool
) -> Iterator[Encoder]:
    """Yield the newest released model after each round, starting from `first`, a descendant of `origin`.

    The split into training and held-out pairs precedes the design's filter, and the gate evaluates the
    unfiltered samples, so that all designs hold out the same pairs and are judged on text as it is served.
    """
    generator = np.random.default_rng(seed)
    training_samples = [SiteSample(split_pairs(sample.pairs)[0], sample.texts) for sample in samples]
    site_pairs = [sample.pairs for sample in design.filter_samples(training_samples) if sample.pairs]
    statistics = compute_statistics(design, first, training_samples)
    encoders, manifests = {1: first}, {1: Manifest(model=ModelReference(1, "", 0), encoder={})}
    while True:
        version, plan = len(manifests) + 1, plan_round(manifests, select_newest_model(manifests))
        base, reference = encoders[plan.base.model.version], encoders[plan.reference.model.version]
        updates = [base.train(pairs, int(generator.integers(1 << 32))) for pairs in site_pairs]
        step = base.compute_step(design.average_updates(updates, base.dimension), len(updates))
        candidate = create_candidate(base, step * plan.step_scale, statistics, None)
        weights = candidate.lexical_weights
        encoder = open_model(candidate.serialize(weights[0]))
        reports = [
            evaluate_candidate(base, reference, encoder, sample, weights, origin=origin)
            for sample in (samples if has_gate else [])
        ]
        manifests[version] = Manifest(model=ModelReference(version, "", 0), encoder={})
        if reports:
            decision = decide_release(reports, weights, Settings().release_gate_tolerance)
            encoder = open_model(candidate.serialize(decision.lexical_weight))
            manifests[version] = Manifest(
                model=ModelReference(version, "", 0),
                encoder={},
                rejection_reason=decision.rejection_reason,
                best_version=None if decision.is_best else plan.reference.model.version,
            )
        encoders[version] = encoder
        yield encoders[select_newest_model(manifests).model.version]
