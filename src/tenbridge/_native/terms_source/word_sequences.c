#include "word_sequences.h"

#include "queries.h"

enum { CODE_COUNT = 128, MAX_SEARCHED_BYTES = 384 };

typedef struct {
    uint8_t code, extension;
} Fingerprint;

/* It depends on `row`, so that two words that collide in one row do not collide in every row. */
static inline Fingerprint compute_fingerprint(uint64_t hash, uint32_t row) {
    uint64_t scaled = (hash * ((2 * (uint64_t)row + 1) * UINT64_C(0x9e3779b97f4a7c15)) >> 32) * (CODE_COUNT - 1);
    return (Fingerprint){(scaled >> 32) + 1, (uint32_t)scaled >> 25 | CODE_COUNT};
}

/* Returns the end of the fingerprints that it has written. Only elements of `hashes` with a bit in `is_used` are read. */
static uint8_t *write_ambiguous_fingerprints(uint8_t *next, const Text *text, uint32_t row) {
    uint64_t hashes[CODE_COUNT * CODE_COUNT], is_used[CODE_COUNT * CODE_COUNT / 64] = {0};
    uint64_t is_written[CODE_COUNT * CODE_COUNT / 64] = {0};
    for (const Word *word = text->words; word < text->end; word++) {
        Fingerprint fingerprint = compute_fingerprint(word->hash, row);
        size_t index = fingerprint.code * CODE_COUNT + fingerprint.extension % CODE_COUNT;
        bool has_collision = is_used[index / 64] >> index % 64 & 1 && hashes[index] != word->hash;
        is_used[index / 64] |= UINT64_C(1) << index % 64, hashes[index] = word->hash;
        if (is_written[index / 64] >> index % 64 & 1 || !(has_collision || word->continues_amount || word[1].continues_amount)) continue;
        is_written[index / 64] |= UINT64_C(1) << index % 64;
        *next++ = fingerprint.code + CODE_COUNT, *next++ = fingerprint.extension;
    }
    return next;
}

void append_sequence(Buffer *sequences, const Text *text, uint32_t row) {
    if (!reserve_bytes(sequences, 4 * (text->end - text->words) + 1)) return;
    uint8_t first_extensions[CODE_COUNT] = {0}, *next = write_ambiguous_fingerprints(sequences->data + sequences->size, text, row);
    for (const Word *word = text->words; word < text->end; word++) {
        Fingerprint fingerprint = compute_fingerprint(word->hash, row);
        uint8_t *first = &first_extensions[fingerprint.code];
        *first = *first ? *first : fingerprint.extension;
        next[0] = fingerprint.code, next[1] = fingerprint.extension;
        next += 1 + (fingerprint.extension != *first);
    }
    sequences->size = next - sequences->data;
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

typedef struct {
    const uint8_t *start, *end;
    uint32_t row;
    bool has_stored_set;
    uint8_t stored_set[CODE_COUNT][CODE_COUNT / 8]; /* A bit for each stored pair of code and extension */
} Sequence;

static inline bool has_extension(const Sequence *sequence, const uint8_t *word) {
    return word + 1 < sequence->end && word[1] >= CODE_COUNT;
}

typedef uint8_t Bytes __attribute__((vector_size(16), aligned(1)));
_Static_assert(sizeof(Bytes) + 2 <= SEQUENCE_SLACK, "vectors are loaded beyond a sequence");

static inline bool has_set_byte(Bytes bytes) {
    uint64_t halves[2];
    memcpy(halves, &bytes, sizeof halves);
    return halves[0] | halves[1];
}

/* A long sequence builds a set once, because its words may need this many times. */
static bool is_extension_stored(Sequence *sequence, Fingerprint fingerprint) {
    if (sequence->end - sequence->start <= MAX_SEARCHED_BYTES) {
        const Bytes lanes = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16};
        Bytes matches = {0};
        for (const uint8_t *next = sequence->start; next < sequence->end; next += sizeof(Bytes)) {
            uint8_t remaining_size = sequence->end - next < UINT8_MAX ? sequence->end - next : UINT8_MAX;
            matches |= (Bytes)((*(const Bytes *)next == fingerprint.code) & (*(const Bytes *)(next + 1) == fingerprint.extension) &
                               (lanes < remaining_size));
        }
        return has_set_byte(matches);
    }
    if (!sequence->has_stored_set) {
        memset(sequence->stored_set, 0, sizeof sequence->stored_set);
        for (const uint8_t *word = sequence->start; word < sequence->end; word++)
            if (has_extension(sequence, word)) sequence->stored_set[*word % CODE_COUNT][word[1] % CODE_COUNT / 8] |= 1 << word[1] % 8;
        sequence->has_stored_set = true;
    }
    return sequence->stored_set[fingerprint.code][fingerprint.extension % CODE_COUNT / 8] >> fingerprint.extension % 8 & 1;
}

