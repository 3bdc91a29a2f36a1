# Secure aggregation and the phases of a round

## Problem

A plain update reveals a site's words, so the coordinator may see only a sum. Sites drop out, 40 of them may
share one machine with the search load, and a round must still end on time. All figures below come from one
32-core AMD EPYC machine that other work shared; CPU times are the best of three runs.

## Training comes before the key exchange

In the published protocol, sites advertise keys first and send their masked input third. Here a site advertises
keys only after it has trained. Training is the long step, and the one that finds no pairs or a NaN. A site lost
there has no masks yet, so it costs no reconstruction, and another of its nodes can take over. The other order was
not built.

## Who counts toward the threshold

| Base of the strict majority | Verdict |
|---|---|
| All members | Safe, but no round succeeds once half of the banks have no pairs or opt out. |
| The sites that advertised keys | The coordinator could call 37 of 40 sites unreachable and obtain the sum of any three. |
| All members but those with a signed abstention | Chosen. Each site computes it from its own consortium file. |

Signing keys and the survivor list is not enough at a strict majority. With 5 sites and threshold 3, the
coordinator can tell site A that only D and E shared their seeds, and then tell B and C that the survivors are
A, B and C. The shares of A's self mask and of the keys of D and E then remove all of A's masks. So the signed
header of an update also covers the set of peers that it was masked with, and a site confirms a survivor list only
if every header agrees with its own. `test_survivor_that_masked_with_other_peers` builds this case.

## From a majority to two thirds

The first threshold was ⌊n/2⌋ + 1, and the documentation claimed that isolating an update took as many colluders. That holds only while all
follow the protocol. A coordinator can send half of the honest sites a survivor list with a site and the other half one without it. Colluders
confirm both; one half then reveals that site's self seed, and the other its mask seed. That takes 2t - n colluders.

| Threshold | Of 40 sites: colluders that suffice | Tolerated dropouts |
|---|---|---|
| ⌊n/2⌋ + 1 = 21 | 2 | 19 |
| **⌊2n/3⌋ + 1 = 27** | 14 | 13 |

Small consortia pay most: six sites tolerate one dropout instead of two. Colluders gain nothing by abstaining:
a abstentions lower 2t - n by at most a. `test_threshold.py` runs both cases on the real state machines.

## A bank that leaves or joins

The coordinator forgets a leaving bank before the sites do, and learns of a joining one after them. It proposed its own threshold, which the sites
refused, so every round failed meanwhile at about half of the consortium sizes.

| Option | Verdict |
|---|---|
| Sites accept the coordinator's members, or those of the signed rollout record | The coordinator signs that record, so it could lower the threshold alone. |
| The coordinator always adds one | Costs a dropout in every round, and covers one bank only. |
| Sites advertise their members; the coordinator takes the highest threshold | One site with a wrong file fails every round. |
| **The same, among the thresholds that enough participants accept** | Chosen. A site that requires more refuses, and is a dropout. |

## Waiting

One long call per step cannot tell a frozen site from a busy one. The coordinator polls instead, and drops a site
after 10 s without an answer. On a 4-site cluster with 8,192 buckets and a load average near 100:

| Fault | Round |
|---|---|
| None | 2.1 s (the first, which starts the workers) |
| No site has pairs | fails after 0.4 s |
| One node killed | 1.1 s, all sites contribute |
| One node paused | 12.1 s, all sites contribute |
| One site paused / killed | 11.5 s / 10.8 s |
| Two of a site's three nodes paused | 20.2 s |

In the last case the remaining node answers polls while it waits for a shard quorum, so the silence counts only
from that step's failure. A paused node is slow because the coordinator, the sampler and the model download each
have their own timeout for it.

With the default encoder and 40 sites of one node each, a round took 7.1 s: train 1.7, share 0.1, mask 2.0,
aggregation and storing 0.9, evaluate 2.2. With 8 sites frozen in the mask phase it took 15.3 and 14.4 s: 10.0 s of
waiting, and 2.2 s instead of 0.9 s for the aggregation. The coordinator's peak resident memory was 520 MB.

## CPU and bytes

Applying 40 masks to 8.4 million parameters:

| Block | 16-bit words (17 MB) | 32-bit words (34 MB) |
|---|---|---|
| 32 KiB | 121 ms | 211 ms |
| **128 KiB** | **90 ms** | 175 ms |
| 512 KiB | 91 ms | 204 ms |
| Whole payload per mask | 218 ms | 492 ms |

Both shared secrets are 16-byte seeds, one Shamir block each; the X25519 key is derived from its seed. Splitting
one seed among 40 sites took 11 ms with PyCryptodome, and reconstructing it from 21 shares 24 ms; a prime field
has since replaced it ([round-cost.md](round-cost.md)).

