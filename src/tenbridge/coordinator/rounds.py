"""Starts, times and ends training rounds. The round's protocol is in `round_driver`."""

import asyncio
import logging
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from tenbridge.coordinator.context import CoordinatorContext
from tenbridge.coordinator.first_load import FirstLoadTrigger
from tenbridge.coordinator.history import History
from tenbridge.coordinator.round_driver import execute_round
from tenbridge.coordinator.weights import retry_while_unavailable
from tenbridge.coordinator.witnesses import Witnesses
from tenbridge.errors import ConflictError, TenbridgeError
from tenbridge.protocol.coordinator_api import RoundInfo
from tenbridge.protocol.training import END_ROUND, EndRoundRequest
from tenbridge.protocol.versions import Manifest, ModelReference, Signed
from tenbridge.rollout.signing import sign_message
from tenbridge.rollout.state import SiteReport, select_newest_model
from tenbridge.service import TaskSet
from tenbridge.training.coordinator_round import MAX_REPLY_TIMEOUT_S, CoordinatorRound
from tenbridge.training.quorum import QuorumPolicy
from tenbridge.training.release_gate import RoundPlan, find_origin, plan_round
from tenbridge.transport.network import Peer

logger = logging.getLogger(__name__)

END_ROUND_TIMEOUT_S = 5.0
# The rest of `round_timeout_s` is left for storing the model at the sites.
TRAINING_TIME_SHARE = 0.9


def describe_committed_round(info: RoundInfo, manifest: Manifest, end_time: float | None) -> RoundInfo:
    return replace(
        info,
        state="committed",
        contributors=manifest.contributors,
        statistics_contributors=manifest.statistics_contributors,
        training_skip_reason=manifest.training_skip_reason,
        model_version=manifest.model.version,
        phase=None,
        phase_deadline=None,
        end_time=end_time,
        failure_reason=None,
    )


def describe_failed_round(info: RoundInfo, reason: str, end_time: float | None) -> RoundInfo:
    return replace(info, state="failed", phase_deadline=None, end_time=end_time, failure_reason=reason)


