/* The vector searches of a hybrid search. Their hits are scored, and the last one is the new `dense_bound`.
 *
 * With a `miss_share`, the first search is partial, so its bound is only an estimate. If a hit may depend on that
 * estimate, a complete search follows (journal/bugs/recall-on-templated-text.md).
 */
#include "hybrid_search.h"

enum {
    DENSE_LIMIT_GROWTH = 4,
    /* The hit at this rank of the partial search is the bound. */
    ESTIMATE_RANK = 5,
};

static const float ESTIMATE_EFFORT = 1.0f / 32;
/* The rows that it misses include outliers, so their tail is this many times wider than that of its hits. */
static const float TAIL_SPREADS = 3;
/* It is completed if this multiple of `miss_share` of the hits may depend on it, counting at most CALIBRATED_LIMIT hits. */
static const float MAX_DEPENDENT_MISS_SHARES = 2;

/* The constants below decide where time is spent. */
static const float LOOKUP_COST = 80e-9f, VECTOR_COMPONENT_COST = 0.75e-9f, SCANNED_COMPONENT_COST = 3e-11f;
static const float CENTROID_COMPONENT_COST = 7e-11f;
/* A vector search costs a power of its limit, and for each hit as much as this many vectors. */
static const float DENSE_LIMIT_EXPONENT = 0.3f, VECTORS_PER_DENSE_HIT = 12, ESTIMATE_COST_SHARE = 0.08f;
static const float MAX_HITS_COST_SHARE = 0.25f;
/* A deeper vector search saves all candidates if this share of the hits is within NEAR_SPREADS of the bound. */
static const float FULL_SAVING_HIT_SHARE = 1.0f / 3, NEAR_SPREADS = 3, MIN_SAVED_SHARE = 0.2f;

typedef struct {
    size_t limit;
    bool is_estimate;
} DensePlan;

/* Costs */

static inline float estimate_vector_cost(const Search *search) {
    return search->index->vectors->dimension * VECTOR_COMPONENT_COST;
}

static inline float estimate_hit_cost(const Search *search) {
    return VECTORS_PER_DENSE_HIT * estimate_vector_cost(search) + search->terms->present_count * LOOKUP_COST;
}

/* As a multiple of `segment_seconds`. */
static inline float estimate_segment_work(DensePlan plan) {
    return (plan.is_estimate ? ESTIMATE_EFFORT : 1) * powf((float)plan.limit / CALIBRATED_LIMIT, DENSE_LIMIT_EXPONENT);
}

static float estimate_search_cost(const Search *search, DensePlan plan) {
    const VectorSearch *vectors = search->index->vectors;
    float work = plan.is_estimate ? ESTIMATE_COST_SHARE : estimate_segment_work(plan);
    float cost = work * search->segment_seconds + search->index->exact_seconds + plan.limit * estimate_hit_cost(search);
    for (size_t i = 0; plan.is_estimate && i < vectors->segment_count; i++)
        cost += vectors->segments[i]->list_count * vectors->dimension * CENTROID_COMPONENT_COST;
    return cost;
}

/* The share of the candidates that the next vector search would exclude. */
static float estimate_saved_share(const Search *search) {
    const Ranking *ranking = search->ranking;
    if (!has_searched_vectors(search) || ranking->count < ranking->limit) return 1;
    size_t near_count = 0;
    for (const Hit *hit = ranking->hits; hit < ranking->hits + ranking->count; hit++)
        near_count += hit->dense_score >= search->queue->dense_bound - NEAR_SPREADS * search->dense_spread;
    return clamp_value(near_count / (FULL_SAVING_HIT_SHARE * ranking->limit), MIN_SAVED_SHARE, 1);
}

float estimate_dense_score(const Search *search) {
    enum { SAMPLE_SIZE = 16 };
    const Ranking *ranking = search->ranking;
    size_t count = 0;
    float sum = 0;
    for (size_t i = 0; i < ranking->count; i += ranking->count / SAMPLE_SIZE + 1, count++) sum += ranking->hits[i].dense_score;
    return count ? select_minimum(sum / count, search->queue->dense_bound) : 0;
}

float estimate_next_bound(const Search *search) {
    if (!has_searched_vectors(search)) return estimate_dense_score(search);
    return search->queue->dense_bound - logf(DENSE_LIMIT_GROWTH) * search->dense_spread;
}

/* Searches */

/* Plans the next vector search. Unless it `is_required`, the first one is partial. */
static DensePlan plan_dense_search(const Search *search, bool is_required) {
    const HybridIndex *index = search->index;
    bool is_optional = !is_required && index->miss_share;
    if (is_optional && !has_searched_vectors(search)) return (DensePlan){ESTIMATE_LIMIT, true};
    size_t last_limit = search->is_bound_estimate ? CALIBRATED_LIMIT : search->dense_limit;
    /* An exact scan costs the same for any limit, so it returns as many hits as add little to that. */
    float hit_cost = estimate_hit_cost(search);
    float limit = select_maximum(DENSE_LIMIT_GROWTH * last_limit, index->exact_seconds / hit_cost / DENSE_LIMIT_GROWTH);
    /* Any complete search confirms an estimated bound. Only rows without terms, or a lower bound, need k hits. */
    bool confirms_estimate = is_required && search->is_bound_estimate && find_required_score(search, search->queue->dense_bound);
    size_t hit_count = confirms_estimate ? 0 : search->ranking->limit;
    limit = select_minimum(select_maximum(limit, select_maximum(hit_count, search->min_dense_limit)), MAX_LIMIT);
    /* A search for a query on no topic costs about the same for the next limit, so it is not run for both. */
    if (is_optional && DENSE_LIMIT_GROWTH * limit * hit_cost < MAX_HITS_COST_SHARE * search->segment_seconds)
        limit = select_minimum(DENSE_LIMIT_GROWTH * limit, MAX_LIMIT);
    return (DensePlan){limit, false};
}

