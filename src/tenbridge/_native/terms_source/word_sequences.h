/* A fingerprint of each word of each row, in order, which excludes nearly all rows that have a phrase's words but not
 * the phrase. Nothing here needs the GIL.
 *
 *   sequences = ((ambiguous_code:u8 extension:u8)* (code:u8 [extension:u8])* 0)* padding offset:u64[row_count / SEQUENCE_INTERVAL + 1]
 *
 * A word's hash gives its code, from 1 to 127, and its extension, from 128 to 255. The extension is stored only if it
 * differs from that of the row's first word with the same code. So a word takes about 1.2 bytes, yet two words of one
 * row are confused only if both values collide.
 *
 * A row starts with the fingerprints for which that happens, or that stand for a group of an amount. Their codes have 128
 * added. Any other fingerprint proves which of the row's words it is.
 *
 * Each offset is that of a row whose distance from the segment's start is a multiple of SEQUENCE_INTERVAL.
 */
#pragma once

#include "output.h"
#include "words.h"

/* A search may load up to SEQUENCE_SLACK bytes after a sequence. */
enum { SEQUENCE_INTERVAL = 32, SEQUENCE_SLACK = 32 };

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
bool may_contain_term(Span content, uint32_t row, const uint64_t *first, const uint64_t *stop);

/* Returns whether `row` certainly has the words [first, stop) in this order. It must have each of them as a plain key. */
bool must_contain_words(Span content, uint32_t row, const uint64_t *first, const uint64_t *stop);
