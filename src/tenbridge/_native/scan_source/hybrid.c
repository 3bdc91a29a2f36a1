/* One query's hybrid search.
 *
 * The dense hits are scored first. No other row has a higher inner product than the last of them, which bounds its
 * score (MaxScore). The postings of the most selective terms are summed per row, and every row whose bound reaches
 * the k-th score is a candidate. Each gets its inner product, and then its other terms are looked up, for as long as
 * it can still reach that score. Sums are integers, so a row's score does not depend on which terms were read.
 */
#include "hybrid.h"

#include "buffer.h"

enum {
    WINDOW_ROWS = 1 << 15,
    /* A value holds a lexical score above a mask of the matched terms. */
    SCORE_SHIFT = MAX_QUERY_TERMS,
    MAX_SCORE = (1 << (32 - SCORE_SHIFT)) - 1 - MAX_QUERY_TERMS,
    LEVEL_BITS = 9,
    LEVEL_SHIFT = 32 - LEVEL_BITS,
    LEVEL_COUNT = 1 << LEVEL_BITS,
    GROUP_SIZE = 32,
    INTERPOLATION_STEPS = 2,
    PREFETCHED_POSTINGS = 64,
    /* Scoring a candidate costs about as much as reading this many postings. It affects time, not results. */
    POSTINGS_PER_CANDIDATE = 8,
};
_Static_assert((int)GROUP_SIZE <= (int)ROW_BATCH_SIZE, "a group must fit a RowBatch");

typedef struct {
    uint32_t start, stop;
} Range;

typedef struct {
    uint32_t value, part, row_offset;
    uint32_t next; /* In a level's chain: the next candidate's index plus 1, or 0. */
    float dense_score;
} Candidate;

typedef struct {
    TermPart *parts;
    size_t part_count, term_count;
    Range *lists; /* The postings of each part and term. */
    size_t posting_counts[MAX_QUERY_TERMS];
    uint32_t values[MAX_QUERY_TERMS][IMPACT_CODE_COUNT];
    float score_step, bounds[MAX_QUERY_TERMS];
    float dense_bound; /* No row but the dense hits has a higher inner product. */
    /* The terms that occur, by descending bound per posting. The first `read_count` are read. */
    uint8_t order[MAX_QUERY_TERMS];
    size_t present_count, read_count;
    uint32_t *window; /* `window_values`, whose address costs a call. */
    Ranking *ranking;
    Counters *counters;
    /* A bucket queue by level, the top bits of a value. */
    Buffer candidates;
    uint32_t heads[LEVEL_COUNT];
} Search;

/* Zero between windows. */
static _Thread_local uint32_t window_values[WINDOW_ROWS];

static inline Range *get_lists(const Search *search, size_t part) { return search->lists + part * search->term_count; }

static inline float get_score(const Search *search, uint32_t value) { return (value >> SCORE_SHIFT) * search->score_step; }

static float sum_bounds(const Search *search, size_t first_rank) {
    float sum = 0;
    for (size_t rank = first_rank; rank < search->present_count; rank++) sum += search->bounds[search->order[rank]];
    return sum;
}

static inline void verify_read(TermPart *part, const void *start, const void *stop) {
    part->is_damaged |= !verify_blocks(&part->blocks, start, stop);
}

/* Preparation */

static void compute_values(Search *search, const LexicalQuery *query) {
    float saturations[IMPACT_CODE_COUNT], total_weight = 0;
    compute_saturations(query->average_length, saturations);
    for (size_t term = 0; term < query->term_count; term++) total_weight += query->terms[term].weight;
    search->score_step = total_weight / MAX_SCORE;
    for (size_t term = 0; term < query->term_count; term++) {
        float scale = query->terms[term].weight / total_weight * MAX_SCORE;
        for (size_t code = 0; code < IMPACT_CODE_COUNT; code++)
            search->values[term][code] = (uint32_t)(int32_t)(scale * saturations[code] + 0.5f) << SCORE_SHIFT | 1 << term;
        search->bounds[term] = query->terms[term].weight + search->score_step;
    }
}

static inline Range check_range(uint32_t start, uint32_t stop, uint32_t size) {
    return start <= stop && stop <= size ? (Range){start, stop} : (Range){0, 0};
}

