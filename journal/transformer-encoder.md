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
([docs/encoders.md](../docs/encoders.md#from-the-hashed-encoder-to-a-transformer)). The identifier MRR fell there, from
0.367 to 0.335 on 384 probes. No second round was run. A site with many more pairs takes more steps, and may meet the
gate again.

Three searches timed out during the cutover from the hashed encoder, and none during the next. The likely cause is the
import of PyTorch. In a separate process it took 5 s in a thread, and stalled the main thread five times for 0.14 to
0.32 s, mostly in garbage collections. It is not fixed.

## Not measured

No GPU was available. The CUDA path and its group size of 64 are untested.
