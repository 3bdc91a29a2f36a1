"""Runs one federated round over the network. The protocol rules are in `training.coordinator_round`."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import cache, partial

import numpy as np
from msgspec import Struct

from tenbridge.clock import read_clock
from tenbridge.config import Settings
from tenbridge.encoder.base import Encoder, InvalidModelError
from tenbridge.encoder.loading import load_encoder
from tenbridge.errors import TenbridgeError
from tenbridge.limits import TRANSFER_CHUNK_BYTES
from tenbridge.protocol.forwarding import PING_NODE
from tenbridge.protocol.method import Empty, Method, ReplyT, RequestT
from tenbridge.protocol.training import (
    END_ROUND,
    READ_MASKED_UPDATE,
    RUN_ROUND_STEP,
    STORE_VOCABULARY,
    EndRoundRequest,
    EvaluateStep,
    ReadUpdateRequest,
    SignedStatement,
    StepRequest,
    SumKind,
    VocabularyRequest,
)
from tenbridge.storage.models import ModelStore
from tenbridge.training.candidate import Candidate, create_candidate
from tenbridge.training.coordinator_round import CoordinatorRound, Phase
from tenbridge.training.errors import RoundFailedError, RoundProtocolError, StepUnavailableError
from tenbridge.training.payload import PayloadLayout
from tenbridge.training.quorum import QuorumPolicy
from tenbridge.training.release_gate import RoundPlan, decide_release
from tenbridge.training.statements import StatementVerifier
from tenbridge.training.statistics import create_layouts
from tenbridge.training.vocabulary_sum import (
    VocabularyFilter,
    create_vocabulary_filter,
    create_vocabulary_layout,
    measure_marked_share,
    select_shared_cells,
)
from tenbridge.transport.network import Network
from tenbridge.transport.peer import PING_TIMEOUT_S, Peer

logger = logging.getLogger(__name__)

# Leaves the caller time to record the outcome within `round_timeout_s`.
_TIMEOUT_SHARE = 0.95
# The vocabulary's phases get this share of an attempt's time, and the other sums get what is then left.
_VOCABULARY_TIME_SHARE = 0.5
# A node that answers may still be stalled. After this share of a phase that any node can run, a second one
# runs the step too.
_TRAIN_HEDGE_SHARE = 1 / 3
# Each download holds one payload in memory.
_MAX_DOWNLOADS = 12
MAX_ATTEMPTS = 4
# In a manifest's `evaluation`: the size of the next round's filter, and the limit of a truncating filter.
_BLOCK_COUNT_KEY, _WORD_LIMIT_KEY = "vocabulary_block_count", "vocabulary_word_limit"


class RoundOutcome(Struct, frozen=True, kw_only=True):
    """The candidate model, whose weights are in the model store. `Manifest` describes the fields."""

    sha256: str
    dimension: int
    encoder: dict[str, str]
    contributors: tuple[str, ...]
    private_updates: bool
    evaluation: dict[str, float]
    rejection_reason: str | None
    statistics_contributors: tuple[str, ...] = ()
    counted_document_count: int = 0
    training_skip_reason: str | None = None
    best_version: int | None = None


class _Attempt(Struct):
    """One pass through the phases. `lost_nodes` maps each node that interrupted it to its site.

    No attempt follows one that `can_unmask`: the difference of their sums could be one site's contribution.
    """

    round_number: int
    index: int
    start_time: float
    timeout_s: float
    running_sums: list[CoordinatorRound]
    vocabulary_filter: VocabularyFilter
    avoided_nodes: frozenset[str] = frozenset()
    lost_nodes: dict[str, str] = {}
    can_unmask: bool = False

    async def can_replace_node(self, network: Network) -> bool:
        """Whether a site that lost its secrets has a node that can take part in another attempt."""
        sites = [network.get_site(site) for site in set(self.lost_nodes.values())]
        pings = [site.call_any(PING_NODE, Empty(), PING_TIMEOUT_S) for site in sites]
        return Empty() in await asyncio.gather(*pings, return_exceptions=True)

    def create_successor(self) -> "_Attempt":
        now = read_clock()
        timeout_s = self.start_time + self.timeout_s - now
        return _Attempt(
            self.round_number,
            self.index + 1,
            now,
            timeout_s,
            self.running_sums,
            self.vocabulary_filter,
            self.avoided_nodes.union(self.lost_nodes),
        )


class _Vocabulary(Struct):
    """The result of the vocabulary sum. The first of each site's `peers` holds its sample and the key."""

    shared_cells: bytes
    peers: dict[str, list[Peer]]
    dropout_reasons: dict[str, str]
    evaluation: dict[str, float]


