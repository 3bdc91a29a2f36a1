#include "ranking.h"

#include <float.h>

#include "hit_block.h"

/* Fewer rankings do not repay the transposition of the rows. */
enum { MIN_TILED_RANKING_COUNT = 32 };

typedef struct {
    const char *bytes;
    uint16_t length;
} Id;

/* Offsets outside `id_bytes` yield an empty id rather than an out-of-bounds read. */
static Id get_id(const Hit *hit) {
    uint64_t start = hit->shard->id_offsets[hit->row], stop = hit->shard->id_offsets[hit->row + 1];
    if (start > stop || stop > hit->shard->id_byte_count) return (Id){"", 0};
    return (Id){hit->shard->id_bytes + start, stop - start};
}

static inline bool is_ranked_before(const Hit *left, const Hit *right) {
    if (left->score != right->score) return left->score > right->score;
    Id left_id = get_id(left), right_id = get_id(right);
    return compare_ids(left_id.bytes, left_id.length, right_id.bytes, right_id.length) < 0;
}

static void replace_root(Hit *heap, size_t count, Hit hit) {
    size_t index = 0;
    for (size_t child = 1; child < count; index = child, child = 2 * child + 1) {
        if (child + 1 < count && is_ranked_before(&heap[child], &heap[child + 1])) child++;
        if (!is_ranked_before(&hit, &heap[child])) break;
        heap[index] = heap[child];
    }
    heap[index] = hit;
}

/* A row is in two lists, so it can be offered twice. */
static bool register_row(Ranking *ranking, const Hit *hit) {
    uint64_t hash = (hit->row | (uint64_t)hit->shard->number << 32) * UINT64_C(0x9e3779b97f4a7c15);
    hash = (hash ^ hash >> 32) * UINT64_C(0x9e3779b97f4a7c15);
    uint64_t *word = ranking->row_filter + ((hash >> 32) * ranking->limit >> 32);
    uint64_t bits = UINT64_C(1) << (hash >> 14 & 63) | UINT64_C(1) << (hash >> 20 & 63) |
                    UINT64_C(1) << (hash >> 26 & 63);
    if ((*word & bits) == bits)
        for (Hit *other = ranking->hits; other < ranking->hits + ranking->count; other++) {
            if (other->row != hit->row || other->shard != hit->shard) continue;
            if (hit->list_score > other->list_score) other->list_score = hit->list_score;
            return false;
        }
    *word |= bits;
    return true;
}

void offer_hit(Ranking *ranking, Hit hit) {
    Hit *heap = ranking->hits;
    bool is_full = ranking->count == ranking->limit;
    if ((is_full && !is_ranked_before(&hit, &heap[0])) || !register_row(ranking, &hit)) return;
    if (is_full) {
        replace_root(heap, ranking->count, hit);
    } else {
        size_t index = ranking->count++;
        for (; index && is_ranked_before(&heap[(index - 1) / 2], &hit); index = (index - 1) / 2)
            heap[index] = heap[(index - 1) / 2];
        heap[index] = hit;
    }
    if (ranking->count == ranking->limit) ranking->threshold = heap[0].score;
}

bool copy_verified_vectors(const RowBatch *batch, size_t first, VerifiedVectors *verified, Ranking *ranking) {
    size_t dimension = batch->shards[first]->dimension, size = dimension * sizeof(Float16);
    verified->count = batch->count - first < CHECKSUM_LANE_COUNT ? batch->count - first : CHECKSUM_LANE_COUNT;
    if (!batch->shards[first]->checksums) {
        memcpy(verified->vectors, batch->vectors + first, sizeof verified->vectors);
        return true;
    }
    uint32_t rows[CHECKSUM_LANE_COUNT], checksums[CHECKSUM_LANE_COUNT];
    for (size_t i = 0; i < CHECKSUM_LANE_COUNT; i++) {
        size_t index = i < verified->count ? first + i : first;
        rows[i] = batch->rows[index];
        verified->vectors[i] = memcpy(verified->components + i * dimension, batch->vectors[index], size);
    }
    compute_checksums(verified->components, size, CHECKSUM_LANE_COUNT, rows, checksums);
    for (size_t i = 0; i < verified->count; i++) {
        if (checksums[i] == batch->shards[first + i]->checksums[rows[i]]) continue;
        ranking->invalid_shard = batch->shards[first + i], ranking->invalid_row = rows[i];
        return false;
    }
    return true;
}

void rank_batch(RowBatch *batch, Ranking *rankings, size_t ranking_count) {
    for (size_t first = 0; ranking_count && first < batch->count; first += CHECKSUM_LANE_COUNT) {
        VerifiedVectors verified;
        if (!copy_verified_vectors(batch, first, &verified, rankings)) continue;
        for (Ranking *ranking = rankings; ranking < rankings + ranking_count; ranking++) {
            float scores[CHECKSUM_LANE_COUNT];
            kernels->score_vectors(ranking->query, verified.vectors, verified.count, batch->shards[0]->dimension, scores);
            for (size_t i = 0; i < verified.count; i++)
                if (scores[i] >= ranking->threshold)
                    offer_hit(ranking, (Hit){scores[i], batch->rows[first + i], batch->shards[first + i], scores[i], 0,
                                             batch->list_scores[first + i]});
        }
    }
    batch->count = 0;
}

