/* The arithmetic kernels, with one implementation per instruction set, and the layouts that they read.
 *
 * A codebook is a sequence of groups of 16 centroids with 4-bit components, biased by CENTROID_BIAS:
 *
 *   uint8 components[padded_dimension / 8][16][4]   byte b of row j holds components 8 * j + b in its low
 *                                                   nibble and 8 * j + 4 + b in its high nibble
 *   float steps[16]                                 scale each centroid to unit length
 *
 * A posting approximates a vector x in the list of centroid c as mean + weight * c + scale * signs, where
 * signs are those of the residual. A block holds 16 postings:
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
    CENTROID_BIAS = 8,
    UNIT_SCORE = 1 << 14, /* The integer centroid score of two equal unit vectors. */
    TABLE_BIAS = 32,      /* Entries are below twice this, so four add up within one byte. */
};
/* A tile is `float components[dimension][TILE_ROW_COUNT]`. It is scored against TILE_QUERY_COUNT queries at a time. */
enum { TILE_ROW_COUNT = 32, TILE_QUERY_COUNT = 6 };
static const float WEIGHT_MIN = -0.5f, WEIGHT_STEP = 1.0f / 100, SCALE_STEP = 1.0f / (255 * 255);

typedef uint16_t Float16;

/* For each code byte, the query's inner product with the 16 sign patterns of either nibble, in integer
 * steps and biased by TABLE_BIAS. */
typedef struct {
    _Alignas(64) uint8_t low[MAX_DIMENSION / 8][16], high[MAX_DIMENSION / 8][16];
} LookupTables;

/* bound = base + weight_factor * weights[i] + scales[i]^2 * (sum_base + sum_factor * sum of table entries) */
typedef struct {
    const LookupTables *tables;
    size_t code_size;
    float base, weight_factor, sum_base, sum_factor, threshold;
} ScanParameters;

/* centroid score = step * centroid's step * (bias + inner product of `components` and the nibbles) */
typedef struct {
    _Alignas(64) int32_t bias;
    float step;
    int8_t components[MAX_DIMENSION];
} QuantizedQuery;

/* In each lane, the maximum of 65536 * score + centroid group. */
typedef struct {
    int32_t keys[LANE_COUNT];
} LaneMaxima;

typedef struct {
    const char *name;
    bool (*is_supported)(void);
    /* Inner products. A score depends on the two vectors alone, so equal vectors tie exactly. */
    void (*score_vectors)(const float *query, const Float16 *const *vectors, size_t count, size_t dimension,
                          float *scores);
    /* The cosines of each query and the centroids of `group_count` groups, times UNIT_SCORE. */
    void (*score_centroids)(const uint8_t *groups, size_t group_count, const QuantizedQuery *queries,
                            size_t query_count, size_t padded_dimension, int16_t *scores,
                            size_t score_stride);
    /* Outputs the lists whose score is in [low, high), and returns their count. The output needs
     * 2 * LANE_COUNT spare elements. */
    size_t (*select_lists)(const int16_t *scores, size_t list_count, int16_t low, int16_t high,
                           uint16_t *lists);
    /* Outputs the postings of [first, stop) whose bound reaches the threshold, and returns their count. The
     * outputs need LANE_COUNT spare elements. */
    size_t (*scan_postings)(const ScanParameters *parameters, const uint8_t *blocks, uint32_t first,
                            uint32_t stop, uint32_t *positions, float *bounds);
    /* Raises each query's `maxima` by the results of `score_centroids`. */
    void (*update_lane_maxima)(const uint8_t *groups, size_t group_count, const QuantizedQuery *queries,
                               size_t query_count, size_t padded_dimension, LaneMaxima *maxima);

    /* These are defined once, in kernels_common.h. */
    int16_t (*find_best_score)(const int16_t *scores, size_t list_count);
    /* Counts the scores of at least `low`. */
    size_t (*count_lists)(const int16_t *scores, size_t list_count, int16_t low);
    /* Outputs `scores` minus `mean_scores`, and returns the best result. */
    int16_t (*center_scores)(const int16_t *scores, const int16_t *mean_scores, size_t list_count,
                             int16_t *output);
    float (*compute_inner_product)(const float *left, const float *right, size_t padded_dimension);
    float (*fill_lookup_tables)(const float *query, size_t code_size, LookupTables *tables);
    void (*convert_vector)(const Float16 *vector, size_t dimension, float *output);
    void (*center_vector)(const Float16 *vector, const float *mean, size_t dimension, float *output);
    void (*quantize_query)(const float *vector, size_t padded_dimension, QuantizedQuery *output);
    void (*encode_posting)(const float *vector, const float *centroid, size_t dimension, uint8_t *lane);
    /* Fills a tile, and returns the largest norm of its vectors. */
    float (*transpose_vectors)(const Float16 *const *vectors, size_t dimension, float *tile);
    /* Outputs each query's best inner product in a tile. Its rounding differs from that of `score_vectors`. */
    void (*find_best_tile_scores)(const float *tile, size_t dimension, const float *const *queries, float *best_scores);
} Kernels;

extern const Kernels portable_kernels, avx2_kernels, avx512_kernels;
extern const Kernels *kernels; /* The implementation in use. */

static inline size_t pad_dimension(size_t dimension) {
    return (dimension + DIMENSION_MULTIPLE - 1) / DIMENSION_MULTIPLE * DIMENSION_MULTIPLE;
}

static inline size_t compute_group_size(size_t padded_dimension) {
    return (padded_dimension / 2 + sizeof(float)) * LANE_COUNT;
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
