"""Alternates between following the leader and being it."""

import asyncio
import logging
import time
from collections.abc import Sequence

from tenbridge.coordinator.context import CoordinatorContext
from tenbridge.coordinator.history import History
from tenbridge.coordinator.leader import Leader
from tenbridge.coordinator.takeover import take_over
from tenbridge.coordinator.witnesses import Witnesses
from tenbridge.errors import NotLeaderError, TenbridgeError, UnavailableError
from tenbridge.files import is_disk_stalled
from tenbridge.protocol.backup import VersionHistory
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.versions import READ_COORDINATOR_MODEL, ModelChunk, ReadModelRequest
from tenbridge.registry.base import Registry
from tenbridge.registry.leadership import TAKEOVER_TIMEOUT_S, Election, Lease
from tenbridge.service import TaskSet
from tenbridge.storage.models import CHUNK_TIMEOUT_S

logger = logging.getLogger(__name__)

RETRY_DELAY_S = 0.2
# A leader that reaches no majority of sites for this long lets another coordinator try.
ISOLATION_TIMEOUT_S = 15.0
# How long a request waits for a takeover before it is refused.
LEADER_WAIT_S = 3.0
LEADER_POLL_INTERVAL_S = 0.05


class CoordinatorService:
    """`leader` is set while this process leads and has repaired the registry."""

    def __init__(self, context: CoordinatorContext, registry: Registry) -> None:
        self.context = context
        self.election = Election(registry, context.name)
        self.leader: Leader | None = None
        self._takeover_failure = ""

    def list_members(self) -> Sequence[str]:
        """A coordinator that does not lead knows no record, and takes every configured site for a member."""
        return self.context.sites if self.leader is None else self.leader.rollout.state.record.members

    async def run(self) -> None:
        """Run until cancelled."""
        delay_s = 0.0
        while True:
            lease = await self.election.acquire_lease(delay_s)
            tasks = TaskSet()
            renewal = tasks.spawn(lease.renew_until_lost(), "renew the lease")
            term = tasks.spawn(self._run_term(lease, tasks), "lead")
            try:
                await asyncio.wait([renewal, term], return_when=asyncio.FIRST_COMPLETED)
                has_resigned = term.done() and term.exception() is None
                delay_s = 2 * TAKEOVER_TIMEOUT_S if has_resigned else RETRY_DELAY_S
            finally:
                self.leader = None
                lease.revoke("the term ended")
                await tasks.close()

    async def get_leader(self) -> Leader:
        """Return this process's leader, with the registry confirmed intact since the call began.

        Raises NotLeaderError naming the coordinator to ask instead, or UnavailableError.
        """
        reason = "the registry or a majority of sites has not answered"
        try:
            async with asyncio.timeout(LEADER_WAIT_S):
                while self.election.leader in (None, self.context.name):
                    if (leader := self.leader) is not None:
                        try:
                            await leader.confirm_leadership()
                            return leader
                        except UnavailableError as error:
                            reason = error.detail
                    await asyncio.sleep(LEADER_POLL_INTERVAL_S)
        except TimeoutError:
            reason = self._takeover_failure or reason
            raise UnavailableError(f"no coordinator is ready to lead: {reason}") from None
        raise NotLeaderError(f"the leader is {self.election.leader}", leader=self.election.leader)

    async def read_version_history(self, caller: Identity, request: Empty) -> VersionHistory:
        """Serve a site that is being restored from nothing."""
        return (await self.get_leader()).describe_history()

    async def read_model_chunk(self, caller: Identity, request: ReadModelRequest) -> ModelChunk:
        if self.leader is not None and caller.role == "node" and request.offset == 0:
            await self.leader.fetch_committed_weights(request.sha256)
        leader = self.election.leader
        is_absent = not self.context.models.contains(request.sha256)
        if is_absent and caller.role == "node" and leader is not None and leader != self.context.name:
            # The node may be unable to call the leader, which alone holds a round's candidate.
            peer = self.context.network.get_peer(leader)
            return await peer.call(READ_COORDINATOR_MODEL, request, CHUNK_TIMEOUT_S)
        return await self.context.models.read_chunk(caller, request)

    async def _run_term(self, lease: Lease, tasks: TaskSet) -> None:
        """Lead, and return only to resign."""
        loop = asyncio.get_running_loop()
        history = History(lease, await lease.read_entries(), self.context.verifier)
        witnesses = Witnesses(self.context, lease, tasks)
        contact_time = loop.time()
        term_start_time = time.monotonic()
        self.context.disk_failed.clear()
        while not self.context.has_standby or loop.time() - contact_time < ISOLATION_TIMEOUT_S:
            has_disk_failed = self.context.disk_failed.is_set() or is_disk_stalled(term_start_time)
            if self.context.has_standby and has_disk_failed:
                logger.warning("resigning: a model could not be stored")
                return
            if self.leader is None:
                self.leader = await self._attempt_takeover(history, witnesses, tasks)
                contact_time = loop.time() if self.leader else contact_time
            elif self.leader.has_better_standby:
                logger.warning("resigning: a standby reaches more sites")
                return
            elif self.leader.reaches_witness_quorum():
                contact_time = loop.time()
            await asyncio.sleep(RETRY_DELAY_S)
        logger.warning("resigning: no majority of sites has answered for %.0f s", ISOLATION_TIMEOUT_S)

    async def _attempt_takeover(
        self, history: History, witnesses: Witnesses, tasks: TaskSet
    ) -> Leader | None:
        try:
            state = await take_over(self.context, history, witnesses)
        except TenbridgeError as error:
            if error.detail != self._takeover_failure:
                logger.warning("the takeover failed and will be repeated: %s", error)
            self._takeover_failure = error.detail
            return None
        leader = Leader(self.context, history, witnesses, state, tasks)
        await leader.start()
        self._takeover_failure = ""
        logger.info("leading with epoch=%d", witnesses.epoch)
        return leader
