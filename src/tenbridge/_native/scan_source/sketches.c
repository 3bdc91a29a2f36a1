#include "sketches.h"

#include <math.h>
#include <string.h>

/* The best four equally spaced levels for a standard normal variable, and the share of the variance that they keep. */
static const float LEVEL_STEP = 0.9957f, MEAN_LEVEL = 1.5f, KEPT_VARIANCE = 0.8812f;

enum { ROTATION_ROUND_COUNT = 2 };

/* Stored sketches depend on these values. */
static float rotation_signs[ROTATION_ROUND_COUNT][MAX_DIMENSION];

__attribute__((constructor)) static void compute_rotation_signs(void) {
    uint64_t state = 1;
    for (size_t round = 0; round < ROTATION_ROUND_COUNT; round++)
        for (size_t d = 0; d < MAX_DIMENSION; d++) {
            state = state * UINT64_C(6364136223846793005) + UINT64_C(1442695040888963407);
            rotation_signs[round][d] = state >> 63 ? 1 : -1;
        }
}

/* A Hadamard transform without its scale. Every stage has the same geometry, so that it vectorizes. */
static void transform_block(float *block) {
    enum { HALF = SKETCH_BLOCK_DIMENSION / 2 };
    for (size_t size = 1; size < SKETCH_BLOCK_DIMENSION; size *= 2) {
        float input[SKETCH_BLOCK_DIMENSION];
        memcpy(input, block, sizeof input);
        for (size_t i = 0; i < HALF; i++)
            block[2 * i] = input[i] + input[HALF + i], block[2 * i + 1] = input[i] - input[HALF + i];
    }
}

/* Rotates a zero-padded vector, so that its components are about normal, whatever the encoder is. They get a mean square
 * of 1. Returns the former norm. */
static float rotate_vector(float *vector, size_t block_count) {
    size_t dimension = block_count * SKETCH_BLOCK_DIMENSION;
    float norm = sqrtf(kernels->compute_inner_product(vector, vector, dimension));
    float scale = norm > 1e-15f ? sqrtf(dimension) / norm / SKETCH_BLOCK_DIMENSION : 0;
    for (size_t round = 0; round < ROTATION_ROUND_COUNT; round++, scale = 1) {
        float input[MAX_DIMENSION];
        for (size_t d = 0; d < dimension; d++) input[d] = vector[d] * rotation_signs[round][d] * scale;
        for (size_t block = 0; block < block_count; block++) {
            float *output = vector + block * SKETCH_BLOCK_DIMENSION;
            for (size_t i = 0; i < SKETCH_BLOCK_DIMENSION; i++) output[i] = input[i * block_count + block];
            transform_block(output);
        }
    }
    return norm;
}

/* Returns the magnitude above which components get the outer levels. With it, the estimate of the vector's own direction
 * is just above 1. Otherwise all near copies of a query would share one error. */
static float find_outer_threshold(const float *rotated, size_t dimension) {
    enum { BISECTION_COUNT = 8, LANES = 16 };
    float low = 0, step = 2 * LEVEL_STEP;
    for (size_t i = 0; i < BISECTION_COUNT; i++) {
        float threshold = low + (step /= 2), sums[LANES] = {0}, sum = 0;
        for (size_t d = 0; d < dimension; d += LANES)
#pragma GCC unroll 1
            for (size_t lane = 0; lane < LANES; lane++) {
                float magnitude = fabsf(rotated[d + lane]);
                sums[lane] += magnitude * (0.5f + (float)(int32_t)(magnitude > threshold));
            }
        for (size_t lane = 0; lane < LANES; lane++) sum += sums[lane];
        low = LEVEL_STEP * sum >= KEPT_VARIANCE * dimension ? threshold : low;
    }
    return low;
}

void encode_sketch(const Float16 *vector, size_t dimension, uint8_t *sketch) {
    size_t size = compute_sketch_size(dimension);
    float rotated[MAX_DIMENSION];
    kernels->convert_vector(vector, dimension, rotated);
    memset(rotated + dimension, 0, (4 * size - dimension) * sizeof *rotated);
    rotate_vector(rotated, size / SKETCH_BLOCK_BYTES);
    float threshold = find_outer_threshold(rotated, 4 * size);
    for (size_t offset = 0; offset < size; offset += SKETCH_BLOCK_BYTES) {
        const float *block = rotated + 4 * offset;
        uint8_t levels[SKETCH_BLOCK_DIMENSION];
        for (size_t d = 0; d < SKETCH_BLOCK_DIMENSION; d++)
            levels[d] = (block[d] >= -threshold) + (block[d] > 0) + (block[d] > threshold);
        for (size_t j = 0; j < SKETCH_BLOCK_BYTES; j++)
            sketch[offset + j] = levels[j] | levels[32 + j] << 2 | levels[64 + j] << 4 | levels[96 + j] << 6;
    }
}

