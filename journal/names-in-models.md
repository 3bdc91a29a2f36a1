# Names in published models

## Problem

Every member receives every model, and could test it for a guessed name. Three parts carry one: the term statistics (from ten
documents on), the hashed encoder's feature frequencies (no threshold), and the rows that training moves. A planted name in ten
documents of one site was detected in every test, and one in a single document in 86 to 89% with a shadow model.
The only defence was `excluded_terms`. A fix was allowed to cost 0.01 nDCG@10 of the default ranking.

The limit of 16,384 words below was [removed later](bugs/vocabulary-drops-shared-words.md).

## Options

The rates are true-positive rates with a shadow model.

| Option | Outcome |
|---|---|
| `cells-3`: publish a counter, or move a row, only if three sites contributed to it | Needs no new phase, but **does not hide the name**: true-positive rate 0.96 to 0.99 at 600 documents. Trigrams are common, and other sites' features collide with the words in 65,536 buckets. It also costs 0.010 at ten sites, and the coordinator would see which counts are one site's. In `benchmarks/alternatives/shared_cells.py`. |
| `statistics-3`: delete the words of fewer than three sites from the counted texts only | The trained rows still give 1.00 at 600 documents and 0.55 at ten. |
| **`words-3`: delete them from texts and pairs** | Exposure at chance. Costs 0.043 to 0.050 at three sites, up to 0.014 in single runs at five, and at most 0.009 in every run from six on. **Adopted from seven members,** so that one absent site does not exceed the limit. |
| `words-2`: the same with two sites | Costs 0.008 at three sites (worst run 0.0104), so it nearly fits every consortium. Rejected without measuring its exposure: members are the ones who hold models, and one member can be the second site by loading its guesses. It would then get an exact test for a name in one document, which is more than it had. |
| The vocabulary of the previous round, stored in the model | Not built. The first round could neither count nor train, and the model would publish the list. |
| An unkeyed vocabulary sum | Not built. The coordinator would learn that a guessed word is at exactly one site, also for words of pairs. |
| Each site's counts in thermometer code, and publish the third largest | Not built. It shows the coordinator one site's count, and does not cover the rows. |
| An invertible Bloom table, for an exact vocabulary | Not built. About 17 MB at 40 sites, and a decoder, to remove an error of at most 1.5e-5. |
| Delete only capitalised words | Not built. It is a guess about what a name is, and fails on lower-case exports and other scripts. |

## Design

- **The key** comes from parts that ride in the encrypted shares. A part is derived from the encryption key's seed, the only one that unmasking
  never reveals. It lives in one node's memory, so `train` loses its failover: a lost node is a dropout there, as in the later phases.
- **The filter's size.** The prototype had 4 rows of 2^20 cells and no limit on words. By calculation, 40 sites with 50,000 words of their own each would have admitted
  12% of those through collisions, anew in every round. So a site marks its 16,384 most frequent words, and the filter grows with the members.
  The prototype's quality was within 0.001 of the final code's on Banking77 and SQuAD in the completed runs.
- **Held-out pairs** are chosen before the filter, because the split hashes the text. The gate evaluates unfiltered text.
- **Cost.** For 3.4 million characters of SciFact, selecting the words took 0.7 s of CPU and filtering 1.1 s, beside 0.4 s for identifier removal.
  The compressed bits for SQuAD are 72 KB at ten sites and 119 KB at 40.
- **The setting** `vocabulary_member_count` exists because both sides of the trade-off are real: a small consortium may prefer privacy, and one with a lone language quality.

## What it does not fix

I expected the threshold to hide most names. It hides rare *words*. With each word of a name once at three other sites, exposure is as before (last exposure table).
Of about 3,700 pairs of capitalised words inside sentences that one site holds in SQuAD, 15% lose both words, 41% one and 45% none at ten sites; at 40, 13%, 39% and 48%.
A vocabulary of bigrams would remove the pair, but both words' frequencies would still rise together. That needs a bound on each site's influence, and noise.

A site that is alone with its subject loses its statistics. With 2,048 sampled documents of another data set at one site, and Banking77 at nine, after one round without pairs:

| The lone site | Default, unfiltered | Default, `words-3` | Dense, unfiltered | Dense, `words-3` |
|---|---|---|---|---|
| SciFact | 0.666, 0.670, 0.669 | 0.553, 0.557, 0.556 | 0.212, 0.211, 0.207 | 0.223, 0.228, 0.228 |
| SQuAD | 0.867, 0.867, 0.866 | 0.764, 0.765, 0.765 | 0.316, 0.316, 0.316 | 0.376, 0.376, 0.379 |

