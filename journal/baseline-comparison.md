# The main number of the baseline

The baseline is commit 9c5441c45c4b8ee1c563f74b165ed8a72d1c9f25, which is the `baseline` tag. It has the faiss index
and an unpaced migration.

**Its main number on the `machine` profile is 0.** No rate tried, from 10 to 200 queries/s, gave a valid run with a p99
of at most 100 ms. The highest rate with a valid run was 25 queries/s, where p99 was 201 to 371 ms in sixteen valid runs.
Three more runs at that rate were invalid, with a p99 of 415 to 455 ms.

## Hardware and commands

Each series had a fresh 32-core AMD EPYC virtual machine with 128 GiB that ran nothing else. All had CPU
family 25; all but the first were model 1, without AVX-512 VNNI. The Zen 5 machine of the other journal entries is family 26,
and its figures are not comparable with these.

The driver of 0a2dbc9 ran with the interpreter of the measured installation, so that the exact search uses that
commit's encoder. Seed 2, default settings, both stall models.

```sh
git worktree add ../baseline baseline
python3 -m venv ../baseline/.venv && ../baseline/.venv/bin/pip install -e ../baseline
run="../baseline/.venv/bin/python -m benchmarks.run --profile machine --directory data/baseline --seed 2"
$run --prepare-only                                             # 4 to 5 min
$run --rate 25 --no-migration --min-duration 10 --samples 50    # warm-up, not in the first series
$run --rate 25 --migration-timeout 300 --stop
```

## First series: the search for a rate

In the order of the runs. Every migration, and the run at 200, began with a restart of the cluster. A dash is an
infinite latency. CPU is that of all servers, so with a migration it is mostly re-embedding divided by few queries.

| Queries/s | Migration | Window, s | p50 / p99, ms | Misses | CPU ms per query (workers) | Valid |
|---|---|---|---|---|---|---|
| 100 | No | 20 | 43 / - | 245 of 2,074 | 182 | No |
| 50 | Yes | 91 | 82 / - | 82 of 4,572 | 559 (338) | No |
| 200 | No | 20 | - / - | 4,011 of 4,129 | 151 | No |
| 30 | No | 40 | 28 / 140 | 0 of 1,299 | 148 | No |
| 25 | Yes | 90 | 73 / 284 | 0 of 2,180 | 1,115 (790) | Yes |
| 12 | Yes | 78 | 58 / 211 | 0 of 984 | 2,034 (1,606) | Yes |
| 10 | Yes | 80 | 61 / 198 | 0 of 780 | 2,686 (2,165) | Yes |

The run at 100 directly followed the bulk load, and the run at 30 the overload at 200, so both may be pessimistic.

A search costs about 150 ms of CPU, which limits 32 cores to about 210 queries/s by arithmetic. The p99 is lost to the
migration: the servers average 26 busy cores even at 10 queries/s, so a lower rate helps little. Rates
under 10 were not tried. There the driver extends the window to collect its samples, so a run could pass merely because
the migration is a small part of it.

## Second series: alternated with 0a2dbc9

In the order of the runs, each with a migration, after a restart and a warm-up of 10 s at the same rate without one.

| Commit | Queries/s | Window, s | p50 / p99, ms | p99 around the cutover | Warm-up p99 | Misses | CPU ms per query (workers) | Re-embedded documents/s | Valid |
|---|---|---|---|---|---|---|---|---|---|
| Baseline | 25 | 93 | 73 / 283 | 147 | 76 | 0 of 2,291 | 1,095 (770) | 4,009 | Yes |
| 0a2dbc9 | 600 | 257 | 64 / 1,004 | 354 | 299 | 980 of 153,648 | 46 (6) | 1,754 | No |
| Baseline | 25 | 82 | 65 / 201 | 63 | 51 | 0 of 2,019 | 1,082 (783) | 4,485 | Yes |
| 0a2dbc9 | 400 | 199 | 39 / 166 | 145 | 66 | 23 of 79,629 | 53 (10) | 2,039 | Yes |
| Baseline | 25 | 80 | 61 / 223 | 59 | 44 | 0 of 2,046 | 1,042 (753) | 4,616 | Yes |
| 0a2dbc9 | 500 | 218 | 45 / 226 | 200 | 151 | 86 of 109,397 | 49 (7) | 1,967 | Yes |

Recall@10 was at least 0.995 in every run of these tables, and no run broke a promise. The baseline loaded 39,400 and
32,500 documents/s, and 0a2dbc9 130,300.