/* An extension that is left out differs from all that are stored with the same code. */
static inline bool may_be_word(Sequence *sequence, const uint8_t *word, Fingerprint fingerprint) {
    if (word == sequence->end || *word != fingerprint.code) return false;
    return has_extension(sequence, word) ? word[1] == fingerprint.extension : !is_extension_stored(sequence, fingerprint);
}

/* Returns whether the words after `word` continue with the steps in [value, stop). */
static inline bool may_continue_reading(Sequence *sequence, const uint8_t *word, const uint64_t *value, const uint64_t *stop) {
    while (value < stop) {
        word += 1 + has_extension(sequence, word);
        bool has_match = false;
        for (const uint64_t *step_stop = find_step_stop(value, stop); value < step_stop; value++)
            has_match |= *value >= MARKER_COUNT && may_be_word(sequence, word, compute_fingerprint(*value, sequence->row));
        if (!has_match) return false;
    }
    return true;
}

/* Has no branch per word, and rejects most rows. The bytes after the sequence can only make it accept one. */
static inline bool has_adjacent_codes(const Sequence *sequence, Fingerprint first, Fingerprint second) {
    Bytes matches = {0};
    for (const uint8_t *next = sequence->start; next < sequence->end; next += sizeof(Bytes)) {
        Bytes current = *(const Bytes *)next, following = *(const Bytes *)(next + 1), third = *(const Bytes *)(next + 2);
        matches |= (Bytes)((current == first.code) &
                           ((following == second.code) | ((following == first.extension) & (third == second.code))));
    }
    return has_set_byte(matches);
}

/* [value, stop) are the steps after the word `first`. */
static inline bool may_have_pair(const Sequence *sequence, Fingerprint first, const uint64_t *value, const uint64_t *stop) {
    if (value == stop) return true;
    for (const uint64_t *step_stop = find_step_stop(value, stop); value < step_stop; value++)
        if (*value >= MARKER_COUNT && has_adjacent_codes(sequence, first, compute_fingerprint(*value, sequence->row))) return true;
    return false;
}

static bool may_contain_reading(Sequence *sequence, const uint64_t *first, const uint64_t *stop) {
    if (first == stop) return true;
    for (const uint64_t *value = first, *step_stop = find_step_stop(first, stop); value < step_stop; value++) {
        if (*value < MARKER_COUNT) continue;
        Fingerprint fingerprint = compute_fingerprint(*value, sequence->row);
        if (!may_have_pair(sequence, fingerprint, step_stop, stop)) continue;
        for (const uint8_t *word = sequence->start; (word = memchr(word, fingerprint.code, sequence->end - word)); word++)
            if (may_continue_reading(sequence, word, step_stop, stop) && may_be_word(sequence, word, fingerprint)) return true;
    }
    return false;
}

static inline void open_sequence(Sequence *sequence, Span content, uint32_t row) {
    sequence->start = content.data, sequence->end = content.data + content.size;
    while (sequence->start < sequence->end && *sequence->start >= CODE_COUNT) sequence->start++;
    sequence->row = row, sequence->has_stored_set = false;
}

bool must_contain_words(Span content, uint32_t row, const uint64_t *first, const uint64_t *stop) {
    Sequence sequence;
    open_sequence(&sequence, content, row);
    for (const uint64_t *value = first; value < stop && sequence.start > content.data; value++) {
        Fingerprint fingerprint = compute_fingerprint(*value, row);
        for (const uint8_t *pair = content.data; pair + 1 < sequence.start; pair += 2)
            if (pair[0] == fingerprint.code + CODE_COUNT && pair[1] == fingerprint.extension) return false;
    }
    return may_contain_reading(&sequence, first, stop);
}

bool may_contain_term(Span content, uint32_t row, const uint64_t *first, const uint64_t *stop) {
    Sequence sequence;
    open_sequence(&sequence, content, row);
    for (const uint64_t *value = first; value < stop; value++) {
        if (*value != NEXT_READING) continue;
        if (may_contain_reading(&sequence, first, value)) return true;
        first = value + 1;
    }
    return may_contain_reading(&sequence, first, stop);
}
