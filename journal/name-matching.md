# Matching names

**Problem.** All of 19,000 absent names returned hits, and no score separated them from misspelt true matches. A phrase missed `LAST, FIRST` and `FIRST A. LAST`.
20,000 names against ten banks must take under a minute, and names must not leave the bank as text.

| Candidates for one edit | Why not |
|---|---|
| BM25's fuzzy terms | Only capitalised words have them, and they do not survive every edit of a five-letter word |
| Deletion keys in the index | Six or more keys for each word, on every load, for a rare kind of search |
| The rows of the unedited word | A given name selects thousands of documents, each of which must be read |
| Send the letters, or hashes of prefixes, which are equivalent | Query text stays at its site, although the hashes are easy to invert |
| **Send the hash of every word at one edit** | 680 bytes per Latin letter, and 3,400 per Arabic one |

These were rejected by reasoning. With the last, the index is unchanged, and one table serves both the candidates and the verification of their texts.

Nearly all of those hashes are in no document, and a lookup with its checksums costs far more than reading a term. So a segment that is small beside the table is read in sequence against a bit filter, and a large one is probed.
A search takes 64 names and 64 identifiers, and each hit says which it holds. So 20,000 customers are 313 searches, where one search per name would be 400,000 exchanges with sites.

| Step, 10 sites of 100,000 notes | Node CPU |
|---|---|
| First version | 94 s in all |
| A directory instead of a binary search after the filter | 14% fewer `perf` samples at one node, one run each |

Of the rest, half is the sequential read and its lookups. The benchmark's reference lists every one-edit spelling in Python, and agrees on all 43,134 matches.

## Rules that trials changed

- A space counts as an edit since the labelled pairs missed `DeLuca`, `MC DONALD` and `Abdulrahman`. Joining on both sides would match `Ann Abel` with `Anna Bel`, so only one side may join.
- A four-letter word may gain a letter, so that `Rosi` finds `Rossi` as `Rossi` finds `Rosi`. That adds `Sarah` for `Sara`, and `Erica` for `Eric`.
- The first limit was 2 KiB of names. Folding can turn one character into 18 Arabic letters, whose edits would have made a table of tens of megabytes. The limit is now on the table.
- The benchmark's IBANs shared account numbers across bank codes, which gave 20,000 correct notices on the terminal. Beyond 50 lines they now go to a file.

## Names as customer lists write them

**Problem.** The rules were made for a clean name against a messy text, but the typed side is as messy. `Dr. Maria Rossi`, `ROSSI MARIA ANNA` and `Maria & Paul Rossi` all missed `Maria Rossi`,
and `screen` then reported a clear row. The first 107 pairs hid that, because none had a title or a second person on the typed side.

| Option | Result |
|---|---|
| Any two words of the typed name suffice | Not built: `Juan Carlos Perez` would list every `Juan Carlos`, and a company every street of its name |
| Take a leading word in capitals for the family name | Not built: the same list in another letter case would give other matches |
| A list of given names decides the order | Not built: it would fail silently for the names that it lacks |
| Clean the cell in `screen` only | Not built: HTTP, the console and watches would still miss |
| **Readings of the typed value, and a boundary for an omitted last word** | Built |

`terms/name_readings.py` derives the readings, and each is a further name of the table that credits its owner. So the protocol's results and the joined tables of watches are unchanged.
The value as typed keeps only its exact keys, to tell `exact` from `variant`, so a title adds about 0.3 KB instead of 8.

The matcher lets a text lack the last of three or more parts, since that may be a middle name. It then needs a *boundary*: no further name where the missing one would stand.
That rejects `Maria Anna Kowalska` for `Maria Anna Rossi`. It costs `POPESCU ION RENT` for `POPESCU ION VASILE`, which is a known issue, and it reads the documents that have only the first two words.

I wrote and labelled each set of pairs after the rules that it first measured. Precision / recall of all matches:

| Pairs | Before | First run | Now |
|---|---|---|---|
| The first 107, used for tuning | 0.78 / 0.76 | | 0.82 / 0.83 together with the next |
| 112, mostly messy typed values. Tuned on after their first run. | 0.53 / 0.14 | 0.77 / 0.77 | |
| 102, held out | 0.65 / 0.39 | 0.79 / 0.85 | 0.80 / 0.85 |

The second set led to further listed words and four rules: a leading abbreviation is a title, a lower-case note is no alias, a legal form may lead, and a company gains no middle word. The third showed one defect,
`victor named a price`, where `a` counted as an initial beside a middle name; nothing else was changed after it. All labels are model-labelled, by the author of the rules, so they are not independent.

**Precision hardly moves, on purpose.** Of the 13 false matches that remain, 10 satisfy the definition: adjacent words in any order and letter case, with one edit or a middle name. `mark down`, `Hugh Grant, Alice Moore`
and `Marta Lopez` could be rejected by their case or their neighbours, but the same rules would drop `Paid Rossi, Maria Luisa` and a note in lower case. A false match costs a reader seconds, and a miss is invisible.

The screening benchmark is unchanged by all this: 12.4 to 14.2 s, and the same 43,286 matches. Its names have two words, so it does not measure the further reads of longer ones.

Wrong on the way: patterns that began with `[\s,(]+` took 2 s on 4,000 spaces, and one reading per note was quadratic too. `Hans Born Meyer` and `Tan Nee Wah` were read as birth names, which left one word to search.

Terms got the cheap half of this. `terms/respellings.py` adds joined, split, abbreviated and padded spellings as possible matches on the query's side, so the index is unchanged, and the notice names the spelling.
An attached extension and an account inside a longer number need keys in the index, and remain known issues.

## Further readings that were rejected

| Reading, as a fuzzy match that needs a boundary | Held-out pairs, precision / recall | Why not |
|---|---|---|
| None | 0.80 / 0.85 | |
| Without the first word, which may be an unlisted title | 0.80 / 0.87 | `ROSSI MARIA ANNA` then lists every `Maria Anna`, and names that repeat words exceed the matcher's step limit again |
| The given name's initial, in either order | 0.80 / 0.87 | The pairs have no namesakes, but in a bank it would list every `M. Rossi` as a hit |

Both belong among the possible matches, which names do not have: that needs a second table in the request, which a bank at level 1 refuses. It was not built. Nicknames and other scripts need word lists.
They [became possible matches later](bugs/names-miss-without-notice.md), without such a table.