## Method

`python -m benchmarks.name_exposure`, seeds 0 to 2, exact search. Sites differ in size by up to 15 times, and in topic. "Pairs: no" is one round without pairs. "Yes" adds ten
rounds through the release gate for quality, and three without it for exposure. Each site's sample is drawn once per run. The number seven was chosen on these same test queries.

Each exposure run plants 40, 40 and 8 invented two-word names in 1, 10 and 600 documents of the largest site, and adds a pair for each such document. With SQuAD at ten
sites, that site has only 372 to 453 documents, and a frequent name is in all. 2,000 other names are the negatives. The 14 tests use the IDF codes of a name's terms,
the frequencies and row changes of its words and bigram or of all its features, and their sums; eight of them compare with a shadow model, trained on the same samples without
the names. A cell is the best test's mean over nine runs. Choosing the best of 14 on 72 names lifts chance to an AUC of about 0.55. Planting all names
together breaks other bigrams, which probably understates the unfiltered figure for one document. Exposure was not measured for pretrained encoders, which get the same filtered text.

## Exposure

AUC / true-positive rate at 1% false positives, from the model and version 1 alone:

| Design | Sites | Pairs | Runs | 1 documents | 10 documents | 600 documents |
|---|---|---|---|---|---|---|
| cells-3 | 3 | no | 9 | 0.52 / 0.01 | 0.58 / 0.02 | 0.82 / 0.24 |
| cells-3 | 3 | yes | 9 | 0.52 / 0.02 | 0.58 / 0.02 | 0.79 / 0.18 |
| cells-3 | 10 | no | 9 | 0.57 / 0.02 | 0.77 / 0.14 | 0.96 / 0.81 |
| cells-3 | 10 | yes | 9 | 0.57 / 0.03 | 0.76 / 0.10 | 0.94 / 0.79 |
| statistics-3 | 3 | no | 9 | 0.52 / 0.01 | 0.51 / 0.02 | 0.52 / 0.03 |
| statistics-3 | 3 | yes | 9 | 0.76 / 0.02 | 0.93 / 0.35 | 1.00 / 1.00 |
| statistics-3 | 10 | no | 9 | 0.52 / 0.02 | 0.51 / 0.02 | 0.56 / 0.03 |
| statistics-3 | 10 | yes | 9 | 0.75 / 0.03 | 0.93 / 0.21 | 1.00 / 1.00 |
| unfiltered | 3 | no | 9 | 0.77 / 0.08 | 1.00 / 1.00 | 1.00 / 1.00 |
| unfiltered | 3 | yes | 9 | 0.87 / 0.08 | 1.00 / 1.00 | 1.00 / 1.00 |
| unfiltered | 10 | no | 9 | 0.77 / 0.07 | 1.00 / 1.00 | 1.00 / 1.00 |
| unfiltered | 10 | yes | 9 | 0.84 / 0.06 | 1.00 / 1.00 | 1.00 / 1.00 |
| words-3 | 3 | no | 9 | 0.52 / 0.01 | 0.51 / 0.02 | 0.52 / 0.03 |
| words-3 | 3 | yes | 9 | 0.53 / 0.02 | 0.51 / 0.02 | 0.55 / 0.03 |
| words-3 | 10 | no | 9 | 0.52 / 0.02 | 0.51 / 0.02 | 0.56 / 0.03 |
| words-3 | 10 | yes | 9 | 0.53 / 0.02 | 0.51 / 0.02 | 0.57 / 0.03 |

With the shadow model:

| Design | Sites | Pairs | Runs | 1 documents | 10 documents | 600 documents |
|---|---|---|---|---|---|---|
| cells-3 | 3 | no | 9 | 0.61 / 0.03 | 0.75 / 0.34 | 0.99 / 0.96 |
| cells-3 | 3 | yes | 9 | 0.61 / 0.03 | 0.75 / 0.34 | 0.99 / 0.96 |
| cells-3 | 10 | no | 9 | 0.70 / 0.36 | 0.87 / 0.56 | 1.00 / 0.99 |
| cells-3 | 10 | yes | 9 | 0.70 / 0.36 | 0.86 / 0.56 | 1.00 / 0.99 |
| statistics-3 | 3 | no | 9 | 0.52 / 0.01 | 0.51 / 0.02 | 0.52 / 0.03 |
| statistics-3 | 3 | yes | 9 | 0.77 / 0.29 | 0.94 / 0.51 | 1.00 / 1.00 |
| statistics-3 | 10 | no | 9 | 0.52 / 0.02 | 0.51 / 0.02 | 0.56 / 0.03 |
| statistics-3 | 10 | yes | 9 | 0.82 / 0.27 | 0.96 / 0.55 | 1.00 / 1.00 |
| unfiltered | 3 | no | 9 | 0.93 / 0.86 | 1.00 / 1.00 | 1.00 / 1.00 |
| unfiltered | 3 | yes | 9 | 0.93 / 0.86 | 1.00 / 1.00 | 1.00 / 1.00 |
| unfiltered | 10 | no | 9 | 0.95 / 0.89 | 1.00 / 1.00 | 1.00 / 1.00 |
| unfiltered | 10 | yes | 9 | 0.95 / 0.89 | 1.00 / 1.00 | 1.00 / 1.00 |
| words-3 | 3 | no | 9 | 0.52 / 0.01 | 0.51 / 0.02 | 0.52 / 0.03 |
| words-3 | 3 | yes | 9 | 0.53 / 0.02 | 0.52 / 0.02 | 0.55 / 0.03 |
| words-3 | 10 | no | 9 | 0.52 / 0.02 | 0.51 / 0.02 | 0.56 / 0.03 |
| words-3 | 10 | yes | 9 | 0.53 / 0.02 | 0.51 / 0.02 | 0.57 / 0.03 |

With `--shared-words`, without and then with the shadow model:

| Design | Sites | Pairs | Runs | 1 documents | 10 documents | 600 documents |
|---|---|---|---|---|---|---|
| words-3 | 10 | no | 9 | 0.70 / 0.03 | 1.00 / 1.00 | 1.00 / 1.00 |
| words-3 | 10 | yes | 9 | 0.68 / 0.04 | 1.00 / 1.00 | 1.00 / 1.00 |

| Design | Sites | Pairs | Runs | 1 documents | 10 documents | 600 documents |
|---|---|---|---|---|---|---|
| words-3 | 10 | no | 9 | 0.93 / 0.87 | 1.00 / 1.00 | 1.00 / 1.00 |
| words-3 | 10 | yes | 9 | 0.95 / 0.90 | 1.00 / 1.00 | 1.00 / 1.00 |

## Quality

nDCG@10 of the default and the dense ranking. The first figure is the unfiltered mean. The others are the mean change and, in brackets, the worst seed's.

| Data | Sites | Pairs | default: unfiltered | cells-3 | words-3 | words-2 |
|---|---|---|---|---|---|---|
| banking77 | 3 | no | 0.671 | +0.0127 (+0.0117) | +0.0134 (+0.0121) | +0.0031 (+0.0015) |
| banking77 | 3 | yes | 0.811 | -0.0430 (-0.0473) | -0.0433 (-0.0462) | -0.0081 (-0.0104) |
| banking77 | 5 | no | 0.672 |  | +0.0011 (+0.0003) |  |
| banking77 | 5 | yes | 0.809 |  | -0.0098 (-0.0118) |  |
| banking77 | 6 | no | 0.672 |  | +0.0008 (-0.0002) |  |
| banking77 | 6 | yes | 0.808 |  | -0.0082 (-0.0088) |  |
| banking77 | 7 | no | 0.672 |  | +0.0015 (-0.0002) |  |
| banking77 | 7 | yes | 0.806 |  | -0.0063 (-0.0072) |  |
| banking77 | 10 | no | 0.672 | -0.0002 (-0.0003) | -0.0001 (-0.0005) | -0.0000 (-0.0002) |
| banking77 | 10 | yes | 0.805 | -0.0100 (-0.0101) | -0.0049 (-0.0052) | -0.0024 (-0.0030) |
| banking77 | 40 | no | 0.672 |  | -0.0001 (-0.0003) |  |
| banking77 | 40 | yes | 0.792 |  | -0.0020 (-0.0025) |  |
| scifact | 3 | no | 0.695 | -0.0066 (-0.0112) | -0.0056 (-0.0106) | +0.0005 (-0.0004) |
| scifact | 3 | yes | 0.692 | -0.0081 (-0.0096) | -0.0033 (-0.0047) | -0.0010 (-0.0028) |
| scifact | 5 | no | 0.693 |  | +0.0012 (+0.0009) |  |
| scifact | 5 | yes | 0.692 |  | -0.0014 (-0.0023) |  |
| scifact | 6 | no | 0.693 |  | +0.0013 (+0.0012) |  |
| scifact | 6 | yes | 0.694 |  | -0.0032 (-0.0041) |  |
| scifact | 7 | no | 0.693 |  | +0.0012 (+0.0012) |  |
| scifact | 7 | yes | 0.695 |  | -0.0018 (-0.0025) |  |
| scifact | 10 | no | 0.693 | +0.0016 (+0.0012) | +0.0013 (+0.0013) | -0.0009 (-0.0012) |
| scifact | 10 | yes | 0.694 | -0.0040 (-0.0050) | -0.0038 (-0.0052) | -0.0025 (-0.0040) |
| scifact | 40 | no | 0.693 |  | +0.0010 (+0.0003) |  |
| scifact | 40 | yes | 0.692 |  | -0.0023 (-0.0034) |  |
| squad | 3 | no | 0.899 | -0.0245 (-0.0324) | -0.0504 (-0.0634) | -0.0039 (-0.0053) |
| squad | 3 | yes | 0.897 | -0.0246 (-0.0323) | -0.0469 (-0.0576) | -0.0044 (-0.0072) |
| squad | 5 | no | 0.899 |  | -0.0091 (-0.0144) |  |
| squad | 5 | yes | 0.897 |  | -0.0082 (-0.0122) |  |
| squad | 6 | no | 0.899 |  | -0.0073 (-0.0090) |  |
| squad | 6 | yes | 0.897 |  | -0.0066 (-0.0086) |  |
| squad | 7 | no | 0.899 |  | -0.0029 (-0.0031) |  |
| squad | 7 | yes | 0.897 |  | -0.0029 (-0.0032) |  |
| squad | 10 | no | 0.899 | -0.0004 (-0.0005) | -0.0025 (-0.0027) | -0.0007 (-0.0008) |
| squad | 10 | yes | 0.898 | -0.0002 (-0.0013) | -0.0024 (-0.0032) | -0.0008 (-0.0013) |
| squad | 40 | no | 0.899 |  | -0.0018 (-0.0019) |  |
| squad | 40 | yes | 0.897 |  | -0.0016 (-0.0020) |  |

