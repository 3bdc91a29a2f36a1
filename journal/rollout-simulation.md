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
