/* Search of one segment.
 *
 * A group of queries walks the lists together, so a list is read from memory once per pass. The scan turns
 * each code into an upper confidence bound of the score. Candidates wait in a bucket queue and are reranked,
 * best bound first, until no bound reaches the k-th exact score. So dead rows and filters never shorten a
 * result. All scores here are those of the query scaled to unit length.
 */
#include <math.h>
#include <stdlib.h>
#include <string.h>

#include "segment.h"

enum {
    GROUP_SIZE = 16, /* Queries per walk: one bit each in a list's marks. */
    BUCKET_COUNT = 512,
    QUEUE_CAPACITY = 1 << 16,
    CHUNK_SIZE = 256, /* Postings per kernel call. */
    RERANK_BATCH_SIZE = 32,
    PREFETCH_DISTANCE = 256,       /* In postings. */
    OFFSET_PREFETCH_DISTANCE = 16, /* In lists. */
};
static const float LOWEST_BOUND = -0.5f, BUCKETS_PER_UNIT = 256;
/* The first pass covers this share of the probed score range, to raise the threshold before the main pass. */
static const float FIRST_PASS_SHARE = 0.25f;
/* How far the lowest probed centroid score moves with the required score, in units of mean_projection. */
static const float WIDENING_SLOPE = 1, NARROWING_SLOPE = 0.7f;
/* During a pass, candidates within this many multiples of 1 / sqrt(dimension) of the threshold wait, because
 * the threshold may still overtake them. */
static const float DEFERRAL_MARGIN = 0.6f;

typedef struct {
    uint32_t position;
    uint16_t list, next; /* `next` links a bucket's candidates; index 0 is unused and ends the chain. */
} Candidate;

typedef struct {
    LookupTables tables;
    Ranking *ranking;
    const int32_t *centroid_scores;
    float inverse_norm, table_step, table_base;
    float score_step, score_base; /* Centroid score = score_base + score_step * integer score. */
    float best_centroid_score, initial_threshold;
    int32_t probed_from; /* The lists with at least this integer score have been scanned. */
    uint32_t queue_size, next_rerank_size, top_bucket;
    uint16_t buckets[BUCKET_COUNT];
    Candidate queue[QUEUE_CAPACITY];
} Probe;

/* Consecutive shard indexes, whose postings are contiguous in every list. */
typedef struct {
    size_t first, stop;
} ShardRun;

struct Workspace {
    const Segment *segment;
    Counters *counters;
    const Shard *shards[MAX_SHARD_COUNT];
    ShardRun runs[MAX_SHARD_COUNT];
    size_t run_count, code_size;
    _Alignas(64) int8_t quantized_queries[GROUP_SIZE * MAX_DIMENSION];
    uint16_t marks[MAX_LIST_COUNT], marked_lists[MAX_LIST_COUNT];
    _Alignas(64) int32_t centroid_scores[GROUP_SIZE * MAX_LIST_COUNT];
    Probe probes[GROUP_SIZE];
};

Workspace *create_workspace(void) { return aligned_alloc(_Alignof(Workspace), sizeof(Workspace)); }

static inline const uint32_t *get_offsets(const Segment *segment, size_t list) {
    return segment->offsets + list * segment->shard_count;
}

/* Query preparation */

static void fill_lookup_tables(Probe *probe, const float *query, size_t code_size) {
    static const float signs[4][16] = {
        {-1, 1, -1, 1, -1, 1, -1, 1, -1, 1, -1, 1, -1, 1, -1, 1},
        {-1, -1, 1, 1, -1, -1, 1, 1, -1, -1, 1, 1, -1, -1, 1, 1},
        {-1, -1, -1, -1, 1, 1, 1, 1, -1, -1, -1, -1, 1, 1, 1, 1},
        {-1, -1, -1, -1, -1, -1, -1, -1, 1, 1, 1, 1, 1, 1, 1, 1},
    };
    float largest_sum = 1e-20f;
    for (const float *q = query; q < query + 8 * code_size; q += 4)
        largest_sum = select_maximum(fabsf(q[0]) + fabsf(q[1]) + fabsf(q[2]) + fabsf(q[3]), largest_sum);
    /* An entry is 32 + product * factor, rounded. */
    float factor = (MAX_TABLE_ENTRY - 32) / largest_sum;
    for (size_t nibble = 0; nibble < 2 * code_size; nibble++, query += 4) {
        uint8_t *restrict table = (nibble % 2 ? probe->tables.high : probe->tables.low)[nibble / 2];
        float q[4] = {query[0] * factor, query[1] * factor, query[2] * factor, query[3] * factor};
#pragma GCC unroll 1
        for (size_t i = 0; i < 16; i++)
            table[i] = (int32_t)(32.5f + q[0] * signs[0][i] + q[1] * signs[1][i] + q[2] * signs[2][i] +
                                 q[3] * signs[3][i]);
    }
    probe->table_step = 1 / factor;
    probe->table_base = -32 * probe->table_step * 2 * code_size;
}

