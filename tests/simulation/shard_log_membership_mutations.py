"""Each function disables one rule of configuration changes through pytest's `monkeypatch`.

python -m tests.simulation.shard_log_membership_mutations --seeds 400 --processes 4
"""

from collections import Counter

import pytest

from tenbridge.protocol.configuration import Configuration, encode_configuration
from tenbridge.replication import core, membership, recovery
from tenbridge.replication.core import ReplicaCore
from tenbridge.replication.leader import Leadership
from tenbridge.replication.leases import ReadLease
from tenbridge.replication.log import ReplicaLog
from tenbridge.replication.membership import Reconfiguration
from tenbridge.replication.recovery import NEVER, RecoveryExchange
from tests.simulation import shard_log_membership
from tests.simulation.seeds import run_seeds
from tests.simulation.shard_log_checkers import GuaranteeViolationError


def accept_any_reply(monkeypatch):
    list_required_peers = RecoveryExchange._list_required_peers

    def list_fewer_peers(self, reports):
        is_sufficient = len(reports) > 1 and self._has_silent_peer and reports[self._name].last_term
        return () if is_sufficient else list_required_peers(self, reports)

    monkeypatch.setattr(RecoveryExchange, "_list_required_peers", list_fewer_peers)


def promote_without_staging(monkeypatch):
    assign_role = Configuration.assign_role

    def skip_staging(self, name, role):
        return assign_role(self, name, "voters" if name in self.learners and role == "staging" else role)

    monkeypatch.setattr(Configuration, "assign_role", skip_staging)


def demote_without_staging(monkeypatch):
    assign_role = Configuration.assign_role

    def skip_staging(self, name, role):
        return assign_role(self, name, "learners" if name in self.voters else role)

    monkeypatch.setattr(Configuration, "assign_role", skip_staging)


def trust_own_configuration(monkeypatch):
    monkeypatch.setattr(
        RecoveryExchange, "_select_configuration", lambda self, reports: reports[self._name].configuration
    )


def allow_one_voter(monkeypatch):
    monkeypatch.setattr(membership, "MIN_VOTER_COUNT", 1)


def change_without_barrier(monkeypatch):
    continue_reconfiguration = ReplicaCore._continue_reconfiguration

    def skip_barrier(self, now):
        if self.leadership is None:
            continue_reconfiguration(self, now)
        elif (configuration := self._reconfiguration.plan_change(now)) is not None:
            self.leadership.append_entry(encode_configuration(configuration), now)
        elif self._reconfiguration.must_resign(now):
            continue_reconfiguration(self, now)

    monkeypatch.setattr(ReplicaCore, "_continue_reconfiguration", skip_barrier)


def keep_probes_across_changes(monkeypatch):
    set_configuration = ReadLease.set_configuration

    def set_without_revocation(self, configuration):
        self.revoke = lambda: None
        set_configuration(self, configuration)
        del self.revoke

    monkeypatch.setattr(ReadLease, "set_configuration", set_without_revocation)


def omit_staging_from_barriers(monkeypatch):
    group_followers = Leadership._group_followers

    def group_voters_only(self):
        group_followers(self)
        self.participants = self.voters

    monkeypatch.setattr(Leadership, "_group_followers", group_voters_only)


def grant_leases_to_learners(monkeypatch):
    monkeypatch.setattr(ReadLease, "is_held", lambda self, now: now < max(self.expiry, _get_granted(self)))


def _get_granted(lease):
    return -NEVER if lease._is_voter else lease.granted_expiry


def trust_empty_participants(monkeypatch):
    monkeypatch.setattr(RecoveryExchange, "_may_miss_configuration", lambda self, reports: False)


def count_empty_learners_as_lost(monkeypatch):
    def has_lost_quorum(self, lost_names):
        return (
            len(set(lost_names).intersection(self.configuration.replicas))
            >= self.configuration.min_quorum_size
        )

    monkeypatch.setattr(RecoveryExchange, "_has_lost_quorum", has_lost_quorum)
    count_losses_of_one_round(monkeypatch)


