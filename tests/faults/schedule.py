"""Seeded random faults on a cluster that runs on this machine."""

import asyncio
import itertools
import os
import random
import time
from collections import Counter
from contextlib import suppress

from tests.faults.audit_trail import AuditedMachine, crash_after_response
from tests.faults.fault import Episode, Fault
from tests.faults.fault_types import (
    GATEWAY_CHILD_FAULTS,
    PRIVILEGED_FAULTS,
    UNPRIVILEGED_FAULTS,
    delay_disk_syncs,
    isolate_site_minority,
)
from tests.faults.history import Record
from tests.faults.inspection import (
    create_leak_patterns,
    inspect_contents,
    inspect_indexes,
    list_files,
    list_files_with_text,
)
from tests.faults.machine import StartError

RECENT_MODEL_COUNT = 3


class LocalInjector:
    """Runs episodes of one to four concurrent faults. The seed fixes their order, targets and durations."""

    def __init__(self, machine, seed):
        self._machine = machine
        self._seed = seed
        self._generator = random.Random(seed)

    async def inject_faults(self, client, models, duration_s):
        async with asyncio.TaskGroup() as tasks:
            sampler = tasks.create_task(self._sample_indexes(client))
            await self._run_episodes(client, models, time.monotonic() + duration_s)
            sampler.cancel()

    async def find_text(self, site, text):
        return {
            name: await asyncio.to_thread(list_files_with_text, self._machine.get_data_directory(name), text)
            for name in self._machine.cluster.list_names("node", site.name)
        }

    async def inspect_hosts(self, client):
        await self._restart_exited_processes(client)
        cluster = self._machine.cluster
        weight_files = sorted(list_files(client.recorder.weights_directory), key=os.path.getmtime)
        patterns = create_leak_patterns(
            [site.name for site in cluster.sites], weight_files[-RECENT_MODEL_COUNT:]
        )
        for process in cluster.processes:
            paths = [process.data_directory, process.log_file]
            client.recorder.append(inspect_contents(process.name, process.site, paths, patterns))

    async def _run_episodes(self, client, models, deadline):
        schedule = enumerate(self._generate_schedule(client.recorder.parameters))
        crash_counts = Counter()
        while time.monotonic() < deadline:
            episode = Episode()
            async with asyncio.TaskGroup() as tasks:
                for index, inject in itertools.islice(schedule, self._generator.randint(1, 4)):
                    fault = Fault(index, self._seed, self._machine, client, models, episode, crash_counts)
                    tasks.create_task(fault.run(inject))
                    await asyncio.sleep(self._generator.uniform(0, 1.5))
            await asyncio.sleep(self._generator.uniform(0, 6))
            await self._restart_exited_processes(client)

    def _generate_schedule(self, parameters):
        counts = UNPRIVILEGED_FAULTS | (PRIVILEGED_FAULTS if self._machine.is_privileged else {})
        # Only then does a search with a site filter need fewer sites than any other search.
        if parameters.confirmation_count < parameters.required_site_count:
            counts[isolate_site_minority] = 3
        if self._machine.gateway_process_count > 1:
            counts |= GATEWAY_CHILD_FAULTS
        if self._machine.sync_delay_directory:
            counts[delay_disk_syncs] = 6
        if isinstance(self._machine, AuditedMachine):
            counts[crash_after_response] = 16
        faults = list(Counter(counts).elements())
        while True:
            yield from self._generator.sample(faults, len(faults))

    async def _restart_exited_processes(self, client):
        """Record processes that have exited while no fault held them."""
        if names := self._machine.list_stopped(self._machine.cluster.list_names()):
            now = time.monotonic()
            client.recorder.append(Record("unexpected_exit", now, now, response={"names": names}))
            with suppress(StartError):
                await self._machine.start(names)

    async def _sample_indexes(self, client):
        nodes = [process for process in self._machine.cluster.processes if process.role == "node"]
        previous_responses = {}
        while True:
            for node in nodes:
                record = inspect_indexes(node.name, node.site, node.data_directory)
                if record.response != previous_responses.get(node.name):
                    previous_responses[node.name] = record.response
                    client.recorder.append(record)
            await asyncio.sleep(0.1)
