/* Search of one segment.
 *
 * A group of queries walks the lists together in passes, best centroid scores first, so a list is read from
 * memory once per pass. The scan turns each code into an upper confidence bound of the score. Candidates wait
 * in a bucket queue and are reranked, best bound first, until no bound reaches the k-th exact score. So dead
 * rows and filters never shorten a result. All scores here are those of the query scaled to unit length.
 */
#define _DEFAULT_SOURCE
#include <math.h>
#include <string.h>
#include <sys/mman.h>

#include "segment.h"

enum {
    GROUP_SIZE = 32, /* Queries per walk: one bit each in a list's marks. */
    BUCKET_COUNT = 1024,
    QUEUE_CAPACITY = 1 << 16,
    CHUNK_SIZE = 256, /* Postings per kernel call. */
    RERANK_BATCH_SIZE = 32,
    MIN_RERANK_QUEUE_SIZE = 512,   /* A pass is interrupted to raise the threshold only for this many. */
    PREFETCH_DISTANCE = 256,       /* In postings. */
    OFFSET_PREFETCH_DISTANCE = 16, /* In lists. */
};
static const float LOWEST_BOUND = -0.5f, BUCKETS_PER_UNIT = 512;
/* The first pass scans this share of the fewest lists that the query can need. Later passes multiply the lists. */
static const float FIRST_PASS_SHARE = 1.0f / 12, PASS_GROWTH = 4;
/* Equals that of index/calibration.py. */
static const float MIN_SCORE = 1e-3f;
/* Until the last pass, candidates within this many multiples of 1 / sqrt(dimension) of the threshold wait,
 * because the threshold may still overtake them. */
static const float DEFERRAL_MARGIN = 0.6f;
/* Up to this many lists within this score of the centered query's best are always scanned: see mark_nearest_lists. */
enum { MAX_NEAREST_LIST_COUNT = 8 };
static const float NEAREST_LIST_MARGIN = 0.06f;
/* The rows of one template fill hundreds of lists, and their best ones can be in any of them. So every list is scanned
 * whose angle to the query exceeds the reference list's by less than this (journal/bugs/recall-on-templated-text.md). */
static const float TIE_ANGLE = 0.1f;
/* If the worse half of the scanned lists gave more than this share of the hits, the number of lists is doubled. */
static const float MAX_LATE_HIT_SHARE = 0.1f;
/* The standard deviation of a code's error, in the units of `error_margin`. A sketch's margin has as many deviations
 * as the code's, and these. */
static const float CODE_DEVIATION = 0.6f, EXTRA_SKETCH_DEVIATIONS = 1;

typedef struct {
    uint32_t position;
    uint16_t list, next; /* `next` links a bucket's candidates; index 0 is unused and ends the chain. */
} Candidate;

typedef struct {
    LookupTables tables;
    Ranking *ranking;
    const int16_t *centroid_scores;
    float inverse_norm, mean_score, table_step, table_base;
    float reference_score, error_margin;
    SketchQuery sketch_query;
    int32_t probed_from; /* The `probed_count` lists with at least this integer score have been scanned. */
    uint32_t probed_count;
    uint32_t min_list_count; /* Whatever the calibrated effort is. */
    uint32_t queue_size, next_rerank_size, top_bucket, selected_count;
    Candidate selected[RERANK_BATCH_SIZE];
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
    QuantizedQuery quantized_queries[GROUP_SIZE];
    /* For each list the queries that scan it in this pass, and one bit if there are any. Zero between passes.
     */
    uint32_t marks[MAX_LIST_COUNT];
    uint64_t mark_bitmap[MAX_LIST_COUNT / 64];
    uint16_t lists[MAX_LIST_COUNT + 2 * LANE_COUNT];
    _Alignas(64) int16_t centroid_scores[GROUP_SIZE * MAX_LIST_COUNT];
    _Alignas(64) int16_t centered_scores[MAX_LIST_COUNT];
    Probe probes[GROUP_SIZE];
};

/* A search touches only the start of each queue. Huge pages would make the first one allocate all 19 MB, which
 * can take 0.1 s in a virtual machine (journal/cutover-latency.md). */
Workspace *create_workspace(void) {
    void *pages = mmap(NULL, sizeof(Workspace), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED) return NULL;
    madvise(pages, sizeof(Workspace), MADV_NOHUGEPAGE); /* Fails only in a kernel without huge pages. */
    return pages;
}

