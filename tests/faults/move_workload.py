"""Resizes of every site, without a pause, while the faults are injected."""

from tests.faults.audit import poll_until

RESIZE_INTERVAL_S = 4
MIN_NODE_COUNT = 3


async def is_settled(client, site):
    placement = (await client.get_site_status(site)).response.get("placement")
    return placement is not None and not placement["is_moving"]


class MoveWorkload:
    """All node processes keep running, so a removed one still has its address, and may be added again."""

    def __init__(self, client, generator, shard_count, erasing_sites):
        self._client = client
        self._generator = generator
        self._max_node_count = MIN_NODE_COUNT * shard_count
        self._erasing_sites = erasing_sites

    def list_steps(self):
        return [(RESIZE_INTERVAL_S, self.resize_site, (site,)) for site in self._client.cluster.sites]

    async def resize_site(self, site):
        """One resize in four interrupts the previous one."""
        if self._generator.random() < 0.75 and not await is_settled(self._client, site):
            return
        cluster = self._client.cluster
        names = cluster.list_names("node", site.name)
        # An erasure would wait until an administrator has wiped a node that was removed while it was down.
        if site not in self._erasing_sites and self._generator.random() < 0.5:
            names.remove(self._generator.choice(names))
        node_count = self._generator.randint(MIN_NODE_COUNT, min(len(names), self._max_node_count))
        nodes = [{"name": name, "address": cluster.get_process(name).addresses[0]} for name in names]
        await self._client.resize_site(site, {"nodes": nodes, "spare_count": len(names) - node_count})

    async def wait_for_moves(self):
        for site in self._client.cluster.sites:
            await poll_until(is_settled, self._client, site)
