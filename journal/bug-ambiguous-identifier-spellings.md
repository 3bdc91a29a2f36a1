# Ambiguous identifiers gave an unqualified "no match"

**Found by** an independent reproduction of the manual's caveats. `030/12345678`, `ACC-00481516`, `2345 6789 0123 2024` and
`0044 7700 900123` missed `12345678`, `00481516`, `2345 6789 0123` and `+44 7700 900123`. `A123456(7)` found `A123456(8)`.

**Cause.** A query's identifier is looked up whole, and nothing said that it had another reading.

**Fix.** `00` and `+` now stand for each other in a query. For the others no reading is right: searching the part too would name
the holders of `040/12345678`, of `INV-00481516` and of every card with the same first groups. So the response has the notice
`ambiguous_identifier`, with the part to search, when the other reading could explain an empty list or the hits. A notice for every
identifier of several groups was rejected, because then no search for a card number could ever prove its absence.

**Left as it is.** `0044 7700 900123` and `07700 900123` do not find each other: account numbers are padded with zeros, and would
all become phone numbers.

**Cost.** One more key for a phone number. Documents' keys are unchanged.

**Tests:** `test_ambiguous_identifier_gets_a_notice` in `tests/terms/test_notices.py`, and
`test_spellings_of_an_identifier_find_each_other` in `tests/terms/test_spellings.py`.

**Expected failure.** `test_phone_number_with_the_prefix_00_finds_its_national_spelling` in `tests/known_issues/test_searches.py`.
