#include "query_terms.h"

/* Each term's score may be rounded up. */
enum { MAX_SCORE = UINT16_MAX - MAX_QUERY_TERMS };

void prepare_terms(QueryTerms *terms, const LexicalQuery *query) {
    terms->term_count = query->term_count, terms->present_count = 0;
    find_lists(terms->parts, terms->part_count, query->terms, query->term_count, terms->lists);
    float gains[MAX_QUERY_TERMS], saturations[IMPACT_CODE_COUNT], total_weight = 0;
    for (size_t term = 0; term < query->term_count; term++) total_weight += query->terms[term].weight;
    terms->score_step = query->term_count ? total_weight / MAX_SCORE : 1;
    compute_saturations(query->average_length, saturations);
    uint32_t max_score = 0;
    for (size_t term = 0; term < query->term_count; term++) {
        TermScores *scores = &terms->scores[term];
        float scale = query->terms[term].weight / total_weight * MAX_SCORE;
        for (size_t code = 0; code < IMPACT_CODE_COUNT; code++)
            scores->values[code] = (uint32_t)(int32_t)(scale * saturations[code] + 0.5f) << SCORE_SHIFT | 1 << term;
        size_t posting_count = 0;
        uint32_t max_value = 0;
        for (size_t part = 0; part < terms->part_count; part++) {
            PostingList *list = &get_lists(terms, part)[term];
            if (!list->stored.count) continue;
            list->scores = scores, list->max_value = scores->values[list->stored.max_code];
            max_value = list->max_value > max_value ? list->max_value : max_value;
            posting_count += list->stored.count;
        }
        max_score += max_value >> SCORE_SHIFT;
        if (!posting_count) continue;
        gains[term] = query->terms[term].weight / posting_count;
        size_t rank = terms->present_count++;
        for (; rank && gains[terms->order[rank - 1]] < gains[term]; rank--) terms->order[rank] = terms->order[rank - 1];
        terms->order[rank] = term;
    }
    terms->max_score = max_score;
}