class _FilterOverflowError(Exception):
    """The vocabulary's sum was too full to be used. The attempt's `vocabulary_filter` has been replaced."""


async def execute_round(
    *,
    round_number: int,
    plan: RoundPlan,
    members: Sequence[str],
    network: Network,
    models: ModelStore,
    settings: Settings,
    record_phase: Callable[[str, float], Awaitable[None]],
    running_sums: list[CoordinatorRound],
) -> RoundOutcome:
    """Compute a candidate and apply the release gate. The weights of `plan` must be in `models`.

    Awaits `record_phase(name, timeout_s)` before each phase. Returns or raises RoundFailedError within
    `round_timeout_s`. A round succeeds if either sum does. Cancellation abandons the round.
    `running_sums` is kept equal to the sums that are in a phase.
    """
    timeout = asyncio.timeout(settings.round_timeout_s * _TIMEOUT_SHARE)
    try:
        async with timeout:
            block_count = plan.base.evaluation.get(_BLOCK_COUNT_KEY, 0)
            vocabulary_filter = create_vocabulary_filter(len(members), block_count)
            attempt = _Attempt(
                round_number, 0, read_clock(), settings.round_timeout_s, running_sums, vocabulary_filter
            )
            failure_count = 0
            while True:
                try:
                    return await _execute_attempt(
                        attempt, plan, members, network, models, settings, record_phase
                    )
                except _FilterOverflowError:
                    logger.info("round=%d starts again with %s", round_number, attempt.vocabulary_filter)
                except RoundFailedError as error:
                    failure_count += 1
                    is_last_attempt = attempt.can_unmask or failure_count == MAX_ATTEMPTS
                    if is_last_attempt or not await attempt.can_replace_node(network):
                        raise
                    logger.warning("round=%d starts again, because: %s", round_number, error.detail)
                attempt = attempt.create_successor()
    except InvalidModelError as error:
        raise RoundFailedError(f"round={round_number} produced an unusable model: {error.detail}") from error
    except TimeoutError as error:
        if not timeout.expired():
            raise
        raise RoundFailedError(
            f"round={round_number} did not finish within round_timeout_s={settings.round_timeout_s:g}"
        ) from error
    finally:
        for site in members:
            for peer in network.get_site(site).peers:
                peer.notify(END_ROUND, EndRoundRequest(round_number))


