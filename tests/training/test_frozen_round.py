"""A frozen backbone's round, with fixed seeds, under the release gate's default tolerance."""

import pytest

from tenbridge import load_encoder
from tenbridge.config import Settings
from tenbridge.encoder.frozen import FrozenEncoder, freeze_transformer
from tenbridge.training.candidate import create_candidate
from tenbridge.training.evaluation import evaluate_candidate
from tenbridge.training.release_gate import decide_release
from tenbridge.training.samples import SiteSample, split_pairs
from tenbridge.training.statistics import count_statistics
from tests.process.support import create_texts
from tests.support.transformers import create_transformer


@pytest.mark.parametrize("seed", range(3))
def test_trained_head_improves_dense_ranking_and_is_released(tmp_path, seed):
    base = FrozenEncoder(freeze_transformer(create_transformer()))
    texts = list(create_texts("older", 600).values())
    sample = SiteSample([(" ".join(text.split()[:3]), text) for text in texts], texts)
    step = base.compute_step(base.train(split_pairs(sample.pairs)[0], seed), 1)
    candidate = create_candidate(base, step, count_statistics(base, texts), None)
    weights, path = candidate.lexical_weights, tmp_path / "candidate"
    path.write_bytes(candidate.serialize(weights[0]))
    report = evaluate_candidate(base, base, load_encoder(path), sample, weights)
    decision = decide_release([report], weights, Settings().release_gate_tolerance)
    assert decision.rejection_reason is None
    assert report.dense_held_out.candidate_sum > report.dense_held_out.reference_sum
