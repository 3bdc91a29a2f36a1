/* Immutable segments of a shard's term index. No function here needs the GIL.
 *
 *   segment = key_table word_sequences padding scored_postings SegmentFooter
 *
 * key_table.h, word_sequences.h and scored_terms.h describe the parts.
 *
 * A word key that is one word's own hash is *plain*. The scored postings already list nearly all rows of a plain key:
 * under the word's form, or under the same hash as a stem. So the key table holds only the *exceptions*: the rows that
 * have the word but neither term, and those that have the stem but not the word. It holds all other keys in full.
 */
#pragma once

#include "key_table.h"
#include "scored_postings.h"
#include "word_sequences.h"

/* The segment covers the rows [start, stop), of which `stored_count` were live when it was written.
 * `terms/segment.py` repeats this layout. */
typedef struct {
    uint32_t start, stop, stored_count, key_block_count;
    uint64_t key_entry_size, sequence_size, scored_offset, resident_offset;
} SegmentFooter;

typedef struct {
    SegmentFooter footer;
    KeyTable keys;
    WordSequences sequences;
    ScoredPostings scored;
    BlockChecksums blocks;
    bool is_damaged; /* Set by a lookup whose result depends on a damaged block. */
} Segment;

typedef struct {
    uint32_t row;
    Span text, metadata;
    bool is_caseless;
} Source;

/* The two keys of a word's hash are adjacent. */
static inline Key create_full_key(uint64_t hash) { return (Key){WORD_KIND, hash & ~UINT64_C(1)}; }
static inline Key create_exception_key(uint64_t hash) { return (Key){WORD_KIND, hash | 1}; }

/* Returns false unless the sizes are consistent. Postings are checked as they are read. */
bool open_segment(Segment *segment, const void *content, size_t size);

/* Both write one segment, and set `has_failed` of the output's buffer when out of memory. `footer` has `start`,
 * `stop` and `stored_count`.
 *
 * There are `stored_count` sources, with ascending rows. With `omits_keys`, only the scored postings are complete. */
void build_segment(Output *output, SegmentFooter footer, const Source *sources, const FoldingTable *table, bool omits_keys);
/* `segments` are consecutive. Rows that are clear in `liveness` are dropped. */
void merge_segments(Output *output, SegmentFooter footer, const Segment *segments, size_t segment_count,
                    const uint8_t *liveness);
