# Review of the tests that changed for 0.3.0

An independent review of every existing test, checker and benchmark check that was changed between 4a4d75ae and d0020116. No test file was deleted, and no existing test became an expected failure or was skipped.

*As strict* includes stricter. *Break* means that the change follows from a breaking change in the changelog, and that the test checks the new behaviour. Paths are in `tests/`, except the last row's. All four weakened checks were restored.

| Test | Change | Verdict |
|---|---|---|
| `audit/test_slow_disk.py`: the two crash tests | 5 requests instead of 20, and a 200 ms sync instead of a stall | **Weakened.** The sync follows from the break, but the count does not. Restored to 20. |
| `audit/test_slow_disk.py::test_status_names_a_stalled_disk` | The status may take 25 s instead of 15 | **Weakened.** Restored to 15, from a healthy site. |
| `faults/checkers/watches.py`, in the short watch run | One of three sites now erases, and all its old matches are excused for the whole run | **Weakened.** The former run checked those at all sites. Restored: a run erases only on request. |
| `training/test_vocabulary.py::test_model_depends_on_a_name_only_if_three_sites_hold_it` | The baseline has another name instead of none | **Weakened.** It checked only that the spelling is absent. Restored for all but the average length, which now counts rare words, as the manual says. |
| `index/test_kernels.py::test_scan_reads_the_required_number_of_best_lists` | Both bounds include the tied lists | As strict for the new rule. The scan may read more lists, and must also do so. |
| `audit/test_slow_disk.py`: the others, `test_durable_records.py`, `test_crash_durability.py`, `test_group_commit.py`, `web/test_ended_tokens.py`, `web/test_screening.py` | No answer without a durable record; the 100 ms bound and its set-up are gone | Break |
| `faults/checkers/audit_trail.py`, `faults/test_audit_checker.py` | No record of a search or write attempt may be lost | As strict |
| `faults/checkers/ranking.py`, `faults/test_ranking_checker.py` | The excuse for dense answers is deleted | As strict |
| `faults/test_short_run.py`: cursors | 45 s instead of 30, with the same seed | As strict. The test was wrong: at 30 s it had almost nothing to check. Its guard against that stays. |
| `faults/test_short_run.py`: watches, `faults/report.py`, `faults/watch_workload.py` | Wrong clocks, policy changes and more checkers | As strict |
| `gateway/test_term_policy.py`, `gateway/test_http_api.py` | 503 instead of dense ranking | Break |
| `search/test_paging.py`, `terms/test_id_hashes.py` | Pages must list new hits; a listed chunk is cleared by its own id | Break. Order and uniqueness are still checked. |
| `loading/test_case_replacement.py`, `loading/test_load_command.py` | Deletions pass `--expect-rows`; shared rows and gzip files are protected too | Break |
| `screening/test_customers.py`, `terms/test_paging_and_screening.py` | New exit codes; the possible match has a test of its own | Break |
| `cli/test_commands.py`, `gateway/test_status_coverage.py`, `gateway/test_status_problems.py`, `terms/test_search_features.py` | Exit code 1 after a problem; healthy clusters are polled until it is 0 | Break |
| `integrations/test_langchain.py` | The absent value `NOT REVIEWED` now raises, and is replaced | Break |
| The tests in `backup/` that reopen a site | They pass `accept_revived` | Break. Each loses a removal on purpose. |
| `records/test_grouping.py`, `records/test_legacy_chunks.py`, `storage/test_records.py` | Legacy rows carry `chunk_count` | Break. The assertions are unchanged. |
| `erasure/test_deleted_ids.py`, `erasure/test_references.py`, `security/test_site_administration.py` | Audit copies may hold ids; recovered logs are counted apart | Break. Only audit copies have the suffix `.copy`. |
| `backup/test_closed_site.py` | A later revocation must survive; the kept token is an admin's, and reads the policy | As strict |
| `backup/test_restore_limits.py`, `known_issues/` | Fixed expected failures moved to passing tests, and narrower ones remain | As strict. The interrupted legacy write now waits for the leader's cleanup, and an unmarked chunk gives 409. |
| Four expected failures: the console's wait, a build's duration, a bulk load of numbers, a slow node | Strict and deterministic; the last three use a simulation or one component instead of processes | Stricter, but narrower. Those three no longer show their bug on real processes. |
| `formats/test_legacy_rows.py` | A second 503 replaces the assertion that the chunks are still stored | As strict. That assertion was a precondition. |
| `loading/test_site_requests.py`, `audit/test_retention.py`, `console/test_paging.py` | They asserted a bug: a false 200, an omitted file, changed text | As strict |
| `training/test_vocabulary.py`: collisions | The helper uses the truncating filter | As strict. It equals the former filter, and a new test covers the growing one. |
| `index/test_query_kinds.py` | The format 1 header has a fixed `search_seconds` | As strict. The recall bound is unchanged. |
| `coordinator/test_lost_sites.py` | The sites share the shifted clock | As strict |
| `security/test_authorization.py`, `security/test_oidc.py`, `security/test_decoders.py` | New routes, roles and methods; an issuer outage | As strict. An `admin` may now list and delete watches. |
| `formats/schema.py` | `gateway.routes.documents` is outside the schema | As strict. It had no type before, and its new one is an HTTP query. |
| `placement/test_planning.py`, `process/test_rolling_upgrade.py`, `loading/test_extraction.py` | Helpers moved; a level's schema may be empty | As strict |
| `client/conftest.py`, `loading/memory_site.py`, `process/patches/`, and mocks in `node/`, `search/`, `erasure/`, `simulation/` and `training/` | They follow new interfaces | As strict |
| `process/test_placement.py`, `index/test_templated_text.py`, `loading/test_workbooks.py` (cases that are new in 0.3.0) | An unnamed directory with a moved shard is refused; calibration samples differently; `--default-flag false` shares a text with a private row | They follow changes of the product. No recall bound changed. |
| `benchmarks/analysis.py`, `ranking_quality.py`, `load_rate.py`, `index/`, and stubs | nDCG uses the same queries in each run; exact ranking is optional; `status` may exit with 1 | As strict. No check of an answer changed. |
