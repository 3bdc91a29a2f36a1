# `search --csv`, `search-batch` and `status` reported success for incomplete answers

**Found by** testers. `search --csv` did not name the other bank that held an account. `search-batch` exited with 0 after `NOT SEARCHED`, and `status` while every node was dead.

**Cause.** Each command had its own idea of a failure: missing sites without withheld ones, or only a silent gateway.

**Fix.** `search --all`, `search --csv` and `search-batch` share one list of gaps: missing sites, withheld sites, and notices with which a match may have been excluded. Any gap is named, and gives exit code 1.
`--csv` prints every holder of an identifier to standard error. `status` exits with 1 if a site reports any problem, or the coordinator cannot reach one.

**Not changed.** A cut at `-k` is what the user asked for, so it is reported without an error. A plain `search` keeps exit code 0 above the minimum coverage, because a person reads its `NOT SEARCHED` lines.

**Tests.** `test_incomplete_csv_and_batch_say_so` and `test_status_fails_while_the_nodes_are_dead` in `tests/cli/test_commands.py`.

**Cost.** A script that reads `status --json` of a site with a problem must accept exit code 1, as `benchmarks/load_rate.py` now does. An older reproduction script fails for that reason.

**Further cases,** found by a second tester.

| Symptom | Fix |
|---|---|
| No rows and exit code 0 for `kind=NOT closed`, `J?rgen`, `4.41712E+15`, or a person and a company in one `--name` | These are gaps too, by the checks of the retriever and of `screen`. A list counts if one of its parts has no reading of its own. An empty batch is an error. |
| `watch events` was silent while a bank refused the watch | It and `watch list` name a bank whose delay has reached the promised 60 s, and exit with 1. The tester's script stops at that exit code of `watch list`. |
| The console read names with a tab or "and" as one, and called such a watch current | Tabs and adjacent quotes separate entries. A name that resembles a list gives a notice, also on the page of watches. |

Splitting such a name in the matcher was rejected, because `Nordvik Trading, Hamburg Branch` would then match every Hamburg branch. `--exclude 'a,b'` stays one phrase: it can only leave more hits.
The tests are `test_list_for_input_that_was_not_searched_as_meant_fails` and `test_watch_commands_fail_while_a_site_is_not_watched`, and `tests/console/test_watch_conditions.py`.
