# A term matched a part of another amount

**Found by** an independent test with realistic exports. `250,000 EUR` matched `1,250,000 EUR`, `$500` matched `$500,000`, and
`$7,627.00` matched a card's group. `mobile +44 7700 900123` missed `mobile 07700 900123`.

**Cause.** In `phrases.c`, a reading of plain words could start or end anywhere, and a term of one word was never checked against
the text. An identifier had its other spellings only if it was the whole term.

**Fix.** A term's amount, which a currency or separators mark, matches no group of a longer number. Each
position of a reading can have alternative hashes, which replaces the special case for a lone identifier. Removing an amount's words
from the index was rejected: it would rebuild every term index, and lose phrases such as `10:30` against `10.30`.

The first version applied that rule to both ends of every term, and took any three numbers of equal length for one identifier. An
independent test of the fix showed false misses: `March 15` in `March 15,250.00`, and `$9,500` in a list of amounts. An ambiguous
document now matches.

A document's `9 500` still matches `$500`, because statement lines such as `Mar 15 500.00` have the same form. No rule can be right for both:
`invoice 9 500 EUR` is written for invoice 9 of 500 EUR and for an invoice of 9,500 EUR. The attempt above refused such texts and gave false misses, which a
reader cannot notice as they can a false hit.

**Cost.** A term that is an amount now reads its candidates as a phrase does. `$500` no longer
matches a range without a currency beside that number, as in `500-600 EUR`. Terms have new markers, so the wire protocol is `tenbridge/3`.

**Test:** `test_term_matches_only_the_same_value` in `tests/terms/test_spellings.py`.

**Later,** `9 500` became a [possible match](joined-numbers-miss-silently.md), which is neither a false hit nor a silent miss.
