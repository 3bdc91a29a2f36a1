# A grouped identifier search of tiny documents got `limit_exceeded`

**Found by** an independent test of the clients: 19 of 40 searches, with ids of one character and an integer `case_id`.

**Cause.** Of a whole record and one reduced to its case, a node kept the longer. The reduced one quotes the case, so it could be longer.

**Fix.** The node keeps the record that has an id. All 40 searches succeed.

**Test.** `test_whole_record_wins_over_a_longer_one_that_holds_only_the_case`.
