"""Per-member query quotas: one token bucket per member on each node, debited for the whole site."""

from collections.abc import Mapping
from dataclasses import dataclass

from tenbridge.protocol.policy import SitePolicy

QUOTA_PERIOD_S = 60.0


@dataclass(slots=True)
class _Bucket:
    """`used` drains at the quota's rate. It exceeds the quota when several nodes admitted at once."""

    used: float
    update_time: float


class QuotaLedger:
    def __init__(self) -> None:
        self._buckets: dict[str, _Bucket] = {}
        self._unreported: dict[str, int] = {}

    def admit_queries(self, site: str, query_count: int, quota: int, now: float) -> bool:
        """A batch larger than the whole quota is admitted when nothing is used, and repaid afterwards."""
        bucket = self._drain_bucket(site, quota, now)
        if bucket.used and bucket.used + query_count > quota:
            return False
        bucket.used += query_count
        self._unreported[site] = self._unreported.get(site, 0) + query_count
        return True

    def take_unreported_usage(self) -> dict[str, int]:
        usage, self._unreported = self._unreported, {}
        return usage

    def add_peer_usage(self, usage: Mapping[str, int], policy: SitePolicy, now: float) -> None:
        for site, query_count in usage.items():
            if (quota := policy.get_quota(site)) is not None:
                self._drain_bucket(site, quota, now).used += query_count

    def _drain_bucket(self, site: str, quota: int, now: float) -> _Bucket:
        bucket = self._buckets.get(site)
        if bucket is None:
            bucket = self._buckets[site] = _Bucket(0.0, now)
        bucket.used = max(0.0, bucket.used - (now - bucket.update_time) * quota / QUOTA_PERIOD_S)
        bucket.update_time = now
        return bucket