static void clear_queue(Probe *probe) {
    memset(probe->buckets, 0, sizeof probe->buckets);
    probe->queue_size = 1;
    probe->top_bucket = 0;
    probe->next_rerank_size = 2 * RERANK_BATCH_SIZE;
}

static void start_probe(Probe *probe, Ranking *ranking, const Segment *segment, int8_t *quantized_query) {
    size_t padded_dimension = pad_dimension(segment->dimension);
    float query[MAX_DIMENSION], squared_norm = 0;
    for (size_t d = 0; d < segment->dimension; d++) squared_norm += ranking->query[d] * ranking->query[d];
    probe->inverse_norm = squared_norm > 1e-30f ? 1 / sqrtf(squared_norm) : 0;
    for (size_t d = 0; d < segment->dimension; d++) query[d] = ranking->query[d] * probe->inverse_norm;
    memset(query + segment->dimension, 0, (padded_dimension - segment->dimension) * sizeof *query);
    fill_lookup_tables(probe, query, padded_dimension / 8);

    probe->score_step =
        kernels->quantize_vector(query, padded_dimension, quantized_query) * segment->centroid_step;
    int32_t component_sum = 0;
    for (size_t d = 0; d < padded_dimension; d++) component_sum += quantized_query[d];
    probe->score_base = -CENTROID_BIAS * component_sum * probe->score_step;
    probe->ranking = ranking;
    /* A floor must not narrow the probe: hits just above it would be lost (journal/score-floors.md). */
    probe->initial_threshold = ranking->threshold * probe->inverse_norm;
    probe->probed_from = INT32_MAX;
    clear_queue(probe);
}

/* Candidates and rerank */

/* The score that a candidate's bound must reach. Under a zero query all rows tie, so any k of them suffice.
 */
static float get_threshold(const Probe *probe) {
    const Ranking *ranking = probe->ranking;
    if (ranking->count < ranking->limit) return -INFINITY;
    if (probe->inverse_norm == 0) return INFINITY;
    return select_maximum(ranking->threshold, ranking->floor) * probe->inverse_norm;
}

static inline uint32_t find_bucket(float bound) {
    return clamp_value((bound - LOWEST_BOUND) * BUCKETS_PER_UNIT, 0, BUCKET_COUNT - 1);
}

/* Reranks candidates, best first, while their bound exceeds the threshold by `margin`. */
static void rerank_candidates(Workspace *workspace, Probe *probe, float margin) {
    const Segment *segment = workspace->segment;
    for (size_t count = RERANK_BATCH_SIZE; count;) {
        Candidate candidates[RERANK_BATCH_SIZE];
        uint32_t lowest_bucket = find_bucket(get_threshold(probe) + margin);
        for (count = 0; count < RERANK_BATCH_SIZE && probe->top_bucket >= lowest_bucket;) {
            uint16_t *head = &probe->buckets[probe->top_bucket];
            if (*head) {
                candidates[count] = probe->queue[*head];
                *head = candidates[count].next;
                __builtin_prefetch(segment->rows + candidates[count++].position);
            } else if (probe->top_bucket) {
                probe->top_bucket--;
            } else {
                break;
            }
        }
        RowBatch batch;
        batch.count = 0;
        for (const Candidate *candidate = candidates; candidate < candidates + count; candidate++) {
            const uint32_t *offsets = get_offsets(segment, candidate->list);
            size_t shard_index = 0;
            for (size_t s = 1; s < segment->shard_count; s++)
                shard_index += candidate->position >= offsets[s];
            uint32_t row = segment->rows[candidate->position];
            if (is_live(workspace->shards[shard_index], row))
                append_row(&batch, workspace->shards[shard_index], row);
        }
        workspace->counters->reranked_count += batch.count;
        rank_batch(&batch, probe->ranking, 1);
    }
}

