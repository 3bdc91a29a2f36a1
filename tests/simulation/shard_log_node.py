"""A simulated machine that drives the production `ReplicaCore` with a simulated disk and clock."""

from dataclasses import dataclass, field, replace
from random import Random

from tenbridge.errors import NotLeaderError, OverloadedError
from tenbridge.protocol.configuration import create_configuration, find_configuration
from tenbridge.replication.core import ReplicaCore
from tenbridge.replication.leases import ClockMonitor
from tenbridge.replication.log import LOST_POSITION, StoredLog
from tenbridge.replication.messages import Position, TokenRequest, answer_without_replica
from tenbridge.replication.recovery import NEVER
from tenbridge.replication.settings import MAX_CLOCK_DRIFT, LogLimits, Timing
from tenbridge.replication.stop_records import RestartTokens, StopRecord

# Small enough that flow control, overload and read-back from disk all occur.
LIMITS = LogLimits(window_bytes=200, max_unapplied_bytes=1500, max_cached_bytes=400, max_retained_bytes=1500)
# The wall clock at a start is later than every earlier generation.
GENERATIONS_PER_START = 100


def get_last_position(entries):
    return Position(entries[-1].term if entries else 0, len(entries))


def find_last_configuration(entries):
    return next(filter(None, (find_configuration(entry.payload) for entry in reversed(entries))), None)


class SimulatedTiming(Timing):
    def __init__(self, lease_duration_s, heartbeat_phase, demotion_timeout_s):
        self._fixed_demotion_timeout_s = demotion_timeout_s
        super().__init__(lease_duration_s, heartbeat_phase)

    def set_lease_duration(self, lease_duration_s):
        super().set_lease_duration(lease_duration_s)
        self.demotion_timeout_s = self._fixed_demotion_timeout_s or self.demotion_timeout_s


class Clock:
    def __init__(self, random):
        self.offset = random.uniform(0, 1000)
        self.rate = 1 + random.choice((-0.5, 0, 0.5)) * MAX_CLOCK_DRIFT

    def read(self, time):
        return self.offset + time * self.rate


@dataclass(frozen=True)
class Disk:
    """Everything fsynced: the log and the flushed state machine, which is the tuple of applied entries."""

    term: int = 0
    base: Position = field(default=Position(0, 0))
    entries: tuple = ()
    flushed_entries: tuple = ()
    synced_position: Position = field(default=Position(0, 0))
    stop_record: StopRecord | None = None

    def contains(self, index, entry):
        offset = index - self.base.log_index
        return index <= len(self.flushed_entries) or (
            offset > 0 and self.entries[offset - 1 : offset] == (entry,)
        )

    def load_log(self):
        stored = StoredLog(self.term, self.base, synced_position=self.synced_position)
        for entry in self.entries:
            stored.append(entry.term, entry.payload)
        return stored

    def write(self, write, entry_count):
        if write.has_lost_entries and self.synced_position != LOST_POSITION:
            return replace(self, synced_position=LOST_POSITION).write(write, entry_count)
        if not entry_count:
            return replace(self, term=write.term)
        kept_entries = self.entries[: write.previous.log_index - self.base.log_index]
        return replace(self, term=write.term, entries=kept_entries + tuple(write.entries[:entry_count]))

    def compact(self, base):
        return replace(self, base=base, entries=self.entries[base.log_index - self.base.log_index :])


