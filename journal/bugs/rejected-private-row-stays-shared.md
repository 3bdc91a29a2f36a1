# A rejected private row left its stored copy shared

**Found by** a review of the manual against the promises.

**Symptom.** A row that became private and had an invalid amount was rejected, and other banks still found its former text.

**Cause.** A rejection dropped the whole row, although its id and flag were known.

**Fix.** Before it saves anything, `load` puts the stored chunks and metadata again with `private=true`, conditional on their revision. This covers every version of the id, and an unreadable file that
has moved to `private=true/`. A numbered id may hold another row, so there the text must be equal.

**Rejected.** Deleting the copy loses the only text and the flag. Saving the row without the invalid value stores data that the user has not exported.

A second tester found that `901.0` or `901` for a stored `000901` hid nothing. That copy is now hidden too if it has the row's text.

**Left.** With both another spelling and another text, the stored document may be another row. The rejection says so.

**Cost.** One read and one put per such row. **Tests:** `tests/loading/test_private_copies.py`, `test_listing.py::test_rejected_private_row_hides_its_stored_record`.