/* Each stage runs for all parts and terms before the next, so that their cache misses overlap. */
static void find_lists(Search *search, const QueryTerm *terms) {
    const TermPart *end = search->parts + search->part_count;
    Range *list = search->lists;
    for (const TermPart *part = search->parts; part < end; part++)
        for (size_t term = 0; term < search->term_count; term++, list++) {
            list->start = find_term_bucket(terms[term].hash, part->scored.bucket_count);
            __builtin_prefetch(part->scored.directory + list->start);
        }
    list = search->lists;
    for (TermPart *part = search->parts; part < end; part++)
        for (size_t term = 0; term < search->term_count; term++, list++) {
            const uint32_t *bucket = part->scored.directory + list->start;
            *list = check_range(bucket[0], bucket[1], part->scored.header.term_count);
            __builtin_prefetch(part->scored.entries + list->start);
            __builtin_prefetch(&part->scored.entries[list->stop].offset);
            verify_read(part, bucket, bucket + 2);
        }
    list = search->lists;
    for (TermPart *part = search->parts; part < end; part++)
        for (size_t term = 0; term < search->term_count; term++, list++) {
            const TermEntry *start = part->scored.entries + list->start, *stop = part->scored.entries + list->stop;
            const TermEntry *entry = start;
            while (entry < stop && entry->hash != terms[term].hash) entry++;
            *list = entry < stop ? check_range(entry->offset, entry[1].offset, part->scored.header.posting_count)
                                 : (Range){0, 0};
            verify_read(part, start, stop + 1);
            search->posting_counts[term] += list->stop - list->start;
        }
}

static void order_terms(Search *search) {
    float gains[MAX_QUERY_TERMS];
    for (size_t term = 0; term < search->term_count; term++) {
        if (!search->posting_counts[term]) continue;
        gains[term] = search->bounds[term] / search->posting_counts[term];
        size_t rank = search->present_count++;
        for (; rank && gains[search->order[rank - 1]] < gains[term]; rank--) search->order[rank] = search->order[rank - 1];
        search->order[rank] = term;
    }
}

/* Scoring of candidates */

/* Returns the value that a non-empty list adds to `row_offset`, or 0. The search widens from `index`. */
static uint32_t find_posting_value(TermPart *part, const uint32_t *values, const uint32_t *postings, size_t count,
                                   size_t index, uint32_t row_offset) {
    size_t low = index, high = index;
    for (size_t step = 4; low && postings[low] >> IMPACT_BITS > row_offset; step *= 4) low -= step < low ? step : low;
    for (size_t step = 4; high < count - 1 && postings[high] >> IMPACT_BITS < row_offset; step *= 4)
        high = high + step < count ? high + step : count - 1;
    for (size_t size = high - low + 1; size > 1; size -= size / 2)
        low += postings[low + size / 2] >> IMPACT_BITS <= row_offset ? size / 2 : 0;
    /* The two postings around the row prove the result, whatever else the search has read. */
    size_t next = low + (low + 1 < count);
    uint32_t posting = postings[low];
    bool is_bracketed = (!low || posting >> IMPACT_BITS <= row_offset) &&
                        (next == low || postings[next] >> IMPACT_BITS > row_offset);
    part->is_damaged |= part->blocks.checksums && !is_bracketed;
    verify_read(part, postings + low, postings + next + 1);
    return posting >> IMPACT_BITS == row_offset ? values[posting % IMPACT_CODE_COUNT] : 0;
}

/* A term's rows are about uniform, so interpolation comes close. The searches advance in step. */
static void add_term_values(const Search *search, size_t term, Candidate *group, size_t count) {
    struct {
        Candidate *candidate;
        const uint32_t *postings;
        int64_t count, index;
        float density;
    } probes[GROUP_SIZE], *end = probes, *probe;
    for (Candidate *candidate = group; candidate < group + count; candidate++) {
        const ScoredPostings *scored = &search->parts[candidate->part].scored;
        Range list = get_lists(search, candidate->part)[term];
        end->candidate = candidate, end->postings = scored->postings + list.start, end->count = list.stop - list.start;
        end->density = (float)end->count / (scored->header.stop - scored->header.start + 1.0f), end->index = 0;
        end += end->count > 0;
    }
    for (int step = 0; step <= INTERPOLATION_STEPS; step++)
        for (probe = probes; probe < end; probe++) {
            int32_t distance = probe->candidate->row_offset - (step ? probe->postings[probe->index] >> IMPACT_BITS : 0);
            int64_t index = probe->index + (int64_t)(distance * probe->density);
            probe->index = index < 0 ? 0 : index < probe->count ? index : probe->count - 1;
            __builtin_prefetch(probe->postings + probe->index);
        }
    for (probe = probes; probe < end; probe++) {
        Candidate *candidate = probe->candidate;
        candidate->value += find_posting_value(&search->parts[candidate->part], search->values[term], probe->postings,
                                               probe->count, probe->index, candidate->row_offset);
    }
}

