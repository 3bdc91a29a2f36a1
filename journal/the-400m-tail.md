# The tail at 400M documents

This continues [the-400m-proof.md](the-400m-proof.md), whose peak run missed 0.51% of its searches at a p50 / p99 of 94 / 461 ms, with half of the CPU idle.

## The questions for separate machines

**The rehearsal.** Do the scripts work on the present code, including a spare, a resize and the disturbances, and what does an exchange cost where packets cross a tunnel?
One machine has neither the tunnels nor hosts that withhold CPU time. Three sites with three machines each, four machines that join and two drivers are the smallest cluster with every step of the series.

**The series.** With bounded hedges, cheaper exchanges and the backfill off the event loops, does the `consortium` profile serve 3,000 queries/s through a migration with at most 0.1% misses and a p50 / p99 of 80 / 200 ms?
Does it hold after four nodes die, and is p99 within 100 ms at 300 queries/s? What breaks under a bank's heavy work at that peak?
One machine holds less than a tenth of the documents, and the tail is the product of 58 replica sets, 86 gateway processes and their hosts. The layout keeps the last series' 856 vCPUs.
