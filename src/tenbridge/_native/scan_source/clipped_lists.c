#include "clipped_lists.h"

enum { SAMPLE_CODE_COUNT = 1024, MIN_CLIPPED_ROWS = 4 * RANK_INTERVAL };
/* Extracting, summing and refining a posting costs as much as refining this many matches. */
enum { MATCHES_PER_POSTING = 2 };

/* A score falls with the length, so each frequency exceeds `cap` below one length. */
static LengthLimits find_length_limits(const TermScores *scores, uint32_t cap) {
    LengthLimits limits = {0};
    for (size_t frequency = 0; frequency < FREQUENCY_LEVEL_COUNT; frequency++)
        for (size_t length = 0; length < LENGTH_LEVEL_COUNT; length++)
            if (scores->values[length * FREQUENCY_LEVEL_COUNT + frequency] >> SCORE_SHIFT > cap)
                limits.lengths[frequency] = length + 1;
    return limits;
}

/* The sample only decides where time is spent, so it is not verified. */
static size_t estimate_excess_count(const RowChunk *chunk, const ClippedList *list, uint64_t *code_bits) {
    CodeRange range = find_codes(&list->capped.stored, chunk->start, chunk->stop);
    size_t sample_count = range.count < SAMPLE_CODE_COUNT ? range.count : SAMPLE_CODE_COUNT, count = 0;
    get_bitmap_kernels()->select_codes(range.codes, sample_count, &list->limits, code_bits);
    for (size_t i = 0; i < sample_count / 64; i++) count += count_bits(code_bits[i]);
    return sample_count < 64 ? range.count : count * range.count / (sample_count & -64);
}

static void split_scores(ClippedList *list, uint32_t cap) {
    const TermScores *scores = list->capped.scores;
    uint32_t capped_value = cap << SCORE_SHIFT | (uint16_t)list->capped.max_value;
    for (size_t code = 0; code < IMPACT_CODE_COUNT; code++) {
        uint32_t value = scores->values[code];
        list->capped_scores.values[code] = value < capped_value ? value : capped_value;
        list->excess_scores.values[code] = value - list->capped_scores.values[code];
    }
    list->capped.scores = &list->capped_scores, list->capped.max_value = capped_value;
}

/* Returns false if the list has more than `max_count` postings above its cap. */
static bool extract_excess(RowChunk *chunk, ClippedList *list, uint64_t *code_bits, uint32_t *postings, size_t max_count) {
    const BitmapKernels *bitmap_kernels = get_bitmap_kernels();
    const TermList *stored = &list->capped.stored;
    CodeRange range = find_codes(stored, chunk->start, chunk->stop);
    size_t word_count = round_up(chunk->stop - chunk->start, RANK_INTERVAL) / WORD_ROWS;
    prefetch_dense_list(chunk, stored);
    bitmap_kernels->select_codes(range.codes, range.count, &list->limits, code_bits);
    size_t count = bitmap_kernels->extract_postings(stored->bitmap + chunk->start / WORD_ROWS, word_count, chunk->start, range,
                                                    code_bits, postings, max_count);
    /* As a list that the chunk has begun to read, it is neither sought in nor prefetched. */
    list->excess = (PostingList){{.postings = postings, .count = count}, &list->excess_scores, .is_read = true};
    list->capped.is_read = true, chunk->read_bytes += word_count * sizeof(uint64_t);
    return count <= max_count;
}

bool sum_clipped_lists(RowChunk *chunk, PostingList **lists, size_t list_count, uint32_t unread_value, ClippedLists *clipped) {
    uint32_t min_score = chunk->min_value >> SCORE_SHIFT, unread_score = unread_value >> SCORE_SHIFT;
    uint32_t caps[MAX_QUERY_TERMS], dense_score = 0;
    size_t dense_count = 0, match_count = 0, row_count = chunk->stop - chunk->start;
    for (size_t i = 0; i < list_count; i++) dense_score += lists[i]->stored.bitmap ? lists[i]->max_value >> SCORE_SHIFT : 0;
    if (min_score <= unread_score || min_score - unread_score > dense_score) return false;
    for (size_t i = 0; i < list_count; i++) {
        if (!lists[i]->stored.bitmap) {
            match_count += estimate_posting_count(chunk, &lists[i]->stored);
            continue;
        }
        ClippedList *list = &clipped->clipped[i];
        caps[i] = (uint64_t)(min_score - unread_score - 1) * (lists[i]->max_value >> SCORE_SHIFT) / dense_score;
        list->capped = *lists[i], list->limits = find_length_limits(lists[i]->scores, caps[i]);
        match_count += estimate_excess_count(chunk, list, clipped->code_bits), dense_count++;
    }
    /* All postings of a single list are matches, with levels too. */
    if (list_count > 1 && MATCHES_PER_POSTING * match_count * get_bitmap_kernels()->rows_per_match > row_count * dense_count)
        return false;
    /* `sum_lists` would end the chunk there, and waste the other postings. */
    size_t max_row_count = row_count * (3 * CHUNK_MATCH_COUNT / 4) / (match_count + 1) & -RANK_INTERVAL;
    if (max_row_count < MIN_CLIPPED_ROWS) max_row_count = MIN_CLIPPED_ROWS;
    if (row_count > max_row_count) chunk->stop = chunk->start + max_row_count;

    PostingList *summed_lists[MAX_QUERY_TERMS];
    size_t posting_count = 0;
    for (size_t i = 0; i < list_count; i++) {
        summed_lists[i] = lists[i];
        if (!lists[i]->stored.bitmap) continue;
        ClippedList *list = &clipped->clipped[i];
        size_t max_count = MAX_EXCESS_POSTINGS - posting_count;
        if (!extract_excess(chunk, list, clipped->code_bits, clipped->postings + posting_count, max_count)) return false;
        split_scores(list, caps[i]);
        summed_lists[i] = &list->excess;
        posting_count += list->excess.stored.count, unread_value += list->capped.max_value;
    }
    for (size_t i = 0; i < list_count; i++)
        if (lists[i]->stored.bitmap) lists[i] = &clipped->clipped[i].capped;
    sum_lists(chunk, summed_lists, list_count, unread_value);
    return true;
}
