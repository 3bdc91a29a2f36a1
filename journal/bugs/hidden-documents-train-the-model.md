# Documents that a share filter hides trained the shared model

**Found by** a review of the manual's promises.

**Symptom.** The words of a document that a share filter hid from a member could reach the model that this member downloads, although the manual calls such a document private to it.

**Cause.** Samples for training were drawn from all documents without the flag `private`.

**Fix.** A sample's texts and pairs come from the rows that pass every filter of the policy, evaluated as for a search. The filter for `*` counts even if each member has its own,
because a later member gets the earlier models. A replica whose shard lacks the newest filters refuses the sample until it has them.

**Rejected.** Filtering the drawn sample would leave almost nothing under a selective filter. A model per member would break the common version.

**Cost.** A site with disjoint filters has no sample, and abstains. Blocks still do not affect training. The time to evaluate the filters was not measured; it is that of one member's first search.

**Test.** `test_document_that_any_share_filter_hides_is_not_sampled` in `tests/training/test_training_policy.py`.
