/* Kernels in plain C that the compiler vectorises. Each implementation includes this file after it has
 * defined TARGET, so they are compiled once per instruction set. Float vectors are zero-padded to
 * padded_dimension. */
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

TARGET static void update_lane_maxima(const int32_t *scores, int32_t first_group, size_t group_count,
                                      LaneMaxima *maxima) {
    for (size_t lane = 0; lane < LANE_COUNT; lane += FLOAT_COUNT) {
        Integers best = *(Integers *)(maxima->scores + lane), groups = *(Integers *)(maxima->groups + lane);
        Integers group = (Integers){0} + first_group;
        for (size_t i = 0; i < group_count; i++, group += 1) {
            Integers candidates = *(const Integers *)(scores + i * LANE_COUNT + lane),
                     is_better = candidates > best;
            best = (candidates & is_better) | (best & ~is_better);
            groups = (group & is_better) | (groups & ~is_better);
        }
        *(Integers *)(maxima->scores + lane) = best;
        *(Integers *)(maxima->groups + lane) = groups;
    }
}

/* Sets `bit` in the marks of the lists whose score is in [low, high). */
TARGET static void mark_lists(const int32_t *scores, size_t count, int32_t low, int32_t high, uint16_t bit,
                              uint16_t *marks) {
    for (size_t i = 0; i < count; i++) marks[i] |= (scores[i] >= low) & (scores[i] < high) ? bit : 0;
}

TARGET static void convert_vector(const Float16 *vector, size_t dimension, float *output) {
    /* A subnormal intermediate would be slow, and components that small do not affect a code. */
    for (size_t d = 0; d < dimension; d++) output[d] = convert_float16(vector[d] & 0x7c00 ? vector[d] : 0);
    memset(output + dimension, 0, (pad_dimension(dimension) - dimension) * sizeof *output);
}

/* Returns the value of one integer step. */
TARGET static float quantize_vector(const float *vector, size_t padded_dimension, int8_t *output) {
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
    for (size_t d = 0; d < padded_dimension; d++) output[d] = (int32_t)(vector[d] * factor + 128.5f) - 128;
    return 1 / factor;
}

/* Writes one posting. `lane` points to its first byte in a block.
 *
 * The scale |r|^2 / |r|_1 makes the estimate unbiased, as in RaBitQ (Gao and Long, 2024). The weight makes
 * it exact along the centroid, so only the query's component orthogonal to the centroid causes an error. */
TARGET static void encode_posting(const float *vector, const float *centroid, size_t dimension,
                                  uint8_t *lane) {
    size_t code_size = pad_dimension(dimension) / 8;
    const Floats *values = (const Floats *)vector, *centroid_values = (const Floats *)centroid;
    Floats products = {0}, squares = {0}, magnitudes = {0}, signed_centroid = {0};
    for (size_t j = 0; j < code_size; j++) products += values[j] * centroid_values[j];
    float projection = add_lanes(&products);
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

#define DEFINE_KERNELS(name)                                                                             \
    const Kernels name##_kernels = {#name,           is_supported,       score_vectors, score_centroids, \
                                    scan_postings,   update_lane_maxima, mark_lists,    convert_vector,  \
                                    quantize_vector, encode_posting}