async def _execute_attempt(
    attempt: _Attempt,
    plan: RoundPlan,
    members: Sequence[str],
    network: Network,
    models: ModelStore,
    settings: Settings,
    record_phase: Callable[[str, float], Awaitable[None]],
) -> RoundOutcome:
    round_number, base_sha256, reference = attempt.round_number, plan.base.model.sha256, plan.reference.model
    policy = QuorumPolicy(tuple(members), settings.min_round_participants)
    encoder = await asyncio.to_thread(load_encoder, models.get_path(base_sha256))

    def create_driver(
        kind: SumKind,
        layout: PayloadLayout,
        start_time: float,
        timeout_s: float,
        vocabulary: _Vocabulary | None,
    ) -> _PhaseDriver:
        verifier = StatementVerifier(round_number, kind, network.trust_store.verify_certificate)
        state = CoordinatorRound(
            base_sha256,
            layout,
            policy,
            verifier,
            timeout_s,
            start_time,
            splits_by_query=plan.splits_by_query,
            has_vocabulary=vocabulary is not None,
            max_word_count=attempt.vocabulary_filter.max_site_words,
        )
        return _PhaseDriver(state, network, members, attempt, vocabulary)

    start_time, timeout_s, vocabulary = attempt.start_time, attempt.timeout_s, None
    if len(members) >= settings.vocabulary_member_count:
        layout = create_vocabulary_layout(attempt.vocabulary_filter.block_count)
        driver = create_driver(
            SumKind.VOCABULARY, layout, start_time, _VOCABULARY_TIME_SHARE * timeout_s, None
        )
        vocabulary = await _sum_vocabulary(driver, attempt, record_phase)
        start_time = read_clock()
        timeout_s -= start_time - attempt.start_time
    layouts = await asyncio.to_thread(create_layouts, encoder, len(members))
    drivers = [
        create_driver(kind, layout, start_time, timeout_s, vocabulary) for kind, layout in layouts.items()
    ]
    weights_driver = next(driver for driver in drivers if driver.state.kind is SumKind.WEIGHTS)
    for phase in list(Phase)[:-1]:
        drivers = await _run_phase(drivers, phase, record_phase)
    # An unmask phase fails only with fewer shares than the threshold, which unmask nothing.
    attempt.can_unmask = True
    while True:
        sums = {driver.state.kind: driver.state for driver in drivers}
        candidate = await asyncio.to_thread(
            _unmask_candidate, sums, encoder, plan.step_scale, settings.lexical_weight
        )
        store_candidate = cache(partial(_store_candidate, models, candidate))
        weights = candidate.lexical_weights
        evaluator = weights_driver if weights_driver in drivers else drivers[0]
        candidate_sha256 = await asyncio.to_thread(store_candidate, weights[0])
        origin_sha256 = plan.origin.model.sha256 if plan.origin else None
        evaluator.state.evaluate_step = EvaluateStep(
            candidate_sha256, reference.sha256, weights, origin_sha256
        )
        try:
            await _run_phase([evaluator], Phase.EVALUATE, record_phase)
            break
        except RoundFailedError:
            # The statistics may still have enough sites for a candidate without the weights.
            drivers.remove(evaluator)
            if not drivers:
                raise
    decision = decide_release(evaluator.state.get_reports(), weights, settings.release_gate_tolerance)
    sha256 = await asyncio.to_thread(store_candidate, decision.lexical_weight)
    for kind, state in sums.items():
        if state.absence_reasons:
            logger.info(
                "round=%d summed the %s without some sites (%s)",
                round_number,
                kind,
                state.describe_absences(),
            )
    return RoundOutcome(
        sha256=sha256,
        dimension=encoder.dimension,
        encoder=encoder.configuration,
        contributors=evaluator.state.contributors,
        private_updates=policy.has_private_updates,
        evaluation=decision.evaluation
        | {"reference_version": float(reference.version)}
        | (vocabulary.evaluation if vocabulary else {}),
        rejection_reason=decision.rejection_reason,
        statistics_contributors=sums[SumKind.STATISTICS].contributors if SumKind.STATISTICS in sums else (),
        counted_document_count=candidate.lexical.document_count,
        training_skip_reason=weights_driver.failure_reason,
        best_version=None if decision.is_best else reference.version,
    )


