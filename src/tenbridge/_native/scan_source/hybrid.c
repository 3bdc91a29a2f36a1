/* One query's hybrid search.
 *
 * Postings come first. A row needs a lexical score of at least the k-th score minus `dense_bound`, so only rows with
 * one of the most selective terms can be hits (MaxScore). Each chunk of rows sums those terms, and then adds the
 * others one at a time to the rows that remain possible. These wait in a queue, and their vectors are read in
 * descending order of the lexical score.
 *
 * `dense_bound` starts as the product of the norms. The vector search runs only if a row without terms could be a
 * hit, or once a lower bound would have saved more than it costs. Its hits are scored, and the last is the new bound.
 * Sums are integers, so a row's score does not depend on the order in which its terms were added.
 */
#define _DEFAULT_SOURCE
#include "hybrid.h"

#include <time.h>

#include "buffer.h"

enum {
    MAX_SCORE = (1 << (32 - SCORE_SHIFT)) - 1 - MAX_QUERY_TERMS,
    /* A level is a range of upper bounds of the lexical score. */
    LEVEL_SHIFT = 7,
    LEVEL_COUNT = 1 << (32 - SCORE_SHIFT - LEVEL_SHIFT),
    GROUP_SIZE = 16,
    FIRST_CHUNK_ROWS = 1 << 11,
    MAX_CHUNK_ROWS = 1 << 19,
    MAX_QUEUE_SIZE = 1 << 20,
    MAX_IDLE_QUEUE_BYTES = 1 << 20,
    DENSE_LIMIT_GROWTH = 8,
};
_Static_assert((int)GROUP_SIZE <= (int)ROW_BATCH_SIZE && (int)GROUP_SIZE <= (int)LOOKUP_BATCH_SIZE,
               "a group must fit a RowBatch and a batch of lookups");

/* Rounding to float16 lengthens a unit vector by at most 2^-11. */
static const float MAX_VECTOR_NORM = 1.001f;

/* The constants below affect time, not results. Costs are in seconds, with cold caches. */
static const float POSTING_COST = 1e-9f, LOOKUP_COST = 80e-9f, VECTOR_COMPONENT_COST = 0.5e-9f;
static const float DENSE_LIMIT_EXPONENT = 0.4f;
/* Terms that together can add at most this to a score are looked up only for rows that pass with their vectors. */
static const float MAX_DEFERRED_SCORE = 0.25f;
/* During the scan, only rows that would be hits with the hits' mean inner product minus this are scored. */
static const float EAGER_MARGIN = 0.05f;

typedef struct {
    uint32_t value, row, part;
    uint32_t next;  /* In a level's chain: the next candidate's index plus 1, or 0. */
    uint32_t rank;  /* `value` lacks the terms from this rank on. */
} Candidate;

struct HybridWorkspace {
    RowChunk chunk;
    TermValues values[MAX_QUERY_TERMS];
    Buffer lists, queue;
};

typedef struct {
    const HybridIndex *index;
    HybridWorkspace *workspace;
    Ranking *ranking;
    size_t term_count;
    /* The terms that occur, by descending bound per posting. An index of `order` is a rank. */
    uint8_t order[MAX_QUERY_TERMS];
    size_t present_count, deferred_rank;
    int32_t remaining_bounds[MAX_QUERY_TERMS + 1]; /* What the terms from a rank on can add, in steps. */
    float score_step, vector_cost;
    float dense_bound;     /* No row but the hits of the vector search has a higher inner product. */
    size_t dense_limit;    /* Of the last vector search, or 0. */
    size_t next_dense_limit;
    float avoidable_cost;  /* What a lower `dense_bound` could have saved since the last vector search. */
    size_t scanned_row_count, checked_count, live_count;
    SearchStatus status;
    /* A bucket queue of candidates. */
    uint32_t heads[LEVEL_COUNT], level_counts[LEVEL_COUNT];
    int top_level;
} Search;

HybridWorkspace *create_hybrid_workspace(void) { return calloc(1, sizeof(HybridWorkspace)); }

void destroy_hybrid_workspace(HybridWorkspace *workspace) {
    if (workspace) free(workspace->lists.data), free(workspace->queue.data);
    free(workspace);
}