| Data | Sites | Pairs | dense: unfiltered | cells-3 | words-3 | words-2 |
|---|---|---|---|---|---|---|
| banking77 | 3 | no | 0.572 | +0.0250 (+0.0226) | +0.0346 (+0.0327) | +0.0063 (+0.0039) |
| banking77 | 3 | yes | 0.889 | -0.0628 (-0.0761) | -0.0956 (-0.1140) | -0.0099 (-0.0130) |
| banking77 | 5 | no | 0.572 |  | +0.0035 (+0.0008) |  |
| banking77 | 5 | yes | 0.886 |  | -0.0152 (-0.0178) |  |
| banking77 | 6 | no | 0.572 |  | +0.0010 (-0.0009) |  |
| banking77 | 6 | yes | 0.885 |  | -0.0120 (-0.0150) |  |
| banking77 | 7 | no | 0.572 |  | +0.0015 (-0.0012) |  |
| banking77 | 7 | yes | 0.886 |  | -0.0113 (-0.0157) |  |
| banking77 | 10 | no | 0.572 | -0.0034 (-0.0044) | -0.0005 (-0.0015) | -0.0008 (-0.0009) |
| banking77 | 10 | yes | 0.887 | -0.0107 (-0.0119) | -0.0091 (-0.0101) | -0.0043 (-0.0056) |
| banking77 | 40 | no | 0.572 |  | -0.0013 (-0.0014) |  |
| banking77 | 40 | yes | 0.873 |  | -0.0054 (-0.0057) |  |
| scifact | 3 | no | 0.218 | +0.0035 (-0.0014) | +0.0108 (+0.0060) | +0.0041 (+0.0028) |
| scifact | 3 | yes | 0.262 | -0.0200 (-0.0310) | +0.0140 (+0.0101) | +0.0072 (+0.0035) |
| scifact | 5 | no | 0.219 |  | +0.0035 (+0.0025) |  |
| scifact | 5 | yes | 0.252 |  | +0.0122 (+0.0081) |  |
| scifact | 6 | no | 0.219 |  | +0.0039 (+0.0032) |  |
| scifact | 6 | yes | 0.252 |  | +0.0112 (+0.0075) |  |
| scifact | 7 | no | 0.219 |  | +0.0024 (+0.0020) |  |
| scifact | 7 | yes | 0.258 |  | +0.0098 (+0.0076) |  |
| scifact | 10 | no | 0.219 | -0.0001 (-0.0003) | +0.0015 (+0.0006) | +0.0013 (+0.0011) |
| scifact | 10 | yes | 0.255 | +0.0070 (+0.0042) | +0.0167 (+0.0134) | +0.0082 (+0.0051) |
| scifact | 40 | no | 0.219 |  | +0.0027 (+0.0024) |  |
| scifact | 40 | yes | 0.253 |  | +0.0062 (+0.0052) |  |
| squad | 3 | no | 0.293 | +0.0260 (+0.0188) | +0.0535 (+0.0504) | +0.0077 (+0.0068) |
| squad | 3 | yes | 0.331 | -0.0282 (-0.0467) | -0.0449 (-0.0515) | -0.0192 (-0.0334) |
| squad | 5 | no | 0.293 |  | +0.0124 (+0.0060) |  |
| squad | 5 | yes | 0.335 |  | -0.0211 (-0.0279) |  |
| squad | 6 | no | 0.293 |  | +0.0116 (+0.0103) |  |
| squad | 6 | yes | 0.338 |  | -0.0152 (-0.0225) |  |
| squad | 7 | no | 0.293 |  | +0.0061 (+0.0050) |  |
| squad | 7 | yes | 0.346 |  | -0.0207 (-0.0228) |  |
| squad | 10 | no | 0.293 | -0.0091 (-0.0097) | +0.0046 (+0.0035) | +0.0023 (+0.0015) |
| squad | 10 | yes | 0.354 | -0.0207 (-0.0244) | -0.0140 (-0.0182) | -0.0136 (-0.0192) |
| squad | 40 | no | 0.293 |  | +0.0036 (+0.0034) |  |
| squad | 40 | yes | 0.332 |  | -0.0120 (-0.0133) |  |

