/* One query's hybrid search.
 *
 * Postings come first. A hit needs a lexical score of at least the k-th score minus `dense_bound`, so it has one of the
 * most selective terms (MaxScore). Each chunk of rows sums those terms, and then adds the others one at a time to the
 * rows that remain possible. These become candidates. Sums are integers, so the order of the terms does not matter.
 *
 * `dense_bound` starts as the product of the norms. The vector search runs only if a row without terms could be a
 * hit, or once a lower bound would have saved more than it costs. Its hits are scored, and the last is the new bound.
 *
 * With a `miss_share`, the first vector search is partial, and so are deeper ones if terms dominate the k-th score. That
 * trades recall for time, and a search is completed if the hits may depend on it
 * (journal/lexical-first-scan.md).
 */
#define _DEFAULT_SOURCE
#include "hybrid.h"

#include <sys/mman.h>
#include <time.h>

#include "candidates.h"

enum {
    FIRST_CHUNK_ROWS = 1 << 11,
    MAX_CHUNK_ROWS = 1 << 19,
    MAX_QUEUE_BYTES = 32 << 20,
    MAX_IDLE_QUEUE_BYTES = 4 << 20,
    /* A vector search is considered again after each round of candidates. */
    MIN_ROUND_SIZE = 32,
    MAX_ROUND_SIZE = 1 << 12,
    DENSE_LIMIT_GROWTH = 4,
    CALIBRATED_LIMIT = 10,
    /* A partial vector search finds about half of the best rows, and its hit at ESTIMATE_RANK is the bound. */
    ESTIMATE_LIMIT = 12,
    ESTIMATE_RANK = 5,
    MAX_PARTIAL_LIMIT = 1 << 12,
};

/* Rounding to float16 lengthens a unit vector by at most 2^-11. */
static const float MAX_VECTOR_NORM = 1.001f;
static const float ESTIMATE_EFFORT = 1.0f / 32;
/* The rows that it misses include outliers, so their tail is this many times wider than that of its hits. */
static const float TAIL_SPREADS = 3;
/* Few hits come from far beyond the k-th inner product, so the effort falls with a power of the limit. */
static const float MAX_EFFORT_EXPONENT = 0.4f, EFFORT_EXPONENT_PER_MISS_SHARE = 16;
/* Once the k-th score is this many spreads above the bound, a deeper search mainly serves to lower the bound. It gets
 * this share of its effort, unless over this share of the hits then has or nearly has an inner product above it. */
static const float MIN_PARTIAL_SPREADS = 20, PARTIAL_EFFORT = 0.1f, MAX_DEPENDENT_SHARE = 0.5f;

/* The constants below decide where time is spent. Costs are in seconds, with cold caches. */
static const float BYTE_COST = 0.25e-9f, LOOKUP_COST = 80e-9f, VECTOR_COMPONENT_COST = 0.75e-9f;
/* A vector search costs a power of its limit, and for each hit as much as this many vectors. */
static const float DENSE_LIMIT_EXPONENT = 0.4f, VECTORS_PER_DENSE_HIT = 24, ESTIMATE_COST_SHARE = 0.2f;
/* Terms that together can add at most this to a score are looked up only for rows that pass with their vectors. */
static const float MAX_DEFERRED_SCORE = 0.1f;
/* With dense lists, terms stay unread if together they can add at most this share of the required score. */
static const float MAX_UNREAD_SHARE = 0.15f;
/* The share of a read that a lower bound saves, if it makes a list non-essential. */
static const float SAVED_READ_SHARE = 0.4f;
/* A deeper vector search saves all candidates if this share of the hits is within NEAR_SPREADS of the bound. */
static const float FULL_SAVING_HIT_SHARE = 1.0f / 3, NEAR_SPREADS = 3, MIN_SAVED_SHARE = 0.2f;

