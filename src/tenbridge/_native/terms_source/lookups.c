#include "lookups.h"

#include "metadata_keys.h"
#include "queries.h"

static inline bool is_complete(const RowSet *rows) { return (rows->stops_at_first && rows->count) || rows->has_failed; }

static inline bool is_eligible(const RowSet *rows, size_t row) {
    return row < rows->row_count && (!rows->mask || rows->mask[row >> 3] >> (row & 7) & 1);
}

static bool add_first_row(RowSet *rows, size_t row) {
    if (!is_eligible(rows, row)) return true;
    if (rows->stops_at_first) return rows->count = 1, false;
    if (!(rows->bitmap = calloc(measure_row_bitmap(rows->row_count), 1))) return rows->has_failed = true, false;
    rows->bitmap[row / 64] |= UINT64_C(1) << row % 64;
    return true;
}

/* Returns whether further rows are needed. */
static inline bool add_row(RowSet *rows, size_t row) {
    if (!rows->bitmap) return add_first_row(rows, row);
    if (row < rows->row_count) rows->bitmap[row / 64] |= UINT64_C(1) << row % 64;
    return true;
}

/* Like `add_row`, for `first_row` plus the index of each bit. */
static inline bool add_rows(RowSet *rows, size_t first_row, uint64_t bits) {
    for (; bits && !rows->bitmap; bits &= bits - 1)
        if (!add_first_row(rows, first_row + __builtin_ctzll(bits))) return false;
    if (!bits || first_row >= rows->row_count) return true;
    rows->bitmap[first_row / 64] |= bits << first_row % 64;
    rows->bitmap[first_row / 64 + 1] |= bits >> 1 >> (63 - first_row % 64);
    return true;
}

void finish_row_set(RowSet *rows) {
    if (!rows->bitmap) return;
    size_t last = rows->row_count / 64, mask_size = (rows->row_count + 7) / 8;
    rows->bitmap[last] &= (UINT64_C(1) << rows->row_count % 64) - 1, rows->bitmap[last + 1] = 0;
    for (size_t index = 0; index <= last; index++) {
        uint64_t mask = 0;
        if (!rows->bitmap[index]) continue;
        if (index < last) memcpy(&mask, rows->mask + 8 * index, 8);
        else memcpy(&mask, rows->mask + 8 * index, mask_size - 8 * index);
        rows->count += __builtin_popcountll(rows->bitmap[index] &= mask);
    }
}

static inline void verify_read(Segment *segment, const void *start, const void *stop) {
    segment->is_damaged |= !verify_blocks(&segment->blocks, start, stop);
}

static bool is_key_visible(Key key, Span fields) {
    if (!fields.data || !is_identifier_key(key)) return true;
    for (size_t offset = 0; offset + sizeof key.value <= fields.size; offset += sizeof key.value)
        if (!memcmp(fields.data + offset, &key.value, sizeof key.value)) return true;
    return false;
}

static inline PostingReader open_postings(const Segment *segment, const KeyCursor *cursor) {
    return (PostingReader){cursor->postings, cursor->next, segment->footer.start, segment->footer.stop};
}

/* Adds the rows of the keys from `low` to `high`. The postings of an exception key go to `exceptions` instead. */
static void add_key_rows(RowSet *rows, Segment *segment, Key low, Key high, Span visible_fields, PostingReader *exceptions) {
    KeyCursor cursor = seek_key(&segment->keys, low, &segment->blocks, &segment->is_damaged);
    const uint8_t *start = cursor.next, *read_end = start;
    while (!is_complete(rows) && cursor.next < cursor.end) {
        bool is_valid = read_key_entry(&cursor);
        read_end = cursor.postings;
        if (!is_valid || compare_keys(cursor.key, high) > 0) break;
        if (compare_keys(cursor.key, low) < 0 || !is_key_visible(cursor.key, visible_fields)) continue;
        PostingReader reader = open_postings(segment, &cursor);
        if (exceptions && cursor.key.value & 1) {
            *exceptions = reader;
            break;
        }
        while (read_posting(&reader) && add_row(rows, reader.row)) continue;
        read_end = reader.next;
    }
    verify_read(segment, start, read_end);
}

static TermList find_list(Segment *segment, uint64_t hash) {
    const ScoredPostings *scored = &segment->scored;
    TermList list = {0};
    if (find_long_list(scored, hash, &list)) return list;
    const uint32_t *bucket = scored->directory + find_term_bucket(hash, scored->bucket_count);
    size_t first = bucket[0], stop = bucket[1];
    verify_read(segment, bucket, bucket + 2);
    if (first >= stop || stop > scored->footer.term_count) return list;
    for (size_t index = first; index < stop; index++)
        if (scored->entries[index].hash == hash) list = open_short_list(scored, scored->entries + index);
    verify_read(segment, scored->entries + first, scored->entries + stop + 1);
    return list;
}

