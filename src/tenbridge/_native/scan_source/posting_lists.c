#include "posting_lists.h"

enum {
    INTERPOLATION_STEPS = 2,
    POSTINGS_PER_LINE = 64 / sizeof(uint32_t),
    PREFETCHED_POSTINGS = 256,
    UNROLLED_POSTINGS = 8,
    /* A window has about this many postings, so that the lines that they touch fit the L1 cache. */
    POSTINGS_PER_WINDOW = 512,
    /* A lookup, with the block that it verifies, loads as many lines as this many consecutive postings. */
    POSTINGS_PER_LOOKUP = 96,
    MAX_EPOCH = (1 << (32 - IMPACT_BITS)) - 1,
};

static inline uint32_t get_row(uint32_t posting) { return posting >> IMPACT_BITS; }

static inline void verify_read(TermPart *part, const void *start, const void *stop) {
    part->is_damaged |= !verify_blocks(&part->blocks, start, stop);
}

/* Dictionary */

static inline void set_range(PostingList *list, uint32_t start, uint32_t stop, uint32_t size) {
    bool is_valid = start <= stop && stop <= size;
    list->next_index = is_valid ? start : 0, list->count = is_valid ? stop - start : 0;
}

/* Each stage runs for all parts and terms before the next, so that their cache misses overlap. */
void find_lists(TermPart *parts, size_t part_count, const QueryTerm *terms, size_t term_count, PostingList *lists) {
    const TermPart *end = parts + part_count;
    PostingList *list = lists;
    for (const TermPart *part = parts; part < end; part++)
        for (size_t term = 0; term < term_count; term++, list++) {
            list->next_index = find_term_bucket(terms[term].hash, part->scored.bucket_count);
            prefetch_block(&part->blocks, part->scored.directory + list->next_index);
        }
    list = lists;
    for (TermPart *part = parts; part < end; part++)
        for (size_t term = 0; term < term_count; term++, list++) {
            const uint32_t *bucket = part->scored.directory + list->next_index;
            set_range(list, bucket[0], bucket[1], part->scored.header.term_count);
            prefetch_block(&part->blocks, part->scored.entries + list->next_index);
            verify_read(part, bucket, bucket + 2);
        }
    list = lists;
    for (TermPart *part = parts; part < end; part++)
        for (size_t term = 0; term < term_count; term++, list++) {
            const TermEntry *start = part->scored.entries + list->next_index, *stop = start + list->count;
            const TermEntry *entry = start;
            while (entry < stop && entry->hash != terms[term].hash) entry++;
            if (entry < stop) set_range(list, entry->offset, entry[1].offset, part->scored.header.posting_count);
            else set_range(list, 0, 0, 0);
            verify_read(part, start, stop + 1);
            *list = (PostingList){.postings = part->scored.postings + list->next_index, .count = list->count};
        }
}

/* Lookups */

static inline size_t clamp_index(int64_t index, size_t count) {
    return index < 0 ? 0 : (size_t)index < count ? (size_t)index : count - 1;
}

/* Returns the index of the last posting up to `row` in a non-empty list, or 0. The search widens from `index`. */
static size_t find_posting(TermPart *part, const PostingList *list, size_t index, uint32_t row, uint32_t *posting) {
    const uint32_t *postings = list->postings;
    size_t count = list->count, low = index < 8 ? 0 : index - 8, high = index + 7 < count ? index + 7 : count - 1;
    for (size_t step = 16; low && get_row(postings[low]) > row; step *= 4) low -= step < low ? step : low;
    for (size_t step = 16; high < count - 1 && get_row(postings[high]) < row; step *= 4)
        high = high + step < count ? high + step : count - 1;
    for (size_t size = high - low + 1; size > 1; size -= size / 2)
        low += get_row(postings[low + size / 2]) <= row ? size / 2 : 0;
    /* The two postings around the row prove the result, whatever else the search has read. */
    size_t next = low + (low + 1 < count);
    *posting = postings[low];
    bool is_bracketed = (!low || get_row(*posting) <= row) && (next == low || get_row(postings[next]) > row);
    part->is_damaged |= part->blocks.checksums && !is_bracketed;
    verify_read(part, postings + low, postings + next + 1);
    return low;
}

