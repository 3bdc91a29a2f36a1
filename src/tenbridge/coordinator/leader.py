"""One term of leadership: the operations behind the HTTP API."""

import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path

from msgspec.structs import replace

from tenbridge.coordinator.context import CoordinatorContext
from tenbridge.coordinator.drafts import create_rollback_draft, find_rollback_conflict, sign_draft
from tenbridge.coordinator.history import History
from tenbridge.coordinator.rollout_driver import RolloutDriver
from tenbridge.coordinator.rounds import RoundScheduler
from tenbridge.coordinator.witnesses import Witnesses
from tenbridge.errors import (
    ConflictError,
    NotFoundError,
    OutcomeUnknownError,
    OverloadedError,
    TenbridgeError,
)
from tenbridge.protocol.backup import VersionHistory
from tenbridge.protocol.coordinator_api import (
    CoordinatorStatus,
    ModelInfo,
    ModelList,
    RoundInfo,
    SiteRolloutStatus,
)
from tenbridge.protocol.versions import Manifest
from tenbridge.registry.leadership import LeadershipLostError
from tenbridge.rollout.progress import estimate_remaining_time, list_blockers, list_refusing_sites
from tenbridge.rollout.signing import sign_message
from tenbridge.rollout.state import RolloutState
from tenbridge.service import TaskSet
from tenbridge.storage.models import REPAIR_INTERVAL_S, SERVED_VERIFICATION_INTERVAL_S

SCHEDULE_CHECK_INTERVAL_S = 0.25
CLOCK_SAVE_INTERVAL_S = 5.0
UNKNOWN_ROUND_INTERVAL_S = 1.0
ENDED_ROUND_INTERVAL_S = 2.0
CLEANUP_INTERVAL_S = 600.0
MAX_PENDING_COMMANDS = 16


def _create_unknown_outcome(cause: str) -> OutcomeUnknownError:
    return OutcomeUnknownError(
        f"the request may still take effect, so repeat it with the same Idempotency-Key; {cause}"
    )


