"""The search for the highest rate that meets the target."""

import math
from collections.abc import Callable

_STEP_FACTOR = 1.5
_MIN_RATE = 10


def find_highest_rate(meets_target: Callable[[float], bool], initial_rate: float, precision: float) -> float:
    """Bracket the limit, then bisect it to the share `precision`. Return 0 if no rate passes."""
    passing, failing, rate = 0.0, math.inf, initial_rate
    while rate >= _MIN_RATE and passing < rate < failing and failing > passing * (1 + precision):
        if meets_target(rate):
            passing = rate
        else:
            failing = rate
        if failing == math.inf:
            rate = round(passing * _STEP_FACTOR)
        elif passing == 0:
            rate = round(failing / _STEP_FACTOR)
        else:
            rate = round(math.sqrt(passing * failing))
    return passing
