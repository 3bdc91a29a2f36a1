#include "row_chunk.h"

enum {
    LINE_BYTES = 64,
    PREFETCHED_POSTINGS = 256,
    PREFETCHED_MATCHES = 32,
    UNROLLED_POSTINGS = 8,
    /* A lookup loads a block, its checksum and about one more line. */
    LOOKUP_BYTES = CHECKSUM_BLOCK_BYTES + 2 * LINE_BYTES,
    /* A binary search in cached postings costs as much as reading this many. */
    POSTINGS_PER_SEARCH = 24,
    MAX_EPOCH = UINT16_MAX >> IMPACT_BITS,
};

/* Prefetches the start of a sequential read. */
static inline void prefetch_bytes(const void *start, size_t size) {
    for (size_t offset = 0; offset < size && offset < PREFETCHED_POSTINGS * sizeof(uint32_t); offset += LINE_BYTES)
        __builtin_prefetch((const char *)start + offset);
}

/* Like `prefetch_bytes`, and also prefetches the checksums of all `size` bytes. */
static inline void prefetch_read(const TermPart *part, const void *start, size_t size) {
    prefetch_bytes(start, size);
    if (!part->blocks.checksums) return;
    size_t block = ((const char *)start - part->blocks.content) / CHECKSUM_BLOCK_BYTES;
    prefetch_bytes(part->blocks.checksums + block, (size / CHECKSUM_BLOCK_BYTES + 1) * sizeof(uint32_t) + LINE_BYTES);
}

/* Sparse lists */

typedef struct {
    const uint32_t *next, *end;
} Cursor;

/* A second read in a chunk starts where the first did. */
static Cursor start_read(const RowChunk *chunk, PostingList *list) {
    if (!list->is_read && list->stop_row != chunk->start) list->start_index = seek_row(chunk->part, &list->stored, chunk->start);
    Cursor cursor = {list->stored.postings + list->start_index, list->stored.postings + list->stored.count};
    if (list->is_read) return cursor;
    prefetch_read(chunk->part, cursor.next, estimate_posting_count(chunk, &list->stored) * sizeof(uint32_t));
    list->is_read = true, list->stop_index = list->start_index;
    return cursor;
}

static inline void stop_read(PostingList *list, Cursor cursor) {
    uint32_t index = cursor.next - list->stored.postings;
    list->stop_index = index > list->stop_index ? index : list->stop_index;
}

/* Runs the statement for each `posting` of a `row` below `stop_row`, and advances `cursor` past them. */
#define READ_POSTINGS(cursor, stop_row, ...)                                                                 \
    do {                                                                                                     \
        const uint32_t *next = (cursor).next, *end = (cursor).end;                                           \
        for (; end - next >= UNROLLED_POSTINGS && get_posting_row(next[UNROLLED_POSTINGS - 1]) < (stop_row); \
             next += UNROLLED_POSTINGS) {                                                                    \
            __builtin_prefetch(end - next > PREFETCHED_POSTINGS ? next + PREFETCHED_POSTINGS : next);        \
            _Pragma("GCC unroll 8") for (size_t lane = 0; lane < UNROLLED_POSTINGS; lane++) {                \
                uint32_t posting = next[lane], row = get_posting_row(posting);                               \
                __VA_ARGS__;                                                                                 \
            }                                                                                                \
        }                                                                                                    \
        for (; next < end && get_posting_row(*next) < (stop_row); next++) {                                  \
            uint32_t posting = *next, row = get_posting_row(posting);                                        \
            __VA_ARGS__;                                                                                     \
        }                                                                                                    \
        (cursor).next = next;                                                                                \
    } while (false)

/* Windows are aligned, so that the low bits of a row are its slot. */
static inline uint32_t find_window_stop(const RowChunk *chunk, uint32_t start) {
    uint32_t stop = (start | (WINDOW_ROWS - 1)) + 1;
    return stop < chunk->stop ? stop : chunk->stop;
}

/* Dense lists */

