"""Writes, gets and searches at every gateway."""

import asyncio
import itertools
import time
from collections import deque
from dataclasses import dataclass

from tests.faults.corpus import (
    CANARY_GROUP,
    TOPIC_COUNT,
    Corpus,
    create_private_text,
    create_query,
    format_document_id,
    is_private,
)
from tests.faults.registers import SEARCHABLE_WITHIN_S

HOT_DOCUMENT_COUNT = 100
RESTRICTED_DOCUMENT_COUNT = 200
SWITCHING_DOCUMENT_COUNT = 40
TRAINING_DOCUMENT_COUNT = 200
BULK_SIZE = 40
WRITE_WEIGHTS = {"put": 10, "delete": 4, "bulk_put": 2, "bulk_delete": 1}
SINGLE_WRITE_GROUP_WEIGHTS = {"hot": 16, "cold": 3, "restricted": 1, "switching": 4}
SEARCH_GROUP_WEIGHTS = {"cold": 6, "restricted": 2, "switching": 1, "hot": 1}
K_WEIGHTS = {1: 4, 10: 12, 30: 3, 100: 1}
# A burst exceeds a gateway's initial limit of 256 concurrent searches.
BURST_INTERVAL_S = 60
BURST_BATCH_COUNT = 12
BURST_BATCH_SIZE = 64
MAX_BATCH_K = 30
PRIVATE_GROUPS = ("restricted", "switching")
FIRST_PRIVATE_PUT_INTERVAL_S = 100


@dataclass(frozen=True)
class WorkloadSize:
    cold_document_count: int
    writers_per_site: int
    searchers_per_gateway: int
    # Adds bursts, short timeouts, blocks and erasures, under which searches may fail without a fault.
    may_fail_searches: bool
    has_large_k: bool
    # The number of shards per site, if their replicas are to move.
    moved_shard_count: int = 0
    has_cursors: bool = False
    has_listings: bool = False
    has_tokens: bool = False
    has_backups: bool = False


