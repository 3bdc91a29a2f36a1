# `search --csv`, `search-batch` and `status` reported success for incomplete answers

**Found by** testers. `search --csv` did not name the other bank that held an account. `search-batch` exited with 0 after `NOT SEARCHED`, and `status` while every node was dead.

**Cause.** Each command had its own idea of a failure: missing sites without withheld ones, or only a silent gateway.

**Fix.** `search --all`, `search --csv` and `search-batch` share one list of gaps: missing sites, withheld sites, and notices with which a match may have been excluded. Any gap is named, and gives exit code 1.
`--csv` prints every holder of an identifier to standard error. `status` exits with 1 if a site reports any problem, or the coordinator cannot reach one.

**Not changed.** A cut at `-k` is what the user asked for, so it is reported without an error. A plain `search` keeps exit code 0 above the minimum coverage, because a person reads its `NOT SEARCHED` lines.

**Tests.** `test_incomplete_csv_and_batch_say_so` and `test_status_fails_while_the_nodes_are_dead` in `tests/cli/test_commands.py`.

**Cost.** A script that reads `status --json` of a site with a problem must accept exit code 1, as `benchmarks/load_rate.py` now does. An older reproduction script fails for that reason.