/* Adds the terms from `first_rank` on to candidates that have their inner products, and offers them. */
static void complete_group(Search *search, Candidate *group, size_t count, size_t first_rank) {
    Ranking *ranking = search->ranking;
    for (size_t rank = first_rank; count; rank++) {
        float min_score = ranking->threshold - sum_bounds(search, rank);
        size_t kept_count = 0;
        for (size_t i = 0; i < count; i++) {
            group[kept_count] = group[i];
            kept_count += group[i].dense_score + get_score(search, group[i].value) >= min_score;
        }
        count = kept_count;
        if (rank == search->present_count) break;
        add_term_values(search, search->order[rank], group, count);
    }
    for (const Candidate *each = group; each < group + count; each++) {
        const TermPart *part = &search->parts[each->part];
        offer_hit(ranking, (Hit){each->dense_score + get_score(search, each->value),
                                 part->scored.header.start + each->row_offset, part->shard, each->dense_score, each->value});
    }
}

static void score_group(Search *search, Candidate *group, size_t count) {
    if (!count) return;
    RowBatch batch;
    batch.count = 0;
    do {
        const Candidate *candidate = &group[batch.count];
        const TermPart *part = &search->parts[candidate->part];
        append_row(&batch, part->shard, part->scored.header.start + candidate->row_offset);
    } while (batch.count < count);
    float scores[CHECKSUM_LANE_COUNT];
    for (size_t first = 0; first < count; first += CHECKSUM_LANE_COUNT) {
        VerifiedVectors verified;
        if (!copy_verified_vectors(&batch, first, &verified, search->ranking)) return;
        kernels->score_vectors(search->ranking->query, verified.vectors, verified.count, batch.shards[0]->dimension, scores);
        for (size_t i = 0; i < verified.count; i++) group[first + i].dense_score = scores[i];
    }
    complete_group(search, group, count, search->read_count);
}

static void score_dense_hits(Search *search, const Ranking *dense) {
    Candidate group[GROUP_SIZE];
    size_t count = 0;
    for (const Hit *hit = dense->hits; hit < dense->hits + dense->count; hit++) {
        const TermPart *part = search->parts;
        while (part->shard != hit->shard || part->scored.header.stop <= hit->row) part++;
        group[count++] = (Candidate){0, part - search->parts, hit->row - part->scored.header.start, 0, hit->score};
        if (count == GROUP_SIZE) complete_group(search, group, count, 0), count = 0;
    }
    complete_group(search, group, count, 0);
}

/* The lowest level from which a row other than the dense hits can reach the k-th score. */
static size_t find_useful_level(const Search *search) {
    float min_score = search->ranking->threshold - search->dense_bound - sum_bounds(search, search->read_count);
    return clamp_value(min_score / get_score(search, 1 << LEVEL_SHIFT) - 1, 0, LEVEL_COUNT);
}

/* Empties the queue, highest level first. */
static void score_candidates(Search *search) {
    if (!search->candidates.size) return;
    const Candidate *candidates = (const Candidate *)search->candidates.data;
    Candidate group[GROUP_SIZE];
    size_t count = 0, useful_level = find_useful_level(search);
    for (size_t level = LEVEL_COUNT; level-- > useful_level;)
        for (uint32_t link = search->heads[level]; link; link = candidates[link - 1].next) {
            group[count++] = candidates[link - 1];
            if (count < GROUP_SIZE) continue;
            score_group(search, group, count);
            count = 0, useful_level = find_useful_level(search);
        }
    score_group(search, group, count);
    memset(search->heads, 0, sizeof search->heads);
    search->candidates.size = 0;
}

/* Reading of postings */

static void enqueue_row(Search *search, size_t part_index, uint32_t row_offset, uint32_t value) {
    const TermPart *part = &search->parts[part_index];
    if (!is_live(part->shard, (size_t)part->scored.header.start + row_offset)) return;
    size_t level = value >> LEVEL_SHIFT;
    append_bytes(&search->candidates, &(Candidate){value, part_index, row_offset, search->heads[level], 0},
                 sizeof(Candidate));
    if (!search->candidates.has_failed) search->heads[level] = search->candidates.size / sizeof(Candidate);
}

