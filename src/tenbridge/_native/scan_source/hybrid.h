/* Hybrid ranking: the inner product plus weighted BM25 (docs/ranking.md). Nothing here needs the GIL. */
#pragma once

#include "scored_terms.h"
#include "segment.h"

/* The scored postings of one term segment. */
typedef struct {
    ScoredPostings scored;
    const Shard *shard;
    BlockChecksums blocks;
    bool is_damaged; /* Set by a search whose result depends on a damaged block. */
    void *owner;     /* The memoryview, for the bindings. */
} TermPart;

/* The weights are positive. */
typedef struct {
    QueryTerm terms[MAX_QUERY_TERMS];
    size_t term_count;
    float average_length;
} LexicalQuery;

/* Fills the empty `ranking` from the query's postings and the hits of `dense`, which has at least the same limit
 * or holds every live row. `parts` cover all live rows. Returns false when out of memory. */
bool rank_hybrid(const LexicalQuery *query, TermPart *parts, size_t part_count, const Ranking *dense,
                 Ranking *ranking, Counters *counters);
