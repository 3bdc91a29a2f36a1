"""Puts, deletes, training pairs and reads by id."""

import asyncio
import hashlib
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, contextmanager, nullcontext
from functools import partial
from typing import TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from tenbridge.background_budget import BackgroundBudget
from tenbridge.encoder.base import Encoder
from tenbridge.encoder.head import Features
from tenbridge.errors import OverloadedError, UnavailableError, VersionNotReadyError
from tenbridge.node.documents.shared_jobs import SharedJobs
from tenbridge.node.state.backlog import MAX_ENTRY_COST, BacklogLimiter, DeletionLimiter
from tenbridge.node.state.data_loss import DataLossGuard
from tenbridge.node.state.pair_updates import finish_all_pair_updates, finish_pair_updates
from tenbridge.node.state.rollout import SiteControl
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.node.state.sharing import update_sharing_rules
from tenbridge.node.state.versions import VersionSlots
from tenbridge.node.state.write_keys import (
    IDLE_CLOCK_STEP_EPOCHS,
    KEY_LIFETIME_S,
    advance_key_clock,
    create_cancellation_error,
    derive_cancellation_key,
    get_user_digest,
    prepare_key,
    require_no_cancellation,
    require_own_shard,
)
from tenbridge.protocol.chunk_ids import get_record_id
from tenbridge.protocol.documents import (
    ADD_FEEDBACK,
    ADD_TRAINING_PAIRS,
    DELETE_DOCUMENTS,
    GET_DOCUMENT,
    PUT_DOCUMENTS,
    AddPairsReply,
    AddPairsRequest,
    DeleteReply,
    DeleteRequest,
    Document,
    FeedbackRequest,
    GetReply,
    GetRequest,
    PutReply,
    PutRequest,
    TrainingPair,
)
from tenbridge.protocol.indexing_cost import estimate_put_cost, is_put_paced
from tenbridge.protocol.method import Identity
from tenbridge.protocol.write_keys import MAX_CHUNKS_IN_FLIGHT, MAX_DELETE_CHUNKS_IN_FLIGHT
from tenbridge.service import TaskSet
from tenbridge.storage.commands import (
    AddPairsCommand,
    DeleteRecordsCommand,
    PutRecordsCommand,
    SplitEntryCommand,
)
from tenbridge.storage.records import read_effects
from tenbridge.transport.network import Network

T = TypeVar("T")

MAX_WAITING_CHARACTERS = 128 * 1024 * 1024
BACKPRESSURE_DELAY_S = 0.02
# Below this, a fast encoder finishes sooner than a thread could start.
MAX_INLINE_CHARACTERS = 4_096
# About 3 s for a small transformer on one core.
MAX_SLOW_BUILDING_CHARACTERS = 32 * 1024
EMBEDDING_THREAD_COUNT = 3
PAIR_UPDATE_INTERVAL_S = 1.0

# The vectors by model digest, and the features by backbone id.
_Embeddings = tuple[dict[str, bytes], dict[str, bytes]]
# The command, and its first row unless it has saved nothing.
_CommittedPut = tuple[PutRecordsCommand, int | None]

_encode = msgspec.msgpack.Encoder().encode


def _embed_texts(encoders: dict[str, Encoder], texts: list[str]) -> _Embeddings:
    """A backbone runs once, also if both versions have it."""
    vectors: dict[str, bytes] = {}
    features: dict[str, Features] = {}
    for sha256, encoder in encoders.items():
        if (head := encoder.head) is None:
            matrix = encoder.encode_documents(texts)
        else:
            if head.backbone_id not in features:
                features[head.backbone_id] = encoder.compute_features(texts)
            matrix = head.project_features(features[head.backbone_id])
        vectors[sha256] = matrix.astype(np.float16).tobytes()
    return vectors, {backbone_id: each.tobytes() for backbone_id, each in features.items()}


def _count_characters(documents: list[Document]) -> int:
    return sum(len(each.text) + len(each.metadata) for each in documents)


