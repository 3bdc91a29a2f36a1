"""Decides from the sites' evaluation reports whether a candidate is released, and its lexical weight."""

import math
from collections.abc import Callable, Iterable, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import astuple

from tenbridge.protocol.training import EvaluationReport, ScoreTotals
from tenbridge.protocol.versions import Manifest

_STANDARD_ERRORS = 3.0
# A relative tolerance alone would be too strict for a reference that scores near zero.
_MIN_REFERENCE_MRR = 0.2
# Training makes frequent words outweigh unseen ones, so identifier search declines a little in good rounds.
_PROBE_TOLERANCE_FACTOR = 2.0
# The logarithm of a rank is unbounded, so the variance of a few is too uncertain.
_MIN_QUERIES_FOR_GEOMETRIC_MEAN = 100
# Held-out documents resemble the trained ones more than new documents do, which favours low weights.
_MIN_GAIN_FOR_WEIGHT_CHANGE = 0.03
_MAX_STEP_HALVINGS = 3


class RoundPlan(Struct, frozen=True):
    """A round trains `base`, scales the step by `step_scale`, and compares the result with `reference`.

    `splits_by_query` keeps the held-out pairs of release 0.1.0 for weights that it has trained. On any other
    pairs the reference would be scored on its own training data, and the gate would reject good candidates.
    `origin` is the result of `find_origin`, if its weights are available.
    """

    base: Manifest
    reference: Manifest
    step_scale: float
    splits_by_query: bool = False
    origin: Manifest | None = None


class GateDecision(Struct, frozen=True):
    """`is_best` makes the candidate the reference of later rounds."""

    evaluation: dict[str, float]
    rejection_reason: str | None
    lexical_weight: float
    is_best: bool


def plan_round(manifests: Mapping[int, Manifest], newest: Manifest) -> RoundPlan:
    """Continue from `newest`, the last released version, or return to the best one after a rejection.

    Each consecutive rejection halves the step, because the same base and data would yield the same step.
    """
    reference = manifests.get(newest.best_version or newest.model.version, newest)
    rejected_count = sum(version > newest.model.version for version in manifests)
    step_scale = 0.5 ** min(rejected_count, _MAX_STEP_HALVINGS)
    base = reference if rejected_count else newest
    return RoundPlan(base, reference, step_scale, base.model.version in _find_query_split_versions(manifests))


def find_origin(manifests: Mapping[int, Manifest], base: Manifest) -> Manifest | None:
    """Return the initial model or upload from which rounds have derived the weights of `base`.

    Weights that are published again keep their origin. The probes peak after the first rounds, so useful
    training would not pass a comparison with such a version.
    """
    first_versions = {each.model.sha256: version for version, each in sorted(manifests.items(), reverse=True)}
    max_version = base.model.version
    for version, manifest in sorted(manifests.items(), reverse=True):
        if version <= max_version and manifest.round is None:
            max_version = first_versions[manifest.model.sha256]
            if max_version == version:
                return None if manifest.model.sha256 == base.model.sha256 else manifest
    return None


def _find_query_split_versions(manifests: Mapping[int, Manifest]) -> set[int]:
    """Return the versions that descend from a round of release 0.1.0, which counted no documents."""
    versions: set[int] = set()
    previous_version = None
    for version, manifest in sorted(manifests.items()):
        if manifest.rejection_reason is not None:
            continue
        is_round = manifest.round is not None
        parent_version = previous_version if is_round else manifest.rollback_of
        if parent_version in versions or (is_round and manifest.counted_document_count is None):
            versions.add(version)
        previous_version = version
    return versions


