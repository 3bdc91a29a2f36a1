#include "scored_postings.h"

#include "occurrences.h"

typedef struct {
    Output *output;
    uint64_t start_offset;
    ScoredFooter footer;
    Buffer entries, summaries, bitmaps;
} ScoredWriter;

/* Joins the highest frequency of `postings` with their lowest length. */
static uint8_t compute_max_code(const uint32_t *postings, size_t count) {
    uint8_t max_frequency = 0, min_code = UINT8_MAX;
    for (size_t i = 0; i < count; i++) {
        uint8_t code = postings[i], frequency = code % FREQUENCY_LEVEL_COUNT;
        max_frequency = frequency > max_frequency ? frequency : max_frequency;
        min_code = code < min_code ? code : min_code;
    }
    return min_code - min_code % FREQUENCY_LEVEL_COUNT + max_frequency;
}

/* Overwrites `postings` with their impact codes. */
static void write_dense_list(ScoredWriter *writer, uint32_t *postings, size_t count) {
    size_t row_count = writer->footer.stop - writer->footer.start, size = measure_ranked_bitmap(row_count);
    if (!reserve_bytes(&writer->bitmaps, size)) return;
    uint8_t *bitmap = memset(writer->bitmaps.data + writer->bitmaps.size, 0, size), *codes = (uint8_t *)postings;
    uint32_t *ranks = (uint32_t *)(bitmap + measure_bitmap(row_count));
    for (size_t i = 0; i < count; i++) {
        uint32_t posting = postings[i], row = posting >> IMPACT_BITS;
        bitmap[row / 8] |= 1 << row % 8;
        ranks[row / RANK_INTERVAL + 1] = i + 1;
        codes[i] = posting;
    }
    for (size_t i = 1; i <= round_up(row_count, RANK_INTERVAL) / RANK_INTERVAL; i++) ranks[i] = ranks[i] ? ranks[i] : ranks[i - 1];
    write_bytes(writer->output, codes, count);
    write_padding(writer->output, sizeof(uint32_t));
    writer->bitmaps.size += size, writer->footer.bitmap_count++;
}

static inline uint64_t get_list_offset(const ScoredWriter *writer) {
    return (writer->output->size - writer->start_offset) / sizeof(uint32_t);
}

/* The rows of `postings` are inside the segment. */
static void write_list(ScoredWriter *writer, uint64_t hash, uint32_t *postings, size_t count) {
    if (!count) return;
    uint32_t offset = get_list_offset(writer);
    append_bytes(&writer->entries, &(TermEntry){hash, offset}, sizeof(TermEntry));
    if (count >= MIN_LONG_LIST_COUNT) {
        ListSummary summary = {.hash = hash, offset, count, writer->footer.bitmap_count, compute_max_code(postings, count)};
        append_bytes(&writer->summaries, &summary, sizeof summary);
    }
    if (is_dense_list(count, writer->footer.stop - writer->footer.start)) write_dense_list(writer, postings, count);
    else write_bytes(writer->output, postings, count * sizeof *postings);
}

static void write_dictionary(ScoredWriter *writer) {
    size_t term_count = writer->entries.size / sizeof(TermEntry), bucket_count = count_buckets(term_count);
    writer->output->buffer.has_failed |= get_list_offset(writer) > UINT32_MAX;
    writer->footer.term_count = term_count, writer->footer.posting_count = get_list_offset(writer);
    append_bytes(&writer->entries, &(TermEntry){UINT64_MAX, writer->footer.posting_count}, sizeof(TermEntry));
    size_t size = (bucket_count + 1) * sizeof(uint32_t);
    if (reserve_bytes(&writer->entries, size)) {
        const TermEntry *entries = (const TermEntry *)writer->entries.data;
        uint32_t *directory = memset(writer->entries.data + writer->entries.size, 0, size);
        for (size_t i = 0; i < term_count; i++) directory[find_term_bucket(entries[i].hash, bucket_count) + 1]++;
        for (size_t bucket = 0; bucket < bucket_count; bucket++) directory[bucket + 1] += directory[bucket];
        writer->entries.size += size;
    }
    write_buffer(writer->output, &writer->entries);
}

static void write_summaries(ScoredWriter *writer) {
    const ListSummary *summaries = (const ListSummary *)writer->summaries.data, empty_slot = {0};
    size_t count = writer->summaries.size / sizeof *summaries, home_slot_count = count + count / 2, slot = 0;
    for (size_t i = 0; i < count || slot < home_slot_count; slot++) {
        bool is_due = i < count && find_term_bucket(summaries[i].hash, home_slot_count) <= slot;
        write_bytes(writer->output, is_due ? &summaries[i++] : &empty_slot, sizeof *summaries);
    }
    writer->footer.slot_count = slot, writer->footer.home_slot_count = home_slot_count;
    writer->summaries.size = 0;
    write_buffer(writer->output, &writer->summaries);
}

