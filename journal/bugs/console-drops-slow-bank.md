# The console dropped a slow bank early, and did not name the bank that a round waits for

**Found by** an independent test of the clients. A bank that resumed 1.5 s into a search was dropped after 0.5 s, although the manual promises 5 s.
A running round showed only its phase, and an unavailable complete index read "building 100%".

**Cause.** The gateway spends a tenth of the timeout on a bank that an earlier search waited for in vain, unless the coverage needs it.
The consortium page ignored `awaited_sites`.

**Fix.** The console shows the incomplete answer, and repeats the search for the remaining time with a `min_coverage` that needs one more bank. A success
replaces the answer. Changing the gateway was rejected, because it would slow every client during an outage. The consortium page names the awaited banks, and
calls that index "not ready".

**Cost.** While a bank is silent, a console search counts twice in quotas and audit logs. Of several silent banks, the repetition waits for the first that answers.

**Tests.** `test_console_waits_for_a_bank_that_was_unresponsive` and `tests/console/test_consortium_page.py`.

**The second search is undone, and the early drop is open.** In the next test of the clients, 3 of 10 searches exceeded another bank's quota of 10 during an outage.
The second answer also closed an open holder list, and omitted a second slow bank. Searching only the missing banks would need the gateway's merge in the browser.
A fix needs a request option that makes the gateway wait. `test_console_sends_one_search_while_a_bank_is_unresponsive` covers the regression, and
`test_console_waits_for_a_bank_that_was_unresponsive` is an expected failure.

**Second fix.** The console's search sends `Prefer: wait-for-sites`, and the gateway then gives an unresponsive bank the whole timeout. A field in the body would be refused by a gateway of 0.2.0 behind the same address.
While a bank is silent, each console search takes 5 s; further pages and exports keep the short wait. That test now passes.
