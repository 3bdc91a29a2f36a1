/* Verified random access to scored postings: the dictionary, and single rows of a list. Needs no GIL.
 *
 * Rows are offsets from the start of a part. Every read is in bounds, whatever the content is.
 */
#pragma once

#include "ranking.h"
#include "scored_terms.h"

/* A value holds an integer lexical score above a mask of terms, so one addition updates both. A row's value starts as
 * an upper bound. It includes the `max_value` of each pending list, until that list's own value replaces it. */
enum { SCORE_SHIFT = MAX_QUERY_TERMS, LOOKUP_BATCH_SIZE = 32 };

/* The scored postings of one term segment. */
typedef struct {
    ScoredPostings scored;
    const Shard *shard;
    BlockChecksums blocks;
    bool is_damaged; /* Set by a search whose result depends on a damaged block. */
    void *owner;     /* The memoryview, for the bindings. */
} TermPart;

/* What one query term adds to a row, by impact code. */
typedef struct {
    uint32_t values[IMPACT_CODE_COUNT];
} TermScores;

/* One query term's postings in one part. */
typedef struct {
    TermList stored;
    const TermScores *scores;
    uint32_t max_value;            /* 0 for an empty list. */
    /* While `is_read`, a chunk has read the postings [start_index, stop_index), or its impact codes, and has not yet
     * verified them. Otherwise `start_index` is that of the first posting from `stop_row` on. */
    uint32_t start_index, stop_index, stop_row;
    bool is_read;
} PostingList;

typedef struct {
    TermPart *part;
    const PostingList *list;
    uint32_t row, *value;
} Lookup;

static inline uint32_t count_part_rows(const TermPart *part) {
    return part->scored.footer.stop - part->scored.footer.start;
}

static inline uint32_t get_posting_row(uint32_t posting) { return posting >> IMPACT_BITS; }

static inline void verify_read(TermPart *part, const void *start, const void *stop) {
    part->is_damaged |= !verify_blocks(&part->blocks, start, stop);
}

static inline bool has_row(const TermList *list, uint32_t row) { return list->bitmap[row / 64] >> row % 64 & 1; }

static inline size_t count_bits(uint64_t word) {
#ifdef __x86_64__
    /* Assembly, because the built-in function is a call in code that is compiled for every x86-64 CPU. */
    if (__builtin_expect(__builtin_cpu_supports("popcnt"), true)) {
        __asm__("popcnt %0, %0" : "+r"(word));
        return word;
    }
#endif
    return __builtin_popcountll(word);
}

/* Returns the address of the impact code that a row of the part has, or would have, in a dense list. */
static inline const uint8_t *find_code(const TermList *list, uint32_t row) {
    /* It counts from the nearer rank: forward in the first half of an interval, and backward in the second. */
    enum { HALF_ROWS = RANK_INTERVAL / 2, WORD_COUNT = HALF_ROWS / 64 };
    const uint64_t *words = list->bitmap + row / HALF_ROWS * WORD_COUNT;
    uint64_t backward = -(uint64_t)(row / HALF_ROWS % 2);
    size_t last = row / 64 % WORD_COUNT, count = count_bits(words[last] & (((UINT64_C(1) << row % 64) - 1) ^ backward));
#pragma GCC unroll 4
    for (size_t i = 0; i < WORD_COUNT - 1; i++) count += count_bits(words[i - backward] & (-(uint64_t)(i < last) ^ backward));
    size_t index = list->ranks[(row + HALF_ROWS) / RANK_INTERVAL] + ((count ^ backward) - backward);
    return list->codes + (index < list->count ? index : list->count - 1);
}

/* Sets the stored list of `lists[part * term_count + term]`, and clears the other fields. */
void find_lists(TermPart *parts, size_t part_count, const QueryTerm *terms, size_t term_count, PostingList *lists);

/* Returns the index of the first posting from `row` on in a sparse list that is not empty. */
size_t seek_row(TermPart *part, const TermList *list, uint32_t row);

/* Replaces the `max_value` of each row's list, which is not empty. `count` is at most LOOKUP_BATCH_SIZE. */
void look_up_rows(const Lookup *lookups, size_t count);
