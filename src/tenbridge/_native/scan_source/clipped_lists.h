/* Postings clipping: a dense list is the sum of its scores up to a cap, and of a sparse list of their excess. If the caps
 * together stay below the required score, only the sparse lists are essential. Finding their postings reads one byte per
 * posting and one bit per row, which costs far less than a level for each row. Needs no GIL. */
#pragma once

#include "row_chunk.h"

enum { MAX_EXCESS_POSTINGS = 2 * CHUNK_MATCH_COUNT };

typedef struct {
    PostingList capped, excess;
    TermScores capped_scores, excess_scores;
    LengthLimits limits; /* Select the codes above the cap. */
} ClippedList;

/* The memory for one chunk. */
typedef struct {
    ClippedList clipped[MAX_QUERY_TERMS];
    uint32_t postings[MAX_EXCESS_POSTINGS + 1];
    uint64_t code_bits[MAX_CHUNK_ROWS / 64 + 2];
} ClippedLists;

/* Like `sum_lists`, but replaces the dense ones of `lists` by capped lists, which stay pending and must be refined in this
 * chunk. Returns false, and changes no list, if `bound_lists` would cost less. May lower `stop` in either case. */
bool sum_clipped_lists(RowChunk *chunk, PostingList **lists, size_t list_count, uint32_t unread_value, ClippedLists *clipped);
