/* Builds and merges the postings of scored_terms.h. No function here needs the GIL. */
#pragma once

#include "scored_text.h"

/* Start zeroed, and end with free_scored_writer. */
typedef struct {
    TextTerms terms;
    Buffer occurrences, entries, postings;
} ScoredWriter;

/* Call it in descending order of `row_offset`, which is below MAX_SEGMENT_ROWS, and then call finish_scored_build. */
void add_scored_text(ScoredWriter *writer, const Text *text, uint32_t row_offset);

/* Both return false when out of memory. */
bool finish_scored_build(ScoredWriter *writer);
/* `parts` are consecutive, and cover at most MAX_SEGMENT_ROWS. Rows that are clear in `liveness` are dropped. */
bool merge_scored_postings(ScoredWriter *writer, const ScoredPostings *parts, size_t part_count, const uint8_t *liveness);

ScoredHeader create_scored_header(const ScoredWriter *writer, uint32_t start, uint32_t stop);
void copy_scored_postings(const ScoredWriter *writer, ScoredHeader header, char *output);
void free_scored_writer(ScoredWriter *writer);