/* A term's rows are about uniform, so interpolation comes close. The searches advance in step. */
void look_up_rows(const Lookup *lookups, size_t count, const TermValues values) {
    size_t indexes[LOOKUP_BATCH_SIZE];
    float densities[LOOKUP_BATCH_SIZE];
    for (size_t i = 0; i < count; i++) {
        const PostingList *list = lookups[i].list;
        densities[i] = list->count / (count_part_rows(lookups[i].part) + 1.0f);
        indexes[i] = clamp_index(lookups[i].row * densities[i], list->count);
        __builtin_prefetch(list->postings + indexes[i]);
    }
    for (int step = 1; step <= INTERPOLATION_STEPS; step++)
        for (size_t i = 0; i < count; i++) {
            const PostingList *list = lookups[i].list;
            int32_t distance = lookups[i].row - get_row(list->postings[indexes[i]]);
            indexes[i] = clamp_index(indexes[i] + (int64_t)(distance * densities[i]), list->count);
            if (step < INTERPOLATION_STEPS) __builtin_prefetch(list->postings + indexes[i]);
            else prefetch_block(&lookups[i].part->blocks, list->postings + indexes[i]);
        }
    for (size_t i = 0; i < count; i++) {
        uint32_t posting;
        find_posting(lookups[i].part, lookups[i].list, indexes[i], lookups[i].row, &posting);
        *lookups[i].value += get_row(posting) == lookups[i].row ? values[posting % IMPACT_CODE_COUNT] : 0;
    }
}

/* Sequential reads */

typedef struct {
    const uint32_t *next, *end;
} Cursor;

static Cursor start_read(const RowChunk *chunk, PostingList *list) {
    if (list->next_row != chunk->start) {
        uint32_t posting;
        size_t guess = (uint64_t)chunk->start * list->count / count_part_rows(chunk->part);
        size_t index = find_posting(chunk->part, list, guess, chunk->start, &posting);
        list->next_index = index + (get_row(posting) < chunk->start);
    }
    Cursor cursor = {list->postings + list->next_index, list->postings + list->count};
    for (size_t i = 0; i < PREFETCHED_POSTINGS && cursor.next + i < cursor.end; i += POSTINGS_PER_LINE)
        __builtin_prefetch(cursor.next + i);
    return cursor;
}

/* The posting that ended the read is verified too. */
static void finish_read(RowChunk *chunk, PostingList *list, Cursor cursor) {
    const uint32_t *start = list->postings + list->next_index, *stop = cursor.next + (cursor.next < cursor.end);
    if (start < stop) verify_read(chunk->part, start, stop);
    chunk->posting_count += cursor.next - start;
    list->next_index = cursor.next - list->postings, list->next_row = chunk->stop;
}

/* Runs the statement for each `posting` of a row below `stop_row`, and advances `cursor` past them. */
#define READ_POSTINGS(cursor, stop_row, ...)                                                        \
    do {                                                                                            \
        const uint32_t *next = (cursor).next, *end = (cursor).end;                                  \
        for (; end - next >= UNROLLED_POSTINGS && get_row(next[UNROLLED_POSTINGS - 1]) < (stop_row); \
             next += UNROLLED_POSTINGS) {                                                           \
            __builtin_prefetch(end - next > PREFETCHED_POSTINGS ? next + PREFETCHED_POSTINGS : next); \
            _Pragma("GCC unroll 8") for (size_t lane = 0; lane < UNROLLED_POSTINGS; lane++) {       \
                uint32_t posting = next[lane];                                                      \
                __VA_ARGS__;                                                                        \
            }                                                                                       \
        }                                                                                           \
        for (; next < end && get_row(*next) < (stop_row); next++) {                                 \
            uint32_t posting = *next;                                                               \
            __VA_ARGS__;                                                                            \
        }                                                                                           \
        (cursor).next = next;                                                                       \
    } while (false)

static inline uint32_t find_window_stop(const RowChunk *chunk, uint32_t start) {
    return chunk->stop - start < chunk->window_rows ? chunk->stop : start + chunk->window_rows;
}

/* Damaged postings could repeat a row, so a read takes no more of them than the window has rows. */
static inline Cursor limit_cursor(Cursor cursor, size_t max_count) {
    return (size_t)(cursor.end - cursor.next) > max_count ? (Cursor){cursor.next, cursor.next + max_count} : cursor;
}