/* A row that has only unread terms must be unable to reach the k-th score. Further terms are read if that costs less
 * than the candidates that their tighter bounds exclude. */
static size_t count_read_terms(const Search *search) {
    size_t rank = 0, posting_count = 0;
    while (rank < search->present_count && search->dense_bound + sum_bounds(search, rank) >= search->ranking->threshold)
        posting_count += search->posting_counts[search->order[rank++]];
    for (size_t max_count = POSTINGS_PER_CANDIDATE * posting_count; rank < search->present_count; rank++)
        if ((posting_count += search->posting_counts[search->order[rank]]) > max_count) break;
    return rank;
}

/* Sums the first `read_count` terms and scores their candidates, one window of rows at a time. */
static void search_part(Search *search, size_t part) {
    uint32_t *restrict window = search->window;
    const uint32_t *postings = search->parts[part].scored.postings;
    const uint32_t *starts[MAX_QUERY_TERMS], *stops[MAX_QUERY_TERMS], *ends[MAX_QUERY_TERMS], *values[MAX_QUERY_TERMS];
    size_t list_count = 0;
    search->read_count = count_read_terms(search);
    for (size_t rank = 0; rank < search->read_count; rank++) {
        Range list = get_lists(search, part)[search->order[rank]];
        starts[list_count] = postings + list.start, ends[list_count] = postings + list.stop;
        values[list_count] = search->values[search->order[rank]];
        list_count += list.start < list.stop;
        search->counters->scanned_count += list.stop - list.start;
    }
    while (list_count) {
        uint32_t first = UINT32_MAX;
        for (size_t i = 0; i < list_count; i++) first = *starts[i] < first ? *starts[i] : first;
        uint64_t limit = (uint64_t)((first >> IMPACT_BITS) + WINDOW_ROWS) << IMPACT_BITS;
        for (size_t i = 0; i < list_count; i++) {
            const uint32_t *next = starts[i], *end = ends[i], *term_values = values[i];
            for (; next < end && *next < limit; next++) {
                __builtin_prefetch(next + PREFETCHED_POSTINGS);
                window[(*next >> IMPACT_BITS) % WINDOW_ROWS] += term_values[*next % IMPACT_CODE_COUNT];
            }
            stops[i] = next;
        }
        size_t open_count = 0, useful_level = find_useful_level(search);
        uint32_t rejected_value = useful_level ? (useful_level << LEVEL_SHIFT) - 1 : 0;
        for (size_t i = 0; i < list_count; i++) {
            for (const uint32_t *next = starts[i], *stop = stops[i]; next < stop; next++) {
                uint32_t row_offset = *next >> IMPACT_BITS, value = window[row_offset % WINDOW_ROWS];
                window[row_offset % WINDOW_ROWS] = 0;
                if (__builtin_expect(value > rejected_value, false)) enqueue_row(search, part, row_offset, value);
            }
            verify_read(&search->parts[part], starts[i], stops[i]);
            starts[open_count] = stops[i], ends[open_count] = ends[i], values[open_count] = values[i];
            open_count += stops[i] < ends[i];
        }
        list_count = open_count;
        score_candidates(search);
    }
    /* Postings that changed between the two passes leave sums behind. */
    if (search->parts[part].is_damaged) memset(window, 0, sizeof window_values);
}

bool rank_hybrid(const LexicalQuery *query, TermPart *parts, size_t part_count, const Ranking *dense,
                 Ranking *ranking, Counters *counters) {
    Search search = {
        .parts = parts,
        .part_count = part_count,
        .term_count = query->term_count,
        .lists = malloc((part_count * query->term_count + 1) * sizeof(Range)),
        .dense_bound = dense->threshold,
        .window = window_values,
        .ranking = ranking,
        .counters = counters,
    };
    if (!search.lists) return false;
    compute_values(&search, query);
    find_lists(&search, query->terms);
    order_terms(&search);
    score_dense_hits(&search, dense);
    /* A dense ranking that is not full holds every live row. */
    for (size_t part = 0; dense->count == dense->limit && part < part_count; part++) search_part(&search, part);
    free(search.lists);
    free(search.candidates.data);
    return !search.candidates.has_failed;
}
