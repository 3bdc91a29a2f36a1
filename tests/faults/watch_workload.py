"""The scenario of watches. It has its own documents, which the other checkers would not recognise."""

import asyncio
import itertools
import random
import time
from contextlib import aclosing

from tests.faults.audit import is_site_healthy, poll_until
from tests.faults.checkers.watches import EVENT_WITHIN_S, WatchHistory
from tests.faults.client import RecordingClient, format_document_path
from tests.faults.history import History
from tests.faults.model_workload import ModelWorkload
from tests.faults.move_workload import MoveWorkload
from tests.faults.runner import STAGE_TIMEOUT_S, record_stage, repeat_step

TOPICS = [
    {"search": {"query": "GB29NWBK60161331926819"}, "text": "GB29 NWBK 6016 1331 9268 19"},
    {"search": {"query": "account 48213907"}, "text": "4821-3907"},
    {"search": {"terms": ["money mule"]}, "text": "a Money Mule"},
    {"search": {"terms": ["smurfing"], "purpose": "case 7"}, "text": "smurfing"},
    {"search": {"names": ["Maria Rossi"]}, "text": "ROSSI, Maria"},
    {"search": {"names": ["Jan Kowalski"], "purpose": "case 8"}, "text": "Jan Kowalsky"},
]
# It has the words of the phrase and of a name, but matches neither.
FILLER = "mule and money, Maria and then Rossi"
WRITERS_PER_SITE = 3
INITIAL_WRITES_PER_WRITER = 10
ACTION_WEIGHTS = {"create": 5, "rewrite": 2, "change_topics": 2, "change_flag": 2, "delete": 1}
BLOCK_DURATION_S = 4
# Each of these starts another scan of old rows, and hides no document.
METADATA = {"kind": "case"}
POLICY_CHANGES = {
    "released_fields": [[], ["kind"]],
    "share_filter": [None, METADATA, {"kind": ["case", "note"]}],
}


class WatchClient(RecordingClient):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.records = []

    async def send_until_answered(self, kind, site, role, method, path, request, body=None):
        """All attempts have `request["key"]`, if any. Some disconnect early, so their outcome is unknown."""

        async def send_attempt():
            timeout_s = self._generator.uniform(0.001, 0.02) if self._generator.random() < 0.05 else 15
            record = self._create_gateway_record(kind, site, request)
            self.records.append(record)
            headers = {"Idempotency-Key": request["key"]} if "key" in request else None
            await self._send(record, method, path, site.tokens[role], timeout_s, headers, json=body)
            return 0 < record.status < 500 and record.status != 429 and record

        return await poll_until(send_attempt)


