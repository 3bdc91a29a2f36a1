# The transformer encoder

## Problem

A pretrained model is a directory of weights, settings, tokenizer files and sometimes code. A model version is one
file with one digest, which sites without hub access load on the coordinator's word.

## Decisions

- **One safetensors file.** The tokenizer and the hyperparameters are byte tensors beside the weights. Sites
  rebuild the network with `transformers` from a fixed list of architectures, and keep only that architecture's own
  hyperparameters, so a file cannot name code or a download.
- **Import by comparing outputs.** The importer does not interpret the source's pooling configuration. It tries mean
  and CLS pooling, and accepts the one that reproduces sentence-transformers' vectors. A model with a further step,
  such as a dense projection, is refused instead of being imported wrongly.
- **float32 weights** (91 MB for `all-MiniLM-L6-v2`). An Adam step of 0.00002 is close to float16's resolution for
  typical weights. float16 was not measured.
- **No dropout in training.** It draws from a global generator, so an update would not follow from its seed.

## Measurements

`all-MiniLM-L6-v2` on Banking77, one thread of a shared AMD EPYC, single runs. The first learning rate was 0.0001:

| nDCG@10, test queries | Round 0 | Round 1 |
|---|---|---|
| 10 sites in one process, one pair per query | 0.851 | 0.870 |
| Largest site alone | 0.851 | 0.861 |

Round 0 equals the figure measured earlier with the model's ONNX export. The hashed encoder reaches 0.870 after 10
rounds with four pairs per query. More rounds were not run: one took about 10 CPU minutes with its evaluation.

Profiling that round showed 79% of the time in matrix products, and 60% of a batch's tokens were padding. Texts now
pass through the network in groups of similar length:

| Group size on the CPU | Texts encoded/s | Pairs trained/s |
|---|---|---|
| 32 (the whole training batch) | 105 | 8.6 |
| 16 | 125 | 10.8 |
| **8** | 121 | 12.1 |

## The learning rate

The table of nDCG hid a problem that the first run through a cluster showed (3 sites, one pair per query, dev
queries). The cutover from 128 to 384 dimensions worked and scored 0.845, but the release gate rejected round 1.
The lower rates were then measured in one process, with the same sites and the gate's own code.

| Rate | nDCG@10 after round 1 | Identifier MRR | Gate |
|---|---|---|---|
| 0.0001 (cluster) | not released | 0.342 -> 0.213 | Rejected |
| **0.00002** | 0.864 | 0.371 -> 0.397 | Passed |
| 0.00001 | 0.859 | 0.371 -> 0.395 | Passed |