double read_clock(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

/* Returns whether the search can go on for `seconds`. */
static bool check_progress(Search *search, float seconds) {
    double deadline = search->index->deadline;
    if (search->workspace->queue.has_failed) search->status = SEARCH_OUT_OF_MEMORY;
    else if (deadline < INFINITY && read_clock() + seconds > deadline) search->status = SEARCH_TIMEOUT;
    return search->status == SEARCH_OK && !search->ranking->invalid_shard;
}

static inline PostingList *get_list(const Search *search, size_t part, size_t rank) {
    return (PostingList *)search->workspace->lists.data + part * search->term_count + search->order[rank];
}

/* The lowest lexical score, in steps, with which a row of the inner product `dense_score` can be a hit. */
static inline int32_t find_min_score(const Search *search, float dense_score) {
    float threshold = search->ranking->threshold;
    float rounding_error = 1e-6f * (fabsf(threshold) + fabsf(dense_score));
    return clamp_value((threshold - dense_score - rounding_error) / search->score_step, 0, 1 << (32 - SCORE_SHIFT));
}

/* Preparation */

static void prepare_terms(Search *search, const LexicalQuery *query) {
    const PostingList *lists = (const PostingList *)search->workspace->lists.data;
    float gains[MAX_QUERY_TERMS], saturations[IMPACT_CODE_COUNT], total_weight = 0;
    for (size_t term = 0; term < query->term_count; term++) {
        size_t posting_count = 0;
        for (size_t part = 0; part < search->index->part_count; part++)
            posting_count += lists[part * query->term_count + term].count;
        total_weight += query->terms[term].weight;
        if (!posting_count) continue;
        gains[term] = query->terms[term].weight / posting_count;
        size_t rank = search->present_count++;
        for (; rank && gains[search->order[rank - 1]] < gains[term]; rank--) search->order[rank] = search->order[rank - 1];
        search->order[rank] = term;
    }
    search->score_step = query->term_count ? total_weight / MAX_SCORE : 1;
    search->deferred_rank = search->present_count;
    compute_saturations(query->average_length, saturations);
    for (size_t rank = search->present_count; rank--;) {
        uint32_t term = search->order[rank], *values = search->workspace->values[rank];
        float scale = query->terms[term].weight / total_weight * MAX_SCORE;
        for (size_t code = 0; code < IMPACT_CODE_COUNT; code++)
            values[code] = (uint32_t)(int32_t)(scale * saturations[code] + 0.5f) << SCORE_SHIFT | 1 << term;
        /* The highest frequency in the shortest document. */
        search->remaining_bounds[rank] =
            search->remaining_bounds[rank + 1] + (values[FREQUENCY_LEVEL_COUNT - 1] >> SCORE_SHIFT);
        if (search->remaining_bounds[rank] * search->score_step <= MAX_DEFERRED_SCORE) search->deferred_rank = rank;
    }
}

/* Scoring of candidates */

typedef struct {
    size_t count;
    Candidate candidates[GROUP_SIZE];
    float dense_scores[GROUP_SIZE];
} Group;

static inline int32_t get_bound(const Search *search, const Candidate *candidate) {
    return (candidate->value >> SCORE_SHIFT) + search->remaining_bounds[candidate->rank];
}

/* Adds the remaining terms to candidates that have their inner products, offers them and empties the group. */
static void complete_group(Search *search, Group *group) {
    TermPart *parts = search->index->parts;
    while (true) {
        size_t count = 0, rank = search->present_count;
        for (size_t i = 0; i < group->count; i++) {
            const Candidate *candidate = &group->candidates[i];
            if (get_bound(search, candidate) < find_min_score(search, group->dense_scores[i])) continue;
            rank = candidate->rank < rank ? candidate->rank : rank;
            group->candidates[count] = *candidate, group->dense_scores[count++] = group->dense_scores[i];
        }
        group->count = count;
        if (rank == search->present_count) break;
        Lookup lookups[GROUP_SIZE];
        size_t lookup_count = 0;
        for (Candidate *candidate = group->candidates; candidate < group->candidates + count; candidate++) {
            if (candidate->rank != rank) continue;
            const PostingList *list = get_list(search, candidate->part, candidate->rank++);
            lookups[lookup_count] = (Lookup){&parts[candidate->part], list, candidate->row, &candidate->value};
            lookup_count += list->count > 0;
        }
        look_up_rows(lookups, lookup_count, search->workspace->values[rank]);
    }
    for (size_t i = 0; i < group->count; i++) {
        const Candidate *candidate = &group->candidates[i];
        const TermPart *part = &parts[candidate->part];
        float score = group->dense_scores[i] + (candidate->value >> SCORE_SHIFT) * search->score_step;
        offer_hit(search->ranking, (Hit){score, part->scored.header.start + candidate->row, part->shard,
                                         group->dense_scores[i], candidate->value});
    }
    group->count = 0;
}

static void score_group(Search *search, Group *group, const RowBatch *batch) {
    for (size_t first = 0; first < group->count; first += CHECKSUM_LANE_COUNT) {
        VerifiedVectors verified;
        if (!copy_verified_vectors(batch, first, &verified, search->ranking)) return;
        kernels->score_vectors(search->ranking->query, verified.vectors, verified.count, batch->shards[0]->dimension,
                               group->dense_scores + first);
    }
    search->index->vectors->counters.reranked_count += group->count;
    complete_group(search, group);
}

static inline int find_min_level(const Search *search, float dense_score) {
    return find_min_score(search, dense_score) >> LEVEL_SHIFT;
}

/* Scores up to `max_count` candidates, best first, while they could be hits with the inner product `dense_score`.
 * One group's vectors arrive from memory while the previous group is scored. */
static void score_candidates(Search *search, float dense_score, size_t max_count) {
    const Candidate *queue = (const Candidate *)search->workspace->queue.data;
    Group groups[2];
    RowBatch batches[2];
    groups[1].count = 0;
    for (size_t side = 0, group_count = 1;; side ^= 1, group_count++) {
        Group *group = &groups[side];
        group->count = batches[side].count = 0;
        int level = search->top_level, min_level = find_min_level(search, dense_score);
        while (group->count < GROUP_SIZE && max_count && level >= min_level) {
            if (!search->heads[level]) {
                level--;
                continue;
            }
            const Candidate *candidate = &queue[search->heads[level] - 1];
            const TermPart *part = &search->index->parts[candidate->part];
            append_row(&batches[side], part->shard, part->scored.header.start + candidate->row);
            group->candidates[group->count++] = *candidate;
            search->heads[level] = candidate->next, search->level_counts[level]--, max_count--;
        }
        search->top_level = level;
        score_group(search, &groups[side ^ 1], &batches[side ^ 1]);
        if (!group->count || (group_count % 64 == 0 && !check_progress(search, 0))) return;
    }
}

static void clear_queue(Search *search) {
    memset(search->heads, 0, sizeof search->heads), memset(search->level_counts, 0, sizeof search->level_counts);
    search->workspace->queue.size = 0, search->top_level = -1;
}

/* The inner product that a row which is about to enter probably has. */
static float estimate_dense_score(const Search *search) {
    const Ranking *ranking = search->ranking;
    size_t step = ranking->count / GROUP_SIZE + 1, count = 0;
    float sum = 0;
    for (size_t i = 0; i < ranking->count; i += step, count++) sum += ranking->hits[i].dense_score;
    return count ? select_minimum(sum / count, search->dense_bound) : 0;
}

/* The vector search */

static float estimate_dense_cost(const Search *search, size_t limit) {
    const HybridIndex *index = search->index;
    return index->segment_seconds * powf(limit / 10.0f, DENSE_LIMIT_EXPONENT) + index->exact_seconds +
           limit * (search->vector_cost + search->present_count * LOOKUP_COST);
}

static void score_dense_hits(Search *search, const Ranking *dense) {
    const TermPart *parts = search->index->parts;
    Group group;
    group.count = 0;
    for (const Hit *hit = dense->hits + dense->count; hit-- > dense->hits;) {
        const TermPart *part = parts;
        while (part->shard != hit->shard || part->scored.header.stop <= hit->row) part++;
        group.candidates[group.count] = (Candidate){.row = hit->row - part->scored.header.start, .part = part - parts};
        group.dense_scores[group.count++] = hit->score;
        if (group.count == GROUP_SIZE) complete_group(search, &group);
    }
    complete_group(search, &group);
}

/* Lowers `dense_bound`, to -INFINITY if every live row has been scored. */
static void run_dense_search(Search *search, size_t limit) {
    if (!check_progress(search, estimate_dense_cost(search, limit))) return;
    Hit *hits = calloc(limit, sizeof(Hit) + sizeof(uint64_t));
    if (!hits) {
        search->status = SEARCH_OUT_OF_MEMORY;
        return;
    }
    Ranking *ranking = search->ranking, dense = create_ranking(ranking->query, hits, (uint64_t *)(hits + limit), limit);
    search_vectors(search->index->vectors, &dense, 1);
    ranking->invalid_shard = dense.invalid_shard, ranking->invalid_row = dense.invalid_row;
    score_dense_hits(search, &dense);
    search->dense_bound = dense.threshold, search->avoidable_cost = 0;
    search->dense_limit = limit, search->next_dense_limit = DENSE_LIMIT_GROWTH * limit;
    free(hits);
}

/* Returns whether it ran the vector search. Like renting until the rent has reached the price, this costs at most a
 * constant factor more than the best choice in hindsight. */
static bool lower_costly_bound(Search *search) {
    size_t queued_count = 0;
    for (int level = find_min_level(search, search->dense_bound); level <= search->top_level; level++)
        queued_count += search->level_counts[level];
    float cost = search->avoidable_cost + queued_count * search->vector_cost;
    if (search->next_dense_limit > MAX_LIMIT || cost <= estimate_dense_cost(search, search->next_dense_limit))
        return false;
    run_dense_search(search, search->next_dense_limit);
    return true;
}

/* Reading of postings */

/* A row that has none of the terms before the returned rank cannot reach `min_score`. */
static size_t count_essential_terms(const Search *search, int32_t min_score) {
    size_t rank = 0;
    while (rank < search->present_count && search->remaining_bounds[rank] >= min_score) rank++;
    return rank;
}

/* The lowest value of a possible hit to which the terms before `rank` have been added. */
static inline uint32_t find_min_value(const Search *search, int32_t min_score, size_t rank) {
    int32_t score = min_score - search->remaining_bounds[rank];
    return score > 0 ? (uint32_t)score << SCORE_SHIFT : 1;
}

static void remove_dead_matches(Search *search, RowChunk *chunk) {
    size_t count = 0, start = chunk->part->scored.header.start;
    for (size_t i = 0; i < chunk->match_count; i++) {
        Match match = chunk->matches[i];
        chunk->matches[count] = match;
        count += match.row < chunk->stop && is_live(chunk->part->shard, start + match.row);
    }
    search->checked_count += chunk->match_count, search->live_count += chunk->match_count = count;
}

static void enqueue_matches(Search *search, const RowChunk *chunk, size_t rank) {
    Buffer *buffer = &search->workspace->queue;
    if (!reserve_bytes(buffer, chunk->match_count * sizeof(Candidate))) return;
    Candidate *queue = (Candidate *)buffer->data;
    size_t size = buffer->size / sizeof *queue;
    for (const Match *match = chunk->matches; match < chunk->matches + chunk->match_count; match++) {
        Candidate candidate = {match->value, match->row, chunk->part - search->index->parts, 0, rank};
        int level = (get_bound(search, &candidate) >> LEVEL_SHIFT) % LEVEL_COUNT;
        candidate.next = search->heads[level], queue[size++] = candidate;
        search->heads[level] = size, search->level_counts[level]++;
        search->top_level = level > search->top_level ? level : search->top_level;
    }
    buffer->size = size * sizeof *queue;
}

/* Enqueues the possible hits among the next rows of a part, and returns the row after them. */
static uint32_t scan_chunk(Search *search, size_t part_index, uint32_t start) {
    RowChunk *chunk = &search->workspace->chunk;
    TermPart *part = chunk->part = &search->index->parts[part_index];
    int32_t min_score = find_min_score(search, search->dense_bound);
    size_t essential_count = count_essential_terms(search, min_score), list_count = 0, rank = 0;
    PostingList *lists[MAX_QUERY_TERMS];
    const uint32_t *values[MAX_QUERY_TERMS];
    for (; rank < essential_count; rank++) {
        lists[list_count] = get_list(search, part_index, rank), values[list_count] = search->workspace->values[rank];
        list_count += lists[list_count]->count > 0;
    }
    if (!list_count) return count_part_rows(part);
    /* The k-th score rises with the logarithm of the rows scanned, so chunks double. */
    uint32_t row_count = clamp_value(search->scanned_row_count, FIRST_CHUNK_ROWS, MAX_CHUNK_ROWS);
    chunk->start = start, chunk->posting_count = 0;
    chunk->stop = count_part_rows(part) - start < row_count ? count_part_rows(part) : start + row_count;
    collect_matches(chunk, lists, values, list_count, find_min_value(search, min_score, rank));
    if (2 * search->live_count < search->checked_count) remove_dead_matches(search, chunk);
    for (; rank < search->deferred_rank && chunk->match_count; rank++)
        refine_matches(chunk, get_list(search, part_index, rank), search->workspace->values[rank],
                       find_min_value(search, min_score, rank + 1));
    if (2 * search->live_count >= search->checked_count) remove_dead_matches(search, chunk);
    enqueue_matches(search, chunk, rank);

    float dense_score = estimate_dense_score(search);
    if (!min_score || count_essential_terms(search, find_min_score(search, dense_score)) < essential_count)
        search->avoidable_cost += chunk->posting_count * POSTING_COST;
    search->index->vectors->counters.scanned_count += chunk->posting_count;
    score_candidates(search, dense_score - EAGER_MARGIN, 4 * search->ranking->limit + GROUP_SIZE);
    return chunk->stop;
}

static bool scan_postings(Search *search) {
    for (size_t part = 0; part < search->index->part_count; part++)
        for (uint32_t start = 0, stop; start < count_part_rows(&search->index->parts[part]); start = stop) {
            stop = scan_chunk(search, part, start);
            search->scanned_row_count += stop - start;
            lower_costly_bound(search);
            if (search->workspace->queue.size > MAX_QUEUE_SIZE * sizeof(Candidate))
                score_candidates(search, search->dense_bound, SIZE_MAX), clear_queue(search);
            if (!check_progress(search, 0) || search->dense_bound == -INFINITY) return false;
        }
    return true;
}

/* A row without terms ranks after all hits of the vector search, so k of those exclude it too. */
static void score_remaining_rows(Search *search) {
    const Ranking *ranking = search->ranking;
    size_t limit = search->next_dense_limit > ranking->limit ? search->next_dense_limit : ranking->limit;
    if (search->dense_limit < ranking->limit && !find_min_score(search, search->dense_bound))
        run_dense_search(search, search->dense_limit ? ranking->limit : limit);
    while (check_progress(search, 0) && search->dense_bound > -INFINITY)
        if (!lower_costly_bound(search)) return score_candidates(search, search->dense_bound, SIZE_MAX);
}

static float compute_norm(const float *vector, size_t dimension) {
    float sum = 0;
    for (size_t d = 0; d < dimension; d++) sum += vector[d] * vector[d];
    return sqrtf(sum);
}

SearchStatus rank_hybrid(const HybridIndex *index, const LexicalQuery *query, Ranking *ranking) {
    HybridWorkspace *workspace = index->workspace;
    Search search = {
        .index = index,
        .workspace = workspace,
        .ranking = ranking,
        .term_count = query->term_count,
        .vector_cost = index->vectors->dimension * VECTOR_COMPONENT_COST,
        .dense_bound = MAX_VECTOR_NORM * compute_norm(ranking->query, index->vectors->dimension),
        .next_dense_limit = query->dense_limit,
        .top_level = -1,
    };
    workspace->lists.has_failed = workspace->queue.has_failed = false, workspace->queue.size = 0;
    if (!reserve_bytes(&workspace->lists, (index->part_count * query->term_count + 1) * sizeof(PostingList)))
        return SEARCH_OUT_OF_MEMORY;
    find_lists(index->parts, index->part_count, query->terms, query->term_count, (PostingList *)workspace->lists.data);
    prepare_terms(&search, query);
    if (scan_postings(&search)) score_remaining_rows(&search);
    if (workspace->queue.capacity > MAX_IDLE_QUEUE_BYTES) free(workspace->queue.data), workspace->queue = (Buffer){0};
    return search.status;
}