static uint64_t finish_section(ScoredWriter *writer) {
    write_dictionary(writer);
    write_padding(writer->output, BITMAP_ALIGNMENT);
    uint64_t resident_offset = writer->output->size;
    write_buffer(writer->output, &writer->bitmaps);
    write_summaries(writer);
    write_bytes(writer->output, &writer->footer, sizeof writer->footer);
    return resident_offset;
}

void add_scored_terms(Buffer *occurrences, const TextTerms *terms, uint32_t row_offset) {
    if (!reserve_bytes(occurrences, terms->count * sizeof(Occurrence) + 1)) return;
    Occurrence *items = (Occurrence *)(occurrences->data + occurrences->size);
    for (size_t i = 0; i < terms->count; i++)
        items[i] = (Occurrence){terms->terms[i].hash, row_offset << IMPACT_BITS | compute_impact_code(terms, &terms->terms[i])};
    occurrences->size += terms->count * sizeof *items;
}

uint64_t build_scored_postings(Output *output, uint32_t start, uint32_t stop, Buffer *occurrences) {
    ScoredWriter writer = {output, output->size, .footer = {.start = start, stop}};
    size_t count = occurrences->size / sizeof(Occurrence);
    if (count <= UINT32_MAX && reserve_bytes(occurrences, occurrences->size + 1)) {
        Occurrence *items = (Occurrence *)occurrences->data;
        sort_occurrences(items, items + count, count);
        uint32_t *postings = (uint32_t *)(items + count);
        for (size_t first = 0, index = 0; first < count; first = index) {
            for (; index < count && items[index].key == items[first].key; index++) postings[index - first] = items[index].value;
            write_list(&writer, items[first].key, postings, index - first);
        }
    } else {
        output->buffer.has_failed = true;
    }
    return finish_section(&writer);
}

static inline uint32_t *append_live_posting(uint32_t *restrict output, const ScoredPostings *restrict part, uint32_t posting,
                                            uint32_t start, const uint8_t *restrict liveness) {
    size_t row = (size_t)part->footer.start + (posting >> IMPACT_BITS);
    if (row >= part->footer.stop) return output;
    *output = posting + ((part->footer.start - start) << IMPACT_BITS);
    return output + (liveness[row >> 3] >> (row & 7) & 1);
}

static void append_live_postings(Buffer *buffer, const ScoredPostings *part, const TermEntry *entry, uint32_t start,
                                 const uint8_t *liveness) {
    TermList list = open_short_list(part, entry);
    /* The size of a dense list is a quarter of its count. */
    if (list.count >= MIN_LONG_LIST_COUNT / sizeof(uint32_t)) find_long_list(part, entry->hash, &list);
    if (!reserve_bytes(buffer, (list.count + 1) * sizeof(uint32_t))) return;
    uint32_t *output = (uint32_t *)(buffer->data + buffer->size), row_count = part->footer.stop - part->footer.start;
    if (list.bitmap) {
        for (size_t offset = 0, index = 0; offset < row_count; offset += 64)
            for (uint64_t bits = list.bitmap[offset / 64]; bits && index < list.count; bits &= bits - 1)
                output = append_live_posting(output, part, (offset + __builtin_ctzll(bits)) << IMPACT_BITS | list.codes[index++], start, liveness);
    } else {
        for (size_t index = 0; index < list.count; index++)
            output = append_live_posting(output, part, list.postings[index], start, liveness);
    }
    buffer->size = (uint8_t *)output - buffer->data;
}

uint64_t merge_scored_postings(Output *output, const ScoredPostings *parts, size_t part_count, const uint8_t *liveness) {
    ScoredWriter writer = {output, output->size, .footer = {.start = parts->footer.start, parts[part_count - 1].footer.stop}};
    size_t *cursors = calloc(part_count, sizeof *cursors);
    Buffer postings = {.has_failed = !cursors};
    while (!postings.has_failed && !output->buffer.has_failed) {
        uint64_t hash = UINT64_MAX;
        bool has_term = false;
        for (size_t i = 0; i < part_count; i++) {
            uint64_t next_hash = parts[i].entries[cursors[i]].hash;
            bool is_open = cursors[i] < parts[i].footer.term_count;
            hash = is_open && next_hash < hash ? next_hash : hash, has_term |= is_open;
        }
        if (!has_term) break;
        for (size_t i = 0; i < part_count; i++)
            if (parts[i].entries[cursors[i]].hash == hash && cursors[i] < parts[i].footer.term_count)
                append_live_postings(&postings, &parts[i], parts[i].entries + cursors[i]++, writer.footer.start, liveness);
        write_list(&writer, hash, (uint32_t *)postings.data, postings.size / sizeof(uint32_t));
        postings.size = 0;
    }
    free(cursors);
    write_buffer(output, &postings);
    return finish_section(&writer);
}