void prefetch_dense_list(const RowChunk *chunk, const TermList *list) {
    CodeRange range = find_codes(list, chunk->start, chunk->stop);
    prefetch_bytes(list->bitmap + chunk->start / WORD_ROWS, (chunk->stop - chunk->start) / 8);
    prefetch_read(chunk->part, range.codes, range.count);
}

void finish_reads(RowChunk *chunk, PostingList *const *lists, size_t list_count) {
    for (size_t i = 0; i < list_count; i++) {
        PostingList *list = lists[i];
        const TermList *stored = &list->stored;
        if (!list->is_read) continue;
        list->is_read = false;
        if (stored->bitmap) {
            CodeRange range = find_codes(stored, chunk->start, chunk->stop);
            if (range.count) verify_read(chunk->part, range.codes, range.codes + range.count);
            chunk->read_bytes += range.count;
        } else {
            /* The posting that ended the read is verified too. */
            const uint32_t *start = stored->postings + list->start_index;
            const uint32_t *stop = stored->postings + list->stop_index + (list->stop_index < stored->count);
            if (start < stop) verify_read(chunk->part, start, stop);
            chunk->read_bytes += (list->stop_index - list->start_index) * sizeof(uint32_t);
            list->start_index = list->stop_index, list->stop_row = chunk->stop;
        }
    }
    /* Postings that changed between the two passes leave sums behind. */
    if (chunk->part->is_damaged) memset(chunk->sums, 0, sizeof chunk->sums);
}

/* Collection */

/* The lowest sum over the read lists with which a row is a match. It is positive. */
static inline uint32_t find_min_sum(const RowChunk *chunk, uint32_t unread_value) {
    uint32_t unread_score = unread_value >> SCORE_SHIFT << SCORE_SHIFT;
    return chunk->min_value > unread_score ? chunk->min_value - unread_score : 1;
}

/* Outputs the rows of one window whose sums reach `min_sum`, after `count` matches. The last list is the longest. */
static size_t sum_window(RowChunk *chunk, PostingList *const *lists, Cursor *cursors, size_t list_count, uint32_t stop,
                         uint32_t min_sum, size_t count) {
    uint32_t *restrict sums = chunk->sums;
    Match *restrict matches = chunk->matches;
    Cursor summed[MAX_QUERY_TERMS], *summed_end = summed, *cursor = cursors;
    for (size_t i = 0; i < list_count - 1; i++, cursor++) {
        const uint32_t *first = cursor->next, *values = lists[i]->scores->values;
        READ_POSTINGS(*cursor, stop, sums[row % WINDOW_ROWS] += values[(uint8_t)posting]);
        *summed_end = (Cursor){first, cursor->next}, summed_end += first < cursor->next;
    }
    /* The last list completes its rows' sums, so it needs no second pass. Damage could repeat its rows. */
    const uint32_t *values = lists[list_count - 1]->scores->values;
    Cursor last = {cursor->next, cursor->end - cursor->next > WINDOW_ROWS ? cursor->next + WINDOW_ROWS : cursor->end};
    if (summed == summed_end)
        READ_POSTINGS(last, stop, {
            uint32_t sum = values[(uint8_t)posting];
            matches[count] = (Match){row, sum}, count += sum >= min_sum;
        });
    else
        READ_POSTINGS(last, stop, {
            uint32_t sum = sums[row % WINDOW_ROWS] + values[(uint8_t)posting];
            sums[row % WINDOW_ROWS] = 0, matches[count] = (Match){row, sum}, count += sum >= min_sum;
        });
    cursor->next = last.next;
    for (cursor = summed; cursor < summed_end; cursor++)
#pragma GCC unroll 4
        for (const uint32_t *next = cursor->next, *end = cursor->end; next < end; next++) {
            uint32_t row = get_posting_row(*next), sum = sums[row % WINDOW_ROWS];
            sums[row % WINDOW_ROWS] = 0, matches[count] = (Match){row, sum}, count += sum >= min_sum;
        }
    return count;
}

