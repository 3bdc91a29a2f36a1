"""The sharing scenario with faults that hold its races open, and with pages and watches.

A replica that has missed a change keeps serving only until its lease ends, so random faults rarely show one.
"""

import asyncio
import itertools
import signal
import time

from tests.faults.audit import poll_until
from tests.faults.checkers.watches import EVENT_WITHIN_S
from tests.faults.client import format_document_path
from tests.faults.fault import PreconditionError
from tests.faults.fault_types import kill_process, pause_stale_replica_peers, roll_back_node_disk
from tests.faults.schedule import LocalInjector
from tests.faults.sharing_workload import SharingWorkload, get_account

CHANGING_DOCUMENT_COUNT = 16
NEW_DOCUMENT_LIFETIME_S = 20
POLICY_INTERVAL_S = 3
POLICY_FAULT_DURATION_S = 3 * POLICY_INTERVAL_S
PAGE_SIZE = 8
MAX_PAGE_ATTEMPTS = 40
PURPOSE = "share filter check"


async def reserve_shard_nodes(fault):
    """Return a site's name, and the names of the nodes of each of its shards."""
    site = fault.choose_site()
    if not (placement := (await fault.client.get_site_status(site)).response.get("placement")):
        raise PreconditionError(f"site={site.name} reports no placement")
    fault.reserve(fault.cluster.list_names("node", site.name))
    nodes = placement["nodes"]
    shards = sorted({shard for node in nodes for shard in node["shards"]})
    return site.name, [[node["name"] for node in nodes if shard in node["shards"]] for shard in shards]


def drop_both_ways(fault, first, second):
    fault.machine.network.drop_packets(fault.index, first, second)
    fault.machine.network.drop_packets(fault.index, second, first)


async def isolate_serving_replica(fault):
    """Other members reach only one replica of a shard, which then loses its peers and serves on its lease."""
    site, shards = await reserve_shard_nodes(fault)
    node, *peers = fault.shuffle(fault.generator.choice(shards))
    own_names = fault.cluster.list_names(site=site)
    drop_both_ways(
        fault, peers, [each for each in fault.cluster.list_names("gateway") if each not in own_names]
    )
    await asyncio.sleep(2)
    drop_both_ways(fault, [node], peers)
    await asyncio.sleep(4)


async def separate_policy_shard(fault):
    """The gateways reach all nodes, but those without shard 0 cannot read the policy."""
    _, shards = await reserve_shard_nodes(fault)
    if not (other_nodes := sorted(set(itertools.chain(*shards)) - set(shards[0]))):
        raise PreconditionError("every node has shard 0")
    drop_both_ways(fault, shards[0], other_nodes)
    await asyncio.sleep(POLICY_FAULT_DURATION_S)


async def pause_data_shard(fault):
    """Requests queue at a shard that misses policy changes, and run as soon as it resumes."""
    _, shards = await reserve_shard_nodes(fault)
    fault.machine.send_signal(sorted(set(shards[-1]) - set(shards[0])), signal.SIGSTOP)
    await asyncio.sleep(POLICY_FAULT_DURATION_S)


class SharingRaceInjector(LocalInjector):
    def _generate_schedule(self, parameters):
        faults = [isolate_serving_replica, separate_policy_shard] * 4 + [pause_data_shard] * 2
        faults += [kill_process, pause_stale_replica_peers, roll_back_node_disk]
        while True:
            yield from self._generator.sample(faults, len(faults))


class SharingRaceWorkload(SharingWorkload):
    """Each document has a client of its own, so a write that waits for a replica delays no other."""

    search_k = 300

    def __init__(self, client, generator):
        super().__init__(client, generator)
        self._cursors = {site.name: "" for site in client.cluster.sites}
        self._events = set()
        self._new_documents = {site.name: [] for site in client.cluster.sites}

    def list_steps(self):
        return [
            step
            for site in self._client.cluster.sites
            for step in (
                (POLICY_INTERVAL_S, self.change_policy_and_put, (site,)),
                (1, self.delete_new_documents, (site,)),
                (0.5, self.request_document, (site,)),
                (1, self.walk_pages, (site,)),
                (1, self.read_events, (site,)),
                *((2, self.overwrite_document, (site, index)) for index in range(CHANGING_DOCUMENT_COUNT)),
            )
        ] + [(0.1, self.read_approval, ())]

    async def load_site(self, site):
        """No document matches before the watches exist."""
        body = {"search": {"identifiers": [get_account(site.name)], "purpose": PURPOSE}}
        for member in self._client.cluster.sites:
            if member != site:
                await self._repeat_write(
                    "sharing_watch", member, "analyst", "POST", "/v1/watches", {"owner": site.name}, body
                )
        await super().load_site(site)

    async def overwrite_document(self, site, index):
        await self._write_document(site, f"{1 + index // 8}-{index % 8}", private=False)
        await asyncio.gather(self.search_documents(site), self.search_documents(site))

    async def change_policy_and_put(self, site):
        """The new documents have no flag, and their shards must already know the acknowledged policy."""
        await self._change_policy(site)
        names = [f"new-{next(self._numbers)}" for _ in range(4)]
        await asyncio.gather(
            *(self._write_document(site, name, private=None) for name in names),
            *(self.request_document(site) for _ in range(4)),
            self.search_documents(site),
        )
        self._new_documents[site.name] += [(time.monotonic(), name) for name in names]

    async def delete_new_documents(self, site):
        documents = self._new_documents[site.name]
        while documents and documents[0][0] + NEW_DOCUMENT_LIFETIME_S < time.monotonic():
            _, name = documents.pop(0)
            path = format_document_path(name)
            await self._repeat_write("sharing_write", site, "loader", "DELETE", path, {"id": name}, None)

    async def walk_pages(self, site):
        member, request = self._choose_member(site), {"owner": site.name, "walk": next(self._numbers)}
        body = {"identifiers": [get_account(site.name)], "k": PAGE_SIZE, "purpose": PURPOSE}
        for _ in range(MAX_PAGE_ATTEMPTS):
            record = await self._client.call_gateway(
                "sharing_page", member, "analyst", "POST", "/v1/search", request | {"purpose": PURPOSE}, body
            )
            if record.status in (400, 409) or record.response.get("next_cursor", "") is None:
                return
            if record.status == 200:
                body["cursor"] = record.response["next_cursor"]
            await asyncio.sleep(self._generator.uniform(0, 0.3))

    async def read_events(self, site):
        path = f"/v1/watch-events?limit=1000&cursor={self._cursors[site.name]}"
        record = await self._client.call_gateway("watch_events", site, "analyst", "GET", path, {}, None)
        if record.status == 200:
            self._cursors[site.name] = record.response["next_cursor"]
            self._events |= {
                (site.name, each["site"], each["id"].partition("#")[0]) for each in record.response["events"]
            }

    async def finish_run(self):
        """Wait as long as an event may take, unless each member has one for each document that it finds."""
        await super().finish_run()
        sites, expected_events = self._client.cluster.sites, set()
        for owner, member in itertools.permutations(sites, 2):
            hits = (await poll_until(self._search_all_sites, owner, member)).response["identifier_hits"]
            expected_events |= {(member.name, owner.name, hit["id"].partition("#")[0]) for hit in hits}
        deadline = time.monotonic() + EVENT_WITHIN_S
        while expected_events - self._events and time.monotonic() < deadline:
            await asyncio.gather(*map(self.read_events, sites), asyncio.sleep(0.5))
