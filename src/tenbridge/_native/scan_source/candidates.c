#include "candidates.h"

enum { GROUP_SIZE = 16 };
_Static_assert((int)GROUP_SIZE <= (int)ROW_BATCH_SIZE && (int)GROUP_SIZE <= (int)LOOKUP_BATCH_SIZE,
               "a group must fit a RowBatch and a batch of lookups");

typedef struct {
    uint32_t value, row, part;
    uint32_t next; /* In a bucket's chain: the next candidate's index plus 1, or 0. */
    uint16_t pending_terms;
    bool is_dequeued;
    float dense_bound; /* From its sketch. */
} Candidate;

typedef struct {
    size_t count;
    Candidate candidates[GROUP_SIZE];
    float dense_scores[GROUP_SIZE];
} Group;

static inline int find_bucket(const CandidateQueue *queue, float score) {
    return clamp_value(score * queue->buckets_per_unit, 0, SCORE_BUCKET_COUNT - 1);
}

static inline float bound_score(const CandidateQueue *queue, uint32_t value, float sketch_bound) {
    return select_minimum(sketch_bound, queue->dense_bound) + (int32_t)(value >> SCORE_SHIFT) * queue->terms->score_step;
}

/* The lowest result of `bound_score` for a row that can enter the ranking. */
static inline float find_min_bound(const CandidateQueue *queue) {
    return queue->ranking->threshold - compute_rounding_error(queue->ranking, queue->dense_bound);
}

static void clear_buckets(CandidateQueue *queue) {
    memset(queue->heads, 0, sizeof queue->heads), memset(queue->sizes, 0, sizeof queue->sizes);
    float max_score = select_maximum(queue->dense_bound, 0) + queue->terms->max_score * queue->terms->score_step;
    queue->top_bucket = -1, queue->buckets_per_unit = SCORE_BUCKET_COUNT / select_maximum(max_score, 1e-6f);
}

void clear_queue(CandidateQueue *queue) { queue->buffer.size = 0, clear_buckets(queue); }

/* The buffer must have room for it. */
static inline void push_candidate(CandidateQueue *queue, Candidate candidate) {
    int bucket = find_bucket(queue, bound_score(queue, candidate.value, candidate.dense_bound));
    candidate.next = queue->heads[bucket];
    *(Candidate *)(queue->buffer.data + queue->buffer.size) = candidate, queue->buffer.size += sizeof candidate;
    queue->heads[bucket] = queue->buffer.size / sizeof candidate, queue->sizes[bucket]++;
    queue->top_bucket = bucket > queue->top_bucket ? bucket : queue->top_bucket;
}

void set_dense_bound(CandidateQueue *queue, float dense_bound) {
    size_t count = queue->buffer.size / sizeof(Candidate);
    queue->dense_bound = dense_bound;
    clear_queue(queue);
    for (size_t i = 0; i < count; i++) {
        Candidate candidate = ((const Candidate *)queue->buffer.data)[i];
        if (!candidate.is_dequeued) push_candidate(queue, candidate);
    }
}

static inline bool check_liveness(CandidateQueue *queue, const TermPart *part, uint32_t row) {
    bool is_row_live = is_live(part->shard, part->scored.footer.start + row);
    queue->checked_count++, queue->live_count += is_row_live;
    return is_row_live;
}

void remove_dead_matches(CandidateQueue *queue, RowChunk *chunk) {
    size_t count = 0;
    for (size_t i = 0; i < chunk->match_count; i++) {
        Match match = chunk->matches[i];
        chunk->matches[count] = match, count += check_liveness(queue, chunk->part, match.row);
    }
    chunk->match_count = count;
}