struct HybridWorkspace {
    RowChunk chunk;
    QueryTerms terms;
    CandidateQueue queue;
    Buffer lists;
    Hit partial_hits[MAX_PARTIAL_LIMIT];
    uint64_t partial_filter[MAX_PARTIAL_LIMIT];
};

typedef struct {
    const HybridIndex *index;
    RowChunk *chunk;
    const QueryTerms *terms;
    CandidateQueue *queue;
    Ranking *ranking;
    float vector_cost;
    float dense_bound;      /* No row but the hits of the vector search has a higher inner product. */
    bool is_bound_estimate; /* The vector search was partial, so some rows do. */
    size_t dense_limit;     /* Of the last vector search other than the estimate, or 0. */
    size_t partial_count;   /* The workspace's `partial_hits`, with hybrid scores, if the last search was partial. */
    size_t min_dense_limit;
    float dense_spread;     /* The mean of its hits above the last. */
    uint32_t skipped_score; /* Rows with a lower lexical score may have been skipped. */
    float avoidable_cost;   /* What a lower `dense_bound` could have saved since the last vector search. */
    size_t scanned_row_count;
    size_t checked_count, live_count; /* Of the matches. */
    SearchStatus status;
} Search;

HybridWorkspace *create_hybrid_workspace(void) {
    void *pages = mmap(NULL, sizeof(HybridWorkspace), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return pages == MAP_FAILED ? NULL : pages;
}

void destroy_hybrid_workspace(HybridWorkspace *workspace) {
    free(workspace->lists.data), free(workspace->queue.buffer.data);
    munmap(workspace, sizeof *workspace);
}

double read_clock(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

/* Returns whether the search has work left, and can go on for `seconds`. */
static bool check_progress(Search *search, float seconds) {
    double deadline = search->index->deadline;
    if (search->ranking->invalid_shard || search->dense_bound == -INFINITY) return false;
    if (search->queue->buffer.has_failed) search->status = SEARCH_OUT_OF_MEMORY;
    else if (deadline < INFINITY && read_clock() + seconds > deadline) search->status = SEARCH_TIMEOUT;
    return search->status == SEARCH_OK;
}

static inline uint32_t find_required_score(const Search *search, float dense_score) {
    return find_min_score(search->terms, search->ranking, dense_score);
}

/* The vector search */

static inline bool has_searched_vectors(const Search *search) { return search->dense_limit || search->is_bound_estimate; }

typedef struct {
    size_t limit;
    float effort_share, cost;
    bool is_estimate, is_partial;
} DensePlan;

/* Plans the next vector search. Unless it `is_required`, the first one is partial. */
static DensePlan plan_dense_search(const Search *search, bool is_required) {
    const HybridIndex *index = search->index;
    float hit_cost = VECTORS_PER_DENSE_HIT * search->vector_cost + search->terms->present_count * LOOKUP_COST;
    if (!is_required && index->miss_share && !has_searched_vectors(search)) {
        float cost = ESTIMATE_COST_SHARE * index->segment_seconds + index->exact_seconds + ESTIMATE_LIMIT * hit_cost;
        return (DensePlan){ESTIMATE_LIMIT, ESTIMATE_EFFORT, cost, true, true};
    }
    size_t last_limit = search->is_bound_estimate ? CALIBRATED_LIMIT : search->dense_limit;
    if (is_required && search->partial_count && !search->is_bound_estimate) last_limit /= DENSE_LIMIT_GROWTH;
    /* An exact scan costs the same for any limit, so it returns as many hits as add little to that. */
    float limit = select_maximum(DENSE_LIMIT_GROWTH * last_limit, index->exact_seconds / hit_cost / DENSE_LIMIT_GROWTH);
    limit = select_minimum(select_maximum(limit, select_maximum(search->ranking->limit, search->min_dense_limit)), MAX_LIMIT);
    float exponent = select_minimum(EFFORT_EXPONENT_PER_MISS_SHARE * index->miss_share, MAX_EFFORT_EXPONENT);
    float full_effort_limit = 2 * select_maximum(search->ranking->limit, CALIBRATED_LIMIT);
    float effort_share = limit > full_effort_limit ? powf(full_effort_limit / limit, exponent) : 1;
    bool is_partial = !is_required && effort_share < 1 && limit <= MAX_PARTIAL_LIMIT && has_searched_vectors(search) &&
                      search->ranking->threshold - search->dense_bound > MIN_PARTIAL_SPREADS * search->dense_spread;
    if (is_partial) effort_share *= PARTIAL_EFFORT;
    float cost = effort_share * index->segment_seconds * powf(limit / CALIBRATED_LIMIT, DENSE_LIMIT_EXPONENT);
    return (DensePlan){limit, effort_share, cost + index->exact_seconds + limit * hit_cost, false, is_partial};
}

/* Like `score_dense_hits`, but also keeps the hits that do not enter the ranking. */
static void score_partial_hits(Search *search, const Ranking *dense) {
    HybridWorkspace *workspace = search->index->workspace;
    uint64_t *filter = memset(workspace->partial_filter, 0, dense->limit * sizeof *filter);
    Ranking all = create_ranking(dense->query, workspace->partial_hits, filter, dense->limit);
    score_dense_hits(search->terms, dense, &all);
    for (size_t i = 0; i < all.count; i++) offer_hit(search->ranking, all.hits[i]);
    search->partial_count = all.count;
}

/* Returns the hits that only the last, partial vector search has found, or else `tail_share` of those that an exponential
 * tail of inner products, `tail_spreads` wide, predicts for the lexical scores of its hits. */
static float estimate_dependent_hits(const Search *search, float tail_spreads, float tail_share) {
    const Hit *hits = search->index->workspace->partial_hits;
    float required_score = search->ranking->threshold - search->dense_bound, found_count = 0, tail_count = 0;
    for (const Hit *hit = hits; hit < hits + search->partial_count; hit++) {
        float shortfall = required_score - (hit->score - hit->dense_score);
        if (shortfall <= 0) continue;
        found_count += hit->score >= search->ranking->threshold;
        tail_count += expf(-shortfall / (tail_spreads * search->dense_spread + 1e-6f));
    }
    return select_maximum(found_count, tail_share * tail_count);
}

/* Lowers `dense_bound`, to -INFINITY if every live row has been scored. */
static void run_dense_search(Search *search, DensePlan plan) {
    if (!check_progress(search, plan.cost)) return;
    Hit *hits = calloc(plan.limit, sizeof(Hit) + sizeof(uint64_t));
    if (!hits) {
        search->status = SEARCH_OUT_OF_MEMORY;
        return;
    }
    Ranking *ranking = search->ranking;
    Ranking dense = create_ranking(ranking->query, hits, (uint64_t *)(hits + plan.limit), plan.limit);
    dense.effort_share = plan.effort_share;
    search_vectors(search->index->vectors, &dense, 1);
    if (dense.invalid_shard) ranking->invalid_shard = dense.invalid_shard, ranking->invalid_row = dense.invalid_row;
    search->partial_count = 0;
    if (plan.is_partial) score_partial_hits(search, &dense);
    else score_dense_hits(search->terms, &dense, ranking);
    search->dense_spread = 0;
    for (size_t i = 0; i < dense.count; i++) search->dense_spread += (hits[i].score - hits[0].score) / dense.count;
    search->dense_bound = dense.threshold, search->avoidable_cost = 0;
    search->dense_limit = plan.is_estimate ? 0 : plan.limit, search->is_bound_estimate = plan.is_estimate;
    if (plan.is_estimate && dense.count == plan.limit) {
        finish_rankings(&dense, 1);
        search->dense_bound = hits[ESTIMATE_RANK - 1].score;
    }
    free(hits);
}

/* The share of the candidates that the next vector search would exclude. */
static float estimate_saved_share(const Search *search) {
    const Ranking *ranking = search->ranking;
    if (!has_searched_vectors(search) || ranking->count < ranking->limit) return 1;
    size_t near_count = 0;
    for (const Hit *hit = ranking->hits; hit < ranking->hits + ranking->count; hit++)
        near_count += hit->dense_score >= search->dense_bound - NEAR_SPREADS * search->dense_spread;
    return clamp_value(near_count / (FULL_SAVING_HIT_SHARE * ranking->limit), MIN_SAVED_SHARE, 1);
}

/* Runs the next vector search, and returns true, once the work that it might save has reached its cost. So at most a
 * constant factor more is spent than with the best limit in hindsight. */
static bool lower_costly_bound(Search *search) {
    DensePlan plan = plan_dense_search(search, false);
    float max_count = (plan.cost - search->avoidable_cost) / search->vector_cost;
    size_t count = count_candidates(search->queue, search->dense_bound);
    if (search->dense_limit == MAX_LIMIT || count <= max_count) return false;
    if (count * estimate_saved_share(search) <= max_count) return false;
    run_dense_search(search, plan);
    return true;
}

static bool requires_dense_search(const Search *search) {
    const Ranking *ranking = search->ranking;
    uint32_t min_score = find_required_score(search, search->dense_bound);
    /* A row without terms ranks after all hits of the vector search, so k of those exclude it too. */
    if (!min_score && !search->dense_limit) return true;
    /* The estimate misses about as many rows above the bound as it finds. */
    if (search->is_bound_estimate)
        return estimate_dependent_hits(search, TAIL_SPREADS, (float)ESTIMATE_RANK / ESTIMATE_LIMIT) >
               search->index->miss_share * ranking->limit / 2;
    if (search->partial_count && (!min_score || estimate_dependent_hits(search, 1, 1) > MAX_DEPENDENT_SHARE * ranking->limit))
        return true;
    /* A partial search's bound can have been lower than the one that replaced it. */
    return min_score < search->skipped_score && search->dense_limit < MAX_LIMIT;
}

/* Reading of postings */

/* A part's lists that are not empty, in the order of the terms. An index of `lists` is a rank. */
typedef struct {
    PostingList *lists[MAX_QUERY_TERMS];
    uint32_t remaining_values[MAX_QUERY_TERMS + 1]; /* The sum of `max_value` from a rank on. */
    size_t count;
} PartLists;

static void order_lists(const QueryTerms *terms, size_t part, PartLists *ordered) {
    ordered->count = 0;
    for (size_t rank = 0; rank < terms->present_count; rank++) {
        PostingList *list = ordered->lists[ordered->count] = &get_lists(terms, part)[terms->order[rank]];
        ordered->count += list->stored.count > 0;
    }
    ordered->remaining_values[ordered->count] = 0;
    for (size_t rank = ordered->count; rank--;)
        ordered->remaining_values[rank] = ordered->remaining_values[rank + 1] + ordered->lists[rank]->max_value;
}

/* Returns the first rank from which the lists together cannot add `min_score`. */
static size_t count_essential_lists(const PartLists *lists, float min_score) {
    size_t rank = 0;
    while (rank < lists->count && lists->remaining_values[rank] >> SCORE_SHIFT >= min_score) rank++;
    return rank;
}

/* Returns how many lists `bound_lists` should read, or 0 if the essential ones have so few rows that refining those
 * costs less. */
static size_t count_bounded_lists(const RowChunk *chunk, const PartLists *lists, size_t essential_count) {
    uint32_t min_score = chunk->min_value >> SCORE_SHIFT;
    size_t count = count_essential_lists(lists, MAX_UNREAD_SHARE * min_score), posting_count = 0, bitmap_count = 0;
    for (size_t rank = 0; rank < count; rank++) {
        const TermList *list = &lists->lists[rank]->stored;
        if (rank < essential_count && list->bitmap) return count;
        posting_count += rank < essential_count ? list->count : 0, bitmap_count += list->bitmap != NULL;
    }
    /* If one term suffices for a hit, levels reject few rows. */
    bool is_selective = min_score > lists->lists[essential_count - 1]->max_value >> SCORE_SHIFT;
    size_t pass_count = posting_count * get_bitmap_kernels()->rows_per_match / count_part_rows(chunk->part);
    return is_selective && bitmap_count && pass_count > bitmap_count ? count : 0;
}

static void remove_dead_matches(Search *search, RowChunk *chunk) {
    size_t count = 0, start = chunk->part->scored.footer.start;
    for (size_t i = 0; i < chunk->match_count; i++) {
        Match match = chunk->matches[i];
        chunk->matches[count] = match, count += is_live(chunk->part->shard, start + match.row);
    }
    search->checked_count += chunk->match_count, search->live_count += count, chunk->match_count = count;
}

/* Enqueues the possible hits of the chunk, and may lower its `stop`. Bitmaps prune for less than other lists. */
static void scan_chunk(Search *search, const PartLists *lists, size_t essential_count) {
    RowChunk *chunk = search->chunk;
    size_t bounded_count = count_bounded_lists(chunk, lists, essential_count);
    size_t read_count = bounded_count ? bounded_count : essential_count;
    size_t refined_count = count_essential_lists(lists, MAX_DEFERRED_SCORE / search->terms->score_step);
    refined_count = refined_count > read_count ? refined_count : read_count;
    if (bounded_count) bound_lists(chunk, lists->lists, read_count, lists->remaining_values[read_count]);
    else sum_lists(chunk, lists->lists, read_count, lists->remaining_values[read_count]);
    bool are_most_dead = 2 * search->live_count < search->checked_count;
    if (are_most_dead) remove_dead_matches(search, chunk);
    for (size_t rank = 0; rank < refined_count && chunk->match_count; rank++)
        if (lists->lists[rank]->stored.bitmap) test_matches(chunk, lists->lists[rank]);
    for (size_t rank = bounded_count ? 0 : read_count; rank < refined_count && chunk->match_count; rank++)
        refine_matches(chunk, lists->lists[rank]);
    finish_reads(chunk, lists->lists, refined_count);
    if (!are_most_dead) remove_dead_matches(search, chunk);
    enqueue_matches(search->queue, chunk, lists->remaining_values[refined_count]);
}

/* The inner product that a row which is about to enter probably has. */
static float estimate_dense_score(const Search *search) {
    enum { SAMPLE_SIZE = 16 };
    const Ranking *ranking = search->ranking;
    size_t count = 0;
    float sum = 0;
    for (size_t i = 0; i < ranking->count; i += ranking->count / SAMPLE_SIZE + 1, count++) sum += ranking->hits[i].dense_score;
    return count ? select_minimum(sum / count, search->dense_bound) : 0;
}

/* Scans the next chunk of a part, scores its likely hits, and returns the row after it. */
static uint32_t advance_scan(Search *search, TermPart *part, const PartLists *lists, uint32_t start) {
    RowChunk *chunk = search->chunk;
    uint32_t min_score = find_required_score(search, search->dense_bound), part_stop = count_part_rows(part);
    search->skipped_score = min_score > search->skipped_score ? min_score : search->skipped_score;
    size_t essential_count = count_essential_lists(lists, min_score);
    if (!essential_count) return part_stop;
    /* The k-th score rises with the logarithm of the rows scanned, so chunks double. */
    uint32_t row_count = (uint32_t)clamp_value(search->scanned_row_count, FIRST_CHUNK_ROWS, MAX_CHUNK_ROWS) & -RANK_INTERVAL;
    chunk->part = part, chunk->start = start, chunk->stop = part_stop - start < row_count ? part_stop : start + row_count;
    chunk->min_value = min_score << SCORE_SHIFT, chunk->read_bytes = 0;
    scan_chunk(search, lists, essential_count);

    float dense_score = estimate_dense_score(search);
    if (!min_score || count_essential_lists(lists, find_required_score(search, dense_score)) < essential_count)
        search->avoidable_cost += SAVED_READ_SHARE * BYTE_COST * chunk->read_bytes;
    score_candidates(search->queue, dense_score, 4 * search->ranking->limit + MIN_ROUND_SIZE);
    lower_costly_bound(search);
    if (search->queue->buffer.size > MAX_QUEUE_BYTES) {
        score_candidates(search->queue, search->dense_bound, SIZE_MAX);
        clear_queue(search->queue);
    }
    return chunk->stop;
}

static void scan_part(Search *search, size_t part_index) {
    TermPart *part = &search->terms->parts[part_index];
    PartLists lists;
    order_lists(search->terms, part_index, &lists);
    for (uint32_t start = 0, stop; start < count_part_rows(part); start = stop) {
        if (lists.count && !check_progress(search, 0)) return;
        stop = advance_scan(search, part, &lists, start);
        search->scanned_row_count += stop - start;
    }
}

/* Scores candidates in growing rounds. The first raises the k-th score before any vector search is considered. */
static void score_remaining_rows(Search *search) {
    CandidateQueue *queue = search->queue;
    size_t scored_count = 0;
    search->avoidable_cost = 0;
    while (check_progress(search, 0)) {
        size_t count = count_candidates(queue, search->dense_bound);
        if ((!count || scored_count) && requires_dense_search(search)) {
            run_dense_search(search, plan_dense_search(search, true));
        } else if (!count) {
            return;
        } else if (!scored_count || !lower_costly_bound(search)) {
            size_t size = clamp_value(select_maximum(2 * scored_count, search->ranking->limit), MIN_ROUND_SIZE, MAX_ROUND_SIZE);
            if (count > size) count = size;
            score_candidates(queue, search->dense_bound, count);
            scored_count += count;
        }
    }
}

static float compute_norm(const float *vector, size_t dimension) {
    float sum = 0;
    for (size_t d = 0; d < dimension; d++) sum += vector[d] * vector[d];
    return sqrtf(sum);
}

SearchStatus rank_hybrid(const HybridIndex *index, const LexicalQuery *query, Ranking *ranking) {
    HybridWorkspace *workspace = index->workspace;
    QueryTerms *terms = &workspace->terms;
    CandidateQueue *queue = &workspace->queue;
    Search search = {
        .index = index,
        .chunk = &workspace->chunk,
        .terms = terms,
        .queue = queue,
        .ranking = ranking,
        .vector_cost = index->vectors->dimension * VECTOR_COMPONENT_COST,
        .dense_bound = MAX_VECTOR_NORM * compute_norm(ranking->query, index->vectors->dimension),
        .min_dense_limit = query->dense_limit,
    };
    workspace->lists.has_failed = queue->buffer.has_failed = false;
    if (!reserve_bytes(&workspace->lists, (index->part_count * query->term_count + 1) * sizeof(PostingList)))
        return SEARCH_OUT_OF_MEMORY;
    terms->parts = index->parts, terms->part_count = index->part_count, terms->lists = (PostingList *)workspace->lists.data;
    prepare_terms(terms, query);
    search.chunk->level_step = terms->level_step;
    queue->terms = terms, queue->ranking = ranking, queue->scored_count = 0;
    clear_queue(queue);
    for (size_t part = 0; part < index->part_count; part++) scan_part(&search, part);
    score_remaining_rows(&search);
    index->vectors->counters.reranked_count += queue->scored_count;
    if (queue->buffer.capacity > MAX_IDLE_QUEUE_BYTES) free(queue->buffer.data), queue->buffer = (Buffer){0};
    return search.status;
}