static void scan_chunk(Workspace *workspace, Probe *probe, uint16_t list, uint32_t first, uint32_t stop) {
    const Segment *segment = workspace->segment;
    float centroid_score = probe->score_base + probe->score_step * probe->centroid_scores[list];
    float orthogonal_norm = sqrtf(select_maximum(1 - centroid_score * centroid_score, 0.01f));
    ScanParameters parameters = {
        .tables = &probe->tables,
        .code_size = workspace->code_size,
        /* The second term covers the rounding of the weight, the query and the centroid's norm. */
        .base = centroid_score * WEIGHT_MIN + fabsf(centroid_score) * WEIGHT_STEP,
        .weight_factor = centroid_score * WEIGHT_STEP,
        .sum_base = SCALE_STEP * (probe->table_base + segment->effort.error_margin * orthogonal_norm),
        .sum_factor = SCALE_STEP * probe->table_step,
        .threshold = get_threshold(probe),
    };
    uint32_t positions[CHUNK_SIZE + LANE_COUNT];
    float bounds[CHUNK_SIZE + LANE_COUNT];
    size_t count = kernels->scan_postings(&parameters, segment->blocks, first, stop, positions, bounds);
    workspace->counters->scanned_count += stop - first;
    for (size_t i = 0; i < count; i++) {
        uint32_t bucket = find_bucket(bounds[i]);
        probe->queue[probe->queue_size] = (Candidate){positions[i], list, probe->buckets[bucket]};
        probe->buckets[bucket] = probe->queue_size++;
        probe->top_bucket = bucket > probe->top_bucket ? bucket : probe->top_bucket;
    }
    if (probe->queue_size > QUEUE_CAPACITY - CHUNK_SIZE) {
        rerank_candidates(workspace, probe, 0);
        clear_queue(probe);
    } else if (probe->queue_size >= probe->next_rerank_size) {
        rerank_candidates(workspace, probe, DEFERRAL_MARGIN / sqrtf(segment->dimension));
        probe->next_rerank_size = probe->queue_size + probe->queue_size / 2;
    }
}

/* Choice of lists */

/* The lowest centroid score to probe. Until `is_threshold_known`, the k-th score is assumed to be typical. */
static float compute_probe_limit(const Probe *probe, const Effort *effort, bool is_threshold_known) {
    float best = probe->best_centroid_score, typical_score = effort->score_ratio * best;
    float limit = best > 0 ? effort->probe_ratio * best : -INFINITY;
    float shortfall = is_threshold_known ? typical_score - get_threshold(probe) : 0;
    if (shortfall > 0) return limit - WIDENING_SLOPE * effort->mean_projection * shortfall;
    float excess = select_maximum(probe->initial_threshold - typical_score, 0);
    return select_minimum(limit + NARROWING_SLOPE * effort->mean_projection * excess, best);
}

/* Marks the unscanned lists whose centroid score reaches `limit`. */
static void mark_lists(Workspace *workspace, size_t probe_index, float limit) {
    Probe *probe = &workspace->probes[probe_index];
    if (get_threshold(probe) == INFINITY) return;
    int32_t low = clamp_value((limit - probe->score_base) / probe->score_step - 2, -1e9f, 1e9f);
    if (low >= probe->probed_from) return;
    kernels->mark_lists(probe->centroid_scores, workspace->segment->list_count, low, probe->probed_from,
                        1 << probe_index, workspace->marks);
    probe->probed_from = low;
}

/* Walk over the marked lists */

/* A position in the sequence of chunks that the marked lists and the requested shards define. */
typedef struct {
    size_t list_index, run_index;
    uint32_t first, stop, run_stop;
    uint16_t list;
} Chunk;

static inline bool advance_chunk(const Workspace *workspace, size_t marked_count, Chunk *chunk) {
    chunk->first = chunk->stop;
    while (chunk->first == chunk->run_stop) {
        if (chunk->run_index == workspace->run_count) chunk->run_index = 0, chunk->list_index++;
        if (chunk->list_index >= marked_count) return false;
        chunk->list = workspace->marked_lists[chunk->list_index];
        const uint32_t *offsets = get_offsets(workspace->segment, chunk->list);
        ShardRun run = workspace->runs[chunk->run_index++];
        chunk->first = chunk->stop = offsets[run.first];
        chunk->run_stop = offsets[run.stop];
    }
    uint32_t aligned_stop = (chunk->first & -LANE_COUNT) + CHUNK_SIZE;
    chunk->stop = aligned_stop < chunk->run_stop ? aligned_stop : chunk->run_stop;
    return true;
}

static inline void prefetch_chunk(const Workspace *workspace, const Chunk *chunk) {
    size_t block_size = compute_block_size(workspace->code_size);
    size_t stop = (chunk->stop + LANE_COUNT - 1) / LANE_COUNT * block_size;
    for (size_t offset = chunk->first / LANE_COUNT * block_size & -64; offset < stop; offset += 64)
        __builtin_prefetch(workspace->segment->blocks + offset);
}

