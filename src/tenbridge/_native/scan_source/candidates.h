/* The rows that may be hits of a hybrid search. They wait for their vectors to be read, best lexical score first.
 * Nothing here needs the GIL. */
#pragma once

#include "buffer.h"
#include "query_terms.h"
#include "row_chunk.h"

/* A bucket is a range of upper bounds of the lexical score. */
enum { BUCKET_SHIFT = 7, SCORE_BUCKET_COUNT = (UINT16_MAX >> BUCKET_SHIFT) + 1 };

typedef struct {
    const QueryTerms *terms;
    Ranking *ranking;
    Buffer buffer;
    uint32_t heads[SCORE_BUCKET_COUNT], sizes[SCORE_BUCKET_COUNT];
    int top_bucket;
    size_t scored_count;
} CandidateQueue;

void clear_queue(CandidateQueue *queue);

/* The matches' values include the `max_value` of those `pending_terms` that they have. */
void enqueue_matches(CandidateQueue *queue, const RowChunk *chunk, uint16_t pending_terms);

/* Returns how many candidates could be hits with the inner product `dense_score`. */
size_t count_candidates(const CandidateQueue *queue, float dense_score);

/* Dequeues up to `max_count` of those, and offers them to the ranking. */
void score_candidates(CandidateQueue *queue, float dense_score, size_t max_count);

/* Offers the hits of a vector search to `ranking`, with their hybrid scores. */
void score_dense_hits(const QueryTerms *terms, const Ranking *dense, Ranking *ranking);
