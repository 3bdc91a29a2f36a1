/* Hybrid ranking: the inner product plus weighted BM25 (docs/reference/ranking.md). Nothing here needs the GIL. */
#pragma once

#include "query_terms.h"
#include "vector_search.h"

/* Scratch memory for one search at a time. Only the pages in use become resident. */
typedef struct HybridWorkspace HybridWorkspace;
HybridWorkspace *create_hybrid_workspace(void);
void destroy_hybrid_workspace(HybridWorkspace *workspace);

/* `parts` cover all live rows of the shards of `vectors`, whose vectors have at most unit length. */
typedef struct {
    VectorSearch *vectors;
    TermPart *parts;
    size_t part_count;
    /* The expected time of a vector search for 10 hits: in its segments, and in the rows that it scans exactly. */
    float segment_seconds, exact_seconds;
    /* The share of the hits that estimates may be expected to miss. At 0, only the vector search can miss one. */
    float miss_share;
    double deadline; /* On the clock of `read_clock`. */
    HybridWorkspace *workspace;
} HybridIndex;

typedef enum { SEARCH_OK, SEARCH_OUT_OF_MEMORY, SEARCH_TIMEOUT } SearchStatus;

double read_clock(void);

/* Fills the empty `ranking`. It is invalid if it has an invalid row, or if a part is damaged. */
SearchStatus rank_hybrid(const HybridIndex *index, const LexicalQuery *query, Ranking *ranking);