def _require_result(result: T | None) -> T:
    """A cancellation uses up the key of a write with an empty deletion, whose result is None."""
    if result is None:
        raise create_cancellation_error()
    return result


async def _request_split(replica: ShardReplica, request: PutRequest) -> bool:
    """Return whether the gateway must send the put in halves. Only the put of a client has an origin."""
    first_id, last_id = request.documents[0].id, request.documents[-1].id
    if (
        request.origin is None
        or replica.state.store.feature_level < SplitEntryCommand.since_level
        or get_record_id(first_id) == get_record_id(last_id)
    ):
        return False
    replica.require_writable()
    await prepare_key(replica, request.key, request.origin, range(MAX_CHUNKS_IN_FLIGHT))
    return bool(await replica.commit_command(SplitEntryCommand(request.key)))


async def _hash_pair_texts(replica: ShardReplica, pairs: list[TrainingPair]) -> tuple[tuple[int, bytes], ...]:
    """Otherwise each replica would read up to 64 MiB of texts in one event-loop turn."""
    store, generation = replica.state.store, replica.log.generation
    if store.feature_level < 2:
        return ()
    rows = store.find_rows([each.document_id for each in pairs]).values()
    text_hashes = await asyncio.to_thread(store.hash_texts, rows)
    # After a loss of data, the rows may hold other documents.
    return text_hashes if generation == replica.log.generation else ()


