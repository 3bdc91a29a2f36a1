"""Searches that are followed to their last page, through any gateway of a site."""

import asyncio
import itertools

from tests.faults.corpus import create_query

WALKER_COUNT = 4
MAX_ATTEMPTS = 20
MAX_PAGE_DELAY_S = 0.3


class CursorWorkload:
    """A *walk* is the pages of one search. The other workloads change its documents meanwhile."""

    def __init__(self, client, generator, documents):
        self._client = client
        self._generator = generator
        self._documents = documents
        self._sites = client.cluster.sites
        self._walk_numbers = itertools.count()

    def list_steps(self):
        return [(0.3, self.walk_pages, ())] * WALKER_COUNT

    async def walk_pages(self):
        site, walk = self._generator.choice(self._sites), next(self._walk_numbers)
        request, cursor, failure_count = self._create_request(site), None, 0
        while failure_count < MAX_ATTEMPTS:
            record = await self._client.search_page(site, request, walk, cursor)
            if record.status == 200:
                cursor = record.response["next_cursor"]
            else:
                failure_count += 1
            if record.status in (400, 409) or (record.status == 200 and cursor is None):
                return
            await asyncio.sleep(self._generator.uniform(0, MAX_PAGE_DELAY_S))

    def _create_request(self, site):
        """The first words of a text belong to its topic, so a few documents of every site have them."""
        text = self._documents.choose_text(site)
        first, second, *_ = text.split()
        conditions = self._generator.choice(
            [
                {"terms": [first], "k": 5},
                {"terms": [first], "exclude_terms": [second], "k": 3},
                {"terms": [first], "exclude_terms": [f"{first} {second}"], "k": 5},
                {"names": [f"{second} {first}"], "k": 2},
                {"filter": {"site": [self._generator.choice(self._sites).name]}, "k": 300},
            ]
        )
        return {"query": create_query(f"{first} {second} .", site.name), "timeout_ms": 3000} | conditions