class SimulatedNode:
    def __init__(self, name, cluster):
        self.name = name
        self.cluster = cluster
        self.random = cluster.random
        self.history = cluster.history
        self.clock = Clock(self.random)
        self.disk = Disk()
        # Read at each start.
        self.lease_duration_s = cluster.lease_duration_s
        self.demotion_timeout_s = None
        self.core = None
        self.applied_entries = []
        # Without a replica, a running node has no `core` and only says so to its peers.
        self.has_replica = name in cluster.initial_members
        self.is_running = False
        self._initial_configuration = create_configuration(cluster.initial_members)
        self.write_delay_s = 0.002
        self.apply_delay_s = 0.0
        # True from a disk fault until the replica has durably caught up.
        self.has_lost_data = False
        # Passed to the next process by `execv`.
        self.inherited_record = None
        self._witness_tokens = None
        self._deferred_events = None
        self._write = None

    def read_clock(self):
        return self.clock.read(self.cluster.time)

    def has_lease(self):
        return self.core is not None and self.core.lease.is_held(self.read_clock())

    def get_applied_configuration(self):
        return find_last_configuration(self.applied_entries) or self._initial_configuration

    def deliver_messages(self, sender, messages):
        if self.is_running and not self.has_replica:
            replies = filter(None, map(answer_without_replica, messages))
            self.cluster.send_messages(self.name, [(sender, reply) for reply in replies])
            for request in (each for each in messages if isinstance(each, TokenRequest)):
                self._answer_as_witness(sender, request)
        self.deliver_event(self.receive_messages, sender, messages)

    def _answer_as_witness(self, sender, request):
        if self._witness_tokens is None:
            self._witness_tokens = RestartTokens(request.group, self.name, self.random.getrandbits(62))
        if (reply := self._witness_tokens.answer_request(sender, request)) is not None:
            self.cluster.send_messages(self.name, [(sender, reply)])

    def schedule_event(self, delay_s, handler, *arguments):
        """Call `handler` in this process, unless it has crashed by then."""
        self.cluster.schedule(delay_s, self._run_event, self.core, handler, arguments)

    def deliver_event(self, handler, *arguments):
        self._run_event(self.core, handler, arguments)

    def _run_event(self, core, handler, arguments):
        if core is None or core is not self.core:
            return
        if self._deferred_events is not None:
            self._deferred_events.append((handler, arguments))
            return
        now = self.read_clock()
        handler(now, *arguments)
        self._process_output(now)

    # Faults

    def start(self):
        self.is_running = True
        if self.core is not None or not self.has_replica:
            return
        self.cluster.counters["starts"] += 1
        self.applied_entries = list(self.disk.flushed_entries)
        applied = get_last_position(self.applied_entries)
        stored = self.disk.load_log()
        if stored.is_incomplete(applied):
            self.disk = replace(self.disk, synced_position=LOST_POSITION)
        if not stored.contains(applied):
            self.disk = replace(self.disk, base=applied, entries=())
        timing = SimulatedTiming(self.lease_duration_s, self.random.random(), self.demotion_timeout_s)
        random = Random(self.random.getrandbits(64))
        self.core = ReplicaCore(
            self.cluster.group,
            self.name,
            self.get_applied_configuration(),
            stored,
            applied,
            timing,
            LIMITS,
            random,
            self.read_clock(),
            self.cluster.counters["starts"] * GENERATIONS_PER_START,
        )
        self.core.set_site_nodes(self.cluster.names)
        self.core.tokens.is_enabled = self.cluster.has_stop_records
        if (record := self.inherited_record or self.disk.stop_record) is not None:
            self.core.restore_stop_record(record)
        self.disk, self.inherited_record = replace(self.disk, stop_record=None), None
        self._witness_tokens = None
        self._monitor = ClockMonitor(self.lease_duration_s)
        self._timer_deadline = NEVER
        self._is_applying = self._is_reading = False
        self._proposals = {}
        self._applied_barriers = set()
        self._reads = []
        self._snapshot_times = {}
        self.deliver_event(self._handle_timer, NEVER)

    def crash(self):
        """Lose memory and unsynced writes. A prefix of the write in flight may have reached the disk."""
        if self._write is not None and self.random.random() < 0.5:
            self.disk = self.disk.write(self._write, self.random.randint(0, len(self._write.entries)))
        self.core = self._write = self._deferred_events = self.inherited_record = self._witness_tokens = None
        self.is_running = False

    def replace_disk(self, disk):
        self.crash()
        self.disk = disk
        self.applied_entries = list(disk.flushed_entries)
        self.has_replica |= disk != Disk()
        self.has_lost_data = self.has_replica

    def pause(self, duration_s, freezes_clock=False):
        if self.core is not None and self._deferred_events is None:
            self._deferred_events = []
            self.cluster.schedule(duration_s, self._resume, self._deferred_events, duration_s * freezes_clock)

    def _resume(self, events, frozen_s):
        if events is not self._deferred_events:
            return
        self.clock.offset -= frozen_s * self.clock.rate
        self._deferred_events = None
        self.random.shuffle(events)
        for handler, arguments in events:
            self.deliver_event(handler, *arguments)

    # Events

    def receive_messages(self, now, sender, messages):
        for message in messages:
            self.core.receive(sender, message, now)

    def report_disconnect(self, now, peer):
        self.core.report_disconnect(peer, now)

    def request_leadership(self, now):
        self.core.request_leadership()

    def resign_leadership(self, now):
        self.core.transfer_leadership(self.cluster.names, now)

    def propose(self, now, payload, is_barrier):
        if self.core.leadership is not None:
            try:
                index = self.core.propose(payload, is_barrier)
            except (NotLeaderError, OverloadedError):
                return
            self._proposals[index] = (self.core.leadership, is_barrier)

    def serve_read(self, now, client, client_clock, expected, is_confirmed):
        lease = self.core.lease
        if self._monitor.detect_freeze(client, client_clock, now):
            lease.revoke()
        if is_confirmed:
            self._reads.append((lease.request_probe(), expected))
        elif lease.is_held(now):
            self.cluster.counters["lease_reads"] += 1
            self.history.check_barrier_visibility(self.name, len(self.applied_entries), expected)
            self.history.check_bounded_staleness(self.name, len(self.applied_entries), expected)

    def run_checkpoint(self, now, ignores_followers=False):
        log = self.core.log
        self.disk = replace(self.disk, flushed_entries=tuple(self.applied_entries))
        limit = log.durable_index if ignores_followers else self.core.get_compaction_limit(now)
        index = min(log.applied_index, limit)
        if index > log.base_index and self._write is None:
            log.compact(index)
            self.disk = self.disk.compact(log.get_position(index))

    def install_snapshot(self, now, leader_term, entries):
        position = get_last_position(entries)
        if self._write is None and self.core.can_install_snapshot(leader_term, position):
            self.cluster.counters["snapshots"] += 1
            self.disk = replace(self.disk, base=position, entries=(), flushed_entries=entries)
            self.applied_entries = list(entries)
            self.core.complete_snapshot(position, self.get_applied_configuration())

    def _handle_timer(self, now, deadline):
        if deadline == self._timer_deadline:
            self._timer_deadline = NEVER
            self.core.handle_timer(now)

    def _complete_write(self, now):
        self.disk = self.disk.write(self._write, len(self._write.entries))
        if not self._write.has_lost_entries:
            self.disk = replace(self.disk, synced_position=self.disk.load_log().last_position)
        self._write = None
        self.core.complete_write(now)

    def _load_entries(self, now):
        self._is_reading = False
        if index := self.core.log.missing_index:
            offset = index - self.disk.base.log_index - 1
            self.core.log.add_loaded_entries(index, self.disk.entries[offset : offset + 4])

    def _apply_entries(self, now):
        self._is_applying = False
        core, log = self.core, self.core.log
        while (entry := core.get_committed_entry()) is not None:
            self.applied_entries.append(entry)
            index = core.log.applied_index = len(self.applied_entries)
            self.history.check_agreement(self.name, index, entry)
            leadership, is_barrier = self._proposals.pop(index, (None, False))
            if is_barrier and leadership is core.leadership:
                self._applied_barriers.add(index)
            elif leadership is not None and leadership is core.leadership:
                self.cluster.record_acknowledgement(index, False, log.get_configuration(log.commit_index))
        if log.applied_index == log.last_index:
            self.history.check_configuration(self.name, log.configuration, self.get_applied_configuration())

    # The work of the host after each event

    def _process_output(self, now):
        core, log = self.core, self.core.log
        if log.applied_index < log.commit_index and not self._is_applying:
            if self.apply_delay_s:
                self._is_applying = True
                self.schedule_event(self.apply_delay_s, self._apply_entries)
            else:
                self._apply_entries(now)
        for index in core.take_completed_barriers(now):
            if index in self._applied_barriers:
                self.cluster.record_acknowledgement(index, True, log.get_configuration(log.commit_index))
        if outbox := core.take_messages(now):
            self.cluster.send_messages(self.name, outbox)
        while self._reads and self._reads[0][0] <= core.lease.satisfied_id:
            self.cluster.counters["confirmed_reads"] += 1
            self.history.check_confirmed_read(self.name, len(self.applied_entries), self._reads.pop(0)[1])
        if core.leadership is not None:
            self.history.check_single_leader(core.term, core.leadership)
            self._send_snapshots(now)
        self._start_disk_work(now)
        if (deadline := core.get_deadline()) < self._timer_deadline:
            self._timer_deadline = deadline
            self.schedule_event(max(deadline - now, 0) / self.clock.rate + 1e-6, self._handle_timer, deadline)

    def _start_disk_work(self, now):
        core = self.core
        if self._write is None and core.has_pending_write:
            self._write = core.take_write(now)
            self.schedule_event(self.write_delay_s * (0.2 + self.random.random()), self._complete_write)
        if core.log.missing_index and not self._is_reading:
            self._is_reading = True
            self.schedule_event(0.001, self._load_entries)
        if self.has_lost_data and core.recovery.is_complete and core.recovery.borrowed is None:
            self.has_lost_data = self.disk.term < core.term

    def _send_snapshots(self, now):
        for peer in self.core.leadership.followers:
            if self.core.is_snapshot_needed_by(peer, now) and now > self._snapshot_times.get(peer, -NEVER):
                self._snapshot_times[peer] = now + 0.5
                handler = self.cluster.nodes[peer].install_snapshot
                self.cluster.send_message(
                    self.name, peer, handler, self.core.term, tuple(self.applied_entries)
                )