void destroy_workspace(Workspace *workspace) { munmap(workspace, sizeof(Workspace)); }

static inline const uint32_t *get_offsets(const Segment *segment, size_t list) {
    return segment->offsets + list * segment->shard_count;
}

void compute_mean_scores(Segment *segment) {
    size_t padded_dimension = pad_dimension(segment->dimension);
    QuantizedQuery mean;
    kernels->quantize_query(segment->mean, padded_dimension, &mean);
    mean.step *= sqrtf(kernels->compute_inner_product(segment->mean, segment->mean, padded_dimension));
    kernels->score_centroids(segment->codebook, segment->list_count / LANE_COUNT, &mean, 1, padded_dimension,
                             segment->mean_scores, segment->list_count);
}

/* Query preparation */

static void clear_queue(Probe *probe) {
    memset(probe->buckets, 0, sizeof probe->buckets);
    probe->queue_size = 1;
    probe->top_bucket = 0;
    probe->next_rerank_size = MIN_RERANK_QUEUE_SIZE;
}

static void start_probe(Probe *probe, Ranking *ranking, const Segment *segment,
                        QuantizedQuery *quantized_query) {
    size_t padded_dimension = pad_dimension(segment->dimension);
    float query[MAX_DIMENSION];
    memcpy(query, ranking->query, segment->dimension * sizeof *query);
    memset(query + segment->dimension, 0, (padded_dimension - segment->dimension) * sizeof *query);
    float squared_norm = kernels->compute_inner_product(query, query, padded_dimension);
    probe->inverse_norm = squared_norm > 1e-30f ? 1 / sqrtf(squared_norm) : 0;
    for (size_t d = 0; d < padded_dimension; d++) query[d] *= probe->inverse_norm;
    probe->mean_score = kernels->compute_inner_product(query, segment->mean, padded_dimension);
    probe->table_step = kernels->fill_lookup_tables(query, padded_dimension / 8, &probe->tables);
    probe->table_base = -TABLE_BIAS * probe->table_step * (padded_dimension / 4);
    kernels->quantize_query(query, padded_dimension, quantized_query);
    probe->ranking = ranking;
    for (size_t i = 0; i < ranking->count; i++) ranking->hits[i].list_score = INT16_MAX;
    probe->error_margin = segment->effort.error_margin * sqrtf(sqrtf(ranking->effort_share));
    prepare_sketch_query(ranking->query, segment->dimension, &probe->sketch_query);
    probe->probed_count = 0;
    clear_queue(probe);
}

/* Candidates and rerank */

/* The score that a centered vector must reach. Under a zero query all rows tie, so any k of them suffice. */
static float get_threshold(const Probe *probe) {
    const Ranking *ranking = probe->ranking;
    if (probe->inverse_norm == 0) return ranking->count < ranking->limit ? -INFINITY : INFINITY;
    return ranking->threshold * probe->inverse_norm - probe->mean_score;
}

static inline uint32_t find_bucket(float bound) {
    return clamp_value((bound - LOWEST_BOUND) * BUCKETS_PER_UNIT, 0, BUCKET_COUNT - 1);
}

/* Dequeues the best candidates whose bound exceeds the threshold by `margin`. Returns whether there were any.
 */
static bool select_candidates(const Segment *segment, Probe *probe, float margin) {
    uint32_t lowest_bucket = find_bucket(get_threshold(probe) + margin), bucket = probe->top_bucket,
             count = 0;
    while (count < RERANK_BATCH_SIZE && bucket >= lowest_bucket) {
        if (probe->buckets[bucket]) {
            Candidate candidate = probe->selected[count++] = probe->queue[probe->buckets[bucket]];
            probe->buckets[bucket] = candidate.next;
            __builtin_prefetch(segment->rows + candidate.position);
            __builtin_prefetch(get_offsets(segment, candidate.list));
        } else if (bucket) {
            bucket--;
        } else {
            break;
        }
    }
    probe->top_bucket = bucket;
    probe->selected_count = count;
    return count;
}

/* Appends the live rows of the selected candidates to the empty `batch`, which prefetches their vectors, unless their
 * sketches exclude them. */
