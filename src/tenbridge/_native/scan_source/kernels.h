/* The arithmetic kernels, with one implementation per instruction set, and the layouts that they read.
 *
 * A codebook is a sequence of groups of 16 centroids. A group is uint8[padded_dimension / 4][16][4]; each
 * component is a 7-bit integer biased by CENTROID_BIAS, so that AVX2's paired products cannot saturate.
 *
 * A posting approximates a vector x in the list of centroid c as weight * c + scale * signs, where signs
 * are those of the residual. A block holds 16 postings:
 *
 *   uint8 signs[padded_dimension / 8][16]   bit b of byte j is set if component 8 * j + b is positive
 *   uint8 weights[16]                       weight = WEIGHT_MIN + WEIGHT_STEP * value
 *   uint8 scales[16]                        scale = SCALE_STEP * value * value
 */
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum {
    MAX_DIMENSION = 1024,
    DIMENSION_MULTIPLE = 64,
    LANE_COUNT = 16, /* Centroids per group and postings per block. */
    CENTROID_BIAS = 64,
    MAX_TABLE_ENTRY = 63, /* Four entries add up within one byte. */
};
static const float WEIGHT_MIN = -0.5f, WEIGHT_STEP = 1.0f / 128, SCALE_STEP = 1.0f / (255 * 255);

typedef uint16_t Float16;

/* For each code byte, the query's inner product with the 16 sign patterns of either nibble. */
typedef struct {
    _Alignas(64) uint8_t low[MAX_DIMENSION / 8][16], high[MAX_DIMENSION / 8][16];
} LookupTables;

/* bound = base + weight_factor * weights[i] + scales[i]^2 * (sum_base + sum_factor * sum of table entries) */
typedef struct {
    const LookupTables *tables;
    size_t code_size;
    float base, weight_factor, sum_base, sum_factor, threshold;
} ScanParameters;

/* The best score and its centroid group in each lane. */
typedef struct {
    int32_t scores[LANE_COUNT], groups[LANE_COUNT];
} LaneMaxima;

typedef struct {
    const char *name;
    bool (*is_supported)(void);
    /* Inner products. A score depends on the two vectors alone, so equal vectors tie exactly. */
    void (*score_vectors)(const float *query, const Float16 *const *vectors, size_t count, size_t dimension,
                          float *scores);
    /* Biased inner products of int8 queries[query_count][padded_dimension] with `group_count` groups. */
    void (*score_centroids)(const uint8_t *groups, size_t group_count, const int8_t *queries,
                            size_t query_count, size_t padded_dimension, int32_t *scores,
                            size_t score_stride);
    /* Outputs the postings of [first, stop) whose bound reaches the threshold, and returns their count. The
     * outputs need LANE_COUNT spare elements. */
    size_t (*scan_postings)(const ScanParameters *parameters, const uint8_t *blocks, uint32_t first,
                            uint32_t stop, uint32_t *positions, float *bounds);

    /* These are defined once, in kernels_common.h. */
    void (*update_lane_maxima)(const int32_t *scores, int32_t first_group, size_t group_count,
                               LaneMaxima *maxima);
    void (*mark_lists)(const int32_t *scores, size_t count, int32_t low, int32_t high, uint16_t bit,
                       uint16_t *marks);
    void (*convert_vector)(const Float16 *vector, size_t dimension, float *output);
    float (*quantize_vector)(const float *vector, size_t padded_dimension, int8_t *output);
    void (*encode_posting)(const float *vector, const float *centroid, size_t dimension, uint8_t *lane);
} Kernels;

extern const Kernels portable_kernels, avx2_kernels, avx512_kernels;
extern const Kernels *kernels; /* The implementation in use. */

static inline size_t pad_dimension(size_t dimension) {
    return (dimension + DIMENSION_MULTIPLE - 1) / DIMENSION_MULTIPLE * DIMENSION_MULTIPLE;
}

static inline size_t compute_block_size(size_t code_size) { return (code_size + 2) * LANE_COUNT; }

/* Unlike fmaxf and fminf, these compile to one instruction. They return `right` if either value is NaN. */
static inline float select_maximum(float left, float right) { return left > right ? left : right; }
static inline float select_minimum(float left, float right) { return left < right ? left : right; }

static inline float clamp_value(float value, float low, float high) {
    return select_minimum(select_maximum(value, low), high);
}

/* Exact for finite values, subnormal ones included. */
static inline float convert_float16(Float16 value) {
    union {
        uint32_t bits;
        float number;
    } shifted = {(uint32_t)(value & 0x8000) << 16 | (uint32_t)(value & 0x7fff) << 13};
    return shifted.number * 0x1p112f;
}
