"""One injected fault: its random choices, the processes that it holds, and its healing."""

import asyncio
import random
import signal
import time
from collections import Counter
from dataclasses import dataclass, field

from tests.faults.audit import is_site_healthy, poll_until
from tests.faults.history import Record
from tests.faults.machine import StartError

PRECONDITION_TIMEOUT_S = 10


class PreconditionError(Exception):
    """The fault would conflict with another one, or leave the fault model."""


@dataclass
class Episode:
    """The state that concurrent faults share."""

    reserved_names: set = field(default_factory=set)
    sites_with_disk_fault: set = field(default_factory=set)


class Fault:
    def __init__(self, index, seed, machine, client, models, episode, crash_counts: Counter):
        self.index = index
        self.generator = random.Random(f"{seed}/{index}")
        self.machine = machine
        self.cluster = machine.cluster
        self.client = client
        self.models = models
        self.crash_counts = crash_counts
        self.details = {"index": index, "names": []}
        self._episode = episode

    async def run(self, inject):
        record = Record("fault", time.monotonic(), request={"type": inject.__name__}, response=self.details)
        try:
            await inject(self)
        except PreconditionError as error:
            record.kind = "skipped_fault"
            self.details["reason"] = str(error)
        if self.machine.network:
            self.machine.network.heal(self.index)
        self.machine.send_signal(self.details["names"], signal.SIGCONT)
        try:
            await self.machine.start(self.details["names"])
        except StartError as error:
            self.details["start_error"] = str(error)
        record.end = time.monotonic()
        self.client.recorder.append(record)

    async def hold(self):
        """Most faults outlast a lease or an election; a few outlast the 30 s of P2 and a round's timeout."""
        is_long = self.generator.random() < 0.03
        await asyncio.sleep(40 if is_long else self.generator.uniform(0.5, 9))

    def shuffle(self, items):
        return self.generator.sample(items, len(items))

    def choose_site(self):
        return self.generator.choice(self.cluster.sites)

    def choose_name(self, role=None):
        return self.generator.choice(self.cluster.list_names(role))

    def reserve(self, names):
        if conflicts := self._episode.reserved_names.intersection(names):
            raise PreconditionError(f"names={sorted(conflicts)} are held by another fault")
        self._episode.reserved_names.update(names)
        self.details["names"] += names
        return names

    async def reserve_node_disk(self):
        """Reserve a node of a site whose replicas have all caught up, and lose no other disk of that site."""
        site = self.choose_site()
        if site.name in self._episode.sites_with_disk_fault:
            raise PreconditionError(f"site={site.name} has another disk fault")
        self._episode.sites_with_disk_fault.add(site.name)
        await self._wait_for(is_site_healthy, self.client, site)
        return self.reserve([self.generator.choice(self.cluster.list_names("node", site.name))])

    async def find_leader(self):
        async def get_leader():
            return (await self.client.get_coordinator_status(timeout_s=2)).response.get("leader")

        return await self._wait_for(get_leader)

    async def _wait_for(self, condition, *arguments):
        try:
            return await asyncio.wait_for(poll_until(condition, *arguments), PRECONDITION_TIMEOUT_S)
        except TimeoutError:
            raise PreconditionError(f"condition={condition.__name__} is not satisfied") from None
