/* Builds and merges the postings of scored_terms.h. No function here needs the GIL. */
#pragma once

#include "output.h"
#include "scored_text.h"

/* Yields a list's postings in ascending order, whatever its form. */
typedef struct {
    TermList list;
    size_t index, word_index, word_count;
    uint64_t bits;
} ListReader;

static inline ListReader open_list_reader(const ScoredPostings *scored, TermList list) {
    return (ListReader){.list = list, .word_count = measure_bitmap(scored->footer.stop - scored->footer.start) / 8};
}

/* Returns false at the end. Without `has_code`, the impact codes of a dense list are not read. */
static inline bool read_scored_posting(ListReader *reader, bool has_code, uint32_t *posting) {
    if (reader->index == reader->list.count) return false;
    if (!reader->list.bitmap) return *posting = reader->list.postings[reader->index++], true;
    while (!reader->bits) {
        if (reader->word_index == reader->word_count) return false;
        reader->bits = reader->list.bitmap[reader->word_index++];
    }
    *posting = (uint32_t)(64 * (reader->word_index - 1) + __builtin_ctzll(reader->bits)) << IMPACT_BITS |
               (has_code ? reader->list.codes[reader->index] : 0);
    reader->bits &= reader->bits - 1, reader->index++;
    return true;
}

/* Appends the Occurrences of a text's `terms`. Call it in ascending order of `row_offset`. */
void add_scored_terms(Buffer *occurrences, const TextTerms *terms, uint32_t row_offset);

/* Both write a whole section for the rows [start, stop), at an offset that is a multiple of BITMAP_ALIGNMENT.
 * They return the offset of its resident part in the output. */
uint64_t build_scored_postings(Output *output, uint32_t start, uint32_t stop, Buffer *occurrences);
/* `parts` are consecutive, and cover at most MAX_SEGMENT_ROWS. Rows that are clear in `liveness` are dropped. */
uint64_t merge_scored_postings(Output *output, const ScoredPostings *parts, size_t part_count, const uint8_t *liveness);
