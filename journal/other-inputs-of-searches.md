# Searches and clients, tried with other inputs

## Problem

The fixes of [readings](certain-and-possible-readings.md), [notices](notices-from-evidence.md) and
[clients](bugs/clients-report-false-success.md) were tested with their authors' examples. This check tried other inputs of the same
kinds on a running cluster of three sites, before reading the source. Spellings, filters and long requests also ran against c6df0b5.

## What held

| Trial | Result |
|---|---|
| 344 pairs of a search and a text or field, and 1,536 pairs of phone spellings of 32 countries from the examples of `phonenumbers`; each as a query and as a term | No hit of c6df0b5 was lost |
| 152 searches of another site, before and after it added private documents and unreleased fields with the searched values; then after a deletion, a change to private, and a withdrawn field | Identical hits, scores, counts and notices. With shared documents, 89 responses differed. After the fixes below: 176 searches, identical; 111 differed. |
| 400 calls of a client in six forked workers | Each got its own response |
| 17 SDK methods against ten foreign responses, and three commands against an HTML page | No false success |
| A batch of 300 while the holder was paused for 3 s; `search-batch` with it paused throughout | 300 found; exit code 1 |
| Six searches in the console, and nine in the retriever | No green absence beside a notice. The retriever raised only where a site lacked the filter's field. |
| 22 large legal searches and four batches, beside another user's searches | The worst delays are about those of c6df0b5: 0.1 to 0.3 s, from filters of 1 MB and batches of 64 long queries |

## Silent misses, and their fixes

| Search | Document | Cause | Fix |
|---|---|---|---|
| `481516`, `0532013000` | `00481516`, `00532013000` | Only the query lost its zeros, and only if eight digits remained. c6df0b5 gave the second a notice. | A padded number is stored under a possible key without its zeros |
| The term `07700 900123` | `447700900123` | Only the query could lack its `+`. c6df0b5 gave a notice. | One word of 11 to 13 digits gets that key for its national number |
| `161803398874-01`; the term `60-16-13 31926819` | The account alone | Dashes, and a term's spaces, separate no parts | A long group is a possible key of the query |
| The filter `aml` | `"aml, fraud"` | Only the filter's value was split | Each stored part gets a possible key |
| A filter of over 2,000 values | Another type of a later value | The limit that protects the event loop was silent | Such a list is undecided, and so possibly matches the whole field |
| The term `ann.lee@example.com` | The same in a field | A field's address had a key only if it had four digits | It always has one |
| The term `2023-08-17` | `17. 8. 2023`, `2023년 8월 17일`, `Aug 17 09:41:07 2023` | Not read as dates | Two exact readings, and a possible one |

A put with `metadata.private = [true]` was also shared. It is refused, as `load` refuses it.

Options that were rejected by reasoning:

- **The stored key of `00` numbers for unprefixed ones too.** A query of 12 digits looks that key up, so two accounts that differ only in their first two digits would give notices.
- **A stored part in the key range of its other spellings.** That needs no new lookup, but `other_spelling` ignores the search's other conditions, so the retriever would raise for correct empty results.
- **A filter's parts against stored parts.** `Smith, John` would find `Miller, John`.
- **Any group of eight digits as a possible key.** `20240315-0001` would find every case of that day.

## Cost

Bytes per document in a segment of 20,000 documents with one distinct generated value each:

| Value | Before | After |
|---|---:|---:|
| A field with 12 digits | 45 | 62 |
| A field with a padded account | 44 | 67 |
| A field with an e-mail address | 22 | 44 |
| A field with a postal address of three parts | 22 | 45 |
| A field with an IBAN; with spaces | 113; 358 | 115; 358 |
| A text with a date, an amount, two accounts, an IBAN and a phone number | 1,359 | 1,423 |

`create_selection` for one text value went from 29, 31 and 32 µs to 43, 45 and 46 µs. For 32 lists of 1,000 values it takes 19 to 43 ms before and after, on a busy machine.

## Not fixed

- **A spaced IBAN in a field keeps its 358 bytes.** Each of its 15 runs of groups is a hit today, and a key takes 23 bytes, so no rule that drops keys keeps every hit.
  Storing only each run's first groups would need a read of every holder, also to count them. Shorter keys would need another segment layout.
- **Metadata of numbers indexes as slowly as such a text.** Putting 100 documents with 16 KB of two-digit groups in a field, and then searching an identifier, took 2.7 and 3.6 s. c6df0b5 took 0.2 and 0.3 s.
- **Joined and split names, and national phone plans,** as listed in the README's known issues. Each needs a table or a key for every pair of words.
- **A field's string is read like a text,** so `"0.123456"` and `"2024/03/15"` are holders of `123456` and `20240315`. The number `0.123456` and an ISO date are not.
