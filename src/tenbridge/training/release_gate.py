"""Decides from the sites' evaluation reports whether a candidate model may be released."""

import math
from collections.abc import Sequence

from msgspec import Struct

from tenbridge.protocol.training import EvaluationReport, ScoreTotals

_STANDARD_ERRORS = 3.0
# A relative tolerance alone would be too strict for a base that scores near zero.
_MIN_TOLERATED_DECLINE = 0.02
# Training makes frequent words outweigh unseen ones, so identifier search declines a little in good rounds.
_PROBE_TOLERANCE_FACTOR = 2.0
_MAX_STEP_HALVINGS = 3


class GateDecision(Struct, frozen=True):
    evaluation: dict[str, float]
    rejection_reason: str | None


def decide_release(reports: Sequence[EvaluationReport], tolerance: float) -> GateDecision:
    """Reject a non-finite candidate, and one whose mean reciprocal rank is significantly lower than the
    base's by more than the share `tolerance`."""
    evaluation = {"evaluating_site_count": float(len(reports))}
    reasons = []
    if non_finite_count := sum(not report.is_finite for report in reports):
        reasons.append(f"the candidate yields non-finite values at {non_finite_count} sites")
    for name, totals, relative_tolerance in (
        ("held_out", [report.held_out for report in reports], tolerance),
        ("identifier", [report.identifier_probes for report in reports], tolerance * _PROBE_TOLERANCE_FACTOR),
    ):
        query_count = sum(total.query_count for total in totals)
        evaluation[f"{name}_query_count"] = float(query_count)
        if query_count == 0:
            continue
        base_mrr = sum(total.base_sum for total in totals) / query_count
        candidate_mrr = sum(total.candidate_sum for total in totals) / query_count
        evaluation |= {f"{name}_base_mrr": base_mrr, f"{name}_candidate_mrr": candidate_mrr}
        decline = base_mrr - candidate_mrr
        noise = _STANDARD_ERRORS * _estimate_standard_error(totals, query_count, decline)
        if decline - noise > max(_MIN_TOLERATED_DECLINE, relative_tolerance * base_mrr):
            reasons.append(
                f"{name}_mrr fell from {base_mrr:.3f} to {candidate_mrr:.3f} on {query_count} queries, "
                f"beyond release_gate_tolerance={tolerance:g}"
            )
    return GateDecision(evaluation, "; ".join(reasons) or None)


def compute_step_scale(rejected_count: int) -> float:
    """Halve the step after each consecutive rejection: the same base and data would yield the same step."""
    return 0.5 ** min(rejected_count, _MAX_STEP_HALVINGS)


def _estimate_standard_error(
    totals: Sequence[ScoreTotals], query_count: int, mean_difference: float
) -> float:
    """One imaginary query with the largest possible deviation keeps a few equal differences from looking
    certain."""
    squared_sum = sum(total.squared_difference_sum for total in totals)
    squared_deviations = max(0.0, squared_sum - query_count * mean_difference**2)
    return math.sqrt(squared_deviations + 1) / query_count
