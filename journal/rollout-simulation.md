# Two simulations of the rollout

## Problem

100,000 seeds need a run of a few milliseconds, but the riskiest code is the asynchronous takeover, which a
fast model has to imitate instead of run.

## Options

Both were built, with the same simulated sites and checkers. The machine was shared.

| Simulation | Production code | CPU per seed | Run |
|---|---|---|---|
| `rollout_simulation` | State machine, quorums, recovery rules, witness state | 3.9 ms | 100,000 seeds passed |
| `rollout_coordinator_simulation` | Also election, takeover, rounds and polling, on an event loop with virtual time | 94 ms | 3,000 seeds passed |

The slow one found the only product bug: a paused leader revived by a restored registry
(`coordinator-fencing.md`). The fast one had passed 3,000 seeds at that point, but it checks a leader's list
of versions only at takeover, not at each request. It alone covers membership changes.

The fast one's only failure, at seed 56,004, was in the model: a simulated site kept waiting for builds that
had been cancelled, and missed the deadline for progress.

## Can the checkers fail?

The tests disable one rule each and expect a failing seed: the retirement wait, the retirement margin, the
confirmation at the sites after a takeover, the repair of the registry, and the reservation of numbers.

The P5 checker assumes that every record ever sent is still in use at some gateway. It therefore does not
depend on a simulated query arriving at the right moment.

## Commands, and times of release 0.1.0

| Command | Checks |
|---|---|
| `python -m tests.simulation.rollout_simulation --seeds 100000 --processes 4` | The rollout, recovery and witness logic: P5 (also for site filters and across an upgrade), P6, P10 and progress after healing |
| `python -m tests.simulation.rollout_coordinator_simulation --seeds 3000 --processes 4` | The same promises on the whole coordinator, in virtual time |
| `python -m tests.simulation.rollout_loss_simulation --seeds 3000 --processes 4` | The whole coordinator again, with sites on old and empty disks, lost weights and surviving gateways' records; also that no failed operation takes effect |
| `pytest tests/simulation/test_rollout_simulation.py tests/simulation/test_rollout_losses.py` | A fixed set of seeds, and that disabled safety rules are caught |
| `pytest tests/registry tests/coordinator` | SQLite and real etcd, scenarios, routes and real processes |

Measured on release 0.1.0 with `tenbridge cluster up --shards 2` (3 sites of 200 documents) on a busy 32-core AMD EPYC:

| Operation | Time |
|---|---|
| Round | 1.4 to 2.9 s |
| From commit to active | 0.5 to 0.9 s |
| Failover after the leader is killed or paused (`--coordinators 3 --registry etcd`) | 3.4 to 3.8 s |
| First answer after the SQLite registry is wiped or rolled back | 0.3 to 0.4 s |
