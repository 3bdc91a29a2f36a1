"""Per-member query quotas: one token bucket per member on each node, debited for the whole site."""

import asyncio
import logging
import time
from collections.abc import Mapping
from pathlib import Path

import msgspec

from tenbridge.clock import read_clock
from tenbridge.files import write_atomically
from tenbridge.protocol.policy import Quota, SitePolicy

logger = logging.getLogger(__name__)

QUOTA_PERIOD_S = 60.0
# The saved usage exceeds the real one by this fraction of the quota, so that most queries need no write.
RESERVED_FRACTION = 0.1


class _Bucket(msgspec.Struct):
    """`used` drains at the quota's rate. It exceeds the quota when several nodes admitted at once."""

    used: float
    quota: Quota
    update_time: float

    @property
    def empty_time(self) -> float:
        return self.update_time + self.used / self.quota * QUOTA_PERIOD_S


class QuotaLedger:
    """`needs_save` is set when the usage exceeds what `save_usage` has last written."""

    def __init__(self) -> None:
        self.needs_save = asyncio.Event()
        self._buckets: dict[str, _Bucket] = {}
        self._saved_buckets: dict[str, _Bucket] = {}
        self._unreported: dict[str, int] = {}

    def admit_queries(self, site: str, query_count: int, quota: int, now: float) -> int:
        """Charge as many of `query_count` queries as the bucket has room for, and return their number."""
        bucket = self._drain_bucket(site, quota, now)
        if (admitted_count := min(query_count, int(quota - bucket.used))) <= 0:
            return 0
        self._charge_bucket(site, admitted_count)
        self._unreported[site] = self._unreported.get(site, 0) + admitted_count
        return admitted_count

    def take_unreported_usage(self) -> dict[str, int]:
        usage, self._unreported = self._unreported, {}
        return usage

    def add_peer_usage(self, usage: Mapping[str, int], policy: SitePolicy, now: float) -> None:
        for site, query_count in usage.items():
            if (quota := policy.get_quota(site)) is not None:
                self._drain_bucket(site, quota, now)
                self._charge_bucket(site, query_count)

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
            site: _Bucket(each.used + RESERVED_FRACTION * each.quota, each.quota, each.update_time)
            for site, each in self._buckets.items()
        }
        offset_s = time.time() - read_clock()
        stored_buckets = {
            site: _Bucket(each.used, each.quota, each.update_time + offset_s)
            for site, each in self._saved_buckets.items()
        }
        await asyncio.to_thread(write_atomically, path, msgspec.json.encode(stored_buckets))

    def _is_saved(self, site: str) -> bool:
        bucket, saved = self._buckets[site], self._saved_buckets.get(site)
        return not bucket.used or (
            saved is not None and saved.quota == bucket.quota and bucket.empty_time <= saved.empty_time
        )

    def _charge_bucket(self, site: str, query_count: int) -> None:
        self._buckets[site].used += query_count
        if not self._is_saved(site):
            self.needs_save.set()

    def _drain_bucket(self, site: str, quota: int, now: float) -> _Bucket:
        bucket = self._buckets.get(site)
        if bucket is None:
            bucket = self._buckets[site] = _Bucket(0.0, quota, now)
        # A lowered quota keeps the used fraction, since the queries were permitted when they were sent.
        used = bucket.used * min(1.0, quota / bucket.quota)
        bucket.used = max(0.0, used - (now - bucket.update_time) * quota / QUOTA_PERIOD_S)
        bucket.quota, bucket.update_time = quota, now
        return bucket
