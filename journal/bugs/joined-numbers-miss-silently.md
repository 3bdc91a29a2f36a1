# Numbers that a document joins to other digits missed silently, or matched wrongly

**Found by** the project's own trials, and listed as known issues of 0.2.0.

| Search | Document | Before | Cause | Now |
|---|---|---|---|---|
| `31926819` | `60161331926819` | Miss | No key for a part of a word | Possible match: a number of 13 to 24 digits has keys for its last 10 to 12, and for 8 or 9 after six |
| `8123 4567`, `611 1234` | `6581234567`, `+3546111234` | Miss | A number without `+` needed 11 digits, and a national one 8 | Possible match |
| `+44 7700 900123` | `+44 7700 900123x12` | Miss | The extension's digits hid the group | Hit |
| An IPv6 address | That address in metadata | Miss | It was only a phrase, which metadata does not match | Hit, in every spelling |
| `$500` | `9 500` | Hit | An ambiguous text counted as a match | Possible match, unless a date, a currency or a decimal point suggests two numbers |
| `123456`, `20240315` | The metadata strings `0.123456` and `2024/03/15` | Hit | A string was read as a text | No match |

The new possible keys are those that a search already looks up for a padded number, so a gateway of 0.2.0 gets the notices too. No hash changed.
A term gains one further reading if it is an IPv6 address or has an extension.

**Rejected.**

- Adding calling codes on the query's side changed the released hashes of every 7- and 8-digit identifier, and looked up three more for each.
- A key for the last eight digits of every number would give `+49 30 12345678` a notice for `+49 40 12345678`. So only the whole searched number can match a suffix, and only one of a number of 13 or more digits.
- Deleting the term segments of 0.2.0, as for earlier formats, would leave a replica without hybrid searches during the upgrade. They are searched until a merge has rebuilt them from the store, one at a time.
- The term `fax 089 61230458` matches only a field that has `fax` too, because four letters can be a part of an identifier. Refusing that would lose `ACC 00481516` for `ACC-00481516`, so the manual now says it.

**A review found two regressions in the first version.** It refused every later group, so `750.25` missed `CHECK 101 750.25`, and a phrase missed its own text. The rule now applies only to a term's first word, and not
before a decimal point. It also gave every long number a key for its last eight digits, so 500,000 cards gave 0.6% of absent accounts a notice. Short suffixes now need the layout of a sort code.

**Cost.** 28 bytes of index for a document with an ungrouped 16-digit number, in a fresh segment, and at most 0.1 bytes per document on the synthetic corpus, the case notes and SciFact. Build times were within the noise of a busy machine.
An 8-digit search gets a false notice with a probability of about N / 10^8, for N numbers of 14 digits. A rebuild holds one segment in memory. A watch for `$500` no longer reports `item 9 500`.
A single node with 400,000 notes of 0.2.0 rebuilt both its segments in 11 s, and answered all 2,370 searches of the 100 s after its start.

**Open.** An account in another layout, or before check digits, still misses, and `$500` still matches `9 500.00`. Keys for every substring would be dozens per number, and six digits would match by chance in any large bank.

**Tests.** `tests/terms/test_joined_numbers.py`, and `test_segments_of_the_previous_format_are_searched_until_they_are_rebuilt` in `tests/formats/test_stored_terms.py`.
The expected failure is `test_account_inside_a_longer_number_is_a_hit_or_a_possible_match` in `tests/known_issues/test_searches.py`.
