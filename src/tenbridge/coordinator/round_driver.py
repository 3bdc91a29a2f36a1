"""Runs one federated round over the network. The protocol rules are in `training.coordinator_round`."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence

import numpy as np
from msgspec import Struct

from tenbridge.clock import read_clock
from tenbridge.config import Settings
from tenbridge.encoder.base import Encoder, InvalidModelError
from tenbridge.encoder.loading import load_encoder
from tenbridge.errors import TenbridgeError
from tenbridge.limits import TRANSFER_CHUNK_BYTES
from tenbridge.protocol.method import Method, ReplyT, RequestT
from tenbridge.protocol.training import (
    END_ROUND,
    READ_MASKED_UPDATE,
    RUN_ROUND_STEP,
    EndRoundRequest,
    ReadUpdateRequest,
    SignedStatement,
    StepRequest,
)
from tenbridge.protocol.versions import Manifest
from tenbridge.storage.models import ModelStore
from tenbridge.training.coordinator_round import CoordinatorRound, Phase
from tenbridge.training.errors import RoundFailedError, RoundProtocolError
from tenbridge.training.payload import PayloadLayout
from tenbridge.training.quorum import QuorumPolicy
from tenbridge.training.release_gate import compute_step_scale, decide_release
from tenbridge.training.statements import StatementVerifier
from tenbridge.transport.network import Network

logger = logging.getLogger(__name__)

# Leaves the caller time to record the outcome within `round_timeout_s`.
_TIMEOUT_SHARE = 0.95
# Each download holds one payload in memory.
_MAX_DOWNLOADS = 12


class RoundOutcome(Struct, frozen=True, kw_only=True):
    """The candidate model, whose weights are in the model store."""

    sha256: str
    dimension: int
    encoder: dict[str, str]
    contributors: tuple[str, ...]
    private_updates: bool
    evaluation: dict[str, float]
    rejection_reason: str | None


async def execute_round(
    *,
    round_number: int,
    base: Manifest,
    rejected_count: int,
    members: Sequence[str],
    network: Network,
    models: ModelStore,
    settings: Settings,
    record_phase: Callable[[str, float], Awaitable[None]],
) -> RoundOutcome:
    """Train a candidate from `base`, whose weights must be in `models`, and apply the release gate.

    `rejected_count` earlier candidates from `base` were rejected. Awaits `record_phase(name, timeout_s)`
    before each phase. Returns or raises RoundFailedError within `round_timeout_s`. Cancellation abandons
    the round.
    """
    start_time = read_clock()
    policy = QuorumPolicy(tuple(members), settings.min_round_participants)
    verifier = StatementVerifier(round_number, network.trust_store.verify_certificate)
    timeout = asyncio.timeout(settings.round_timeout_s * _TIMEOUT_SHARE)
    try:
        async with timeout:
            encoder, layout = await asyncio.to_thread(_open_base, models, base.model.sha256, len(members))
            state = CoordinatorRound(
                base.model.sha256, layout, policy, verifier, settings.round_timeout_s, start_time
            )
            driver = _PhaseDriver(state, network, members)
            for phase in Phase:
                if phase is Phase.EVALUATE:
                    state.candidate_sha256 = await asyncio.to_thread(
                        _store_candidate, state, encoder, models, compute_step_scale(rejected_count)
                    )
                await record_phase(str(phase), max(state.get_deadline(phase) - read_clock(), 0.0))
                await driver.run_phase(phase)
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
    if state.absence_reasons:
        logger.info("round=%d finished without some sites (%s)", round_number, state.describe_absences())
    decision = decide_release(state.get_reports(), settings.release_gate_tolerance)
    return RoundOutcome(
        sha256=state.candidate_sha256,
        dimension=encoder.dimension,
        encoder=encoder.configuration,
        contributors=state.contributors,
        private_updates=policy.has_private_updates,
        evaluation=decision.evaluation,
        rejection_reason=decision.rejection_reason,
    )


def _open_base(models: ModelStore, sha256: str, site_count: int) -> tuple[Encoder, PayloadLayout]:
    encoder = load_encoder(models.get_path(sha256))
    return encoder, PayloadLayout(site_count, encoder.statistics_size, len(encoder.get_parameters()))


def _store_candidate(state: CoordinatorRound, base: Encoder, models: ModelStore, step_scale: float) -> str:
    mean_update, statistics = state.compute_aggregate()
    parameters = base.compute_step(mean_update, len(state.contributors))
    parameters *= step_scale
    parameters += base.get_parameters()
    try:
        return models.add(base.serialize(parameters, statistics))
    except InvalidModelError as error:
        raise RoundFailedError(f"round={state.number} produced an unusable model: {error.detail}") from error


class _PhaseDriver:
    """One task per site resends until it has a result, or until the state machine drops the site."""

    def __init__(self, state: CoordinatorRound, network: Network, members: Sequence[str]) -> None:
        self._state = state
        # The first peer of a site runs its steps.
        self._peers = {
            site: sorted(network.get_site(site).peers, key=lambda peer: not peer.is_connected)
            for site in members
        }
        self._download_slots = asyncio.Semaphore(_MAX_DOWNLOADS)
        self._poll_interval_s = state.silence_timeout_s / 10

    async def run_phase(self, phase: Phase) -> None:
        state = self._state
        start_time = read_clock()
        state.start_phase(phase, start_time)
        tasks = {site: asyncio.create_task(self._collect_result(site)) for site in state.awaited_sites}
        try:
            while not state.check_phase(read_clock()):
                for site in tasks.keys() - state.awaited_sites:
                    tasks.pop(site).cancel()
                finished_tasks, _ = await asyncio.wait(
                    tasks.values(), timeout=self._poll_interval_s / 4, return_when=asyncio.FIRST_COMPLETED
                )
                for task in finished_tasks:
                    task.result()
        finally:
            for task in tasks.values():
                task.cancel()
        logger.info("round=%d finished phase=%s in %.2f s", state.number, phase, read_clock() - start_time)

    async def _collect_result(self, site: str) -> None:
        state, phase = self._state, self._state.phase
        request = StepRequest(state.number, state.create_step(site), self._poll_interval_s)
        try:
            while (result := (await self._call_site(site, RUN_ROUND_STEP, request)).result) is None:
                pass
            if phase is Phase.MASK and isinstance(result, SignedStatement):
                await self._download_update(site, result)
            state.record_result(phase, site, result)
        except TenbridgeError as error:
            state.record_failure(site, error)

    async def _download_update(self, site: str, header: SignedStatement) -> None:
        state = self._state
        while self._download_slots.locked():
            # The site is waiting for the coordinator, so this time does not count as its silence.
            state.record_progress(site, read_clock())
            await asyncio.sleep(self._poll_interval_s / 20)
        async with self._download_slots:
            payload = state.masked_sum.layout.create_payload()
            for offset in range(0, len(payload), TRANSFER_CHUNK_BYTES):
                chunk = await self._call_site(
                    site, READ_MASKED_UPDATE, ReadUpdateRequest(state.number, offset)
                )
                destination = payload[offset : offset + TRANSFER_CHUNK_BYTES]
                if len(chunk.content) != len(destination):
                    raise RoundProtocolError(f"sent byte_count={len(chunk.content)} at offset={offset}")
                destination[:] = np.frombuffer(chunk.content, np.uint8)
            await asyncio.to_thread(state.masked_sum.add_update, site, header, payload)

    async def _call_site(self, site: str, method: Method[RequestT, ReplyT], request: RequestT) -> ReplyT:
        """Any node may train. From its advertisement on, only that node holds the site's secrets."""
        state, peers = self._state, self._peers[site]
        may_fail_over = state.phase is Phase.TRAIN
        timeout_s = state.silence_timeout_s / (3 if may_fail_over else 1)
        while True:
            try:
                reply = await peers[0].call(method, request, timeout_s)
            except TenbridgeError as error:
                if not error.retryable:
                    raise
                state.record_failure(site, error)
                if may_fail_over:
                    peers.append(peers.pop(0))
                await asyncio.sleep(self._poll_interval_s / 2)
            else:
                state.record_progress(site, read_clock())
                return reply