void prepare_sketch_query(const float *vector, size_t dimension, SketchQuery *query) {
    size_t size = query->sketch_size = compute_sketch_size(dimension), padded_dimension = 4 * size;
    float rotated[MAX_DIMENSION], largest = 1;
    memcpy(rotated, vector, dimension * sizeof *rotated);
    memset(rotated + dimension, 0, (padded_dimension - dimension) * sizeof *rotated);
    float norm = rotate_vector(rotated, size / SKETCH_BLOCK_BYTES);
    for (size_t d = 0; d < padded_dimension; d++) largest = select_maximum(fabsf(rotated[d]), largest);
    int32_t sum = 0;
    for (size_t d = 0; d < padded_dimension; d++)
        sum += query->components[d] = (int32_t)(rotated[d] * (127 / largest) + 128.5f) - 128;
    query->step = norm * largest / 127 * LEVEL_STEP / KEPT_VARIANCE / padded_dimension;
    query->base = -MEAN_LEVEL * sum * query->step;
    query->deviation = norm * sqrtf((1 - KEPT_VARIANCE) / KEPT_VARIANCE / padded_dimension);
}

static inline float compute_bound(const SketchQuery *query, int32_t sum, float margin) {
    return select_maximum(query->base + margin + query->step * sum, 0);
}

static int32_t multiply_sketch_portable(const SketchQuery *query, const uint8_t *sketch) {
    int32_t sum = 0;
    for (size_t offset = 0; offset < query->sketch_size; offset += SKETCH_BLOCK_BYTES) {
        const int8_t *components = query->components + 4 * offset;
        int16_t sums[SKETCH_BLOCK_BYTES];
        for (size_t j = 0; j < SKETCH_BLOCK_BYTES; j++) {
            uint8_t byte = sketch[offset + j];
            sums[j] = (byte & 3) * components[j] + (byte >> 2 & 3) * components[32 + j] + (byte >> 4 & 3) * components[64 + j] +
                      (byte >> 6) * components[96 + j];
        }
        for (size_t j = 0; j < SKETCH_BLOCK_BYTES; j++) sum += sums[j];
    }
    return sum;
}

#ifdef __x86_64__
#include <immintrin.h>

__attribute__((target("avx2"))) static inline int32_t multiply_sketch_avx2(const SketchQuery *query, const uint8_t *sketch) {
    /* A lane gets 64 products at most, which fit in 16 bits. */
    __m256i sums = _mm256_setzero_si256(), mask = _mm256_set1_epi8(3);
    const __m256i *components = (const __m256i *)query->components;
    for (const uint8_t *end = sketch + query->sketch_size; sketch < end; sketch += SKETCH_BLOCK_BYTES) {
        __m256i bytes = _mm256_loadu_si256((const __m256i *)sketch);
#pragma GCC unroll 4
        for (int shift = 0; shift < 8; shift += 2)
            sums = _mm256_add_epi16(sums, _mm256_maddubs_epi16(_mm256_srli_epi16(bytes, shift) & mask, *components++));
    }
    sums = _mm256_madd_epi16(sums, _mm256_set1_epi16(1));
    __m128i total = _mm_add_epi32(_mm256_castsi256_si128(sums), _mm256_extracti128_si256(sums, 1));
    total = _mm_add_epi32(total, _mm_unpackhi_epi64(total, total));
    return _mm_cvtsi128_si32(_mm_add_epi32(total, _mm_srli_epi64(total, 32)));
}

__attribute__((target("avx2"))) static void bound_inner_products_avx2(const SketchQuery *query, const uint8_t *const *sketches,
                                                                      size_t count, float margin, float *restrict bounds) {
    for (size_t i = 0; i < count; i++)
        bounds[i] = sketches[i] ? compute_bound(query, multiply_sketch_avx2(query, sketches[i]), margin) : INFINITY;
}
#endif

void bound_inner_products(const SketchQuery *query, const uint8_t *const *sketches, size_t count, float margin, float *bounds) {
#ifdef __x86_64__
    if (kernels != &portable_kernels) {
        bound_inner_products_avx2(query, sketches, count, margin, bounds);
        return;
    }
#endif
    for (size_t i = 0; i < count; i++)
        bounds[i] = sketches[i] ? compute_bound(query, multiply_sketch_portable(query, sketches[i]), margin) : INFINITY;
}
