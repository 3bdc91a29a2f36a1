/* One query's hybrid search.
 *
 * Postings come first. A hit needs a lexical score of at least the k-th score minus `dense_bound`, so it has one of the
 * most selective terms (MaxScore). Each chunk of rows sums those terms, and then adds the others one at a time to the
 * rows that remain possible. These become candidates. Sums are integers, so the order of the terms does not matter.
 *
 * `dense_bound` starts as the product of the norms. The vector search (dense_bound.c) runs only if a row without terms
 * could be a hit, or once a lower bound would have saved more than it costs. With a `miss_share`, a row's sketch bounds
 * its inner product too, so that few vectors are read (journal/vector-sketches.md).
 */
#define _DEFAULT_SOURCE
#include <sys/mman.h>
#include <time.h>

#include "hybrid_search.h"

enum {
    FIRST_CHUNK_ROWS = 1 << 11,
    MAX_QUEUE_BYTES = 32 << 20,
    MAX_IDLE_QUEUE_BYTES = 4 << 20,
    /* A vector search is considered again after each round of candidates. */
    MIN_ROUND_SIZE = 32,
    MAX_ROUND_SIZE = 1 << 12,
    /* Reading a sketch costs as much as this many bytes of postings. */
    SKETCH_BYTES = 64,
};

/* Rounding to float16 lengthens a unit vector by at most 2^-11. */
static const float MAX_VECTOR_NORM = 1.001f;
/* A sketch's margin is sqrt(-2 * this * log(miss_share)) deviations: 2.3 at the default, which 1% of the errors exceed.
 * Most hits are well above the k-th score, so far fewer are missed. */
static const float SKETCH_MISS_EXPONENT = 0.72f;
/* If the bound rises by less than this many `dense_spread`, a skipped hit would need both of its scores within that margin. */
static const float IGNORED_SPREADS = 0.25f;

/* The constants below decide where time is spent. A match's cost includes its sketch. */
static const float BYTE_COST = 0.25e-9f, MATCH_COST = 40e-9f;
/* Terms that together can add at most this to a score are looked up only for rows that pass with their vectors. */
static const float MAX_DEFERRED_SCORE = 0.1f;
/* With dense lists, terms stay unread if together they can add at most this share of the required score. */
static const float MAX_UNREAD_SHARE = 0.15f;
/* The share of a read that a lower bound saves, if it makes a list non-essential. */
static const float SAVED_READ_SHARE = 0.4f;
/* The bound falls slowly within a cluster, and far after it. So this share of the matches always counts as avoidable. */
static const float MIN_AVOIDABLE_SHARE = 0.3f;
/* As the k-th score rises, the avoidable cost grows with this power of the rows. Before the first vector search, the next
 * bound is a guess, so only this share of the prediction counts. */
static const float COST_GROWTH_EXPONENT = 0.3f, FIRST_PREDICTION_SHARE = 0.2f;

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

