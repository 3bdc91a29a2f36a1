"""A scenario of its own: share filters, purposes and the private default change beside documents' metadata.

Each document and each policy has one writer, which repeats a change under one key until it is acknowledged.
"""

import asyncio
import itertools
import random
import time
from collections import deque
from contextlib import aclosing

from tests.faults.audit import is_site_healthy, poll_until
from tests.faults.checkers.sharing import DEFAULT_POLICY
from tests.faults.client import RecordingClient, format_document_path
from tests.faults.model_workload import ModelWorkload
from tests.faults.runner import MIN_WORKLOAD_S, STAGE_TIMEOUT_S, record_stage, repeat_step

TIERS = ("low", "medium", "high")
# The documents of the first group are written once.
GROUP_COUNT, GROUP_SIZE = 4, 8
MAX_CHUNK_COUNT = 2


def get_account(site_name):
    return f"44718829{site_name[-2:]}"


class SharingClient(RecordingClient):
    async def call_gateway(self, kind, site, role, method, path, request, body, key=None):
        """`request` is recorded, and `body` is sent."""
        record, headers = self._create_gateway_record(kind, site, request), key and {"Idempotency-Key": key}
        return await self._send(record, method, path, site.tokens[role], 15, headers, json=body)


class SharingWorkload:
    search_k = GROUP_COUNT * GROUP_SIZE * MAX_CHUNK_COUNT

    def __init__(self, client, generator):
        self._client = client
        self._generator = generator
        self._numbers = itertools.count()
        self._approvals = deque(maxlen=20)

    def list_steps(self):
        return [
            step
            for site in self._client.cluster.sites
            for step in (
                (3, self.change_policy, (site,)),
                (0.2, self.search_documents, (site,)),
                (1, self.request_document, (site,)),
                *((0.5, self.change_document, (site, group)) for group in range(1, GROUP_COUNT)),
            )
        ] + [(0.1, self.read_approval, ())]

    async def load_site(self, site):
        for index in range(GROUP_SIZE):
            await self._write_document(site, f"0-{index}", private=False)

    async def change_policy(self, site):
        await self._change_policy(site)
        await self.search_documents(site)

    async def finish_run(self):
        await asyncio.gather(*map(self.share_all_documents, self._client.cluster.sites))

    async def _change_policy(self, site):
        generator = self._generator
        names = [each for each in ("*", self._choose_member(site).name) if generator.random() < 0.7]
        request = {
            "share_filters": {
                name: {"tier": generator.sample(TIERS, generator.randint(1, 2))} for name in names
            },
            "require_purpose": generator.random() < 0.3,
            "default_private": generator.random() < 0.5,
        }
        await self._repeat_write("sharing_policy", site, "admin", "PATCH", "/v1/policy", request, request)

    async def share_all_documents(self, site):
        """Return once a member has searched the site without a filter, so that every document was due."""
        await self._repeat_write(
            "sharing_policy", site, "admin", "PATCH", "/v1/policy", DEFAULT_POLICY, DEFAULT_POLICY
        )
        await poll_until(self._search_all_sites, site)

    async def _search_all_sites(self, site, member=None):
        record = await self.search_documents(site, member)
        return record.status == 200 and not record.response["missing_sites"] and record

    async def change_document(self, site, group):
        name, choice = f"{group}-{self._generator.randrange(GROUP_SIZE)}", self._generator.random()
        if choice < 0.25:
            path = format_document_path(name)
            await self._repeat_write("sharing_write", site, "loader", "DELETE", path, {"id": name}, None)
        else:
            await self._write_document(site, name, private=False if choice < 0.6 else None)
        await self.search_documents(site)

    async def search_documents(self, site, member=None):
        body = {"query": get_account(site.name), "k": self.search_k}
        if self._generator.random() < 0.7:
            body["purpose"] = "share filter check"
        request = body | {"owner": site.name}
        return await self._client.call_gateway(
            "sharing_search",
            member or self._choose_member(site),
            "analyst",
            "POST",
            "/v1/search",
            request,
            body,
        )

    async def request_document(self, site):
        member, call_gateway = self._choose_member(site), self._client.call_gateway
        name = f"{self._generator.randrange(GROUP_COUNT)}-{self._generator.randrange(GROUP_SIZE)}"
        request, body = (
            {"owner": site.name, "id": name},
            {"site": site.name, "id": name, "justification": "check"},
        )
        record = await call_gateway(
            "sharing_request", member, "analyst", "POST", "/v1/access-requests", request, body
        )
        if record.status != 200:
            return
        request = request | {"request_id": record.response["request_id"]}
        review = await self._client.call_access_route(
            "access_review", site, {"request_id": request["request_id"]}
        )
        if review.status == 200 and review.response["document"]:
            approval = {"revision": review.response["document"]["revision"], "metadata_fields": ["constant"]}
            await self._client.call_access_route(
                "access_approval", site, {"request_id": request["request_id"], **approval}
            )
            self._approvals.append((member, request))

    async def read_approval(self):
        if self._approvals:
            member, request = self._generator.choice(self._approvals)
            path = f"/v1/access-requests/{request['request_id']}"
            await self._client.call_gateway("sharing_read", member, "analyst", "GET", path, request, None)

    def _choose_member(self, site):
        return self._generator.choice([other for other in self._client.cluster.sites if other != site])

    async def _write_document(self, site, name, private):
        tier, chunk_count = self._generator.choice(TIERS), self._generator.randint(1, MAX_CHUNK_COUNT)
        chunks = [f"payment to {get_account(site.name)}"] * chunk_count
        body = {"chunks": chunks, "metadata": {"tier": tier, "constant": 1}, "private": private}
        request = {"id": name, "tier": tier, "private": private, "chunk_count": chunk_count}
        await self._repeat_write(
            "sharing_write", site, "loader", "PUT", format_document_path(name), request, body
        )

    async def _repeat_write(self, kind, site, role, method, path, request, body):
        key = f"sharing-{next(self._numbers)}"

        async def is_acknowledged():
            record = await self._client.call_gateway(
                kind, site, role, method, path, request | {"key": key}, body, key
            )
            return record.status == (201 if method == "POST" else 200)

        await poll_until(is_acknowledged)


async def record_sharing_run(
    cluster, injector, recorder, seed, duration_s, workload_size, workload_type=SharingWorkload
):
    generator = random.Random(f"{seed}/sharing")
    async with aclosing(SharingClient(cluster, recorder, generator)) as client:
        models, workload = ModelWorkload(client, generator), workload_type(client, generator)
        async with asyncio.timeout(STAGE_TIMEOUT_S):
            await poll_until(models.list_models)
            await asyncio.gather(*(poll_until(is_site_healthy, client, site) for site in cluster.sites))
            await asyncio.gather(*map(workload.load_site, cluster.sites))
        stopping, start_time = asyncio.Event(), time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            steps = [*models.list_steps(), *workload.list_steps()]
            clients = [tasks.create_task(repeat_step(stopping, generator, *step)) for step in steps]
            async with record_stage(recorder, "faults", timeout_s=None):
                await injector.inject_faults(client, models, duration_s)
            async with record_stage(recorder, "recovery", STAGE_TIMEOUT_S):
                await asyncio.sleep(start_time + MIN_WORKLOAD_S - time.monotonic())
                stopping.set()
                await asyncio.wait(clients)
                await workload.finish_run()
            for task in clients:
                task.cancel()
