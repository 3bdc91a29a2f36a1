/* Kernels in plain C that the compiler vectorises. Each implementation includes this file after it has
 * defined TARGET and REGISTER_BYTES, so they are compiled once per instruction set. Float vectors are
 * zero-padded to padded_dimension. */
#include <math.h>
#include <string.h>

#include "kernels.h"

typedef float Floats __attribute__((vector_size(32), aligned(4), may_alias));
typedef int32_t Integers __attribute__((vector_size(32), aligned(4), may_alias));
enum { FLOAT_COUNT = sizeof(Floats) / sizeof(float) };

TARGET static inline float add_lanes(const Floats *sums) {
    float sum = 0;
    for (size_t lane = 0; lane < FLOAT_COUNT; lane++) sum += (*sums)[lane];
    return sum;
}

#ifndef HAS_OWN_LANE_MAXIMA
TARGET static void add_lane_scores(const int16_t *scores, int32_t first_group, size_t group_count,
                                   LaneMaxima *maxima) {
    LaneMaxima best = *maxima;
    for (int32_t group = first_group; group_count--; group++, scores += LANE_COUNT) {
#pragma GCC unroll 1
        for (size_t lane = 0; lane < LANE_COUNT; lane++) {
            int32_t key = scores[lane] * 65536 + group;
            best.keys[lane] = key > best.keys[lane] ? key : best.keys[lane];
        }
    }
    *maxima = best;
}

TARGET static void update_lane_maxima(const uint8_t *groups, size_t group_count, const QuantizedQuery *queries,
                                      size_t query_count, size_t padded_dimension, LaneMaxima *maxima) {
    enum { TILE_GROUP_COUNT = 16 };
    _Alignas(64) int16_t scores[4][TILE_GROUP_COUNT * LANE_COUNT];
    for (size_t group = 0; group < group_count; group += TILE_GROUP_COUNT) {
        size_t tile_size = group_count - group < TILE_GROUP_COUNT ? group_count - group : TILE_GROUP_COUNT;
        for (size_t first = 0; first < query_count; first += 4) {
            size_t count = query_count - first < 4 ? query_count - first : 4;
            kernels->score_centroids(groups + group * compute_group_size(padded_dimension), tile_size, queries + first,
                                     count, padded_dimension, (int16_t *)scores, TILE_GROUP_COUNT * LANE_COUNT);
            for (size_t i = 0; i < count; i++) add_lane_scores(scores[i], group, tile_size, &maxima[first + i]);
        }
    }
}
#endif

TARGET static int16_t find_best_score(const int16_t *scores, size_t list_count) {
    int16_t best = INT16_MIN;
    for (size_t list = 0; list < list_count; list++) best = scores[list] > best ? scores[list] : best;
    return best;
}

TARGET static size_t count_lists(const int16_t *scores, size_t list_count, int16_t low) {
    /* A 16-bit sum vectorizes best. The result is taken apart, because 65,536 lists overflow it. */
    uint16_t count = 0;
    for (size_t list = 0; list < list_count; list++) count += scores[list] >= low;
    return (uint16_t)(count - (scores[0] >= low)) + (scores[0] >= low);
}

TARGET static int16_t center_scores(const int16_t *scores, const int16_t *mean_scores, size_t list_count,
                                    int16_t *restrict output) {
    int16_t best = INT16_MIN;
    for (size_t list = 0; list < list_count; list++) {
        output[list] = scores[list] - mean_scores[list];
        best = output[list] > best ? output[list] : best;
    }
    return best;
}

TARGET static float compute_inner_product(const float *left, const float *right, size_t padded_dimension) {
    Floats sums = {0};
    for (size_t d = 0; d < padded_dimension; d += FLOAT_COUNT)
        sums += *(const Floats *)(left + d) * *(const Floats *)(right + d);
    return add_lanes(&sums);
}

