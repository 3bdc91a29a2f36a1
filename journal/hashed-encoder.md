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
