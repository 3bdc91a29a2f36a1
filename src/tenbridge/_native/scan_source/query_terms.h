/* One query's terms in all parts of a search: their lists, and what each posting adds to a score. Needs no GIL. */
#pragma once

#include "posting_lists.h"

/* The weights are positive. `dense_limit` is the least number of hits of a vector search for this query. */
typedef struct {
    QueryTerm terms[MAX_QUERY_TERMS];
    size_t term_count, dense_limit;
    float average_length;
} LexicalQuery;

typedef struct {
    TermPart *parts;
    PostingList *lists; /* `term_count` for each part. */
    size_t part_count, term_count;
    /* The `present_count` terms that occur, by descending weight per posting. */
    uint8_t order[MAX_QUERY_TERMS];
    size_t present_count;
    float score_step;    /* What one integer step of a lexical score adds to a hybrid score. */
    uint32_t max_score;  /* No row has more steps. */
    TermScores scores[MAX_QUERY_TERMS];
} QueryTerms;

/* Fills `terms`, whose `parts`, `part_count` and memory for `lists` are set. */
void prepare_terms(QueryTerms *terms, const LexicalQuery *query);

static inline PostingList *get_lists(const QueryTerms *terms, size_t part) {
    return terms->lists + part * terms->term_count;
}

static inline float compute_rounding_error(const Ranking *ranking, float dense_score) {
    return 1e-6f * (fabsf(ranking->threshold) + fabsf(dense_score));
}

/* The lowest lexical score, in steps, with which a row of the inner product `dense_score` can enter `ranking`. */
static inline uint32_t find_min_score(const QueryTerms *terms, const Ranking *ranking, float dense_score) {
    float rounding_error = compute_rounding_error(ranking, dense_score);
    return (int32_t)clamp_value((ranking->threshold - dense_score - rounding_error) / terms->score_step, 0, UINT16_MAX);
}
