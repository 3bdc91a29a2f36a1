# Ambiguous identifiers gave an unqualified "no match"

**Found by** an independent reproduction of the manual's caveats. `030/12345678`, `ACC-00481516`, `2345 6789 0123 2024` and
`0044 7700 900123` missed `12345678`, `00481516`, `2345 6789 0123` and `+44 7700 900123`. `A123456(7)` found `A123456(8)`.

**Cause.** A query's identifier is looked up whole, and nothing said that it had another reading.

**Fix.** `00` and `+` now stand for each other in a query. For the others no reading is right: searching the part too would name
the holders of `040/12345678`, of `INV-00481516` and of every card with the same first groups. So the response has the notice
`ambiguous_identifier`, with the part to search, when the other reading could explain an empty list or the hits. A notice for every
identifier of several groups was rejected, because then no search for a card number could ever prove its absence.

`0044 7700 900123` and `07700 900123` still missed each other, because account numbers are padded with zeros too. A number with `00` is
now read as both: it keeps an account's readings, and gains a phone number's keys. With no further rule, `0030-0123456789` would find the same
account number at another branch, so a further zero before or after the calling code rules out the phone number.

**Cost.** One more key for a phone number, in queries and in documents. Term segments have version 3.

**Tests:** `test_ambiguous_identifier_gets_a_notice` in `tests/terms/test_notices.py`, and
`test_spellings_of_an_identifier_find_each_other` in `tests/terms/test_spellings.py`.
