# An identifier absorbed its neighbour, and no notice said so

**Found by** an independent test of the clients. A numbered list of accounts, `+44 7700 900123 3 times` and `AB123456 2024` lost holders
without a notice. Filters gave no `other_spelling` for a value with a tab, a line break or a no-break space.

**Cause.** `2.` was no list marker. One identifier's hit suppressed the notices of all. Whatever started like a phone number or an IBAN
counted as unambiguous. A value's spelling hash included the letter of a JSON escape.

**Fix.** `2. ` at the start of a line is a list marker, and two long lines or cells make a list. A hit suppresses the notice only if the query has no other identifier. A phone number
is ambiguous if it is complete without its last group. The spelling hash skips those spaces.

The same test expected a stored `2024-03-31` to satisfy `gte 2024-03-31T10:00`. It is compared as its midnight, as in SQL and in both releases;
matching the whole day would put each date into two adjacent one-day ranges of another time zone. The manual now says which date is a whole day.

**Cost.** A query with several identifiers can get the notice although each has a holder.

**Tests:** `tests/terms/test_notices.py`, and `test_query_finds_an_identifier_beside_other_text`.
