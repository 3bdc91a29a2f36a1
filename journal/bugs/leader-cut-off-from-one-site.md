# A leading coordinator that could not reach one bank blocked every cutover

**Found by** the independent check of the promises.

**Symptom.** With three banks and the leader cut off from one, a rollback was not active after 60 s, although both standbys reached all banks.

**Cause.** A leader resigned only without a majority, but a cutover and a round need more sites.

**Fix.** While a site does not report, the leader compares the sites that answer its pings with those of each standby. It resigns, between
rounds, once a standby has reached all of them and more in three consecutive checks.

**Rejected.** Resigning whenever a site is unreachable: a dead bank would cause a takeover every few seconds.

**Cost.** One method between coordinators, and pings while a bank is down. The next leader may be cut off too, and then resigns in turn.

**Test.** `test_leader_that_is_cut_off_from_one_site_resigns` in `tests/process/test_rollout_faults.py`.
