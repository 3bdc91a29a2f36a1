# An id that had lost its leading zeros was neither deleted nor made private

**Found by** a tester: a spreadsheet turned `000902` into `902`, and both `delete` and a private `load` exited with 0.

**Cause.** The known respellings were a zero fraction and whitespace.

**Fix.** A deleted id that is absent, a deleted case and a private row are compared with every width up to 20 digits, and a UUID with its other letter case. Other rows are compared with
the widths among the site's first 10,000 ids, and with all private records. `7` and `007` remain separate rows if the input has both, or if their cases differ. `4.41712E15` now counts as rounded too.
A second tester added the apostrophe of a CSV export, `1,234,567` and `{UUID}`. `delete` also fails for a rounded id, and for one that is stored in upper or lower case.

**Rejected.** Every width for every row multiplies a load's lookups by about 15. Returning such ids from `/v1/padded-ids` would crash the `delete` of 0.2.0, which maps each result back.

**Left at the time** was a shared row whose stored width is not in the sample; see [its fix](layout-and-ids-lose-text.md).

**Cost.** One page of the listing per load with numeric ids. **Tests:** `tests/loading/test_private_copies.py`, `test_listing.py::test_deletion_of_a_number_without_its_zeros_fails`.
