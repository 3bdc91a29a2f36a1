# `names` and `screen` missed initials, rare titles and metadata without a notice

**Found by** testers. `screen` exited with 0 for `Maria Rossi` beside `M. Rossi` or a field `customer` with that name, for `Barrister Ngozi Eze` beside `Ngozi Eze`, and for `POPESCU ION VASILE` beside `CREDIT POPESCU ION RENT`.

**Cause.** Names had hits but no possible matches, and [as hits](../name-matching.md#further-readings-that-were-rejected) those readings list namesakes.

**Fix.** They give the notice `possible_match`. The earlier plan needed a second table in the request, which a bank of 0.2.0 refuses. But the table already has the hash of each word and of its first letter,
so a node derives the further readings itself (`terms/possible_names.py`), and the protocol is unchanged. A candidate that is read anyway is also tried with `and` as `&`, and without the line numbers of a payment message.

Each word of a metadata value gets a key, which only the released fields expose. A row with a name's first word and another is read, also if two fields hold them.

Reads are bounded as for terms, and an undecided name counts as possible. Too many candidates are first divided by name, and after the first reads narrowed to adjacent words, or in metadata to the last word: `a`, `I` and `s` are in most texts, so `Maria Smith` would otherwise always get a notice.

`Maria de la Cruz` now also has the reading `dela`, and a printed list of names one per name. Those are hits.

**A tester's finds in the first version.** It had keys only for pairs of capitalised words, and so cleared `Gazprombank`, `3M Company` and long Arabic names. It missed `J.R. Smith`, `JR SMITH`, and `M. Garcia` for `Maria Garcia Lopez`.
It took `a small amount` for `Anna Small`, and 1,500 values `Bank of England` for `Bank of Nordvik`. Those scripts pass now.

**Rejected.** Hits in metadata: every chunk of a record would be one, and watches would have to follow. Dropping any outer word in any text: `Juan Carlos Perez` would get a notice for every `Juan Carlos Garcia`, so that applies only in capitals, which show no boundary.

**Result.** Of the 102 held-out, model-labelled pairs, 55 of the 61 true ones now give a hit or a notice, instead of 52. One of the 41 others gets a notice. The first two examples above are among those pairs, so they are not independent.

**Cost.** More runs of `screen` exit with 1, and at a large bank most common names will get a notice for an initial. In one process with 100,000 notes, a search of 64 names took 20 to 27 ms of CPU instead of 11 to 13 ms,
in three alternated runs of 20. One name took about 1 ms instead of 0.6 ms, and 4.6 ms in the first run. The keys' size was not measured. A bank of 0.2.0 gives no such notice, and an upgraded one finds metadata only after its term index is rebuilt.

**Open.** Nicknames and other scripts need word lists. In metadata, an initial or a misspelt word is not found. Watches ignore possible matches.

**Tests.** `tests/terms/test_possible_names.py`, and `test_screening_fails_for_a_name_that_a_document_has_with_an_initial`.
