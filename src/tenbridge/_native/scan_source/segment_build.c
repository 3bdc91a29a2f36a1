/* Assignment of vectors to lists, and encoding of their postings. */
#include <math.h>

#include "segment.h"

/* A tile of the codebook is scored against a batch of vectors while it is in the L1 cache. */
enum { VECTOR_BATCH_SIZE = 64 };
static const float ORTHOGONALITY_WEIGHT = 6;
/* Keeps the weights of two nearly parallel centroids finite. */
static const float MAX_OVERLAP = 0.9f;

static uint32_t get_list(const LaneMaxima *maxima, size_t lane) {
    return (maxima->keys[lane] & UINT16_MAX) * LANE_COUNT + lane;
}

/* Chooses the second list among the other lanes' best centroids by the SOAR loss (Sun et al., 2023), which
 * prefers a second residual orthogonal to the first: a query that misses one list is then unlikely to miss
 * both. */
static void choose_lists(const Codebook *codebook, const Float16 *vector, const LaneMaxima *maxima,
                         size_t lists_per_vector, uint32_t *lists, float *weights) {
    size_t dimension = codebook->dimension, first = 0;
    const Float16 *centroids[LANE_COUNT];
    for (size_t lane = 0; lane < LANE_COUNT; lane++) {
        centroids[lane] = codebook->centroids + get_list(maxima, lane) * dimension;
        if (maxima->keys[lane] > maxima->keys[first]) first = lane;
    }
    float values[MAX_DIMENSION], projections[LANE_COUNT], overlaps[LANE_COUNT];
    kernels->center_vector(vector, codebook->mean, dimension, values);
    lists[0] = get_list(maxima, first);
    if (lists_per_vector == 1) {
        kernels->score_vectors(values, centroids + first, 1, dimension, weights);
        return;
    }
    float squared_norm = kernels->compute_inner_product(values, values, pad_dimension(dimension));
    kernels->score_vectors(values, centroids, LANE_COUNT, dimension, projections);
    kernels->convert_vector(centroids[first], dimension, values);
    kernels->score_vectors(values, centroids, LANE_COUNT, dimension, overlaps);

    float projection = projections[first], best_loss = INFINITY;
    float squared_residual = select_maximum(squared_norm - projection * projection, 1e-6f);
    size_t second = !first;
    for (size_t lane = 0; lane < LANE_COUNT; lane++) {
        /* The squared norm of the second residual, up to a constant, and its product with the first. */
        float other = projections[lane], loss = -other * fabsf(other);
        float parallel = squared_residual - other * (other - projection * overlaps[lane]);
        loss += ORTHOGONALITY_WEIGHT * parallel * parallel / squared_residual;
        if (lane != first && loss < best_loss) best_loss = loss, second = lane;
    }
    lists[1] = get_list(maxima, second);
    float overlap = clamp_value(overlaps[second], -MAX_OVERLAP, MAX_OVERLAP);
    weights[0] = (projection - overlap * projections[second]) / (1 - overlap * overlap);
    weights[1] = (projections[second] - overlap * projection) / (1 - overlap * overlap);
}

static void find_lane_maxima(const Codebook *codebook, const Float16 *vectors, size_t count,
                             LaneMaxima *maxima) {
    size_t padded_dimension = pad_dimension(codebook->dimension),
           group_count = codebook->list_count / LANE_COUNT;
    QuantizedQuery queries[VECTOR_BATCH_SIZE];
    for (size_t i = 0; i < count; i++) {
        float values[MAX_DIMENSION];
        kernels->center_vector(vectors + i * codebook->dimension, codebook->mean, codebook->dimension,
                               values);
        kernels->quantize_query(values, padded_dimension, &queries[i]);
        for (size_t lane = 0; lane < LANE_COUNT; lane++) maxima[i].keys[lane] = INT32_MIN;
    }
    kernels->update_lane_maxima(codebook->groups, group_count, queries, count, padded_dimension, maxima);
}

void assign_lists(const Codebook *codebook, const Float16 *vectors, size_t count, size_t lists_per_vector,
                  uint32_t *lists, float *weights) {
    for (size_t first = 0; first < count; first += VECTOR_BATCH_SIZE) {
        size_t batch_size = count - first < VECTOR_BATCH_SIZE ? count - first : VECTOR_BATCH_SIZE;
        LaneMaxima maxima[VECTOR_BATCH_SIZE];
        find_lane_maxima(codebook, vectors + first * codebook->dimension, batch_size, maxima);
        for (size_t i = first; i < first + batch_size; i++)
            choose_lists(codebook, vectors + i * codebook->dimension, &maxima[i - first], lists_per_vector,
                         lists + i * lists_per_vector, weights + i * lists_per_vector);
    }
}

bool write_postings(const Codebook *codebook, const Float16 *vectors, const uint32_t *vector_rows,
                    const uint32_t *lists, size_t count, uint32_t *cursors, uint8_t *blocks, uint32_t *rows,
                    size_t posting_count) {
    size_t dimension = codebook->dimension, block_size = compute_block_size(pad_dimension(dimension) / 8);
    float vector[MAX_DIMENSION], centroid[MAX_DIMENSION];
    for (size_t i = 0; i < count; i++) {
        kernels->center_vector(vectors + i * dimension, codebook->mean, dimension, vector);
        for (const uint32_t *list = lists + 2 * i; list < lists + 2 * i + 2; list++) {
            if (*list >= codebook->list_count || cursors[*list] >= posting_count) return false;
            uint32_t position = cursors[*list]++;
            kernels->convert_vector(codebook->centroids + *list * dimension, dimension, centroid);
            kernels->encode_posting(vector, centroid, dimension,
                                    blocks + position / LANE_COUNT * block_size + position % LANE_COUNT);
            rows[position] = vector_rows[i];
        }
    }
    return true;
}
