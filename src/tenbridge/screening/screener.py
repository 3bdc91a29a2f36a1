"""Searches each batch at each site, and repeats that for the sites that failed."""

import time
from collections import Counter
from collections.abc import Callable, Sequence
from itertools import count
from typing import Any

from tenbridge.client import Client
from tenbridge.errors import (
    CursorExpiredError,
    InsufficientCoverageError,
    LimitExceededError,
    UnavailableError,
)
from tenbridge.limits import MAX_K
from tenbridge.loading.concurrency import map_concurrently
from tenbridge.protocol.api import Hit
from tenbridge.screening.customers import Batch
from tenbridge.screening.progress import BatchResult, Match, Progress

# Every hit is listed, so the ranking does not matter. A constant query tells the sites nothing.
QUERY = "screening"
# After this many consecutive failures, a site is left out for the rest of the pass.
MAX_SITE_FAILURES = 2
MAX_FRUITLESS_PASSES = 2
PASS_DELAY_S = 1.0
# A limited site is searched again or reported, and the readings of an identifier are searched themselves.
_HANDLED_NOTICES = ("read_limit", "ambiguous_identifier")


class Screener:
    """`options` are further arguments of every search. `failures` has each site's last cause of failure."""

    def __init__(self, client: Client, batches: Sequence[Batch], **options: Any) -> None:
        self.failures: dict[str, str] = {}
        self._client = client
        self._batches = batches
        self._options = options
        self._failure_counts: Counter[str] = Counter()

    def list_members(self) -> list[str]:
        try:
            response = self._client.search(QUERY, 1, ranking="dense", trace=True, **self._options)
            missing_sites = [each.site for each in response.missing_sites]
            sites = [each.site for each in response.trace.sites] if response.trace else []
        except InsufficientCoverageError as error:
            missing_sites = [each["site"] for each in error.fields["missing_sites"]]
            sites = error.fields["answered_sites"]
        self._failure_counts.update(missing_sites)
        return sorted({*sites, *missing_sites})

    def run_searches(
        self, sites: Sequence[str], progress: Progress, concurrency: int, on_progress: Callable[[], object]
    ) -> None:
        """Make passes over the incomplete batches, each with fewer searches in flight, while that helps."""
        fruitless_count = 0
        for pass_index in count():
            pending = [
                (index, [site for site in sites if site not in progress.searched_sites[index]])
                for index in range(len(self._batches))
            ]
            pending = [each for each in pending if each[1]]
            if not pending or fruitless_count == MAX_FRUITLESS_PASSES:
                return
            if pass_index:
                time.sleep(PASS_DELAY_S)
                self._failure_counts = Counter(dict.fromkeys(sites, MAX_SITE_FAILURES - 1))
            fruitless_count += 1
            for _, result in map_concurrently(self._search_batch, pending, max(concurrency >> pass_index, 1)):
                if result.sites:
                    progress.add_result(result)
                    fruitless_count = 0
                    on_progress()

    def _search_batch(self, task: tuple[int, list[str]]) -> BatchResult:
        index, sites = task
        batch = self._batches[index]
        sites = [site for site in sites if self._failure_counts[site] < MAX_SITE_FAILURES]
        hits, notices = self._search_subjects(batch, sites)
        for site in sites:
            self._failure_counts[site] = 0
        matches = []
        for hit in [hit for hit in hits if hit.site in sites]:
            for name, kind in (hit.matched_names or {}).items():
                matches.append(Match(batch.names.index(name), kind, hit.site, hit.id))
            for identifier in hit.matched_identifiers or ():
                matches.append(Match(batch.identifiers.index(identifier), "identifier", hit.site, hit.id))
        return BatchResult(index, sites, matches, notices)

    def _search_subjects(
        self, batch: Batch, sites: list[str], exact: bool = False
    ) -> tuple[list[Hit], list[str]]:
        """Return hits and notices, and remove from `sites` those whose hits may be incomplete."""
        while sites:
            try:
                return self._list_all_pages(batch, sites, exact)
            except CursorExpiredError:
                continue
            except InsufficientCoverageError as error:
                self._drop_sites(
                    sites, {each["site"]: each["reason"] for each in error.fields["missing_sites"]}
                )
            except UnavailableError as error:
                self._drop_sites(sites, dict.fromkeys(sites, error.detail))
            except LimitExceededError as error:
                if not exact or len(batch.names) + len(batch.identifiers) > 1:
                    return self._search_halves(batch, sites)
                limited_sites = [each["site"] for each in error.fields.get("missing_sites", ())]
                self._drop_sites(sites, dict.fromkeys(limited_sites or sites, error.detail))
        return [], []

    def _search_halves(self, batch: Batch, sites: list[str]) -> tuple[list[Hit], list[str]]:
        """For too many hits or candidates. An exact search may read a hundred times as many documents."""
        name_count, identifier_count = len(batch.names) // 2, (len(batch.identifiers) + 1) // 2
        hits, notices = [], []
        for half in (
            Batch(batch.names[:name_count], batch.identifiers[:identifier_count]),
            Batch(batch.names[name_count:], batch.identifiers[identifier_count:]),
        ):
            half_hits, half_notices = self._search_subjects(half, sites, True) if any(half) else ([], [])
            hits += half_hits
            notices += half_notices
        return hits, notices

    def _list_all_pages(self, batch: Batch, sites: list[str], exact: bool) -> tuple[list[Hit], list[str]]:
        """A site that is missing from an earlier page lists its hits later, so only the last page decides."""
        pages = list(
            self._client.search_pages(
                QUERY,
                MAX_K,
                names=batch.names,
                identifiers=batch.identifiers,
                filter={"site": list(sites)},
                ranking="dense",
                exact=exact,
                **self._options,
            )
        )
        self._drop_sites(sites, {each.site: each.reason for each in pages[-1].missing_sites})
        hits = [hit for page in pages for hit in page.hits]
        notices = [
            each.detail for page in pages for each in page.notices if each.code not in _HANDLED_NOTICES
        ]
        # An edit between two pages can move a subject into a chunk that is listed already.
        if len(pages) > 1 and any(remainder := _omit_matched_subjects(batch, hits)) and remainder != batch:
            further_hits, further_notices = self._search_subjects(remainder, sites, exact)
            hits += further_hits
            notices += further_notices
        return hits, list(dict.fromkeys(notices))

    def _drop_sites(self, sites: list[str], causes: dict[str, Any]) -> None:
        self.failures.update(causes)
        self._failure_counts.update(causes.keys())
        sites[:] = [site for site in sites if site not in causes]


def _omit_matched_subjects(batch: Batch, hits: list[Hit]) -> Batch:
    names = {name for hit in hits for name in hit.matched_names or ()}
    identifiers = {identifier for hit in hits for identifier in hit.matched_identifiers or ()}
    return Batch(
        tuple(each for each in batch.names if each not in names),
        tuple(each for each in batch.identifiers if each not in identifiers),
    )
