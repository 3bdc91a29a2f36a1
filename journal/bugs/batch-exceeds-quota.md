# Batches exceeded a small quota

**Found by** an independent test of the clients. With a quota of 3 and three nodes, batches of 64 got 192 answers at once.

**Cause.** A node admitted a batch of any size while its bucket was unused, and had it repaid afterwards.

**Fix.** That exception is gone. The reproduction gets 9 answers, a bucket per node. Admitting part of a batch was rejected:
a site's reply has one outcome for all its queries.

**Cost.** A batch above the whole quota was always refused, until [a later fix](batch-above-quota-omits-bank.md).

**Test.** `test_batch_above_the_quota_is_admitted_and_charged_in_part`. Two tests in `tests/security/test_site_administration.py` had filled a
quota of 1 with a batch of 50; they now fill it with one query.