Through a cluster, the chosen rate passed the gate and raised nDCG@10 on the test queries from 0.851 to 0.867
([docs/reference/encoders.md](../docs/reference/encoders.md#the-transformer-encoder)). The identifier MRR fell there, from
0.367 to 0.335 on 384 probes. No second round was run. A site with many more pairs takes more steps, and may meet the
gate again.

## Searches during the first cutover

In that run 3 of 248 searches failed during the cutover from the hashed encoder, and none during the next. Every node
and gateway imported PyTorch in a thread. In a separate process that import took 5 s, and stalled the main thread five
times for 0.14 to 0.32 s, mostly in garbage collections. All replicas of a site import at the same moment, so a hedge
does not help.

Nodes and gateways now run a transformer in a child process. The table compares both on two shared cores, with 300
Banking77 documents per site and searches without retries at every gateway. Latencies are those under the old version.

| Cluster | Encoder | Runs | Failed searches | p99, ms | Maximum, ms | Memory (PSS) |
|---|---|---|---|---|---|---|
| 3 sites of 1 node | In a thread | 4 | 0 of 3,305 | 628 to 1,019 | 982 to 1,854 | 4.4 GiB |
| | In a child | 3 | 0 of 3,308 | 39 to 57 | 56 to 141 | 4.6 GiB |
| 2 sites of 3 nodes | In a thread | 2 | 3 of 3,256 | 615 and 891 | 1,333 and 2,498 | 5.7 GiB |
| | In a child | 2 | 0 of 4,245 | 51 and 53 | 162 and 235 | 5.9 GiB |

Under the new version the median was 20 to 30 ms with the thread and 21 to 34 ms with the child, except for one run with
66 ms. Each model has its own child, so every later version imports PyTorch again and a migration holds two copies.

Not built: importing at start-up, which costs every hashed cluster that has the extra several seconds per restart; and
pausing the garbage collector during the import, which leaves the stalls in PyTorch's native initialisation. The
coordinator still imports in a thread, since no search waits for it.

A child that hung blocked its server's encoding threads for ever. Calls now have a timeout, far above the times of a large
model on a busy core, after which the child is killed and replaced. The messages are typed MessagePack instead of pickle.

## Loading

`tenbridge load` of 2,500 documents of about 1,200 characters saved nothing and stopped after 124 s. A node embeds a
whole log entry of up to 1,024 documents before it answers, at 13 per second, and the gateway waits 30 s.

Smaller entries at the gateway were rejected without a run: an entry's idempotency key derives from its number, so its
boundaries must not depend on the model that is active during a retry. Instead the SDK starts with 32 KiB and sizes each
later batch for 5 s at the measured speed. The same load then took 192 s. With the hashed encoder a new client pays one
more request: 59 ms instead of 29 ms (one HTTP request) for 200 documents, and 163 instead of 158 ms for 2,000.

A load that is running when the first transformer arrives can still fail with its large batches; `--resume` continues it.

## Not measured

No GPU was available, despite repeated attempts to get one, on several days. The CUDA path and its group size of 64 are untested.
`benchmarks/transformer_devices.py` would time both devices and compare their vectors and updates. It has run only without a
GPU, on 100 texts and 32 pairs, where its two children gave identical results.

## A switch from the hashed encoder in release 0.1.0

The 3,079 test queries of Banking77 (Casanueva et al., PolyAI, CC BY 4.0), through a running cluster of 3 sites with 2 shards each and 3,191 training pairs, of which the
largest site has 1,979. All processes ran on the CPUs of one 32-core AMD EPYC machine under other load.

| Command | Time | Active model afterwards | nDCG@10 |
|---|---:|---|---:|
| | | Hashed, untrained; 128 dimensions | 0.545 |
| `publish --pretrained sentence-transformers/all-MiniLM-L6-v2 --wait` | 61 s | Transformer; 384 dimensions | 0.851 |
| `round --wait` | 202 s | Fine-tuned; it passed the release gate | 0.867 |

In the round, the gate's held-out MRR rose from 0.218 to 0.230, and its identifier MRR fell from 0.367 to 0.335.

In five further cutovers from the hashed encoder, with whole clusters on two cores, none of 7,553 searches without
retries failed, and the slowest took 238 ms.

These are single runs on texts of about 12 words whose intents all occur in training, so expect smaller gains on long
case files.

## Imports and training as implemented

### Pretrained models

`tenbridge publish --pretrained NAME` takes the hub id or the directory of a sentence-transformers model. Only this command
needs the hub: the file holds the weights, hyperparameters and tokenizer, and no code. The model rolls out like any version, also
when its dimension differs. In Python, `tenbridge.encoder.loading.import_pretrained_model(name)` returns the file's bytes.

| Property | Honoured | Refused |
|---|---|---|
| Network | BERT, DistilBERT, MPNet, RoBERTa or XLM-RoBERTa, with safetensors weights | Any other; for a frozen backbone, also an activation other than GELU |
| Pooling | Mean or CLS, with or without normalisation | Any other module, and pooling that leaves out the prefix |
| Similarity | Cosine; the dot product or Euclidean distance of normalised vectors | Any other |
| Prefixes | The prompts `query` and `document` (or `passage`, `corpus`), then the default prompt. Without prompts, the prefixes of the E5 and English BGE families, by name. | Prompts of other names only, or a model card that quotes an undeclared E5 or BGE prefix |

The command prints the prefixes. `--query-prefix` and `--document-prefix` (`query_prefix` and `document_prefix` in Python) replace
them; passing both resolves a refusal.

A text beyond the model's token limit (256 for `all-MiniLM-L6-v2`) is split into windows of equal length, each with the prefix. Its
vector pools all of them, weighted by their tokens, so the time grows with the text. A transformer that release 0.1.0 published, and
every version trained from it, reads only the first window; publish it again with `--pretrained`, or freeze it.

Nodes and gateways run each loaded transformer in a child process, so that it cannot stall their searches. The
child is killed if a call takes over 30 s plus 5 s per text and 2 ms per character, or the load over 10 minutes. Whenever it has ended, its server
answers 503 to requests that need the encoder until a new one has loaded the model.

### The transformer encoder

Install the extra on **every** node, gateway and coordinator, then publish the model:

```sh
pip install ".[transformer]"
tenbridge publish --pretrained sentence-transformers/all-MiniLM-L6-v2 --wait
```

Rounds fine-tune it with one epoch of Adam (rate 0.00002, temperature 0.05) on the first window of each text. It uses a CUDA GPU when PyTorch finds one. It has been tested only on the CPU, where one core encodes
about 120 texts of 12 words per second and trains on about 12 such pairs. Without a GPU, set `round_timeout_s` high
enough for the site with the most pairs. One core loads about 13 documents of 256 tokens per second, so a raw HTTP
client must keep its batches to about 100 such documents; the SDK and `tenbridge load` adapt theirs.

Before relying on a GPU, run `python -m benchmarks.transformer_devices MODEL_FILE BEIR_DIRECTORY/corpus.jsonl` on it. That
compares its speed, vectors and training update with the CPU's. The corpus needs `metadata.group`.
