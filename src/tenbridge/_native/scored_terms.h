/* The formats of hybrid ranking: written by the terms module, and read by the scan module.
 *
 *   section   = list* TermEntry[term_count + 1] directory:u32[bucket_count + 1] padding resident
 *   resident  = (bitmap rank:u32* padding)* ListSummary[slot_count] ScoredFooter
 *   list      = posting:u32* | impact_code:u8* padding
 *   posting   = (row - start) << IMPACT_BITS | impact code
 *   query     = average_length:f32 QueryTerm*
 *
 * Entries, summaries and query terms ascend by hash, and a term's postings by row. The entries whose hashes are in
 * bucket b are [directory[b], directory[b + 1]). A long list also has a summary. A dense list holds only impact codes,
 * and its rows are a bitmap. The resident part is a verified copy of the file's, so reads of it need no checksums.
 */
#pragma once

#include <math.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum { MAX_QUERY_TERMS = 16, TERMS_PER_BUCKET = 2 };
/* A long list is dense if it has at least 1 / DENSE_DIVISOR of the rows. Bitmaps are padded to RANK_INTERVAL rows. */
enum { MIN_LONG_LIST_COUNT = 64, DENSE_DIVISOR = 32, RANK_INTERVAL = 512, BITMAP_ALIGNMENT = 64 };

/* An impact code holds a term's rounded frequency in a document, and the document's rounded length. It does not
 * depend on the model version, so all versions share the postings. */
enum { IMPACT_BITS = 8, IMPACT_CODE_COUNT = 1 << IMPACT_BITS, FREQUENCY_LEVEL_COUNT = 8, LENGTH_LEVEL_COUNT = 32 };
enum { MAX_SEGMENT_ROWS = 1 << (32 - IMPACT_BITS) };
static const float FREQUENCY_LEVELS[FREQUENCY_LEVEL_COUNT] = {1, 2, 3, 4, 5, 7, 10, 16};
static const float LENGTH_LEVELS[LENGTH_LEVEL_COUNT] = {
    2,  3,  4,  5,   6,   8,   10,  12,  15,  18,  22,  26,  31,  37,  44,   52,
    61, 72, 85, 100, 118, 140, 165, 195, 230, 280, 350, 450, 650, 1000, 2000, 5000};

static const float BM25_K1 = 1.5f, BM25_B = 0.75f;

typedef struct {
    uint32_t start, stop, term_count;
    uint32_t posting_count; /* The size of the lists, in units of 4 bytes */
    uint32_t bitmap_count, slot_count, home_slot_count, unused;
} ScoredFooter;

/* The term's list ends at the `offset` of the next entry. */
typedef struct __attribute__((packed, aligned(4))) {
    uint64_t hash;
    uint32_t offset;
} TermEntry;

/* A slot of a hash table with linear probing. `count` is 0 in an empty slot. */
typedef struct {
    uint64_t hash;
    uint32_t offset, count, bitmap_index;
    uint8_t max_code, unused[3];
} ListSummary;

/* One term's postings in one segment. `bitmap` is NULL unless the list is dense, and then `postings` is NULL. */
typedef struct {
    const uint32_t *postings;
    const uint64_t *bitmap;
    const uint32_t *ranks; /* The number of postings before each RANK_INTERVAL rows, and then `count` */
    const uint8_t *codes;
    uint32_t count;
    uint8_t max_code; /* No posting has a higher frequency or a lower length. */
} TermList;

enum { HIGHEST_CODE = FREQUENCY_LEVEL_COUNT - 1 };

/* The term adds `weight` times its saturation to a document's score. */
typedef struct __attribute__((packed, aligned(4))) {
    uint64_t hash;
    float weight;
} QueryTerm;

typedef struct {
    ScoredFooter footer;
    size_t bucket_count;
    const TermEntry *entries;
    const uint32_t *directory, *postings;
    const uint8_t *bitmaps;
    const ListSummary *summaries;
} ScoredPostings;

static inline size_t count_buckets(size_t term_count) { return term_count / TERMS_PER_BUCKET + 1; }

static inline size_t find_term_bucket(uint64_t hash, size_t bucket_count) { return (hash >> 32) * bucket_count >> 32; }

static inline size_t round_up(size_t size, size_t unit) { return (size + unit - 1) / unit * unit; }

static inline bool is_dense_list(size_t count, size_t row_count) {
    return count >= MIN_LONG_LIST_COUNT && count * DENSE_DIVISOR >= row_count;
}