/* Outputs the sketches' bounds of up to SKETCH_BATCH_SIZE matches from `first` on, and returns their count. */
static size_t bound_matches(const CandidateQueue *queue, const RowChunk *chunk, size_t first, float *bounds) {
    const uint8_t *sketches[SKETCH_BATCH_SIZE];
    size_t count = chunk->match_count - first < SKETCH_BATCH_SIZE ? chunk->match_count - first : SKETCH_BATCH_SIZE;
    const SketchRange *end = queue->sketch_ranges + queue->sketch_range_count;
    for (size_t i = 0; i < count; i++) {
        uint32_t row = chunk->part->scored.footer.start + chunk->matches[first + i].row;
        sketches[i] = NULL;
        for (const SketchRange *range = queue->sketch_ranges; range < end && !sketches[i]; range++)
            sketches[i] = find_sketch(range, row, queue->sketch_query.sketch_size);
    }
    bound_inner_products(&queue->sketch_query, sketches, count, queue->sketch_margin, bounds);
    return count;
}

void filter_matches(const CandidateQueue *queue, RowChunk *chunk) {
    float bounds[SKETCH_BATCH_SIZE], min_bound = find_min_bound(queue);
    Match *output = chunk->matches;
    for (size_t first = 0; first < chunk->match_count; first += SKETCH_BATCH_SIZE)
        for (size_t i = 0, count = bound_matches(queue, chunk, first, bounds); i < count; i++) {
            Match match = chunk->matches[first + i];
            *output = match, output += bound_score(queue, match.value, bounds[i]) >= min_bound;
        }
    chunk->match_count = output - chunk->matches;
}

void enqueue_matches(CandidateQueue *queue, const RowChunk *chunk, uint16_t pending_terms) {
    if (!reserve_bytes(&queue->buffer, chunk->match_count * sizeof(Candidate))) return;
    float bounds[SKETCH_BATCH_SIZE], min_bound = find_min_bound(queue);
    uint32_t part = chunk->part - queue->terms->parts;
    for (size_t first = 0; first < chunk->match_count; first += SKETCH_BATCH_SIZE) {
        const Match *matches = chunk->matches + first;
        uint8_t indexes[SKETCH_BATCH_SIZE], *end = indexes;
        for (size_t i = 0, count = bound_matches(queue, chunk, first, bounds); i < count; i++)
            *end = i, end += bound_score(queue, matches[i].value, bounds[i]) >= min_bound;
        for (const uint8_t *index = indexes; index < end; index++) {
            Match match = matches[*index];
            if (!check_liveness(queue, chunk->part, match.row)) continue;
            uint16_t terms = match.value & pending_terms;
            push_candidate(queue, (Candidate){match.value, match.row, part, 0, terms, false, bounds[*index]});
        }
    }
}

size_t count_candidates(const CandidateQueue *queue) {
    size_t count = 0;
    for (int bucket = find_bucket(queue, find_min_bound(queue)); bucket <= queue->top_bucket; bucket++)
        count += queue->sizes[bucket];
    return count;
}

/* Scoring */

/* Removes the candidates that cannot enter the ranking, and returns the pending terms of the others. */
static uint16_t prune_group(const QueryTerms *terms, const Ranking *ranking, Group *group) {
    size_t count = 0;
    uint16_t pending_terms = 0;
    for (size_t i = 0; i < group->count; i++) {
        const Candidate *candidate = &group->candidates[i];
        if (candidate->value >> SCORE_SHIFT < find_min_score(terms, ranking, group->dense_scores[i])) continue;
        pending_terms |= candidate->pending_terms;
        group->candidates[count] = *candidate, group->dense_scores[count++] = group->dense_scores[i];
    }
    group->count = count;
    return pending_terms;
}