async def _sum_vocabulary(
    driver: "_PhaseDriver", attempt: _Attempt, record_phase: Callable[[str, float], Awaitable[None]]
) -> _Vocabulary:
    """Another attempt may follow this unmasking: its sum has another key, so no difference can be taken."""
    state = driver.state
    await record_phase(str(SumKind.VOCABULARY), max(state.get_deadline(Phase.UNMASK) - read_clock(), 0.0))
    for phase in list(Phase)[:-1]:
        await driver.run_phase(phase)
        if driver.failure_reason is not None:
            raise RoundFailedError(f"the vocabulary was not summed: {driver.failure_reason}")
    _, counters = await asyncio.to_thread(state.compute_aggregate)
    used_filter = attempt.vocabulary_filter
    marked_share = await asyncio.to_thread(measure_marked_share, counters, used_filter.block_count)
    if (replacement := used_filter.choose_replacement(marked_share)) is not None:
        attempt.vocabulary_filter = replacement
        raise _FilterOverflowError
    evaluation = {_BLOCK_COUNT_KEY: float(used_filter.fit_size(marked_share).block_count)}
    if used_filter.is_truncating:
        evaluation[_WORD_LIMIT_KEY] = float(used_filter.max_site_words)
        logger.warning(
            "round=%d has more words than the largest vocabulary, so each site marked only word_count=%d",
            state.number,
            used_filter.max_site_words,
        )
    shared_cells = await asyncio.to_thread(select_shared_cells, counters, used_filter.block_count)
    return _Vocabulary(shared_cells, driver.peers, state.dropout_reasons, evaluation)


async def _run_phase(
    drivers: Sequence["_PhaseDriver"], phase: Phase, record_phase: Callable[[str, float], Awaitable[None]]
) -> list["_PhaseDriver"]:
    """Run `phase` of all sums concurrently, and return the drivers of those that still have enough sites."""
    await record_phase(str(phase), max(drivers[0].state.get_deadline(phase) - read_clock(), 0.0))
    async with asyncio.TaskGroup() as tasks:
        for driver in drivers:
            tasks.create_task(driver.run_phase(phase))
    if remaining_drivers := [driver for driver in drivers if driver.failure_reason is None]:
        return remaining_drivers
    raise RoundFailedError("; ".join(dict.fromkeys(str(driver.failure_reason) for driver in drivers)))


def _store_candidate(models: ModelStore, candidate: Candidate, lexical_weight: float) -> str:
    return models.add(candidate.serialize(lexical_weight))


def _unmask_candidate(
    sums: Mapping[SumKind, CoordinatorRound], base: Encoder, step_scale: float, lexical_weight: float | None
) -> Candidate:
    step = statistics = None
    if state := sums.get(SumKind.WEIGHTS):
        step = base.compute_step(state.compute_aggregate()[0], len(state.contributors))
        step *= step_scale
    if state := sums.get(SumKind.STATISTICS):
        statistics = state.compute_aggregate()[1]
    return create_candidate(base, step, statistics, lexical_weight)


