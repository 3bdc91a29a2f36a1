#include "postings.h"

#include <stdlib.h>
#include <string.h>

#include "hash.h"
#include "metadata_keys.h"

enum { MAX_VARINT_BYTES = 5, MIN_SLOT_COUNT = 256, MIN_INTERPOLATED_KEY_COUNT = 1 << 16, INTERPOLATION_STEPS = 3 };

bool open_segment(Segment *segment, const void *content, size_t size) {
    if (size < sizeof(Header) || (uintptr_t)content % _Alignof(Key)) return false;
    Header header = *(const Header *)content;
    size_t posting_start = sizeof header + (size_t)header.key_count * (sizeof(Key) + sizeof(uint32_t)) + sizeof(uint32_t);
    if (header.scored_offset < posting_start || header.scored_offset > size || header.start > header.stop) return false;
    const Key *keys = (const Key *)((const Header *)content + 1);
    *segment = (Segment){header, keys, (const uint32_t *)(keys + header.key_count),
                         (const uint8_t *)content + posting_start, header.scored_offset - posting_start,
                         {(const uint8_t *)content + header.scored_offset, size - header.scored_offset}, {0}, false};
    return true;
}

/* The words come first. Every search for their end reads the same pages, which therefore stay in memory. */
static size_t count_words(const Segment *segment) {
    size_t low = 0, high = segment->header.key_count;
    while (low < high) {
        size_t middle = low + (high - low) / 2;
        if (segment->keys[middle].field == WORD_KIND) low = middle + 1;
        else high = middle;
    }
    return low;
}

/* Sets a short range of keys that holds the position of the word `hash`. Hashes are uniform, so this reads two or
 * three pages where a binary search reads ten, each perhaps from disk. Other values only lengthen the range. */
static void narrow_word_search(const Segment *segment, uint64_t hash, size_t *first, size_t *size) {
    const Key *keys = segment->keys;
    size_t count = count_words(segment);
    *first = *size = 0;
    if (!count) return;
    double density = count * 0x1p-64, position = hash * density;
    size_t index;
    for (int step = 0;; step++) {
        index = position <= 0 ? 0 : position >= count - 1 ? count - 1 : (size_t)position;
        if (step == INTERPOLATION_STEPS - 1) break;
        position = index + ((double)hash - (double)keys[index].value) * density;
    }
    for (size_t radius = 16;; radius *= 4) {
        size_t low = index > radius ? index - radius : 0, high = count - index > radius ? index + radius : count;
        if ((low == 0 || keys[low - 1].value < hash) && (high == count || keys[high].value >= hash)) {
            *first = low, *size = high - low;
            return;
        }
    }
}

/* The searches advance in step, so that their cache misses overlap. */
void find_key(const Segment *segments, size_t segment_count, Key key, size_t *indexes) {
    size_t sizes[MAX_SEARCHED_SEGMENTS], remaining = 0;
    for (size_t i = 0; i < segment_count; i++) {
        indexes[i] = 0;
        sizes[i] = segments[i].header.key_count;
        if (key.field == WORD_KIND && sizes[i] >= MIN_INTERPOLATED_KEY_COUNT)
            narrow_word_search(&segments[i], key.value, &indexes[i], &sizes[i]);
        remaining |= sizes[i];
    }
    while (remaining) {
        remaining = 0;
        for (size_t i = 0; i < segment_count; i++) __builtin_prefetch(segments[i].keys + indexes[i] + sizes[i] / 2);
        for (size_t i = 0; i < segment_count; i++) {
            if (!sizes[i]) continue;
            size_t half = sizes[i] / 2;
            bool is_below = compare_keys(segments[i].keys[indexes[i] + half], key) < 0;
            indexes[i] += is_below ? half + 1 : 0;
            remaining |= sizes[i] = is_below ? sizes[i] - half - 1 : half;
        }
    }
}

void verify_key_range(Segment *segment, Key low, size_t first, size_t last, const uint8_t *postings_end) {
    const BlockChecksums *blocks = &segment->blocks;
    if (!blocks->checksums) return;
    const Key *keys = segment->keys;
    size_t count = segment->header.key_count, stop = last + (last < count);
    /* The two keys around `low` prove the result of the search, whatever else it has read. */
    bool is_bracketed = (!first || compare_keys(keys[first - 1], low) < 0) &&
                        (first == count || compare_keys(keys[first], low) >= 0);
    const uint8_t *postings_start = postings_end ? open_postings(segment, first).next : NULL;
    segment->is_damaged |= !is_bracketed || !verify_blocks(blocks, keys + first - (first > 0), keys + stop) ||
                           !verify_blocks(blocks, segment->offsets + first, segment->offsets + stop + 1) ||
                           (postings_end && !verify_blocks(blocks, postings_start, postings_end));
}

