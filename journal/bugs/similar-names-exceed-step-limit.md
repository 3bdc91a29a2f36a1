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

**Limit.** The last row stays a refusal, because names that repeat a word have factorially many assignments. The message now says to send fewer. A watch still counts such a document as a match, since a miss would be worse.

**Tests.** `test_names_that_share_words_are_decided` and `test_many_steps_change_no_match` in `tests/terms/test_names.py`.
