/* A sorted table of keys and their rows. No function here needs the GIL.
 *
 *   table    = entry* padding KeyBlock*
 *   entry    = tag:u8 [size:varint] difference:u8[1..8] [value:u64] postings:u8[size]
 *
 * `difference` is that from the previous key's value, or from its field if the fields differ. The postings are
 * ascending rows, as varint differences that begin at the segment's start. Integers are little-endian.
 */
#pragma once

#include "checksums.h"
#include "keys.h"
#include "output.h"

/* Decoding can start at `offset`, where `previous_key` is the key of the previous entry. */
typedef struct {
    Key previous_key;
    uint64_t offset;
} KeyBlock;

/* Reading an entry may load up to KEY_TABLE_SLACK bytes after `end`. */
enum { KEY_TABLE_SLACK = 24 };

typedef struct {
    const uint8_t *entries, *end;
    const KeyBlock *blocks;
    size_t block_count;
} KeyTable;

/* After `read_key_entry`, the postings of `key` are [postings, next). */
typedef struct {
    Key key;
    const uint8_t *postings, *next, *end;
} KeyCursor;

typedef struct {
    const uint8_t *next, *end;
    uint32_t row, stop;
} PostingReader;

/* Start zeroed. The table must be the first part of the output. */
typedef struct {
    Key previous_key;
    uint64_t next_block_offset;
    uint32_t previous_row;
    Buffer postings, blocks;
} KeyWriter;

/* Returns a cursor at or before the first key that is not below `key`. Sets `is_damaged` if that may be wrong. */
KeyCursor seek_key(const KeyTable *table, Key key, const BlockChecksums *checksums, bool *is_damaged);

enum { DIFFERENCE_MASK = 7, NEW_FIELD = 8, NEW_VALUE = 16, SIZE_SHIFT = 5, MAX_TAG_SIZE = 7, MAX_VARINT_BYTES = 5 };

/* Returns false at the end, or if the entry exceeds the table. */
static inline bool read_key_entry(KeyCursor *cursor) {
    const uint8_t *next = cursor->next;
    if (next >= cursor->end) return false;
    uint8_t tag = *next++;
    uint64_t size = tag >> SIZE_SHIFT, difference;
    for (unsigned shift = 0, byte = 128; !(tag >> SIZE_SHIFT) && byte >= 128 && shift < 32; shift += 7)
        size |= (uint64_t)((byte = *next++) & 127) << shift;
    memcpy(&difference, next, sizeof difference);
    difference &= UINT64_MAX >> 8 * (DIFFERENCE_MASK - (tag & DIFFERENCE_MASK));
    next += (tag & DIFFERENCE_MASK) + 1;
    if (tag & NEW_FIELD) cursor->key.field += difference;
    else cursor->key.value += difference;
    if (tag & NEW_VALUE) memcpy(&cursor->key.value, next, sizeof(uint64_t)), next += sizeof(uint64_t);
    bool is_inside = next <= cursor->end && size <= (size_t)(cursor->end - next);
    cursor->postings = is_inside ? next : cursor->end;
    cursor->next = is_inside ? next + size : cursor->end;
    return is_inside;
}

/* Advances `reader->row`, which is then below the segment's `stop`. Returns false at the end. */
static inline bool read_posting(PostingReader *reader) {
    for (unsigned shift = 0; reader->next < reader->end && shift < 32; shift += 7) {
        uint8_t byte = *reader->next++;
        reader->row += (uint32_t)(byte & 127) << shift;
        if (byte < 128) return reader->row < reader->stop;
    }
    return false;
}

static inline uint8_t *encode_varint(uint8_t *output, uint32_t value) {
    for (; value >= 128; value >>= 7) *output++ = value | 128;
    *output++ = value;
    return output;
}

/* `row_offset` counts from the segment's start, and ascends until `write_key_entry`. */
static inline void add_key_posting(KeyWriter *writer, uint32_t row_offset) {
    Buffer *postings = &writer->postings;
    if (!reserve_bytes(postings, MAX_VARINT_BYTES)) return;
    postings->size = encode_varint(postings->data + postings->size, row_offset - writer->previous_row) - postings->data;
    writer->previous_row = row_offset;
}

/* Writes `key` with the postings that were added since the previous key, if there are any. */
void write_key_entry(KeyWriter *writer, Output *output, Key key);

/* Writes the blocks, frees the writer, and returns the number of blocks. */
size_t finish_key_table(KeyWriter *writer, Output *output);
