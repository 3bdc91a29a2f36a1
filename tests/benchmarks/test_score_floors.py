import math
import random

from benchmarks.alternatives.score_floors import HISTORY_LENGTH, UPDATE_INTERVAL, ScoreFloors


def count_repeats(floors, scores):
    repeat_count = 0
    for score in scores:
        if not floors.accept_result(10, floors.get_floor(10), score):
            repeat_count += 1
            assert floors.accept_result(10, -math.inf, score)
    return repeat_count


def test_floor_is_a_low_quantile_of_its_own_k():
    floors, generator = ScoreFloors(), random.Random(1)
    count_repeats(floors, [generator.uniform(0.4, 0.8) for _ in range(HISTORY_LENGTH)])
    assert 0.4 < floors.get_floor(10) < 0.41
    assert floors.get_floor(100) == -math.inf


def test_list_below_its_floor_or_too_short_is_repeated():
    floors = ScoreFloors()
    assert floors.accept_result(10, 0.5, 0.5)
    assert not floors.accept_result(10, 0.5, 0.499)
    assert not floors.accept_result(10, 0.5, -math.inf)


def test_floor_follows_a_model_with_lower_scores():
    floors = ScoreFloors()
    assert count_repeats(floors, [0.8] * HISTORY_LENGTH) == 0
    assert count_repeats(floors, [0.3] * 1_000) == UPDATE_INTERVAL
    assert floors.get_floor(10) == 0.3
