# The simulation revealed every cut log

**Found by** a review of the simulated node against release 4c9f90c.

**Cause.** With generations, the simulated disk got a synced position, which it stores together with each fsync. A real replica with peers
does not fsync `log.synced`. The earlier simulation's cut log that looks intact, with a current term, therefore no longer occurred.

**Fix and test.** `test_guarantees_hold_if_no_synced_position_reveals_the_damage` runs 240 seeds in which damage also clears that position.
