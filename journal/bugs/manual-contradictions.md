# The manual contradicted itself

**Found by** a review of the promises of the specification and the manual, which listed 18 contradictions. **Cause:** a limit was recorded on the page of
its component, and the page with the promise was not revisited.

| | Subject | Outcome |
|---|---|---|
| 1 | Sites send more than model updates | The manual agrees with itself, but not with the specification. **[Open](evaluation-sums-are-unmasked.md)** for evaluation sums and a rounded document count, as the README says. |
| 2 | A deleted document "never appears again" | **Open** for a restore, as the README says. A late bank is listed as missing, and never answers under another version. |
| 3 | Vectors, text and queries stay with their owner | **Open:** none is sent, but [members can infer them](../vector-recovery.md), and confirm a passage word by word. That cannot be refused: a search with terms must omit no match. Each page with the promise links to the risk, and the README lists it. |
| 4 | Wrong scores after damage | The product verifies each read of an index. The exception is gone. |
| 5 | An answer before `timeout_ms` | [Admission](filtered-burst.md) was fixed. The README lists the cases that remain. |
| 6 | The read limit's result | Both statements were half of the rule. Both pages give all of it. |
| 7 | A failed round publishes nothing | The product was fixed, except for a loss of the registry that the README lists. |
| 8 | `send_terms` at a gateway without shard 0 | The product was fixed: that gateway ranks densely. |
| 9 | P7's threshold and deadline | **[Open](abstentions-lower-contributor-count.md):** with abstentions, the two released rules exclude each other. `training.md` and the README say so. |
| 10 | Leaving a late bank behind | The runbook names the minimum coverage, which takes precedence. |
| 11 | The coordinator on the query path | The product was fixed: a site fetches weights from other members. |
| 12 | What a lost disk loses | Both pages name the audit log. The README lists the loss of a gateway's evidence of a rollback. |
| 13 | Site-filtered searches under faults | The promise stands. [promise-check.md](../promise-check.md) has the checker's allowance. |
| 14 | Recall without term statistics | The product was fixed. |
| 15 | One site's counts | **Open,** as 3 is. The table of parties lists what is not sent, and links to the inference. Two exact sums that differ by one dropout always give that site's part, and a round must survive dropouts. |
| 16 | `identifier_sites` | The changelog was wrong: a site that is not searched is in `missing_sites`. |
| 17 | The backup before an upgrade | It is the changelog's first step. |
| 18 | Numbers of coordinators and nodes | The pages gave recommendations as limits. `cli.md` has those of a local cluster. |

**Tests:** those of the linked fixes, and `tests/known_issues/test_inference.py` for 1, 3 and 15. `tests/test_documentation.py` checks only links.
