# Which former cases did the rewritten tests drop?

The loader, restore and version rewrites deleted or changed several hundred tests. Reading their diff shows a dropped case, but not whether the new code passes it.

## Methods

| Method | Result |
|---|---|
| Read every removed line, and restore the cases without a successor | The restored cases of delimited files, diverged restores, phone spellings and takeovers passed. |
| Record each load of commit c6df0b5's loader tests (stored documents, input, options and result), and replay it with the new loader | 6,227 loads: 3,596 loaded, 330 had rejected rows and 2,301 were refused. No refusal changed a document, and no stored text was lost. |
| Run the new tests against c6df0b5 | Weak evidence: 4 files could not be imported, and many failures were only a missing name or argument. |
| Revert each fix in the present source | With the added tests, all 24 reverts fail a test. |

The replay copies no symbolic link above an argument and no empty directory, so its three differences in the Parquet tests were artefacts.
Before the review, no test covered the event loop that a service uses, the peers' use of the resolver, the thread of a snapshot's preparation, the pins, the check of
aiohttp's attributes, an erasure's urgency, the truncation of a restarted build, the splitting of replication payloads or the console's mark of a rounded number.

## Faults found

**Chunks without a row stayed shared.** c6df0b5 saved a row's first chunk last, so an interrupted load left `ID#2` without `ID`. A shard looks for legacy chunks only
for an id that it has stored or deleted. After an upgrade, loading the row as private and then deleting it both exited with 0, and `ID#2` stayed shared.
The tests missed it because their in-memory site always deleted marked chunks; it now follows the shard's rule.

- Asking all shards at every put of a new id would make each bulk load of an upgraded site depend on all of them.
- Linking every parent at the upgrade would write an entry for each split row.
- Chosen: `load`, the only writer that left that state, deletes the marked chunks that its validation has already read. A put through the API still keeps them.

**A file was shared beside its private namesake.** Release 0.1.0 stored `jan/notes.txt` and `feb/notes.txt` under one id. Once the stored text matched one file, the other
was new, and shared. c6df0b5 rejected it or made it private. It is rejected again unless it has a flag.

**`tenbridge delete ID` left an edited chunk silently.** `delete --case ID` had deleted it, and the upgrade replaces that command. It is now named, with exit status 1.

**An urgent erasure waited for a killed worker.** A killed process frees its memory at its own priority. With 1 GiB, on a core shared with one busy loop of an otherwise loaded machine, it took 68.9 s
to exit in the idle class and 2.0 s in the batch class (one run each). The worker now leaves the idle class when it is killed.

**A failed thread start blocked a host name permanently,** because its lookup stayed pending. It now fails that lookup only.

## The rewrites of the search path, the term index and replication

Every removed or changed line of `git diff 2d181a6 9461c1c3 -- tests` was read, without the implementation. Where a limit had become weaker, the former one was run against the new code.

| Test | Change | Result |
|---|---|---|
| `check_durability` of the shard log simulator | Any later configuration's majority sufficed, for every entry | **Restored:** only for a barrier, which a deposed leader acknowledges by timeout |
| The simulator's barrier acknowledgements | Only those in `_applied_barriers` are recorded | As strict. In the seeded runs, all 1,410 others were the leader's own barriers. |
| `test_foreign_search_gets_no_hits_if_its_audit_write_fails` | The log failed before the search, no longer during it | **Restored:** it fails during the flush |
| `test_short_job_overtakes_long_ones_of_the_same_site` | 5 long jobs instead of 20 | **Restored.** The smaller count hid a slowdown: behind 20 jobs of its own user and site, the job waits 3.7 to 4.3 s, and waited 0.06 s before. Another user's job does not wait. |
| `test_scan_reads_the_required_number_of_best_lists` | Twice the tolerance | **Restored** |
| `test_segment_is_built_again_after_a_read_finds_damage` | A rare word instead of a frequent one | **Restored:** both are tested. The whole file after its first block is now zeroed, instead of half. |
| `test_damaged_postings_never_give_a_dead_row` | Spares a trailer of 32 bytes instead of a header of 16 | The format changed, and a damaged trailer is refused. **Added** a test of each of its bytes. |
| `test_slow_site_is_searched_again_after_a_long_outage` | The last 256 or more searches instead of the last 320 | The former test was wrong: with seed 6, one more group starts during the outage. The new one requires every later group, with eight seeds: 256 to 384 searches. |
| `test_sites_take_turns_and_each_has_its_own_queue_limit` | The order `ababa` is no longer required | The order is now `abbaa`, by measured cost. `test_sites_get_equal_shares_whatever_their_number_of_users` covers the shares. |
| `test_node_that_was_disconnected_is_avoided_until_it_has_caught_up` | The node gets its share gradually | New behaviour; the full share is still required in the end |
| Three tests of phrase read limits | Use words that the new word sequences cannot exclude | The limit is still reached, and the former phrases have tests that require an answer |
| `test_hybrid_search_builds_no_keys_of_pending_rows` | The postings may be 80% of the segment, instead of half | Weaker in that ratio. Their buffer is still limited to their own size plus 128 bytes (64 before). |
| `test_process_scaling.py`, `test_key_search.py` | Deleted; rewritten | The scaler and the interpolated search are gone. `test_process_count.py` has the remaining case. |
| Two deleted known issues | | Now passing tests: `check_refused_writes` and `test_rare_and_absent_phrases_of_common_words_need_few_reads` |
| `test_backup_is_not_awaited_because_its_target_may_have_discarded_it` | Deleted | `test_backup_is_not_awaited_and_its_node_is_asked_last` covers the order of attempts. Nothing asserts that the backup's node is not counted as overdue. |
| `SeparateLosses` of the new membership simulator | Later narrowed: while another disk has lost data, none is rolled back to a time with two voters | **Weaker.** No replica can detect that disk. It needs several lost disks at once, which the guarantees exclude. On a running cluster, with intact gateway disks, the site closed in 3 of 3 trials. |
| `tests/faults`, the authorization tables, `test_overload.py` | | Only additions or stricter limits |

