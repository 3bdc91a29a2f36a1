# Certain and possible readings of phones, accounts, dates and names

## Problem

At c6df0b5, punctuation selected one reading of a value. Where that was wrong, a search missed silently or returned
somebody else's number.

| Search | Document | Result | Cause |
|---|---|---|---|
| `+49 (0)30 12345678`, `+44 (20) 7946 0123` | `+49 40 12345678`, `+44 (20) 7946 9999` | False hit | Brackets made the first part long, so it counted as no calling code, and each part of eight digits was searched alone |
| `+39 06 6988 4857` | `00390669884857` | Miss | The zero was dropped before the `00` spelling was hashed |
| `2025550179` | `0012025550179` | Miss | No key |
| `31926819` | `GB29 NWBK 6016 1331 9268 19`, and the reverse | Miss | No key |
| `ACC161803398874` | `161803398874` | Miss | Only documents split letters off |
| `2023-08-17` | `2023-08-17T09:41:07Z`, `17 August 2023` | Miss | `17t09` was one word; dates had no key |
| `€250,000` | `March 15 250 000 EUR` | Miss | Read as 15,250,000 |
| `کریمی` | `كريمي` | Miss | The folding table skipped the letter's block |
| `カトウ` | `カ゛トウ` | False hit | The mark decomposes into a space and a combining mark |

## Decision

A certain reading gets an exact key, and gives a hit. Any other gets a possible key, which gives only the notice
`possible_match`, and only if a visible document has it. Queries compute what they can. Documents store four new kinds of key,
which a query cannot derive:

| Stored key | Why not on the query's side |
|---|---|
| The national number of a run that starts with `00` | A domestic query would need one lookup for each of about 200 calling codes |
| An IBAN's account number, padded and unpadded, and its domestic digits | The query lacks the bank code |
| One key per date, or two for `03/04/2026` | A term would have dozens of phrase readings, each verified by reading documents. Few dates are distinct, so the key costs little more than its postings. |
| `O'Dwyer` and `S.A.` joined; the first two groups of `1 250 120` | The query does not know where the punctuation is |

## Trial of `phonenumbers`

`phonenumberslite` 9.0.46, which is the library without its geocoding data, under Python 3.11. `PhoneNumberMatcher` ran without a default
region, because a consortium has none. CPU times are three runs each, on a shared machine.

| | `phonenumbers` | The native rules, for all kinds of identifier |
|---|---|---|
| Import | 36 ms and 2.6 MB, once; 4.6 MB with all regions | None |
| A query with one phone number | 64 to 70 µs | 7.8 to 12.9 µs |
| A query with a card number and no phone | 47 to 52 µs | 7.6 to 11.7 µs |
| 900 phone numbers, 16 KB | 47 to 54 ms, in Python | 3.9 to 5.8 ms, partly without the GIL |
| Trying `2025550179` in every region | 7.4 to 7.7 ms; valid in 36 regions | Two lookups |

It read all six bracket and trunk-zero spellings of a `+` number that were tried, and knows which countries have no trunk prefix. It was not adopted:

- It found nothing in `0044 (20) 7946 0123`, `07700 900123` or `2025550179`, which need a region. These are the silent misses.
- It found nothing in `+44 7700 900123 3 times` or `+44 20 79460123 12345678`, and took `+49 30 12345678 2024` for one valid number.
- Documents would still need the native rules, so two parsers would have to agree.

Its data did show two gaps: 97 calling codes have no trunk prefix, so `+34 612 345 678` missed `612345678`, and Hungary's is `06`.
The first became a possible key, because Denmark's eight digits may as well be an account.

## Other options

- **Brackets join like spaces.** This ends the two reported false hits, but not `+4420 79460123`, `(+49) 30 12345678` or `0049 30 12345678`.
  Instead, no identifier of a query may start or end inside the shortest international number that starts its run.
  After `00`, or in a run that is too long for one number, such a part is a possible key.
- **An IBAN's account as an exact key of the query.** Another bank can have the same account number, so that direction is only possible.
  The account's position in each country's IBAN was compared with the registry in the package `schwifty`. They differ for about ten countries, such as `NO`, `FI` and `RU`,
  mostly in whether a check digit or a branch code belongs to the account. Nine countries are tested.
- **Possible keys for all group ranges of a spaced amount.** Not built: ranges of six or more digits already have a run's key. The marker `GROUP_RANGE`
  relaxes their verification, and only prefixes of four or five digits are stored.
- **Joining at every apostrophe.** `well` would find `we'll`, and `dune` would find `d'une`. English contractions are never joined, and documents do not join French elisions.

## Stored models

The encoder's features and `feature_version` are untouched, so vectors are too. BM25 shares the folding, and its postings serve all versions:

- Cutting `17T09` would have changed the terms and the length of each document with a timestamp, so the scored terms join it again.
- Stored statistics count a Persian word under the hash with U+06A9. After the fix, every such word would have seemed rare until the next round.
  A query therefore takes the lower IDF of both hashes, which needs no version in the model file.
