/* Sequential reads of the postings in a range of rows, which narrow down its possible hits. Needs no GIL. */
#pragma once

#include "bitmap_kernels.h"
#include "posting_lists.h"

enum { MIN_WINDOW_ROWS = 1 << 13, MAX_WINDOW_ROWS = 1 << 16 };
/* A chunk ends with the window in which it reaches this many matches. */
enum { CHUNK_MATCH_COUNT = 1 << 12 };

/* The rows in [start, stop) of a part whose values are at least `min_value`. They ascend by window, but not within
 * one. `start` is a multiple of RANK_INTERVAL, and so is `stop` unless the part ends there. */
typedef struct {
    TermPart *part;
    uint32_t start, stop, min_value;
    uint32_t level_step; /* The score of one level of `TermScores`. */
    uint32_t window_rows, epoch;
    size_t match_count;
    size_t read_bytes; /* Grows with each read. */
    /* Damaged postings can add a row of a window twice. */
    Match matches[CHUNK_MATCH_COUNT + 3 * MAX_WINDOW_ROWS];
    /* By row of a window. The first two are zero between windows. */
    uint32_t sums[MAX_WINDOW_ROWS];
    _Alignas(64) uint8_t levels[MIN_WINDOW_ROWS];
    uint8_t entries[MIN_WINDOW_ROWS + WORD_ROWS]; /* The levels of one dense list's postings. */
    uint32_t codes[MAX_WINDOW_ROWS]; /* Impact codes below the `epoch` in which they were written. */
} RowChunk;

/* Finds the matches among the rows of non-empty `lists`, and may lower `stop`. The values of the other lists add up to
 * `unread_value`. Those and the dense ones of `lists` are pending afterwards. */
void collect_matches(RowChunk *chunk, PostingList *const *lists, size_t list_count, uint32_t unread_value);

/* Takes the `max_value` of a pending dense list from the matches that it lacks. It stays pending for the others. */
void test_matches(RowChunk *chunk, const PostingList *list);

/* Replaces the `max_value` of a pending list by each match's own value. */
void refine_matches(RowChunk *chunk, PostingList *list);
