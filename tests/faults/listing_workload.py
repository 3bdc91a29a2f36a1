"""Listings of a site's documents, whose pages go to any of its gateways."""

import asyncio
import itertools

MAX_FAILURE_COUNT = 40


class ListingWorkload:
    def __init__(self, client, generator):
        self._client = client
        self._generator = generator
        self._walk_numbers = itertools.count()

    def list_steps(self):
        return [(3, self.list_documents, (site,)) for site in self._client.cluster.sites]

    async def list_documents(self, site):
        walk, cursor, failure_count = next(self._walk_numbers), "", 0
        while cursor is not None and failure_count < MAX_FAILURE_COUNT:
            record = await self._client.list_documents(site, walk, cursor, self._generator.choice([50, 500]))
            cursor = record.response.get("next_cursor", cursor)
            failure_count += record.status != 200
            await asyncio.sleep(self._generator.uniform(0, 0.5))
