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