Wrong guess: I first quantized only the non-zero coordinates, expecting sparse updates. With 5,000 pairs of
30 to 120 words, 99.9% of the coordinates change, and that version took 163 ms with several full-size temporaries.
Dense blocks of 32,768 values take 53 ms. For 40 sites, rounding adds noise of norm 1.4 to an update of norm 20,
whose largest coordinate was 0.18.

## Quality

nDCG@10 on Banking77 after 30 rounds over 40 sites, with 8 random sites absent from each round:

| Aggregation | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|
| Plain averaging | 0.8610 | 0.8586 | 0.8633 |
| 16-bit quantization, as masking requires | 0.8610 | 0.8585 | 0.8634 |
| The default: also identifier removal and held-out pairs | 0.8587 | 0.8570 | 0.8604 |

The masks cancel exactly, so this was computed without them. The release gate accepted all 90 rounds of the last
row. Identifier removal and the held-out split were not measured separately.

## Simulation

100,000 seeds, with 1 to 7 sites and real cryptography, showed no violation. 44,659 rounds produced a verified
aggregate. The others failed in time, 45,276 of them in the train phase, since many seeds have timeouts shorter
than the training. The checks catch a sum without deduplication and a round without deadlines.

## The round as implemented

The weight updates and the statistics are separate secure sums. They pass through the phases together, but each has its own
participants, threshold, keys and survivor list. A sum with too few sites is never unmasked, and the round commits the other.
If too few of the sites that trained remain to evaluate, the statistics are evaluated and committed alone. A pretrained model trains
and is evaluated in a process of its own, which ends with the round.

