# Ambiguous identifiers gave an unqualified "no match"

**Found by** an independent reproduction of the manual's caveats. `030/12345678`, `ACC-00481516`, `2345 6789 0123 2024` and
`0044 7700 900123` missed `12345678`, `00481516`, `2345 6789 0123` and `+44 7700 900123`. `A123456(7)` found `A123456(8)`.

**Cause.** A query's identifier is looked up whole, and nothing said that it had another reading.

**Fix.** No reading is right: searching the part too would name
the holders of `040/12345678`, of `INV-00481516` and of every card with the same first groups. So the response has the notice
`ambiguous_identifier`, with the part to search, when the other reading could explain an empty list or the hits. A notice for every
identifier of several groups was rejected, because then no search for a card number could ever prove its absence.

We also read `00` as `+`, which [matched other accounts](zero-padded-account-matches-other-accounts.md). Such a number now gets the notice too.

**Cost.** One more key for a query's phone number.

**Tests:** `test_ambiguous_identifier_gets_a_notice` in `tests/terms/test_notices.py`, and
`test_spellings_of_an_identifier_find_each_other` in `tests/terms/test_spellings.py`.