class Round:
    """One attempt. `run` ends it in the registry; if leadership is lost, the next leader does."""

    def __init__(
        self,
        context: CoordinatorContext,
        history: History,
        witnesses: Witnesses,
        info: RoundInfo,
        plan: RoundPlan,
        request_key: str | None,
    ) -> None:
        self._context = context
        self._history = history
        self._witnesses = witnesses
        self._info = info
        self._plan = plan
        self._request_key = request_key
        self._version: int | None = None
        self._timeout: asyncio.Timeout | None = None
        self._cancellation_reason: str | None = None
        self._is_publishing = False
        self._sums: list[CoordinatorRound] = []

    def list_awaited_sites(self) -> tuple[str, ...]:
        """Return the sites that the current phase still waits for."""
        if self._is_publishing:
            stored_versions = self._witnesses.stored_versions
            return tuple(
                site for site in self._context.sites if self._version not in stored_versions.get(site, ())
            )
        return tuple(sorted({site for state in self._sums for site in state.awaited_sites}))

    def cancel(self, reason: str) -> None:
        """Make `run` fail the round, unless its model is already on its way to the witnesses."""
        if not self._is_publishing:
            self._cancellation_reason = reason
            if self._timeout is not None and not self._timeout.expired():
                self._timeout.reschedule(0)

    async def run(self) -> None:
        timeout_s = self._context.consortium.settings.round_timeout_s
        try:
            async with asyncio.timeout(0 if self._cancellation_reason else timeout_s) as self._timeout:
                try:
                    manifest, signed = await self._produce_model()
                finally:
                    self._timeout = None
        except TimeoutError:
            await self._fail_round(self._cancellation_reason or f"exceeded round_timeout_s={timeout_s}")
        except TenbridgeError as error:
            await self._fail_round(error.detail)
        except OSError as error:
            await self._fail_round(f"{self._context.name} cannot store a model: {error.strerror}")
            self._context.disk_failed.set()
        except Exception as error:
            logger.exception("round=%d raised an unexpected error", self._info.round)
            await self._fail_round(
                f"unexpected {type(error).__name__}; the coordinator's log has the details"
            )
        else:
            info = describe_committed_round(self._info, manifest, self._context.read_wall_time())
            await self._history.commit(manifests=[signed], rounds=[info])
            logger.info("round=%d committed version=%d", info.round, manifest.model.version)

    async def _fetch_planned_weights(self) -> None:
        """Backups omit retired weights. The newest model replaces a reference that a restore has lost."""
        witnesses, manifests = self._witnesses, self._history.manifests
        newest, reference = select_newest_model(manifests), self._plan.reference.model
        fetch_unless_lost = partial(witnesses.weights.fetch_unless_lost, timeout_s=MAX_REPLY_TIMEOUT_S)
        if reference != newest.model and not await fetch_unless_lost(reference.sha256):
            logger.warning("the weights of the reference version=%d are lost", reference.version)
            self._plan = plan_round(manifests, replace(newest, best_version=None))
            self._info = replace(self._info, base_version=newest.model.version)
        download = partial(witnesses.weights.fetch_weights, self._plan.base.model.sha256)
        await retry_while_unavailable(download, MAX_REPLY_TIMEOUT_S)
        origin = find_origin(manifests, self._plan.base)
        if origin is not None and await fetch_unless_lost(origin.model.sha256):
            self._plan = replace(self._plan, origin=origin)

    async def _produce_model(self) -> tuple[Manifest, Signed]:
        context = self._context
        settings = context.consortium.settings
        await self._fetch_planned_weights()
        outcome = await execute_round(
            round_number=self._info.round,
            plan=self._plan,
            members=[site for site in self._witnesses.voters.members if site in context.sites],
            network=context.network,
            models=context.models,
            settings=replace(settings, round_timeout_s=settings.round_timeout_s * TRAINING_TIME_SHARE),
            record_phase=self._record_phase,
            running_sums=self._sums,
        )
        await self._record_phase("publishing", settings.round_timeout_s)
        self._is_publishing = True
        reserve_version = partial(self._witnesses.reserve_next_number, "version")
        version = self._version = await retry_while_unavailable(reserve_version, MAX_REPLY_TIMEOUT_S)
        manifest = Manifest(
            model=ModelReference(version, outcome.sha256, outcome.dimension),
            encoder=outcome.encoder,
            round=self._info.round,
            contributors=tuple(outcome.contributors),
            private_updates=outcome.private_updates,
            evaluation=outcome.evaluation,
            rejection_reason=outcome.rejection_reason,
            statistics_contributors=outcome.statistics_contributors,
            counted_document_count=outcome.counted_document_count,
            training_skip_reason=outcome.training_skip_reason,
            best_version=outcome.best_version,
            request_key=self._request_key,
            previous_version=max(self._history.manifests),
        )
        signed = sign_message(context.signing_key, manifest)
        await self._witnesses.store_at_quorum(signed)
        return manifest, signed

    async def _record_phase(self, phase: str, timeout_s: float) -> None:
        phase_deadline = self._context.read_wall_time() + timeout_s
        self._info = replace(
            self._info, phase=phase, phase_deadline=min(phase_deadline, self._info.deadline or phase_deadline)
        )
        await self._history.commit(rounds=[self._info])

    async def _fail_round(self, reason: str) -> None:
        info = describe_failed_round(self._info, reason, self._context.read_wall_time())
        if self._version is not None and not await self._witnesses.abandon_sent_version(self._version):
            info = replace(info, state="unknown")
        await self._history.commit(rounds=[info], abandoned=self._witnesses.abandoned)
        logger.warning("round=%d ended with state=%s: %s", info.round, info.state, reason)


