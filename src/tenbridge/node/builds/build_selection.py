"""Selects the versions that a node's backfill works on. No I/O. See journal/bugs/late-site-builds.md."""

from collections.abc import Mapping

# The active version's rate is measured for this share of `rollout_timeout_s`, and at least MIN_MEASUREMENT_S.
MEASUREMENT_SHARE = 0.01
MIN_MEASUREMENT_S = 10.0
# A site that finishes a missed version lacks about as many rows again at the next cutover.
LATE_CUTOVER_COUNT = 2


class BuildSelector:
    def __init__(self, rollout_timeout_s: float) -> None:
        self._rollout_timeout_s = rollout_timeout_s
        self._digests: tuple[str, ...] = ()
        # The time and the active version's missing rows, once this node has had to embed that version.
        self._first_sample: tuple[float, int] | None = None
        self._is_active_deferred = False

    def select_digests(self, missing_counts: Mapping[str, int], is_site_late: bool, now: float) -> list[str]:
        """`missing_counts` has the incomplete indexes, the most urgent first.

        The site `is_site_late` if no peer could deliver the first index's rows.
        """
        if (digests := tuple(missing_counts)) != self._digests:
            self._digests, self._first_sample, self._is_active_deferred = digests, None, False
        if len(digests) < 2:
            return list(digests)
        active_count, building_count = missing_counts.values()
        if is_site_late and not self._is_active_deferred:
            self._is_active_deferred = self._is_deferral_shorter(active_count, building_count, now)
        if self._is_active_deferred:
            return [digests[1]]
        # A rollback lacks only the rows that were written since its index was retired.
        return list(digests if building_count < active_count else digests[:1])

    def _is_deferral_shorter(self, active_count: int, building_count: int, now: float) -> bool:
        """Return whether the site would miss the next cutover too, and for longer than that build takes."""
        start_time, start_count = self._first_sample = self._first_sample or (now, active_count)
        if now - start_time < max(MEASUREMENT_SHARE * self._rollout_timeout_s, MIN_MEASUREMENT_S):
            return False
        rows_per_s = (start_count - active_count) / (now - start_time)
        is_late_again = active_count + building_count > rows_per_s * self._rollout_timeout_s
        return is_late_again and building_count < LATE_CUTOVER_COUNT * active_count
