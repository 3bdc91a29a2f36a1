import random

import numpy as np
import pytest

from benchmarks.name_exposure.designs import Design, SharedWords
from benchmarks.name_exposure.inference import create_names, measure_test, plant_names, score_names
from benchmarks.name_exposure.rounds import run_statistics_round, run_training_rounds
from tenbridge.encoder.hashed import create_hashed_encoder
from tests.training.consortium import create_sample


def test_ties_count_half_in_the_auc_and_are_no_true_positives():
    assert measure_test(np.array([0.0, 1.0]), np.zeros(100)) == (0.75, 0.5)


@pytest.mark.parametrize(("design", "expected_result"), [(Design(), (1, 1)), (SharedWords(3), (0.5, 0))])
def test_planted_names_are_detected_only_without_a_vocabulary(design, expected_result):
    generator, origin, samples = random.Random(0), create_hashed_encoder(4096), [create_sample(0)] * 3
    names = create_names(24, generator)
    planted_samples = [plant_names(samples[0], dict.fromkeys(names[:4], 10), generator), *samples[1:]]
    first, shadow = (run_statistics_round(design, origin, each) for each in (planted_samples, samples))
    scores = score_names(names, first, origin, shadow)["terms, shadow"]
    assert measure_test(scores[:4], scores[4:]) == expected_result
    model = next(run_training_rounds(design, origin, first, planted_samples, 0, has_gate=False))
    assert not np.array_equal(model.get_parameters(), origin.get_parameters())