## The demotion run could end before its first probe

`test_sites_survive_a_second_fault_after_a_demotion` failed once on 01a6f710, with "no search has verified that a document is searchable" and no other violation. The workload probes a put
only 30 s after it, and the run's one episode had ended after 29.7 s. So the test depended on a slow recovery. The workload now continues until 40 s have passed.
A first version waited inside the stage of the faults. Its reviewer found that weaker: it delayed the recovery's timeout, and counted fault-free seconds toward the minimum success rates.
As that review proposed, the wait now counts against the recovery's timeout.

A second review, of eb1f7d0e, found the runs of 40 s or more unchanged, and the recovery's timeout and the minimum success rates as strict as before. One thing was **weaker** in shorter runs:
the whole workload ran for up to 10 s without faults, and those searches entered the samples of `confirmations` (5% may fail) and of recall. **Restored:** the workload stops with the faults again, and only the probes
continue, at ten per second. They have no site filter, so they do not count for `confirmations`. At most 100 enter the recall's sample.

## Two later changes

| Test | Change | Result |
|---|---|---|
| The `ranking` checker | A node counts as lost while status shows its replica of shard 0 awaiting a lost peer | The former check was wrong: the manual requires that wait. The exemption needs a node that a fault holds, and a status within 5 s. It trusts `awaited_peers`, so it would excuse a wait for a demoted node; `demotion` checks that. |
| `test_retry_with_a_new_key_finds_the_chunks_that_a_failed_write_left` | Uses a row of shard 0, and stops shard 1 instead of the reverse | **Weaker, by decision:** an update in a restored shard now needs shard 0 ([recovery-trial.md](recovery-trial.md)). The assertions are unchanged. |
| The `upgrades` checker | The recovery stage's poll may get `version_not_ready` | The former check was wrong: that poll asks for a version that is still being built. No other search is exempt, and the stage still fails unless the poll succeeds. |
| The `--sharing` scenario | Its workload lasts 40 s, and ends with an unfiltered search | As strict: it limits no share of failures. In CI's run of 15 s, hits are required only after the faults, and no minimum of answered searches applies. |
| `progress` | A `page` may get 409 | Documented, and new with `--cursors`. That checker excuses a 409 if any later cutover occurs in the run, so it would miss a cursor that expires early. It requires no minimum of walks under faults. |
| The `--watches` scenario | New | It reports missing, repeated, unfounded and misdirected events, and a delay that the status hides. It limits the delay itself only after the recovery. |

## The tests of 0.2.0's features

A tester who wrote none of this code read every removed or changed line of `git diff eb1f7d0e 2031640c -- tests`.