class DocumentWorkload:
    """Ids of the group `hot` change every few seconds, `cold` ones rarely and `training` ones never.

    Ids of the group `restricted` change rarely, and are hits for their own site only. Those of the group
    `switching` change between private and shared. Every second site starts without these two groups, because
    only then do its own searches share the scans of other sites' searches.
    """

    def __init__(self, client, generator, size: WorkloadSize):
        self._size = size
        self._client = client
        self._generator = generator
        self.corpus = Corpus(generator)
        self._sites = client.cluster.sites
        self._group_sizes = {
            "hot": HOT_DOCUMENT_COUNT,
            "cold": size.cold_document_count,
            "restricted": RESTRICTED_DOCUMENT_COUNT,
            "switching": SWITCHING_DOCUMENT_COUNT,
        }
        self._private_start_times = {
            site.name: time.monotonic() + (index * FIRST_PRIVATE_PUT_INTERVAL_S if index % 2 else 0)
            for index, site in enumerate(self._sites)
        }
        self._key_numbers = itertools.count()
        self._acknowledged_writes = {site.name: deque(maxlen=500) for site in self._sites}
        self._last_texts = {}
        self._deleted_texts = deque(maxlen=30)
        self._texts_to_probe = deque(maxlen=5000)
        self._highest_version = 1
        self.written_ids = {site.name: set() for site in self._sites}

    async def load_site(self, site):
        topics = {
            format_document_id(site.name, "training", index): index % TOPIC_COUNT
            for index in range(TRAINING_DOCUMENT_COUNT)
        }
        texts = {name: self.corpus.create_text(site.name, topic) for name, topic in topics.items()}
        texts[format_document_id(site.name, "private", 0)] = create_private_text(site.name)
        for group in ("cold", *(PRIVATE_GROUPS if self.may_put_private(site) else ())):
            for index in range(self._group_sizes[group]):
                texts[format_document_id(site.name, group, index)] = self.corpus.create_text(site.name)
        await self.write_until_acknowledged(site, "bulk_put", texts)
        pairs = [
            {"query": self.corpus.create_training_query(topic), "document_id": name}
            for name, topic in topics.items()
        ]
        while (await self._client.put_training_pairs(site, pairs)).status != 200:
            await asyncio.sleep(1)

    def list_steps(self):
        """Return (mean interval in seconds, coroutine function, arguments) for each concurrent client."""
        steps = [(0.1, self.probe_acknowledged_text, ())] * 2
        if self._size.may_fail_searches:
            steps.append((BURST_INTERVAL_S, self.send_burst, ()))
        for site in self._sites:
            steps += [(0.25, self.write_documents, (site,))] * self._size.writers_per_site
            steps += [(0.4, self.send_late_duplicate, (site,)), (0.1, self.get_document, (site,))]
            for url in site.gateway_urls:
                steps += [(0.3, self.search_documents, (site, url))] * self._size.searchers_per_gateway
                steps += [(0.7, self._client.get_site_status, (site, url))]
        return steps

    async def write_documents(self, site):
        kind = self._choose_weighted(WRITE_WEIGHTS)
        id_count = {"bulk_put": BULK_SIZE, "bulk_delete": BULK_SIZE // 4}.get(kind, 1)
        group = self._choose_weighted(SINGLE_WRITE_GROUP_WEIGHTS) if id_count == 1 else "cold"
        if group in PRIVATE_GROUPS and not self.may_put_private(site):
            group = "hot"
        ids = [self._choose_id(site, group) for _ in range(id_count)]
        is_put = kind.endswith("put")
        texts = {name: self.corpus.create_text(site.name) if is_put else None for name in ids}
        previous_text = self._last_texts.get(ids[0])
        write = self.write_until_acknowledged(site, kind, texts)
        if previous_text and self._generator.random() < 0.25:
            # The write can be applied between the search's scan and its read of the hits' documents.
            await asyncio.gather(self.search_text(site, previous_text), self._await_after_delay(write))
        else:
            await write
        if previous_text and (not is_put or is_private(ids[0], texts[ids[0]])):
            self._deleted_texts.append(previous_text)
            await self.search_text(self._generator.choice(self._sites), previous_text)
        elif self._generator.random() < 0.5:
            await self._client.get_document(site, ids[0])

    async def send_late_duplicate(self, site):
        kind, write = self._generator.choice(self._acknowledged_writes[site.name])
        if len(write["texts"]) <= BULK_SIZE:
            record = await self._client.send_write(site, kind, write, timeout_s=10)
            document_id, text = next(iter(write["texts"].items()))
            if record.status == 200:
                await self._client.get_document(site, document_id)
                if text:
                    await self.search_text(site, text)

    async def get_document(self, site):
        owner = site if self._generator.random() < 0.97 else self._generator.choice(self._sites)
        await self._client.get_document(site, self._choose_id(owner, self._generator.choice(["hot", "cold"])))

    async def search_documents(self, site, url):
        await self.search_text(site, self.choose_text(site), url)

    async def send_burst(self):
        site = self._generator.choice(self._sites)
        url = self._generator.choice(site.gateway_urls)

        def create_batch():
            requests = [self.create_request(site, self.choose_text(site)) for _ in range(BURST_BATCH_SIZE)]
            return [request | {"k": min(request["k"], MAX_BATCH_K)} for request in requests]

        await asyncio.gather(
            *(self._client.search_batch(site, create_batch(), url) for _ in range(BURST_BATCH_COUNT)),
            *(self.search_documents(site, url) for _ in range(BURST_BATCH_SIZE)),
        )

    async def probe_acknowledged_text(self):
        """Search for a text as soon as it is guaranteed to be searchable."""
        if self._texts_to_probe and self._texts_to_probe[0][0] + SEARCHABLE_WITHIN_S < time.monotonic():
            _, text = self._texts_to_probe.popleft()
            await self.search_text(self._generator.choice(self._sites), text)

    async def search_text(self, site, text, url=None):
        record = await self._client.search(site, self.create_request(site, text), url)
        self._highest_version = max(self._highest_version, record.response.get("model_version") or 1)

    def may_put_private(self, site):
        return time.monotonic() >= self._private_start_times[site.name]

    async def _await_after_delay(self, coroutine):
        await asyncio.sleep(self._generator.uniform(0, 0.02))
        await coroutine

    def choose_text(self, site):
        if self._deleted_texts and self._generator.random() < 0.5:
            return self._generator.choice(self._deleted_texts)
        owner = site if self._generator.random() < 0.3 else self._generator.choice(self._sites)
        document_id = self._choose_id(owner, self._choose_weighted(SEARCH_GROUP_WEIGHTS))
        return self._last_texts.get(document_id) or self.corpus.create_text(owner.name)

    def create_request(self, site, text):
        request = {"query": create_query(text, site.name), "k": self._choose_weighted(K_WEIGHTS)}
        if self._generator.random() < 0.25:
            request |= {"exact": True, "timeout_ms": 3000}
        elif self._size.may_fail_searches and self._generator.random() < 0.1:
            request["timeout_ms"] = 300
        if self._generator.random() < 0.05:
            request["min_coverage"] = 1.0
        if self._generator.random() < 0.05:
            request["min_version"] = self._highest_version
        return request

    def _choose_weighted(self, weights):
        return self._generator.choices(list(weights), weights.values())[0]

    def _choose_id(self, site, group):
        return format_document_id(site.name, group, self._generator.randrange(self._group_sizes[group]))

    async def write_until_acknowledged(self, site, kind, texts, **fields):
        """Return the number of attempts."""
        write = {"key": f"{self._generator.getrandbits(64):x}-{next(self._key_numbers)}", "texts": texts}
        write |= fields
        self.written_ids[site.name].update(texts)
        # Some first attempts disconnect after a few milliseconds, which leaves their outcome unknown.
        timeout_s = self._generator.uniform(0.001, 0.02) if self._generator.random() < 0.1 else 10
        attempt_count = 1
        while (await self._client.send_write(site, kind, write, timeout_s)).status != 200:
            attempt_count += 1
            timeout_s = 10
            await asyncio.sleep(0.1)
        self._last_texts.update((name, text) for name, text in texts.items() if text)
        first_id, first_text = next(iter(texts.items()))
        # A late duplicate would deliver an erased text again.
        if CANARY_GROUP not in first_id:
            self._acknowledged_writes[site.name].append((kind, write))
        if first_text and "/hot-" not in first_id:
            self._texts_to_probe.append((time.monotonic(), first_text))
        return attempt_count
