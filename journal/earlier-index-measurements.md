# Measurements of the vector index up to commit c6df0b5

These were in the manual until [the probing rule changed](probing-by-list-count.md). The dense peers have not been measured since.

One thread of a shared 32-core AMD EPYC (Zen 5) virtual machine; repeated timings differed by up to 60%. The data
is the [benchmark corpus](../docs/performance/benchmarks.md) after 8 training rounds: 4M rows at 40 sites, with 90% short queries at k=10
and 10% long ones at k=100. Times are medians of three runs, in CPU ms per query, summed over the sites.
Unless stated otherwise, **these figures and the peer comparisons are of release 0.1.0**, which had no group limits or centroid restarts. With them, a short
query at a site of 100k rows scans 1,325 postings instead of 706, and reranks 91 rows instead of 84.

| Recall@10 | Recall@100 | Batch 1 | Batch 8 | Batch 30 | Build µs per row |
|---|---|---|---|---|---|
| 0.998 | 1.000 | 1.09 | 0.77 | 0.62 | 29 |

At each site, a short query scans about 790 postings and reranks 83 rows; a long one, 4,000 and 470. A model that
clusters badly takes about four times as long ([journal](scan-cost.md)). With each query's top 10 moved
into one site, recall@10 is 0.998, and 0.986 for the 5% of the queries with the lowest scores.

## Peers

Cells are the peer's CPU per query divided by the native index's, at batch 1 / 8 and equal recall@10. **Below 1, the native
index is slower**; treat up to 1.3 as parity. Each peer has one index over all 1.0M to 1.1M rows, with search settings tuned on the
measured queries. The real text is English passages from Debian's documentation packages, dictionaries and film reviews.

| Vectors | Recall@10 | faiss IVF-PQ fast-scan | Best peer |
|---|---|---|---|
| Benchmark corpus | 0.95 | 3.6 / 6.1 | |
| | 0.970 | 5.9 / 6.0 | |
| Real text, MiniLM | 0.95 | 6.7 / 7.6 | 0.86 / 1.1 (SymphonyQG) |
| | 0.970 | 7.8 / 8.5 | 0.94 / 1.3 (SymphonyQG) |
| Real text, default encoder, untrained | 0.95 | 3.6 / 2.5 | 3.1 / 2.5 (ScaNN / IVF-PQ) |
| | 0.971 | 3.1 / 2.1 | 3.0 / 2.1 (ScaNN / IVF-PQ) |
| Real text, default encoder, trained | 0.95 | 0.45 / 0.48 | 0.15 / 0.16 (SymphonyQG) |
| | 0.999 | 1.8 / 1.5 | 1.3 / 1.3 (SymphonyQG) |

The second recall of each pair is the one that calibration chose. The trained vectors have only 5 effective dimensions, and on them the
native index cannot trade recall for time: it stays at 0.996 or more. On MiniLM vectors, SymphonyQG takes 3.9 times the memory and 6.8 times the build CPU.
The peers were faiss 1.16.1 (IVF-PQ, IVF RaBitQ, HNSW), ScaNN 1.4.2 and rabitqlib 0.11.1 (IVF, SymphonyQG).
This repository has no command for that comparison.

## Peers with one index per shard

`benchmarks.index.peers` builds one faiss index per shard and scores its centroids in float32. **That set-up overstates the
native index's lead:** it gives 31 / 21 on the vectors for which the table above has 6. The peers are tuned on the 4M
vectors and 320 of the queries, on which the native index has a recall@10 of 0.999. The runs alternate.

| Peer | Its recall@10 | Peer, ms at batch 1 / 8 | Native, ms | Ratio |
|---|---|---|---|---|
| IVF-PQ fast-scan, √n lists | 0.999 | 46 / 18 | 1.3 / 1.0 | 35 / 17 |
| IVF-PQ fast-scan, 4√n lists | 0.999 | 48 / 29 | 1.5 / 1.1 | 31 / 27 |
| IVF-PQ fast-scan, √n lists | 0.972 | 21 / 11 | 1.1 / 0.73 | 19 / 15 |
| HNSW, M=16 (160 queries, batch 8 only) | 0.976 | 24 | 1.0 | 23 |

On one site of 30M rows, the native index has a recall@10 of 0.971 and builds in 27 µs per row.

| Peer at 30M rows | Its recall@10 | Peer, ms at batch 1 / 8 | Native, ms | Ratio | Build, µs per row |
|---|---|---|---|---|---|
| IVF-PQ fast-scan, 2√n lists | 0.974 | 14.0 / 11.8 | 0.95 / 1.05 | 15 / 11 | 138 |
| IVF-PQ fast-scan, 4√n lists | 0.973 | 11.4 / 9.8 | 0.90 / 0.99 | 13 / 10 | 367 |
| HNSW, M=16, batch 1 only | 0.893 | 446 | 0.82 | 540 | 427 |

