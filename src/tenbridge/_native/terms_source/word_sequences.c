#include "word_sequences.h"

#include "queries.h"

void append_sequence(Buffer *sequences, const Text *text, uint32_t row) {
    if (!reserve_bytes(sequences, text->end - text->words)) return;
    for (const Word *word = text->words; word < text->end; word++)
        sequences->data[sequences->size++] = compute_fingerprint(word->hash, row);
}

static void add_offset(SequenceWriter *writer, const Output *output) {
    if (writer->row_count++ % SEQUENCE_INTERVAL == 0)
        append_bytes(&writer->offsets, &(uint64_t){output->size - writer->start_offset}, sizeof(uint64_t));
}

void write_sequence(SequenceWriter *writer, Output *output, Span sequence) {
    add_offset(writer, output);
    write_bytes(output, sequence.data, sequence.size);
    write_bytes(output, &(uint8_t){0}, 1);
}

void finish_sequences(SequenceWriter *writer, Output *output) {
    add_offset(writer, output);
    write_padding(output, sizeof(uint64_t));
    write_buffer(output, &writer->offsets);
}

/* Returns whether the words from `next` on continue with the steps in [value, stop). */
static bool may_continue_reading(const uint8_t *next, const uint8_t *end, uint32_t row, const uint64_t *value,
                                 const uint64_t *stop) {
    for (; value < stop; next++) {
        bool has_match = false;
        for (const uint64_t *step_stop = find_step_stop(value, stop); value < step_stop; value++)
            has_match |= next < end && compute_fingerprint(*value, row) == *next && *value >= MARKER_COUNT;
        if (!has_match) return false;
    }
    return true;
}

static bool may_contain_reading(Span sequence, uint32_t row, const uint64_t *first, const uint64_t *stop) {
    if (first == stop) return true;
    const uint8_t *end = sequence.data + sequence.size;
    for (const uint64_t *value = first, *step_stop = find_step_stop(first, stop); value < step_stop; value++) {
        if (*value < MARKER_COUNT) continue;
        uint8_t fingerprint = compute_fingerprint(*value, row);
        for (const uint8_t *next = sequence.data; (next = memchr(next, fingerprint, end - next));)
            if (may_continue_reading(++next, end, row, step_stop, stop)) return true;
    }
    return false;
}

bool may_contain_term(Span sequence, uint32_t row, const uint64_t *first, const uint64_t *stop) {
    for (const uint64_t *value = first; value < stop; value++) {
        if (*value != NEXT_READING) continue;
        if (may_contain_reading(sequence, row, first, value)) return true;
        first = value + 1;
    }
    return may_contain_reading(sequence, row, first, stop);
}
