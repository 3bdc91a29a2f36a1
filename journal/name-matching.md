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