We expected 0a2dbc9 to pass at 600 queries/s, as it had on Zen 5 with 33 ms of CPU per query. Here it needed 46 ms, and
missed the limit at 400 too. A main number therefore holds only for the processor it was measured on.

## Third series: 3d67b72 alone

The same procedure with that commit's driver, without baseline runs in between. One run per rate; all are valid, have
no misses and meet the limit. Higher rates were not tried, so 875 is a lower bound of its main number.

| Queries/s | Window, s | p50 / p99, ms | p99 around the cutover | CPU ms per query (workers) | Re-embedded documents/s | Recall@10 |
|---|---|---|---|---|---|---|
| 500 | 104 | 48 / 71 | 83 | 32 (13) | 3,290 | 0.998 |
| 750 | 152 | 50 / 69 | 124 | 20 (6) | 2,225 | 0.997 |
| 875 | 152 | 50 / 69 | 72 | 19 (5) | 2,261 | 0.996 |

## Fourth series: alternated with e843eb3

The candidate is e843eb3a0a9a763a55b547e9d198b5d292e6a1d2, on a 32-core AMD EPYC of family 25, model 1, without
AVX-512 VNNI. The procedure is that of the second series, with the candidate's driver. Its `machine` profile starts
3, 2 and 1 gateways per site, which the baseline's CLI rejects, so the baseline ran with `--gateways-per-site 1`.

**All three runs at 1,400 queries/s are invalid, and the driver printed a main number of 0 for each.** They had no
misses and a p99 of 72 to 76 ms, but the largest site re-embedded 4 to 5% slower than the required 1,667 documents/s.

| Commit | Queries/s | Window, s | p50 / p99, ms | p99 around the cutover | Warm-up p99 | Misses | CPU ms per query (workers) | Re-embedded documents/s | Recall@10 | Valid |
|---|---|---|---|---|---|---|---|---|---|---|
| Baseline | 25 | 91 | 72 / 267 | 72 | 89 | 1 of 2,245 | 1,089 (771) | 4,161 | 0.997 | Yes |
| e843eb3 | 1,400 | 214 | 53 / 72 | 79 | 69 | 0 of 297,501 | 12.5 (2.1) | 1,594 | 0.997 | No: re-embedding |
| Baseline | 25 | 123 | 112 / 455 | 98 | 49 | 4 of 3,026 | 1,132 (717) | 2,862 | 0.997 | No: misses |
| e843eb3 | 1,400 | 221 | 54 / 75 | 76 | 77 | 0 of 310,837 | 13.0 (2.1) | 1,586 | 0.997 | No: re-embedding |
| Baseline | 25 | 93 | 77 / 311 | 104 | 76 | 0 of 2,345 | 1,071 (746) | 3,943 | 0.998 | Yes |
| e843eb3 | 1,400 | 216 | 54 / 76 | 73 | 71 | 0 of 302,528 | 13.1 (2.1) | 1,577 | 0.997 | No: re-embedding |

No run broke a promise. The baseline loaded 38,300 documents/s, and e843eb3 163,400. During the baseline's second run
the virtual CPUs waited 49 s for the host, against 2 to 9 s in the other runs, so that run may be pessimistic.

No lower rate was tried with e843eb3. The highest rate with a valid run on this processor therefore remains 875
queries/s, of 3d67b72. The CPU per query of the two commits is not a like-for-like ratio, because the baseline divides
its migration by far fewer queries.

## Fifth series: alternated with 3264edf

The procedure and the processor model of the fourth series, with CPython 3.11.7 and `--load-processes 3`. The builds now have deadlines
([write-cost.md](write-cost.md)). **All six runs are valid,** with no miss and no broken promise. No other rate was tried, so 1,500 is a lower bound.

| Commit | Queries/s | Window, s | p50 / p99, ms | p99 around the cutover | Warm-up p99 | CPU ms per query (workers) | Re-embedded documents/s | Recall@10 |
|---|---|---|---|---|---|---|---|---|
| Baseline | 25 | 92 | 78 / 267 | 95 | 160 | 1,099 (763) | 3,981 | 0.997 |
| 3264edf | 1,500 | 175 | 61 / 81 | 129 | 81 | 10.3 (2.2) | 1,962 | 0.996 |
| Baseline | 25 | 94 | 76 / 364 | 65 | 133 | 1,033 (717) | 3,884 | 0.997 |
| 3264edf | 1,500 | 178 | 61 / 82 | 79 | 83 | 10.5 (2.3) | 1,999 | 0.996 |
| Baseline | 25 | 90 | 73 / 257 | 58 | 48 | 1,052 (739) | 4,055 | 0.998 |
| 3264edf | 1,500 | 183 | 61 / 83 | 85 | 82 | 10.9 (2.4) | 1,984 | 0.998 |

