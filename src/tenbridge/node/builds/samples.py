"""Samples of a site's training pairs and documents, for training and index calibration."""

import asyncio
import math
import random
import secrets
from itertools import islice

import numpy as np

from tenbridge.background_budget import MIN_BYTES_PER_S, BackgroundBudget, TaskPacer
from tenbridge.errors import UnavailableError
from tenbridge.index.bitmaps import get_bits
from tenbridge.index.jobs import IndexJob
from tenbridge.node.state.data_loss import DataLossGuard
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.node.state.sharing import require_current_rules
from tenbridge.node.worker.excerpts import choose_text_count, select_short_excerpt
from tenbridge.protocol.documents import StoredPair
from tenbridge.protocol.method import Identity
from tenbridge.protocol.site import SAMPLE_PAIRS, SAMPLE_TEXTS, PairsReply, PairsRequest, TextsRequest
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.sharing import select_shared_rows
from tenbridge.training.samples import MAX_TEXT_CHARACTERS, Pair
from tenbridge.transport.network import Network

# The pairs of one page are listed in one event-loop turn.
PAGE_SIZE = 64
PAGE_TIMEOUT_S = 10.0
CALIBRATION_QUERY_COUNT = 512

_END_KEY = b"\xff" * 33


def _sample_live_rows(
    snapshot: RowSnapshot, count: int, generator: np.random.Generator, start: int = 0, stop: int | None = None
) -> list[int]:
    """Listing all rows of a large shard would hold the event loop, so random rows are tried first."""
    stop = snapshot.row_count if stop is None else min(stop, snapshot.row_count)
    row_count = max(stop - start, 0)
    drawn_rows = start + generator.choice(row_count, min(4 * count, row_count), replace=False)
    live_rows = drawn_rows[get_bits(snapshot.liveness, drawn_rows)]
    if len(live_rows) < min(count, row_count):
        live_rows = snapshot.find_live_rows(start, stop)
    rows: list[int] = generator.choice(live_rows, min(count, len(live_rows)), replace=False).tolist()
    return rows


async def _read_texts(replica: ShardReplica, rows: list[int]) -> list[str]:
    """In a thread, because each row of a large shard may need a disk read."""
    documents = await asyncio.to_thread(replica.open_reader().read_documents, rows)
    return [document.text[:MAX_TEXT_CHARACTERS] for document in documents]


def create_sample_pacer(budget: BackgroundBudget, round_timeout_s: float) -> TaskPacer:
    """All banks wait for a sample. Each of its small pages would otherwise queue behind a move's copies."""
    return budget.create_pacer(round_timeout_s, MIN_BYTES_PER_S)


