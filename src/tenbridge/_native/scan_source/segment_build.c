/* Assignment of vectors to lists, and encoding of their postings. */
#include <math.h>

#include "segment.h"

/* A tile of the codebook is scored against a batch of vectors while it is in the L1 cache. */
enum { VECTOR_BATCH_SIZE = 64, TILE_GROUP_COUNT = 8 };
static const float ORTHOGONALITY_WEIGHT = 2;

static uint32_t get_list(const LaneMaxima *maxima, size_t lane) {
    return maxima->groups[lane] * LANE_COUNT + lane;
}

/* Chooses among the other lanes' best centroids by the SOAR loss (Sun et al., 2023), which prefers a second
 * residual orthogonal to the first: a query that misses one list is then unlikely to miss both. */
static size_t choose_second_lane(const Codebook *codebook, const Float16 *vector, const LaneMaxima *maxima,
                                 size_t first_lane) {
    const Float16 *centroids[LANE_COUNT];
    for (size_t lane = 0; lane < LANE_COUNT; lane++)
        centroids[lane] = codebook->centroids + get_list(maxima, lane) * codebook->dimension;
    float values[MAX_DIMENSION], projections[LANE_COUNT], overlaps[LANE_COUNT];
    kernels->convert_vector(vector, codebook->dimension, values);
    kernels->score_vectors(values, centroids, LANE_COUNT, codebook->dimension, projections);
    kernels->convert_vector(centroids[first_lane], codebook->dimension, values);
    kernels->score_vectors(values, centroids, LANE_COUNT, codebook->dimension, overlaps);

    float projection = projections[first_lane], best_loss = INFINITY;
    float squared_residual = select_maximum(1 - projection * projection, 1e-4f);
    size_t best_lane = !first_lane;
    for (size_t lane = 0; lane < LANE_COUNT; lane++) {
        float parallel = squared_residual - (projections[lane] - projection * overlaps[lane]);
        float loss = -2 * projections[lane] + ORTHOGONALITY_WEIGHT * parallel * parallel / squared_residual;
        if (lane != first_lane && loss < best_loss) best_loss = loss, best_lane = lane;
    }
    return best_lane;
}

static void find_lane_maxima(const Codebook *codebook, const Float16 *vectors, size_t count,
                             LaneMaxima *maxima) {
    size_t padded_dimension = pad_dimension(codebook->dimension),
           group_count = codebook->list_count / LANE_COUNT;
    _Alignas(64) int8_t quantized[VECTOR_BATCH_SIZE * MAX_DIMENSION];
    _Alignas(64) int32_t scores[4][TILE_GROUP_COUNT * LANE_COUNT];
    for (size_t i = 0; i < count; i++) {
        float values[MAX_DIMENSION];
        kernels->convert_vector(vectors + i * codebook->dimension, codebook->dimension, values);
        kernels->quantize_vector(values, padded_dimension, quantized + i * padded_dimension);
        for (size_t lane = 0; lane < LANE_COUNT; lane++) maxima[i].scores[lane] = INT32_MIN;
    }
    for (size_t group = 0; group < group_count; group += TILE_GROUP_COUNT) {
        size_t tile_size = group_count - group < TILE_GROUP_COUNT ? group_count - group : TILE_GROUP_COUNT;
        for (size_t first = 0; first < count; first += 4) {
            size_t vector_count = count - first < 4 ? count - first : 4;
            kernels->score_centroids(codebook->groups + group * padded_dimension * LANE_COUNT, tile_size,
                                     quantized + first * padded_dimension, vector_count, padded_dimension,
                                     (int32_t *)scores, TILE_GROUP_COUNT * LANE_COUNT);
            for (size_t i = 0; i < vector_count; i++)
                kernels->update_lane_maxima(scores[i], group, tile_size, &maxima[first + i]);
        }
    }
}

void assign_lists(const Codebook *codebook, const Float16 *vectors, size_t count, size_t lists_per_vector,
                  uint32_t *lists) {
    for (size_t first = 0; first < count; first += VECTOR_BATCH_SIZE) {
        size_t batch_size = count - first < VECTOR_BATCH_SIZE ? count - first : VECTOR_BATCH_SIZE;
        LaneMaxima batch[VECTOR_BATCH_SIZE] = {0};
        find_lane_maxima(codebook, vectors, batch_size, batch);
        for (const LaneMaxima *maxima = batch; maxima < batch + batch_size;
             maxima++, vectors += codebook->dimension) {
            size_t best_lane = 0;
            for (size_t lane = 1; lane < LANE_COUNT; lane++)
                if (maxima->scores[lane] > maxima->scores[best_lane]) best_lane = lane;
            *lists++ = get_list(maxima, best_lane);
            if (lists_per_vector == 2)
                *lists++ = get_list(maxima, choose_second_lane(codebook, vectors, maxima, best_lane));
        }
    }
}

bool write_postings(const Codebook *codebook, const Float16 *vectors, const uint32_t *vector_rows,
                    const uint32_t *lists, size_t count, uint32_t *cursors, uint8_t *blocks, uint32_t *rows,
                    size_t posting_count) {
    size_t dimension = codebook->dimension, block_size = compute_block_size(pad_dimension(dimension) / 8);
    float vector[MAX_DIMENSION], centroid[MAX_DIMENSION];
    for (size_t i = 0; i < count; i++) {
        kernels->convert_vector(vectors + i * dimension, dimension, vector);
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
