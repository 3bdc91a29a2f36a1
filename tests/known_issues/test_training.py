"""Declines that the release gate accepts."""

import numpy as np
import pytest

from benchmarks.quality.simulation import open_model
from tenbridge.encoder.hashed import create_hashed_encoder
from tenbridge.training.evaluation import evaluate_candidate
from tenbridge.training.release_gate import decide_release
from tenbridge.training.samples import SiteSample
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.training.consortium import create_sample
from tests.training.test_release_gate import TOLERANCE, WEIGHTS
from tests.training.test_vocabulary import create_vocabulary


@pytest.mark.xfail(reason="only training pairs say what is relevant", raises=KnownIssueError, strict=True)
def test_decline_on_a_topic_without_pairs_is_rejected():
    """The candidate overweights some features that only the documents without pairs have."""
    paired, unpaired = create_sample(0, 4000), create_sample(1, 4000)
    base = create_hashed_encoder(1 << 15, 64)
    numbers = [str(number) for number in np.random.default_rng(0).integers(10**9, 10**10, 128)]
    is_paired = base.count_statistics(paired.texts + numbers)[-(1 << 15) :] > 0
    is_unpaired = base.count_statistics(unpaired.texts)[-(1 << 15) :] > 0
    is_changed = is_unpaired & ~is_paired & (np.arange(1 << 15) % 20 == 0)
    scales = np.repeat(np.where(is_changed, 30, 1), 64).astype(np.float32)
    candidate = open_model(base.serialize(base.get_parameters() * scales))

    def get_rejection_reason(pairs, texts):
        sample = SiteSample(pairs, texts)
        report = evaluate_candidate(base, base, candidate, sample, WEIGHTS)
        return decide_release([report], WEIGHTS, TOLERANCE).rejection_reason

    assert "dense_held_out_mrr fell" in get_rejection_reason(unpaired.pairs, unpaired.texts)
    with detect_known_issue():
        assert get_rejection_reason(paired.pairs, paired.texts + unpaired.texts)


@pytest.mark.xfail(reason="words of fewer than three sites may be names", raises=AssertionError, strict=True)
def test_pairs_in_the_language_of_two_sites_are_trained():
    pairs = [("rahanpesu", "rahanpesu epäily")]
    vocabulary = create_vocabulary([["rahanpesu epäily"]] * 2 + [["cash deposit"]] * 5)
    assert vocabulary.filter_pairs(pairs) == pairs
