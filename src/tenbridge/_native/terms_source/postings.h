/* Immutable posting segments. No function here needs the GIL.
 *
 *   segment = Header Key[key_count] offset:u32[key_count + 1] postings padding scored_postings
 *
 * Keys ascend. A key's postings are its ascending rows, as varint differences that begin at `start`.
 * `scored_terms.h` describes the scored postings, which begin at `scored_offset`.
 */
#pragma once

#include "checksums.h"
#include "keys.h"
#include "scored_postings.h"

/* The segment covers the rows [start, stop), of which `stored_count` were live when it was written. */
typedef struct {
    uint32_t start, stop, stored_count, key_count;
    uint64_t scored_offset;
} Header;

typedef struct {
    Header header;
    const Key *keys;
    const uint32_t *offsets;
    const uint8_t *postings;
    size_t posting_bytes;
    Span scored_postings;
    BlockChecksums blocks;
    bool is_damaged; /* Set by `verify_key_range`. */
} Segment;

typedef struct {
    const uint8_t *next, *end;
    uint32_t row, stop;
} PostingReader;

/* Start zeroed, with `start`, `stop` and `stored_count` set, and end with free_writer. */
typedef struct {
    Header header;
    Buffer keys, offsets, postings;
    ScoredWriter scored;
    int omits_keys; /* A build writes only the scored postings. */
} Writer;

typedef struct {
    uint32_t row;
    Span text, metadata;
    bool is_caseless;
} Source;

/* Returns false unless the sizes are consistent. Postings are checked as they are read. */
bool open_segment(Segment *segment, const void *content, size_t size);

enum { MAX_SEARCHED_SEGMENTS = 128 };

/* Sets `indexes[i]` to the first key of `segments[i]` that is not below `key`. */
void find_key(const Segment *segments, size_t segment_count, Key key, size_t *indexes);

static inline PostingReader open_postings(const Segment *segment, size_t key_index) {
    size_t start = segment->offsets[key_index], stop = segment->offsets[key_index + 1];
    if (start > stop || stop > segment->posting_bytes) start = stop = 0;
    return (PostingReader){segment->postings + start, segment->postings + stop, segment->header.start,
                           segment->header.stop};
}

/* Verifies a read that began at `first`, the result of `find_key` for `low`, and ended at the key `last`. Of the
 * postings, it read those before `postings_end`, or none if that is NULL. */
void verify_key_range(Segment *segment, Key low, size_t first, size_t last, const uint8_t *postings_end);

/* Advances `reader->row`, which is then below the segment's `stop`. Returns false at the end. */
static inline bool read_posting(PostingReader *reader) {
    for (unsigned shift = 0; reader->next < reader->end && shift < 32; shift += 7) {
        uint8_t byte = *reader->next++;
        reader->row += (uint32_t)(byte & 127) << shift;
        if (byte < 128) return reader->row < reader->stop;
    }
    return false;
}

/* Both return false when out of memory, or if the postings exceed 4 GiB. `sources` have ascending rows. */
bool build_segment(Writer *writer, const Source *sources, size_t source_count, const FoldingTable *table);
/* `segments` are consecutive. Rows that are clear in `liveness` are dropped. */
bool merge_segments(Writer *writer, const Segment *segments, size_t segment_count, const uint8_t *liveness);

size_t measure_segment(const Writer *writer);
void copy_segment(const Writer *writer, char *output);
void free_writer(Writer *writer);