The worst 10 s of 3264edf had a p99 of 123, 103 and 89 ms. Its puts had a p99 of 36, 61 and 254 ms; we did not examine the last. The baseline
loaded 35,900 documents/s, and 3264edf 152,500.

## Sixth series: alternated with 0ed6074

The candidate is 0ed607489f0bc428d974177fd7078396ee053711; the fixes up to 10bbd08 came later and were not measured. The procedure,
the processor model and the interpreter of both commits are those of the fifth series. The driver now imports `TlsSession`, which the
baseline lacks, so that module was copied into the baseline's checkout. The baseline's servers do not import it.

```sh
cp src/tenbridge/security/tls_session.py ../baseline/src/tenbridge/security/
# For the candidate: .venv/bin/python, another directory, --rate 1800 and no --gateways-per-site.
run="../baseline/.venv/bin/python -m benchmarks.run --profile machine --directory data/baseline --seed 2"
$run --gateways-per-site 1 --prepare-only --stop
$run --load-processes 3 --rate 25 --no-migration --min-duration 10 --samples 50
$run --load-processes 3 --rate 25 --migration-timeout 300 --stop
```

**All six runs are valid,** with no miss and no broken promise. No other rate was tried, so 1,800 is a lower bound.

| Commit | Queries/s | Window, s | p50 / p99, ms | p99 around the cutover | Warm-up p99 | CPU ms per query (workers) | Re-embedded documents/s | Recall@10 |
|---|---|---|---|---|---|---|---|---|
| Baseline | 25 | 85 | 68 / 266 | 70 | 49 | 1,064 (750) | 4,372 | 0.997 |
| 0ed6074 | 1,800 | 190 | 58 / 80 | 84 | 78 | 8.9 (1.7) | 1,789 | 0.997 |
| Baseline | 25 | 86 | 68 / 214 | 68 | 92 | 1,059 (755) | 4,303 | 0.994 |
| 0ed6074 | 1,800 | 194 | 58 / 79 | 91 | 157 | 8.7 (1.8) | 1,796 | 0.996 |
| Baseline | 25 | 85 | 69 / 334 | 55 | 49 | 1,078 (768) | 4,362 | 0.998 |
| 0ed6074 | 1,800 | 199 | 58 / 80 | 87 | 77 | 8.9 (1.8) | 1,757 | 0.997 |

The worst 10 s of 0ed6074 had a p99 of 86, 91 and 92 ms, and its puts a p99 of 50, 49 and 75 ms. The baseline loaded 36,400
documents/s, and 0ed6074 137,500, which is 10% below the single load of 3264edf.

- **Re-embedding is only 5 to 8% above the required 1,667 documents/s,** against 18 to 20% in the fifth series. The candidate spreads
  its migration over more time, so this rule may invalidate a higher rate before the latency limit does.
- The CPU per query is 16% below that of the fifth series, but the series do not isolate the effect of the code. The cost per query
  also falls as the rate rises, and the unchanged baseline re-embedded 9% faster on this virtual machine.
- The second warm-up of 0ed6074, directly after a restart, had a p99 of 157 ms. Its first repetition, with the restart, warm-up and
  evaluation, used 6,137 s of CPU against 4,251 and 4,458 s, although the measured windows cost the same. We examined neither.

## Seventh series: alternated with 86cc78b

The candidate is 86cc78b. The commands, the processor model (family 25, model 1) and the interpreter are those of the sixth series.
Heap is the peak anonymous memory of all servers. CPU wait is the time that the virtual CPUs waited for the host during a whole
repetition, with its restart, warm-up and evaluation.

**All three runs at 1,800 queries/s are valid and have no miss, but the first had a p99 of 214 ms around the cutover.**