class SiteSampler:
    def __init__(
        self, network: Network, shards: LocalShards, loss_guard: DataLossGuard, pacer: TaskPacer
    ) -> None:
        self._loss_guard = loss_guard
        self._pacer = pacer
        self._site = network.get_site(network.identity.site)
        self._shards = shards
        self._text_samples: dict[int, tuple[tuple[int, int], list[int]]] = {}
        network.register(SAMPLE_PAIRS, self._read_pair_page)
        network.register(SAMPLE_TEXTS, self._read_text_page)

    async def collect_pairs(self, limit: int) -> tuple[list[Pair], list[Pair]]:
        """Return up to `limit` random relevant pairs, an equal share from each shard, and the negative pairs
        of the same documents. A shard's sample also ends at its share of `limit` negative pairs.
        """
        shard_count = self._site.entry.shard_count
        pairs: list[Pair] = []
        negative_pairs: list[Pair] = []
        for shard in range(shard_count):
            stop_count = len(pairs) + (limit - len(pairs)) // (shard_count - shard)
            negative_stop_count = limit * (shard + 1) // shard_count
            split_key = secrets.token_bytes(8)
            for start_key, stop_key in ((split_key, _END_KEY), (b"", split_key)):
                next_key: bytes | None = start_key
                while (
                    next_key is not None
                    and len(pairs) < stop_count
                    and len(negative_pairs) < negative_stop_count
                ):
                    request = PairsRequest(shard, next_key, stop_key, stop_count - len(pairs))
                    reply = await self._site.call_any(SAMPLE_PAIRS, request, PAGE_TIMEOUT_S, shard)
                    pairs += reply.pairs
                    negative_pairs += reply.negative_pairs
                    next_key = reply.next_key
                    byte_count = sum(
                        len(query) + len(text) for query, text in reply.pairs + reply.negative_pairs
                    )
                    await self._pacer.pace_step(byte_count, len(reply.pairs) / limit)
        return pairs, negative_pairs

    async def collect_texts(self, limit: int) -> list[str]:
        """Return up to `limit` random document texts, an equal share from each shard."""
        shard_count = self._site.entry.shard_count
        seed = secrets.randbits(63)
        texts: list[str] = []
        for shard in range(shard_count):
            shard_limit = (limit - len(texts)) // (shard_count - shard)
            for page in range(-(-shard_limit // PAGE_SIZE)):
                request = TextsRequest(shard, seed, shard_limit, page)
                page_texts = await self._site.call_any(SAMPLE_TEXTS, request, PAGE_TIMEOUT_S, shard)
                if not page_texts:
                    break
                texts += page_texts
                await self._pacer.pace_step(sum(map(len, page_texts)), len(page_texts) / limit)
        return texts

    async def collect_calibration_samples(self, job: IndexJob) -> tuple[list[str], list[str]]:
        """Return training queries of the local shards with short excerpts, and texts of the job's rows.

        At least half are excerpts: training queries alone would cover only the topics that have pairs.
        Private documents count too. They are searched, and only this node's worker gets the samples.
        """
        share, generator = CALIBRATION_QUERY_COUNT // len(self._shards.replicas), np.random.default_rng()
        excerpt_generator = random.Random()
        queries: list[str] = []
        for replica in self._shards.replicas.values():
            pairs = list(islice(replica.state.store.scan_pairs(b""), share // 2))
            queries += [pair.query for _, pair in pairs]
            rows = _sample_live_rows(replica.rows, share - len(pairs), generator)
            queries += [
                select_short_excerpt(text, excerpt_generator) for text in await _read_texts(replica, rows)
            ]
        texts: list[str] = []
        text_share = choose_text_count(job.row_count) / max(job.row_count, 1)
        for item in job.ranges:
            if item.shard in self._shards.replicas:
                replica = self._shards.replicas[item.shard]
                count = math.ceil(text_share * (item.stop - item.start))
                texts += await _read_texts(
                    replica, _sample_live_rows(replica.rows, count, generator, item.start, item.stop)
                )
        return queries, texts

    async def _select_training_rows(self, replica: ShardReplica) -> RowSnapshot:
        """Every member gets the model, so a row must pass every member's share filter."""
        await replica.log.confirm_read()
        await self._loss_guard.require_open_site(replica)
        require_current_rules(self._shards, replica)
        share_filters = replica.state.control.sharing.share_filters.values()
        if not (share_filter := tuple(sorted({text for each in share_filters for text in each}))):
            return replica.shared_rows
        if not (view := replica.terms.get_view()).is_searchable:
            raise UnavailableError(f"this replica of shard={replica.shard} is building its term index")
        return await asyncio.to_thread(select_shared_rows, replica.shared_rows, view, share_filter)

    async def _read_pair_page(self, caller: Identity, request: PairsRequest) -> PairsReply:
        replica = self._shards.get_replica(request.shard)
        training_rows = await self._select_training_rows(replica)
        store = replica.state.store
        stored_pairs: list[StoredPair] = []
        rows: list[int] = []
        next_key = None
        for scanned_count, (key, pair) in enumerate(store.scan_pairs(request.start_key)):
            if key >= request.stop_key:
                break
            if len(rows) == request.limit or scanned_count == PAGE_SIZE:
                next_key = key
                break
            if store.list_unfinished_ids([pair.document_id.encode()]):
                continue
            if (row := store.find_row(pair.document_id)) is not None and training_rows.is_live(row):
                stored_pairs.append(pair)
                rows.append(row)
        reply = PairsReply([], next_key, [])
        for pair, text in zip(stored_pairs, await _read_texts(replica, rows), strict=True):
            (reply.pairs if pair.is_relevant else reply.negative_pairs).append((pair.query, text))
        return reply

    async def _read_text_page(self, caller: Identity, request: TextsRequest) -> list[str]:
        replica = self._shards.get_replica(request.shard)
        training_rows = await self._select_training_rows(replica)
        sample_key, rows = self._text_samples.get(request.shard, (None, []))
        if sample_key != (request.seed, request.limit):
            generator = np.random.default_rng(request.seed)
            rows = await asyncio.to_thread(_sample_live_rows, training_rows, request.limit, generator)
            self._text_samples[request.shard] = ((request.seed, request.limit), rows)
        page_rows = rows[request.page * PAGE_SIZE :][:PAGE_SIZE]
        return await _read_texts(
            replica, [row for row in page_rows if training_rows.is_live(row) and replica.rows.is_live(row)]
        )