/* Returns the value of one integer step. */
TARGET static float fill_lookup_tables(const float *query, size_t code_size, LookupTables *tables) {
    static const float signs[4][16] = {
        {-1, 1, -1, 1, -1, 1, -1, 1, -1, 1, -1, 1, -1, 1, -1, 1},
        {-1, -1, 1, 1, -1, -1, 1, 1, -1, -1, 1, 1, -1, -1, 1, 1},
        {-1, -1, -1, -1, 1, 1, 1, 1, -1, -1, -1, -1, 1, 1, 1, 1},
        {-1, -1, -1, -1, -1, -1, -1, -1, 1, 1, 1, 1, 1, 1, 1, 1},
    };
    float largest_sum = 1e-20f;
    for (const float *q = query; q < query + 8 * code_size; q += 4)
        largest_sum = select_maximum(fabsf(q[0]) + fabsf(q[1]) + fabsf(q[2]) + fabsf(q[3]), largest_sum);
    float factor = (TABLE_BIAS - 1) / largest_sum;
    for (size_t nibble = 0; nibble < 2 * code_size; nibble++, query += 4) {
        uint8_t *restrict table = (nibble % 2 ? tables->high : tables->low)[nibble / 2];
        float q[4] = {query[0] * factor, query[1] * factor, query[2] * factor, query[3] * factor};
#pragma GCC unroll 1
        for (size_t i = 0; i < 16; i++)
            table[i] = (int32_t)(TABLE_BIAS + 0.5f + q[0] * signs[0][i] + q[1] * signs[1][i] +
                                 q[2] * signs[2][i] + q[3] * signs[3][i]);
    }
    return 1 / factor;
}

TARGET static void convert_vector(const Float16 *vector, size_t dimension, float *output) {
    /* A subnormal intermediate would be slow, and components that small do not affect a code. */
    for (size_t d = 0; d < dimension; d++) output[d] = convert_float16(vector[d] & 0x7c00 ? vector[d] : 0);
    memset(output + dimension, 0, (pad_dimension(dimension) - dimension) * sizeof *output);
}

TARGET static void center_vector(const Float16 *vector, const float *mean, size_t dimension, float *output) {
    convert_vector(vector, dimension, output);
    for (size_t d = 0; d < dimension; d++) output[d] -= mean[d];
}

TARGET static void quantize_query(const float *restrict vector, size_t padded_dimension,
                                  QuantizedQuery *output) {
    union {
        int32_t bits;
        float number;
    } largest = {.number = 1e-20f};
    for (size_t d = 0; d < padded_dimension; d++) {
        int32_t bits;
        memcpy(&bits, vector + d, sizeof bits);
        bits &= INT32_MAX;
        largest.bits = bits > largest.bits ? bits : largest.bits;
    }
    float factor = 127 / largest.number;
    int32_t sum = 0, squared_norm = 0;
    for (size_t d = 0; d < padded_dimension; d++) {
        int32_t component = (int32_t)(vector[d] * factor + 128.5f) - 128;
        output->components[d] = component;
        sum += component;
        squared_norm += component * component;
    }
    output->bias = -CENTROID_BIAS * sum;
    output->step = squared_norm ? UNIT_SCORE / sqrtf(squared_norm) : 0;
}

/* Writes the posting of a centered vector. `lane` points to its first byte in a block.
 *
 * The scale |r|^2 / |r|_1 makes the estimate unbiased, as in RaBitQ (Gao and Long, 2024). The weight makes
 * it exact along the centroid, so only the query's component orthogonal to the centroid causes an error. */
