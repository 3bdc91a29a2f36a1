/* One byte per word of each row, in order, which excludes most rows that lack a phrase. Nothing here needs the GIL.
 *
 *   sequences = (fingerprint:u8* 0)* padding offset:u64[row_count / SEQUENCE_INTERVAL + 1]
 *
 * Each offset is that of a row whose distance from the segment's start is a multiple of SEQUENCE_INTERVAL.
 */
#pragma once

#include "output.h"
#include "words.h"

enum { SEQUENCE_INTERVAL = 32 };

typedef struct {
    const uint8_t *fingerprints, *end;
    const uint64_t *offsets;
} WordSequences;

/* Start zeroed, with `start_offset` set to the output's size. */
typedef struct {
    uint64_t start_offset;
    uint32_t row_count;
    Buffer offsets;
} SequenceWriter;

/* Never 0. It depends on `row`, so that two words that collide in one row do not collide in every row. */
static inline uint8_t compute_fingerprint(uint64_t hash, uint32_t row) {
    uint64_t mixed = hash * ((2 * (uint64_t)row + 1) * UINT64_C(0x9e3779b97f4a7c15));
    return ((mixed >> 32) * 255 >> 32) + 1;
}

/* Removes one row's fingerprints from the front of `input`. */
static inline Span read_sequence(Span *input) {
    const uint8_t *terminator = memchr(input->data, 0, input->size);
    Span sequence = {input->data, terminator ? (size_t)(terminator - input->data) : input->size};
    size_t size = sequence.size + (terminator != NULL);
    *input = (Span){input->data + size, input->size - size};
    return sequence;
}

void append_sequence(Buffer *sequences, const Text *text, uint32_t row);
void write_sequence(SequenceWriter *writer, Output *output, Span sequence);
void finish_sequences(SequenceWriter *writer, Output *output);

/* Returns whether the words of `row` may be a reading of the term [first, stop), which queries.h describes. */
bool may_contain_term(Span sequence, uint32_t row, const uint64_t *first, const uint64_t *stop);
