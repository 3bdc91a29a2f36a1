# A frozen backbone under a federated head

## Problem

The fine-tuned transformer runs over every text for every version: 66 ms per SQuAD paragraph here, so 550 core-hours for 30 million, every
six hours. It also read only a text's first 256 tokens, and ran E5 without its prefixes.

All times below are CPU times on a shared 32-core AMD EPYC under other load, and only indicative. The model is `all-MiniLM-L6-v2` unless stated.

## Where the features live

| Option | Verdict |
|---|---|
| A mapped column, like the vectors | Not built. It needs its own copying, scrubbing, backup and erasure. |
| Inside the document's record | Not built. Rows are immutable, so a running site could not switch, and every hit's read would carry 384 more bytes. |
| **An own key per row in the shard's database, written through the log** | Chosen. Snapshots, checksums, repair, backups and erasure needed no change. A hashed put stores nothing more. |

Nodes took 30 to 32 µs per document of a new version, for reading features, copying vectors and writing three replicas. Workers took 120 to 141 µs.
So a column could save a fifth at most.

The site's three versions of 1 million passages took 518, 175 and 153 µs per document. The first also paid for the index builds left by the load.
Real features of a million passages would have cost about 10 core-hours, so they came from the embedding layer alone.

## Runtime and precision

| Option | Verdict |
|---|---|
| The hub's ONNX file, or one exported by PyTorch | Not built. The model file would hold operators that the coordinator's operator chooses, and a GPU would need a second ONNX Runtime package. |
| **A graph built from the weights at load time** | Chosen: 0.6 s per load. The same tensors feed the existing PyTorch encoder, which is the GPU path. |
| int8 arithmetic | Not built. An earlier experiment found it twice as fast, but with score differences up to 0.1 between batch sizes and against float32, so no GPU could match it. |
| **float16 storage, float32 arithmetic** | Chosen: 47 MB instead of 91 MB. The int8 features have a cosine of 0.9998 or more with the source's vectors (three texts). |

The largest score differences, over 300 queries each:

| | 64 SciFact abstracts | 500 Banking77 texts |
|---|---:|---:|
| ONNX Runtime, batched against one text per call | 0.0000001 | 0.0000002 |
| ONNX Runtime against the PyTorch path on the CPU | 0 | 0.0003 |
| Milliseconds per text, ONNX Runtime / PyTorch | 118 / 139 | 5.1 / 7.0 |

Four attempts to obtain a GPU failed, so the PyTorch path has not run on one.

## Long texts

Refusing them would break puts that work today, and smaller default chunks would help only the loader. So every window is encoded and pooled. The price is
time that grows with the text, which three other places had assumed away: the encoder's call timeout, the SDK's batch cost, and the gateway, where four long
queries could have occupied all of the encoder's threads.

## The head's recipe

nDCG@10 after ten rounds of ten sites, as dense / hybrid at weight 1; one seed, on the test queries.

