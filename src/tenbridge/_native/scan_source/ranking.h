/* Exact scoring of rows and selection of the best hits. Nothing here needs the GIL. */
#pragma once

#include <math.h>

#include "checksums.h"
#include "kernels.h"

/* One shard's vector column together with one row snapshot. */
typedef struct {
    uint16_t number;
    size_t dimension, row_count, id_byte_count;
    const Float16 *vectors;
    const uint8_t *liveness;
    const uint32_t *checksums; /* NULL in calibration, whose scores are not served. */
    const uint64_t *id_offsets;
    const char *id_bytes;
} Shard;

typedef struct {
    float score;
    uint32_t row;
    const Shard *shard;
    float dense_score;
    uint16_t matched_terms;
    int16_t list_score; /* During the search of its segment: the best centroid score of the lists that gave it. */
} Hit;

/* The best `limit` hits of one query so far, in a heap whose root is the worst. */
typedef struct {
    const float *query;
    Hit *hits;
    size_t count, limit;
    size_t result_limit;  /* `finish_rankings` keeps this many. */
    float threshold;      /* A lower score cannot enter. */
    float query_norm;     /* Set only while `rank_rows` uses tiles. */
    float effort_share;   /* Below 1, segments are searched in part, for an estimate of the best scores. */
    bool is_repeated;     /* The workspace's last search had only this query, and the same segments. */
    uint64_t *row_filter; /* A Bloom filter of the rows that entered: `limit` words, initially zero. */
    /* A live row whose vector is damaged or was erased after the snapshot. It invalidates the whole search. */
    const Shard *invalid_shard;
    uint32_t invalid_row;
} Ranking;

/* `hits` has `limit` elements, and `row_filter` as many zeros. */
static inline Ranking create_ranking(const float *query, Hit *hits, uint64_t *row_filter, size_t limit) {
    return (Ranking){.query = query, .hits = hits, .limit = limit, .result_limit = limit, .threshold = -INFINITY,
                     .effort_share = 1, .row_filter = row_filter};
}

enum { ROW_BATCH_SIZE = 64 };

/* Rows to score together; at 128 dimensions their vectors fit in the L1 cache. */
typedef struct {
    size_t count;
    const Shard *shards[ROW_BATCH_SIZE];
    uint32_t rows[ROW_BATCH_SIZE];
    int16_t list_scores[ROW_BATCH_SIZE]; /* For `Hit`. The caller of `append_row` sets it. */
    const Float16 *vectors[ROW_BATCH_SIZE];
} RowBatch;

static inline bool is_live(const Shard *shard, size_t row) {
    return row < shard->row_count && shard->liveness[row >> 3] >> (row & 7) & 1;
}

/* Appends a row and prefetches its vector. Returns whether the batch is now full. */
static inline bool append_row(RowBatch *batch, const Shard *shard, uint32_t row) {
    const Float16 *vector = shard->vectors + row * shard->dimension;
    for (size_t d = 0; d < shard->dimension; d += 64 / sizeof *vector) __builtin_prefetch(vector + d);
    if (shard->checksums) __builtin_prefetch(shard->checksums + row);
    batch->shards[batch->count] = shard;
    batch->rows[batch->count] = row;
    batch->vectors[batch->count] = vector;
    return ++batch->count == ROW_BATCH_SIZE;
}

/* Scores are computed from these copies, because an erasure or a repair may change the mapped vectors. */
typedef struct {
    size_t count;
    const Float16 *vectors[CHECKSUM_LANE_COUNT];
    _Alignas(64) Float16 components[CHECKSUM_LANE_COUNT * MAX_DIMENSION];
} VerifiedVectors;

/* Copies the next vectors of `batch` from `first` on. If one fails its checksum, sets the invalid row of `ranking`
 * and returns false. */
bool copy_verified_vectors(const RowBatch *batch, size_t first, VerifiedVectors *verified, Ranking *ranking);

float compute_norm(const float *vector, size_t dimension);

/* A row may be offered again with the same score. */
void offer_hit(Ranking *ranking, Hit hit);

/* Offers every row of `batch` to every ranking, and empties the batch. */
void rank_batch(RowBatch *batch, Ranking *rankings, size_t ranking_count);

/* Offers every live row from `start` on to every ranking. */
void rank_rows(const Shard *shard, size_t start, Ranking *rankings, size_t ranking_count);

/* Sorts the hits, best first, and returns the size of their hit block. */
size_t finish_rankings(Ranking *rankings, size_t ranking_count);

void write_hit_block(const Ranking *rankings, size_t ranking_count, char *output);
