# Hashed encoder: features, pooling and the model file

## Problem

Every model version re-embeds every document, and the gateway encodes each query inside its event loop.
Earlier measurements put tokenising, hashing and pooling at about 3,500 short chunks/s in Python. The goal was
50,000 documents/s per core, with a hash that is equal in every process and correct for any script.

## Measurements

One thread of a shared AMD EPYC, process CPU time, best of three. 20,000 documents of 30-120 words from a Zipf
vocabulary of 100,000 random words; 505 distinct buckets per document; a 65,536 x 128 float16 table.

| Step | Texts/s |
|---|---|
| Feature extraction alone | 190,000 |
| Extraction and pooling, AVX-512 | 79,300 |
| Extraction and pooling, AVX2 | 81,200 |
| Extraction and pooling, portable C on x86-64 | 7,300 |
| AVX-512, every `e` replaced by `é` (adds NFKC and case folding) | 64,800 |
| AVX-512, one 7-word query per call | 285,000 |

Opening a model takes 2 ms, including the check of every weight for NaN. The first in a process takes 32 ms,
because it builds the table of character classes.

## Decisions

- **No AVX-512 kernel.** It was written first and gained nothing: a document reads 129 KB of scattered rows,
  so memory sets the speed. It was removed.
- **The portable kernel uses `fmaf`.** All kernels then give identical bits, which a test checks. On x86-64
  without FMA this is a library call, hence the slow row above. It is one instruction on aarch64, which was
  not measured.
- **FNV-1a and the SplitMix64 finaliser over code points, not BLAKE2b.** A trigram is three code points packed
  into one word, so it costs one finaliser. Buckets need no cryptographic strength. The file records
  `feature_version`, because any change of the hash makes every table meaningless.
- **Character classes come from a table, not from `isalnum`.** `isalnum` is false for combining marks and would
  cut Hindi words apart. In scripts without spaces each character is a token, so the word bigrams become
  character bigrams. Unassigned code points count as letters, so that Python versions with different Unicode
  databases disagree only on newly assigned marks, punctuation, case pairs and compatibility forms.
- **Normalisation stays in Python**, under the GIL. It costs 18% on accented text, too little to justify
  carrying Unicode tables in C.
- **Calls of up to 2,048 characters keep the GIL.** A query takes 3.5 us; reacquiring the GIL from a busy thread
  can take the 5 ms switch interval.
- **One metadata entry.** The safetensors library does not order metadata, and equal weights must give an equal
  digest. The header is padded so that a 256-byte row covers four cache lines, not five.

## The throttle

At this speed a small test site re-embeds in a moment, which hides every problem of a long migration.
`encoder_max_documents_per_s` makes `encode_documents` sleep. It imitates a slow encoder's delay and
backpressure, not its CPU use. It has no other purpose, so it is off by default.

## The encoder as implemented

A text's vector is the normalised sum of one table row per feature, weighted by
(1 + ln frequency) x IDF x the weight of the feature's type.

| Feature | Weight |
|---|---|
| Word | 1 |
| Two adjacent words | 0.5 |
| Three adjacent characters of a word | 0.5 |

- Text is NFKC-normalised and case-folded. Accents and combining marks are kept; punctuation, symbols and emoji
  separate words.
- In Chinese, Japanese, Thai, Lao, Tibetan, Myanmar and Khmer, each character counts as a word.
- Text without features gives one fixed unit vector.
- A text's vector does not depend on its batch.
- Version 1 has uniform IDF. Each round adds the sites' document frequencies to 0.9 times the earlier ones.

In a round, a site runs one epoch of SGD over its pairs (batch 32, rate 20, in-batch softmax at temperature 0.2
with one constant negative of score 0.8, known positives masked) and clips its update to L2 norm 100. The
coordinator computes [the step](../docs/internals/training.md#the-two-sums) from the mean of the updates. Training makes topic words
outweigh a lone number in a long document, so look up identifiers by exact terms.

## Dense quality by round in release 0.1.0

```sh
python -m benchmarks.quality BEIR_DIRECTORY
```

The command starts a 10-site cluster and splits the documents over sites of uneven size, skewed by
`metadata.group` where present. It pairs each training query with up to four relevant documents of one site, runs
30 rounds and searches through the gateways. `--offline` averages in one process instead, `--pretrained NAME`
starts from a transformer, and `--help` lists the rest. The default run needs about 6 GB of disk.

nDCG@10 of dense ranking in release 0.1.0 on [Banking77](https://github.com/PolyAI-LDN/task-specific-datasets) (Casanueva et al., PolyAI, CC BY 4.0),
converted to 5,999 documents and 3,079 test queries, where relevant means "same intent":

| Round | Hashed, 10 sites, cluster | Hashed, largest site alone | `all-MiniLM-L6-v2`, pretrained | BM25 |
|---:|---:|---:|---:|---:|
| 0 | 0.546 | 0.546 | 0.851 | 0.622 |
| 1 | 0.772 | 0.722 | | |
| 5 | 0.879 | 0.778 | | |
| 10 | 0.888 | 0.773 | | |
| 30 | 0.895 | 0.757 | | |

BM25 uses no stemming or stop words. With today's [vocabulary](../docs/internals/training.md#the-vocabulary), the cluster gives 0.770, 0.870 and 0.881 after 1, 5 and 10 rounds (one run, `--shards 1`).
