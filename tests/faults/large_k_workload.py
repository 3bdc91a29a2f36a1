"""Overlapping searches with a large `k`, some of which have most of their hits at one site."""

import asyncio

from tests.faults.corpus import create_query, format_document_id
from tests.faults.document_workload import DocumentWorkload

K_VALUES = (64, 65, 100, 128)
# By site index: far above, and just above, half of the values of `k`.
CONCENTRATED_DOCUMENT_COUNTS = (150, 56, 36, 70)
CONCENTRATED_QUERY_FRACTION = 0.025
ASKING_SITE_COUNT = 4
CONCURRENT_SEARCH_COUNT = 4


class LargeKWorkload(DocumentWorkload):
    """Adds the group `concentrated`, whose texts resemble each other and no text of another site."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._concentrated_ids = {}
        self._concentrated_words = {}
        for index, site in enumerate(self._sites):
            count = CONCENTRATED_DOCUMENT_COUNTS[index % len(CONCENTRATED_DOCUMENT_COUNTS)]
            self._concentrated_ids[site.name] = [
                format_document_id(site.name, "concentrated", number) for number in range(count)
            ]
            identifiers = [str(5_000_000_000 + 7919 * index)] if index % 3 == 0 else []
            self._concentrated_words[site.name] = self.corpus.create_words(6) + identifiers

    async def load_site(self, site):
        await super().load_site(site)
        texts = {name: self._create_concentrated_text(site) for name in self._concentrated_ids[site.name]}
        await self.write_until_acknowledged(site, "bulk_put", texts)

    def list_steps(self):
        return super().list_steps() + [
            (0.4, self.send_overlapping_searches, (site, url))
            for site in self._sites[:ASKING_SITE_COUNT]
            for url in site.gateway_urls
        ]

    async def send_overlapping_searches(self, site, url):
        await asyncio.gather(
            *(self._await_after_delay(self.search_large_k(site, url)) for _ in range(CONCURRENT_SEARCH_COUNT))
        )

    async def search_large_k(self, site, url):
        writes = []
        if self._generator.random() < CONCENTRATED_QUERY_FRACTION:
            owner = site if self._generator.random() < 0.4 else self._generator.choice(self._sites)
            text = self._create_concentrated_text(owner)
            if self._generator.random() < 0.3:
                writes.append(self._await_after_delay(self.write_concentrated_document(owner)))
        else:
            text = self.choose_text(site)
        request = {"query": create_query(text, site.name), "k": self._generator.choice(K_VALUES)}
        await asyncio.gather(self._client.search(site, request, url), *writes)

    async def write_concentrated_document(self, site):
        document_id = self._generator.choice(self._concentrated_ids[site.name])
        text = self._create_concentrated_text(site) if self._generator.random() < 0.8 else None
        await self.write_until_acknowledged(site, "put" if text else "delete", {document_id: text})

    def _create_concentrated_text(self, site):
        return self.corpus.extend_words(site.name, self._concentrated_words[site.name])
