"""Drives the rollout state machine. Each site has its own tasks, so a dead site delays no other."""

import asyncio
import contextlib
import logging
from functools import lru_cache, partial

from msgspec.structs import replace

from tenbridge.coordinator.context import CoordinatorContext
from tenbridge.coordinator.history import History
from tenbridge.coordinator.witnesses import Witnesses
from tenbridge.errors import TenbridgeError
from tenbridge.protocol.method import Empty
from tenbridge.protocol.status import GET_SITE_PROGRESS, ProgressRequest
from tenbridge.protocol.versions import (
    ADOPT_RECORD,
    FENCE_VERSIONS,
    READ_WITNESS,
    RolloutRecord,
    WitnessReport,
)
from tenbridge.rollout.progress import FAST_POLL_INTERVAL_S, SLOW_POLL_INTERVAL_S, select_poll_interval
from tenbridge.rollout.signing import sign_message
from tenbridge.rollout.state import RolloutState, SiteReport, is_active_version_lost
from tenbridge.service import TaskSet
from tenbridge.storage.models import SERVED_VERIFICATION_INTERVAL_S

logger = logging.getLogger(__name__)

POLL_TIMEOUT_S = 3.0
# A site may wait for a read lease to expire before it has retired a version.
ADOPTION_TIMEOUT_S = 30.0
CONFIRMATION_TIMEOUT_S = 2.0
CONFIRMATION_RETRY_S = 0.05