These are medians of three; the native index's first run at batch 1 took 3.2 to 3.5 ms. Fast-scan was still improving with more lists, and chose
the deepest rerank that was offered, so its best may be somewhat lower. HNSW does not reach the native recall with `efSearch` at the tuning's limit of 10,000,
which the table shows. A graph with more neighbours was not tried at this size.

## pgvector and HNSW

The figures in this section are of a build before release 0.1.0, whose scan was slower and whose models clustered worse.

| Data | Peer, at equal recall | Batch | Peer, ms | Native, ms | Ratio |
|---|---|---|---|---|---|
| 40 sites, 4M rows | HNSW, M=16 | 1 / 8 | 159 / 114 | 5.2 / 3.8 | 31 / 30 |
| One site, 500k rows | IVF-PQ fast-scan, √n lists | 1 | 1.22 | 0.12 | 10 |
| | IVF-PQ fast-scan, 4√n lists | 1 | 1.48 | 0.10 | 15 |
| | pgvector IVFFlat, √n lists | 1 | 43 | 0.12 | 370 |
| | pgvector IVFFlat, 4√n lists | 1 | 22 | 0.12 | 190 |
| | pgvector HNSW, M=16, at a lower recall | 1 | 18 | 0.14 | 120 |

pgvector 0.8.1 runs in PostgreSQL 18 with one `halfvec` table in memory. Its time is the CPU of the server
process, SQL included; the native time is that of the index alone. Recall@10 was 0.981 to 0.983 at 500k rows,
except for pgvector's HNSW: 0.962 at its largest `ef_search`, 1,000. pgvector takes 605 to 875 bytes per row.

## One site's own recall

Recall@10 for `recall_target = 0.95`. The first two columns of figures are of release 0.1.0; the last two are with group limits and centroid restarts.

| Case | 8 rounds, 101k rows | 8 rounds, 19k rows | Untrained, 200k rows | Banking77, 6k rows |
|---|---|---|---|---|
| Short queries | 0.987 | 0.968 | 0.981 | 0.987 |
| Short queries, recall@1 | 0.996 | 0.965 | 0.979 | 0.989 |
| Short queries, recall@100 | 0.981 | 0.976 | 0.975 | 0.988 |
| Queries like the calibration's | 0.980 | 0.962 | 0.980 | 0.986 |
| Long queries | 0.994 | 0.977 | 0.985 | |
| Documents on rare topics | | | 0.982 | 0.976 |
| Absent topics | | | 0.977 | 0.972 |
| One shard of eight | 0.989 | 0.983 | 0.978 | 0.989 |
| 40% deleted | 0.987 | 0.971 | 0.981 | 0.986 |
| Filter by content, 50% | 0.984 | 0.973 | 0.975 | 0.986 |
| Filter, 5% or less (scanned exactly) | 1.000 | 1.000 | 1.000 | 1.000 |
| Only the hits in a small later segment | 0.974 | 0.978 | 0.970 | 0.975 |
| Other content in later segments | 0.987 | 0.971 | 0.983 | 0.986 |
| No sample queries | 0.991 | 0.987 | 0.992 | 0.993 |

## Commands

```sh
pip install -e '.[benchmark]'
export OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1
python -m benchmarks.index.dataset data/machine    # --help shows the other data sets
python -m benchmarks.index.search data/machine data/machine-index
python -m benchmarks.index.concentration data/machine data/machine-index
python -m benchmarks.index.peers data/machine data/machine-index --batch-sizes 1 8   # and with --recall 0.97
python -m benchmarks.index.dataset data/site --documents 30000000 --sites 1 --participants 1 --pairs 16384 --seed 4
OMP_NUM_THREADS=4 python -m benchmarks.index.peers data/site data/site-index --peers fast-scan-2 fast-scan-4 hnsw --batch-sizes 1 8
python -m benchmarks.index.dataset data/one --documents 500000 --sites 1 --participants 1 --pairs 16384
python -m benchmarks.index.peers data/one data/one-index --batch-sizes 1 --postgres POSTGRES_BIN_DIRECTORY \
    --peers fast-scan-1 fast-scan-4 pgvector-ivfflat-1 pgvector-ivfflat-4 pgvector-hnsw-16
python -m benchmarks.index.robustness data/machine --site 15
make test-sanitizers   # the index tests under ASan and UBSan
```