The coordinator calls one node per site and polls until the step has a result. Every step is idempotent.
In a consortium with a [vocabulary](names-in-models.md#the-protocol), its sum comes first. The phases below then share the remaining time, and keep each site's node in `train` too.

| Phase | The site | Deadline |
|---|---|---|
| `train` | Samples up to 16,384 pairs of each kind and 2,048 documents, removes identifiers, counts terms, trains and clips. It signs fresh public keys, or an abstention. | 50% |
| `share` | Verifies all participants, and sends each an encrypted [Shamir share](../docs/reference/security.md#cryptography) of its two seeds. | 56% |
| `mask` | Masks its update and its term counts. The coordinator downloads them and adds them to the sums. | 72% |
| `confirm` | Signs the list of survivors: the sites whose update is in the sum. | 76% |
| `unmask` | Verifies that as many sites as the threshold signed the same list, and reveals one share per peer. | 80% |
| `evaluate` | Downloads the candidate, compares it with the best version, and reports sums. | 93% |

Deadlines are shares of the first nine tenths of `round_timeout_s`, counted from the start of the round; the last
tenth is for publishing. A site is dropped from the round when it misses a deadline, when a step fails twice, or
when it is silent for 10 s (or a quarter of the round's time, if that is shorter). A step that fails because a process is unavailable to the node, as in a
download, is repeated for that time instead, and tried at least four times. In `train` and `evaluate`,
another of its nodes can take over. A second one also runs the step once a third of the phase has passed, or a write to the first one's disk has
taken 15 s. In the other phases, a restart of the node is a dropout, because the secrets exist only
in its memory. A site that drops out after `mask` still counts as a contributor.

If the loss of such a node, or its failed step, fails both sums while a node of its site answers, the round starts again at `train`, with new secrets and
the remaining time. It makes at most four attempts, and none after a sum has passed `unmask`.

## Parameters of the secret sharing

| Property | Value |
|---|---|
| Secret | A 128-bit seed, new in every round |
| Field | Integers modulo the prime 2^130 - 5 |
| Coefficients | Uniform over the field, from the operating system's generator (`secrets`) |
| Evaluation points | 1 to n, by the sorted names of the round's participants. No message carries a point, so none can be zero or repeated. |
| Share | 17 bytes, big-endian, encrypted for its holder with AES-GCM |
| Threshold | Over two thirds of the members that have not abstained. Each site refuses a lower one. |
| Wrong shares | The coordinator checks every recovered seed against its owner's signed digest or public key, and fails the round on a mismatch. It cannot tell which site sent the wrong share. |

Key agreement uses X25519, and masks use AES-128-CTR. Sites sign their statements with their node certificates.

## Further rules of a round

### The first load

One round starts by itself when the sites together hold `first_round_document_count` documents, enough sites for a round hold some,
and no site's count has changed for 30 s. Sites report their counts to one significant digit. It does not start once any round has
counted 1,000 documents. If it fails, it starts again when a count changes or a site returns. A requested round cancels it.

### Opting out and excluding terms

| In the site's [policy](../docs/how-to/access-control.md#policy) | Command | Meaning |
|---|---|---|
| `train` | `tenbridge policy train off` | Opts the site out of training, term statistics and evaluation. It still serves search. |
| `excluded_terms` | `tenbridge policy exclude "Maria Lopez"` | Words and phrases, such as customer names, that must not reach a model |

A change applies from the next round on. The same keys in a node's `config.toml` only make the policy stricter, once
each time that they change: `train = false` turns training off, and terms are added. The site abstains until every node
has reported its file at least once, and while it is [closed](../docs/how-to/backup.md#reopen-the-site); the node's log then says why.

### The two sums

Weight updates and term statistics are separate secure sums, each with its own participants and threshold. A sum with too few sites is
never unmasked, and the round commits the other. `GET /v1/rounds/{round}` shows which succeeded:

| Sums that succeed | New in the version | `contributors` | `statistics_contributors` | `training_skip_reason` |
|---|---|---|---|---|
| Both | Weights and statistics | The sites that trained | The sites that counted | null |
| Statistics | Statistics | The sites that counted | The same | Why too few sites trained |
| Weights | Weights | The sites that trained | Empty | null |

### Phases

After the [vocabulary](../docs/internals/training.md#the-vocabulary), if there is one, a round runs `train`, `share`, `mask`, `confirm`, `unmask` and `evaluate`.
Each site samples up to 16,384 pairs of each kind and 2,048 documents.

A site drops out if it misses a [phase's deadline](#the-round-as-implemented), fails a step twice, or is silent for 10 s
(or a quarter of the round's time, if shorter). Another of its nodes can take over only in `train` and `evaluate`. After `mask`, a dropout still counts as a contributor.
If losing a node fails both sums while its site answers, the round starts again, for at most four attempts.

### How many sites a round needs

These rules apply to each sum. A site *abstains* from both when it has opted out, from the statistics when it has no shared
documents, and from the weights when it has no training pairs or computed a non-finite update. The *threshold*
is t = ⌊2n/3⌋ + 1, for the n members that did not abstain. Unreachable sites stay in that count.

- `train`, `share` and `mask` need the threshold, `min_round_participants`, and three sites, whichever is largest.
- The later phases need the threshold.
- A consortium of one or two sites does not need three. Its models record `private_updates: false`.

An abstention lowers n, and with it the tolerated colluders below. `min_round_participants` keeps a round from running with too small an n.

A round survives n - t dropouts. Colluders are sites that share their secrets with the coordinator. While all follow the
protocol, t - 2 of them learn no other site's update, since the sum holds two that they do not know. If they deviate and confirm
two different survivor lists, the limit is also 2t - n - 1.

| Sites, n | Threshold, t | Tolerated dropouts | Tolerated colluders that follow the protocol | Tolerated colluders that deviate |
|---|---|---|---|---|
| 3 | 3 | 0 | 1 | 1 |
| 4 | 3 | 1 | 1 | 1 |
| 5 | 4 | 1 | 2 | 2 |
| 6 | 5 | 1 | 3 | 3 |
| 7 | 5 | 2 | 3 | 2 |
| 8 | 6 | 2 | 4 | 3 |
| 9 | 7 | 2 | 5 | 4 |
| 10 | 7 | 3 | 5 | 3 |
| 40 | 27 | 13 | 25 | 13 |

Each site computes the threshold from its own consortium file, and refuses a lower one. The coordinator uses the highest that the
participants require and can reach. So a bank that is [joining or leaving](../docs/how-to/deployment.md#a-bank-joins) counts as a dropout while
the sites list it and the coordinator does not.

A round fails as soon as too few sites remain for both sums, and publishes nothing. Its `failure_reason` names the missing sites.

### Identifier removal

Before training and before counting terms, a site removes:

| Kind | Rule |
|---|---|
| Account, card and phone numbers | Six or more digits, also in groups (`4111 1111`, `12-34-56`) or mixed with letters (`AB12-CD34-EF56`, `QB71 XD38 ZF59`), whatever spaces and punctuation are between the groups. This includes full dates and large amounts. |
| IBANs | With or without spaces, in either letter case |
| E-mail addresses | Anything of the form `name@domain` |
| `excluded_terms` | Whole words, whatever punctuation is between them |

All are found in the [normalised](../docs/reference/filters.md#normalisation) text, so letter case, accents and invisible characters hide none.
A sample holds the first 8,192 characters of a document, less the last 512 of a truncated one, which may hold a part of an identifier.
Names are removed only if they are listed, or by the [vocabulary](../docs/internals/training.md#the-vocabulary). Indexed text is not changed, so identifiers stay searchable. The sample
is kept under `data_directory/training/` and removed when the round ends or times out, and when the node starts.
