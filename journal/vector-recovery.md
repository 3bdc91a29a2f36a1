# Recovery of document vectors from scores

## Problem

Each score is one linear equation in a document's vector, so 128 determine it. We looked for a default that raises this
cost without hurting ranking, or a member that sends 3,000 queries/s under one token.

`python -m benchmarks.vector_recovery`: 100,000 synthetic unit vectors in 200 topics, exact search, one seed. Orthonormal
probes assume that a filter or a required term keeps the target among the hits. Real vectors were not measured.

## Rounded scores

| Step | Cosine after 32 / 64 / 128 / 512 probes | Recall@10 when ranking by rounded scores |
|---|---|---|
| None | 0.499 / 0.706 / 1.0000 / 1.0000 | 1.000 |
| 0.01 | 0.499 / 0.705 / 0.9995 / 0.9999 | 0.919 |
| 0.02, the most that the API's tolerance allows | 0.498 / 0.704 / 0.9979 / 0.9995 | 0.850 |
| 0.1 | 0.475 / 0.672 / 0.9515 / 0.9873 | 0.472 |
| 0.25 | 0.366 / 0.522 / 0.7415 / 0.9111 | 0.182 |

A coordinate is about 0.09, so rounding destroys the ranking long before it hides the vector. The recall is that of hits
from different sites; within one site, the owner could keep the exact order.

## Quotas per user

By arithmetic: a quota of q queries a minute allows q / 128 sets of probes, and each set recovers every document that stays
among its hits. The batch client needs q = 180,000. Even q = 60 allows 675 sets a day. The owner can verify only the member,
not the pseudonym, and a quota per member exists.

## An alert to the owner

The signal would be one document that is returned to one member many times. Documents that reach a limit under ordinary queries:

| Queries | 32 returns | 64 | 128 |
|---|---|---|---|
| 18,000 | 0 | 0 | 0 |
| 180,000: one minute at 3,000 queries/s | 8,400 | 112 | 0 |

So the window must be about a minute or less at that load, and probes that are spread over two windows pass. The ordinary queries
alone gave the 200 most returned documents with cosine 0.957: at that volume there is no behaviour to detect. A larger site has
proportionally fewer returns per document, which lengthens these times. For members with little traffic an alert would work, at the
price of a counter per member and document in every search; a quota bounds the same members without that.

## Decision

None is turned on. Private documents, quotas per member and blocks remain the controls, and docs/reference/security.md states the risk.

## Countermeasures in brief

These countermeasures are
not used, because `python -m benchmarks.vector_recovery` finds on 100,000 synthetic vectors that none helps at ordinary load:

| Countermeasure | Result |
|---|---|
| Scores rounded to 0.01 | 128 queries still give the vector with cosine 0.9995, and the recall@10 of a merge by such scores is 0.92. Rounded to 0.1: 0.95 and 0.47. |
| A quota per user | One that admits a batch client's 3,000 queries/s admits 128 queries in 43 ms. The asking member also chooses the pseudonyms. |
| An alert when one document is returned to one member 64 times in a minute | One minute of 3,000 ordinary queries/s raises 112 alerts, and 64 chosen queries already give cosine 0.71. |
