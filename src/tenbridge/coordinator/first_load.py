"""Decides when the first large load has ended, so that its term statistics need not await the schedule."""

from collections.abc import Iterable, Mapping

from tenbridge.protocol.versions import Manifest
from tenbridge.training.quorum import QuorumPolicy

# A load counts as ended once no site's rounded document count has changed for this long.
LOAD_SETTLING_S = 30.0
# Statistics of fewer documents, as after a trial round, are replaced without awaiting the schedule.
_SUFFICIENT_DOCUMENT_COUNT = 1_000


class FirstLoadTrigger:
    """Is due at most once for each state of the counts, so that a failed round is not repeated in a loop."""

    def __init__(self, min_document_count: int, policy: QuorumPolicy) -> None:
        self._min_document_count = min_document_count
        self._min_site_count = policy.compute_required_contributors(threshold=1)
        self._document_counts: Mapping[str, int] = {}
        self._change_time = 0.0

    def observe_counts(self, document_counts: Mapping[str, int], now: float) -> None:
        """`document_counts` covers the reachable sites."""
        if document_counts != self._document_counts:
            self._document_counts, self._change_time = document_counts, now

    def is_due(self, manifests: Iterable[Manifest], last_round_time: float, now: float) -> bool:
        counts = self._document_counts.values()
        return (
            0 < self._min_document_count <= sum(counts)
            and sum(count > 0 for count in counts) >= self._min_site_count
            and last_round_time < self._change_time <= now - LOAD_SETTLING_S
            and not any(map(self._follows_large_load, manifests))
        )

    def _follows_large_load(self, manifest: Manifest) -> bool:
        if manifest.counted_document_count is None:
            return manifest.round is not None
        return manifest.counted_document_count >= min(self._min_document_count, _SUFFICIENT_DOCUMENT_COUNT)
