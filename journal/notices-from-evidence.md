# Identifiers in metadata, and notices from stored evidence

## Problem

An empty result is read as "no bank holds this". Four kinds of search gave one wrongly:

- An account number that was stored only in a metadata field. The console showed a green "No match at any bank."
- A stored form that the query's reading excludes: `ACC161803398874` for `161803398874`, or the filter value `8` for the text `"8"`.
- A stored filter value with an invisible character.
- Two quoted identifiers, which no one document holds. The console called both absent.

The notices guessed from the request's syntax, and so erred in both directions. The retriever raised for the absent value `NOT REVIEWED`,
and returned an empty list for `"aml, fraud"`. A phone notice depended on whether there were hits, so one bank's hit hid another's miss.

## Keys of identifiers in metadata

Another site may match only released fields, and a policy change must apply without a rebuild. So the key must name the field.

| Option | Why not |
|---|---|
| Key (field, identifier) | The own site does not know its fields' names, so it needs a second key per identifier |
| A field hash in the low bits of a word key | With 16 bits, an unreleased field collides with a released one, and 48 bits of identifier give false hits among billions of keys |
| Key (identifier, field), and one lookup per released field | 256 fields and a few thousand hashes make a million lookups per shard |
| **Key (identifier, field), one range per identifier; native code skips hidden fields** | Chosen. Hidden keys also count no posting bytes, so they cause no bitmap work. |

The values go through the text's own key rules, so every spelling of a text also holds in a field. Keys that no identifier lookup
uses are dropped. These options were compared by reasoning; only the chosen one was built.

One segment of 100,000 documents of 80 Zipf-distributed words, in bytes per document:

| Metadata | c6df0b5 | Now |
|---|---|---|
| None | 370 | 370 |
| A kind, a date and an amount | 395 | 395 |
| Those, and a distinct UUID | 418 | 442 |
| Those three, and `case-123456` shared by five documents | 400 | 411 |
| Those four, and a distinct account of 12 digits | 423 | 457 |
| Those four, and a distinct IBAN | 423 | 528 |
| Those four, and a distinct IBAN with spaces | 423 | 778 |

A UUID first cost 300 more bytes, for every run of its groups, which identify nothing; it now has only its whole key. A spaced IBAN keeps its runs,
because users search for a part of one. It is the first thing to reconsider if memory is short. A date in a field and the digits after a number's
point get no keys: timestamps and scores are distinct in every document, and would give false hits.

## Possible matches

A node evaluates the other readings over the rows and fields that the caller may see, subtracts the true matches, and returns one flag per
identifier query and condition. All other conditions must hold in some reading, or the notice would name documents that cannot be hits.

Probing terms only at a site with fewer than k hits was considered. It would again let hits hide a holder, so terms are always probed:
rows outside the exact candidates get up to 1,000 reads, and candidates that fail the exact check are tried as the ranking reads them.

A filter value's spelling hash now uses the text's folding table instead of a list of invisible characters. That also covers `MÜLLER` and `Müller`.
Folding maps all currency symbols to `$`, which made `€` a spelling of `£`, so a value of only symbols keeps its bytes.

`type_mismatch` remains for ranges and dates on a field of mixed types, because the text forms of a range cannot be probed.
A text among the alternatives for a field without text gets `literal_value`; otherwise `["2024-01-31", "31.03.2024"]` would have become silent.

The first version held the gateway's event loop. CPU time of `create_selection` in ms, the best of seven:

| Filter | c6df0b5 | First version | Now |
|---|---|---|---|
| One number | 0.009 | 0.029 | 0.029 |
| 32 fields of 1,000 numeric strings | 15 | 126 | 24 |
| 1 MB of commas | 6 | 195 | 9 |
| One value of 1 MB | 6 | 36 | 13 |

Filter strings are now folded without being split into words, and at most 2,000 values and parts of a request are read again, the shortest lists first.

## Search cost

`python -m benchmarks.terms DIRECTORY 100000`, alternating with c6df0b5 on a busy machine. Median node CPU time in ms, of three runs each:

| Search | c6df0b5 | Now |
|---|---|---|
| Plain | 0.19, 0.26, 0.24 | 0.21, 0.25, 0.21 |
| Identifier, in addition | 0.025, 0.047, 0.017 | 0.069, 0.073, 0.039 |
| Filter that selects 1% | 0.089, 0.061, 0.094 | 0.064, 0.102, 0.061 |
| Phrase of two common words | 12, 20, 20 | 15, 20, 13 |

A plain search returns before any of this work. An identifier costs about twice as much, for the metadata range and the possible keys.

## Names of stop words

Scoring stop words would add the longest postings to every document. A query without any scored word gets `no_scored_words` instead,
and its phrase finds the name.