class _PhaseDriver:
    """One task per site resends until it has a result, or until the state machine drops the site."""

    def __init__(
        self,
        state: CoordinatorRound,
        network: Network,
        members: Sequence[str],
        attempt: _Attempt,
        vocabulary: _Vocabulary | None,
    ) -> None:
        self.state = state
        self._attempt = attempt
        self.failure_reason: str | None = None
        # The first peer of a site runs its steps.
        self.peers = {
            site: sorted(
                network.get_site(site).serving_peers,
                key=lambda peer: (peer.name in attempt.avoided_nodes, not peer.is_connected),
            )
            for site in members
        }
        self._vocabulary = vocabulary
        if vocabulary is not None:
            self.peers = {site: list(peers) for site, peers in vocabulary.peers.items()}
            state.absence_reasons |= vocabulary.dropout_reasons
        self._first_trainers: dict[str, str] = {}
        self._initial_nodes: set[str] = set()
        self._download_slots = asyncio.Semaphore(_MAX_DOWNLOADS)
        self._poll_interval_s = state.reply_timeout_s / 10

    async def run_phase(self, phase: Phase) -> None:
        state = self.state
        start_time = read_clock()
        state.start_phase(phase, start_time)
        self._first_trainers.clear()
        self._initial_nodes = {peer.name for peers in self.peers.values() for peer in peers[:1]}
        tasks = {site: asyncio.create_task(self._collect_result(site)) for site in state.awaited_sites}
        self._attempt.running_sums.append(state)
        try:
            while not state.check_phase(read_clock()):
                for site in tasks.keys() - state.awaited_sites:
                    tasks.pop(site).cancel()
                finished_tasks, _ = await asyncio.wait(
                    tasks.values(), timeout=self._poll_interval_s / 4, return_when=asyncio.FIRST_COMPLETED
                )
                for task in finished_tasks:
                    task.result()
        except RoundFailedError as error:
            self.failure_reason = error.detail
            logger.info("the %s were not summed: %s", state.kind, error.detail)
        else:
            duration_s = read_clock() - start_time
            logger.info(
                "round=%d finished phase=%s of the %s in %.2f s", state.number, phase, state.kind, duration_s
            )
        finally:
            self._attempt.running_sums.remove(state)
            self._attempt.lost_nodes |= {self.peers[site][0].name: site for site in state.interrupted_sites}
            for task in tasks.values():
                task.cancel()

    async def _collect_result(self, site: str) -> None:
        state, phase = self.state, self.state.phase
        request = StepRequest(
            state.number, state.kind, state.create_step(site), self._poll_interval_s, self._attempt.index
        )
        start_time, peers = read_clock(), self.peers[site]
        hedge_time = start_time + _TRAIN_HEDGE_SHARE * (state.get_deadline(phase) - start_time)
        try:
            if phase is Phase.TRAIN and self._vocabulary is not None:
                vocabulary = VocabularyRequest(
                    state.number, self._attempt.index, self._vocabulary.shared_cells
                )
                await self._call_site(site, STORE_VOCABULARY, vocabulary)
            while True:
                reply = await self._call_site(site, RUN_ROUND_STEP, request)
                if (result := reply.result) is not None:
                    break
                if not state.needs_same_node and (reply.is_disk_stalled or read_clock() > hedge_time):
                    self._first_trainers.setdefault(site, peers[0].name)
                    peers[:2] = reversed(peers[:2])
            if phase is Phase.MASK and isinstance(result, SignedStatement):
                await self._download_update(site, result)
            state.record_result(phase, site, result)
        except TenbridgeError as error:
            state.record_failure(site, error)

    async def _download_update(self, site: str, header: SignedStatement) -> None:
        state = self.state
        while self._download_slots.locked():
            # The site is waiting for the coordinator, so this time does not count as its silence.
            state.record_progress(site, read_clock())
            await asyncio.sleep(self._poll_interval_s / 20)
        async with self._download_slots:
            payload = state.masked_sum.layout.create_payload()
            for offset in range(0, len(payload), TRANSFER_CHUNK_BYTES):
                chunk = await self._call_site(
                    site, READ_MASKED_UPDATE, ReadUpdateRequest(state.number, state.kind, offset)
                )
                destination = payload[offset : offset + TRANSFER_CHUNK_BYTES]
                if len(chunk.content) != len(destination):
                    raise RoundProtocolError(f"sent byte_count={len(chunk.content)} at offset={offset}")
                destination[:] = np.frombuffer(chunk.content, np.uint8)
            await asyncio.to_thread(state.masked_sum.add_update, site, header, payload)

    async def _call_site(self, site: str, method: Method[RequestT, ReplyT], request: RequestT) -> ReplyT:
        state, peers = self.state, self.peers[site]
        may_fail_over = not state.needs_same_node
        timeout_s = state.reply_timeout_s / (3 if may_fail_over else 1)
        while True:
            try:
                reply = await peers[0].call(method, request, timeout_s)
            except TenbridgeError as error:
                # A hedge's failure must not drop a site whose first trainer is still working.
                is_hedge = may_fail_over and self._first_trainers.get(site) not in (None, peers[0].name)
                # After an opt-out during the round, only the node that holds the sample evaluates.
                is_refused_failover = (
                    state.phase is Phase.EVALUATE
                    and not error.retryable
                    and peers[0].name not in self._initial_nodes
                )
                if not (is_hedge or is_refused_failover):
                    if not error.retryable:
                        raise
                    if isinstance(error, StepUnavailableError):
                        state.record_outage(site, error, read_clock())
                    else:
                        state.record_failure(site, error)
                if may_fail_over:
                    peers.append(peers.pop(0))
                await asyncio.sleep(self._poll_interval_s / 2)
            else:
                state.record_progress(site, read_clock())
                return reply