void sum_lists(RowChunk *chunk, PostingList *const *read_lists, size_t list_count, uint32_t unread_value) {
    PostingList *lists[MAX_QUERY_TERMS];
    Cursor cursors[MAX_QUERY_TERMS];
    size_t count = 0;
    for (size_t i = 0; i < list_count; i++) {
        lists[i] = read_lists[i];
        if (i && lists[i - 1]->stored.count > lists[i]->stored.count) lists[i] = lists[i - 1], lists[i - 1] = read_lists[i];
    }
    for (size_t i = 0; i < list_count; i++) cursors[i] = start_read(chunk, lists[i]);
    for (uint32_t start = chunk->start, stop; start < chunk->stop; start = stop) {
        stop = find_window_stop(chunk, start);
        count = sum_window(chunk, lists, cursors, list_count, stop, find_min_sum(chunk, unread_value), count);
        if (count >= CHUNK_MATCH_COUNT) chunk->stop = stop;
    }
    for (size_t i = 0; i < list_count; i++) stop_read(lists[i], cursors[i]);
    /* Damage can give any row. */
    uint32_t last_row = count_part_rows(chunk->part) - 1;
    for (Match *match = chunk->matches; match < chunk->matches + count; match++)
        *match = (Match){match->row < last_row ? match->row : last_row, match->value + unread_value};
    chunk->match_count = count;
}

/* Outputs each impact code's score in units of `level_step`, rounded up, and at most UINT8_MAX. */
static void compute_levels(const TermScores *scores, uint32_t level_step, uint8_t *restrict table) {
    float inverse_step = 1.00001f / level_step;
    for (size_t code = 0; code < IMPACT_CODE_COUNT; code++)
        table[code] = (int32_t)select_minimum((int32_t)(scores->values[code] >> SCORE_SHIFT) * inverse_step + 1, UINT8_MAX);
}

static void add_levels(RowChunk *chunk, const PostingList *list, const uint8_t *table, Cursor *cursor, uint32_t start,
                       uint32_t stop) {
    const TermList *stored = &list->stored;
    uint8_t *restrict levels = chunk->levels;
    if (!stored->bitmap) {
        READ_POSTINGS(*cursor, stop, add_level(&levels[row % WINDOW_ROWS], table[(uint8_t)posting]));
        return;
    }
    const BitmapKernels *bitmap_kernels = get_bitmap_kernels();
    CodeRange range = find_codes(stored, start, stop);
    __builtin_prefetch(stored->ranks + (stop + WINDOW_ROWS) / RANK_INTERVAL);
    bitmap_kernels->translate_codes(range.codes, range.count, table, chunk->entries);
    bitmap_kernels->add_levels(stored->bitmap + start / WORD_ROWS, round_up(stop - start, RANK_INTERVAL) / WORD_ROWS,
                               chunk->entries, levels + start % WINDOW_ROWS);
}

void bound_lists(RowChunk *chunk, PostingList *const *lists, size_t list_count, uint32_t unread_value) {
    Cursor cursors[MAX_QUERY_TERMS];
    uint32_t max_value = unread_value;
    /* Sums saturate, so the levels only need to reach the required score, however high a rare term's is. */
    uint32_t min_score = (find_min_sum(chunk, unread_value) - 1) >> SCORE_SHIFT, level_step = min_score / UINT8_MAX + 1;
    uint8_t tables[MAX_QUERY_TERMS][IMPACT_CODE_COUNT], min_level = min_score / level_step + 1;
    for (size_t i = 0; i < list_count; i++) {
        compute_levels(lists[i]->scores, level_step, tables[i]);
        if (lists[i]->stored.bitmap) prefetch_dense_list(chunk, &lists[i]->stored);
        else cursors[i] = start_read(chunk, lists[i]);
        max_value += lists[i]->max_value;
    }
    size_t count = 0;
    /* Damaged postings of an earlier chunk can have left levels behind. */
    memset(chunk->levels, 0, chunk->stop < WINDOW_ROWS ? round_up(chunk->stop, RANK_INTERVAL) : WINDOW_ROWS);
    for (uint32_t start = chunk->start, stop; start < chunk->stop; start = stop) {
        stop = find_window_stop(chunk, start);
        for (size_t i = 0; i < list_count; i++) add_levels(chunk, lists[i], tables[i], &cursors[i], start, stop);
        count += get_bitmap_kernels()->select_rows(chunk->levels + start % WINDOW_ROWS,
                                                   round_up(stop - start, RANK_INTERVAL) / WORD_ROWS,
                                                   min_level, (Match){start, max_value}, chunk->matches + count);
        if (count >= CHUNK_MATCH_COUNT) chunk->stop = stop;
    }
    for (size_t i = 0; i < list_count; i++)
        if (!lists[i]->stored.bitmap) stop_read(lists[i], cursors[i]);
        else lists[i]->is_read = true, chunk->read_bytes += (chunk->stop - chunk->start) / 8;
    /* Damage can add levels to any row. */
    while (count && chunk->matches[count - 1].row >= chunk->stop) count--;
    chunk->match_count = count;
}

