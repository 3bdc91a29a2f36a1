#include "segments.h"

#include "metadata_keys.h"
#include "occurrences.h"

_Static_assert(sizeof(SegmentFooter) >= KEY_TABLE_SLACK && sizeof(SegmentFooter) >= SEQUENCE_SLACK, "the footer is the slack");

bool open_segment(Segment *segment, const void *content, size_t size) {
    if (size < sizeof(SegmentFooter) || ((uintptr_t)content | size) % _Alignof(SegmentFooter)) return false;
    const uint8_t *bytes = content;
    SegmentFooter footer = *(const SegmentFooter *)(bytes + (size -= sizeof footer));
    if (footer.key_entry_size > size || footer.sequence_size > size || footer.scored_offset > size) return false;
    size_t block_offset = round_up(footer.key_entry_size, _Alignof(KeyBlock));
    size_t sequence_offset = block_offset + footer.key_block_count * sizeof(KeyBlock);
    size_t table_offset = round_up(sequence_offset + footer.sequence_size, sizeof(uint64_t));
    size_t table_size = ((footer.stop - footer.start) / SEQUENCE_INTERVAL + 1) * sizeof(uint64_t);
    *segment = (Segment){.footer = footer};
    if (table_offset + table_size > footer.scored_offset ||
        !open_scored_postings(&segment->scored, bytes + footer.scored_offset, size - footer.scored_offset))
        return false;
    segment->keys = (KeyTable){bytes, bytes + footer.key_entry_size, (const KeyBlock *)(bytes + block_offset), footer.key_block_count};
    segment->sequences = (WordSequences){bytes + sequence_offset, bytes + sequence_offset + footer.sequence_size,
                                         (const uint64_t *)(bytes + table_offset)};
    return segment->scored.footer.start == footer.start && segment->scored.footer.stop == footer.stop;
}

static void finish_keys(Output *output, SegmentFooter *footer, KeyWriter *writer) {
    footer->key_entry_size = output->size;
    footer->key_block_count = finish_key_table(writer, output);
}

static void finish_word_sequences(Output *output, SegmentFooter *footer, SequenceWriter *writer) {
    footer->sequence_size = output->size - writer->start_offset;
    finish_sequences(writer, output);
    write_padding(output, BITMAP_ALIGNMENT);
    footer->scored_offset = output->size;
}

/* Building */

enum { PREFETCH_DISTANCE = 16 };

typedef struct {
    Key key;
    uint32_t row_offset;
} KeyOccurrence;

typedef struct {
    uint32_t row_offset;
    Text text;
    TextTerms terms;
    Buffer keys, scored_occurrences, sequences;
} Builder;

static inline void add_key(Builder *builder, Key key) {
    append_bytes(&builder->keys, &(KeyOccurrence){key, builder->row_offset}, sizeof(KeyOccurrence));
}

static void add_metadata_key(void *context, KeyRange range) { add_key(context, (Key){range.field, range.low}); }

static void add_full_key(void *context, WordKey key) { add_key(context, create_full_key(key.hash)); }

static void add_word_key(void *context, WordKey key) {
    Builder *builder = context;
    bool is_plain = key.stop == key.start + 1 && key.hash == builder->text.words[key.start].hash;
    if (is_plain && builder->terms.scored_words.data[key.start]) return;
    TextTerm *term = find_text_term(&builder->terms, key.hash);
    if (term) term->is_word_key = true;
    if (!is_plain) add_full_key(builder, key);
    else if (!term) add_key(builder, create_exception_key(key.hash));
}

static void add_text_keys(Builder *builder, Span content, const FoldingTable *table) {
    emit_text_keys(&builder->text, add_word_key, builder);
    for (const TextTerm *term = builder->terms.terms; term < builder->terms.terms + builder->terms.count; term++)
        if (term->kind == STEM_TERM && !term->is_word_key) add_key(builder, create_exception_key(term->hash));
    /* As in list_variants of encoder/folding.py. */
    if (!builder->text.has_zero_width_space) return;
    if (parse_text(&builder->text, content, table, true)) emit_text_keys(&builder->text, add_full_key, builder);
    else builder->keys.has_failed = true;
}

/* Sorts by field, and then each field by value. Both sorts are stable, so a key's rows ascend. */
static void write_keys(Output *output, KeyWriter *writer, const Buffer *buffer) {
    const KeyOccurrence *keys = (const KeyOccurrence *)buffer->data;
    size_t count = buffer->size / sizeof *keys;
    Occurrence *order = buffer->has_failed || count > UINT32_MAX ? NULL : malloc((2 * count + 1) * sizeof *order);
    if (output->buffer.has_failed |= !order) return free(order);
    for (size_t i = 0; i < count; i++) order[i] = (Occurrence){keys[i].key.field, i};
    sort_occurrences(order, order + count, count);
    for (size_t first = 0, stop = 0; first < count; first = stop) {
        uint64_t field = order[first].key;
        for (; stop < count && order[stop].key == field; stop++) {
            if (stop + PREFETCH_DISTANCE < count) __builtin_prefetch(&keys[order[stop + PREFETCH_DISTANCE].value].key.value);
            order[stop] = (Occurrence){keys[order[stop].value].key.value, keys[order[stop].value].row_offset};
        }
        if (stop - first > 1) sort_occurrences(order + first, order + count, stop - first);
        for (size_t i = first; i < stop; i++) {
            if (!writer->postings.size || order[i].value != writer->previous_row) add_key_posting(writer, order[i].value);
            if (i + 1 == stop || order[i + 1].key != order[i].key) write_key_entry(writer, output, (Key){field, order[i].key});
        }
    }
    free(order);
}

