"""Backups that are taken under faults. After the run, some are restored into new sites and read back."""

import asyncio
import itertools
import json
import random
import shutil
import subprocess
import time
from contextlib import aclosing
from pathlib import Path

from tests.faults.audit import poll_until
from tests.faults.checkers.deadlines import is_site_affected
from tests.faults.client import RecordingClient
from tests.faults.history import Record
from tests.faults.machine import Machine
from tests.support.commands import COMMAND

BACKUP_INTERVAL_S = 10
RESTORED_BACKUPS_PER_SITE = 3
RESTORE_TIMEOUT_S = 180


async def run_backup_command(client, site, action, path):
    """Return the recorded command. Its status is 200 if the exit code is 0."""
    record = Record(f"backup_{action}", time.monotonic(), site=site.name, request={"path": str(path)})
    options = [f"--url={','.join(site.gateway_urls)}", f"--token={site.tokens['admin']}"]
    command = [*COMMAND, "backup", action, path, "--json", *options, f"--ca-file={client.cluster.ca_file}"]
    process = await asyncio.create_subprocess_exec(*command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    output, errors = await process.communicate()
    record.end = time.monotonic()
    record.response = {"file_exists": path.exists(), "clock_offset_s": time.time() - record.end}
    if process.returncode:
        record.response["error"] = errors.decode()
    else:
        record.status = 200
        record.response |= json.loads(output)
    client.recorder.append(record)
    return record


class BackupWorkload:
    def __init__(self, client):
        self._client = client
        self._numbers = itertools.count()
        self._directory = client.recorder.weights_directory.with_name("backups")
        self._directory.mkdir()

    def list_steps(self):
        return [(BACKUP_INTERVAL_S, self.create_backup, (site,)) for site in self._client.cluster.sites]

    async def create_backup(self, site):
        await run_backup_command(self._client, site, "create", self._directory / str(next(self._numbers)))


async def restore_backups(history, recorder, cluster_options):
    """Prefer the backups during which their site had the most faults."""
    directory, faults = history.weights_directory.parent, history.select("fault")

    def count_faults(backup):
        return sum(
            fault.start < backup.end and backup.start < fault.end and is_site_affected(fault, backup.site)
            for fault in faults
        )

    backups = sorted(history.select_successes("backup_create"), key=count_faults, reverse=True)
    site_backups = [[each for each in backups if each.site == site] for site in history.parameters.site_names]
    for selected in itertools.islice(itertools.zip_longest(*site_backups), RESTORED_BACKUPS_PER_SITE):
        machine = Machine(directory / "restored_cluster", False, 1)
        try:
            await machine.start_cluster(cluster_options)
            async with (
                asyncio.timeout(RESTORE_TIMEOUT_S),
                aclosing(RestoredSiteClient(machine.cluster, recorder, random.Random(0))) as client,
            ):
                for site, backup in zip(machine.cluster.sites, selected, strict=True):
                    if backup:
                        await client.restore_backup(site, Path(backup.request["path"]))
        finally:
            await machine.stop_cluster()
        shutil.rmtree(machine.directory)


class RestoredSiteClient(RecordingClient):
    """Its records have kinds of their own, so that no other checker takes them for the first cluster's."""

    async def restore_backup(self, site, path):
        if (await run_backup_command(self, site, "restore", path)).status != 200:
            return
        parameters, request = {"limit": 1000}, {"path": str(path)}
        while parameters.get("cursor", "") is not None:
            page = await self._read(site, "restored_ids", request, "GET", "/v1/documents", params=parameters)
            parameters["cursor"], ids = page["next_cursor"], [each["id"] for each in page["documents"]]
            while ids:
                reads = await self._read(
                    site, "restored_documents", request, "POST", "/v1/document-reads", json={"ids": ids}
                )
                ids = reads["unread_ids"]

    async def _read(self, site, kind, request, method, path, **options):
        async def get_response():
            record = self._create_gateway_record(kind, site, request)
            await self._send(record, method, path, site.tokens["loader"], 30, **options)
            return record.status == 200 and record.response

        return await poll_until(get_response)