/* Refinement */

static void remove_low_matches(RowChunk *chunk) {
    Match *output = chunk->matches;
    for (const Match *next = chunk->matches, *end = next + chunk->match_count; next < end; next++) {
        Match match = *next;
        *output = match, output += match.value >= chunk->min_value;
    }
    chunk->match_count = output - chunk->matches;
}

void test_matches(RowChunk *chunk, const PostingList *list) {
    const TermList stored = list->stored;
    uint32_t max_value = list->max_value, min_value = chunk->min_value;
    size_t line_count = (chunk->stop - chunk->start) / (8 * LINE_BYTES);
    Match *output = chunk->matches;
    for (const Match *match = chunk->matches, *end = match + chunk->match_count; match < end; match++) {
        __builtin_prefetch(stored.bitmap + (end - match > PREFETCHED_MATCHES ? match[PREFETCHED_MATCHES] : *match).row / 64);
        uint32_t row = match->row, value = match->value - (max_value & (has_row(&stored, row) - 1u));
        *output = (Match){row, value}, output += value >= min_value;
    }
    chunk->read_bytes += LINE_BYTES * (chunk->match_count < line_count ? chunk->match_count : line_count);
    chunk->match_count = output - chunk->matches;
}

static void refine_by_postings(RowChunk *chunk, PostingList *list) {
    Cursor cursor = start_read(chunk, list);
    uint16_t *restrict codes = chunk->codes;
    const uint32_t *values = list->scores->values, max_value = list->max_value, min_value = chunk->min_value;
    const Match *match = chunk->matches, *match_end = match + chunk->match_count;
    Match *output = chunk->matches;
    for (uint32_t start = chunk->start, stop; start < chunk->stop; start = stop) {
        stop = find_window_stop(chunk, start);
        if (chunk->epoch == MAX_EPOCH) memset(chunk->codes, 0, sizeof chunk->codes), chunk->epoch = 0;
        uint32_t tag = ++chunk->epoch << IMPACT_BITS;
        READ_POSTINGS(cursor, stop, codes[row % WINDOW_ROWS] = tag | (uint8_t)posting);
        for (; match < match_end && match->row < stop; match++) {
            uint32_t row = match->row, code = codes[row % WINDOW_ROWS];
            uint32_t value = match->value - max_value + (values[(uint8_t)code] & -(uint32_t)(code >= tag));
            *output = (Match){row, value}, output += value >= min_value;
        }
    }
    chunk->match_count = output - chunk->matches;
    stop_read(list, cursor);
}

/* Returns the indexes of the next matches, up to a batch, whose values include the list's term. */
static size_t select_pending(const RowChunk *chunk, const PostingList *list, size_t *next_index, uint32_t *indexes) {
    size_t count = 0, index = *next_index;
    for (uint16_t term_bit = list->max_value; count < LOOKUP_BATCH_SIZE && index < chunk->match_count; index++)
        indexes[count] = index, count += (chunk->matches[index].value & term_bit) != 0;
    *next_index = index;
    return count;
}

