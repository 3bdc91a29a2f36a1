/* The search by inner product alone, over the segments and tails of several shards. Needs no GIL. */
#pragma once

#include "segment.h"

enum { MAX_SEGMENT_COUNT = 64, MAX_LIMIT = 1 << 16 };

typedef struct {
    const Shard *shards[MAX_SHARD_COUNT];
    const Segment *segments[MAX_SEGMENT_COUNT];
    size_t shard_count, segment_count, dimension;
    Workspace *workspace;
    Counters counters;
} VectorSearch;

/* Outputs the ranges of a shard's rows that have sketches, in ascending order, and returns their count. */
size_t find_sketch_ranges(const VectorSearch *search, const Shard *shard, SketchRange ranges[MAX_SEGMENT_COUNT]);

/* Fills the empty `rankings`. The rows after the last segment are scanned exactly. */
void search_vectors(VectorSearch *search, Ranking *rankings, size_t ranking_count);
