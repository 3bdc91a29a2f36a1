#include "candidates.h"

enum { GROUP_SIZE = 16 };
_Static_assert((int)GROUP_SIZE <= (int)ROW_BATCH_SIZE && (int)GROUP_SIZE <= (int)LOOKUP_BATCH_SIZE,
               "a group must fit a RowBatch and a batch of lookups");

typedef struct {
    uint32_t value, row, part;
    uint32_t next; /* In a bucket's chain: the next candidate's index plus 1, or 0. */
    uint16_t pending_terms;
} Candidate;

typedef struct {
    size_t count;
    Candidate candidates[GROUP_SIZE];
    float dense_scores[GROUP_SIZE];
} Group;

static inline int find_min_bucket(const CandidateQueue *queue, float dense_score) {
    return find_min_score(queue->terms, queue->ranking, dense_score) >> BUCKET_SHIFT;
}

void clear_queue(CandidateQueue *queue) {
    memset(queue->heads, 0, sizeof queue->heads), memset(queue->sizes, 0, sizeof queue->sizes);
    queue->buffer.size = 0, queue->top_bucket = -1;
}

void enqueue_matches(CandidateQueue *queue, const RowChunk *chunk, uint16_t pending_terms) {
    if (!reserve_bytes(&queue->buffer, chunk->match_count * sizeof(Candidate))) return;
    Candidate *candidates = (Candidate *)queue->buffer.data;
    uint32_t count = queue->buffer.size / sizeof *candidates, part = chunk->part - queue->terms->parts;
    int top_bucket = queue->top_bucket;
    for (const Match *match = chunk->matches, *end = match + chunk->match_count; match < end; match++) {
        int bucket = match->value >> (SCORE_SHIFT + BUCKET_SHIFT);
        candidates[count++] = (Candidate){match->value, match->row, part, queue->heads[bucket], match->value & pending_terms};
        queue->heads[bucket] = count, queue->sizes[bucket]++;
        top_bucket = bucket > top_bucket ? bucket : top_bucket;
    }
    queue->buffer.size = count * sizeof *candidates, queue->top_bucket = top_bucket;
}

size_t count_candidates(const CandidateQueue *queue, float dense_score) {
    size_t count = 0;
    for (int bucket = find_min_bucket(queue, dense_score); bucket <= queue->top_bucket; bucket++) count += queue->sizes[bucket];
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
                                 group->dense_scores[i], candidate->value});
    }
    group->count = 0;
}

static inline void add_sample(CandidateQueue *queue, float score) {
    size_t index = queue->sample_count < TAIL_SIZE ? queue->sample_count : TAIL_SIZE - 1;
    if (queue->sample_count++ >= TAIL_SIZE && score <= queue->tail_scores[index]) return;
    for (; index && queue->tail_scores[index - 1] < score; index--) queue->tail_scores[index] = queue->tail_scores[index - 1];
    queue->tail_scores[index] = score;
}

static void score_group(CandidateQueue *queue, Group *group, const RowBatch *batch) {
    for (size_t first = 0; first < group->count; first += CHECKSUM_LANE_COUNT) {
        VerifiedVectors verified;
        if (!copy_verified_vectors(batch, first, &verified, queue->ranking)) return;
        kernels->score_vectors(queue->ranking->query, verified.vectors, verified.count, batch->shards[0]->dimension,
                               group->dense_scores + first);
    }
    for (size_t i = 0; i < group->count; i++) add_sample(queue, group->dense_scores[i]);
    queue->scored_count += group->count;
    complete_group(queue->terms, queue->ranking, group);
}

/* One group's vectors arrive from memory while the previous group is scored. */
void score_candidates(CandidateQueue *queue, float dense_score, size_t max_count) {
    const Candidate *candidates = (const Candidate *)queue->buffer.data;
    Group groups[2];
    RowBatch batches[2];
    groups[1].count = 0;
    for (size_t side = 0;; side ^= 1) {
        Group *group = &groups[side];
        group->count = batches[side].count = 0;
        int bucket = queue->top_bucket, min_bucket = find_min_bucket(queue, dense_score);
        while (group->count < GROUP_SIZE && max_count && bucket >= min_bucket) {
            if (!queue->heads[bucket]) {
                bucket--;
                continue;
            }
            const Candidate *candidate = &candidates[queue->heads[bucket] - 1];
            const TermPart *part = &queue->terms->parts[candidate->part];
            append_row(&batches[side], part->shard, part->scored.footer.start + candidate->row);
            group->candidates[group->count++] = *candidate;
            queue->heads[bucket] = candidate->next, queue->sizes[bucket]--, max_count--;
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
        group.candidates[group.count] = (Candidate){value, hit->row - terms->parts[part].scored.footer.start, part, 0, value};
        group.dense_scores[group.count++] = hit->score;
        if (group.count == GROUP_SIZE) complete_group(terms, ranking, &group);
    }
    complete_group(terms, ranking, &group);
}

/* Estimate of the remaining hits */

/* Returns the rise in the inner product over which the share of candidates that reach it falls by a factor of e. The
 * sample can lack a topic that matches fewer terms but has better vectors. So the tail must also account for the hits
 * at `dense_bound` that were candidates, plus one. */
static float estimate_tail_scale(const CandidateQueue *queue, float dense_bound, size_t candidate_count) {
    const Ranking *ranking = queue->ranking;
    float last_score = queue->tail_scores[TAIL_SIZE - 1], scale = 1e-6f, high_count = 1;
    for (size_t i = 0; i < TAIL_SIZE - 1; i++) scale += (queue->tail_scores[i] - last_score) / (TAIL_SIZE - 1);
    for (const Hit *hit = ranking->hits; hit < ranking->hits + ranking->count; hit++)
        high_count += hit->dense_score >= dense_bound && hit->score - hit->dense_score >= ranking->threshold - dense_bound;
    float tail_count = (float)TAIL_SIZE / queue->sample_count * (candidate_count + queue->scored_count);
    return select_maximum(scale, (dense_bound - last_score) / select_maximum(logf(tail_count / high_count), 1));
}

/* The inner products are assumed to have an exponential tail. The sample matches more terms than the remaining
 * candidates, so its inner products tend to be higher than theirs. */
size_t count_needed_candidates(const CandidateQueue *queue, float dense_bound, float miss_share) {
    size_t count = count_candidates(queue, dense_bound);
    if (!count || !miss_share || queue->sample_count < 2 * TAIL_SIZE || queue->ranking->threshold == -INFINITY) return count;
    float scale = estimate_tail_scale(queue, dense_bound, count), tail_share = (float)TAIL_SIZE / queue->sample_count;
    float miss_count = miss_share * queue->ranking->limit;
    float required_score = queue->ranking->threshold - queue->tail_scores[TAIL_SIZE - 1];
    for (int bucket = find_min_bucket(queue, dense_bound); bucket <= queue->top_bucket; bucket++) {
        if (!queue->sizes[bucket]) continue;
        float shortfall = required_score - ((bucket + 1) << BUCKET_SHIFT) * queue->terms->score_step;
        miss_count -= queue->sizes[bucket] * select_minimum(tail_share * expf(-shortfall / scale), 1);
        if (miss_count < 0) break;
        count -= queue->sizes[bucket];
    }
    return count;
}
