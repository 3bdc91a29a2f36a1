/* Builds and merges the postings of scored_terms.h. No function here needs the GIL. */
#pragma once

#include "output.h"
#include "scored_text.h"

/* Appends the Occurrences of a text's `terms`. Call it in ascending order of `row_offset`. */
void add_scored_terms(Buffer *occurrences, const TextTerms *terms, uint32_t row_offset);

/* Both write a whole section for the rows [start, stop), at an offset that is a multiple of BITMAP_ALIGNMENT.
 * They return the offset of its resident part in the output. */
uint64_t build_scored_postings(Output *output, uint32_t start, uint32_t stop, Buffer *occurrences);
/* `parts` are consecutive, and cover at most MAX_SEGMENT_ROWS. Rows that are clear in `liveness` are dropped. */
uint64_t merge_scored_postings(Output *output, const ScoredPostings *parts, size_t part_count, const uint8_t *liveness);