The share of probes whose document is in the top 10. Banking77 has only 16 names, so one probe is 0.0625. At 5, 6, 7 and 40 sites, no run lost a correctly spelt
name, and the worst run lost one of Banking77's misspelt names or 0.035 of SQuAD's.

| Data | Sites | Pairs | word: unfiltered | cells-3 | words-3 | words-2 |
|---|---|---|---|---|---|---|
| banking77 | 3 | no | 0.997 | 0 | 0 | 0 |
| banking77 | 3 | yes | 0.997 | 0 | 0 | 0 |
| banking77 | 10 | no | 0.997 | 0 | 0 | 0 |
| banking77 | 10 | yes | 0.997 | 0 | 0 | 0 |
| scifact | 3 | no | 0.995 | 0 | +0.0017 (+0.0000) | 0 |
| scifact | 3 | yes | 0.995 | 0 | +0.0017 (+0.0000) | 0 |
| scifact | 10 | no | 0.995 | 0 | 0 | 0 |
| scifact | 10 | yes | 0.995 | 0 | 0 | 0 |
| squad | 3 | no | 0.998 | 0 | -0.0017 (-0.0050) | 0 |
| squad | 3 | yes | 0.998 | 0 | -0.0017 (-0.0050) | 0 |
| squad | 10 | no | 0.998 | 0 | 0 | 0 |
| squad | 10 | yes | 0.998 | 0 | 0 | 0 |

| Data | Sites | Pairs | name: unfiltered | cells-3 | words-3 | words-2 |
|---|---|---|---|---|---|---|
| banking77 | 3 | no | 1.000 | 0 | 0 | 0 |
| banking77 | 3 | yes | 1.000 | 0 | 0 | 0 |
| banking77 | 10 | no | 1.000 | 0 | 0 | 0 |
| banking77 | 10 | yes | 1.000 | 0 | 0 | 0 |
| scifact | 3 | no | 0.988 | 0 | 0 | 0 |
| scifact | 3 | yes | 0.988 | 0 | 0 | 0 |
| scifact | 10 | no | 0.988 | 0 | 0 | 0 |
| scifact | 10 | yes | 0.988 | 0 | 0 | 0 |
| squad | 3 | no | 1.000 | 0 | 0 | 0 |
| squad | 3 | yes | 1.000 | 0 | 0 | 0 |
| squad | 10 | no | 1.000 | 0 | 0 | 0 |
| squad | 10 | yes | 1.000 | 0 | 0 | 0 |