class Leader:
    def __init__(
        self,
        context: CoordinatorContext,
        history: History,
        witnesses: Witnesses,
        state: RolloutState,
        tasks: TaskSet,
    ) -> None:
        self.history = history
        self.rollout = RolloutDriver(context, history, witnesses, state)
        self.rounds = RoundScheduler(context, history, witnesses, tasks, self.rollout.request_step)
        self.has_better_standby = False
        self._context = context
        self._witnesses = witnesses
        self._tasks = tasks
        self._command_lock = asyncio.Lock()
        self._pending_command_count = 0

    async def start(self) -> None:
        await self.rollout.advance_rollout()
        self.rollout.start(self._tasks)
        self._tasks.run_periodically(
            self._start_scheduled_round, SCHEDULE_CHECK_INTERVAL_S, "schedule rounds"
        )
        self._tasks.run_periodically(self._remove_unused_weights, CLEANUP_INTERVAL_S, "remove unused weights")
        self._tasks.run_periodically(self._repair_archive, REPAIR_INTERVAL_S, "repair the model archive")
        self._tasks.run_periodically(self._save_clock, CLOCK_SAVE_INTERVAL_S, "save the clock")
        self._tasks.run_periodically(
            self.rounds.fail_unknown_rounds, UNKNOWN_ROUND_INTERVAL_S, "fail unknown rounds"
        )
        self._tasks.run_periodically(
            self.rounds.announce_ended_round, ENDED_ROUND_INTERVAL_S, "announce the ended round"
        )

    async def confirm_leadership(self) -> None:
        """Return only if this term was the newest, and its registry intact, when the call began."""
        await self.history.lease.confirm_leadership()
        if self._context.has_standby:
            # A registry that was restored after another leader's term holds this leader's fence again.
            await self._witnesses.confirm_epoch()

    def reaches_witness_quorum(self) -> bool:
        reports = self.rollout.state.reports
        return self._witnesses.voters.is_quorum(
            [site for site, report in reports.items() if report.is_reachable]
        )

    async def start_round(self, request_key: str | None = None) -> int:
        return await self._run_command(lambda: self.rounds.start_round(request_key), request_key)

    async def roll_back(self, version: int, request_key: str | None = None) -> int:
        target = self._get_manifest(version)
        if (conflict := find_rollback_conflict(target)) is not None:
            raise ConflictError(f"version={version} {conflict}")
        await self.fetch_weights(version)
        return await self.publish_model(create_rollback_draft(target), request_key)

    async def publish_model(self, draft: Manifest, request_key: str | None = None) -> int:
        """Commit `draft` under the next version number, cancelling the running round and rollout."""

        async def publish() -> int:
            await self.rounds.cancel_round("cancelled by a rollback or an uploaded model")
            version = await self._witnesses.reserve_next_number("version")
            signed = sign_draft(self._context, self.history, replace(draft, request_key=request_key), version)
            try:
                await self._witnesses.store_at_quorum(signed)
            except Exception as error:
                has_failed = await self._witnesses.abandon_sent_version(version)
                await self.history.commit(abandoned=self._witnesses.abandoned)
                if has_failed:
                    raise
                raise _create_unknown_outcome(f"version={version} was sent to the sites: {error}") from error
            await self.history.commit(manifests=[signed])
            await self.rollout.advance_rollout()
            return version

        return await self._run_command(publish, request_key)

    async def raise_feature_level(self, level: int) -> None:
        async def commit_level() -> int:
            self.rollout.state.min_feature_level = max(self.rollout.state.min_feature_level, level)
            await self.rollout.advance_rollout()
            return level

        await self._run_command(commit_level, None)

    async def fetch_weights(self, version: int) -> Path:
        return await self._witnesses.weights.fetch_weights(self._get_manifest(version).model.sha256)

    async def fetch_committed_weights(self, sha256: str) -> None:
        """Prepare a node's download. The leader relays weights that only other sites hold."""
        if sha256 in self._list_committed_digests():
            await self._witnesses.weights.fetch_weights(sha256, SERVED_VERIFICATION_INTERVAL_S)

    def describe_history(self) -> VersionHistory:
        return VersionHistory(
            self._witnesses.list_reservations(),
            list(self.history.signed_manifests.values()),
            sign_message(self._context.signing_key, self.rollout.state.record),
        )

    def get_round(self, number: int) -> RoundInfo:
        if number not in self.history.rounds:
            raise NotFoundError(f"round={number} does not exist")
        return self.rounds.describe_round(number)

    async def list_models(self) -> ModelList:
        active_version = await self.rollout.confirm_active_version()
        return ModelList(active_version, self.describe_models(active_version))

    def describe_models(self, active_version: int | None) -> list[ModelInfo]:
        states = self.rollout.state.get_model_states(active_version)
        return [
            ModelInfo(
                version=version,
                sha256=manifest.model.sha256,
                state=states[version],
                round=manifest.round,
                dimension=manifest.model.dimension,
                encoder=manifest.encoder,
                contributors=manifest.contributors,
                private_updates=manifest.private_updates,
                rollback_of=manifest.rollback_of,
                evaluation=manifest.evaluation,
                rejection_reason=manifest.rejection_reason,
                statistics_contributors=manifest.statistics_contributors,
                training_skip_reason=manifest.training_skip_reason,
            )
            for version, manifest in sorted(self.history.manifests.items())
        ]

    async def get_status(self) -> CoordinatorStatus:
        active_version = await self.rollout.confirm_active_version()
        state = self.rollout.state
        now = self._context.read_time()
        return CoordinatorStatus(
            leader=self._context.name,
            epoch=state.epoch,
            active_version=active_version,
            building_version=state.record.building.version if state.record.building else None,
            record=state.record,
            estimated_remaining_s=estimate_remaining_time(state, now),
            blockers=list_blockers(state, now),
            refusing_sites=list_refusing_sites(state, now),
            sites=[self._describe_site(site, now) for site in state.sites],
            running_round=self.rounds.get_running_round(),
            next_round_time=self.rounds.get_next_round_time() - now + self._context.read_wall_time(),
        )

    def _describe_site(self, site: str, now: float) -> SiteRolloutStatus:
        report = self.rollout.state.reports.get(site)
        if report is None:
            return SiteRolloutStatus(site=site, reachable=False, report_age_s=None, builds=[])
        return SiteRolloutStatus(
            site=site,
            reachable=report.is_fresh(now),
            report_age_s=now - report.time,
            builds=list(report.builds),
        )

    def _get_manifest(self, version: int) -> Manifest:
        if version not in self.history.manifests:
            raise NotFoundError(f"version={version} does not exist")
        return self.history.manifests[version]

    async def _start_scheduled_round(self) -> None:
        follows_first_load = self.rounds.check_first_load(self.rollout.state.reports)
        if self.rounds.get_running_round() is not None or self._pending_command_count:
            return
        if self._context.read_time() >= self.rounds.get_next_round_time():
            await self.start_round()
        elif follows_first_load:
            await self._run_command(lambda: self.rounds.start_round(None, is_preemptible=True), None)

    async def _save_clock(self) -> None:
        await self.history.commit(clock=self._context.read_clocks())

    def _list_committed_digests(self) -> set[str]:
        return {manifest.model.sha256 for manifest in self.history.manifests.values()}

    async def _repair_archive(self) -> None:
        digests = self._list_committed_digests()
        await self._context.models.repair_files(self._witnesses.weights.fetch_weights, (), digests)

    async def _remove_unused_weights(self) -> None:
        """Remove the candidates of failed rounds. Younger files may be about to get a manifest."""
        min_age_s = self._context.consortium.settings.round_timeout_s + CLEANUP_INTERVAL_S
        self._context.models.remove_except(self._list_committed_digests(), min_age_s)

    async def _run_command(self, command: Callable[[], Awaitable[int]], request_key: str | None) -> int:
        """Run commands one at a time, each to its end even if its client disconnects."""

        async def run_in_order() -> int | TenbridgeError:
            try:
                async with self._command_lock:
                    if request_key is not None and request_key in self.history.request_results:
                        return self.history.request_results[request_key]
                    return await command()
            except TenbridgeError as error:
                return error
            finally:
                self._pending_command_count -= 1

        if self._pending_command_count >= MAX_PENDING_COMMANDS:
            raise OverloadedError(f"{MAX_PENDING_COMMANDS} commands are already waiting")
        self.history.lease.require_leadership()
        self._pending_command_count += 1
        task = self._tasks.spawn(run_in_order(), "command")
        await asyncio.wait([task])
        if task.cancelled():
            raise _create_unknown_outcome(self.history.lease.revoke("the term ended").detail)
        result: int | TenbridgeError = task.result()
        if isinstance(result, LeadershipLostError):
            raise _create_unknown_outcome(result.detail) from result
        if isinstance(result, TenbridgeError):
            raise result
        return result
