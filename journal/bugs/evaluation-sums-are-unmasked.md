# Sites send the coordinator more than model updates (open)

**Found by** the review of the manual, as [contradiction 1](manual-contradictions.md).

**Symptom.** The specification says that sites send only model updates. Term counts qualify: they are masked and become part of the model. Each site's evaluation sums
and rounded document count do not. The number of identifier probes is the site's exact number of shared documents, up to 128.

**Cause.** Masks hide a harmful update, so only an evaluation on the sites' own data can reject it. The round after the first load needs the counts.

**No complete fix keeps the release gate.** Its decision depends on the sites' held-out pairs, which no update contains, so some function of them must leave the sites.
A third secure sum would hide each site's share, but not the total. It was not built: it needs every contributor's secrets until after `evaluate`, so
one node's restart in that phase would fail a round of three sites, with [no further attempt allowed](round-unmasks-two-sets.md).

**Test.** The expected failure `test_evaluation_report_does_not_reveal_the_document_count` in `tests/known_issues/test_inference.py`.
