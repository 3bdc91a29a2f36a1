/* Finds the rows of keys and phrases in a segment. No function here needs the GIL. */
#pragma once

#include "segments.h"

/* Collects the rows below `row_count` that are set in `mask`, which may be NULL. Start with `count` and `bitmap` zeroed. */
typedef struct {
    const uint8_t *mask;
    size_t row_count;
    bool stops_at_first; /* Sets only `count`, to at most 1. Otherwise, `finish_row_set` sets it. */
    size_t count;
    uint64_t *bitmap; /* From calloc, after the first row. It has `measure_row_bitmap(row_count)` bytes. */
    bool has_failed; /* Out of memory */
} RowSet;

static inline size_t measure_row_bitmap(size_t row_count) { return (row_count / 64 + 2) * sizeof(uint64_t); }

/* Until this call, `bitmap` may also have rows that are not in `mask`, which is not NULL. */
void finish_row_set(RowSet *rows);

/* Adds the rows with a key in `range`. A range of words is the one word `low`. `visible_fields` holds the hashes of
 * the names of the metadata fields whose identifiers count. Its `data` is NULL if all do. */
void add_range_rows(RowSet *rows, Segment *segment, KeyRange range, Span visible_fields);

/* Adds the rows whose text may contain the term [first, stop), which queries.h describes. */
void add_phrase_rows(RowSet *rows, Segment *segment, const uint64_t *first, const uint64_t *stop);

/* Adds most rows whose text has the words [first, stop) in this order, and no other. Each eligible row must have their keys. */
void add_proven_rows(RowSet *rows, Segment *segment, const uint64_t *first, const uint64_t *stop);
