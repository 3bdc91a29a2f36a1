"""A fixed set of seeds, and proof that the checkers catch a disabled safety rule."""

from dataclasses import replace

import pytest

from tenbridge.replication.messages import Position
from tests.simulation import shard_log_mutations as mutations
from tests.simulation.shard_log_checkers import GuaranteeViolationError
from tests.simulation.shard_log_node import Disk
from tests.simulation.shard_log_simulation import RandomWorkload, run_seed
from tests.simulation.test_shard_log_scenarios import SEEDS, start_cluster, write_entry


@pytest.mark.parametrize("first_seed", range(0, 240, 60))
def test_guarantees_hold_under_random_faults(first_seed):
    counters = [run_seed(seed) for seed in range(first_seed, first_seed + 60)]
    for event in ("writes", "barriers", "lease_reads", "confirmed_reads", "snapshots", "damage_disk"):
        assert sum(counter[event] for counter in counters) > 20


class UndetectedDamageWorkload(RandomWorkload):
    """`log.synced` gets no fsync, so after a power loss it need not reveal a cut log."""

    def damage_disk(self, node):
        previous_disk = node.disk
        super().damage_disk(node)
        if node.disk is not previous_disk:
            node.disk = replace(node.disk, synced_position=Position(0, 0))


@pytest.mark.parametrize("first_seed", range(0, 240, 60))
def test_guarantees_hold_if_no_synced_position_reveals_the_damage(first_seed):
    counters = [run_seed(seed, UndetectedDamageWorkload) for seed in range(first_seed, first_seed + 60)]
    assert sum(counter["damage_disk"] for counter in counters) > 20


@pytest.mark.parametrize("needs_snapshot", [False, True])
def test_replica_that_crashes_right_after_catching_up_counts_as_intact(needs_snapshot):
    def has_caught_up():
        return node.has_lease() or (node.core.recovery.is_complete and node.core.recovery.borrowed is None)

    for seed in SEEDS:
        cluster, leader, node, _ = start_cluster(seed)
        write_entry(cluster)
        if needs_snapshot:
            leader.deliver_event(leader.run_checkpoint, True)
        node.replace_disk(Disk())
        node.write_delay_s = 0.05
        node.start()
        cluster.run_until(has_caught_up, step_s=0.001)
        node.crash()
        node.start()
        assert not node.core.recovery.has_lost_entries


def test_seed_determines_the_run():
    assert run_seed(5) == run_seed(5) != run_seed(6)


@pytest.mark.parametrize(
    ("disable_rule", "guarantee"),
    [
        (mutations.disable_lease_check, "barrier_visibility"),
        (mutations.disable_lease_check, "bounded_staleness"),
        (mutations.disable_barrier_wait, "barrier_visibility"),
        (mutations.disable_recovery_exchange, "agreement"),
        (mutations.disable_recovery_exchange, "confirmed_read"),
        (mutations.disable_recovery_exchange, "single_leader"),
        (mutations.disable_fsync_wait, "durability"),
        (mutations.disable_frozen_clock_rule, "barrier_visibility"),
        (mutations.disable_follower_reset, "progress"),
    ],
)
def test_random_faults_expose_a_disabled_rule(disable_rule, guarantee, monkeypatch):
    disable_rule(monkeypatch)
    for seed in range(2000):
        try:
            run_seed(seed)
        except GuaranteeViolationError as violation:
            if violation.guarantee == guarantee:
                assert violation.__notes__ == [f"failing seed: {seed}"]
                return
        except (RuntimeError, IndexError):
            continue  # A safety check of the replica itself stopped the run before a checker did.
    pytest.fail(f"no seed violates {guarantee}")
