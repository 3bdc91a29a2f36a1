"""Per-member query quotas: one token bucket per member on each node, debited for the whole site."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Mapping
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tenbridge.clock import read_clock
from tenbridge.files import write_atomically
from tenbridge.protocol.policy import QuotaUsage, SitePolicy

logger = logging.getLogger(__name__)

QUOTA_PERIOD_S = 60.0
# The saved usage exceeds the real one by this fraction of the quota, so that most queries need no write.
RESERVED_FRACTION = 0.1


class _Bucket(QuotaUsage, kw_only=True):
    update_time: float

    @property
    def empty_time(self) -> float:
        return self.update_time + self.used / self.quota * QUOTA_PERIOD_S


class QuotaLedger:
    """`needs_save` is set when the usage exceeds what `save_usage` has last written."""

    def __init__(self, node_name: str) -> None:
        self.needs_save = asyncio.Event()
        self._node_name = node_name
        self._buckets: dict[str, _Bucket] = {}
        self._saved_buckets: dict[str, _Bucket] = {}
        self._unreported_counts: Counter[str] = Counter()

    def admit_queries(self, site: str, query_count: int, quota: int, now: float) -> int:
        """Charge as many of `query_count` queries as the bucket has room for, and return their number."""
        bucket = self._drain_bucket(site, quota, now)
        if (admitted_count := min(query_count, int(quota - bucket.used))) <= 0:
            return 0
        bucket.used += admitted_count
        self._unreported_counts[site] += admitted_count
        own_fraction = bucket.admitted_fractions.get(self._node_name, 0.0) + admitted_count / quota
        bucket.admitted_fractions = bucket.admitted_fractions | {self._node_name: own_fraction}
        self._request_save(site)
        return admitted_count

    def is_report_due(self, site: str, node_count: int) -> bool:
        """Return whether `site` would exceed its quota if each peer had as many unreported queries."""
        bucket, query_count = self._buckets[site], self._unreported_counts[site]
        return query_count > 0 and query_count * node_count >= bucket.quota - bucket.used

    def report_usage(self, policy: SitePolicy, now: float) -> dict[str, QuotaUsage]:
        self._unreported_counts.clear()
        usage = {}
        for site in self._buckets:
            if (quota := policy.get_quota(site)) is not None:
                bucket = self._drain_bucket(site, quota, now)
                usage[site] = QuotaUsage(bucket.used, quota, bucket.admitted_fractions)
        return usage

    def add_peer_usage(self, usage: Mapping[str, QuotaUsage], policy: SitePolicy, now: float) -> None:
        """A report holds the peer's whole state, so it may be late, repeated or lost."""
        for site, report in usage.items():
            if report.quota != policy.get_quota(site):
                continue
            bucket = self._drain_bucket(site, report.quota, now)
            fractions = Counter(bucket.admitted_fractions) | Counter(report.admitted_fractions)
            # Each state bounds the usage once the queries that it lacks are added, and so does their sum.
            bounds = [bucket.used + report.used]
            for state in (bucket, report):
                missing_fraction = fractions.total() - sum(state.admitted_fractions.values())
                # Unrounded, a floating-point error could cost a whole query.
                bounds.append(state.used + round(missing_fraction * report.quota, 6))
            bucket.used, bucket.admitted_fractions = min(bounds), dict(fractions)
            self._request_save(site)

    def load_usage(self, path: Path) -> None:
        try:
            self._buckets = msgspec.json.decode(path.read_bytes(), type=dict[str, _Bucket])
        except FileNotFoundError:
            return
        except (OSError, ValueError) as error:
            logger.warning("ignoring the quota usage in path=%s: %s", path, error)
        for bucket in self._buckets.values():
            bucket.update_time = read_clock() - max(0.0, time.time() - bucket.update_time)

    async def save_usage(self, path: Path) -> None:
        """The file holds wall-clock times, which outlast a reboot."""
        if all(map(self._is_saved, self._buckets)):
            return
        self._saved_buckets = {
            site: replace(each, used=each.used + RESERVED_FRACTION * each.quota)
            for site, each in self._buckets.items()
        }
        offset_s = time.time() - read_clock()
        stored_buckets = {
            site: replace(each, update_time=each.update_time + offset_s)
            for site, each in self._saved_buckets.items()
        }
        await asyncio.to_thread(write_atomically, path, msgspec.json.encode(stored_buckets))

    def _is_saved(self, site: str) -> bool:
        bucket, saved = self._buckets[site], self._saved_buckets.get(site)
        return not bucket.used or (
            saved is not None and saved.quota == bucket.quota and bucket.empty_time <= saved.empty_time
        )

    def _request_save(self, site: str) -> None:
        if not self._is_saved(site):
            self.needs_save.set()

    def _drain_bucket(self, site: str, quota: int, now: float) -> _Bucket:
        bucket = self._buckets.get(site)
        if bucket is None:
            bucket = self._buckets[site] = _Bucket(0.0, quota, update_time=now)
        # A lowered quota keeps the used fraction, since the queries were permitted when they were sent.
        used = bucket.used * min(1.0, quota / bucket.quota)
        bucket.used = max(0.0, used - (now - bucket.update_time) * quota / QUOTA_PERIOD_S)
        bucket.quota, bucket.update_time = quota, now
        return bucket
