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

#include <sys/mman.h>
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
static const float BYTE_COST = 0.25e-9f, LOOKUP_COST = 80e-9f, VECTOR_COMPONENT_COST = 0.5e-9f;
static const float DENSE_LIMIT_EXPONENT = 0.4f;
/* Terms that together can add at most this to a score are looked up only for rows that pass with their vectors. */
static const float MAX_DEFERRED_SCORE = 0.1f;
/* With dense lists, terms stay unread if together they can add at most this share of the required score. */
static const float MAX_UNREAD_SHARE = 0.15f;
/* During the scan, only rows that would be hits with the hits' mean inner product minus this are scored. */
static const float EAGER_MARGIN = 0.05f;

typedef struct {
    uint32_t value, row, part;
    uint32_t next; /* In a level's chain: the next candidate's index plus 1, or 0. */
    uint16_t pending_terms;
} Candidate;

struct HybridWorkspace {
    RowChunk chunk;
    TermScores scores[MAX_QUERY_TERMS];
    Buffer lists, queue;
};

typedef struct {
    const HybridIndex *index;
    HybridWorkspace *workspace;
    Ranking *ranking;
    size_t term_count;
    /* The terms that occur, by descending weight per posting. */
    uint8_t order[MAX_QUERY_TERMS];
    size_t present_count;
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

HybridWorkspace *create_hybrid_workspace(void) {
    void *pages = mmap(NULL, sizeof(HybridWorkspace), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return pages == MAP_FAILED ? NULL : pages;
}

void destroy_hybrid_workspace(HybridWorkspace *workspace) {
    free(workspace->lists.data), free(workspace->queue.data);
    munmap(workspace, sizeof *workspace);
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

/* Returns the part's list of each term. */
static inline PostingList *get_lists(const Search *search, size_t part) {
    return (PostingList *)search->workspace->lists.data + part * search->term_count;
}

/* The lowest lexical score, in steps, with which a row of the inner product `dense_score` can be a hit. */
static inline int32_t find_min_score(const Search *search, float dense_score) {
    float threshold = search->ranking->threshold;
    float rounding_error = 1e-6f * (fabsf(threshold) + fabsf(dense_score));
    return clamp_value((threshold - dense_score - rounding_error) / search->score_step, 0, UINT16_MAX);
}

/* Preparation */

static void prepare_terms(Search *search, const LexicalQuery *query) {
    float gains[MAX_QUERY_TERMS], saturations[IMPACT_CODE_COUNT], total_weight = 0;
    for (size_t term = 0; term < query->term_count; term++) total_weight += query->terms[term].weight;
    search->score_step = query->term_count ? total_weight / MAX_SCORE : 1;
    compute_saturations(query->average_length, saturations);
    uint32_t dense_terms = 0, dense_score = 0;
    for (size_t term = 0; term < query->term_count; term++) {
        TermScores *scores = &search->workspace->scores[term];
        float scale = query->terms[term].weight / total_weight * MAX_SCORE;
        for (size_t code = 0; code < IMPACT_CODE_COUNT; code++)
            scores->values[code] = (uint32_t)(int32_t)(scale * saturations[code] + 0.5f) << SCORE_SHIFT | 1 << term;
        size_t posting_count = 0;
        uint32_t max_dense_value = 0;
        for (size_t part = 0; part < search->index->part_count; part++) {
            PostingList *list = &get_lists(search, part)[term];
            if (!list->stored.count) continue;
            list->scores = scores, list->max_value = scores->values[list->stored.max_code];
            if (list->stored.bitmap && list->max_value > max_dense_value) max_dense_value = list->max_value;
            posting_count += list->stored.count;
        }
        dense_terms |= (uint16_t)max_dense_value, dense_score += max_dense_value >> SCORE_SHIFT;
        if (!posting_count) continue;
        gains[term] = query->terms[term].weight / posting_count;
        size_t rank = search->present_count++;
        for (; rank && gains[search->order[rank - 1]] < gains[term]; rank--) search->order[rank] = search->order[rank - 1];
        search->order[rank] = term;
    }
    /* Rounding up adds at most one level per term, and the inverse is rounded up too. */
    uint32_t level_step = search->workspace->chunk.level_step = dense_score / (UINT8_MAX - 1 - count_bits(dense_terms)) + 1;
    float inverse_step = 1.00001f / level_step;
    for (; dense_terms; dense_terms &= dense_terms - 1) {
        TermScores *scores = &search->workspace->scores[__builtin_ctz(dense_terms)];
        for (size_t code = 0; code < IMPACT_CODE_COUNT; code++)
            scores->levels[code] = (int32_t)((int32_t)(scores->values[code] >> SCORE_SHIFT) * inverse_step) + 1;
    }
}

/* Scoring of candidates */

typedef struct {
    size_t count;
    Candidate candidates[GROUP_SIZE];
    float dense_scores[GROUP_SIZE];
} Group;

/* Adds the pending terms to candidates that have their inner products, offers them and empties the group. */
static void complete_group(Search *search, Group *group) {
    TermPart *parts = search->index->parts;
    for (size_t rank = 0;;) {
        size_t count = 0, pending_terms = 0;
        for (size_t i = 0; i < group->count; i++) {
            const Candidate *candidate = &group->candidates[i];
            if ((int32_t)(candidate->value >> SCORE_SHIFT) < find_min_score(search, group->dense_scores[i])) continue;
            pending_terms |= candidate->pending_terms;
            group->candidates[count] = *candidate, group->dense_scores[count++] = group->dense_scores[i];
        }
        group->count = count;
        while (rank < search->present_count && !(pending_terms >> search->order[rank] & 1)) rank++;
        if (rank == search->present_count) break;
        Lookup lookups[GROUP_SIZE];
        size_t lookup_count = 0, term = search->order[rank++];
        for (Candidate *candidate = group->candidates; candidate < group->candidates + count; candidate++) {
            const PostingList *list = &get_lists(search, candidate->part)[term];
            lookups[lookup_count] = (Lookup){&parts[candidate->part], list, candidate->row, &candidate->value};
            lookup_count += candidate->pending_terms >> term & 1;
        }
        look_up_rows(lookups, lookup_count);
    }
    for (size_t i = 0; i < group->count; i++) {
        const Candidate *candidate = &group->candidates[i];
        const TermPart *part = &parts[candidate->part];
        float score = group->dense_scores[i] + (candidate->value >> SCORE_SHIFT) * search->score_step;
        offer_hit(search->ranking, (Hit){score, part->scored.footer.start + candidate->row, part->shard,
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
            append_row(&batches[side], part->shard, part->scored.footer.start + candidate->row);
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
        while (part->shard != hit->shard || part->scored.footer.stop <= hit->row) part++;
        uint32_t value = 0;
        for (size_t term = 0; term < search->term_count; term++) value += get_lists(search, part - parts)[term].max_value;
        group.candidates[group.count] = (Candidate){value, hit->row - part->scored.footer.start, part - parts, 0, value};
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

/* A part's lists that are not empty, in the search's order. An index of `lists` is a rank. */
typedef struct {
    PostingList *lists[MAX_QUERY_TERMS];
    uint32_t remaining_values[MAX_QUERY_TERMS + 1]; /* The sum of `max_value` from a rank on. */
    size_t count;
} PartLists;

static void order_lists(const Search *search, size_t part, PartLists *ordered) {
    ordered->count = 0;
    for (size_t rank = 0; rank < search->present_count; rank++) {
        PostingList *list = ordered->lists[ordered->count] = &get_lists(search, part)[search->order[rank]];
        ordered->count += list->stored.count > 0;
    }
    ordered->remaining_values[ordered->count] = 0;
    for (size_t rank = ordered->count; rank--;)
        ordered->remaining_values[rank] = ordered->remaining_values[rank + 1] + ordered->lists[rank]->max_value;
}

/* Returns the first rank from which the lists together cannot add `min_score`. */
static size_t find_last_ranks(const PartLists *lists, float min_score) {
    size_t rank = 0;
    while (rank < lists->count && lists->remaining_values[rank] >> SCORE_SHIFT >= min_score) rank++;
    return rank;
}

/* Rows that are only in the later lists cannot be hits. If a dense list is needed, its rows are too many to refine
 * one by one, so all lists that matter are read with it. */
static size_t count_read_lists(const PartLists *lists, int32_t min_score) {
    size_t count = find_last_ranks(lists, min_score);
    bool has_bitmap = false;
    for (size_t rank = 0; rank < count; rank++) has_bitmap |= lists->lists[rank]->stored.bitmap != NULL;
    return has_bitmap ? find_last_ranks(lists, MAX_UNREAD_SHARE * min_score) : count;
}

static void remove_dead_matches(Search *search, RowChunk *chunk) {
    size_t count = 0, start = chunk->part->scored.footer.start;
    for (size_t i = 0; i < chunk->match_count; i++) {
        Match match = chunk->matches[i];
        chunk->matches[count] = match;
        count += is_live(chunk->part->shard, start + match.row);
    }
    search->checked_count += chunk->match_count, search->live_count += chunk->match_count = count;
}

static void enqueue_matches(Search *search, const RowChunk *chunk, uint16_t pending_terms) {
    Buffer *buffer = &search->workspace->queue;
    if (!reserve_bytes(buffer, chunk->match_count * sizeof(Candidate))) return;
    Candidate *queue = (Candidate *)buffer->data;
    size_t size = buffer->size / sizeof *queue;
    for (const Match *match = chunk->matches; match < chunk->matches + chunk->match_count; match++) {
        Candidate candidate = {match->value, match->row, chunk->part - search->index->parts, 0,
                               match->value & pending_terms};
        int level = match->value >> (SCORE_SHIFT + LEVEL_SHIFT);
        candidate.next = search->heads[level], queue[size++] = candidate;
        search->heads[level] = size, search->level_counts[level]++;
        search->top_level = level > search->top_level ? level : search->top_level;
    }
    buffer->size = size * sizeof *queue;
}

/* Enqueues the possible hits among the next rows of a part, and returns the row after them. */
static uint32_t scan_chunk(Search *search, TermPart *part, const PartLists *lists, uint32_t start) {
    RowChunk *chunk = &search->workspace->chunk;
    int32_t min_score = find_min_score(search, search->dense_bound);
    size_t read_count = count_read_lists(lists, min_score);
    if (!read_count) return count_part_rows(part);
    size_t refined_count = find_last_ranks(lists, MAX_DEFERRED_SCORE / search->score_step);
    refined_count = refined_count > read_count ? refined_count : read_count;
    /* The k-th score rises with the logarithm of the rows scanned, so chunks double. */
    uint32_t row_count = (uint32_t)clamp_value(search->scanned_row_count, FIRST_CHUNK_ROWS, MAX_CHUNK_ROWS) & -RANK_INTERVAL;
    chunk->part = part, chunk->start = start, chunk->min_value = (uint32_t)min_score << SCORE_SHIFT, chunk->read_bytes = 0;
    chunk->stop = count_part_rows(part) - start < row_count ? count_part_rows(part) : start + row_count;
    collect_matches(chunk, lists->lists, read_count, lists->remaining_values[read_count]);
    bool is_filtered = 2 * search->live_count < search->checked_count;
    if (is_filtered) remove_dead_matches(search, chunk);
    for (size_t rank = 0; rank < refined_count && chunk->match_count; rank++)
        if (lists->lists[rank]->stored.bitmap) test_matches(chunk, lists->lists[rank]);
    for (size_t rank = 0; rank < refined_count && chunk->match_count; rank++)
        if (rank >= read_count || lists->lists[rank]->stored.bitmap) refine_matches(chunk, lists->lists[rank]);
    if (!is_filtered) remove_dead_matches(search, chunk);
    enqueue_matches(search, chunk, lists->remaining_values[refined_count]);

    float dense_score = estimate_dense_score(search);
    if (!min_score || find_last_ranks(lists, find_min_score(search, dense_score)) < find_last_ranks(lists, min_score))
        search->avoidable_cost += chunk->read_bytes * BYTE_COST;
    score_candidates(search, dense_score - EAGER_MARGIN, 4 * search->ranking->limit + GROUP_SIZE);
    return chunk->stop;
}

static bool scan_postings(Search *search) {
    for (size_t index = 0; index < search->index->part_count; index++) {
        TermPart *part = &search->index->parts[index];
        PartLists lists;
        order_lists(search, index, &lists);
        for (uint32_t start = 0, stop; start < count_part_rows(part); start = stop) {
            stop = scan_chunk(search, part, &lists, start);
            search->scanned_row_count += stop - start;
            lower_costly_bound(search);
            if (search->workspace->queue.size > MAX_QUEUE_SIZE * sizeof(Candidate))
                score_candidates(search, search->dense_bound, SIZE_MAX), clear_queue(search);
            if (!check_progress(search, 0) || search->dense_bound == -INFINITY) return false;
        }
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
        if (!lower_costly_bound(search)) {
            score_candidates(search, search->dense_bound, SIZE_MAX);
            return;
        }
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
