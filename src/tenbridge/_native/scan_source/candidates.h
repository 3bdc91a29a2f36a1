/* The rows that may be hits of a hybrid search. They wait for their vectors to be read, best upper bound first.
 * Nothing here needs the GIL. */
#pragma once

#include "buffer.h"
#include "query_terms.h"
#include "row_chunk.h"
#include "vector_search.h"

/* A bucket is a range of upper bounds of the hybrid score. */
enum { SCORE_BUCKET_COUNT = 512 };

typedef struct {
    const QueryTerms *terms;
    Ranking *ranking;
    /* A row's inner product is at most `dense_bound`, and at most its sketch's estimate plus `sketch_margin`. */
    float dense_bound, sketch_margin;
    SketchQuery sketch_query;
    SketchRange sketch_ranges[MAX_SEGMENT_COUNT]; /* Of the shard that is being scanned. */
    size_t sketch_range_count;
    Buffer buffer;
    float buckets_per_unit;
    uint32_t heads[SCORE_BUCKET_COUNT], sizes[SCORE_BUCKET_COUNT];
    int top_bucket;
    size_t scored_count;
    size_t checked_count, live_count; /* Of the matches. */
} CandidateQueue;

/* Empties the queue, whose `terms` and `dense_bound` are set. */
void clear_queue(CandidateQueue *queue);

void set_dense_bound(CandidateQueue *queue, float dense_bound);

void remove_dead_matches(CandidateQueue *queue, RowChunk *chunk);

/* Removes the matches that their sketches exclude. */
void filter_matches(const CandidateQueue *queue, RowChunk *chunk);

/* Enqueues the other live matches. The matches' values include the `max_value` of those `pending_terms` that they have. */
void enqueue_matches(CandidateQueue *queue, const RowChunk *chunk, uint16_t pending_terms);

/* Returns how many candidates could be hits. */
size_t count_candidates(const CandidateQueue *queue);

/* Dequeues up to `max_count` candidates whose bounds exceed the k-th score by `margin`, and offers them to the ranking. */
void score_candidates(CandidateQueue *queue, float margin, size_t max_count);

/* Offers the hits of a vector search to `ranking`, with their hybrid scores. */
void score_dense_hits(const QueryTerms *terms, const Ranking *dense, Ranking *ranking);
