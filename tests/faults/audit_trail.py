"""Crashes that follow a response at once, and the collection of all audit logs, also of replaced disks."""

import asyncio
import itertools
import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.faults import disks
from tests.faults.corpus import get_site_marker
from tests.faults.history import Record
from tests.faults.machine import Machine
from tests.support.commands import COMMAND

# Keeps records queued in memory, and is far below the 50 ms from which a search does not wait for its record.
CRASH_SYNC_DELAY_MS = 10
CRASH_SEARCH_COUNT = 8
EXPORT_CONCURRENCY = 4


class AuditedMachine(Machine):
    """Records the time of each kill, and copies an audit log before its disk is replaced."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._kills = []
        self._saved_logs = []

    async def kill(self, names, signal_number=signal.SIGKILL):
        record = Record("kill", time.monotonic(), response={"names": list(names)})
        await super().kill(names, signal_number)
        record.end = time.monotonic()
        self._kills.append(record)

    async def replace_disk(self, name, source=None):
        if (process := self.cluster.get_process(name)).site:
            copy = self.directory.parent / "saved_audit_logs" / str(len(self._saved_logs))
            self._saved_logs.append((process, copy))
            await asyncio.to_thread(disks.copy_directory, Path(process.data_directory, "audit"), copy)
        await super().replace_disk(name, source)

    def collect_audit_logs(self, recorder):
        """Call this after the cluster has stopped, because a running log can lack its newest blocks."""
        markers = [get_site_marker(site.name) for site in self.cluster.sites]
        processes = [process for process in self.cluster.processes if process.site]
        with ThreadPoolExecutor(EXPORT_CONCURRENCY) as pool:
            saved_logs = pool.map(lambda each: export_audit_log(*each, markers), self._saved_logs)
            final_logs = pool.map(lambda process: verify_audit_log(process, markers), processes)
            for record in itertools.chain(self._kills, saved_logs, final_logs):
                recorder.append(record)


def verify_audit_log(process, markers):
    path = Path(process.data_directory, "audit")
    record = export_audit_log(process, path, markers)
    result = subprocess.run([*COMMAND, "audit", "verify", path], capture_output=True, text=True)
    if result.returncode:
        record.response["damage"] = result.stdout + result.stderr
    return record


def export_audit_log(process, path, markers):
    """The exit code is ignored: the log of a killed process may end in an interrupted write."""
    output = subprocess.run([*COMMAND, "audit", "export", path], capture_output=True, text=True).stdout
    lines, now = output.splitlines(), time.monotonic()
    entries = [
        {name: entry[name] for name in ("kind", "request_id", "user", "fields")}
        for entry in map(json.loads, lines)
    ]
    response = {
        "entries": entries,
        "lines_with_text": [line for line in lines if any(map(line.count, markers))],
    }
    return Record("audit_log", now, now, process.site, request={"process": process.name}, response=response)


async def crash_after_response(fault):
    """Kill the asking gateway, or all nodes of another site, when the first of several searches ends."""
    site, owner = fault.generator.sample(fault.cluster.sites, 2)
    url = fault.generator.choice(site.gateway_urls)
    gateway_names = [fault.client.recorder.parameters.gateway_names[url]]
    names = fault.reserve(
        fault.generator.choice([gateway_names, fault.cluster.list_names("node", owner.name)])
    )
    with fault.machine.delay_syncs(names if fault.machine.sync_delay_directory else [], CRASH_SYNC_DELAY_MS):
        await asyncio.sleep(0.5)
        request = {"query": f"crash {get_site_marker(site.name)}", "k": 30, "purpose": "crash after response"}
        async with asyncio.TaskGroup() as tasks:
            searches = []
            for _ in range(CRASH_SEARCH_COUNT):
                searches.append(tasks.create_task(fault.client.search(site, request, url)))
                await asyncio.wait(searches, timeout=0.002, return_when=asyncio.FIRST_COMPLETED)
            await asyncio.wait(searches, return_when=asyncio.FIRST_COMPLETED)
            await fault.machine.kill(names)