| Data | Sites | Pairs | misspelt name: unfiltered | cells-3 | words-3 | words-2 |
|---|---|---|---|---|---|---|
| banking77 | 3 | no | 1.000 | 0 | 0 | 0 |
| banking77 | 3 | yes | 0.979 | -0.0208 (-0.0625) | -0.0625 (-0.0625) | -0.0208 (-0.0625) |
| banking77 | 10 | no | 1.000 | 0 | 0 | 0 |
| banking77 | 10 | yes | 1.000 | 0 | -0.0208 (-0.0625) | -0.0208 (-0.0625) |
| scifact | 3 | no | 0.947 | -0.0067 (-0.0100) | -0.0050 (-0.0100) | -0.0017 (-0.0050) |
| scifact | 3 | yes | 0.947 | -0.0050 (-0.0100) | -0.0050 (-0.0150) | -0.0033 (-0.0100) |
| scifact | 10 | no | 0.947 | 0 | -0.0017 (-0.0050) | 0 |
| scifact | 10 | yes | 0.945 | +0.0033 (+0.0000) | -0.0017 (-0.0050) | -0.0017 (-0.0050) |
| squad | 3 | no | 0.968 | -0.0083 (-0.0150) | -0.0417 (-0.0650) | -0.0083 (-0.0150) |
| squad | 3 | yes | 0.968 | -0.0050 (-0.0150) | -0.0517 (-0.0700) | -0.0133 (-0.0250) |
| squad | 10 | no | 0.968 | +0.0033 (+0.0000) | -0.0083 (-0.0200) | -0.0033 (-0.0100) |
| squad | 10 | yes | 0.963 | +0.0067 (+0.0050) | +0.0000 (-0.0050) | -0.0050 (-0.0100) |

| Data | Sites | Pairs | reordered full name: unfiltered | cells-3 | words-3 | words-2 |
|---|---|---|---|---|---|---|
| banking77 | 3 | no | 1.000 | 0 | 0 | 0 |
| banking77 | 3 | yes | 1.000 | 0 | 0 | 0 |
| banking77 | 10 | no | 1.000 | 0 | 0 | 0 |
| banking77 | 10 | yes | 1.000 | 0 | 0 | 0 |
| scifact | 3 | no | 0.992 | 0 | 0 | 0 |
| scifact | 3 | yes | 0.992 | 0 | 0 | 0 |
| scifact | 10 | no | 0.992 | 0 | 0 | 0 |
| scifact | 10 | yes | 0.992 | 0 | 0 | 0 |
| squad | 3 | no | 1.000 | 0 | 0 | 0 |
| squad | 3 | yes | 1.000 | 0 | 0 | 0 |
| squad | 10 | no | 1.000 | 0 | 0 | 0 |
| squad | 10 | yes | 1.000 | 0 | 0 | 0 |

| Data | Sites | Pairs | full name, both words misspelt: unfiltered | cells-3 | words-3 | words-2 |
|---|---|---|---|---|---|---|
| banking77 | 3 | no | 1.000 | 0 | 0 | 0 |
| banking77 | 3 | yes | 1.000 | 0 | 0 | 0 |
| banking77 | 10 | no | 1.000 | 0 | 0 | 0 |
| banking77 | 10 | yes | 1.000 | 0 | 0 | 0 |
| scifact | 3 | no | 0.970 | +0.0054 (-0.0081) | -0.0027 (-0.0081) | 0 |
| scifact | 3 | yes | 0.965 | +0.0081 (+0.0000) | +0.0027 (+0.0000) | +0.0027 (+0.0000) |
| scifact | 10 | no | 0.970 | 0 | 0 | 0 |
| scifact | 10 | yes | 0.970 | +0.0027 (+0.0000) | -0.0027 (-0.0081) | 0 |
| squad | 3 | no | 0.957 | +0.0033 (-0.0050) | -0.0350 (-0.0400) | -0.0017 (-0.0050) |
| squad | 3 | yes | 0.958 | +0.0000 (-0.0050) | -0.0550 (-0.0700) | -0.0067 (-0.0150) |
| squad | 10 | no | 0.957 | -0.0017 (-0.0050) | -0.0017 (-0.0050) | +0.0000 (-0.0050) |
| squad | 10 | yes | 0.962 | +0.0000 (-0.0050) | +0.0000 (-0.0050) | -0.0067 (-0.0100) |

The frozen `all-MiniLM-L6-v2`:

| Data | Sites | Pairs | default: unfiltered | words-3 |
|---|---|---|---|---|
| banking77 | 10 | no | 0.846 | +0.0000 (-0.0000) |
| banking77 | 10 | yes | 0.871 | -0.0005 (-0.0014) |
| squad | 10 | no | 0.905 | -0.0025 (-0.0026) |
| squad | 10 | yes | 0.902 | -0.0049 (-0.0055) |

| Data | Sites | Pairs | dense: unfiltered | words-3 |
|---|---|---|---|---|
| banking77 | 10 | no | 0.852 | 0 |
| banking77 | 10 | yes | 0.883 | -0.0012 (-0.0014) |
| squad | 10 | no | 0.770 | 0 |
| squad | 10 | yes | 0.755 | -0.0031 (-0.0046) |

