/* Kernels that bound the scores of lists, one byte per row. A `word_count` is a multiple of
 * WORDS_PER_RANK. */
#pragma once

#include "scored_terms.h"

enum { WORD_ROWS = 64, WORDS_PER_RANK = RANK_INTERVAL / WORD_ROWS };

typedef struct {
    uint32_t row, value;
} Match;

typedef struct {
    const uint8_t *codes;
    size_t count;
} CodeRange;

/* Selects the impact codes whose length level is below that of their frequency level here. */
typedef struct {
    uint8_t lengths[FREQUENCY_LEVEL_COUNT];
} LengthLimits;

typedef struct {
    /* Outputs the table's entry for each code. It reads and writes up to WORD_ROWS bytes beyond `count`. */
    void (*translate_codes)(const uint8_t *codes, size_t count, const uint8_t table[IMPACT_CODE_COUNT], uint8_t *entries);
    /* Adds consecutive `entries` to the levels of the set bits, and reads up to WORD_ROWS more. The sums saturate. */
    void (*add_levels)(const uint64_t *bitmap, size_t word_count, const uint8_t *entries, uint8_t *levels);
    /* Outputs `first` for each row of at least the positive `min_level`, with its offset added to the row. Clears
     * the levels, and returns the number of matches. The output needs one spare element. */
    size_t (*select_rows)(uint8_t *levels, size_t word_count, uint8_t min_level, Match first, Match *matches);
    /* Outputs one bit per code, set if `limits` selects it. It reads and writes up to WORD_ROWS codes beyond `count`. */
    void (*select_codes)(const uint8_t *codes, size_t count, const LengthLimits *limits, uint64_t *code_bits);
    /* Outputs the postings of a dense list whose `code_bits` are set, and returns their count, or more than `max_count` if
     * they do not fit. `bitmap` starts at `first_row`. `code_bits` has a bit for each row and a spare word, and `postings`
     * a spare element. */
    size_t (*extract_postings)(const uint64_t *bitmap, size_t word_count, uint32_t first_row, CodeRange range,
                               const uint64_t *code_bits, uint32_t *postings, size_t max_count);
    /* Refining one match costs as much as a pass over the levels of this many rows. */
    size_t rows_per_match;
} BitmapKernels;

static inline void add_level(uint8_t *sum, uint8_t level) {
    unsigned total = *sum + level;
    *sum = total | -(total >> 8);
}

/* For the instruction set of `kernels`. */
const BitmapKernels *get_bitmap_kernels(void);