- A wrong guess: fixing the table would suffice. A word whose first letter folding changes counts as capitalised and gets fuzzy terms, so the same name
  scored 2.69 with the Persian kaf and 2.13 with the Arabic one. That letter no longer counts as changed.

The scored terms of all six corpora below are identical before and after. Scores change for words with the Persian kaf or a spacing sound mark, which now match their other spellings.
A test now folds every printable code point and compares the result with the table. The Persian kaf was its only omission.

## Cost

One segment per corpus, with scored terms and without metadata. CPU is the best of five builds, in three alternating runs on a busy machine.

| Corpus | Documents | Characters each | Bytes each, before | After | CPU µs each, before | After |
|---|---:|---:|---:|---:|---|---|
| Banking77 | 5,999 | 59 | 69.5 | 69.5 | 2.1, 2.7, 1.6 | 2.2, 2.4, 1.6 |
| SciFact | 5,183 | 1,499 | 1,341 | 1,342 | 62, 79, 68 | 82, 81, 59 |
| SQuAD | 2,067 | 774 | 1,352 | 1,355 | 33, 38, 36 | 36, 41, 25 |
| Notes with numbers | 20,000 | 266 | 1,289 | 1,309 (+1.6%) | 33, 28, 27 | 36, 40, 32 |
| Statements | 5,000 | 650 | 3,962 | 4,259 (+7.5%) | 94, 76, 71 | 96, 117, 95 |
| One IBAN each | 20,000 | 91 | 164 | 203 (+24%) | 4.1, 3.4, 3.0 | 4.3, 6.0, 4.8 |

The last three are generated. A note has two sentences of Banking77, two dates, an amount, an account, an IBAN and a phone number. A statement has ten lines of a date, an IBAN, a padded account and an amount.
The last corpus, one sentence and one compact IBAN, is the worst case: each of its new keys is unique.
The slowest repetitive text that was tried, `00 1 ` repeated, builds in 266 ms per MB; before, the slowest took 152 ms. Builds do not hold the GIL.
Finding a query's identifiers takes two passes now, and went from 4.2–7.6 µs to 7.6–12.9 µs.

A comparison with c6df0b5 on 60,000 random pairs of adjacent values lost no term hit. It lost 18 query hits, each to a possible key: parts of a run after `+500`, `001`
or a phone number. Among them were card numbers that pass the Luhn check, which are exact again.

## Identifiers as implemented

### Identifiers

Put an account or phone number in the query. The response then has these fields, and its `hits` are unaffected.