static void refine_by_codes(RowChunk *chunk, PostingList *list) {
    const TermList stored = list->stored;
    const uint32_t *values = list->scores->values, max_value = list->max_value;
    for (size_t next_index = 0; next_index < chunk->match_count;) {
        uint32_t indexes[LOOKUP_BATCH_SIZE];
        const uint8_t *codes[LOOKUP_BATCH_SIZE];
        size_t count = select_pending(chunk, list, &next_index, indexes);
        for (size_t i = 0; i < count; i++) __builtin_prefetch(codes[i] = find_code(&stored, chunk->matches[indexes[i]].row));
        for (size_t i = 0; i < count; i++) chunk->matches[indexes[i]].value += values[*codes[i]] - max_value;
    }
    list->is_read = true;
    remove_low_matches(chunk);
}

/* Binary searches in postings that the chunk has just read. They advance in step, so that their latencies overlap. */
static void refine_by_search(RowChunk *chunk, const PostingList *list) {
    enum { LANE_COUNT = 8 };
    const uint32_t *postings = list->stored.postings + list->start_index, *values = list->scores->values;
    size_t posting_count = list->stop_index - list->start_index;
    for (Match *match = chunk->matches, *end = match + chunk->match_count; match < end; match += LANE_COUNT) {
        const uint32_t *found[LANE_COUNT];
        for (size_t i = 0; i < LANE_COUNT; i++) found[i] = postings;
        for (size_t size = posting_count; size > 1; size -= size / 2)
#pragma GCC unroll 8
            for (size_t i = 0; i < LANE_COUNT; i++) found[i] += size / 2 & -(size_t)(get_posting_row(found[i][size / 2]) <= match[i].row);
        for (size_t i = 0; i < LANE_COUNT; i++) {
            uint32_t posting = posting_count ? *found[i] : 0, is_found = posting_count && get_posting_row(posting) == match[i].row;
            match[i].value += (values[(uint8_t)posting] & -is_found) - list->max_value;
        }
    }
    remove_low_matches(chunk);
}

static void refine_by_lookups(RowChunk *chunk, const PostingList *list) {
    for (size_t next_index = 0; next_index < chunk->match_count;) {
        uint32_t indexes[LOOKUP_BATCH_SIZE];
        Lookup lookups[LOOKUP_BATCH_SIZE];
        size_t count = select_pending(chunk, list, &next_index, indexes);
        for (size_t i = 0; i < count; i++)
            lookups[i] = (Lookup){chunk->part, list, chunk->matches[indexes[i]].row, &chunk->matches[indexes[i]].value};
        look_up_rows(lookups, count);
        chunk->read_bytes += count * LOOKUP_BYTES;
    }
    remove_low_matches(chunk);
}

void refine_matches(RowChunk *chunk, PostingList *list) {
    size_t posting_count = estimate_posting_count(chunk, &list->stored);
    if (!list->stored.bitmap) {
        if (list->is_read && posting_count > chunk->match_count * POSTINGS_PER_SEARCH) refine_by_search(chunk, list);
        else if (list->is_read || posting_count * sizeof(uint32_t) < chunk->match_count * LOOKUP_BYTES) refine_by_postings(chunk, list);
        else refine_by_lookups(chunk, list);
        return;
    }
    size_t pending_count = 0;
    for (size_t i = 0; i < chunk->match_count; i++) pending_count += (chunk->matches[i].value & (uint16_t)list->max_value) != 0;
    if (list->is_read || posting_count < pending_count * LOOKUP_BYTES) refine_by_codes(chunk, list);
    else refine_by_lookups(chunk, list);
}

size_t estimate_refinement_bytes(const RowChunk *chunk, const PostingList *list) {
    size_t read_bytes = estimate_posting_count(chunk, &list->stored) * (list->stored.bitmap ? 1 : sizeof(uint32_t));
    size_t lookup_bytes = chunk->match_count * (list->is_read ? LINE_BYTES / 2 : LOOKUP_BYTES);
    return read_bytes < lookup_bytes ? read_bytes : lookup_bytes;
}
