"""The asyncio driver of all replicas on one node: one timer, and one payload per peer and loop turn."""

import asyncio
import contextlib
import logging
import secrets
import zlib
from collections import defaultdict
from collections.abc import Callable, Coroutine, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from tenbridge.clock import read_clock
from tenbridge.errors import ConfigurationError
from tenbridge.limits import MAX_FRAME_BYTES
from tenbridge.replication.appender import LogAppend, LogAppender
from tenbridge.replication.leases import ClockMonitor
from tenbridge.replication.messages import (
    Chunk,
    ChunkRequest,
    Message,
    RecoveryRequest,
    SnapshotOffer,
    TokenRequest,
    answer_without_replica,
    decode_messages,
    encode_messages,
)
from tenbridge.replication.recovery import NEVER
from tenbridge.replication.replica import Replica, ReplicationStatus
from tenbridge.replication.runtime import Result
from tenbridge.replication.settings import LogLimits, Timing
from tenbridge.replication.state_machine import StateMachine
from tenbridge.replication.stop_records import RestartTokens
from tenbridge.replication.threads import ThreadPool

__all__ = ["Replica", "ReplicationHost", "ReplicationStatus", "StateMachine"]

logger = logging.getLogger(__name__)

_APPLY_BUDGET_S = 0.002
# A backlog gets as much time as other work took since its last turn, up to this. With a fixed budget, the
# long turns of a busy loop let it grow until the leases lapse (journal/site-profile.md).
_MAX_APPLY_BUDGET_S = 0.05
# uvloop rounds timers to milliseconds, and an early timer would find nothing due.
_TIMER_SLACK_S = 0.001
# One each for the log, the state machine and two snapshot transfers. Threads start on demand.
_THREADS_PER_GROUP = 4
_SNAPSHOT_MESSAGES = (SnapshotOffer, ChunkRequest, Chunk)


def get_group_directory(directory: Path, group: int) -> Path:
    return directory / f"shard-{group}"


def _encode_payloads(messages: list[Message]) -> list[bytes]:
    """Several groups' largest entries exceed one frame together, and the peer would close the connection."""
    payload = encode_messages(messages)
    return (
        [payload] if len(payload) <= MAX_FRAME_BYTES // 2 else [encode_messages([each]) for each in messages]
    )


def _choose_heartbeat_phase(groups: Mapping[int, tuple[Sequence[str], StateMachine]]) -> float:
    """Peers that share a machine then wake together, which saves a third of the idle CPU time."""
    first_member = min((member for members, _ in groups.values() for member in members), default="")
    return zlib.crc32(first_member.encode()) / 2**32