| Data | Sites | Pairs | word: unfiltered | words-3 |
|---|---|---|---|---|
| banking77 | 10 | no | 0.995 | -0.0017 (-0.0050) |
| banking77 | 10 | yes | 0.982 | +0.0033 (+0.0000) |
| squad | 10 | no | 0.998 | 0 |
| squad | 10 | yes | 0.998 | 0 |

| Data | Sites | Pairs | name: unfiltered | words-3 |
|---|---|---|---|---|
| banking77 | 10 | no | 1.000 | 0 |
| banking77 | 10 | yes | 1.000 | 0 |
| squad | 10 | no | 1.000 | 0 |
| squad | 10 | yes | 1.000 | 0 |

| Data | Sites | Pairs | misspelt name: unfiltered | words-3 |
|---|---|---|---|---|
| banking77 | 10 | no | 0.625 | 0 |
| banking77 | 10 | yes | 0.542 | -0.0208 (-0.0625) |
| squad | 10 | no | 0.570 | -0.0450 (-0.0600) |
| squad | 10 | yes | 0.492 | -0.0433 (-0.0500) |

| Data | Sites | Pairs | reordered full name: unfiltered | words-3 |
|---|---|---|---|---|
| banking77 | 10 | no | 1.000 | 0 |
| banking77 | 10 | yes | 1.000 | 0 |
| squad | 10 | no | 0.997 | 0 |
| squad | 10 | yes | 0.997 | 0 |

| Data | Sites | Pairs | full name, both words misspelt: unfiltered | words-3 |
|---|---|---|---|---|
| banking77 | 10 | no | 1.000 | 0 |
| banking77 | 10 | yes | 0.667 | 0 |
| squad | 10 | no | 0.467 | -0.0183 (-0.0200) |
| squad | 10 | yes | 0.425 | -0.0450 (-0.0550) |

## In a cluster

`python -m benchmarks.quality BANKING77 --rounds 10 --shards 1`, one run over ten sites, gave a dense nDCG@10 of 0.770, 0.870 and 0.881 after 1, 5 and 10 rounds.
Release 0.1.0 had 0.772, 0.879 and 0.888, so the cluster agrees with the simulation.

`python -m tests.faults run DIR --seed 1 --duration 90 --sites 10 --shards 1 --nodes-per-site 3 --writers 1 --searchers 1 --unprivileged --min-cutovers 1` committed five
of six rounds under 15 faults, with no violation. The three-site run of `tests/faults/test_short_run.py`, which has no vocabulary, failed once in the check of search deadlines,
at a load average of about 60 on 32 cores. Its other checks passed, and it was not repeated.

## The vocabulary as implemented

Of the pairs of capitalised words that only one of ten sites holds in SQuAD,
  15% lose both words, 41% lose one, and 45% pass. Larger samples hold more words, so expect more to pass.

