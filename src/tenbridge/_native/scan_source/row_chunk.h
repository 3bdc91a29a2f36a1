/* Sequential reads of the postings in a range of rows, which narrow down its possible hits. Needs no GIL. */
#pragma once

#include "bitmap_kernels.h"
#include "posting_lists.h"

/* Lists are joined through tables of this many rows. Larger ones cost more, because each search finds them cold. */
enum { WINDOW_ROWS = 1 << 14 };
/* A chunk ends with the window in which it reaches this many matches. */
enum { CHUNK_MATCH_COUNT = 1 << 12, MAX_CHUNK_ROWS = 1 << 19 };

/* The rows in [start, stop) of a part whose values are at least `min_value`. They ascend by window, but not within
 * one. `start` is a multiple of RANK_INTERVAL, and so is `stop` unless the part ends there. */
typedef struct {
    TermPart *part;
    uint32_t start, stop, min_value;
    uint32_t epoch;
    size_t match_count;
    size_t read_bytes; /* Grows with each read. */
    /* Damaged postings can add a row of a window twice, and loops overshoot. */
    Match matches[CHUNK_MATCH_COUNT + 2 * WINDOW_ROWS + WORD_ROWS];
    /* By row of a window. The first two are zero between windows. */
    uint32_t sums[WINDOW_ROWS];
    _Alignas(64) uint8_t levels[WINDOW_ROWS];
    uint8_t entries[WINDOW_ROWS + WORD_ROWS]; /* The levels of one dense list's postings. */
    uint16_t codes[WINDOW_ROWS]; /* Impact codes below the `epoch` in which they were written. */
} RowChunk;

static inline size_t estimate_posting_count(const RowChunk *chunk, const TermList *list) {
    return (uint64_t)list->count * (chunk->stop - chunk->start) / count_part_rows(chunk->part);
}

/* Returns the impact codes that a dense list has in the rows [start, stop), which are aligned like a chunk's. */
static inline CodeRange find_codes(const TermList *list, uint32_t start, uint32_t stop) {
    size_t first = list->ranks[start / RANK_INTERVAL], last = list->ranks[(stop - 1) / RANK_INTERVAL + 1];
    bool is_valid = first <= last && last <= list->count && last - first <= stop - start;
    return is_valid ? (CodeRange){list->codes + first, last - first} : (CodeRange){list->codes, 0};
}

void prefetch_dense_list(const RowChunk *chunk, const TermList *list);

/* Finds the matches among the rows of non-empty, sparse `lists`, and may lower `stop`. The other lists are pending
 * afterwards, and their `max_value` adds up to `unread_value`. */
void sum_lists(RowChunk *chunk, PostingList *const *lists, size_t list_count, uint32_t unread_value);

/* Like `sum_lists`, for any lists, and leaves them pending. It sums 8-bit levels for every row, which costs less per
 * posting and rejects most rows. */
void bound_lists(RowChunk *chunk, PostingList *const *lists, size_t list_count, uint32_t unread_value);

/* Verifies the chunk's sequential reads of `lists`. It must follow every chunk. */
void finish_reads(RowChunk *chunk, PostingList *const *lists, size_t list_count);

/* Takes the `max_value` of a pending dense list from the matches that it lacks. It stays pending for the others. */
void test_matches(RowChunk *chunk, const PostingList *list);

/* Replaces the `max_value` of a pending list by each match's own value. */
void refine_matches(RowChunk *chunk, PostingList *list);

/* Returns the cost of `refine_matches`, as bytes of a sequential read. */
size_t estimate_refinement_bytes(const RowChunk *chunk, const PostingList *list);