class DocumentService:
    def __init__(
        self,
        network: Network,
        shards: LocalShards,
        slots: VersionSlots,
        control: SiteControl,
        loss_guard: DataLossGuard,
        budget: BackgroundBudget,
        tasks: TaskSet,
    ) -> None:
        self._shards = shards
        self._slots = slots
        self._control = control
        self._loss_guard = loss_guard
        self._embedding_jobs = SharedJobs[_Embeddings](ThreadPoolExecutor(EMBEDDING_THREAD_COUNT, "embed"))
        self._waiting_character_count = 0
        self._backlog_limiter = BacklogLimiter(shards, budget)
        self._deletion_limiters = defaultdict[int, DeletionLimiter](DeletionLimiter)
        network.register(PUT_DOCUMENTS, self._put_documents)
        network.register(DELETE_DOCUMENTS, self._delete_documents)
        network.register(ADD_TRAINING_PAIRS, self._add_pairs)
        network.register(ADD_FEEDBACK, self._add_feedback)
        network.register(GET_DOCUMENT, self._get_document)
        tasks.run_periodically(self._advance_key_epochs, KEY_LIFETIME_S / 60, "expire idempotency keys")
        tasks.run_periodically(
            self._finish_abandoned_updates, PAIR_UPDATE_INTERVAL_S, "update training pairs"
        )

    async def _put_documents(self, caller: Identity, request: PutRequest) -> PutReply:
        require_own_shard(
            self._shards, request.shard, request.origin, (each.id for each in request.documents)
        )
        replica = self._shards.get_replica(request.shard)
        replica.require_leadership()
        # A rolled-back shard must not accept a write before it has detected its loss.
        replica.require_witnessed_entries(caller.name)
        cost = estimate_put_cost(request.documents)
        if cost > MAX_ENTRY_COST and await _request_split(replica, request):
            return PutReply(0, needs_split=True)
        await self.wait_for_term_index(replica, request.documents)
        # A repetition adds no row, and pacing it again could keep a long request from ever finishing.
        if is_put_paced(len(request.documents), cost) and not replica.state.is_key_applied(request.key):
            command, first_row = await self._commit_bulk_put(replica, request, cost)
        else:
            command, first_row = await self._commit_put(replica, request)
        store = replica.state.store
        effects = read_effects(store, replica.state.control.key_epoch, request.key, command.ids)
        if effects.needs_split:
            return PutReply(0, needs_split=True)
        first_revision = store.get_revision(_require_result(first_row))
        if not command.private_indexes and (
            effects.has_removed_chunks
            or replica.state.hidden_records.contains_any(document.id for document in request.documents)
        ):
            # No replica may return what this put, or an unacknowledged earlier write, has hidden.
            await replica.log.propose(b"", barrier=True)
        await finish_pair_updates(replica, command.ids)
        return PutReply(first_revision, effects.linked_indexes, has_removed_chunks=effects.has_removed_chunks)

    async def _commit_bulk_put(self, replica: ShardReplica, request: PutRequest, cost: int) -> _CommittedPut:
        character_count = _count_characters(request.documents)
        async with AsyncExitStack() as stack:
            with self._count_waiting_characters(character_count):
                await stack.enter_async_context(
                    self._backlog_limiter.reserve_bytes(character_count, replica.require_leadership, cost)
                )
            return await self._commit_put(replica, request)

    async def _commit_put(self, replica: ShardReplica, request: PutRequest) -> _CommittedPut:
        command = await self._create_put_command(replica, request)
        await prepare_key(replica, request.key, request.origin, range(MAX_CHUNKS_IN_FLIGHT))
        # A private document may replace a shared one, which must disappear as if it were deleted.
        # An absent flag needs no barrier, because it never hides a shared document.
        return command, await replica.commit_command(command, barrier=bool(command.private_indexes))

    async def wait_for_term_index(self, replica: ShardReplica, documents: list[Document]) -> None:
        """A refused request would be sent and decoded again and again, which slows the builds too."""
        if not replica.terms.is_falling_behind():
            return
        with self._count_waiting_characters(_count_characters(documents)):
            while replica.terms.is_falling_behind():
                replica.require_leadership()
                await asyncio.sleep(BACKPRESSURE_DELAY_S)

    async def _create_put_command(self, replica: ShardReplica, request: PutRequest) -> PutRecordsCommand:
        documents = request.documents
        await self._control.update_shard_record(replica)
        replica.require_writable()
        await update_sharing_rules(self._shards, replica)
        await self._loss_guard.require_record_links(replica, [document.id for document in documents])
        vectors, features = await self.embed_documents(replica, [document.text for document in documents])
        ids = [document.id.encode() for document in documents]
        private_indexes = [index for index, document in enumerate(documents) if document.private]
        absent_flag_indexes = [index for index, document in enumerate(documents) if document.private is None]
        records = [_encode(replace(document, private=bool(document.private))) for document in documents]
        return PutRecordsCommand(
            request.key,
            ids,
            records,
            vectors,
            private_indexes,
            absent_flag_indexes,
            features,
            request.if_exists,
            removes_pairs=True,
            cancellation_key=request.cancellation_key,
            time_ms=self._shards.clock.read_time_ms(),
            user_digest=get_user_digest(replica, request.origin),
        )

    async def embed_documents(self, replica: ShardReplica, texts: list[str]) -> _Embeddings:
        """A write does not wait for the building model's weights: the backfill covers such rows."""
        if replica.record is None:
            raise VersionNotReadyError("the site has not yet received its first model")
        active, building = replica.record.active, replica.record.building
        encoders = {active.sha256: self._slots.get_encoder(active.sha256)}
        character_count = sum(map(len, texts))
        if building is not None and (encoder := self._slots.encoders.get(building.sha256)) is not None:
            # A running load has sized its batches for the active encoder.
            is_too_slow = encoders[active.sha256].is_fast and not encoder.is_fast
            is_deferrable = is_too_slow and character_count > MAX_SLOW_BUILDING_CHARACTERS
            if not (is_deferrable and self._is_backfill_running(building.sha256)):
                encoders[building.sha256] = encoder
        if character_count <= MAX_INLINE_CHARACTERS and all(encoder.is_fast for encoder in encoders.values()):
            return _embed_texts(encoders, texts)
        with self._count_waiting_characters(character_count):
            key = (hashlib.sha256(_encode(texts)).digest(), *encoders)
            return await self._embedding_jobs.run_job(key, partial(_embed_texts, encoders, texts))

    def _is_backfill_running(self, sha256: str) -> bool:
        """Otherwise the site may have reported that version as ready, and must keep its index complete."""
        index, replicas = self._shards.get_index(sha256), self._shards.serving_replicas
        return index is None or not all(index.is_complete(each.shard, each.rows) for each in replicas)

    @contextmanager
    def _count_waiting_characters(self, character_count: int) -> Iterator[None]:
        if self._waiting_character_count > MAX_WAITING_CHARACTERS:
            raise OverloadedError(f"{self._waiting_character_count} characters are waiting to be written")
        self._waiting_character_count += character_count
        try:
            yield
        finally:
            self._waiting_character_count -= character_count

    async def _delete_documents(self, caller: Identity, request: DeleteRequest) -> DeleteReply:
        require_own_shard(self._shards, request.shard, request.origin, request.ids)
        replica = self._shards.get_replica(request.shard)
        replica.require_leadership()
        replica.require_witnessed_entries(caller.name)
        replica.require_writable()
        await self._loss_guard.require_record_links(replica, request.ids)
        await prepare_key(replica, request.key, request.origin, range(MAX_DELETE_CHUNKS_IN_FLIGHT))
        ids, user_digest = list(map(str.encode, request.ids)), get_user_digest(replica, request.origin)
        command = DeleteRecordsCommand(request.key, ids, request.cancellation_key, user_digest)
        limiter = self._deletion_limiters[request.shard]
        async with limiter.admit_deletion(replica, request.key) if len(ids) > 1 else nullcontext():
            await replica.commit_command(command, barrier=True)
        require_no_cancellation(replica, request.cancellation_key)
        effects = read_effects(replica.state.store, replica.state.control.key_epoch, request.key, ids)
        await finish_pair_updates(replica, ids)
        return DeleteReply(effects.linked_indexes, effects.needs_split)

    async def _add_pairs(self, caller: Identity, request: AddPairsRequest) -> AddPairsReply:
        return await self._commit_pairs(request, request.pairs, is_relevant=True)

    async def _add_feedback(self, caller: Identity, request: FeedbackRequest) -> AddPairsReply:
        return await self._commit_pairs(request, [request.pair], is_relevant=request.is_relevant)

    async def _commit_pairs(
        self, request: AddPairsRequest | FeedbackRequest, pairs: list[TrainingPair], *, is_relevant: bool
    ) -> AddPairsReply:
        require_own_shard(self._shards, request.shard, request.origin, (each.document_id for each in pairs))
        replica = self._shards.get_replica(request.shard)
        replica.require_leadership()
        text_hashes = await _hash_pair_texts(replica, pairs)
        await prepare_key(replica, request.key, request.origin, range(MAX_CHUNKS_IN_FLIGHT))
        require_no_cancellation(replica, derive_cancellation_key(request.shard, request.origin))
        user_digest = get_user_digest(replica, request.origin)
        command = AddPairsCommand(request.key, pairs, is_relevant, user_digest, text_hashes)
        return AddPairsReply(_require_result(await replica.commit_command(command)))

    async def _get_document(self, caller: Identity, request: GetRequest) -> GetReply:
        require_own_shard(self._shards, request.shard, None, [request.id])
        replica = self._shards.get_replica(request.shard)
        await replica.log.confirm_read()
        if request.requires_open_site:
            may_be_lost = replica.record is None and replica.state.store.find_row(request.id) is None
            await self._loss_guard.require_open_site(replica)
            if may_be_lost:
                raise UnavailableError(
                    f"shard={replica.shard} has no rollout record, so it may have lost data"
                )
        row = replica.state.store.find_row(request.id)
        if row is None:
            return GetReply(None, 0)
        return GetReply(replica.open_reader().read_documents([row])[0], replica.state.store.get_revision(row))

    async def _finish_abandoned_updates(self) -> None:
        for replica in self._shards.replicas.values():
            if replica.log.is_leader:
                await finish_all_pair_updates(replica)

    async def _advance_key_epochs(self) -> None:
        for replica in self._shards.replicas.values():
            await advance_key_clock(replica, IDLE_CLOCK_STEP_EPOCHS)
