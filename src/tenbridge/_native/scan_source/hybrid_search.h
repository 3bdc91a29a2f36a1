/* The state of one query's hybrid search, which hybrid.c and dense_bound.c share. */
#pragma once

#include "candidates.h"
#include "clipped_lists.h"
#include "hybrid.h"

enum { ESTIMATE_LIMIT = 12 }; /* Of the partial vector search. */

struct HybridWorkspace {
    RowChunk chunk;
    ClippedLists clipped;
    QueryTerms terms;
    CandidateQueue queue;
    Buffer lists;
    Hit partial_hits[ESTIMATE_LIMIT];
    uint64_t partial_filter[ESTIMATE_LIMIT];
};

/* No row but the hits of the vector search has an inner product above the queue's `dense_bound`. Costs are in seconds,
 * with cold caches, and only decide where time is spent. */
typedef struct {
    const HybridIndex *index;
    RowChunk *chunk;
    const QueryTerms *terms;
    CandidateQueue *queue;
    Ranking *ranking;
    float segment_seconds;  /* That of the index, until a vector search has shown this query's own. */
    bool is_bound_estimate; /* The vector search was the first, partial one, so some rows exceed `dense_bound`. */
    size_t dense_limit;     /* Of the last vector search other than the estimate, or 0. */
    size_t partial_count;   /* The workspace's `partial_hits`, with hybrid scores, if the last search was partial. */
    size_t min_dense_limit;
    float dense_spread;     /* The mean of its hits above the last. */
    uint32_t skipped_score; /* Rows with a lower lexical score may have been skipped. */
    float avoidable_cost;   /* What a lower `dense_bound` could have saved since the last vector search. */
    size_t row_count, scanned_row_count;
    SearchStatus status;
} Search;

/* Returns whether the search has work left, and can go on for `seconds`. */
bool check_progress(Search *search, float seconds);

static inline uint32_t find_required_score(const Search *search, float dense_score) {
    return find_min_score(search->terms, search->ranking, dense_score);
}

static inline bool has_searched_vectors(const Search *search) { return search->dense_limit || search->is_bound_estimate; }

/* Returns the `dense_bound` that the next vector search probably gives. */
float estimate_next_bound(const Search *search);

/* The inner product that a row which is about to enter probably has. */
float estimate_dense_score(const Search *search);

/* Runs the next vector search, and returns true, once the work that it might save has reached its cost. So at most a
 * constant factor more is spent than with the best limit in hindsight. `future_cost` adds to `avoidable_cost`. */
bool lower_costly_bound(Search *search, float future_cost);

/* Runs a vector search, and returns true, if the hits may depend on rows that the earlier ones have not found. */
bool complete_dense_search(Search *search);
