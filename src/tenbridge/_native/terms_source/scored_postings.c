#include "scored_postings.h"

enum { RADIX_BITS = 8, RADIX = 1 << RADIX_BITS, MAX_INSERTION_SORT_COUNT = 48 };

typedef struct __attribute__((packed, aligned(4))) {
    uint64_t hash;
    uint32_t posting;
} Occurrence;

void add_scored_text(ScoredWriter *writer, const Text *text, uint32_t row_offset) {
    TextTerms *terms = &writer->terms;
    if (!collect_text_terms(terms, text, false)) writer->occurrences.has_failed = true;
    for (size_t i = 0; i < terms->count; i++) {
        uint32_t posting = row_offset << IMPACT_BITS | compute_impact_code(terms, &terms->terms[i]);
        append_bytes(&writer->occurrences, &(Occurrence){terms->terms[i].hash, posting}, sizeof(Occurrence));
    }
}

/* A stable radix sort by hash. Each pass takes the highest bits in which the hashes differ. */
static void sort_occurrences(Occurrence *items, Occurrence *scratch, size_t count) {
    if (count <= MAX_INSERTION_SORT_COUNT) {
        for (size_t i = 1; i < count; i++) {
            Occurrence item = items[i];
            size_t index = i;
            for (; index && items[index - 1].hash > item.hash; index--) items[index] = items[index - 1];
            items[index] = item;
        }
        return;
    }
    uint64_t differences = 0;
    for (size_t i = 1; i < count; i++) differences |= items[i].hash ^ items[0].hash;
    if (!differences) return;
    int shift = 64 - RADIX_BITS - __builtin_clzll(differences | (RADIX - 1));
    size_t cursors[RADIX + 1] = {0};
    for (size_t i = 0; i < count; i++) cursors[(items[i].hash >> shift) % RADIX + 1]++;
    for (size_t digit = 1; digit < RADIX; digit++) cursors[digit] += cursors[digit - 1];
    for (size_t i = 0; i < count; i++) scratch[cursors[(items[i].hash >> shift) % RADIX]++] = items[i];
    memcpy(items, scratch, count * sizeof *items);
    for (size_t digit = 0, start = 0; digit < RADIX; start = cursors[digit++])
        if (cursors[digit] - start > 1) sort_occurrences(items + start, scratch, cursors[digit] - start);
}

static inline size_t count_postings(const ScoredWriter *writer) { return writer->postings.size / sizeof(uint32_t); }

static inline void append_entry(ScoredWriter *writer, uint64_t hash, size_t offset) {
    append_bytes(&writer->entries, &(TermEntry){hash, offset}, sizeof(TermEntry));
}

static bool finish_entries(ScoredWriter *writer) {
    append_entry(writer, UINT64_MAX, count_postings(writer));
    return count_postings(writer) <= UINT32_MAX && !writer->entries.has_failed && !writer->postings.has_failed;
}

bool finish_scored_build(ScoredWriter *writer) {
    if (!reserve_bytes(&writer->occurrences, writer->occurrences.size + 1)) return false;
    Occurrence *items = (Occurrence *)writer->occurrences.data;
    size_t count = writer->occurrences.size / sizeof *items;
    Occurrence *scratch = items;
    items += count;
    for (size_t i = 0; i < count; i++) items[i] = scratch[count - 1 - i];
    sort_occurrences(items, scratch, count);
    for (size_t i = 0; i < count; i++) {
        if (!i || items[i].hash != items[i - 1].hash) append_entry(writer, items[i].hash, i);
        append_bytes(&writer->postings, &items[i].posting, sizeof(uint32_t));
    }
    return finish_entries(writer);
}

static void append_live_postings(ScoredWriter *writer, const ScoredPostings *part, const TermEntry *entry,
                                 uint32_t start, const uint8_t *liveness) {
    for (size_t i = entry->offset; i < entry[1].offset && i < part->header.posting_count; i++) {
        size_t row = (size_t)part->header.start + (part->postings[i] >> IMPACT_BITS);
        if (row >= part->header.stop || !(liveness[row >> 3] >> (row & 7) & 1)) continue;
        uint32_t posting = part->postings[i] + ((part->header.start - start) << IMPACT_BITS);
        append_bytes(&writer->postings, &posting, sizeof posting);
    }
}

bool merge_scored_postings(ScoredWriter *writer, const ScoredPostings *parts, size_t part_count,
                           const uint8_t *liveness) {
    size_t *cursors = calloc(part_count, sizeof *cursors);
    if (!cursors) return false;
    for (;;) {
        const TermEntry *lowest = NULL;
        for (size_t i = 0; i < part_count; i++) {
            const TermEntry *entry = parts[i].entries + cursors[i];
            if (cursors[i] < parts[i].header.term_count && (!lowest || entry->hash < lowest->hash)) lowest = entry;
        }
        if (!lowest) break;
        size_t offset = count_postings(writer);
        for (size_t i = 0; i < part_count; i++)
            if (cursors[i] < parts[i].header.term_count && parts[i].entries[cursors[i]].hash == lowest->hash)
                append_live_postings(writer, &parts[i], parts[i].entries + cursors[i]++, parts->header.start, liveness);
        if (count_postings(writer) > offset) append_entry(writer, lowest->hash, offset);
    }
    free(cursors);
    return finish_entries(writer);
}

ScoredHeader create_scored_header(const ScoredWriter *writer, uint32_t start, uint32_t stop) {
    return (ScoredHeader){start, stop, writer->entries.size / sizeof(TermEntry) - 1, count_postings(writer)};
}

void copy_scored_postings(const ScoredWriter *writer, ScoredHeader header, char *output) {
    const TermEntry *entries = (const TermEntry *)writer->entries.data;
    memcpy(output, &header, sizeof header);
    memcpy(output + sizeof header, entries, writer->entries.size);
    uint32_t *directory = (uint32_t *)(output + sizeof header + writer->entries.size);
    size_t bucket_count = count_buckets(header.term_count);
    memset(directory, 0, (bucket_count + 1) * sizeof *directory);
    for (size_t i = 0; i < header.term_count; i++) directory[find_term_bucket(entries[i].hash, bucket_count) + 1]++;
    for (size_t bucket = 0; bucket < bucket_count; bucket++) directory[bucket + 1] += directory[bucket];
    if (header.posting_count) memcpy(directory + bucket_count + 1, writer->postings.data, writer->postings.size);
}

void free_scored_writer(ScoredWriter *writer) {
    free_text_terms(&writer->terms);
    free(writer->occurrences.data);
    free(writer->entries.data);
    free(writer->postings.data);
}
