#include "posting_lists.h"

enum { INTERPOLATION_STEPS = 2 };

/* Each stage runs for all parts and terms before the next, so that their cache misses overlap. Between stages, a
 * list that is not long holds a bucket in `start_index`, and then a range of entries in `start_index` and `stop_index`. */
void find_lists(TermPart *parts, size_t part_count, const QueryTerm *terms, size_t term_count, PostingList *lists) {
    const TermPart *end = parts + part_count;
    PostingList *list = lists;
    for (const TermPart *part = parts; part < end; part++)
        for (size_t term = 0; term < term_count; term++) __builtin_prefetch(get_home_slot(&part->scored, terms[term].hash));
    for (const TermPart *part = parts; part < end; part++)
        for (size_t term = 0; term < term_count; term++, list++) {
            *list = (PostingList){0};
            if (find_long_list(&part->scored, terms[term].hash, &list->stored)) continue;
            list->start_index = find_term_bucket(terms[term].hash, part->scored.bucket_count);
            prefetch_block(&part->blocks, part->scored.directory + list->start_index);
        }
    list = lists;
    for (TermPart *part = parts; part < end; part++)
        for (size_t term = 0; term < term_count; term++, list++) {
            if (list->stored.count) continue;
            const uint32_t *bucket = part->scored.directory + list->start_index, start = bucket[0], stop = bucket[1];
            bool is_valid = start <= stop && stop <= part->scored.footer.term_count;
            list->start_index = is_valid ? start : 0, list->stop_index = is_valid ? stop : 0;
            prefetch_block(&part->blocks, part->scored.entries + list->start_index);
            verify_read(part, bucket, bucket + 2);
        }
    list = lists;
    for (TermPart *part = parts; part < end; part++)
        for (size_t term = 0; term < term_count; term++, list++) {
            if (list->stored.count) continue;
            const TermEntry *start = part->scored.entries + list->start_index, *stop = part->scored.entries + list->stop_index;
            const TermEntry *entry = start;
            while (entry < stop && entry->hash != terms[term].hash) entry++;
            list->start_index = list->stop_index = 0;
            if (entry < stop) list->stored = open_short_list(&part->scored, entry);
            if (list->stored.count) prefetch_block(&part->blocks, list->stored.postings);
            verify_read(part, start, stop + 1);
        }
}

static inline size_t clamp_index(int64_t index, size_t count) {
    return index < 0 ? 0 : (size_t)index < count ? (size_t)index : count - 1;
}

/* Returns the index of the last posting up to `row` in a non-empty list, or 0. The search widens from `index`. */
static size_t find_posting(TermPart *part, const TermList *list, size_t index, uint32_t row, uint32_t *posting) {
    const uint32_t *postings = list->postings;
    size_t count = list->count, low = index < 8 ? 0 : index - 8, high = index + 7 < count ? index + 7 : count - 1;
    for (size_t step = 16; low && get_posting_row(postings[low]) > row; step *= 4) low -= step < low ? step : low;
    for (size_t step = 16; high < count - 1 && get_posting_row(postings[high]) < row; step *= 4)
        high = high + step < count ? high + step : count - 1;
    for (size_t size = high - low + 1; size > 1; size -= size / 2)
        low += get_posting_row(postings[low + size / 2]) <= row ? size / 2 : 0;
    /* The two postings around the row prove the result, whatever else the search has read. */
    size_t next = low + (low + 1 < count);
    *posting = postings[low];
    bool is_bracketed =
        (!low || get_posting_row(*posting) <= row) && (next == low || get_posting_row(postings[next]) > row);
    part->is_damaged |= part->blocks.checksums && !is_bracketed;
    verify_read(part, postings + low, postings + next + 1);
    return low;
}

size_t seek_row(TermPart *part, const TermList *list, uint32_t row) {
    uint32_t posting;
    size_t index = find_posting(part, list, (uint64_t)row * list->count / count_part_rows(part), row, &posting);
    return index + (get_posting_row(posting) < row);
}

/* The lookups advance in step, so that their cache misses overlap. A term's rows are about uniform, so interpolation
 * comes close in a sparse list. */
void look_up_rows(const Lookup *lookups, size_t count) {
    struct {
        const Lookup *lookup;
        size_t index;
        float density;
    } sparse[LOOKUP_BATCH_SIZE], *sparse_end = sparse, *probe;
    struct {
        const Lookup *lookup;
        const uint8_t *code;
    } dense[LOOKUP_BATCH_SIZE], *dense_end = dense, *present_end = dense, *test;
    for (const Lookup *lookup = lookups; lookup < lookups + count; lookup++) {
        const TermList *list = &lookup->list->stored;
        *lookup->value -= lookup->list->max_value;
        if (list->bitmap) {
            __builtin_prefetch(list->bitmap + lookup->row / 64);
            __builtin_prefetch(list->ranks + lookup->row / RANK_INTERVAL);
            dense_end++->lookup = lookup;
        } else {
            probe = sparse_end++, probe->lookup = lookup;
            probe->density = list->count / (count_part_rows(lookup->part) + 1.0f);
            probe->index = clamp_index(lookup->row * probe->density, list->count);
            __builtin_prefetch(list->postings + probe->index);
        }
    }
    for (test = dense; test < dense_end; test++) {
        const Lookup *lookup = test->lookup;
        if (!has_row(&lookup->list->stored, lookup->row)) continue;
        present_end->lookup = lookup, present_end->code = find_code(&lookup->list->stored, lookup->row);
        prefetch_block(&lookup->part->blocks, present_end++->code);
    }
    for (int step = 1; step <= INTERPOLATION_STEPS; step++)
        for (probe = sparse; probe < sparse_end; probe++) {
            const TermList *list = &probe->lookup->list->stored;
            int32_t distance = probe->lookup->row - get_posting_row(list->postings[probe->index]);
            probe->index = clamp_index(probe->index + (int64_t)(distance * probe->density), list->count);
            if (step < INTERPOLATION_STEPS) __builtin_prefetch(list->postings + probe->index);
            else prefetch_block(&probe->lookup->part->blocks, list->postings + probe->index);
        }
    for (test = dense; test < present_end; test++) {
        *test->lookup->value += test->lookup->list->scores->values[*test->code];
        verify_read(test->lookup->part, test->code, test->code + 1);
    }
    for (probe = sparse; probe < sparse_end; probe++) {
        const Lookup *lookup = probe->lookup;
        uint32_t posting;
        find_posting(lookup->part, &lookup->list->stored, probe->index, lookup->row, &posting);
        *lookup->value += get_posting_row(posting) == lookup->row ? lookup->list->scores->values[(uint8_t)posting] : 0;
    }
}
