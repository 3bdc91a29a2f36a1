/* Kernels that bound the scores of dense lists, one byte per row. Rows come in words of 64. */
#pragma once

#include "scored_terms.h"

typedef struct {
    uint32_t row, value;
} Match;

typedef struct {
    /* Adds the table's entry for each posting's impact code to its row's level. The sums must fit. Starts with the
     * code at `index`, and returns the index after the last. */
    size_t (*add_levels)(const TermList *list, size_t first_word, size_t word_count, size_t index,
                         const uint8_t table[IMPACT_CODE_COUNT], uint8_t *levels);
    /* Outputs `first` for each row of at least the positive `min_level`, with its offset added to the row. Clears
     * the levels, and returns the number of matches. The output needs one spare element. */
    size_t (*select_rows)(uint8_t *levels, size_t word_count, uint8_t min_level, Match first, Match *matches);
} BitmapKernels;

/* For the instruction set of `kernels`. */
const BitmapKernels *get_bitmap_kernels(void);
