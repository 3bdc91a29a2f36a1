/* The formats of hybrid ranking: written by the terms module, and read by the scan module.
 *
 *   postings = ScoredHeader TermEntry[term_count + 1] directory:u32[bucket_count + 1] posting:u32[posting_count]
 *   posting  = (row - start) << IMPACT_BITS | impact code
 *   query    = average_length:f32 QueryTerm*
 *
 * Entries and query terms ascend by hash, and a term's postings by row. The entries whose hashes are in bucket b are
 * [directory[b], directory[b + 1]).
 */
#pragma once

#include <math.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum { MAX_QUERY_TERMS = 16, TERMS_PER_BUCKET = 2 };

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
    uint32_t start, stop, term_count, posting_count;
} ScoredHeader;

/* The term's postings end at the `offset` of the next entry. */
typedef struct __attribute__((packed, aligned(4))) {
    uint64_t hash;
    uint32_t offset;
} TermEntry;

/* The term adds `weight` times its saturation to a document's score. */
typedef struct __attribute__((packed, aligned(4))) {
    uint64_t hash;
    float weight;
} QueryTerm;

typedef struct {
    ScoredHeader header;
    size_t bucket_count;
    const TermEntry *entries;
    const uint32_t *directory, *postings;
} ScoredPostings;

static inline size_t count_buckets(size_t term_count) { return term_count / TERMS_PER_BUCKET + 1; }

static inline size_t find_term_bucket(uint64_t hash, size_t bucket_count) { return (hash >> 32) * bucket_count >> 32; }

static inline size_t measure_scored_postings(ScoredHeader header) {
    return sizeof header + ((size_t)header.term_count + 1) * sizeof(TermEntry) +
           (count_buckets(header.term_count) + 1 + header.posting_count) * sizeof(uint32_t);
}

/* Returns false unless the sizes are consistent. Offsets and rows are checked as they are read. */
static inline bool open_scored_postings(ScoredPostings *scored, const void *content, size_t size) {
    if (size < sizeof(ScoredHeader) || (uintptr_t)content % _Alignof(ScoredHeader)) return false;
    ScoredHeader header = *(const ScoredHeader *)content;
    if (size != measure_scored_postings(header) || header.start > header.stop) return false;
    const TermEntry *entries = (const TermEntry *)((const ScoredHeader *)content + 1);
    const uint32_t *directory = (const uint32_t *)(entries + header.term_count + 1);
    size_t bucket_count = count_buckets(header.term_count);
    *scored = (ScoredPostings){header, bucket_count, entries, directory, directory + bucket_count + 1};
    return true;
}

/* Sets BM25's factor for the term frequency, which is in (0, 1), for each impact code. */
static inline void compute_saturations(float average_length, float *saturations) {
    for (size_t length = 0; length < LENGTH_LEVEL_COUNT; length++) {
        float half_saturation = BM25_K1 * (1 - BM25_B + BM25_B * LENGTH_LEVELS[length] / average_length);
        for (size_t i = 0; i < FREQUENCY_LEVEL_COUNT; i++)
            *saturations++ = FREQUENCY_LEVELS[i] / (FREQUENCY_LEVELS[i] + half_saturation);
    }
}