static void scan_marked_lists(Workspace *workspace) {
    const Segment *segment = workspace->segment;
    size_t marked_count = 0;
    for (size_t first = 0; first < segment->list_count; first += 4) {
        uint64_t marks;
        memcpy(&marks, workspace->marks + first, sizeof marks);
        for (size_t list = first; marks && list < first + 4; list++) {
            workspace->marked_lists[marked_count] = list;
            marked_count += workspace->marks[list] != 0;
        }
    }

    Chunk chunk = {0}, ahead = {0};
    size_t offsets_index = 0;
    for (ptrdiff_t prefetched_count = 0; advance_chunk(workspace, marked_count, &chunk);) {
        prefetched_count -= chunk.stop - chunk.first;
        while (prefetched_count < PREFETCH_DISTANCE && advance_chunk(workspace, marked_count, &ahead)) {
            for (;
                 offsets_index < marked_count && offsets_index < ahead.list_index + OFFSET_PREFETCH_DISTANCE;
                 offsets_index++) {
                __builtin_prefetch(get_offsets(segment, workspace->marked_lists[offsets_index]));
                __builtin_prefetch(get_offsets(segment, workspace->marked_lists[offsets_index] + 1));
            }
            prefetch_chunk(workspace, &ahead);
            prefetched_count += ahead.stop - ahead.first;
        }
        for (unsigned marks = workspace->marks[chunk.list]; marks; marks &= marks - 1)
            scan_chunk(workspace, &workspace->probes[__builtin_ctz(marks)], chunk.list, chunk.first,
                       chunk.stop);
    }
    for (size_t i = 0; i < marked_count; i++) workspace->marks[workspace->marked_lists[i]] = 0;
}

static void search_group(Workspace *workspace, Ranking *rankings, size_t count) {
    const Segment *segment = workspace->segment;
    size_t padded_dimension = 8 * workspace->code_size, group_count = segment->list_count / LANE_COUNT;
    Probe *probes = workspace->probes;
    for (size_t i = 0; i < count; i++)
        start_probe(&probes[i], &rankings[i], segment, workspace->quantized_queries + i * padded_dimension);
    kernels->score_centroids(segment->codebook, group_count, workspace->quantized_queries, count,
                             padded_dimension, workspace->centroid_scores, segment->list_count);

    for (size_t i = 0; i < count; i++) {
        Probe *probe = &probes[i];
        probe->centroid_scores = workspace->centroid_scores + i * segment->list_count;
        LaneMaxima maxima = {0};
        memcpy(maxima.scores, probe->centroid_scores, sizeof maxima.scores);
        kernels->update_lane_maxima(probe->centroid_scores, 0, group_count, &maxima);
        float best = -INFINITY;
        for (size_t lane = 0; lane < LANE_COUNT; lane++) best = select_maximum(maxima.scores[lane], best);
        best = probe->best_centroid_score = probe->score_base + probe->score_step * best;
        mark_lists(workspace, i,
                   best - FIRST_PASS_SHARE * (best - compute_probe_limit(probe, &segment->effort, false)));
    }
    scan_marked_lists(workspace);

    /* The main pass, and a wider one for the queries whose k-th score turned out lower than typical. */
    for (int pass = 0; pass < 2; pass++) {
        for (size_t i = 0; i < count; i++)
            mark_lists(workspace, i, compute_probe_limit(&probes[i], &segment->effort, pass));
        scan_marked_lists(workspace);
        for (size_t i = 0; i < count; i++) rerank_candidates(workspace, &probes[i], 0);
    }
}

void search_segment(const Segment *segment, const Shard *const *shards, size_t shard_count, Ranking *rankings,
                    size_t ranking_count, Workspace *workspace, Counters *counters) {
    workspace->segment = segment;
    workspace->counters = counters;
    workspace->code_size = pad_dimension(segment->dimension) / 8;
    workspace->run_count = 0;
    for (size_t index = 0; index < segment->shard_count; index++) {
        workspace->shards[index] = NULL;
        for (size_t i = 0; i < shard_count; i++)
            if (shards[i]->number == segment->shard_numbers[index]) workspace->shards[index] = shards[i];
        if (!workspace->shards[index]) continue;
        if (index == 0 || !workspace->shards[index - 1])
            workspace->runs[workspace->run_count++].first = index;
        workspace->runs[workspace->run_count - 1].stop = index + 1;
    }
    memset(workspace->marks, 0, segment->list_count * sizeof *workspace->marks);
    for (size_t first = 0; workspace->run_count && first < ranking_count; first += GROUP_SIZE)
        search_group(workspace, rankings + first,
                     ranking_count - first < GROUP_SIZE ? ranking_count - first : GROUP_SIZE);
}