| Test | Change | Result |
|---|---|---|
| `progress` | A `page` may get 409 | The former check was wrong: API clients are promised that status. But `cursors` accepted it with any code, and if a cutover came at any later time. **Tightened:** it needs `cursor_expired`, and no search sent after it may have the cursor's version. The 102 expiries of seed 9101 pass. |
| The `--sharing` scenario | Its workload lasts 40 s, and ends with an unfiltered search | **Weaker:** that fault-free end met the run's only minimums, so a cluster that answered nothing under faults passed. **Restored:** a hidden document must have been searched for under faults, and from 60 s on, a required hit and an open request too. An undocumented status now also fails it. |
| The `upgrades` checker | The recovery stage's poll may get `version_not_ready` | As strict. Only `wait_for_recovery` sends that query, after the last restart, and it must still succeed at every gateway. |
| `test_gradual_decline_of_identifier_search_…`, `test_sites_compare_the_identifier_probes_with_the_origin` | Require the rejection only with a lexical weight of 0 | **Weaker, by decision** ([release-gate.md](release-gate.md#identifier-probes-at-40-sites)): the gate now accepts a gradual decline of dense identifier search. |
| `test_only_a_scan_without_progress_is_hedged` | 24 or more progress reports instead of one | New behaviour: gateways need them repeated. Nothing limits their number. |
| `test_backlog_beyond_one_turn_…` | Checks the audit records after the replies, in any order | A record now holds its hits, so it follows the scan. The counts are unchanged. |
| `test_block_is_not_reported_while_the_log_is_replayed`, the half-close known issue | Deleted | `test_outdated_policy.py` and `test_half_close.py` have their cases |
| `test_decoders.py` | Also accepts `FeatureLevelError` | As strict: the server and the peer both turn it into an error reply |
| All others | | Only additions, or changed names, arguments and constants |

## A revocation while the gateway's parent is paused

`test_children_refuse_all_but_revocations_while_the_parent_is_paused` failed once in CI, when its client reconnected to the paused parent. A response that precedes the request's body ends its connection,
as it did before, and the test's refused search can be such a response. With the body delayed by 50 ms, the test failed in one of two runs. The revocation now uses a second connection to the same child.
An independent review found the test wrong and the revocation as strict as before, but the final check could then miss that child. As it proposed, that check now connects to each process again.

## The last fixes of 0.3.0

An independent review covered e472152a to c3812049. It read the whole diff, ran the removed or changed tests against the new source with `--runxfail`, and planted defects in copies.

| Test | Change | Verdict |
|---|---|---|
| `test_late_site_behind_a_firewall_saves_documents_without_a_coordinator` | The first put had to succeed, and was now repeated for 120 s | **Weakened.** The original passed 5 of 5 runs under load. Restored. |
| `test_search_with_an_unread_body_ends_at_the_default_timeout` | 20 s instead of 2 | **Weakened.** It passed with a planted deadline of 10 s. Restored to 2. |
| `test_stalled_builds_of_one_replica_in_three_do_not_delay_bulk_puts` | An expected failure became strict, with 0.5 s instead of 2 | **Weakened.** A healthy put took up to 0.42 s, so slowness could satisfy the mark. Replaced, as described below. |
| `test_record_that_matches_again_before_a_large_load_gives_an_event`, `test_work_of_a_put_does_not_grow_with_the_pairs_of_its_document` | Expected failures were replaced by tests of level 2 | **Weakened.** Both bugs remain at level 1. They run at both levels in `known_issues/test_feature_level_1.py`, and are listed. |
| The fault check's client | Only the waits for the server count | **Accepted.** On saturated cores, 457 requests exceeded the former limit, and none did by the kernel's timestamps. Both clients catch each planted delay of an accept, handshake, answer or body. |
| Seeds, fault models and checkers | Additions only | **Unchanged.** Both harnesses give equal counters in 70 simulated runs. |
| Cursors, stored rows, leader probes, backpressure, private copies, screening, half-closes, readiness, sampling, authorisation, key counts, audit copies, scans, the database | Moved or rewritten | **As strict,** or stricter |
| `search/test_turns.py`, a quoted CRLF, titles and initials | The rule changed | **Accepted.** Each change is recorded with its cost. |
| `known_issues/test_http.py` | Deleted; its mark was not strict | **Accepted.** `web/test_bursts.py` covers three causes, but no test times a whole burst. |
| `test_previous_host_serves_no_other_site_after_a_restore_at_a_new_address` | None; its mark was not strict | Now strict. The refusal must last for 30 s, so a node that is still starting cannot pass it. |

No suspect depended on speed: 52 tests passed three to five times on overloaded cores. The console's new tests were only read.

**The stalled builds.** On processes, no assertion is independent of speed. A bound in seconds fails on a slow machine without the fault. And on a slow machine the leader can resign
before the puts have filled the backlog, so an assertion that no put waits for the resignation can pass. The test now runs the real limiter, health checks and balancer in virtual time, with the original
bound of 2 s. Its put waits 3.0 s, near the 3.3 s on processes. `process/test_stalled_node.py` still covers the resignation on processes.

**Not repaired:**

- The fault check's `deadlines` has never reported a batch without a response, because it selects only `search` records. A gateway that answered no batch gave no such violation.
- Its new client misses a server that slowly reads a request above the socket's buffers. The workload's requests have at most 100 KB.
- No implementation can pass `test_gateway_without_cpu_at_the_deadline_answers_in_time`, which blocks for the whole timeout. With a shorter block, a lagging gateway may answer at half of the time, so a busy machine could pass.
- `test_node_that_a_move_restarts_needs_no_peer` tests nothing if its SIGSTOP comes after the new process has met its peers.

**Known issues without an expected failure:** the timing of secret sharing, a member's false hits and audit flooding, a gateway with more requests than it can refuse in time,
and the goals that only a long run shows.
