# Term statistics in rounds

## Problem

Hybrid ranking needs consortium-wide document frequencies. They travelled in the same masked payload as the weight
update, so a consortium without training pairs never got any. One round without pairs raises nDCG@10 on SciFact from
0.589 to 0.695 (a three-site cluster's model, searched exactly).

## Options

| Option | Outcome |
|---|---|
| One sum, in which sites without pairs send a zero update | Not built. With one site that trains and two that do not, the "sum of three" is that site's update. |
| One key exchange, with a second set of masks among the training sites | Not built. The revealed seeds would open both sums, so each needs its own seeds, survivor list and threshold anyway. |
| Two runs of the protocol, one after the other | Not built. The runs would split the round's time, and each would wait for the same silent site. |
| **Two runs that pass through the phases together** | Chosen. The state machines and their collusion bounds are unchanged. A site repeats the key exchange, and uploads 2.1 MB more. |

Signatures name their sum. Otherwise a coordinator could replay "no training pairs" in the statistics to lower that threshold.
A site without shared documents abstains from the statistics, because its zeros would hide nobody. One job computes both
contributions, so a site whose training misses the deadline drops out of both.

The simulation runs both sums under the same faults. 3,000 seeds showed no violation; 922 unmasked the weights and 1,112 the
statistics. It detects the removal of the three-site minimum.

## The round after the first load

The coordinator polls every site anyway, so sites add their document count, to one significant digit. The rounding reveals
less, and lets a load that never stops count as ended once it grows slowly in relative terms.

A program that loads documents and then starts a round would sometimes have met a 409 from a round that it could not foresee.
So a requested round cancels this one. The limits of 5,000 documents and 30 s were not tuned. With SciFact's 5,183 documents at three
sites, the version was committed 33 s after the load, on a shared machine.
