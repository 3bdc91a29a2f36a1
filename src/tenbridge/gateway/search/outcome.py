"""The merged result of one batch."""

import copy
import logging
import math
from collections.abc import Mapping, Sequence

from tenbridge.clock import read_clock
from tenbridge.errors import CorruptionError
from tenbridge.fanout.state import Subrequest
from tenbridge.index.hits import DetailedHit, check_hit_block, select_detailed_hits
from tenbridge.protocol.api import Coverage
from tenbridge.protocol.search import Failure, QueryBatch, SiteReply
from tenbridge.protocol.versions import RolloutRecord

logger = logging.getLogger(__name__)


class Outcome:
    """`site_hits` belongs to `covered_sites`. `failures` has the other searched sites, in order of name.

    `rankings` and `identifier_rankings` hold a list for each query of the batch. With grouping, these still
    repeat cases and may be longer than k. `subrequests` and `replies` also cover the sites that were probed.
    """

    # The times at which the batch left the batcher, was encoded, had its replies, and was merged.
    stage_times: tuple[float, float, float, float]

    def __init__(
        self,
        record: RolloutRecord,
        batch: QueryBatch,
        searched_sites: frozenset[str] | None,
        subrequests: Sequence[Subrequest[str]],
        replies: Mapping[str, SiteReply],
        max_shard_count: int,
    ) -> None:
        self.end_time = read_clock()
        self.record = record
        self.subrequests = subrequests
        self.replies = replies
        searched = (
            subrequests
            if searched_sites is None
            else [each for each in subrequests if each.unit in searched_sites]
        )
        try:
            self._merge_hits(batch, searched, max_shard_count)
        except CorruptionError:
            self._fail_corrupt_replies(batch, searched)
            self._merge_hits(batch, searched, max_shard_count)
        self.failures: dict[str, Failure] = {each.unit: each.failure for each in searched if each.failure}
        covered_count = len(self.covered_sites)
        self.coverage = Coverage(covered_count / max(len(searched), 1), covered_count, len(searched))
        self._admitted_counts = {
            site: len(batch.limits) - refused_count
            for site in self.covered_sites
            if (refused_count := replies[site].refused_count)
        }

    def apply_refusals(self, query_index: int) -> "Outcome":
        """Return one query's view, in which a site that refused it has failed and has no hits."""
        refusals: dict[str, Failure] = {
            site: "refused" for site, count in self._admitted_counts.items() if query_index >= count
        }
        if not refusals:
            return self
        outcome, site_count = copy.copy(self), self.coverage.site_count
        outcome.failures = dict(sorted((self.failures | refusals).items()))
        covered_count = len(self.covered_sites) - len(refusals)
        outcome.coverage = Coverage(covered_count / site_count, covered_count, site_count)
        return outcome

    def measure_queue_delay(self, required_count: int) -> float | None:
        """Return the longest queueing delay at the sites that a search cannot do without, if it is known.

        The sites beyond the minimum coverage are left out, so that one of them cannot throttle all searches.
        """
        delays_s = [self.replies[site].queue_delay_s for site in self.covered_sites]
        delays_s += [math.inf for failure in self.failures.values() if failure == "overloaded"]
        return sorted(delays_s)[required_count - 1] if len(delays_s) >= required_count else None

    def _merge_hits(self, batch: QueryBatch, searched: Sequence[Subrequest[str]], shard_count: int) -> None:
        self.covered_sites = [each.unit for each in searched if each.failure is None]
        self.site_hits = [self.replies[site].hits for site in self.covered_sites]
        limits = batch.compute_merge_limits(shard_count)
        self.rankings = (
            select_detailed_hits([hits.block for hits in self.site_hits], limits) if limits else []
        )
        self.identifier_rankings: list[list[DetailedHit]] = []
        if batch.identifiers:
            for site in self.covered_sites:
                self._check_identifier_counts(site, batch)
            self.identifier_rankings = select_detailed_hits(
                [hits.identifier_block for hits in self.site_hits], limits
            )

    def _check_identifier_counts(self, site: str, batch: QueryBatch) -> None:
        if (length := len(self.replies[site].hits.identifier_counts)) != len(batch.identifiers):
            raise CorruptionError(f"identifier_counts has length={length}, expected {len(batch.identifiers)}")

    def _fail_corrupt_replies(self, batch: QueryBatch, searched: Sequence[Subrequest[str]]) -> None:
        for subrequest in [each for each in searched if each.failure is None]:
            hits = self.replies[subrequest.unit].hits
            try:
                check_hit_block(hits.block, len(batch.limits))
                if batch.identifiers:
                    check_hit_block(hits.identifier_block, len(batch.limits))
                    self._check_identifier_counts(subrequest.unit, batch)
            except CorruptionError as error:
                logger.warning("site=%s sent malformed hits: %s", subrequest.unit, error)
                subrequest.failure = "incomplete"