/* Like `rank_batch` for a full batch without checksums. A matrix product finds the few rankings that a row can enter, and
 * only those score the batch, so the hits and their scores are the same. */
static void rank_batch_by_tiles(RowBatch *batch, Ranking *rankings, size_t ranking_count) {
    enum { TILE_COUNT = ROW_BATCH_SIZE / TILE_ROW_COUNT };
    size_t dimension = batch->shards[0]->dimension;
    _Alignas(64) float tiles[TILE_COUNT][dimension * TILE_ROW_COUNT];
    float max_norm = 0;
    for (size_t tile = 0; tile < TILE_COUNT; tile++)
        max_norm = select_maximum(kernels->transpose_vectors(batch->vectors + tile * TILE_ROW_COUNT, dimension, tiles[tile]), max_norm);
    /* Twice the most by which two orders of summation can differ, for a unit query. */
    float max_error = 2 * dimension * FLT_EPSILON * max_norm;
    for (size_t first = 0; first < ranking_count; first += TILE_QUERY_COUNT) {
        const float *queries[TILE_QUERY_COUNT];
        float best_scores[TILE_COUNT][TILE_QUERY_COUNT];
        for (size_t i = 0; i < TILE_QUERY_COUNT; i++) queries[i] = rankings[first + i < ranking_count ? first + i : first].query;
        for (size_t tile = 0; tile < TILE_COUNT; tile++) kernels->find_best_tile_scores(tiles[tile], dimension, queries, best_scores[tile]);
        for (size_t i = 0; i < TILE_QUERY_COUNT && first + i < ranking_count; i++) {
            Ranking *ranking = &rankings[first + i];
            bool has_candidate = false;
            for (size_t tile = 0; tile < TILE_COUNT; tile++)
                has_candidate |= best_scores[tile][i] + max_error * ranking->query_norm >= ranking->threshold;
            if (has_candidate) batch->count = ROW_BATCH_SIZE, rank_batch(batch, ranking, 1);
        }
    }
    batch->count = 0;
}

float compute_norm(const float *vector, size_t dimension) {
    float sum = 0;
    for (size_t d = 0; d < dimension; d++) sum += vector[d] * vector[d];
    return sqrtf(sum);
}

void rank_rows(const Shard *shard, size_t start, Ranking *rankings, size_t ranking_count) {
    RowBatch batch;
    batch.count = 0;
    memset(batch.list_scores, 0, sizeof batch.list_scores);
    /* Calibration searches all rows for over a thousand queries (journal/full-size-nodes.md). */
    bool uses_tiles = !shard->checksums && ranking_count >= MIN_TILED_RANKING_COUNT;
    for (size_t i = 0; uses_tiles && i < ranking_count; i++) rankings[i].query_norm = compute_norm(rankings[i].query, shard->dimension);
    size_t stop = shard->row_count;
    for (size_t base = start & ~(size_t)63; base < stop; base += 64) {
        uint64_t bits = 0;
        if (stop - base >= 64) {
            memcpy(&bits, shard->liveness + base / 8, sizeof bits);
        } else {
            memcpy(&bits, shard->liveness + base / 8, (stop - base + 7) / 8);
            bits &= (UINT64_C(1) << (stop - base)) - 1;
        }
        if (base < start) bits &= UINT64_MAX << (start - base);
        for (; bits; bits &= bits - 1)
            if (append_row(&batch, shard, base + __builtin_ctzll(bits)))
                (uses_tiles ? rank_batch_by_tiles : rank_batch)(&batch, rankings, ranking_count);
    }
    rank_batch(&batch, rankings, ranking_count);
}

size_t finish_rankings(Ranking *rankings, size_t ranking_count) {
    for (Ranking *ranking = rankings; ranking < rankings + ranking_count; ranking++) {
        Hit *hits = ranking->hits;
        for (size_t i = 0; i < ranking->count; i++)
            __builtin_prefetch(hits[i].shard->id_offsets + hits[i].row);
        for (size_t count = ranking->count; count > 1; count--) {
            Hit worst = hits[0];
            replace_root(hits, count - 1, hits[count - 1]);
            hits[count - 1] = worst;
        }
        if (ranking->count > ranking->result_limit) ranking->count = ranking->result_limit;
    }
    size_t size = sizeof(uint32_t) * (1 + ranking_count);
    for (const Ranking *ranking = rankings; ranking < rankings + ranking_count; ranking++) {
        for (size_t i = 0; i < ranking->count; i++) {
            Id id = get_id(&ranking->hits[i]);
            __builtin_prefetch(id.bytes);
            size += sizeof(HitHeader) + id.length;
        }
    }
    return size;
}

void write_hit_block(const Ranking *rankings, size_t ranking_count, char *output) {
    output = write_count(output, ranking_count);
    for (const Ranking *ranking = rankings; ranking < rankings + ranking_count; ranking++) {
        output = write_count(output, ranking->count);
        for (const Hit *hit = ranking->hits; hit < ranking->hits + ranking->count; hit++) {
            Id id = get_id(hit);
            HitHeader header = {hit->score, hit->dense_score, hit->row, hit->shard->number, hit->matched_terms, id.length};
            output = write_hit(output, header, id.bytes);
        }
    }
}
