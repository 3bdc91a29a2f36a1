"""Runs writes, backups and concurrent restores on the shard log, while disks are emptied, cut or replaced
by old ones, nodes crash, restoring clients stop, and requests arrive again much later.

The log is the production `ReplicaCore`. `RecoveryState` and `restore_plan.py` make every decision.

python -m tests.simulation.restore_simulation --seeds 5000 --processes 4
"""

import itertools

from tenbridge.errors import ConflictError
from tenbridge.gateway.writes import restore_plan
from tenbridge.protocol.generations import get_generation
from tenbridge.protocol.restore import FINAL_STATUSES, BackupReference, RestoreRequest
from tests.simulation.restore_shard import Backup, Change, DiscardRows, Import, Shard, Write
from tests.simulation.seeds import run_seeds
from tests.simulation.shard_log_generations import (
    PROGRESS_TIMEOUT_S,
    LossWorkload,
    create_cluster,
    has_converged,
)
from tests.simulation.shard_log_node import get_last_position

FAULT_PERIOD_S = 60.0
MEMBER_COUNTS = (3, 3, 1)
DOCUMENT_COUNT = 5
POLL_INTERVAL_S = 0.02
POLLS_PER_ATTEMPT = 25


class RestoreWorkload(LossWorkload):
    """Each client is a generator that yields the time until its next step."""

    def __init__(self, cluster):
        super().__init__(cluster)
        self.backups = []
        self._numbers = itertools.count()
        self._commands = {}
        # By log position, which identifies a whole log: the state, and the result of each applied command.
        self._states = {(0, 0): (Shard(), {})}
        self._first_generation = None
        # A site that was rebuilt in a new consortium knows of no loss.
        self._detects_total_loss = self.random.random() < 0.7
        self._interruption_rate = self.random.choice((0.0, 0.05, 0.2))
        check_agreement = cluster.history.check_agreement

        def check_entry(*arguments):
            check_agreement(*arguments)
            self._get_state(cluster.history.active_node.applied_entries)

        cluster.history.check_agreement = check_entry
        self._repeat(self.submit_client_write, 0.2)
        self._repeat(self.create_backup, 2.0)
        self._repeat(self.start_restore, self.random.choice((0.5, 2.0)))
        self._repeat(lambda: self.run_client(self.accept_loss()), 6.0)

    def _get_state(self, entries):
        if (position := get_last_position(entries)) not in self._states:
            shard, results = self._get_state(entries[:-1])
            term, payload = entries[-1].term, entries[-1].payload
            self._first_generation = self._first_generation or get_generation(term)
            is_total_loss = self._detects_total_loss and get_generation(term) > self._first_generation
            shard, result = shard.apply_entry(term, self._commands.get(payload), is_total_loss)
            self._states[position] = (
                shard,
                results | {payload: result} if payload in self._commands else results,
            )
        return self._states[position]

    def _find_leader(self):
        """Return a leader that has applied the first entry of its generation, with its state and results."""
        for node in self.cluster.list_leaders():
            shard, results = self._get_state(node.applied_entries)
            if shard.generation == node.core.generation:
                return node, shard, results
        return None, None, {}

    def _propose(self, payload):
        node, shard, _ = self._find_leader()
        if node is not None and not (
            isinstance(self._commands[payload], Write)
            and shard.recovery.refuses_writes(shard.loss_generation)
        ):
            node.deliver_event(node.propose, payload, False)

    def _register_command(self, command):
        payload = b"c%d" % next(self._numbers)
        self._commands[payload] = command
        return payload

    def _read_shard(self):
        while (shard := self._find_leader()[1]) is None:
            yield POLL_INTERVAL_S
        return shard

    def _commit_command(self, command):
        """Retry through elections and losses. Return the leader's state and the command's result."""
        payload = self._register_command(command)
        if not self.is_healed:
            if self.random.random() < 0.3:
                self.cluster.schedule(self._draw_duration(), self._propose_unless_healed, payload)
            if self.random.random() < self._interruption_rate:
                self.cluster.counters["interruptions"] += 1
                self.random.choice((self.damage_disks, self.crash_node))(self._draw_node())
            yield self.random.random() * self.random.choice((0.0, 0.1, 1.0))
        while True:
            self._propose(payload)
            for _ in range(POLLS_PER_ATTEMPT):
                yield POLL_INTERVAL_S
                _, shard, results = self._find_leader()
                if payload in results:
                    return shard, results[payload]

    def _propose_unless_healed(self, payload):
        if not self.is_healed:
            self._propose(payload)

    def run_client(self, steps, is_reliable=False):
        if is_reliable or not (self.is_healed or self.random.random() < 0.005):
            try:
                self.cluster.schedule(next(steps), self.run_client, steps, is_reliable)
            except StopIteration:
                pass
            except ConflictError:
                self.cluster.counters["refusals"] += 1

    def submit_client_write(self):
        text = next(self._numbers) if self.random.random() < 0.8 else None
        self._propose(self._register_command(Write(self.random.randrange(DOCUMENT_COUNT), text)))

    def create_backup(self):
        _, shard, _ = self._find_leader()
        if shard is not None and not shard.recovery.refuses_writes(shard.loss_generation):
            # The backup of an earlier release names no position.
            last_entry = shard.find_last_entry(shard.term) if self.random.random() < 0.8 else None
            reference = BackupReference(f"backup-{next(self._numbers)}", last_entry)
            self.backups.append(Backup(reference, shard.documents, shard.lineage))

    def start_restore(self):
        if self.backups:
            backup = self.random.choice(self.backups[-self.random.choice((1, 1, 4)) :])
            option = self.random.choice(
                ("", "discard_shards", "discard_shards", "discard_shards", "keep_shards")
            )
            self.run_client(self.restore_backup(backup, {option: [0]} if option else {}))

    def accept_loss(self):
        shard = yield from self._read_shard()
        report = shard.create_report(BackupReference())
        if report.refuses_writes:
            action = "keep" if report.unfinished_backup_id else "accept"
            yield from self._commit_command(Change(action, None, report.revision, shard))

    def _apply_plan(self, plan_actions, request, backup):
        shard = yield from self._read_shard()
        report = shard.create_report(backup.reference)
        for action in plan_actions(request, [report], has_positions=True).values():
            shard, _ = yield from self._commit_command(Change(action, backup, report.revision, shard))
            while action in ("begin", "discard") and shard.recovery.phase == "discarding":
                shard, _ = yield from self._commit_command(DiscardRows(2))
            self.cluster.counters[f"{action}_{report.status}"] += 1
            report = shard.create_report(backup.reference)
            restore_plan.check_action_result(0, action, report)
        return shard, report

    def restore_backup(self, backup, options):
        request = RestoreRequest(backup.reference.backup_id, "site", **options)
        _, report = yield from self._apply_plan(restore_plan.plan_start, request, backup)
        for document_id in self.random.sample(list(backup.documents), len(backup.documents)):
            shard = yield from self._read_shard()
            if shard.create_report(backup.reference).status not in FINAL_STATUSES:
                _, is_imported = yield from self._commit_command(Import(backup, document_id))
                if not is_imported:
                    raise ConflictError("the shard is not importing the backup")
        request = RestoreRequest(backup.reference.backup_id, "site", revisions=[report.revision])
        shard, report = yield from self._apply_plan(restore_plan.plan_finish, request, backup)
        if report.status != "kept":
            shard.check_backup_contained(backup)
        self.cluster.counters[f"ended_{report.status}"] += 1

    def recover_shard(self):
        """The administrator follows the manual, and the shard then accepts a write."""
        if self.backups:
            yield from self.restore_backup(self.backups[-1], {"discard_shards": [0]})
        else:
            yield from self.accept_loss()
        _, is_written = yield from self._commit_command(Write(0, 0))
        self.cluster.counters["final_writes"] += bool(is_written)


def run_seed(seed):
    """Return the run's event counts, or raise with the seed in a note."""
    try:
        cluster = create_cluster(seed, MEMBER_COUNTS[seed % len(MEMBER_COUNTS)])
        workload = RestoreWorkload(cluster)
        cluster.run_for(FAULT_PERIOD_S)
        workload.clear_faults()
        cluster.run_for(PROGRESS_TIMEOUT_S / 3)
        cluster.run_until(lambda: has_converged(cluster), PROGRESS_TIMEOUT_S, step_s=0.1)
        workload.run_client(workload.recover_shard(), is_reliable=True)
        cluster.run_until(lambda: cluster.counters["final_writes"], PROGRESS_TIMEOUT_S, step_s=0.1)
    except Exception as error:
        error.add_note(f"failing seed: {seed}")
        raise
    return cluster.counters


if __name__ == "__main__":
    run_seeds(run_seed, __doc__)
