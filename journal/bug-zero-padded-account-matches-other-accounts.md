# An account that starts with `00` matched other branches' accounts

**Found by** a property test, which drew the query `001 10000 00000` and the text `101 100 000 0000`. We first took that for the documented reading of
a phone number, and excluded it from the test. An independent review of that change rejected it, and showed on a cluster that `001-48213-90577`
found `205-48213-90577` without a notice. Release 4c9f90c does not match them.

**Cause.** [Reading `00` as `+`](bug-ambiguous-identifier-spellings.md) looked up the digits after `00`, and those after the calling code, as ordinary
identifiers. A document has such a key for any consecutive groups, so also for another account without its first group.

**Fix.** Such a query looks up no ordinary key but its own digits. A document's number with `+` has the keys of its spelling with `00`. A run that
may be a domestic phone number has a further key if no group with digits precedes it. Dropping the domestic reading instead would have
made `0044 7700 900123` miss `07700 900123` again.

**Cost.** One more key for a number of ten digits, or of nine or more after a trunk prefix, and up to two for a number with `+`.
`0044 7700 900123` misses `12 07700 900123` and `44 7700 900123`, as in 4c9f90c; `+44 7700 900123` finds both.

Term segments have version 4: an independent test showed silent misses with segments of version 3, which no release wrote.

**Open.** That test also found the fix incomplete. `001-48213-90577` still finds `48213-90577-205` and `205-A-48213-90577`, because only the preceding
word is examined. `004412345678` and `012345678` are truly two spellings of one phone number, so only a notice could help there. In turn, a phone number with `00`
now misses `447700900123`, `Tel07700900123` and a list's second line, which it found before the fix, but not in 4c9f90c. Not tried: giving the key only to
whole runs that no dash continues, with a line break as a boundary, and a notice whenever a query has both readings.
Both faults have expected failures in `test_spellings.py`.

**Tests.** `test_different_numbers_do_not_match` in `tests/terms/test_spellings.py`, and `test_numbers_that_differ_in_one_digit_do_not_match` in
`tests/terms/test_text_properties.py`. The latter omits only digits beside four groups that pass the Luhn check, which count alone in both versions.
