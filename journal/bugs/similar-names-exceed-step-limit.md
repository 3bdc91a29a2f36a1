# Names with common words failed a search, and gave false watch events

**Found by** a tester. With 64 names of the form `X General Trading LLC`, one short document exhausted the matcher's steps. The search got `limit_exceeded`, and a watch took the undecided document for a match.

**Cause.** Each word of a started match visited, and was charged for, the keys of all names with that word. So the steps grew with the square of those names.

**Fix.** A binary search finds the keys of the one name. That passed the tester's case, but names with a longer common part still failed. So after 1,024 steps and one per word,
one pass over the text excludes each name that lacks a required word there.

Milliseconds for 64 names, the best of five calls on a busy machine:

| Common words | Text | Before | Binary search | Both |
|---|---|---|---:|---:|
| `General Trading LLC` | 1 mention of another company | Failed | 0.14 | 0.17 |
| | 1,000 mentions | Failed | 134 | 3.5 |
| | All 64 names | Failed | 8.3 | 8.6 |
| | 12,000 other words | 1.9 | 1.1 | 1.2 |
| `bin Ali bin Saud Al Saud` | 1,000 mentions | Not run | Failed | 7.4 |
| | All 64 names | Not run | Failed | Failed |

**The last row** was fixed later, by three changes. The first and the last together did not suffice. A cache skips an assignment that another order of equal words has reached. After 256 steps per word,
names are excluded for each block of 16 words, by the words that a match from there can reach. A short text may take 4M steps instead of 65,536, as one of 4,096 words could already.
The list of all 64 names now takes 90 ms. An undecidable text takes about 0.3 s before its refusal.

**Limit.** A name with nine words that are only two distinct ones still has too many assignments, if a document lists many such names. A watch counts that document as a match, since a miss would be worse.

**Tests.** `test_names_that_share_words_are_decided` and `test_many_steps_change_no_match` in `tests/terms/test_names.py`, and `test_list_of_names_that_repeat_words_matches_each_as_if_it_were_alone`.
`test_names_with_nine_repeated_words_match_a_list_of_them_all` is an expected failure.