| Rate, temperature, constant negative | Banking77 | SQuAD | SciFact |
|---|---|---|---|
| Untrained | 0.852 / 0.843 | 0.772 / 0.911 | 0.652 / 0.734 |
| 0.3, 0.07, 0.55 (the earlier experiment's) | 0.882 / 0.862 | 0.726 / 0.904 | 0.647 / 0.736 |
| 0.3, 0.07, 0.3 | 0.882 / 0.864 | 0.758 / 0.906 | 0.654 / 0.733 |
| 0.3, 0.07, 0 | 0.882 / 0.864 | 0.761 / 0.906 | 0.654 / 0.733 |
| 0.1, 0.05, 0.4 | 0.875 / 0.849 | 0.761 / 0.909 | 0.653 / 0.735 |
| 0.3, 0.1, 0.3 | 0.883 / 0.871 | 0.751 / 0.905 | 0.653 / 0.734 |
| 0.3, 0.14, 0.3 | 0.882 / 0.871 | 0.741 / 0.903 | 0.651 / 0.734 |
| **0.3, 0.1, none, with the scaled first direction** | 0.883 / 0.870 | 0.754 / 0.904 | 0.654 / 0.731 |

The constant negative, which the hashed encoder needs, only harmed. No recipe gains on SQuAD, whose test articles are not trained on; in a cluster, the release gate
passed all three such rounds, which ended at 0.902. There, no weight from 0.5 to 3 gave over 0.915 (E5: 0.925), against 0.942 for 1.07 times BM25.

One direction holds 81% of E5's second moment, and 14% of MiniLM's. Scaling it down to the next one raised untrained E5's hybrid score on Banking77 from 0.739
to 0.799 and on SQuAD from 0.916 to 0.925, and changed MiniLM's by 0.002 at most.

## Left as it is

Every version's file repeats the backbone. Storing it once would save 46 MB per version, but `load_encoder`, backups and the witnesses rely on one
self-contained file.

## The head as implemented

A vector is the normalised product of the features and the head, which has 256 columns and serves queries and documents.

| | |
|---|---|
| Initial value | The principal directions of the features of 3,000 strings of random tokens, so it holds no site's data. The first direction is scaled down to the second's magnitude. |
| Training text | [Redacted](../docs/internals/training.md) text only, on which the backbone runs again. Stored features come from unredacted text, and training never reads them. |
| A site's round | One epoch of SGD over random pairs with up to 3 million characters: batch 32, rate 0.3, temperature 0.1, 64 further negatives per batch, known positives masked. The update is clipped to L2 norm 10. |
| The step | The mean of the updates, and then 5% of the way back to the initial head |

Every version's file holds the backbone too: 47 MB for MiniLM.

## Quality of two backbones

nDCG@10 as **hybrid (dense)** at the default lexical weight of 1. These are single runs of exact search, with ten sites whose updates were
averaged in one process, without redaction or the release gate. The training parameters were chosen on these same queries. BM25 is bm25s with
stemming and stop words.

| | Banking77 | SQuAD | SciFact |
|---|---:|---:|---:|
| BM25 | 0.664 | 0.880 | 0.686 |
| `all-MiniLM-L6-v2`, term statistics only | 0.843 (0.852) | 0.909 (0.770) | 0.734 (0.653) |
| After ten rounds with pairs | 0.870 (0.883) | 0.904 (0.754) | 0.731 (0.654) |
| `e5-small-v2`, term statistics only | 0.799 (0.782) | 0.925 (0.851) | 0.722 (0.646) |
| After ten rounds with pairs | 0.858 (0.870) | 0.924 (0.802) | 0.727 (0.656) |

Through a running cluster of three sites with default settings, MiniLM's hybrid ranking gives 0.876 on Banking77 after ten rounds, 0.902 on SQuAD
after three, and 0.730 on SciFact after one: 1.32, 1.02 and 1.06 times BM25.

Rounds help where the pairs cover the topics that are searched, as in Banking77. The other two sets test other topics than they train on.

## Features and devices as implemented

### Features

| | |
|---|---|
| Size | One signed byte per hidden unit: 384 bytes per row and replica for MiniLM |
| Computed | By the shard's leader before it acknowledges a put. For older rows, by the replica that owns their backfill block. |
| Stored | In the shard's log and database, so they are replicated, checksummed, [repaired](../docs/how-to/repair.md), [backed up](../docs/how-to/backup.md) and [erased](../docs/how-to/erasure.md) with their row. They never leave the site. |
| Kept | For the two backbones whose features a shard wrote last |
| Computed again | For a row that lacks them, and for a document that is restored into a running site. Status counts a backfill's such rows in `backbone_row_count`. |

Each process also keeps the features of its last 16,384 texts in memory, under a hash of the text.

### Devices and precision

The version fixes the precision: weights are stored as float16, and every device computes in float32. The batch size and the
device can then change a feature only by a rounding step.

Queries and small puts run in ONNX Runtime on the CPU, on `OMP_NUM_THREADS` threads per call (default 1). A node runs up to three
backfill calls and three puts at once. A batch of 16,384 characters or more runs in PyTorch on a CUDA GPU, if the node has one and the
`transformer` extra. **The PyTorch path has been compared with ONNX Runtime only on the CPU.** Before relying on a GPU, run this on it;
`max_score_error` must be below 0.01:

```sh
python -m benchmarks.backbone_devices MODEL_FILE BEIR_DIRECTORY
```
