/* Verified reads of scored postings: dictionary lookups, sequential reads and lookups of rows. Needs no GIL.
 *
 * Rows are offsets from the start of a part. Every read is in bounds, whatever the content is.
 */
#pragma once

#include "ranking.h"
#include "scored_terms.h"

/* A value holds an integer lexical score above a mask of the matched terms, so one addition updates both. */
enum { SCORE_SHIFT = MAX_QUERY_TERMS };
typedef uint32_t TermValues[IMPACT_CODE_COUNT];

enum { MIN_WINDOW_ROWS = 1 << 13, MAX_WINDOW_ROWS = 1 << 16, LOOKUP_BATCH_SIZE = 32 };
/* A chunk ends with the window in which it reaches this many matches. */
enum { CHUNK_MATCH_COUNT = 1 << 12 };

/* The scored postings of one term segment. */
typedef struct {
    ScoredPostings scored;
    const Shard *shard;
    BlockChecksums blocks;
    bool is_damaged; /* Set by a search whose result depends on a damaged block. */
    void *owner;     /* The memoryview, for the bindings. */
} TermPart;

/* One term's postings in one part. */
typedef struct {
    const uint32_t *postings;
    uint32_t count;
    uint32_t next_index, next_row; /* Where the last sequential read stopped. */
} PostingList;

typedef struct {
    uint32_t row, value;
} Match;

/* The rows in [start, stop) of a part that may still be hits. They ascend by window, but not within one. */
typedef struct {
    TermPart *part;
    uint32_t start, stop, window_rows, epoch;
    size_t match_count, posting_count;
    Match matches[CHUNK_MATCH_COUNT + 2 * MAX_WINDOW_ROWS];
    uint32_t sums[MAX_WINDOW_ROWS];  /* Zero between windows. */
    uint32_t codes[MAX_WINDOW_ROWS]; /* Impact codes below the `epoch` in which they were written. */
} RowChunk;

typedef struct {
    TermPart *part;
    const PostingList *list;
    uint32_t row, *value;
} Lookup;

static inline uint32_t count_part_rows(const TermPart *part) {
    return part->scored.header.stop - part->scored.header.start;
}

/* Sets `lists[part * term_count + term]`. */
void find_lists(TermPart *parts, size_t part_count, const QueryTerm *terms, size_t term_count, PostingList *lists);

/* Adds each row's value, if its non-empty list has the row. `count` is at most LOOKUP_BATCH_SIZE. */
void look_up_rows(const Lookup *lookups, size_t count, const TermValues values);

/* Fills `chunk` with the rows whose sum over `lists` is at least the positive `min_value`. May lower its `stop`. */
void collect_matches(RowChunk *chunk, PostingList *const *lists, const uint32_t *const *values, size_t list_count,
                     uint32_t min_value);

/* Adds the values of `list` to the matches of `chunk`, and keeps those that reach `min_value`. */
void refine_matches(RowChunk *chunk, PostingList *list, const TermValues values, uint32_t min_value);
