# A complete index showed as 0% built, and a waiting round named no bank

**Found by** independent tests of the console and of the known limits.

**Symptom.** A site without a quorum showed its complete index as "0% built", and was green in the console. A waiting round showed only its phase.

**Cause.** `fraction` counted only replicas that had caught up, and the console's badge only whether the site answered. A round had no field for awaited sites.

**Fix.** In a shard without a live majority, every answering replica counts. A bank whose active index is not ready is amber. A running round has
`awaited_sites`, which the leader reads from its memory.

**Cost.** One more field in a round.

**Tests.** `test_complete_index_is_reported_as_built_without_a_quorum`, `test_bank_without_a_ready_index_is_not_shown_as_current` and
`test_running_round_names_the_site_that_it_waits_for`.
