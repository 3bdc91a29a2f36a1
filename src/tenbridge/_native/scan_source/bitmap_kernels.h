/* Kernels that bound the scores of lists, one byte per row. A `word_count` is a multiple of
 * WORDS_PER_RANK. */
#pragma once

#include "scored_terms.h"

enum { WORD_ROWS = 64, WORDS_PER_RANK = RANK_INTERVAL / WORD_ROWS };

typedef struct {
    uint32_t row, value;
} Match;

typedef struct {
    /* Outputs the table's entry for each code. It reads and writes up to WORD_ROWS bytes beyond `count`. */
    void (*translate_codes)(const uint8_t *codes, size_t count, const uint8_t table[IMPACT_CODE_COUNT], uint8_t *entries);
    /* Adds consecutive `entries` to the levels of the set bits, and reads up to WORD_ROWS more. The sums must fit. */
    void (*add_levels)(const uint64_t *bitmap, size_t word_count, const uint8_t *entries, uint8_t *levels);
    /* Outputs `first` for each row of at least the positive `min_level`, with its offset added to the row. Clears
     * the levels, and returns the number of matches. The output needs one spare element. */
    size_t (*select_rows)(uint8_t *levels, size_t word_count, uint8_t min_level, Match first, Match *matches);
    /* Refining one match costs as much as a pass over the levels of this many rows. */
    size_t rows_per_match;
} BitmapKernels;

/* For the instruction set of `kernels`. */
const BitmapKernels *get_bitmap_kernels(void);