static void load_candidates(Workspace *workspace, const Probe *probe, RowBatch *batch) {
    const Segment *segment = workspace->segment;
    const Shard *shards[RERANK_BATCH_SIZE];
    const uint8_t *sketches[RERANK_BATCH_SIZE];
    uint32_t rows[RERANK_BATCH_SIZE];
    float bounds[RERANK_BATCH_SIZE], threshold = probe->ranking->threshold;
    for (size_t i = 0; i < probe->selected_count; i++) {
        Candidate candidate = probe->selected[i];
        const uint32_t *offsets = get_offsets(segment, candidate.list);
        uint32_t shard_index = 0;
        for (size_t s = 1; s < segment->shard_count; s++) shard_index += candidate.position >= offsets[s];
        shards[i] = workspace->shards[shard_index], rows[i] = segment->rows[candidate.position];
        sketches[i] = find_sketch(&segment->sketch_ranges[shard_index], rows[i], probe->sketch_query.sketch_size);
    }
    float margin = (EXTRA_SKETCH_DEVIATIONS + probe->error_margin / CODE_DEVIATION) * probe->sketch_query.deviation;
    bound_inner_products(&probe->sketch_query, sketches, probe->selected_count, margin, bounds);
    for (size_t i = 0; i < probe->selected_count; i++) {
        if (bounds[i] < threshold || !is_live(shards[i], rows[i])) continue;
        batch->list_scores[batch->count] = probe->centroid_scores[probe->selected[i].list];
        append_row(batch, shards[i], rows[i]);
    }
    workspace->counters->reranked_count += batch->count;
}

/* Reranks candidates, best first, while their bound exceeds the threshold by `margin`. The queries take
 * turns, so that one's vectors arrive from memory while another's are scored. */
static void rerank_candidates(Workspace *workspace, Probe *probes, size_t probe_count, float margin) {
    Probe *active[GROUP_SIZE];
    for (size_t i = 0; i < probe_count; i++) active[i] = &probes[i];
    RowBatch batches[2];
    batches[0].count = batches[1].count = 0;
    while (probe_count) {
        size_t count = 0;
        for (size_t i = 0; i < probe_count; i++)
            if (select_candidates(workspace->segment, active[i], margin)) active[count++] = active[i];
        for (size_t i = 0; i <= count; i++) {
            if (i < count) load_candidates(workspace, active[i], &batches[i % 2]);
            if (i > 0) rank_batch(&batches[(i - 1) % 2], active[i - 1]->ranking, 1);
        }
        probe_count = count;
    }
}

static float compute_deferral_margin(const Segment *segment) {
    return DEFERRAL_MARGIN / sqrtf(segment->dimension);
}

static void scan_chunk(Workspace *workspace, Probe *probe, uint16_t list, uint32_t first, uint32_t stop) {
    const Segment *segment = workspace->segment;
    float centroid_score = probe->centroid_scores[list] * (1.0f / UNIT_SCORE);
    float orthogonal_norm = sqrtf(select_maximum(1 - centroid_score * centroid_score, 0.01f));
    ScanParameters parameters = {
        .tables = &probe->tables,
        .code_size = workspace->code_size,
        /* The second term covers the rounding of the weight, with as many standard deviations as the code's. */
        .base = centroid_score * WEIGHT_MIN + probe->error_margin * fabsf(centroid_score) * WEIGHT_STEP / 2,
        .weight_factor = centroid_score * WEIGHT_STEP,
        .sum_base = SCALE_STEP * (probe->table_base + probe->error_margin * orthogonal_norm),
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
        rerank_candidates(workspace, probe, 1, 0);
        clear_queue(probe);
    } else if (probe->queue_size >= probe->next_rerank_size) {
        rerank_candidates(workspace, probe, 1, compute_deferral_margin(segment));
        probe->next_rerank_size = 2 * probe->queue_size;
    }
}

/* Choice of lists */

/* The lists to probe if the centered k-th score is `threshold`. That counts only up to a typical value: a row with
 * a high score need not be near its centroids, least of all in a small segment. */
static float count_required_lists(const Probe *probe, const Segment *segment, float threshold) {
    const Effort *effort = &segment->effort;
    if (threshold == -INFINITY) return segment->list_count;
    float score = select_maximum(select_minimum(threshold, effort->max_score_ratio * probe->reference_score), MIN_SCORE);
    float count = expf(effort->log_list_count + effort->threshold_exponent * logf(score) +
                       effort->reference_exponent * logf(probe->reference_score));
    return clamp_value(ceilf(probe->ranking->effort_share * select_maximum(count, probe->min_list_count)), 1, segment->list_count);
}