/* Adds the rows that are in exactly one of the term's list and `exceptions`. */
static void add_term_rows(RowSet *rows, Segment *segment, uint64_t hash, PostingReader exceptions) {
    const uint8_t *start = exceptions.next;
    const TermList list = find_list(segment, hash);
    size_t first_row = segment->footer.start, row_count = segment->footer.stop - first_row, index = 0;
    bool has_exception = read_posting(&exceptions), is_open = true;
    for (size_t offset = 0; list.bitmap && is_open && offset < row_count; offset += 64) {
        uint64_t bits = list.bitmap[offset / 64];
        for (; has_exception && exceptions.row < first_row + offset + 64; has_exception = read_posting(&exceptions))
            bits ^= UINT64_C(1) << (exceptions.row - first_row) % 64;
        is_open = add_rows(rows, first_row + offset, bits);
    }
    while (list.postings && is_open && index < list.count) {
        size_t row = first_row + (list.postings[index++] >> IMPACT_BITS);
        for (; has_exception && exceptions.row < row; has_exception = read_posting(&exceptions)) add_row(rows, exceptions.row);
        if (has_exception && exceptions.row == row) has_exception = read_posting(&exceptions);
        else is_open = add_row(rows, row);
    }
    for (; is_open && has_exception; has_exception = read_posting(&exceptions)) is_open = add_row(rows, exceptions.row);
    if (start) verify_read(segment, start, exceptions.next);
    if (list.postings) verify_read(segment, list.postings, list.postings + index);
}

void add_range_rows(RowSet *rows, Segment *segment, KeyRange range, Span visible_fields) {
    if (is_complete(rows)) return;
    if (range.field != WORD_KIND)
        return add_key_rows(rows, segment, (Key){range.field, range.low}, (Key){range.field, range.high}, visible_fields, NULL);
    const ScoredPostings *scored = &segment->scored;
    uint64_t form_hash = hash_form(range.low);
    prefetch_block(&segment->blocks, scored->directory + find_term_bucket(range.low, scored->bucket_count));
    prefetch_block(&segment->blocks, scored->directory + find_term_bucket(form_hash, scored->bucket_count));
    PostingReader exceptions = {0};
    add_key_rows(rows, segment, create_full_key(range.low), create_exception_key(range.low), visible_fields, &exceptions);
    if (!is_complete(rows)) add_term_rows(rows, segment, range.low, exceptions);
    if (!is_complete(rows)) add_term_rows(rows, segment, form_hash, (PostingReader){0});
}

typedef bool (*SequenceTest)(Span content, uint32_t row, const uint64_t *first, const uint64_t *stop);

/* Tests the eligible rows among [first_row, stop_row), whose sequences start at `offset`. */
static void add_sequence_rows(RowSet *rows, Segment *segment, const uint64_t *offset, size_t first_row, size_t stop_row,
                              SequenceTest test, const uint64_t *first, const uint64_t *stop) {
    while (stop_row > first_row && !is_eligible(rows, stop_row - 1)) stop_row--;
    if (stop_row == first_row) return;
    const WordSequences *sequences = &segment->sequences;
    size_t size = sequences->end - sequences->fingerprints, position = *offset;
    position = position < size ? position : size;
    Span input = {sequences->fingerprints + position, size - position};
    for (size_t row = first_row; row < stop_row; row++) {
        Span sequence = read_sequence(&input);
        if (is_eligible(rows, row) && test(sequence, row, first, stop)) add_row(rows, row);
    }
    verify_read(segment, offset, offset + 1);
    verify_read(segment, sequences->fingerprints + position, input.data);
}

static void test_sequences(RowSet *rows, Segment *segment, SequenceTest test, const uint64_t *first, const uint64_t *stop) {
    const uint64_t *offset = segment->sequences.offsets;
    for (size_t row = segment->footer.start, stop_row = segment->footer.stop; row < stop_row; row += SEQUENCE_INTERVAL)
        add_sequence_rows(rows, segment, offset++, row, row + SEQUENCE_INTERVAL < stop_row ? row + SEQUENCE_INTERVAL : stop_row, test, first, stop);
}

static void add_full_key_rows(RowSet *rows, Segment *segment, const uint64_t *first, const uint64_t *stop) {
    for (const uint64_t *value = first; value < stop; value++)
        if (*value >= MARKER_COUNT) add_key_rows(rows, segment, create_full_key(*value), create_full_key(*value), (Span){0}, NULL);
}

/* A sequence has only the plain keys. So a row with any other key of the term may contain it too. */
void add_phrase_rows(RowSet *rows, Segment *segment, const uint64_t *first, const uint64_t *stop) {
    add_full_key_rows(rows, segment, first, stop);
    test_sequences(rows, segment, may_contain_term, first, stop);
}

void add_proven_rows(RowSet *rows, Segment *segment, const uint64_t *first, const uint64_t *stop) {
    RowSet unproven = {.mask = rows->mask, .row_count = rows->row_count};
    add_full_key_rows(&unproven, segment, first, stop);
    test_sequences(rows, segment, must_contain_words, first, stop);
    size_t stop_row = segment->footer.stop < rows->row_count ? segment->footer.stop : rows->row_count;
    for (size_t index = segment->footer.start / 64; rows->bitmap && unproven.bitmap && index <= stop_row / 64; index++)
        rows->bitmap[index] &= ~unproven.bitmap[index];
    rows->has_failed |= unproven.has_failed;
    free(unproven.bitmap);
}