/* Adds the pending terms to candidates that have their inner products, offers them and empties the group. */
static void complete_group(const QueryTerms *terms, Ranking *ranking, Group *group) {
    uint16_t pending_terms = prune_group(terms, ranking, group);
    for (size_t rank = 0; pending_terms && rank < terms->present_count; rank++) {
        size_t term = terms->order[rank], lookup_count = 0;
        if (!(pending_terms >> term & 1)) continue;
        Lookup lookups[GROUP_SIZE];
        for (Candidate *each = group->candidates; each < group->candidates + group->count; each++) {
            lookups[lookup_count] = (Lookup){&terms->parts[each->part], &get_lists(terms, each->part)[term], each->row, &each->value};
            lookup_count += each->pending_terms >> term & 1;
        }
        look_up_rows(lookups, lookup_count);
        pending_terms = prune_group(terms, ranking, group);
    }
    for (size_t i = 0; i < group->count; i++) {
        const Candidate *candidate = &group->candidates[i];
        const TermPart *part = &terms->parts[candidate->part];
        float score = group->dense_scores[i] + (candidate->value >> SCORE_SHIFT) * terms->score_step;
        offer_hit(ranking, (Hit){score, part->scored.footer.start + candidate->row, part->shard,
                                 group->dense_scores[i], candidate->value, 0});
    }
    group->count = 0;
}

static void score_group(CandidateQueue *queue, Group *group, const RowBatch *batch) {
    for (size_t first = 0; first < group->count; first += CHECKSUM_LANE_COUNT) {
        VerifiedVectors verified;
        if (!copy_verified_vectors(batch, first, &verified, queue->ranking)) return;
        kernels->score_vectors(queue->ranking->query, verified.vectors, verified.count, batch->shards[0]->dimension,
                               group->dense_scores + first);
    }
    queue->scored_count += group->count;
    complete_group(queue->terms, queue->ranking, group);
}

/* One group's vectors arrive from memory while the previous group is scored. */
void score_candidates(CandidateQueue *queue, float margin, size_t max_count) {
    Candidate *candidates = (Candidate *)queue->buffer.data;
    Group groups[2];
    RowBatch batches[2];
    groups[1].count = 0;
    for (size_t side = 0;; side ^= 1) {
        Group *group = &groups[side];
        group->count = batches[side].count = 0;
        float min_bound = find_min_bound(queue);
        int bucket = queue->top_bucket, min_bucket = find_bucket(queue, min_bound + margin);
        while (group->count < GROUP_SIZE && max_count && bucket >= min_bucket) {
            if (!queue->heads[bucket]) {
                bucket--;
                continue;
            }
            Candidate *candidate = &candidates[queue->heads[bucket] - 1];
            queue->heads[bucket] = candidate->next, queue->sizes[bucket]--, max_count--;
            /* It stays in the buffer, because `dense_bound` can rise again. */
            if (bound_score(queue, candidate->value, candidate->dense_bound) < min_bound) continue;
            const TermPart *part = &queue->terms->parts[candidate->part];
            append_row(&batches[side], part->shard, part->scored.footer.start + candidate->row);
            group->candidates[group->count++] = *candidate, candidate->is_dequeued = true;
        }
        queue->top_bucket = bucket;
        score_group(queue, &groups[side ^ 1], &batches[side ^ 1]);
        if (!group->count) return;
    }
}

/* The heap's leaves hold the best hits, so they come first. */
void score_dense_hits(const QueryTerms *terms, const Ranking *dense, Ranking *ranking) {
    Group group;
    group.count = 0;
    for (size_t i = dense->count; i--;) {
        const Hit *hit = &dense->hits[i];
        uint32_t part = 0, value = 0;
        while (terms->parts[part].shard != hit->shard || terms->parts[part].scored.footer.stop <= hit->row) part++;
        for (size_t term = 0; term < terms->term_count; term++) value += get_lists(terms, part)[term].max_value;
        uint32_t row = hit->row - terms->parts[part].scored.footer.start;
        group.candidates[group.count] = (Candidate){value, row, part, 0, value, true, hit->score};
        group.dense_scores[group.count++] = hit->score;
        if (group.count == GROUP_SIZE) complete_group(terms, ranking, &group);
    }
    complete_group(terms, ranking, &group);
}
