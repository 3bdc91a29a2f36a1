# Few rounds commit with 16 sites under faults (open)

**Found by** a review of the fault check's runs. With 16 sites on 8 cores, 1 to 5 of about 30 rounds had committed, and the check had passed.

**One further run** of seed 19 on commit 3ecdbdf4, for 300 s on 8 cores of a busy machine, had no violation. Of 17 rounds, 6 committed. The coordinators' logs explain seven of the others:

| Rounds | Cause |
|---:|---|
| 5 | The workload's own rollback or upload cancelled them, as documented |
| 1 | The fault check wiped the registry |
| 1 | Seven sites missed the deadline of the phase `confirm` |

The other four have no such line. Three coordinator crashes and another lost registry fell into the run, which may explain them; they were not traced.

So most of these rounds end by the test's own actions. Why seven sites missed one deadline was not examined, and nothing was changed.