static inline void append_varint(Buffer *buffer, uint32_t value) {
    if (!reserve_bytes(buffer, MAX_VARINT_BYTES)) return;
    uint8_t *output = buffer->data + buffer->size;
    for (; value >= 128; value >>= 7) *output++ = value | 128;
    *output++ = value;
    buffer->size = output - buffer->data;
}

/* Adds `key` for the postings appended since `offset`, if there are any. */
static void finish_key(Writer *writer, Key key, uint32_t offset) {
    if (offset == writer->postings.size) return;
    append_bytes(&writer->keys, &key, sizeof key);
    append_bytes(&writer->offsets, &offset, sizeof offset);
    writer->header.key_count++;
}

static bool finish_segment(Writer *writer) {
    uint32_t offset = writer->postings.size;
    append_bytes(&writer->offsets, &offset, sizeof offset);
    bool fits_offsets = offset == writer->postings.size;
    append_bytes(&writer->postings, &(uint32_t){0}, sizeof(uint32_t) - offset % sizeof(uint32_t));
    writer->header.scored_offset = sizeof(Header) + writer->keys.size + writer->offsets.size + writer->postings.size;
    return fits_offsets &&
           !(writer->keys.has_failed || writer->offsets.has_failed || writer->postings.has_failed);
}

static ScoredHeader get_scored_header(const Writer *writer) {
    return create_scored_header(&writer->scored, writer->header.start, writer->header.stop);
}

size_t measure_segment(const Writer *writer) {
    return writer->header.scored_offset + measure_scored_postings(get_scored_header(writer));
}

void copy_segment(const Writer *writer, char *output) {
    memcpy(output, &writer->header, sizeof(Header));
    output += sizeof(Header);
    const Buffer *buffers[] = {&writer->keys, &writer->offsets, &writer->postings};
    for (size_t i = 0; i < 3; output += buffers[i++]->size)
        if (buffers[i]->size) memcpy(output, buffers[i]->data, buffers[i]->size);
    copy_scored_postings(&writer->scored, get_scored_header(writer), output);
}

void free_writer(Writer *writer) {
    free(writer->keys.data);
    free(writer->offsets.data);
    free(writer->postings.data);
    free_scored_writer(&writer->scored);
}

/* Building */

/* Sources are read in descending order, so the chain from `head` has ascending rows. */
typedef struct {
    Key key;
    uint32_t head, row; /* `head` is an occurrence's index plus 1, and 0 in an empty slot. */
} Slot;

typedef struct {
    uint32_t row, next;
} Occurrence;

typedef struct {
    Slot *slots;
    size_t slot_count, key_count;
    Buffer occurrences;
    uint32_t row;
} Builder;

/* A word's slot follows the high bits of its hash, so the table holds the words nearly sorted. */
static inline Slot *find_slot(Slot *slots, size_t slot_count, Key key) {
    uint64_t hash = key.field == WORD_KIND ? key.value : extend_hash(key.field, key.value ^ key.value >> 32);
    size_t index = (hash >> 32) * slot_count >> 32;
    while (slots[index].head && (slots[index].key.value != key.value || slots[index].key.field != key.field))
        index = (index + 1) & (slot_count - 1);
    return &slots[index];
}

static bool grow_table(Builder *builder) {
    size_t slot_count = builder->slot_count ? 2 * builder->slot_count : MIN_SLOT_COUNT;
    /* Probing a page from calloc would map the shared zero page, and the first write to it would then
     * interrupt every core that runs a thread of this process (journal/term-index.md). */
    Slot *slots = malloc(slot_count * sizeof *slots);
    if (!slots) return false;
    for (size_t i = 0; i < slot_count; i++) slots[i].head = 0;
    for (size_t i = 0; i < builder->slot_count; i++)
        if (builder->slots[i].head) *find_slot(slots, slot_count, builder->slots[i].key) = builder->slots[i];
    free(builder->slots);
    builder->slots = slots;
    builder->slot_count = slot_count;
    return true;
}

static void add_key(void *context, Key key) {
    Builder *builder = context;
    Buffer *occurrences = &builder->occurrences;
    if (2 * builder->key_count >= builder->slot_count && !grow_table(builder)) occurrences->has_failed = true;
    if (occurrences->has_failed) return;
    Slot *slot = find_slot(builder->slots, builder->slot_count, key);
    if (slot->head && slot->row == builder->row) return;
    builder->key_count += !slot->head;
    append_bytes(occurrences, &(Occurrence){builder->row, slot->head}, sizeof(Occurrence));
    *slot = (Slot){key, occurrences->size / sizeof(Occurrence), builder->row};
}

static int compare_slots(const void *left, const void *right) {
    return compare_keys(((const Slot *)left)->key, ((const Slot *)right)->key);
}

