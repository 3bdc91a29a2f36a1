# A holder's list was shown under the wrong model version

**Found by** an independent test of the clients. After a cutover, a holder's button listed a score of version 2 (8.79, formerly 17.37)
below the banner "Model version 1".

**Cause.** The button runs a search of its own, whose version and notices the page ignored.

**Fix.** That search carries the page's version as `min_version`. If it answers under a newer one, the page repeats its whole search and
opens the holder again. The list also shows its own notices. A second version label was rejected, because one page would mix two score scales.

**Cost.** Two more searches, once per cutover.

**Test.** `test_holder_list_after_a_cutover_changes_the_version_of_the_whole_page`, which rewrites the responses' version. The reproduction passes with a real cutover.