def count_losses_of_one_round(monkeypatch):
    monkeypatch.setattr(RecoveryExchange, "_must_confirm_losses", lambda self, reports: False)


def await_outdated_learners(monkeypatch):
    detect_outdated_replicas = RecoveryExchange._detect_outdated_replicas

    def detect_any(self, reports):
        generation = recovery._get_entry_generation(reports)
        return detect_outdated_replicas(self, reports) or any(
            each.last_term and recovery._has_missed(each, generation) for each in reports.values()
        )

    monkeypatch.setattr(RecoveryExchange, "_detect_outdated_replicas", detect_any)
    monkeypatch.setattr(RecoveryExchange, "_list_required_peers", lambda self, _: self.list_site_peers())


def ignore_snapshot_configuration(monkeypatch):
    complete_snapshot = ReplicaCore.complete_snapshot
    monkeypatch.setattr(
        ReplicaCore,
        "complete_snapshot",
        lambda self, position, _: complete_snapshot(self, position, self.log.configuration),
    )


def keep_truncated_configuration(monkeypatch):
    discard_after = ReplicaLog._discard_after

    def discard_entries_only(self, index):
        configuration = self.configuration
        discard_after(self, index)
        self._configurations.append((index, configuration))
        self._select_last_configuration()

    monkeypatch.setattr(ReplicaLog, "_discard_after", discard_entries_only)


def ignore_logged_configurations(monkeypatch):
    initialize = ReplicaLog.__init__

    def initialize_without_configurations(self, stored, *arguments):
        stored.configurations.clear()
        initialize(self, stored, *arguments)

    monkeypatch.setattr(ReplicaLog, "__init__", initialize_without_configurations)


def commit_below_configuration(monkeypatch):
    monkeypatch.setattr(Leadership, "_covers_configuration", lambda self, index: True)


def demote_last_holder(monkeypatch):
    monkeypatch.setattr(
        Reconfiguration, "_can_continue_with", lambda self, reduced, now: len(reduced.voters) > 1
    )


def borrow_from_learners(monkeypatch):
    monkeypatch.setattr(
        RecoveryExchange,
        "_list_voter_positions",
        lambda self: [reply.durable_position for reply in self._replies.values()],
    )


def promote_without_exchange(monkeypatch):
    monkeypatch.setattr(Reconfiguration, "_has_exchanged_settings", lambda self, name: True)


def enter_generation_without_exchange(monkeypatch):
    monkeypatch.setattr(ReplicaCore, "_must_recover_for", lambda self, term: False)


def keep_voters_in_new_generation(monkeypatch):
    monkeypatch.setattr(core, "starts_generation", lambda term, position: False)


def keep_stop_notices(monkeypatch):
    monkeypatch.setattr(ReplicaCore, "_discard_stop_notices", lambda self: None)


MUTATIONS = (
    accept_any_reply,
    promote_without_staging,
    demote_without_staging,
    trust_own_configuration,
    change_without_barrier,
    keep_probes_across_changes,
    omit_staging_from_barriers,
    grant_leases_to_learners,
    trust_empty_participants,
    count_empty_learners_as_lost,
    count_losses_of_one_round,
    await_outdated_learners,
    ignore_snapshot_configuration,
    keep_truncated_configuration,
    ignore_logged_configurations,
    commit_below_configuration,
    demote_last_holder,
    borrow_from_learners,
    promote_without_exchange,
    enter_generation_without_exchange,
    keep_voters_in_new_generation,
    keep_stop_notices,
)


def count_violations(seed):
    """Count, for each mutation, the guarantee that it violates under the random faults of `seed`."""
    counts = Counter()
    for mutate in MUTATIONS:
        with pytest.MonkeyPatch.context() as monkeypatch:
            mutate(monkeypatch)
            try:
                shard_log_membership.run_seed(seed)
            except GuaranteeViolationError as violation:
                counts[f"{mutate.__name__}: {violation.guarantee}"] += 1
            except (RuntimeError, LookupError):
                counts[f"{mutate.__name__}: the replica's own check"] += 1
    return counts


if __name__ == "__main__":
    run_seeds(count_violations, __doc__)