| Commit | Queries/s | Window, s | p50 / p99, ms | p99 around the cutover | Warm-up p99 | Misses | CPU ms per query (workers) | Re-embedded documents/s | Recall@10 | Heap, GB | CPU wait, s | Valid |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Baseline | 25 | 94 | 90 / 415 | 93 | 164 | 7 of 2,375 | 1,086 (736) | 3,886 | 0.997 | 29.0 | 4 | No: misses |
| 86cc78b | 1,800 | 190 | 58 / 82 | 214 | 77 | 0 of 342,721 | 8.5 (1.7) | 1,780 | 0.997 | 24.2 | 3 | Yes |
| Baseline | 25 | 98 | 87 / 325 | 77 | 52 | 0 of 2,482 | 1,070 (724) | 3,747 | 0.996 | 27.8 | 4 | Yes |
| 86cc78b | 1,800 | 191 | 57 / 78 | 82 | 77 | 0 of 344,567 | 8.1 (1.7) | 1,827 | 0.996 | 17.9 | 1 | Yes |
| Baseline | 25 | 85 | 69 / 250 | 64 | 47 | 0 of 2,111 | 1,072 (766) | 4,395 | 0.998 | 28.0 | 2 | Yes |
| 86cc78b | 1,800 | 189 | 57 / 79 | 79 | 78 | 0 of 340,963 | 8.3 (1.8) | 1,805 | 0.997 | 17.8 | 1 | Yes |

No run broke a promise. The worst 10 s of 86cc78b had a p99 of 215, 82 and 83 ms, and its puts a p99 of 45, 44 and 39 ms. The baseline
loaded 30,200 documents/s, and 86cc78b 129,700.

- 86cc78b postpones a cutover's cleanup on a busy machine, and one cutover of three still exceeded 100 ms. We did not find the cause.
- Re-embedding is 7 to 10% above the required 1,667 documents/s.
- As in the sixth series, the candidate's first repetition, which is the first after the bulk load, used more CPU outside the measured
  window: 6,156 s in total against 3,981 and 3,980 s. Its heap was also 6 GB larger. We examined neither.

## Eighth series: 86cc78b at 2,200 queries/s

The seventh series with `--rate 2200` for the candidate, on another virtual machine of the same processor model.

**Two of three runs at 2,200 queries/s are valid and meet the limit. The first was overloaded:** 2.4% of its queries were misses, and it
reached no cutover within the timeout of 300 s. 1,800 therefore remains the highest rate at which all three runs passed on this processor.

| Commit | Queries/s | Window, s | p50 / p99, ms | p99 around the cutover | Warm-up p99 | Misses | CPU ms per query (workers) | Re-embedded documents/s | Recall@10 | Heap, GB | CPU wait, s | Valid |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Baseline | 25 | 129 | 116 / 445 | 106 | 70 | 10 of 3,189 | 1,128 (694) | 2,779 | 0.996 | 29.0 | 64 | No: misses |
| 86cc78b | 2,200 | 300 | 105 / - | No cutover | 154 | 15,867 of 658,029 | 11.5 (1.3) | Unfinished | 0.996 | 24.9 | 661 | No: misses, no cutover |
| Baseline | 25 | 126 | 105 / 371 | 80 | 89 | 1 of 3,165 | 1,098 (696) | 2,876 | 0.996 | 27.9 | 51 | Yes |
| 86cc78b | 2,200 | 189 | 56 / 79 | 79 | 181 | 0 of 416,965 | 7.1 (1.4) | 1,781 | 0.997 | 18.2 | 18 | Yes |
| Baseline | 25 | 82 | 67 / 257 | 65 | 47 | 0 of 2,032 | 1,080 (776) | 4,532 | 0.997 | 28.0 | 3 | Yes |
| 86cc78b | 2,200 | 197 | 57 / 80 | 81 | 76 | 0 of 434,853 | 7.7 (1.5) | 1,753 | 0.996 | 18.2 | 4 | Yes |

No run broke a promise. The worst 10 s of both valid runs of 86cc78b had a p99 of 92 ms, and their puts a p99 of 62 and 44 ms. They
re-embedded 7 and 5% faster than required. The baseline loaded 25,200 documents/s, and 86cc78b 98,800.

- The misses of the overloaded run were 9,930 refusals with status 429, 5,771 unanswered queries and 166 partial responses. The driver's
  own send lag had a p99 of 886 ms, against 4 ms in the other two runs.
- The host was busy during the first half of the series. The CPU wait was 661 s in the overloaded run, and the unchanged baseline
  re-embedded 37 to 39% slower before and after that run than in its last one. This is the probable cause, but the series does not
  isolate it: that run was also the first after the bulk load.
