# Text normalisation

The term index answered "no match" for identifiers with dots, lettered IBAN groups, other scripts' digits, invisible
characters, Turkish capitals and omitted accents, and it matched `(202) 555-0143` with `(312) 555-0143`. There were three
grammars: regular expressions for queries, C for documents and other expressions for training. Each called
`unicodedata.normalize`, which is quadratic in a run of combining marks.

Timings are indicative: CPU time, the best of five, on a machine that was busy with other work.

## Decisions

**Folding maps each code point by itself.** Python builds a table from the Unicode database (80 ms, once per process),
and C applies it without the GIL. Decomposing and dropping accents needs no context. The marks that stay, such as Indic
vowels, would need canonical ordering, so a word's hash adds them up instead. Keeping NFKC and translating afterwards
was not built: it turns `™` and `¹` into part of the preceding word before any rule can see them.

**One tokeniser and one set of patterns** serve documents, queries and terms. Documents still index every run of groups,
and queries look up whole identifiers only. No query is parsed with a regular expression any more, which also removes
the possessive groups that Python 3.11.2 matches wrongly.

**A term has alternative readings.** `invoice 1234 5678` must match both `Invoice: 12345678` and `invoice 1234, 5678`.

| Option | Why not |
|---|---|
| Choose one reading by the digit count, as before | Any threshold loses either `March 15 2024` or `case 654 321` |
| Index runs across all punctuation | `123456` would match `1234.56` and `123, 456` |
| Send the readings, and verify them against the document's keys | Chosen. A term that is one identifier is still one key, and reads no document. |

**A zero-width space is read in both ways.** It occurs inside words and between them. Only texts that have one pay.

**An IBAN ends at its country's length.** A checksum would accept one wrong length in 97, and no mistyped number.

**The encoder keeps its own normal form,** because stored vectors depend on it. Long runs of marks are decomposed and
sorted first, which leaves the result identical: 260 kB of marks took 15.9 s and take 0.14 s (one run each). Truncating
such runs would have changed vectors. The first version searched all text for runs, and made Cyrillic prose eight times
slower (8 to 65 µs per document); it now looks at every 16th character first.

**Training finds spans in the folded text and removes them from the original.** Training on folded text would teach
features that serving never produces. It keeps its broader rule for digits, because removing too much costs little.

**Chunks overlap.** Better cut points alone cannot protect a name, which nothing recognises. Overlap alone would need
more than half of a 100-character chunk for a long identifier, and a cut inside one would index its fragments. So cuts avoid
recognised identifiers, and chunks overlap by 40% or 100 characters, whichever is less, except at a blank line.

## Cost

| | Before | After |
|---|---|---|
| Indexing 80 Latin words | 8.8 µs, 130 bytes | 8.6 µs, 130 bytes |
| 80 Cyrillic words | 20 µs, partly under the GIL | 15 µs |
| 70 hexadecimal words | 156 µs, 7.6 kB | 177 µs, 8.3 kB |
| Ten lines of a statement | 20 µs, 1.0 kB | 46 µs, 1.8 kB |
| A query without digits | 0.8 µs | 1.0 µs |
| A query with a card number | 19 µs | 7 µs |
| A query with 1,630 account numbers | 12 ms | 1.0 ms |
| Verifying a phrase in 256 KiB | 5.7 ms under the GIL | 2.5 ms without it |
| The same with 128 words that match everywhere | 15 ms | 64 ms |
| Removing identifiers from 80 words | 8 µs | 33 µs |

A statement's index grows because a date with dots now starts runs, as one with dashes always did, and amounts have keys.

30,000 random pairs of spellings of the same groups were compared with the earlier rules. That showed that
dropping the runs that start with a long word, which saved 3% of the index, lost `invoice259359` against `invoice 259359`,
so they stay. The other losses that were sampled are intended: `334084/1312` no longer finds `334084` alone, and `536775.11` is an amount.