| Field | Content |
|---|---|
| `identifiers` | The identifiers that were recognised |
| `identifier_hits` | The top k documents with any of them in their text or [metadata](../docs/reference/filters.md#identifiers-in-metadata), or an empty list. All conditions and `group_by` apply. |
| `identifier_sites` | Every searched site with such a document, and its `document_count`, whatever `k` is |

An identifier has at least six letters and digits, including four digits. Its first 40 characters in 12 groups are searched, after [normalisation](../docs/reference/filters.md#normalisation).
Spaces, dashes (also `ー` between digits), dots, slashes, underscores and an area code's brackets do not matter.

| Query | Finds | Because |
|---|---|---|
| `123456789012` | `1234 5678 9012`, `123.456.789/012`, `ACC123456789012`, `123456789012EUR` | |
| `5678 9012` | `1234 5678 9012` | A document matches by any consecutive groups, a query only as a whole |
| `GB29 NWBK 6016 1331 9268 19 5000` | `gb29nwbk60161331926819` | An IBAN ends at its country's length. Unless its checksum is valid, words and dates within that length are also read as such. Four groups of four digits count alone if they pass the Luhn check |
| `+44 7700 900123` | `07700 900123`, `+44 (0)7700 900123`, `(+44) 7700 900123`, and the reverse | A country code stands for the trunk prefix: 0, or none with `+1`, 8 with `+7` and 06 with `+36`. Only a query with `+` also finds `00447700900123` and `004407700900123`. |
| `+49 (0)30 12345678` | Not `+49 40 12345678` or `12345678` | No part of an international number counts alone |
| `0044 7700 900123` | `00447700900123`, but not `+44 7700 900123` or `07700 900123` | `00` may pad an account number, so those are [possible matches](../docs/reference/filters.md#possible-matches) |
| `31926819`, `60161331926819` | `GB29NWBK60161331926819` | An IBAN contains its account number, with and without leading zeros, and the digits of its bank code and account together |
| `161803398874EUR` | `161803398874` | An attached currency also counts as a separate word |
| `030/12345678` | `(030) 12345678`, but not `040/12345678` or `12345678` alone | A leading 0 with one to three more digits, before eight digits, is an area code. |
| `A123456(7)` | `A1234567`; `A123456`, and so `A123456(8)` | One character in brackets may be a check digit or a footnote |
| `IBANNL91ABNA0417164300` | `NL91 ABNA 0417 1643 00`, and the reverse | `IBAN` is split off. Any other word that touches an identifier's letters is a part of it. |
| `ACC-00481516` | `ACC 00481516`, but not `00481516` alone | Up to four letters after or before a dash are part of it |
| `1234567890 2024`, `2024/1234567890` | `1234567890` | Among other numbers, a part with eight or more digits also counts alone. Dashes do not separate parts. |
| `1234 5678 9012 500 EUR`, `1234 5678 9012 9,500.00` | `1234 5678 9012` | A currency or separators mark an amount |
| `$500 1234 5678 9012`, `(1) 1234 5678 9012`, `FY24 1234 5678 9012` | `1234 5678 9012` | What stands beside an amount, a list marker or a word with letters also counts alone |
| `1234 5678 9012 2024` | Not `1234 5678 9012` | Short groups form one identifier; separate them with a comma or a word. Lines also count alone if two of them have nine or more digits. |
| `1250000` | `$1,250,000.00`, but not `12500.00` | An [amount](../docs/reference/filters.md#terms) with six or more digits before its fraction is an identifier |
| `192.168.1.10` | Not `192.168.11.0` | The dots of an IPv4 address matter |
| `2024-03-15`, `15.03.24` | Nothing | A date is not an identifier |

If nothing holds an identifier whose first or last group may be a separate value, the response has the [notice](../docs/reference/filters.md#notices)
`ambiguous_identifier`. So have the hits of an identifier with a character in brackets.

For an e-mail address or a smaller amount, use `terms`; for a name, [`names`](../docs/how-to/screening.md#names).

#### Identifiers in metadata

Your own site is searched in every field, and another site in the fields that it releases at that moment.
Each string or number is read as a separate text, also in lists and nested objects, with two exceptions:

- An ISO 8601 date or time is no identifier, nor are the digits after a number's decimal point.
- A UUID is found only as a whole.

A term that is one identifier or e-mail address also matches metadata. Words, phrases, dates and smaller amounts match only the text; use a [filter](../docs/reference/filters.md#filters) for fields.

### Notices

A response has `notices`, a list of `{"code", "detail"}`, if a part of the request could not match as typed or had
no effect. With a notice, an empty list of hits does not prove that there is no match.

| `code` | Cause | Example |
|---|---|---|
| `possible_match` | The named sites hold a [possible match](../docs/reference/filters.md#possible-matches), which is no hit | `ACC161803398874` for `161803398874`; `["A2", 8]` for the text `8` |
| `unknown_field` | No document of the named sites has the field | `knid` for `kind` |
| `type_mismatch` | No alternative has a type that the field holds, or a range or date skips the field's other types | `{"gte": 2024}` on dates; `{"gte": 9000}` on a CSV column loaded without `--number`; `81` on text |
| `other_spelling` | The field holds the string in another [normal form](../docs/reference/filters.md#normalisation), as with an invisible character, or with other spaces, ASCII punctuation or padding zeros | `Fraud` for `fraud`; `9000` for the text `9,000.00` |
| `literal_value` | There are no hits, and a value for a text field has a space or symbol, which may be meant as a list or operator. Or one alternative is a text, which the field does not hold. | `aml/fraud`; `!=aml`; `["2024-01-31", "31.03.2024"]` on dates |
| `rounded_number` | A number from 2^53 on has a fraction or an exponent, so it is rounded | `6222020000123456789.00` over HTTP |
| `phrase_required` | `terms` requires two or more of the query's quoted phrases, or one beside other words | `"55779911" "55779922"`; quoted speech in a pasted text |
| `quotes_ignored` | The query has a quoted phrase, and there are no `terms` | |
| `no_words` | The query has no letter or digit, and there are no `terms` | `???` |
| `no_scored_words` | A hybrid search without `terms` has only stop words. Require them as a phrase. | The name `An Do` |
| `operator_ignored` | The query or a term has `AND`, `OR`, `NOT` or `-word` outside quotes | `--term 'cash OR cheque'` |
| `wildcard_ignored` | The query, a term or a filter value has `*` beside a letter or digit | `Kuznets*` |
| `ambiguous_identifier` | An [identifier](../docs/reference/filters.md#identifiers) has another reading, which may explain the hits or their absence | `ACC-00481516` without a holder |
| `not_grouped` | The named sites have hits, but do not release `case_id` | |
| `read_limit` | A phrase or grouping exceeds the [read limit](../docs/reference/filters.md#the-read-limit) at the named sites | |
| `data_loss` | Your own site has lost data, and is not searched until it is [reopened](../docs/how-to/backup.md#reopen-the-site) | |
| `min_coverage_ignored` | `min_coverage` is below the consortium's | |

The first five depend on a site's documents. Another site derives them from its released fields and its shared
documents only.