/* Like `score_dense_hits`, but also keeps the hits that do not enter the ranking. */
static void score_partial_hits(Search *search, const Ranking *dense) {
    HybridWorkspace *workspace = search->index->workspace;
    uint64_t *filter = memset(workspace->partial_filter, 0, dense->limit * sizeof *filter);
    Ranking all = create_ranking(dense->query, workspace->partial_hits, filter, dense->limit);
    score_dense_hits(search->terms, dense, &all);
    for (size_t i = 0; i < all.count; i++) offer_hit(search->ranking, all.hits[i]);
    search->partial_count = all.count;
}

/* Sets `dense_bound`, to -INFINITY if every live row has been scored. */
static void run_dense_search(Search *search, DensePlan plan) {
    if (!check_progress(search, estimate_search_cost(search, plan))) return;
    Hit *hits = calloc(plan.limit, sizeof(Hit) + sizeof(uint64_t));
    if (!hits) {
        search->status = SEARCH_OUT_OF_MEMORY;
        return;
    }
    Ranking *ranking = search->ranking;
    Ranking dense = create_ranking(ranking->query, hits, (uint64_t *)(hits + plan.limit), plan.limit);
    dense.effort_share = plan.is_estimate ? ESTIMATE_EFFORT : 1, dense.is_repeated = has_searched_vectors(search);
    VectorSearch *vectors = search->index->vectors;
    uint64_t earlier_count = vectors->counters.scanned_count;
    search_vectors(vectors, &dense, 1);
    float scan_cost = (vectors->counters.scanned_count - earlier_count) * vectors->dimension * SCANNED_COMPONENT_COST;
    search->segment_seconds = scan_cost / estimate_segment_work(plan);
    if (dense.invalid_shard) ranking->invalid_shard = dense.invalid_shard, ranking->invalid_row = dense.invalid_row;
    search->partial_count = 0;
    if (plan.is_estimate) score_partial_hits(search, &dense);
    else score_dense_hits(search->terms, &dense, ranking);
    search->dense_spread = search->avoidable_cost = 0;
    for (size_t i = 0; i < dense.count; i++) search->dense_spread += (hits[i].score - hits[0].score) / dense.count;
    search->dense_limit = plan.is_estimate ? 0 : plan.limit, search->is_bound_estimate = plan.is_estimate;
    if (plan.is_estimate && dense.count == plan.limit) {
        finish_rankings(&dense, 1);
        dense.threshold = hits[ESTIMATE_RANK - 1].score;
    }
    set_dense_bound(search->queue, dense.threshold);
    free(hits);
}

bool lower_costly_bound(Search *search, float future_cost) {
    DensePlan plan = plan_dense_search(search, false);
    float max_count = (estimate_search_cost(search, plan) - search->avoidable_cost - future_cost) / estimate_vector_cost(search);
    size_t count = count_candidates(search->queue);
    if (search->dense_limit == MAX_LIMIT || count <= max_count) return false;
    if (count * estimate_saved_share(search) <= max_count) return false;
    run_dense_search(search, plan);
    return true;
}

/* Returns how many hits have too low a lexical score to pass the estimated bound, or else how many such hits an exponential
 * tail of inner products predicts for the lexical scores of the partial search's hits. That search misses any share of
 * the rows above its bound, so each of these hits can stand for many. */
static float count_dependent_hits(const Search *search) {
    const Ranking *ranking = search->ranking;
    float required_score = ranking->threshold - search->queue->dense_bound, found_count = 0, tail_count = 0;
    for (const Hit *hit = ranking->hits; hit < ranking->hits + ranking->count; hit++)
        found_count += hit->score - hit->dense_score < required_score;
    const Hit *partial_hits = search->index->workspace->partial_hits;
    for (const Hit *hit = partial_hits; hit < partial_hits + search->partial_count; hit++) {
        float shortfall = required_score - (hit->score - hit->dense_score);
        if (shortfall > 0) tail_count += expf(-shortfall / (TAIL_SPREADS * search->dense_spread + 1e-6f));
    }
    return select_maximum(found_count, tail_count * ESTIMATE_RANK / ESTIMATE_LIMIT);
}

bool complete_dense_search(Search *search) {
    /* A row without terms ranks after all hits of a complete vector search, so k of those exclude it too. */
    if (search->dense_limit >= search->ranking->limit) return false;
    if (find_required_score(search, search->queue->dense_bound)) {
        float hit_count = select_minimum(search->ranking->limit, CALIBRATED_LIMIT);
        float max_count = MAX_DEPENDENT_MISS_SHARES * search->index->miss_share * hit_count;
        if (!search->is_bound_estimate || count_dependent_hits(search) <= max_count) return false;
    }
    run_dense_search(search, plan_dense_search(search, true));
    return true;
}
