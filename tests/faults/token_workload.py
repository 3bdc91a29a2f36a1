"""Named tokens that are created, used at every gateway, revoked, and then used until the run ends."""

import asyncio
import itertools

from tests.faults.audit import poll_until


class TokenWorkload:
    """Each name has one token. A creation without an answer is not repeated, because its secret is lost."""

    def __init__(self, client, generator):
        self._client = client
        self._generator = generator
        self._numbers = itertools.count()
        self._tokens = {site.name: [] for site in client.cluster.sites}

    def list_steps(self):
        return [
            step
            for site in self._client.cluster.sites
            for step in ((1, self.create_and_revoke_token, (site,)), (0.2, self.use_recent_token, (site,)))
        ]

    async def create_and_revoke_token(self, site):
        name = f"user-{next(self._numbers)}"
        record = await self._client.create_token(site, name)
        if record.status != 201:
            return
        self._tokens[site.name].append(token := (name, record.response["secret"]))
        await self._use_token_everywhere(site, token)
        await asyncio.sleep(self._generator.uniform(0, 3))

        async def is_revoked():
            return (await self._client.revoke_token(site, name)).status in (200, 404)

        await poll_until(is_revoked)
        await self._use_token_everywhere(site, token)

    async def use_recent_token(self, site):
        """A node's old disk has a token as valid if the copy is from before its revocation."""
        if tokens := self._tokens[site.name][-self._generator.choice([1, 3, 50]) :]:
            await self._client.use_token(site, *self._generator.choice(tokens))

    async def _use_token_everywhere(self, site, token):
        await asyncio.gather(*(self._client.use_token(site, *token, url) for url in site.gateway_urls))