/* Moves the used slots to the front in key order. An insertion sort suffices for the words. */
static bool sort_slots(Builder *builder) {
    Slot *slots = builder->slots;
    Buffer others = {0};
    size_t word_count = 0;
    for (size_t i = 0; i < builder->slot_count; i++) {
        Slot slot = slots[i];
        if (!slot.head) continue;
        if (slot.key.field != WORD_KIND) {
            append_bytes(&others, &slot, sizeof slot);
            continue;
        }
        size_t index = word_count++;
        for (; index && slots[index - 1].key.value > slot.key.value; index--) slots[index] = slots[index - 1];
        slots[index] = slot;
    }
    if (others.size) {
        qsort(others.data, others.size / sizeof(Slot), sizeof(Slot), compare_slots);
        memcpy(slots + word_count, others.data, others.size);
    }
    free(others.data);
    return !others.has_failed;
}

static void write_slots(Writer *writer, const Builder *builder) {
    const Occurrence *occurrences = (const Occurrence *)builder->occurrences.data;
    for (size_t i = 0; i < builder->key_count; i++) {
        uint32_t offset = writer->postings.size, previous_row = writer->header.start;
        for (uint32_t link = builder->slots[i].head; link; link = occurrences[link - 1].next) {
            append_varint(&writer->postings, occurrences[link - 1].row - previous_row);
            previous_row = occurrences[link - 1].row;
        }
        finish_key(writer, builder->slots[i].key, offset);
    }
}

static void add_metadata_key(void *context, KeyRange range) { add_key(context, (Key){range.field, range.low}); }

static void add_word_key(void *context, WordKey key) { add_key(context, (Key){WORD_KIND, key.hash}); }

static void add_split_text(Builder *builder, Text *text, Span content, const FoldingTable *table) {
    if (parse_text(text, content, table, true)) emit_text_keys(text, add_word_key, builder);
    else builder->occurrences.has_failed = true;
}

bool build_segment(Writer *writer, const Source *sources, size_t source_count, const FoldingTable *table) {
    Builder builder = {0};
    Text text = {0};
    MetadataReader metadata = {table, add_metadata_key, &builder, .emits_identifiers = true};
    for (size_t i = source_count; i--;) {
        builder.row = sources[i].row;
        if (builder.occurrences.has_failed |= !parse_text(&text, sources[i].text, table, false)) break;
        add_scored_text(&writer->scored, &text, builder.row - writer->header.start);
        if (writer->omits_keys) continue;
        emit_text_keys(&text, add_word_key, &builder);
        /* As in list_variants of encoder/folding.py. */
        if (text.has_zero_width_space) add_split_text(&builder, &text, sources[i].text, table);
        metadata.omitted_field = sources[i].is_caseless ? "case_id" : NULL;
        emit_metadata_keys(&metadata, sources[i].metadata);
    }
    free_text(&text);
    free_metadata_reader(&metadata);
    bool is_complete = !builder.occurrences.has_failed && !metadata.has_failed &&
                       builder.occurrences.size / sizeof(Occurrence) < UINT32_MAX && sort_slots(&builder);
    if (is_complete) write_slots(writer, &builder);
    free(builder.slots);
    free(builder.occurrences.data);
    return is_complete && finish_scored_build(&writer->scored) && finish_segment(writer);
}

/* Merging */

static bool merge_scored_sections(Writer *writer, const Segment *segments, size_t count, const uint8_t *liveness) {
    ScoredPostings *parts = malloc(count * sizeof *parts);
    bool is_complete = parts;
    for (size_t i = 0; is_complete && i < count; i++)
        is_complete = open_scored_postings(&parts[i], segments[i].scored_postings.data, segments[i].scored_postings.size) &&
                      parts[i].header.start == segments[i].header.start && parts[i].header.stop == segments[i].header.stop;
    is_complete = is_complete && merge_scored_postings(&writer->scored, parts, count, liveness);
    free(parts);
    return is_complete;
}

bool merge_segments(Writer *writer, const Segment *segments, size_t segment_count, const uint8_t *liveness) {
    size_t *cursors = calloc(segment_count, sizeof *cursors);
    if (!cursors) return false;
    for (;;) {
        const Key *lowest = NULL;
        for (size_t i = 0; i < segment_count; i++) {
            const Key *key = segments[i].keys + cursors[i];
            if (cursors[i] < segments[i].header.key_count && (!lowest || compare_keys(*key, *lowest) < 0)) lowest = key;
        }
        if (!lowest) break;
        uint32_t offset = writer->postings.size, previous_row = writer->header.start;
        for (size_t i = 0; i < segment_count; i++) {
            if (cursors[i] == segments[i].header.key_count || compare_keys(segments[i].keys[cursors[i]], *lowest)) continue;
            for (PostingReader reader = open_postings(&segments[i], cursors[i]++); read_posting(&reader);) {
                if (!(liveness[reader.row >> 3] >> (reader.row & 7) & 1)) continue;
                append_varint(&writer->postings, reader.row - previous_row);
                previous_row = reader.row;
            }
        }
        finish_key(writer, *lowest, offset);
    }
    free(cursors);
    return merge_scored_sections(writer, segments, segment_count, liveness) && finish_segment(writer);
}
