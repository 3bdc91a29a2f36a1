#include "row_chunk.h"

enum {
    LINE_BYTES = 64,
    POSTINGS_PER_LINE = LINE_BYTES / sizeof(uint32_t),
    PREFETCHED_POSTINGS = 256,
    PREFETCHED_MATCHES = 16,
    UNROLLED_POSTINGS = 8,
    /* A window has about this many postings, so that the lines that they touch fit the L1 cache. */
    POSTINGS_PER_WINDOW = 1024,
    /* A lookup loads a block, its checksum and about one more line. */
    LOOKUP_BYTES = CHECKSUM_BLOCK_BYTES + 2 * LINE_BYTES,
    MAX_EPOCH = (1 << (32 - IMPACT_BITS)) - 1,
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

static inline size_t estimate_posting_count(const RowChunk *chunk, const TermList *list) {
    return (uint64_t)list->count * (chunk->stop - chunk->start) / count_part_rows(chunk->part);
}

typedef struct {
    const uint32_t *next, *end;
} Cursor;

static Cursor start_read(const RowChunk *chunk, PostingList *list) {
    if (list->next_row != chunk->start) list->next_index = seek_row(chunk->part, &list->stored, chunk->start);
    Cursor cursor = {list->stored.postings + list->next_index, list->stored.postings + list->stored.count};
    prefetch_read(chunk->part, cursor.next, estimate_posting_count(chunk, &list->stored) * sizeof(uint32_t));
    return cursor;
}

/* The posting that ended the read is verified too. */
static void finish_read(RowChunk *chunk, PostingList *list, Cursor cursor) {
    const uint32_t *start = list->stored.postings + list->next_index, *stop = cursor.next + (cursor.next < cursor.end);
    if (start < stop) verify_read(chunk->part, start, stop);
    chunk->read_bytes += (cursor.next - start) * sizeof *start;
    list->next_index = cursor.next - list->stored.postings, list->next_row = chunk->stop;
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
    uint32_t stop = (start | (chunk->window_rows - 1)) + 1;
    return stop < chunk->stop ? stop : chunk->stop;
}

/* Collection */

/* The last sparse list is the longest. */
typedef struct {
    PostingList *sparse[MAX_QUERY_TERMS], *dense[MAX_QUERY_TERMS];
    Cursor cursors[MAX_QUERY_TERMS];
    size_t sparse_count, dense_count;
    uint32_t pending_value;
    uint32_t min_value; /* For the sum over these lists. It is positive. */
} Collection;

static inline uint32_t take_sum(uint32_t *sum) {
    uint32_t value = *sum;
    *sum = 0;
    return value;
}

/* Outputs the rows of the sparse lists in one window that reach the minimum, and clears their sums and levels. */
__attribute__((always_inline)) static inline size_t collect_postings(RowChunk *chunk, Collection *lists, uint32_t start,
                                                                     uint32_t stop, bool has_levels, size_t count) {
    uint32_t *restrict sums = chunk->sums, mask = has_levels ? MIN_WINDOW_ROWS - 1 : chunk->window_rows - 1;
    uint8_t *restrict levels = chunk->levels;
    Match *restrict matches = chunk->matches;
    const uint64_t level_value = (uint64_t)chunk->level_step << SCORE_SHIFT, min_value = lists->min_value;
    Cursor summed[MAX_QUERY_TERMS], *summed_end = summed, *cursor = lists->cursors;
    for (size_t i = 0; i < lists->sparse_count - 1; i++, cursor++) {
        const uint32_t *first = cursor->next, *values = lists->sparse[i]->scores->values;
        READ_POSTINGS(*cursor, stop, sums[row & mask] += values[(uint8_t)posting]);
        *summed_end = (Cursor){first, cursor->next}, summed_end += first < cursor->next;
    }
    /* With levels, few rows pass, so a branch is cheaper than the store. */
#define OUTPUT_ROW(row, sum)                                                                      \
    do {                                                                                          \
        uint32_t value = (sum);                                                                   \
        if (!has_levels) matches[count] = (Match){row, value}, count += value >= min_value;       \
        else if (__builtin_expect(value + levels[(row) & mask] * level_value >= min_value, false)) \
            matches[count++] = (Match){row, value};                                               \
        if (has_levels) levels[(row) & mask] = 0;                                                 \
    } while (false)
    /* The longest list completes its rows' sums, so it needs no second pass. Damage could repeat its rows. */
    const uint32_t *values = lists->sparse[lists->sparse_count - 1]->scores->values;
    Cursor limited = {cursor->next, cursor->end - cursor->next > stop - start ? cursor->next + (stop - start) : cursor->end};
    if (summed < summed_end) READ_POSTINGS(limited, stop, OUTPUT_ROW(row, take_sum(&sums[row & mask]) + values[(uint8_t)posting]));
    else READ_POSTINGS(limited, stop, OUTPUT_ROW(row, values[(uint8_t)posting]));
    cursor->next = limited.next;
    for (cursor = summed; cursor < summed_end; cursor++)
#pragma GCC unroll 4
        for (const uint32_t *next = cursor->next, *end = cursor->end; next < end; next++) {
            uint32_t row = get_posting_row(*next);
            OUTPUT_ROW(row, take_sum(&sums[row & mask]));
        }
    return count;
}

typedef struct {
    const uint8_t *codes;
    size_t count;
} CodeRange;

/* Returns the impact codes that a dense list has in the rows [start, stop), which are aligned like a chunk's. */
static inline CodeRange find_codes(const TermList *list, uint32_t start, uint32_t stop) {
    size_t first = list->ranks[start / RANK_INTERVAL], last = list->ranks[(stop - 1) / RANK_INTERVAL + 1];
    bool is_valid = first <= last && last <= list->count && last - first <= stop - start;
    return is_valid ? (CodeRange){list->codes + first, last - first} : (CodeRange){list->codes, 0};
}

static void prefetch_dense_list(const RowChunk *chunk, const TermList *list) {
    CodeRange range = find_codes(list, chunk->start, chunk->stop);
    prefetch_bytes(list->bitmap + chunk->start / WORD_ROWS, (chunk->stop - chunk->start) / 8);
    prefetch_read(chunk->part, range.codes, range.count);
}

static void verify_codes(RowChunk *chunk, const TermList *list) {
    CodeRange range = find_codes(list, chunk->start, chunk->stop);
    if (range.count) verify_read(chunk->part, range.codes, range.codes + range.count);
    chunk->read_bytes += range.count;
}

/* Like `collect_postings`, with the levels of the dense lists as a bound, and for rows that are only in those too. */
static size_t collect_levels(RowChunk *chunk, Collection *lists, uint32_t start, uint32_t stop, size_t count) {
    const BitmapKernels *bitmap_kernels = get_bitmap_kernels();
    size_t word_count = round_up(stop - start, RANK_INTERVAL) / WORD_ROWS;
    uint8_t *levels = chunk->levels + start % MIN_WINDOW_ROWS;
    for (size_t i = 0; i < lists->dense_count; i++) {
        const TermList *list = &lists->dense[i]->stored;
        CodeRange range = find_codes(list, start, stop);
        __builtin_prefetch(list->ranks + stop / RANK_INTERVAL + MIN_WINDOW_ROWS / RANK_INTERVAL);
        bitmap_kernels->translate_codes(range.codes, range.count, lists->dense[i]->scores->levels, chunk->entries);
        bitmap_kernels->add_levels(list->bitmap + start / WORD_ROWS, word_count, chunk->entries, levels);
    }
    if (lists->sparse_count) count = collect_postings(chunk, lists, start, stop, true, count);
    uint64_t min_level = (lists->min_value - 1) / ((uint64_t)chunk->level_step << SCORE_SHIFT) + 1;
    return count + bitmap_kernels->select_rows(levels, word_count, min_level < UINT8_MAX ? min_level : UINT8_MAX,
                                               (Match){start, 0}, chunk->matches + count);
}

void collect_matches(RowChunk *chunk, PostingList *const *read_lists, size_t list_count, uint32_t unread_value) {
    Collection lists;
    size_t posting_count = 0, count = 0, row_count = count_part_rows(chunk->part);
    uint32_t unread_score = unread_value >> SCORE_SHIFT << SCORE_SHIFT;
    lists.sparse_count = lists.dense_count = 0, lists.pending_value = unread_value;
    lists.min_value = chunk->min_value > unread_score ? chunk->min_value - unread_score : 1;
    for (size_t i = 0; i < list_count; i++) {
        PostingList *list = read_lists[i];
        if (list->stored.bitmap) {
            prefetch_dense_list(chunk, &list->stored);
            lists.dense[lists.dense_count++] = list, lists.pending_value += list->max_value;
        } else {
            size_t index = lists.sparse_count++;
            if (index && lists.sparse[index - 1]->stored.count > list->stored.count)
                lists.sparse[index] = lists.sparse[index - 1], index--;
            lists.sparse[index] = list, posting_count += list->stored.count;
        }
    }
    for (size_t i = 0; i < lists.sparse_count; i++) lists.cursors[i] = start_read(chunk, lists.sparse[i]);
    chunk->window_rows = lists.dense_count ? MIN_WINDOW_ROWS : MAX_WINDOW_ROWS;
    while (chunk->window_rows > MIN_WINDOW_ROWS && posting_count * chunk->window_rows > POSTINGS_PER_WINDOW * row_count)
        chunk->window_rows /= 2;
    for (uint32_t start = chunk->start, stop; start < chunk->stop; start = stop) {
        stop = find_window_stop(chunk, start);
        count = lists.dense_count ? collect_levels(chunk, &lists, start, stop, count)
                                  : collect_postings(chunk, &lists, start, stop, false, count);
        if (count >= CHUNK_MATCH_COUNT) chunk->stop = stop;
    }
    for (size_t i = 0; i < lists.sparse_count; i++) finish_read(chunk, lists.sparse[i], lists.cursors[i]);
    for (size_t i = 0; i < lists.dense_count; i++) verify_codes(chunk, &lists.dense[i]->stored);
    chunk->read_bytes += lists.dense_count * (chunk->stop - chunk->start) / 8;
    /* Damage can give any row. */
    uint32_t last_row = row_count - 1, pending_value = lists.pending_value;
    for (Match *match = chunk->matches; match < chunk->matches + count; match++)
        *match = (Match){match->row < last_row ? match->row : last_row, match->value + pending_value};
    chunk->match_count = count;
    /* Postings that changed between the two passes leave sums behind. */
    if (chunk->part->is_damaged) memset(chunk->sums, 0, sizeof chunk->sums);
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
    uint32_t *restrict codes = chunk->codes, mask = chunk->window_rows - 1;
    const uint32_t *values = list->scores->values, max_value = list->max_value, min_value = chunk->min_value;
    const Match *match = chunk->matches, *match_end = match + chunk->match_count;
    Match *output = chunk->matches;
    for (uint32_t start = chunk->start, stop; start < chunk->stop; start = stop) {
        stop = find_window_stop(chunk, start);
        if (chunk->epoch == MAX_EPOCH) memset(chunk->codes, 0, sizeof chunk->codes), chunk->epoch = 0;
        uint32_t tag = ++chunk->epoch << IMPACT_BITS;
        READ_POSTINGS(cursor, stop, codes[row & mask] = tag | (uint8_t)posting);
        for (; match < match_end && match->row < stop; match++) {
            uint32_t row = match->row, code = codes[row & mask];
            uint32_t value = match->value - max_value + (values[(uint8_t)code] & -(uint32_t)(code >= tag));
            *output = (Match){row, value}, output += value >= min_value;
        }
    }
    chunk->match_count = output - chunk->matches;
    finish_read(chunk, list, cursor);
}

/* Returns the indexes of the next matches, up to a batch, whose values include the list's term. */
static size_t select_pending(const RowChunk *chunk, const PostingList *list, size_t *next_index, uint32_t *indexes) {
    size_t count = 0, index = *next_index;
    for (uint16_t term_bit = list->max_value; count < LOOKUP_BATCH_SIZE && index < chunk->match_count; index++)
        indexes[count] = index, count += (chunk->matches[index].value & term_bit) != 0;
    *next_index = index;
    return count;
}

static void refine_by_codes(RowChunk *chunk, const PostingList *list) {
    const TermList stored = list->stored;
    const uint32_t *values = list->scores->values, max_value = list->max_value;
    for (size_t next_index = 0; next_index < chunk->match_count;) {
        uint32_t indexes[LOOKUP_BATCH_SIZE];
        const uint8_t *codes[LOOKUP_BATCH_SIZE];
        size_t count = select_pending(chunk, list, &next_index, indexes);
        for (size_t i = 0; i < count; i++) __builtin_prefetch(codes[i] = find_code(&stored, chunk->matches[indexes[i]].row));
        for (size_t i = 0; i < count; i++) chunk->matches[indexes[i]].value += values[*codes[i]] - max_value;
    }
    verify_codes(chunk, &stored);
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
        if (posting_count * sizeof(uint32_t) < chunk->match_count * LOOKUP_BYTES) refine_by_postings(chunk, list);
        else refine_by_lookups(chunk, list);
        return;
    }
    size_t pending_count = 0;
    for (size_t i = 0; i < chunk->match_count; i++) pending_count += (chunk->matches[i].value & (uint16_t)list->max_value) != 0;
    if (posting_count < pending_count * LOOKUP_BYTES) refine_by_codes(chunk, list);
    else refine_by_lookups(chunk, list);
}
