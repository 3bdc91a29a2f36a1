"""Searches with `terms`, `filter` and `ranking`, for the same texts as the other searches."""

import asyncio

from tests.faults.conditions import FIELD_VARIANTS, KINDS, TAGS, get_fields
from tests.faults.corpus import IDENTIFIERS, find_identifier

CLIENT_COUNT = 3


class ConditionWorkload:
    def __init__(self, client, generator, documents):
        self._client = client
        self._generator = generator
        self._documents = documents
        self._sites = client.cluster.sites

    def list_steps(self):
        steps = [(0.4, self.search_with_conditions, ())] * CLIENT_COUNT
        steps += [(0.5, self.search_one_site, (site,)) for site in self._sites]
        return [*steps, (0.3, self.search_with_both_rankings, ())]

    async def search_with_both_rankings(self):
        """Both searches reach one gateway at once, so it could put them in one batch."""
        site = self._generator.choice(self._sites)
        url = self._generator.choice(site.gateway_urls)
        request = self._documents.create_request(site, self._documents.choose_text(site))
        await asyncio.gather(
            *(self._client.search(site, request | {"ranking": name}, url) for name in ("dense", "hybrid"))
        )

    async def search_one_site(self, site):
        """A site that is cut off can still reach itself, so only the confirmations keep P5 for it."""
        owner = self._generator.choice([site, self._generator.choice(self._sites)])
        request = self._documents.create_request(site, self._documents.choose_text(owner))
        await self._client.search(site, request | {"filter": {"site": [owner.name]}})

    async def search_with_conditions(self):
        site = self._generator.choice(self._sites)
        text = self._documents.choose_text(site)
        request = self._documents.create_request(site, text)
        term_count, entry_count = self._generator.choice([(1, 0), (2, 0), (0, 1), (0, 1), (0, 2), (1, 1)])
        if term_count:
            request["terms"] = self._generator.sample(self._list_terms(text), term_count)
        if entry_count:
            request["filter"] = dict(self._generator.sample(self._list_filter_entries(text), entry_count))
        await self._client.search(site, request)

    def _list_terms(self, text):
        """The first four words of a text belong to its topic, so other documents have them in any order."""
        words = text.split()
        identifier = find_identifier(text) or self._generator.choice(IDENTIFIERS)
        return [
            words[0],
            words[1].upper(),
            words[2][:-1],
            f"{words[0]} {words[1]}",
            f"{words[1]}, {words[0]}",
            self._generator.choice([identifier, f"{identifier[:5]}-{identifier[5:]}"]),
        ]

    def _list_filter_entries(self, text):
        choose = self._generator.choice
        fields = choose([get_fields(text), choose(FIELD_VARIANTS)])
        amount = fields.get("amount", 0)
        site_names = [site.name for site in self._sites]
        return [
            ("kind", choose([fields["kind"], self._generator.sample(KINDS, 2)])),
            ("amount", {choose(["gt", "gte"]): amount, choose(["lt", "lte"]): amount + 500.0}),
            ("opened", {choose(["gt", "gte", "lt", "lte"]): fields["opened"].partition("T")[0]}),
            ("tags", choose(TAGS)),
            ("site", self._generator.sample(site_names, min(len(site_names), choose([1, 2])))),
        ]