class RolloutDriver:
    def __init__(
        self, context: CoordinatorContext, history: History, witnesses: Witnesses, state: RolloutState
    ) -> None:
        self.state = state
        self._context = context
        self._history = history
        self._witnesses = witnesses
        self._sign_record = lru_cache(maxsize=1)(partial(sign_message, context.signing_key))
        self._step_lock = asyncio.Lock()
        self._step_event = asyncio.Event()
        self._poll_events = {site: asyncio.Event() for site in context.sites}
        self._offer_events = {site: asyncio.Event() for site in context.sites}
        self._repair_events = {site: asyncio.Event() for site in context.sites}

    def start(self, tasks: TaskSet) -> None:
        tasks.run_periodically(
            self.advance_rollout, SLOW_POLL_INTERVAL_S, "advance the rollout", self._step_event
        )
        tasks.run_periodically(self._fetch_served_weights, SLOW_POLL_INTERVAL_S, "fetch weights")
        for site in self._context.sites:
            tasks.run_periodically(partial(self._poll_and_wait, site), 0, f"poll {site}")
            offer_record = partial(self._offer_record, site)
            tasks.run_periodically(
                offer_record, SLOW_POLL_INTERVAL_S, f"update {site}", self._offer_events[site]
            )
            repair_witness = partial(self._repair_witness, site)
            tasks.run_periodically(
                repair_witness, SLOW_POLL_INTERVAL_S, f"repair {site}", self._repair_events[site]
            )

    async def advance_rollout(self) -> None:
        """Commit and announce every record that the reports and manifests allow."""
        async with self._step_lock:
            while not self.state.is_deposed:
                self.state.observe_inherited_fences(self._witnesses.inherited_fences)
                checkpoint = self.state.plan_checkpoint(self._context.read_time())
                if checkpoint is None:
                    return
                if is_active_version_lost(checkpoint.record, self._history.manifests):
                    version = checkpoint.record.active.version
                    raise self._history.lease.revoke(f"a takeover must recover version={version}")
                await self._history.commit(checkpoint=checkpoint)
                self.state.apply_checkpoint(checkpoint)
                self._witnesses.voters.observe_record(checkpoint.record)
                self._witnesses.observe_number("version", checkpoint.record.models[-1].version)
                _log_record(checkpoint.record)
                self._request_offers()
            raise self._history.lease.revoke("a site holds the record of a later leader")

    def request_step(self) -> None:
        self._step_event.set()

    async def confirm_active_version(self) -> int | None:
        """Return a version that is released while no newer one was when the request arrived, or None (P5).

        The caller must have confirmed its leadership since that arrival.
        """
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CONFIRMATION_TIMEOUT_S):
                while True:
                    record = self.state.record
                    if record.retirement_complete and await self._is_newest(record):
                        return record.active.version
                    await asyncio.sleep(CONFIRMATION_RETRY_S)
        return None

    async def _is_newest(self, record: RolloutRecord) -> bool:
        is_newest = not self.state.may_miss_activation or await self._confirm_at_sites(record)
        return is_newest and self.state.record.active == record.active

    async def _confirm_at_sites(self, record: RolloutRecord) -> bool:
        """Read the witnesses, which are linearizable. A progress report may come from a stale node."""
        versions: dict[str, int] = {}

        async def read_version(site: str) -> None:
            with contextlib.suppress(TenbridgeError):
                client = self._context.network.get_site(site)
                report = await client.call_leader(0, READ_WITNESS, Empty(), CONFIRMATION_TIMEOUT_S)
                if self._witnesses.voters.can_vote(site, report.status):
                    site_record = self._open_record(report)
                    versions[site] = site_record.active.version if site_record else 0

        polls = [asyncio.create_task(read_version(site)) for site in self._context.sites]
        try:
            for poll in asyncio.as_completed(polls):
                await poll
                if self.state.confirms_active_version(versions, record):
                    return True
            return False
        finally:
            for poll in polls:
                poll.cancel()

    async def _poll_and_wait(self, site: str) -> None:
        self._poll_events[site].clear()
        report = await self._poll_site(site)
        now = self._context.read_time()
        interval_s = select_poll_interval(self.state, site, now) if report else FAST_POLL_INTERVAL_S
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(interval_s):
                await self._poll_events[site].wait()

    async def _poll_site(self, site: str) -> SiteReport | None:
        request_time = self._context.read_time()
        stored_versions = set(self._witnesses.stored_versions.get(site, ()))
        try:
            client = self._context.network.get_site(site)
            request = ProgressRequest(self.state.may_omit_late_sites(request_time))
            progress = await client.call_any(GET_SITE_PROGRESS, request, POLL_TIMEOUT_S)
            record = self._context.verifier.open_record(progress.record) if progress.record else None
        except TenbridgeError as error:
            if site in self.state.reports and self.state.reports[site].is_reachable:
                logger.warning("site=%s stopped reporting: %s", site, error)
            self.state.observe_failure(site)
            return None
        if progress.lacks_majority:
            # The node may only be cut off from a shard's leader.
            client.rotate_nodes()
        if progress.stored_version_count < len(stored_versions):
            self._witnesses.stored_versions.pop(site, None)
        report = SiteReport(
            time=request_time,
            record=record,
            builds=progress.builds,
            rounded_document_count=progress.rounded_document_count,
            serves_members=progress.serves_members,
            closure_revision=progress.closure_revision,
            blocks_members=progress.blocks_members,
            blocked_members=progress.blocked_members,
            is_recovering=progress.is_witness_recovering,
            holds_all_versions=stored_versions >= self._history.manifests.keys(),
        )
        if record is not None:
            self._witnesses.observe_number("version", record.models[-1].version)
        self.state.observe_report(site, report)
        self._step_event.set()
        if report.is_recovering:
            self._repair_events[site].set()
        return report

    def _open_record(self, report: WitnessReport) -> RolloutRecord | None:
        return self._context.verifier.open_record(report.record) if report.record else None

    def _request_offers(self) -> None:
        for event in self._offer_events.values():
            event.set()

    async def _offer_record(self, site: str) -> None:
        state, client = self.state, self._context.network.get_site(site)
        record, report = state.record, state.reports.get(site)
        if state.may_announce_record:
            if report is None or record.supersedes(report.record):
                await client.call_replicas(0, ADOPT_RECORD, self._sign_record(record), ADOPTION_TIMEOUT_S)
                self._poll_events[site].set()
        elif not state.is_fenced(site):
            await client.call_replicas(0, FENCE_VERSIONS, record.active.version, ADOPTION_TIMEOUT_S)
            await self._witnesses.confirm_epoch_at_site(site)
            is_announced = state.may_announce_record
            state.observe_fence(site, record.active.version)
            self._offer_events[site].set()
            if state.may_announce_record and not is_announced:
                self._request_offers()

    async def _repair_witness(self, site: str) -> None:
        """Send `site` the numbers and committed versions that it lacks, newest first."""
        witnesses, progress, report = self._witnesses, self.state.reports.get(site), None
        if site not in witnesses.stored_versions or (progress is not None and progress.is_recovering):
            report = await witnesses.read_site(site)
            try:
                if replace(report.abandoned, epoch=witnesses.epoch) != witnesses.abandoned:
                    await witnesses.store_abandoned_at_site(site)
                await witnesses.restore_numbers(site, report)
            except TenbridgeError:
                witnesses.stored_versions.pop(site, None)
                raise
        for version in sorted(self._find_missing_versions(site), reverse=True):
            has_weights = await witnesses.weights.can_fetch_weights(
                self._history.manifests[version].model.sha256
            )
            await witnesses.store_at_site(site, self._history.signed_manifests[version], has_weights)
        if report is not None and report.status.is_recovering:
            await self._finish_repair(site, report)

    def _find_missing_versions(self, site: str) -> set[int]:
        return self._history.manifests.keys() - self._witnesses.stored_versions.get(site, set())

    async def _finish_repair(self, site: str, report: WitnessReport) -> None:
        """Let `site` vote again, if this leader knows all that the site can have promised before its loss.

        That takes the newest leader and the newest activation, both confirmed after `report` was read.
        """
        witnesses, record, lease = self._witnesses, self.state.record, self._history.lease
        needs_voters = self._context.has_standby or self.state.may_miss_activation
        if needs_voters and witnesses.voters.is_quorum_lost():
            raise lease.revoke(f"sites={witnesses.voters.list_lost_sites()} need a full recovery")
        if record.supersedes(self._open_record(report)):
            return
        await witnesses.confirm_epoch()
        await lease.confirm_leadership()
        if await self._is_newest(record) and not self._find_missing_versions(site):
            await witnesses.finish_repair(site, report.status.generation, self.state.highest_fenced_version)
            logger.info("site=%s is repaired, and votes again", site)
            self._poll_events[site].set()

    async def _fetch_served_weights(self) -> None:
        """Late sites download the record's models from the coordinators."""
        for model in self.state.record.models:
            await self._witnesses.weights.fetch_weights(model.sha256, SERVED_VERIFICATION_INTERVAL_S)


def _log_record(record: RolloutRecord) -> None:
    logger.info(
        "rollout record: active=%d building=%s retirement_complete=%s members=%d required=%d",
        record.active.version,
        record.building and record.building.version,
        record.retirement_complete,
        len(record.members),
        record.required,
    )