static void write_built_sequences(Output *output, SegmentFooter *footer, const Source *sources, const Buffer *buffer) {
    SequenceWriter writer = {.start_offset = output->size};
    Span input = {buffer->data, buffer->size};
    for (uint32_t row = footer->start; row < footer->stop; row++) {
        bool is_stored = input.size && sources->row == row;
        write_sequence(&writer, output, is_stored ? read_sequence(&input) : (Span){0});
        sources += is_stored;
    }
    output->buffer.has_failed |= buffer->has_failed;
    finish_word_sequences(output, footer, &writer);
}

void build_segment(Output *output, SegmentFooter footer, const Source *sources, const FoldingTable *table, bool omits_keys) {
    Builder builder = {0};
    enable_stem_cache(&builder.terms, footer.stored_count);
    MetadataReader metadata = {table, add_metadata_key, &builder, .emits_identifiers = true};
    for (const Source *source = sources; source < sources + footer.stored_count; source++) {
        builder.row_offset = source->row - footer.start;
        builder.keys.has_failed |= !parse_text(&builder.text, source->text, table, false) ||
                                   !collect_text_terms(&builder.terms, &builder.text, false);
        if (builder.keys.has_failed) break;
        add_scored_terms(&builder.scored_occurrences, &builder.terms, builder.row_offset);
        if (omits_keys) continue;
        append_sequence(&builder.sequences, &builder.text, source->row);
        append_bytes(&builder.sequences, &(uint8_t){0}, 1);
        add_text_keys(&builder, source->text, table);
        metadata.omitted_field = source->is_caseless ? "case_id" : NULL;
        emit_metadata_keys(&metadata, source->metadata);
    }
    builder.keys.has_failed |= metadata.has_failed;
    free_text(&builder.text);
    free_text_terms(&builder.terms);
    free_metadata_reader(&metadata);
    KeyWriter writer = {0};
    write_keys(output, &writer, &builder.keys);
    free(builder.keys.data);
    finish_keys(output, &footer, &writer);
    write_built_sequences(output, &footer, sources, &builder.sequences);
    free(builder.sequences.data);
    footer.resident_offset = build_scored_postings(output, footer.start, footer.stop, &builder.scored_occurrences);
    free(builder.scored_occurrences.data);
    write_bytes(output, &footer, sizeof footer);
}

/* Merging */

static inline bool is_row_live(const uint8_t *liveness, size_t row) { return liveness[row >> 3] >> (row & 7) & 1; }

static void merge_keys(Output *output, SegmentFooter *footer, const Segment *segments, size_t count, const uint8_t *liveness) {
    KeyWriter writer = {0};
    struct Input {
        KeyCursor cursor;
        uint32_t start, stop;
    } *inputs = malloc(count * sizeof *inputs);
    size_t open_count = 0;
    for (const Segment *segment = segments; inputs && segment < segments + count; segment++) {
        inputs[open_count] = (struct Input){{.next = segment->keys.entries, segment->keys.end}, segment->footer.start, segment->footer.stop};
        open_count += read_key_entry(&inputs[open_count].cursor);
    }
    output->buffer.has_failed |= !inputs;
    while (open_count && !output->buffer.has_failed) {
        Key key = inputs->cursor.key;
        for (size_t i = 1; i < open_count; i++) key = compare_keys(inputs[i].cursor.key, key) < 0 ? inputs[i].cursor.key : key;
        for (struct Input *input = inputs; input < inputs + open_count; input++) {
            if (compare_keys(input->cursor.key, key)) continue;
            for (PostingReader reader = {input->cursor.postings, input->cursor.next, input->start, input->stop}; read_posting(&reader);)
                if (is_row_live(liveness, reader.row)) add_key_posting(&writer, reader.row - footer->start);
            if (read_key_entry(&input->cursor)) continue;
            open_count--;
            memmove(input, input + 1, (inputs + open_count - input) * sizeof *input);
            input--;
        }
        write_key_entry(&writer, output, key);
    }
    free(inputs);
    finish_keys(output, footer, &writer);
}

void merge_segments(Output *output, SegmentFooter footer, const Segment *segments, size_t segment_count,
                    const uint8_t *liveness) {
    merge_keys(output, &footer, segments, segment_count, liveness);
    SequenceWriter writer = {.start_offset = output->size};
    ScoredPostings *parts = malloc(segment_count * sizeof *parts);
    for (size_t i = 0; parts && i < segment_count; i++) {
        const WordSequences *sequences = &segments[i].sequences;
        Span input = {sequences->fingerprints, sequences->end - sequences->fingerprints};
        for (uint32_t row = segments[i].footer.start; row < segments[i].footer.stop; row++) {
            Span sequence = read_sequence(&input);
            write_sequence(&writer, output, is_row_live(liveness, row) ? sequence : (Span){0});
        }
        parts[i] = segments[i].scored;
    }
    finish_word_sequences(output, &footer, &writer);
    if (parts) footer.resident_offset = merge_scored_postings(output, parts, segment_count, liveness);
    else output->buffer.has_failed = true;
    free(parts);
    write_bytes(output, &footer, sizeof footer);
}