/* Returns a score in [low, high) that at least `rank` lists reach, and at most `rank + excess` unless they tie, or
 * else `low`. Fewer than `rank` lists reach `high`. */
static int32_t find_rank_score(const int16_t *scores, size_t list_count, int32_t low, int32_t high, size_t rank,
                               size_t excess) {
    while (high - low > 1) {
        int32_t score = high - (high - low > UNIT_SCORE / 4 ? UNIT_SCORE / 8 : (high - low) / 2);
        size_t count = kernels->count_lists(scores, list_count, score);
        if (count < rank) high = score;
        else if (low = score, count <= rank + excess) break;
    }
    return low;
}

static inline void mark_list(Workspace *workspace, uint16_t list, size_t probe_index) {
    workspace->marks[list] |= UINT32_C(1) << probe_index;
    workspace->mark_bitmap[list / 64] |= UINT64_C(1) << list % 64;
}

/* Marks the lists of the query's next pass. Returns false if it needs no further pass. */
static bool mark_lists(Workspace *workspace, size_t probe_index) {
    Probe *probe = &workspace->probes[probe_index];
    const Segment *segment = workspace->segment;
    float threshold = get_threshold(probe), required_count = count_required_lists(probe, segment, threshold);
    if (probe->probed_count >= required_count || probe->probed_from == INT16_MIN || threshold == INFINITY) return false;
    float pass_count = probe->probed_count ? PASS_GROWTH * probe->probed_count
                                           : 1 + FIRST_PASS_SHARE * count_required_lists(probe, segment, INFINITY);
    size_t rank = select_minimum(pass_count, required_count);
    int32_t low = find_rank_score(probe->centroid_scores, segment->list_count, INT16_MIN, probe->probed_from, rank, rank / 16);
    size_t count = kernels->select_lists(probe->centroid_scores, segment->list_count, low, probe->probed_from,
                                         workspace->lists);
    for (size_t i = 0; i < count; i++) mark_list(workspace, workspace->lists[i], probe_index);
    probe->probed_from = low, probe->probed_count += count;
    return true;
}

/* Like `mark_lists`, for a query that needs no further pass and has no candidates left. Calibration knows only groups of
 * queries, so this checks that the query's own hits have become rare. */
static bool mark_further_lists(Workspace *workspace, size_t probe_index) {
    Probe *probe = &workspace->probes[probe_index];
    const Ranking *ranking = probe->ranking;
    if (ranking->effort_share < 1 || !probe->probed_count) return false;
    int32_t middle_score = find_rank_score(probe->centroid_scores, workspace->segment->list_count, probe->probed_from,
                                           INT16_MAX, (probe->probed_count + 1) / 2, probe->probed_count / 32);
    size_t late_count = 0;
    for (size_t i = 0; i < ranking->count; i++) late_count += ranking->hits[i].list_score < middle_score;
    if (late_count <= MAX_LATE_HIT_SHARE * ranking->limit) return false;
    probe->min_list_count = 2 * probe->probed_count;
    return mark_lists(workspace, probe_index);
}

/* Marks the lists that would hold the query if it were a row, unless a pass has scanned them. Rows are assigned
 * after centering, so under a large mean a copy of the query can be in lists that it scores low. */