The vocabulary is a third secure sum, with the [phases and thresholds](secure-aggregation.md#phases) of the other two. It runs before them, its deadlines are
half of theirs, and `GET /v1/rounds/{round}` shows it as the one phase `vocabulary`.

1. A site takes the round's sample, removes identifiers, and selects the 16,384 words that occur in the most of its documents and queries.
   Words are the hashed encoder's tokens, whatever their letter case.
2. With their encrypted shares, the sites exchange parts of a hash key. It is new in every round, and the coordinator does not learn it.
3. Each site sets 8 cells per word in a Bloom filter of 2^18 cells per member, and masks it. The upload is 2.6 MB with 10 members and 10.5 MB with 40.
4. The coordinator sends every site one bit per cell: whether three sites set it. A word is in the vocabulary if all its cells are.
   Collisions admit a word of one site with a probability of at most 1 in 65,536 per round.

| Event | Result |
|---|---|
| A site has opted out, or has no shared documents | It abstains from all three sums. |
| Too few sites remain for the vocabulary | The round fails with `the vocabulary was not summed`, and publishes nothing. |
| A site drops out of the vocabulary | It is absent from the whole round. |
| The node that holds the key fails in `train` | The site drops out. Another node can take over only in the vocabulary's first step and in `evaluate`. |
| No training pair has a word left on both sides | The site abstains from the weights, with `no pairs with shared words`. |

The [release gate](../docs/internals/training.md#release-gate) evaluates text with all its words.

## Exposure and quality with default settings

`python -m benchmarks.name_exposure BEIR_DIRECTORY quality --sites 10 --seed 0`, or `exposure`, runs rounds in one process. Its `summary` module
tabulates the output. Each figure is the mean of seeds 0 to 2, on the [data sets of ranking](../docs/reference/ranking.md#quality), split over sites of uneven size and topic.

### Exposure

Invented names are planted at the largest of ten sites, and tested among 2,000 absent ones. The tester knows a model of the same samples without the
names. A cell has the AUC, and the true-positive rate at 1% false positives, of the best of 14 tests over the three data sets. Guessing gives about 0.5 and 0.01.

| The name's documents | 1 | 10 | 600, or all of a smaller site |
|---|---|---|---|
| No vocabulary, with or without pairs | 0.95 / 0.89 | 1.00 / 1.00 | 1.00 / 1.00 |
| Vocabulary, without pairs | 0.52 / 0.02 | 0.51 / 0.02 | 0.56 / 0.03 |
| Vocabulary, with pairs | 0.53 / 0.02 | 0.51 / 0.02 | 0.57 / 0.03 |
| The same, but three other sites hold each word once (`--shared-words`) | 0.95 / 0.90 | 1.00 / 1.00 | 1.00 / 1.00 |

### Quality

The vocabulary's change of nDCG@10 after ten rounds with pairs, in the default ranking and, in brackets, in dense ranking:

| Sites | Banking77 | SciFact | SQuAD |
|---|---|---|---|
| 3 | -0.043 (-0.096) | -0.003 (+0.014) | -0.047 (-0.045) |
| 5 | -0.010 (-0.015) | -0.001 (+0.012) | -0.008 (-0.021) |
| 7 | -0.006 (-0.011) | -0.002 (+0.009) | -0.003 (-0.021) |
| 10 | -0.005 (-0.009) | -0.004 (+0.017) | -0.002 (-0.014) |
| 40 | -0.002 (-0.005) | -0.002 (+0.006) | -0.002 (-0.012) |
| 10, frozen `all-MiniLM-L6-v2` (`--model FILE`) | -0.001 (-0.001) | | -0.005 (-0.003) |

A name of one document is in the top 10 as often as without a vocabulary. With one edit and ten sites, the rate falls by up to 0.021 with the hashed
encoder, and by up to 0.045 with the frozen one.

## What the vocabulary costs and leaves exposed

### What remains exposed

- **Names whose words each occur at three sites,** also in other people's names. The model shows such a name and its frequency as
  if there were no vocabulary. In Chinese, Japanese and Thai, each character is a word. List such names in
  [`excluded_terms`](../docs/how-to/train.md#keep-data-out-of-the-model). In SQuAD, 45% of the capitalised word pairs that only one of ten sites holds pass. Expect more with larger samples.
- **Versions that were published without a vocabulary.** Members keep them, and later rounds continue from their weights and feature frequencies.
  To start again, roll back to version 1 or upload an untrained model.
- **Two colluding members** can load guessed names as documents, and so lift them to three sites. One member can do so for a name of two other sites.
- **A coordinator that deviates** can send any vocabulary, or none. Sites cannot check it.

### The protocol

The vocabulary is a [third secure sum](#the-vocabulary-as-implemented), which runs before the other two with the same [thresholds](../docs/internals/training.md#how-many-sites-a-round-needs), as the phase `vocabulary`.
Each site uploads a masked, keyed Bloom filter of its 16,384 most frequent words: 2.6 MB with 10 members, and 10.5 MB with 40.
Collisions admit a word of one site with a probability of at most 1 in 65,536 per round.

A site that drops out of this sum is absent from the whole round, and no other node can take over its `train` phase. If too few sites remain, the round fails with
`the vocabulary was not summed`. A site with `no pairs with shared words` abstains from the weights.

### What each party learns

| Party | Learns |
|---|---|
| The coordinator | How many sites set each cell of the filter. Without the key, that shows roughly how many words one, two or more sites hold, but no word. |
| A member that contributes | Whether three sites hold a guessed word. It cannot tell one or two sites from none, except by adding the word itself. |
| The coordinator together with one member | How many sites hold a guessed word, but neither which, nor in how many documents |

### Quality

With the hashed encoder, the vocabulary lowers the default ranking's nDCG@10 by up to 0.047 with three sites, 0.006 with seven and 0.002 with 40. The best test for a name of one site
falls from an AUC of 0.95 or more to at most 0.57, where guessing gives 0.5. The journal has the [method and all figures](#exposure-and-quality-with-default-settings).

**A language or subject that only one or two sites have gets no statistics and no training.** With SciFact or SQuAD at one site beside nine of
Banking77, that site's nDCG@10 after a round without pairs is 0.11 or 0.10 lower.
