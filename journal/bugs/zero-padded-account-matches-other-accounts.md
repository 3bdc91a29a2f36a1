# An account that starts with `00` matched other branches' accounts

**Found by** a property test, which drew the query `001 10000 00000` and the text `101 100 000 0000`. We first took that for the documented reading of
a phone number, and excluded it from the test. An independent review of that change rejected it, and showed on a cluster that `001-48213-90577`
found `205-48213-90577` without a notice. Release 4c9f90c does not match them.

**Cause.** [Reading `00` as `+`](ambiguous-identifier-spellings.md) looked up the digits after `00`, and those after the calling code, as ordinary
identifiers. A document has such a key for any consecutive groups, so also for another account without its first group.

**A fix that failed.** We first gave a possible domestic number a further key if no group with digits preceded it. `001-48213-90577` still found
`48213-90577-205`, and `0044 7700 900123` now missed `447700900123` and a list's second line. No rule about neighbours can work:
`004412345678` and `012345678` are two accounts, and also two spellings of one phone number.

**Fix.** Only `+` makes an international phone number, as in 4c9f90c. A query or term with `00` is searched as its digits, and always has the notice
`ambiguous_identifier`, which gives its spelling with `+`. That query also looks up the digits with `00`, so it finds every spelling.
A number with one leading zero has the notice if it is not found.

In 40,000 generated pairs of a query and a text, the matches of queries and terms differ from those of 4c9f90c in 493. In each, a query with `+` now finds
its own number with `00`.

**Cost.** A phone number with `00` needs a second search. An absent account of 9 to 15 digits with one leading zero has a notice.
`+44 12345678` finds the account `004412345678`, as it always found `012345678`. A domestic spelling misses the one with `00` without a notice
if it has other hits, or no trunk prefix 0, as in 4c9f90c.

**Tests.** `test_zero_padded_account_matches_no_other_account` in `tests/terms/test_spellings.py`,
`test_notice_for_a_number_with_00_names_a_query_that_finds_each_spelling` in `test_notices.py`, and
`test_zero_padded_account_finds_only_its_digits_and_has_a_notice` in `test_spelling_searches.py`.
