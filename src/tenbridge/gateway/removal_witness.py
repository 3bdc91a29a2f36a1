"""A gateway's copy of its site's removals, which keeps a restored site closed until they are repeated.

The copy has no texts, and so cannot tell a lost delete from one half of a lost replacement. It therefore
never changes a document (journal/bugs/restore-revives-deletes.md).
"""

import asyncio
import secrets
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

from tenbridge.clock import read_clock
from tenbridge.errors import TenbridgeError, UnavailableError, UnsupportedMethodError
from tenbridge.gateway.removal_file import RemovalFile
from tenbridge.protocol.data_loss import EntryId
from tenbridge.protocol.removals import (
    CHECK_TIMEOUT_S,
    EXCHANGE_REVIVAL_CHECKS,
    FIND_RETAINED_INDEXES,
    FIND_REVIVED_ITEMS,
    READ_REMOVALS,
    RUN_REVIVAL_CHECK,
    CheckResult,
    RemovalsRequest,
    RetentionRequest,
    RevivalCheck,
    RevivalReport,
    RevivalRequest,
    merge_reports,
)
from tenbridge.service import TaskSet, call_for_each
from tenbridge.transport.network import SiteClient

POLL_INTERVAL_S = 1.0
# A copy outlasts the election of another leader.
REMOVAL_TIMEOUT_S = 10.0
# A removal that is not saved in this time stays in memory, so that a slow disk fails no write.
SAVE_TIMEOUT_S = 1.0
CHECK_INTERVAL_S = 0.25

RemovalCopier = Callable[[int], Awaitable[None]]


async def find_revived_items(site: SiteClient, accepts_items: bool) -> RevivalReport:
    """Return the merged reports of the site's running gateways."""
    check = RevivalCheck(secrets.token_hex(8), accepts_items)
    with suppress(UnsupportedMethodError):
        return await site.call_leader(0, RUN_REVIVAL_CHECK, check, CHECK_TIMEOUT_S + POLL_INTERVAL_S)
    return RevivalReport()


class RemovalWitness:
    """`read_positions` returns the newest committed entries that the gateway has seen."""

    def __init__(
        self,
        directory: Path,
        site: SiteClient,
        read_positions: Callable[[], Mapping[int, EntryId]],
        is_site_closed: Callable[[], bool],
        tasks: TaskSet,
    ) -> None:
        self._site = site
        self._read_positions = read_positions
        self._is_site_closed = is_site_closed
        self._file = RemovalFile(directory / f"removals-{site.entry.shard_count}.sqlite", tasks)
        self._locks: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        # By shard: when the last complete copy began, and the position that the last poll has covered.
        self._copy_times: dict[int, float] = {}
        self._polled_entries: dict[int, EntryId] = {}
        tasks.run_periodically(self._poll_shards, POLL_INTERVAL_S, "copy the removals")
        tasks.run_periodically(
            self._answer_checks,
            lambda: CHECK_INTERVAL_S if is_site_closed() else POLL_INTERVAL_S,
            "check for revived documents",
        )

    async def copy_removals(self, shard: int) -> None:
        """Call it before acknowledging a removal. After an UnavailableError, the client's retry copies it."""
        try:
            async with asyncio.timeout(REMOVAL_TIMEOUT_S):
                await self._copy_shard(shard)
        except TimeoutError:
            raise UnavailableError(f"shard={shard} did not list its removals in time") from None
        with suppress(TenbridgeError, TimeoutError):
            async with asyncio.timeout(SAVE_TIMEOUT_S):
                await self._file.save_removals()

    async def _answer_checks(self) -> None:
        if not self._is_site_closed():
            return
        exchange = partial(self._site.call_leader, 0, EXCHANGE_REVIVAL_CHECKS, timeout_s=POLL_INTERVAL_S)
        with suppress(UnsupportedMethodError):
            for check in await exchange(CheckResult()):
                await exchange(CheckResult(check.check_id, await self._create_report(check.accepts_items)))

    async def _create_report(self, accepts_items: bool) -> RevivalReport:
        """With `accepts_items`, forget the undone removals, so that no later closure reports them again."""
        shards = range(self._site.entry.shard_count)
        reports = await asyncio.gather(*(self._check_shard(shard, accepts_items) for shard in shards))
        parts = [part for each in reports for part in each]
        return merge_reports(parts, sum(part.item_count for part in parts))

    async def _check_shard(self, shard: int, accepts_items: bool) -> list[RevivalReport]:
        await self._copy_shard(shard)
        if not (first_entries := await self._file.read_first_entries(shard)):
            return []
        retained_indexes = await self._site.call_leader(
            shard, FIND_RETAINED_INDEXES, RetentionRequest(shard, list(first_entries)), CHECK_TIMEOUT_S
        )
        retained_indexes |= {entry.term: 0 for entry, is_foreign in first_entries.items() if is_foreign}
        reports = []
        async for removals in self._file.read_pages(shard, retained_indexes):
            request = RevivalRequest(shard, removals)
            reports.append(await self._site.call_leader(shard, FIND_REVIVED_ITEMS, request, CHECK_TIMEOUT_S))
            if accepts_items:
                await self._file.delete_removals(shard, reports[-1].positions)
        return reports

    async def _poll_shards(self) -> None:
        async def poll_shard(item: tuple[int, EntryId]) -> None:
            shard, entry = item
            if self._polled_entries.get(shard) != entry:
                await self._copy_shard(shard)
                self._polled_entries[shard] = entry

        await call_for_each(poll_shard, list(self._read_positions().items()))

    async def _copy_shard(self, shard: int) -> None:
        """Concurrent callers share one copy."""
        call_time = read_clock()
        async with self._locks[shard]:
            while self._copy_times.get(shard, -1.0) <= call_time:
                start_time = read_clock()
                request = RemovalsRequest(shard, await self._file.read_last_position(shard))
                try:
                    page = await self._site.call_leader(shard, READ_REMOVALS, request, REMOVAL_TIMEOUT_S)
                except UnsupportedMethodError:
                    # A leader of release 0.2.0 means that the site has not finalised, and records nothing.
                    return
                except TenbridgeError as error:
                    raise UnavailableError(
                        f"shard={shard} did not list its removals: {error.detail}"
                    ) from error
                self._file.add_removals(shard, page.removals)
                if page.is_last:
                    self._copy_times[shard] = start_time