def decide_release(
    reports: Sequence[EvaluationReport], lexical_weights: Sequence[float], tolerance: float
) -> GateDecision:
    """Reject a non-finite candidate, and one whose mean reciprocal rank is significantly below the
    reference's. Dense ranking may lose the share `tolerance`, and the default ranking its square."""
    reasons = []
    finite_reports = [report for report in reports if report.is_finite]
    if non_finite_count := len(reports) - len(finite_reports):
        reasons.append(f"the candidate yields non-finite values at {non_finite_count} sites")
    geometric_totals = [
        _pool_totals(report.held_out[index].geometric for report in finite_reports)
        for index in range(len(lexical_weights))
    ]
    index = _choose_weight_index(geometric_totals)
    arithmetic = _pool_totals(report.held_out[index].arithmetic for report in finite_reports)
    geometric = geometric_totals[index]
    dense = _pool_totals(report.dense_held_out for report in finite_reports)
    probes = _pool_totals(report.identifier_probes for report in finite_reports)
    checks: list[tuple[str, ScoreTotals, float, Callable[[float], float]]] = [
        ("held_out", arithmetic, tolerance**2, float),
        ("dense_held_out", dense, tolerance, float),
        ("identifier", probes, tolerance * _PROBE_TOLERANCE_FACTOR, float),
    ]
    # A model that is already too far below its origin may still be replaced by one that is no worse.
    if probes.candidate_sum < probes.reference_sum:
        origin_probes = _pool_totals(report.origin_probes for report in finite_reports)
        checks.append(("origin_identifier", origin_probes, tolerance * _PROBE_TOLERANCE_FACTOR, float))
    if geometric.query_count >= _MIN_QUERIES_FOR_GEOMETRIC_MEAN:
        checks.append(("geometric_held_out", geometric, tolerance**2, math.exp))
    evaluation = {"evaluating_site_count": float(len(reports)), "lexical_weight": lexical_weights[index]}
    for name, totals, relative_tolerance, convert_mean in checks:
        evaluation[f"{name}_query_count"] = float(totals.query_count)
        if totals.query_count == 0:
            continue
        candidate_mean = totals.candidate_sum / totals.query_count
        candidate_mrr = convert_mean(candidate_mean)
        reference_mrr = convert_mean(totals.reference_sum / totals.query_count)
        evaluation |= {f"{name}_base_mrr": reference_mrr, f"{name}_candidate_mrr": candidate_mrr}
        upper_bound = convert_mean(candidate_mean + _STANDARD_ERRORS * _estimate_standard_error(totals))
        if reference_mrr - upper_bound > relative_tolerance * max(reference_mrr, _MIN_REFERENCE_MRR):
            reasons.append(
                f"{name}_mrr fell from {reference_mrr:.3f} to {candidate_mrr:.3f} on {totals.query_count} "
                f"queries, beyond release_gate_tolerance={tolerance:g}"
            )
    is_best = not reasons and all(
        each.candidate_sum >= each.reference_sum for each in (arithmetic, geometric)
    )
    return GateDecision(evaluation, "; ".join(reasons) or None, lexical_weights[index], is_best)


def _choose_weight_index(geometric_totals: Sequence[ScoreTotals]) -> int:
    sums, query_count = [each.candidate_sum for each in geometric_totals], geometric_totals[0].query_count
    has_gain = max(sums) - sums[0] > query_count * math.log1p(_MIN_GAIN_FOR_WEIGHT_CHANGE)
    return sums.index(max(sums)) if has_gain and query_count >= _MIN_QUERIES_FOR_GEOMETRIC_MEAN else 0


def _pool_totals(totals: Iterable[ScoreTotals]) -> ScoreTotals:
    return ScoreTotals(*map(sum, zip(*map(astuple, totals), strict=True)))


def _estimate_standard_error(totals: ScoreTotals) -> float:
    """One imaginary query with the largest possible deviation keeps a few equal differences from looking
    certain."""
    difference_sum = totals.candidate_sum - totals.reference_sum
    squared_deviations = max(0.0, totals.squared_difference_sum - difference_sum**2 / totals.query_count)
    return math.sqrt(squared_deviations + 1) / totals.query_count