bool check_progress(Search *search, float seconds) {
    double deadline = search->index->deadline;
    if (search->ranking->invalid_shard || search->queue->dense_bound == -INFINITY) return false;
    if (search->queue->buffer.has_failed) search->status = SEARCH_OUT_OF_MEMORY;
    else if (deadline < INFINITY && read_clock() + seconds > deadline) search->status = SEARCH_TIMEOUT;
    return search->status == SEARCH_OK;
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

/* Adds the cost of the matches that a lower `dense_bound` would have excluded. */
static void count_avoidable_matches(Search *search) {
    const RowChunk *chunk = search->chunk;
    uint32_t min_value = find_required_score(search, estimate_next_bound(search)) << SCORE_SHIFT, count = 0;
    for (size_t i = 0; i < chunk->match_count; i++) count += chunk->matches[i].value < min_value;
    float min_count = has_searched_vectors(search) ? MIN_AVOIDABLE_SHARE * chunk->match_count : 0;
    search->avoidable_cost += MATCH_COST * select_maximum(count, min_count);
}

/* Refines the matches by all pending `lists`. Bitmaps prune for less than sketches, and those for less than most lists. */
static void refine_chunk(Search *search, PostingList *const *lists, size_t list_count) {
    RowChunk *chunk = search->chunk;
    if (2 * search->queue->live_count < search->queue->checked_count) remove_dead_matches(search->queue, chunk);
    for (size_t i = 0; i < list_count && chunk->match_count; i++)
        if (lists[i]->stored.bitmap) test_matches(chunk, lists[i]);
    size_t index = 0;
    bool has_sketches = search->queue->sketch_range_count;
    for (; index < list_count && chunk->match_count; index++) {
        if (has_sketches && estimate_refinement_bytes(chunk, lists[index]) > SKETCH_BYTES * chunk->match_count) break;
        refine_matches(chunk, lists[index]);
    }
    if (!has_sketches) return;
    count_avoidable_matches(search);
    if (index < list_count) filter_matches(search->queue, chunk);
    for (; index < list_count && chunk->match_count; index++) refine_matches(chunk, lists[index]);
}

/* Enqueues the possible hits of the chunk, and may lower its `stop`. */
static void scan_chunk(Search *search, const PartLists *lists, size_t essential_count) {
    RowChunk *chunk = search->chunk;
    size_t bounded_count = count_bounded_lists(chunk, lists, essential_count);
    size_t read_count = bounded_count ? bounded_count : essential_count, pending_count = 0;
    size_t refined_count = count_essential_lists(lists, MAX_DEFERRED_SCORE / search->terms->score_step);
    refined_count = refined_count > read_count ? refined_count : read_count;
    uint32_t unread_value = lists->remaining_values[read_count];
    PostingList *used_lists[MAX_QUERY_TERMS], *pending_lists[MAX_QUERY_TERMS];
    memcpy(used_lists, lists->lists, refined_count * sizeof *used_lists);
    bool is_summed = true;
    if (!bounded_count) sum_lists(chunk, used_lists, read_count, unread_value);
    else is_summed = sum_clipped_lists(chunk, used_lists, read_count, unread_value, &search->index->workspace->clipped);
    if (!is_summed) bound_lists(chunk, used_lists, read_count, unread_value);
    for (size_t rank = 0; rank < refined_count; rank++) {
        /* The matches of a single clipped list all reach its cap. */
        bool is_complete = is_summed && rank < read_count && (!used_lists[rank]->stored.bitmap || read_count == 1);
        pending_lists[pending_count] = used_lists[rank], pending_count += !is_complete;
    }
    refine_chunk(search, pending_lists, pending_count);
    finish_reads(chunk, used_lists, refined_count);
    enqueue_matches(search->queue, chunk, lists->remaining_values[refined_count]);
}

/* Returns the avoidable cost of the rows after the last chunk, which has added `chunk_cost`. */
static float predict_avoidable_cost(const Search *search, float chunk_cost) {
    float chunk_rows = search->chunk->stop - search->chunk->start, scanned_rows = search->scanned_row_count + chunk_rows;
    float growth = powf(select_maximum(search->row_count / scanned_rows, 1), COST_GROWTH_EXPONENT) - 1;
    float cost = chunk_cost * scanned_rows / chunk_rows * growth / COST_GROWTH_EXPONENT;
    return has_searched_vectors(search) ? cost : FIRST_PREDICTION_SHARE * cost;
}

/* Scans the next chunk of a part, scores its likely hits, and returns the row after it. */
static uint32_t advance_scan(Search *search, TermPart *part, const PartLists *lists, uint32_t start) {
    RowChunk *chunk = search->chunk;
    CandidateQueue *queue = search->queue;
    uint32_t min_score = find_required_score(search, queue->dense_bound), part_stop = count_part_rows(part);
    search->skipped_score = min_score > search->skipped_score ? min_score : search->skipped_score;
    size_t essential_count = count_essential_lists(lists, min_score);
    if (!essential_count) return part_stop;
    /* The k-th score rises with the logarithm of the rows scanned, so chunks double. */
    uint32_t row_count = (uint32_t)clamp_value(search->scanned_row_count, FIRST_CHUNK_ROWS, MAX_CHUNK_ROWS) & -RANK_INTERVAL;
    chunk->part = part, chunk->start = start, chunk->stop = part_stop - start < row_count ? part_stop : start + row_count;
    chunk->min_value = min_score << SCORE_SHIFT, chunk->read_bytes = 0;
    float earlier_cost = search->avoidable_cost;
    scan_chunk(search, lists, essential_count);

    float dense_score = estimate_dense_score(search), margin = queue->dense_bound - dense_score;
    if (!min_score || count_essential_lists(lists, find_required_score(search, dense_score)) < essential_count)
        search->avoidable_cost += SAVED_READ_SHARE * BYTE_COST * chunk->read_bytes;
    if (queue->sketch_range_count) margin = select_minimum(margin, queue->sketch_margin);
    score_candidates(queue, margin, 4 * search->ranking->limit + MIN_ROUND_SIZE);
    lower_costly_bound(search, predict_avoidable_cost(search, search->avoidable_cost - earlier_cost));
    if (queue->buffer.size > MAX_QUEUE_BYTES) {
        score_candidates(queue, 0, SIZE_MAX);
        clear_queue(queue);
    }
    return chunk->stop;
}

static void scan_part(Search *search, size_t part_index) {
    TermPart *part = &search->terms->parts[part_index];
    PartLists lists;
    order_lists(search->terms, part_index, &lists);
    if (search->index->miss_share)
        search->queue->sketch_range_count = find_sketch_ranges(search->index->vectors, part->shard, search->queue->sketch_ranges);
    for (uint32_t start = 0, stop; start < count_part_rows(part); start = stop) {
        if (lists.count && !check_progress(search, 0)) return;
        stop = advance_scan(search, part, &lists, start);
        search->scanned_row_count += stop - start;
    }
}

static void scan_parts(Search *search) {
    clear_queue(search->queue);
    search->skipped_score = 0;
    for (size_t part = 0; part < search->index->part_count; part++) scan_part(search, part);
}

/* Scores candidates in growing rounds. The first raises the k-th score before any vector search is considered. */
static void score_remaining_rows(Search *search) {
    CandidateQueue *queue = search->queue;
    size_t scored_count = 0;
    search->avoidable_cost = 0;
    while (check_progress(search, 0)) {
        size_t count = count_candidates(queue);
        if ((!count || scored_count) && complete_dense_search(search)) continue;
        if (!count) {
            /* A partial search's bound can have been lower than the one that replaced it. */
            float tolerance = search->index->miss_share ? IGNORED_SPREADS * search->dense_spread : 0;
            if (find_required_score(search, queue->dense_bound - tolerance) >= search->skipped_score) return;
            scan_parts(search);
        } else if (!scored_count || !lower_costly_bound(search, 0)) {
            size_t size = clamp_value(select_maximum(2 * scored_count, search->ranking->limit), MIN_ROUND_SIZE, MAX_ROUND_SIZE);
            if (count > size) count = size;
            score_candidates(queue, 0, count);
            scored_count += count;
        }
    }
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
        .segment_seconds = index->segment_seconds,
        .min_dense_limit = query->dense_limit,
    };
    for (size_t part = 0; part < index->part_count; part++) search.row_count += count_part_rows(&index->parts[part]);
    workspace->lists.has_failed = queue->buffer.has_failed = false;
    if (!reserve_bytes(&workspace->lists, (index->part_count * query->term_count + 1) * sizeof(PostingList)))
        return SEARCH_OUT_OF_MEMORY;
    terms->parts = index->parts, terms->part_count = index->part_count, terms->lists = (PostingList *)workspace->lists.data;
    prepare_terms(terms, query);
    queue->terms = terms, queue->ranking = ranking, queue->scored_count = queue->checked_count = queue->live_count = 0;
    queue->dense_bound = MAX_VECTOR_NORM * compute_norm(ranking->query, index->vectors->dimension);
    queue->sketch_range_count = 0;
    if (index->miss_share) {
        prepare_sketch_query(ranking->query, index->vectors->dimension, &queue->sketch_query);
        queue->sketch_margin = sqrtf(-2 * SKETCH_MISS_EXPONENT * logf(index->miss_share)) * queue->sketch_query.deviation;
    }
    scan_parts(&search);
    score_remaining_rows(&search);
    index->vectors->counters.reranked_count += queue->scored_count;
    if (queue->buffer.capacity > MAX_IDLE_QUEUE_BYTES) free(queue->buffer.data), queue->buffer = (Buffer){0};
    return search.status;
}
