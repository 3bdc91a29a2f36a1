# Scores, queries and models reveal vectors and words (open)

**Found by** a review of the known limits.

**Symptom.** 256 searches gave another bank's document vector with a cosine above 0.999. A query's vector and term hashes confirm
a guessed name, as do a published model's statistics. The difference of two rounds' sums is one site's term counts.

**Cause.** A score is linear in the vector, every member holds the encoder, hashes have no key, and sums have no noise.

**Fix.** For scores, rounding, quotas and alerts were evaluated, and none helps: see [vector-recovery.md](../vector-recovery.md). For
names in models, see [names-in-models.md](../names-in-models.md). For the rest none was tried. A searched bank can score a query against any text of its choice, so a key that it shares hides nothing
from it. Rounds would need differential privacy. The README's introduction now says that vectors and text are not sent, and that
they can be inferred.

**Expected failure.** The tests of `tests/known_issues/test_inference.py`, other than the two about document counts.