class RoundScheduler:
    """Runs one round at a time. Calls of `start_round` and `cancel_round` must not overlap."""

    def __init__(
        self,
        context: CoordinatorContext,
        history: History,
        witnesses: Witnesses,
        tasks: TaskSet,
        on_round_end: Callable[[], None],
    ) -> None:
        self._context = context
        self._history = history
        self._witnesses = witnesses
        self._tasks = tasks
        self._on_round_end = on_round_end
        self._latest: tuple[Round, asyncio.Task[None]] | None = None
        self._is_latest_preemptible = False
        # By node, the last round whose end it has acknowledged.
        self._announced_rounds: dict[str, int] = {}
        settings = context.consortium.settings
        self._first_load = FirstLoadTrigger(
            settings.first_round_document_count,
            QuorumPolicy(tuple(context.sites), settings.min_round_participants),
        )

    def get_running_round(self) -> RoundInfo | None:
        info = self._history.rounds.get(max(self._history.rounds, default=0))
        return self.describe_round(info.round) if info is not None and info.state == "running" else None

    def describe_round(self, number: int) -> RoundInfo:
        info = self._history.rounds[number]
        if info.state != "running" or self._latest is None:
            return info
        return replace(info, awaited_sites=self._latest[0].list_awaited_sites())

    def get_next_round_time(self) -> float:
        return (self._history.schedule_time or 0.0) + self._context.consortium.settings.round_interval_s

    def check_first_load(self, reports: Mapping[str, SiteReport]) -> bool:
        """Record the sites' document counts, and return whether they call for an unscheduled round."""
        now = self._context.read_time()
        counts = {
            site: report.rounded_document_count for site, report in reports.items() if report.is_reachable
        }
        self._first_load.observe_counts(counts, now)
        return self._first_load.is_due(
            self._history.manifests.values(), self._history.schedule_time or 0.0, now
        )

    async def start_round(self, request_key: str | None, *, is_preemptible: bool = False) -> int:
        """The next call cancels a preemptible round, because its caller could not foresee the conflict."""
        if self._is_latest_preemptible:
            await self.cancel_round("cancelled by a requested round")
        if (running := self.get_running_round()) is not None:
            raise ConflictError(f"round={running.round} is still running", round=running.round)
        number = await self._witnesses.reserve_next_number("round")
        if request_key is not None:
            await self._witnesses.store_round_key(number, request_key)
        plan = plan_round(self._history.manifests, select_newest_model(self._history.manifests))
        now, wall_time = self._context.read_time(), self._context.read_wall_time()
        info = RoundInfo(
            round=number,
            state="running",
            base_version=plan.base.model.version,
            phase="starting",
            start_time=wall_time,
            deadline=wall_time + self._context.consortium.settings.round_timeout_s,
        )
        await self._history.commit(
            rounds=[info], schedule_time=now, request_key=request_key, request_result=number
        )
        attempt = Round(self._context, self._history, self._witnesses, info, plan, request_key)
        task = self._tasks.spawn(attempt.run(), f"round {number}")
        task.add_done_callback(lambda _: self._on_round_end())
        self._latest = attempt, task
        self._is_latest_preemptible = is_preemptible
        return number

    async def fail_unknown_rounds(self) -> None:
        """Their versions are already in the leader's list, but the next leader may lack the registry."""
        for info in [info for info in self._history.rounds.values() if info.state == "unknown"]:
            await self._witnesses.store_abandoned_at_quorum()
            await self._history.commit(rounds=[replace(info, state="failed")])

    async def announce_ended_round(self) -> None:
        """Make each node delete its sample, also if it missed the round's end or another leader ran it."""
        number = max(self._history.rounds, default=0) - (self.get_running_round() is not None)

        async def call_node(peer: Peer) -> None:
            with suppress(TenbridgeError):
                await peer.call(END_ROUND, EndRoundRequest(number), END_ROUND_TIMEOUT_S)
                self._announced_rounds[peer.name] = number

        peers = [peer for site in self._context.sites for peer in self._context.network.get_site(site).peers]
        await asyncio.gather(
            *(call_node(each) for each in peers if self._announced_rounds.get(each.name, 0) < number)
        )

    async def cancel_round(self, reason: str) -> None:
        """Return once no round is running."""
        if self._latest is not None:
            attempt, task = self._latest
            attempt.cancel(reason)
            await asyncio.wait([task])
