"""Concurrent changes of released fields and blocks, each followed by another site's search."""

import itertools
from collections import deque

from tests.faults.audit import poll_until
from tests.faults.conditions import RELEASED_FIELDS
from tests.faults.policies import CHANGE_FIELD_PREFIX, find_change_field

CLIENTS_PER_SITE = 2
BLOCK_FRACTION = 0.2
CONDITIONAL_FRACTION = 0.3


class PolicyWorkload:
    """Every second site keeps the default policy."""

    def __init__(self, client, generator, documents):
        self._client = client
        self._generator = generator
        self._documents = documents
        self._sites = client.cluster.sites[::2]
        self._numbers = itertools.count()
        self._keyed_changes = deque(maxlen=20)

    def list_steps(self):
        changes = [(4, self.change_policy, (site,)) for site in self._sites]
        reads = [(0.3, self._client.get_policy, (site,)) for site in self._sites]
        return [*changes * CLIENTS_PER_SITE, *reads, (2, self.send_late_duplicate, ())]

    async def change_policy(self, site):
        member = self._generator.choice([other for other in self._client.cluster.sites if other != site])
        request = self._create_change(
            site, [member.name] if self._generator.random() < BLOCK_FRACTION else []
        )
        if self._generator.random() < CONDITIONAL_FRACTION:
            current = await self._client.get_policy(site)
            if current.status == 200:
                request["if_revision"] = current.response["revision"]
        key = self._generator.choice([None, find_change_field(request)])
        record = await self._client.change_policy(site, request, key)
        if key and record.status not in (409, 429):
            self._keyed_changes.append((site, request, key))
        if record.status == 200:
            search = self._documents.create_request(member, self._documents.choose_text(site))
            await self._client.search(member, search | {"k": 30, "purpose": "search after policy change"})

    async def send_late_duplicate(self):
        if self._keyed_changes:
            await self._client.change_policy(*self._generator.choice(self._keyed_changes), "policy_duplicate")

    async def read_policies(self):
        async def is_read(site):
            return (await self._client.get_policy(site)).status == 200

        for site in self._sites:
            await poll_until(is_read, site)

    async def unblock_members(self):
        async def is_unblocked(site):
            return (await self._client.change_policy(site, self._create_change(site, []))).status == 200

        for site in self._sites:
            await poll_until(is_unblocked, site)

    def _create_change(self, site, blocked_sites):
        field_count = self._generator.choice([0, 2, len(RELEASED_FIELDS), len(RELEASED_FIELDS)])
        field_names = self._generator.sample(RELEASED_FIELDS, field_count)
        members = [other.name for other in self._client.cluster.sites if other != site]
        return {
            "released_fields": [*field_names, f"{CHANGE_FIELD_PREFIX}{next(self._numbers)}"],
            "release_matched_terms": self._generator.random() < 0.5,
            "block_sites": blocked_sites,
            "unblock_sites": [name for name in members if name not in blocked_sites],
        }