static inline size_t measure_bitmap(size_t row_count) { return round_up(row_count, RANK_INTERVAL) / 8; }

static inline size_t measure_ranked_bitmap(size_t row_count) {
    size_t rank_count = round_up(row_count, RANK_INTERVAL) / RANK_INTERVAL + 1;
    return measure_bitmap(row_count) + round_up(rank_count * sizeof(uint32_t), BITMAP_ALIGNMENT);
}

/* Returns false unless the sizes are consistent. Offsets, ranks and rows are checked as they are read. */
static inline bool open_scored_postings(ScoredPostings *scored, const void *content, size_t size) {
    if (size < sizeof(ScoredFooter) || (uintptr_t)content % _Alignof(ListSummary) || size % _Alignof(ListSummary)) return false;
    const uint8_t *bytes = content;
    ScoredFooter footer = *(const ScoredFooter *)(bytes + size - sizeof footer);
    if (footer.start > footer.stop || footer.stop - footer.start > MAX_SEGMENT_ROWS) return false;
    size_t bucket_count = count_buckets(footer.term_count), entry_offset = (size_t)footer.posting_count * sizeof(uint32_t);
    size_t directory_offset = entry_offset + ((size_t)footer.term_count + 1) * sizeof(TermEntry);
    size_t bitmap_offset = round_up(directory_offset + (bucket_count + 1) * sizeof(uint32_t), BITMAP_ALIGNMENT);
    size_t summary_offset = bitmap_offset + footer.bitmap_count * measure_ranked_bitmap(footer.stop - footer.start);
    if (size != summary_offset + footer.slot_count * sizeof(ListSummary) + sizeof footer ||
        footer.home_slot_count > footer.slot_count)
        return false;
    *scored = (ScoredPostings){footer, bucket_count, (const TermEntry *)(bytes + entry_offset),
                               (const uint32_t *)(bytes + directory_offset), content, bytes + bitmap_offset,
                               (const ListSummary *)(bytes + summary_offset)};
    return true;
}

static inline const ListSummary *get_home_slot(const ScoredPostings *scored, uint64_t hash) {
    return scored->summaries + find_term_bucket(hash, scored->footer.home_slot_count);
}

/* Reads only the resident part. If it returns false, the term has a short list or none. */
static inline bool find_long_list(const ScoredPostings *scored, uint64_t hash, TermList *list) {
    const ListSummary *slot = get_home_slot(scored, hash), *end = scored->summaries + scored->footer.slot_count;
    while (slot < end && slot->count && slot->hash < hash) slot++;
    if (slot == end || !slot->count || slot->hash != hash) return false;
    size_t row_count = scored->footer.stop - scored->footer.start, count = slot->count;
    bool is_dense = is_dense_list(count, row_count);
    if (slot->offset + (is_dense ? (count + 3) / 4 : count) > scored->footer.posting_count ||
        (is_dense && slot->bitmap_index >= scored->footer.bitmap_count))
        return false;
    *list = (TermList){scored->postings + slot->offset, NULL, NULL, NULL, count, slot->max_code};
    if (!is_dense) return true;
    const uint8_t *bitmap = scored->bitmaps + slot->bitmap_index * measure_ranked_bitmap(row_count);
    list->bitmap = (const uint64_t *)bitmap, list->ranks = (const uint32_t *)(bitmap + measure_bitmap(row_count));
    list->codes = (const uint8_t *)list->postings, list->postings = NULL;
    return true;
}

/* Returns the list of an entry whose term has no summary. The caller verifies `entry` and the next one. */
static inline TermList open_short_list(const ScoredPostings *scored, const TermEntry *entry) {
    uint32_t start = entry->offset, stop = entry[1].offset;
    if (start > stop || stop > scored->footer.posting_count) start = stop = 0;
    return (TermList){scored->postings + start, NULL, NULL, NULL, stop - start, HIGHEST_CODE};
}

/* Sets BM25's factor for the term frequency, which is in (0, 1), for each impact code. */
static inline void compute_saturations(float average_length, float *saturations) {
    for (size_t length = 0; length < LENGTH_LEVEL_COUNT; length++) {
        float half_saturation = BM25_K1 * (1 - BM25_B + BM25_B * LENGTH_LEVELS[length] / average_length);
        for (size_t i = 0; i < FREQUENCY_LEVEL_COUNT; i++)
            *saturations++ = FREQUENCY_LEVELS[i] / (FREQUENCY_LEVELS[i] + half_saturation);
    }
}