TARGET static void encode_posting(const float *vector, const float *centroid, size_t dimension,
                                  uint8_t *lane) {
    size_t code_size = pad_dimension(dimension) / 8;
    const Floats *values = (const Floats *)vector, *centroid_values = (const Floats *)centroid;
    Floats squares = {0}, magnitudes = {0}, signed_centroid = {0};
    float projection = compute_inner_product(vector, centroid, 8 * code_size);
    for (size_t j = 0; j < code_size; j++) {
        Floats residual = values[j] - projection * centroid_values[j];
        Integers is_positive = residual > 0, bits = is_positive & (Integers){1, 2, 4, 8, 16, 32, 64, 128};
        Floats signs = __builtin_convertvector(-2 * is_positive - 1, Floats);
        squares += residual * residual;
        magnitudes += residual * signs;
        signed_centroid += centroid_values[j] * signs;
        lane[j * LANE_COUNT] = bits[0] | bits[1] | bits[2] | bits[3] | bits[4] | bits[5] | bits[6] | bits[7];
    }
    float scale = add_lanes(&squares) / (add_lanes(&magnitudes) + 1e-20f);
    uint8_t scale_code = clamp_value(sqrtf(scale / SCALE_STEP) + 0.5f, 0, 255);
    float weight = projection - SCALE_STEP * scale_code * scale_code * add_lanes(&signed_centroid);
    lane[code_size * LANE_COUNT] = clamp_value((weight - WEIGHT_MIN) / WEIGHT_STEP + 0.5f, 0, 255);
    lane[(code_size + 1) * LANE_COUNT] = scale_code;
}

TARGET static float transpose_vectors(const Float16 *const *vectors, size_t dimension, float *restrict tile) {
    float squared_norms[TILE_ROW_COUNT] = {0}, max_squared_norm = 0;
    for (size_t d = 0; d < dimension; d++, tile += TILE_ROW_COUNT) {
        Float16 components[TILE_ROW_COUNT];
        for (size_t row = 0; row < TILE_ROW_COUNT; row++) components[row] = vectors[row][d];
#pragma GCC unroll 1
        for (size_t row = 0; row < TILE_ROW_COUNT; row++) {
            tile[row] = convert_float16(components[row]);
            squared_norms[row] += tile[row] * tile[row];
        }
    }
    for (size_t row = 0; row < TILE_ROW_COUNT; row++) max_squared_norm = select_maximum(squared_norms[row], max_squared_norm);
    return sqrtf(max_squared_norm);
}

/* Two registers of rows for each query: 12 sums, which fit in 16 registers and hide the latency of an addition. */
TARGET static void find_best_tile_scores(const float *tile, size_t dimension, const float *const *queries, float *best_scores) {
    typedef float Register __attribute__((vector_size(REGISTER_BYTES), aligned(4), may_alias));
    typedef int32_t Mask __attribute__((vector_size(REGISTER_BYTES)));
    enum { WIDTH = REGISTER_BYTES / sizeof(float) };
#define SELECT_MAXIMA(left, right) (Register)((((left) > (right)) & (Mask)(left)) | (~((left) > (right)) & (Mask)(right)))
    Register maxima[TILE_QUERY_COUNT];
    for (size_t row = 0; row < TILE_ROW_COUNT; row += 2 * WIDTH) {
        Register low[TILE_QUERY_COUNT] = {0}, high[TILE_QUERY_COUNT] = {0};
        for (size_t d = 0; d < dimension; d++) {
            const Register *values = (const Register *)(tile + d * TILE_ROW_COUNT + row);
#pragma GCC unroll 6
            for (size_t q = 0; q < TILE_QUERY_COUNT; q++) low[q] += values[0] * queries[q][d], high[q] += values[1] * queries[q][d];
        }
#pragma GCC unroll 6
        for (size_t q = 0; q < TILE_QUERY_COUNT; q++) {
            Register best = SELECT_MAXIMA(low[q], high[q]);
            maxima[q] = row ? SELECT_MAXIMA(best, maxima[q]) : best;
        }
    }
#undef SELECT_MAXIMA
    for (size_t q = 0; q < TILE_QUERY_COUNT; q++) {
        float best = maxima[q][0];
        for (size_t lane = 1; lane < WIDTH; lane++) best = select_maximum(maxima[q][lane], best);
        best_scores[q] = best;
    }
}

#define DEFINE_KERNELS(name)                                                                         \
    const Kernels name##_kernels = {                                                                 \
        #name,          is_supported,          score_vectors,      score_centroids, select_lists,    \
        scan_postings,  update_lane_maxima,    find_best_score,    count_lists,     center_scores,   \
        compute_inner_product, fill_lookup_tables, convert_vector, center_vector,   quantize_query,  \
        encode_posting, transpose_vectors,     find_best_tile_scores}