void collect_matches(RowChunk *chunk, PostingList *const *lists, const uint32_t *const *values, size_t list_count,
                     uint32_t min_value) {
    Cursor cursors[MAX_QUERY_TERMS];
    size_t longest = 0, count = 0, posting_count = 0;
    for (size_t i = 0; i < list_count; i++) {
        cursors[i] = start_read(chunk, lists[i]);
        longest = lists[i]->count > lists[longest]->count ? i : longest;
        posting_count += lists[i]->count;
    }
    chunk->window_rows = MAX_WINDOW_ROWS;
    while (chunk->window_rows > MIN_WINDOW_ROWS &&
           posting_count * chunk->window_rows > (size_t)2 * POSTINGS_PER_WINDOW * count_part_rows(chunk->part))
        chunk->window_rows /= 2;
    uint32_t *restrict sums = chunk->sums, mask = chunk->window_rows - 1;
    Match *restrict matches = chunk->matches;
    for (uint32_t start = chunk->start, stop; start < chunk->stop; start = stop) {
        stop = find_window_stop(chunk, start);
        Cursor summed[MAX_QUERY_TERMS];
        size_t summed_count = 0;
        for (size_t i = 0; i < list_count; i++) {
            if (i == longest) continue;
            const uint32_t *first = cursors[i].next, *term_values = values[i];
            READ_POSTINGS(cursors[i], stop, sums[get_row(posting) & mask] += term_values[(uint8_t)posting]);
            summed[summed_count] = (Cursor){first, cursors[i].next}, summed_count += first < cursors[i].next;
        }
        /* The longest list completes its rows' sums, so it needs no second pass. */
        const uint32_t *term_values = values[longest];
        Cursor cursor = limit_cursor(cursors[longest], stop - start);
        READ_POSTINGS(cursor, stop, {
            uint32_t row = get_row(posting), value = sums[row & mask] + term_values[(uint8_t)posting];
            sums[row & mask] = 0, matches[count] = (Match){row, value}, count += value >= min_value;
        });
        cursors[longest].next = cursor.next;
        for (size_t i = 0; i < summed_count; i++)
#pragma GCC unroll 4
            for (const uint32_t *next = summed[i].next; next < summed[i].end; next++) {
                uint32_t row = get_row(*next), value = sums[row & mask];
                sums[row & mask] = 0, matches[count] = (Match){row, value}, count += value >= min_value;
            }
        if (count >= CHUNK_MATCH_COUNT) chunk->stop = stop;
    }
    chunk->match_count = count;
    for (size_t i = 0; i < list_count; i++) finish_read(chunk, lists[i], cursors[i]);
    /* Postings that changed between the two passes leave sums behind. */
    if (chunk->part->is_damaged) memset(chunk->sums, 0, sizeof chunk->sums);
}

static void refine_by_reading(RowChunk *chunk, PostingList *list, const TermValues values, uint32_t min_value) {
    Cursor cursor = start_read(chunk, list);
    uint32_t *restrict codes = chunk->codes, mask = chunk->window_rows - 1;
    const Match *match = chunk->matches, *end = match + chunk->match_count;
    Match *output = chunk->matches;
    for (uint32_t start = chunk->start, stop; start < chunk->stop; start = stop) {
        stop = find_window_stop(chunk, start);
        if (chunk->epoch == MAX_EPOCH) memset(chunk->codes, 0, sizeof chunk->codes), chunk->epoch = 0;
        uint32_t tag = ++chunk->epoch << IMPACT_BITS;
        READ_POSTINGS(cursor, stop, codes[get_row(posting) & mask] = tag | (uint8_t)posting);
        for (; match < end && match->row < stop; match++) {
            uint32_t row = match->row, code = codes[row & mask];
            uint32_t value = match->value + (values[(uint8_t)code] & -(uint32_t)(code >= tag));
            *output = (Match){row, value}, output += value >= min_value;
        }
    }
    chunk->match_count = output - chunk->matches;
    finish_read(chunk, list, cursor);
}

static void refine_by_lookups(RowChunk *chunk, const PostingList *list, const TermValues values, uint32_t min_value) {
    Match *matches = chunk->matches;
    for (size_t first = 0; list->count && first < chunk->match_count; first += LOOKUP_BATCH_SIZE) {
        Lookup lookups[LOOKUP_BATCH_SIZE];
        size_t count = 0;
        for (Match *match = matches + first; count < LOOKUP_BATCH_SIZE && first + count < chunk->match_count; match++)
            lookups[count++] = (Lookup){chunk->part, list, match->row, &match->value};
        look_up_rows(lookups, count, values);
        chunk->posting_count += count * POSTINGS_PER_LOOKUP;
    }
    size_t kept_count = 0;
    for (size_t i = 0; i < chunk->match_count; i++) {
        Match match = matches[i];
        matches[kept_count] = match, kept_count += match.value >= min_value;
    }
    chunk->match_count = kept_count;
}

void refine_matches(RowChunk *chunk, PostingList *list, const TermValues values, uint32_t min_value) {
    size_t posting_count = (uint64_t)list->count * (chunk->stop - chunk->start) / count_part_rows(chunk->part);
    if (list->count && posting_count < POSTINGS_PER_LOOKUP * chunk->match_count)
        refine_by_reading(chunk, list, values, min_value);
    else refine_by_lookups(chunk, list, values, min_value);
}