static void mark_nearest_lists(Workspace *workspace, size_t probe_index) {
    const Segment *segment = workspace->segment;
    const Probe *probe = &workspace->probes[probe_index];
    if (get_threshold(probe) == INFINITY || probe->ranking->effort_share < 1) return;
    int16_t best_score = kernels->center_scores(probe->centroid_scores, segment->mean_scores,
                                                segment->list_count, workspace->centered_scores);
    int16_t low = clamp_value(best_score - NEAREST_LIST_MARGIN * UNIT_SCORE, INT16_MIN, INT16_MAX);
    if (kernels->count_lists(workspace->centered_scores, segment->list_count, low) > MAX_NEAREST_LIST_COUNT)
        low = find_rank_score(workspace->centered_scores, segment->list_count, low, best_score + 1, MAX_NEAREST_LIST_COUNT, 1);
    size_t count = kernels->select_lists(workspace->centered_scores, segment->list_count, low, INT16_MAX,
                                         workspace->lists);
    for (const uint16_t *list = workspace->lists; list < workspace->lists + count; list++)
        if (probe->centroid_scores[*list] < probe->probed_from) mark_list(workspace, *list, probe_index);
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
        chunk->list = workspace->lists[chunk->list_index];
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
    for (size_t word = 0; 64 * word < segment->list_count; word++) {
        for (uint64_t bits = workspace->mark_bitmap[word]; bits; bits &= bits - 1)
            workspace->lists[marked_count++] = 64 * word + __builtin_ctzll(bits);
        workspace->mark_bitmap[word] = 0;
    }

    Chunk chunk = {0}, ahead = {0};
    size_t offsets_index = 0;
    for (ptrdiff_t prefetched_count = 0; advance_chunk(workspace, marked_count, &chunk);) {
        prefetched_count -= chunk.stop - chunk.first;
        while (prefetched_count < PREFETCH_DISTANCE && advance_chunk(workspace, marked_count, &ahead)) {
            for (;
                 offsets_index < marked_count && offsets_index < ahead.list_index + OFFSET_PREFETCH_DISTANCE;
                 offsets_index++) {
                __builtin_prefetch(get_offsets(segment, workspace->lists[offsets_index]));
                __builtin_prefetch(get_offsets(segment, workspace->lists[offsets_index] + 1));
            }
            prefetch_chunk(workspace, &ahead);
            prefetched_count += ahead.stop - ahead.first;
        }
        for (unsigned marks = workspace->marks[chunk.list]; marks; marks &= marks - 1)
            scan_chunk(workspace, &workspace->probes[__builtin_ctz(marks)], chunk.list, chunk.first,
                       chunk.stop);
    }
    for (size_t i = 0; i < marked_count; i++) workspace->marks[workspace->lists[i]] = 0;
}

static void search_group(Workspace *workspace, Ranking *rankings, size_t count, size_t segment_index) {
    const Segment *segment = workspace->segment;
    Probe *probes = workspace->probes;
    for (size_t i = 0; i < count; i++)
        start_probe(&probes[i], &rankings[i], segment, &workspace->quantized_queries[i]);
    /* A single query keeps its scores for each segment but the last few, which share the first rows. */
    size_t first_row = count == 1 && segment_index + 1 < GROUP_SIZE ? segment_index + 1 : 0;
    int16_t *centroid_scores = workspace->centroid_scores + first_row * MAX_LIST_COUNT;
    if (!first_row || !rankings->is_repeated)
        kernels->score_centroids(segment->codebook, segment->list_count / LANE_COUNT, workspace->quantized_queries, count,
                                 8 * workspace->code_size, centroid_scores, segment->list_count);
    for (size_t i = 0; i < count; i++) {
        Probe *probe = &probes[i];
        probe->centroid_scores = centroid_scores + i * segment->list_count;
        int16_t best_score = kernels->find_best_score(probe->centroid_scores, segment->list_count);
        probe->probed_from = best_score + (best_score < INT16_MAX);
        int32_t score = find_rank_score(probe->centroid_scores, segment->list_count, INT16_MIN, probe->probed_from,
                                        segment->effort.reference_rank, 0);
        probe->reference_score = select_maximum(score * (1.0f / UNIT_SCORE), MIN_SCORE);
        float tie_score = cosf(acosf(clamp_value(score * (1.0f / UNIT_SCORE), -1, 1)) + TIE_ANGLE);
        probe->min_list_count = kernels->count_lists(probe->centroid_scores, segment->list_count, tie_score * UNIT_SCORE);
    }
    while (true) {
        bool is_marked = false;
        for (size_t i = 0; i < count; i++) is_marked |= mark_lists(workspace, i);
        if (!is_marked) {
            rerank_candidates(workspace, probes, count, 0);
            for (size_t i = 0; i < count; i++) is_marked |= mark_further_lists(workspace, i);
        }
        if (!is_marked) break;
        scan_marked_lists(workspace);
        rerank_candidates(workspace, probes, count, compute_deferral_margin(segment));
    }
    for (size_t i = 0; i < count; i++) mark_nearest_lists(workspace, i);
    scan_marked_lists(workspace);
    rerank_candidates(workspace, probes, count, 0);
}

void search_segment(const Segment *segment, size_t segment_index, const Shard *const *shards, size_t shard_count,
                    Ranking *rankings, size_t ranking_count, Workspace *workspace, Counters *counters) {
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
    for (size_t first = 0; workspace->run_count && first < ranking_count; first += GROUP_SIZE)
        search_group(workspace, rankings + first,
                     ranking_count - first < GROUP_SIZE ? ranking_count - first : GROUP_SIZE, segment_index);
}
