# What the first fixes after 0.2.0 cost together

4a4d75ae against cb75cb31, alternately, three runs each on an idle 32-core machine. Three sites have three nodes and eight shards each, and SQuAD's paragraphs. One SDK client sends 600 searches of each kind and 300 of each other request, one at a time.

| | 0.2.0: median (range) | After | Fixes on that path |
|---|---|---|---|
| Search of all sites, p50 in ms | 5.72 (5.53 to 6.40) | 6.69 (5.93 to 6.81) | All below |
| Search of another site | 5.05 (5.03 to 5.35) | 5.07 (5.06 to 5.33) | Durable audit records, recall |
| Search of the own site | 5.35 (5.08 to 5.55) | 5.48 (5.45 to 6.29) | Also [a peer's probe](bugs/frozen-host-serves-deleted-document.md) |
| Put | 7.23 (6.95 to 7.42) | 6.77 (6.60 to 6.93) | Cancellations, legacy chunks |
| Get | 2.91 (2.35 to 3.04) | 2.78 (2.64 to 3.05) | |
| Delete | 6.77 (6.26 to 7.17) | 8.21 (7.00 to 8.34) | The record of removals |
| Put of 10,000 documents, in s | 1.27 (1.22 to 1.39) | 1.23 (1.19 to 1.24) | |
| CPU seconds of a whole run, with the cluster's start | 63.9 (58.5 to 64.9) | 71.0 (70.5 to 71.3) | |

The p99 of a search of all sites rose from 8.6 ms (8.5 to 10.2) to 9.9 (9.9 to 10.6). The last column lists candidates: no fix was measured alone here, and the 11% of further CPU time were not profiled.
The segments are too small for the cost of recall to show, and no run had concurrent load.
