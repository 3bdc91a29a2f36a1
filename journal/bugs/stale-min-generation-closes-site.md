# A harmless replacement closed the site

**Found by** an independent test of the operator's tools, from reading, and then reproduced.

**Symptom.** `replace` of one node beside two intact ones closed the site with the strictest policy.

**Cause.** An earlier `replace --accept-data-loss` had left `min_generation` in the configuration. If the original disk returned, no generation had reached that number.

**Fix.** Each replacement removes the key, unless it sets it again. Writing 0 was rejected, because earlier releases refuse unknown keys.
`replace` also recognises a closed site by the new `closed_reason` of each node in the status, and no longer by a problem's text.

**Test.** `test_harmless_replacement_ignores_an_earlier_accepted_loss` in `tests/backup/test_generations.py`.