class ReplicationHost:
    """`groups` maps each local replica's group to its first members and its state machine.

    The first members are the same at every node and at every start, and need not include this node.
    `nodes` is as in `set_nodes`. `send` is one-way and may drop.

    The constructor reads the logs under `directory` and blocks. That directory must be on the same
    file system as the state machines, which link and rename snapshot files.
    """

    def __init__(
        self,
        node_name: str,
        directory: Path,
        groups: Mapping[int, tuple[Sequence[str], StateMachine]],
        send: Callable[[str, bytes], None],
        lease_duration_s: float,
        limits: LogLimits | None = None,
        nodes: Sequence[str] = (),
    ) -> None:
        self._send_payload = send
        # Encloses the calls of `send` that end a turn, so that they can be written without a further one.
        self.send_context: contextlib.AbstractContextManager[None] = contextlib.nullcontext()
        self.is_token_exchange_enabled: Callable[[], bool] = lambda: False
        # Called with a recovering peer, before this node answers it for a group that it does not host.
        self.on_missing_replica: Callable[[str], None] = lambda peer: None
        self._node_name = node_name
        # Those of the groups without a local replica.
        self._witness_tokens: dict[int, RestartTokens] = {}
        self._clock_monitor = ClockMonitor(lease_duration_s)
        self._threads = ThreadPool(_THREADS_PER_GROUP * max(len(groups), 1), "replication")
        self._appenders: dict[int, LogAppender] = {}
        self._loop: asyncio.AbstractEventLoop | None = None
        self._failure: BaseException | None = None
        self._failed = asyncio.Event()
        self._tasks: set[asyncio.Task[None]] = set()
        # An insertion-ordered set, so that groups take turns with the apply budget.
        self._scheduled_groups: dict[int, None] = {}
        self._is_turn_scheduled = False
        self._interruption_time = NEVER
        self._outgoing: defaultdict[str, list[Message]] = defaultdict(list)
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = NEVER
        heartbeat_phase = _choose_heartbeat_phase(groups)
        self.replicas: dict[int, Replica] = {}
        for group, (members, state_machine) in groups.items():
            if len(set(members)) != len(members) or (len(members) < 2 and node_name not in members):
                raise ConfigurationError(
                    f"members={list(members)} of shard {group} must be distinct, and include {node_name!r} "
                    "if the shard has one replica"
                )
            group_directory = get_group_directory(directory, group)
            timing = Timing(lease_duration_s, heartbeat_phase)
            self.replicas[group] = Replica(
                group, node_name, members, state_machine, group_directory, timing, limits or LogLimits(), self
            )
        self.set_nodes(nodes)

    def set_nodes(self, names: Sequence[str]) -> None:
        """`names` includes every node that may hold a replica. A shard's generation starts only with all."""
        for replica in self.replicas.values():
            replica.core.set_site_nodes(names)

    async def run(self) -> None:
        """Replicate until cancelled. Raises the first local failure, after which nothing is acknowledged."""
        self._loop = asyncio.get_running_loop()
        try:
            for group in self.replicas:
                self._appenders[group] = LogAppender(self._loop)
            self._handle_timer()
            await self._failed.wait()
        finally:
            self._stop()
            await asyncio.gather(*self._tasks, return_exceptions=True)
            # The state machines must outlive the threads that use them.
            await asyncio.to_thread(self._threads.join_threads)
            for appender in self._appenders.values():
                await appender.close()
            for replica in self.replicas.values():
                with contextlib.suppress(OSError):  # Closing retries a write that has already failed.
                    replica.storage.close()
        if self._failure is not None:
            raise self._failure

    def receive(self, sender: str, payload: bytes) -> None:
        """Handle a payload that `sender`, a node of this site, has passed to its `send`."""
        if self._loop is None:
            return
        try:
            messages = decode_messages(payload)
        except msgspec.DecodeError as error:
            logger.warning("dropped a malformed replication payload from %s: %s", sender, error)
            return
        now = read_clock()
        try:
            for message in messages:
                replica = self.replicas.get(message.group)
                if replica is None:
                    self._answer_without_replica(sender, message)
                elif isinstance(message, _SNAPSHOT_MESSAGES):
                    replica.transfers.receive(sender, message)
                else:
                    replica.core.receive(sender, message, now)
                    self._scheduled_groups[message.group] = None
        except Exception as error:
            self._report_failure(error)
        self._schedule_turn()

    def _answer_without_replica(self, sender: str, message: Message) -> None:
        if isinstance(message, TokenRequest):
            if (group := message.group) not in self._witness_tokens:
                self._witness_tokens[group] = RestartTokens(group, self._node_name, secrets.randbits(62))
            if (token_reply := self._witness_tokens[group].answer_request(sender, message)) is not None:
                self.send(sender, token_reply)
        elif (reply := answer_without_replica(message)) is not None:
            if isinstance(message, RecoveryRequest):
                self.on_missing_replica(sender)
            self.send(sender, reply)

    def suspend(self) -> None:
        """Neither replicate nor serve from now on. `run` continues, so the process can report the cause."""
        self._stop()

    def announce_stop(self, connected_peers: Sequence[str]) -> list[str]:
        """Suspend, send each group's stop notice, and return the recipients."""
        self._stop()
        notices: defaultdict[str, list[Message]] = defaultdict(list)
        for replica in self.replicas.values():
            for peer, notice in replica.core.create_stop_notice(connected_peers):
                notices[peer].append(notice)
        for peer, messages in notices.items():
            self._send_payload(peer, encode_messages(messages))
        return list(notices)

    def report_disconnect(self, peer: str) -> None:
        """Start elections early in the groups that `peer` leads. A false report deposes no leader."""
        for group, replica in self.replicas.items():
            replica.core.report_disconnect(peer, read_clock())
            self.schedule(group)

    def observe_clock(self, sender: str, clock: float) -> None:
        """Drop all leases if the local clock may have been frozen. Call it before serving each request."""
        if self._clock_monitor.detect_freeze(sender, clock, read_clock()):
            for group, replica in self.replicas.items():
                replica.core.lease.revoke()
                self.schedule(group)

    # The `Runtime` of the replicas

    def schedule(self, group: int) -> None:
        self._scheduled_groups[group] = None
        self._schedule_turn()

    def send(self, peer: str, message: Message) -> None:
        self._outgoing[peer].append(message)
        self._schedule_turn()

    def spawn(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)

    async def run_blocking(self, function: Callable[..., Result], *arguments: object) -> Result:
        return await self._threads.submit_call(function, *arguments)

    def start_blocking(
        self, group: int, on_success: Callable[[], None], function: Callable[..., None], *arguments: object
    ) -> None:
        if self._loop is not None:
            on_completion = partial(self._finish_blocking, group, on_success)
            self._threads.start_call(self._loop, on_completion, function, *arguments)

    def start_append(self, group: int, on_success: Callable[[], None], append: LogAppend) -> None:
        if self._loop is not None:
            self._appenders[group].start_append(append, partial(self._finish_blocking, group, on_success))

    # Event-loop callbacks

    def _finish_blocking(
        self, group: int, on_success: Callable[[], None], result: None, error: BaseException | None
    ) -> None:
        if self._loop is None:
            return
        try:
            if error is not None:
                raise error
            on_success()
        except Exception as failure:
            self._report_failure(failure)
        self._scheduled_groups[group] = None
        if not self._is_turn_scheduled:
            self._run_turn()

    def _schedule_turn(self) -> None:
        if not self._is_turn_scheduled and self._loop is not None:
            self._is_turn_scheduled = True
            self._loop.call_soon(self._run_turn)

    def _handle_timer(self) -> None:
        self._timer_deadline = NEVER
        now = read_clock()
        try:
            for group, replica in self.replicas.items():
                replica.core.tokens.is_enabled = self.is_token_exchange_enabled()
                replica.core.handle_timer(now)
                self._scheduled_groups[group] = None
        except Exception as error:
            self._report_failure(error)
        self._schedule_turn()

    def _run_turn(self) -> None:
        self._is_turn_scheduled = False
        if self._loop is None:
            return
        try:
            self._process_groups(self._loop)
            outgoing, self._outgoing = self._outgoing, defaultdict(list)
            with self.send_context:
                for peer, messages in outgoing.items():
                    for payload in _encode_payloads(messages):
                        self._send_payload(peer, payload)
        except Exception as error:
            self._report_failure(error)

    def _process_groups(self, loop: asyncio.AbstractEventLoop) -> None:
        groups, self._scheduled_groups = self._scheduled_groups, {}
        start_time = read_clock()
        budget_s = min(max(start_time - self._interruption_time, _APPLY_BUDGET_S), _MAX_APPLY_BUDGET_S)
        apply_deadline = start_time + budget_s
        interrupted_group = None
        for group in groups:
            if interrupted_group is not None:
                if self.replicas[group].has_unapplied_entries:
                    self.schedule(group)
            elif not self.replicas[group].apply_entries(apply_deadline):
                interrupted_group = group
        if interrupted_group is not None:
            self.schedule(interrupted_group)
        now = read_clock()
        self._interruption_time = NEVER if interrupted_group is None else now
        timer_deadline = NEVER
        for group in groups:
            replica = self.replicas[group]
            for peer, message in replica.process_output(now):
                self._outgoing[peer].append(message)
            timer_deadline = min(timer_deadline, replica.core.get_deadline())
        if timer_deadline < self._timer_deadline:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_deadline = timer_deadline
            self._timer = loop.call_later(max(timer_deadline - now, 0) + _TIMER_SLACK_S, self._handle_timer)

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        if not task.cancelled() and (error := task.exception()) is not None:
            self._report_failure(error)

    def _report_failure(self, error: BaseException) -> None:
        self._failure = self._failure or error
        self._failed.set()
        self._stop()

    def _stop(self) -> None:
        self._loop = None
        if self._timer is not None:
            self._timer.cancel()
        for task in self._tasks:
            task.cancel()
        for replica in self.replicas.values():
            replica.stop()
