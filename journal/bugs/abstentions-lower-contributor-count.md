# Abstentions leave fewer contributors than P7's check requires (open)

**Found by** the review of the manual, as [contradiction 9](manual-contradictions.md).

**Symptom.** Two of five sites opt out, and the round commits with three contributors. P7's row requires "distinct contributors from over two
thirds of the sites", which is four.

**Cause.** The guarantee itself holds: each update counts once, and the round ends. The count is in the column of the check, where it is a
necessary condition of a commit, and `check_committed_round` applies it to all members. The product applies it to the n members that have not signed an
abstention. The two are equal without abstentions. The 2 s in that row are the checker's tolerance; the product aims at `round_timeout_s`.

**No fix keeps the other promises.** `docs/internals/training.md`, `configuration.md` and `security.md` of 4c9f90c promise the threshold ⌊2n/3⌋ + 1, and that a round survives
n - t dropouts. In the run above n = t = 3 and no site drops out, so they require a commit. P7's check forbids it.

| Option | What it breaks |
|---|---|
| Count all members | That promise. Once a third of the banks has opted out or has no pairs, no round trains. |
| Abstaining sites contribute masked zeros | That promise, if they stop after `train`. The minimum of three real updates still needs the present count, and `contributors` would name sites that opted out. |
| Reword P7 | It weakens a released promise. |

`min_round_participants` = ⌊2 × members / 3⌋ + 1 enforces P7's count, at the first option's cost.

**Test.** `test_sums_have_contributors_from_over_two_thirds_of_all_sites` in `tests/known_issues/test_training.py`: an expected failure by default, and passing with that setting.