class WatchWorkload:
    """Each document has one writer, and each site one reader of its events."""

    def __init__(self, client, generator, has_erasures):
        self._client = client
        self._generator = generator
        self._sites = client.cluster.sites
        # An erasure may misjudge old matches, so the other sites have none.
        self._erasing_sites = self._sites[-1:] if has_erasures else []
        self._numbers = itertools.count()
        self._writers = [(site, {}) for site in self._sites for _ in range(WRITERS_PER_SITE)]
        self._watch_ids = {site.name: [] for site in self._sites}
        self._cursors = dict.fromkeys(self._watch_ids, "")

    def list_steps(self):
        return [
            *((0.4, self.change_document, writer) for writer in self._writers),
            *((2, self.change_watches, (site,)) for site in self._sites),
            *((0.5, self.follow_events, (site,)) for site in self._sites),
            (10, self.block_member, ()),
            (5, self.change_visibility, ()),
            *((10, self.request_erasure, (site,)) for site in self._erasing_sites),
        ]

    async def load_documents(self):
        for _ in range(INITIAL_WRITES_PER_WRITER):
            await asyncio.gather(*(self.change_document(*writer) for writer in self._writers))

    async def change_document(self, site, states):
        generator = self._generator
        (action,) = generator.choices(list(ACTION_WEIGHTS), ACTION_WEIGHTS.values()) if states else ["create"]
        document_id = f"case-{next(self._numbers)}" if action == "create" else generator.choice(list(states))
        topics, is_private = states.get(document_id, ([], generator.random() < 0.3))
        if action in ("create", "change_topics"):
            topics = generator.sample(range(len(TOPICS)), generator.randint(0, 2))
        states[document_id] = topics, is_private = topics, is_private != (action == "change_flag")
        key = f"write-{next(self._numbers)}"
        text = "; ".join([FILLER, *(TOPICS[index]["text"] for index in topics), key])
        method, body = (
            ("DELETE", None)
            if action == "delete"
            else ("PUT", {"text": text, "private": is_private, "metadata": METADATA})
        )
        request = {"key": key, "id": document_id, "topics": topics if body else [], "private": is_private}
        path = format_document_path(document_id)
        await self._client.send_until_answered("watch_write", site, "loader", method, path, request, body)

    async def change_watches(self, site):
        watch_ids, request = self._watch_ids[site.name], {"key": f"watch-{next(self._numbers)}"}
        if watch_ids and self._generator.random() < 0.15:
            request["watch_id"] = watch_ids.pop(self._generator.randrange(len(watch_ids)))
            path = f"/v1/watches/{request['watch_id']}"
            await self._client.send_until_answered("watch_deletion", site, "analyst", "DELETE", path, request)
            return
        request["topic"] = self._generator.randrange(len(TOPICS))
        body = {"search": TOPICS[request["topic"]]["search"]}
        record = await self._client.send_until_answered(
            "watch_creation", site, "analyst", "POST", "/v1/watches", request, body
        )
        if record.status == 201:
            watch_ids.append(record.response["watch_id"])

    async def follow_events(self, site):
        """The events that are read after the list must include all that its statuses claim."""
        await self._client.send_until_answered("watch_list", site, "analyst", "GET", "/v1/watches", {})
        self._cursors[site.name] = await self._read_events("watch_events", site, self._cursors[site.name])

    async def block_member(self):
        site, member = self._generator.sample(self._sites, 2)
        for name in ("block_sites", "unblock_sites"):
            request = {"key": f"policy-{next(self._numbers)}", name: [member.name]}
            body = {name: [member.name]}
            await self._client.send_until_answered(
                "watch_policy", site, "admin", "PATCH", "/v1/policy", request, body
            )
            await asyncio.sleep(BLOCK_DURATION_S if name == "block_sites" else 0)

    async def change_visibility(self):
        site, member = self._generator.sample(self._sites, 2)
        fields, share_filter = map(self._generator.choice, POLICY_CHANGES.values())
        body = {
            "released_fields": fields,
            "share_filters": {member.name: share_filter} if share_filter else {},
        }
        request = {"key": f"policy-{next(self._numbers)}", **body}
        await self._client.send_until_answered(
            "watch_policy", site, "admin", "PATCH", "/v1/policy", request, body
        )

    async def request_erasure(self, site):
        record = await self._client.request_erasure(site, {})
        self._client.records.append(record)

    async def read_final_events(self):
        """Wait as long as an event may take, unless all have arrived."""
        deadline = time.monotonic() + EVENT_WITHIN_S
        while time.monotonic() < deadline:
            await asyncio.gather(*map(self.follow_events, self._sites))
            if WatchHistory(History(self._client.records, None, None)).is_settled():
                break
            await asyncio.sleep(1)
        for site in self._sites:
            await self._read_events("watch_final_events", site, "")

    async def _read_events(self, kind, site, cursor):
        while True:
            path = f"/v1/watch-events?cursor={cursor}&limit={self._generator.choice([7, 1000])}"
            record = await self._client.send_until_answered(kind, site, "analyst", "GET", path, {})
            cursor = record.response.get("next_cursor", cursor)
            if not record.response.get("has_more"):
                return cursor


async def record_watch_run(cluster, injector, recorder, seed, duration_s, workload_size, has_erasures):
    generator = random.Random(f"{seed}/watches")
    async with aclosing(WatchClient(cluster, recorder, generator)) as client:
        watches, models = WatchWorkload(client, generator, has_erasures), ModelWorkload(client, generator)
        workloads = [watches, models]
        if shard_count := workload_size.moved_shard_count:
            workloads.append(MoveWorkload(client, random.Random(f"{seed}/moves"), shard_count, []))
        async with asyncio.timeout(STAGE_TIMEOUT_S):
            await poll_until(models.list_models)
            await asyncio.gather(*(poll_until(is_site_healthy, client, site) for site in cluster.sites))
            await watches.load_documents()
        stopping = asyncio.Event()
        async with asyncio.TaskGroup() as tasks:
            steps = [step for workload in workloads for step in workload.list_steps()]
            clients = [tasks.create_task(repeat_step(stopping, generator, *step)) for step in steps]
            async with record_stage(recorder, "faults", timeout_s=None):
                await injector.inject_faults(client, models, duration_s)
            async with record_stage(recorder, "recovery", STAGE_TIMEOUT_S):
                stopping.set()
                await asyncio.wait(clients)
                await asyncio.gather(*(poll_until(is_site_healthy, client, site) for site in cluster.sites))
            for task in clients:
                task.cancel()
        async with record_stage(recorder, "audit", STAGE_TIMEOUT_S):
            await watches.read_final_events()
