"""One run: load, workload under faults, recovery and the final reads."""

import asyncio
import random
import time
from contextlib import aclosing, asynccontextmanager, suppress

from tests.faults.access_workload import AccessWorkload
from tests.faults.audit import is_site_healthy, poll_until, read_everything, wait_for_recovery
from tests.faults.backup_workload import BackupWorkload
from tests.faults.case_workload import CaseWorkload
from tests.faults.client import RecordingClient
from tests.faults.condition_workload import ConditionWorkload
from tests.faults.cursor_workload import CursorWorkload
from tests.faults.document_workload import DocumentWorkload
from tests.faults.erasure_workload import ErasureWorkload
from tests.faults.history import Record
from tests.faults.injector import FaultInjector
from tests.faults.large_k_workload import LargeKWorkload
from tests.faults.listing_workload import ListingWorkload
from tests.faults.model_workload import ModelWorkload
from tests.faults.move_workload import MoveWorkload
from tests.faults.policy_workload import PolicyWorkload
from tests.faults.private_flag_workload import PrivateFlagWorkload
from tests.faults.registers import SEARCHABLE_WITHIN_S
from tests.faults.token_workload import TokenWorkload

STAGE_TIMEOUT_S = 180
# The workload probes a put only after `SEARCHABLE_WITHIN_S`, and the faults can end sooner.
MIN_WORKLOAD_S = SEARCHABLE_WITHIN_S + 10
PROBE_INTERVAL_S = 0.1


async def record_run(cluster, injector: FaultInjector, recorder, seed, duration_s, workload_size):
    generator = random.Random(f"{seed}/workload")
    async with aclosing(RecordingClient(cluster, recorder, generator)) as client:
        workload_type = LargeKWorkload if workload_size.has_large_k else DocumentWorkload
        documents = workload_type(client, generator, workload_size)
        models = ModelWorkload(client, generator)
        conditions = ConditionWorkload(client, random.Random(f"{seed}/conditions"), documents)
        access = AccessWorkload(client, random.Random(f"{seed}/access"), documents)
        cases = CaseWorkload(client, random.Random(f"{seed}/cases"), documents)
        flags = PrivateFlagWorkload(client, random.Random(f"{seed}/flags"), documents)
        policies = PolicyWorkload(client, random.Random(f"{seed}/policies"), documents)
        erasures = ErasureWorkload(client, random.Random(f"{seed}/erasures"), documents, injector)
        workloads = [documents, models, conditions, access, cases, flags]
        if workload_size.may_fail_searches:
            workloads += [policies, erasures]
        if workload_size.has_cursors:
            workloads.append(CursorWorkload(client, random.Random(f"{seed}/cursors"), documents))
        if workload_size.has_listings:
            workloads.append(ListingWorkload(client, random.Random(f"{seed}/listings")))
        if workload_size.has_tokens:
            workloads.append(TokenWorkload(client, random.Random(f"{seed}/tokens")))
        if workload_size.has_backups:
            workloads.append(BackupWorkload(client))
        moves = None
        if shard_count := workload_size.moved_shard_count:
            workloads.append(
                moves := MoveWorkload(client, random.Random(f"{seed}/moves"), shard_count, erasures.sites)
            )
        async with asyncio.timeout(STAGE_TIMEOUT_S):
            await poll_until(models.list_models)
            await asyncio.gather(*(poll_until(is_site_healthy, client, site) for site in cluster.sites))
            await asyncio.gather(*(poll_until(apply_policy, client, site) for site in cluster.sites))
            await asyncio.gather(*map(documents.load_site, cluster.sites))
            await asyncio.gather(*map(cases.load_site, cluster.sites), policies.read_policies())

        stopping, start_time = asyncio.Event(), time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            steps = [step for workload in workloads for step in workload.list_steps()]
            clients = [tasks.create_task(repeat_step(stopping, generator, *step)) for step in steps]
            async with record_stage(recorder, "faults", timeout_s=None):
                await injector.inject_faults(client, models, duration_s)
            stopping.set()
            async with record_stage(recorder, "recovery", STAGE_TIMEOUT_S):
                # Other fault-free requests would dilute the shares of failures that the checkers limit.
                while time.monotonic() < start_time + MIN_WORKLOAD_S:
                    await documents.probe_acknowledged_text()
                    await asyncio.sleep(PROBE_INTERVAL_S)
                # A blocked member's access client ends only after the block, which a pending change can set.
                while (await asyncio.wait(clients, timeout=1))[1]:
                    await policies.unblock_members()
                await policies.unblock_members()
                if moves:
                    await moves.wait_for_moves()
                await wait_for_recovery(client, models)
            for task in clients:
                task.cancel()
        async with record_stage(recorder, "audit", STAGE_TIMEOUT_S):
            await asyncio.gather(
                read_everything(client, documents, models),
                access.read_all_requests(),
                policies.read_policies(),
            )
        await injector.inspect_hosts(client)


async def apply_policy(client, site):
    """Return whether the site has the policy that the run's parameters state."""
    parameters, request = client.recorder.parameters, {}
    if field_names := parameters.released_fields.get(site.name):
        request["released_fields"] = field_names
    if site.name in parameters.abstaining_sites:
        request["train"] = False
    return not request or (await client.set_initial_policy(site, request)).status == 200


async def repeat_step(stopping, generator, mean_interval_s, function, arguments):
    while True:
        with suppress(TimeoutError):
            await asyncio.wait_for(stopping.wait(), generator.uniform(0, 2 * mean_interval_s))
        if stopping.is_set():
            return
        await function(*arguments)


@asynccontextmanager
async def record_stage(recorder, name, timeout_s):
    """A stage that times out is recorded as incomplete, and the run continues."""
    record = Record("stage", time.monotonic(), request={"name": name}, response={"is_complete": False})
    print(f"{time.strftime('%X')} stage={name} monotonic_time={record.start:.1f}", flush=True)
    try:
        async with asyncio.timeout(timeout_s):
            yield
        record.response["is_complete"] = True
    except TimeoutError:
        pass
    record.end = time.monotonic()
    recorder.append(record)
