#include "pooling.h"

#include <math.h>
#include <string.h>

#ifdef __x86_64__
#include <immintrin.h>
#endif

#define PREFETCH_DISTANCE 16
#define VALUES_PER_CACHE_LINE 32

typedef void AddRow(float *restrict sum, const uint16_t *restrict row, float weight, size_t dimension);

/* Inlined into each kernel together with its `add_row`. Rows are scattered, so they are prefetched. */
static inline __attribute__((always_inline)) void
sum_rows(AddRow *add_row, const Model *model, const Tokenizer *features, float *sum) {
    size_t dimension = model->dimension;
    for (size_t index = 0; index < features->feature_count; index++) {
        if (index + PREFETCH_DISTANCE < features->feature_count) {
            uint32_t next_bucket = features->buckets[index + PREFETCH_DISTANCE];
            __builtin_prefetch(model->idf + next_bucket);
            for (size_t column = 0; column < dimension; column += VALUES_PER_CACHE_LINE) {
                __builtin_prefetch(model->table + next_bucket * dimension + column);
            }
        }
        uint32_t bucket = features->buckets[index];
        add_row(sum, model->table + bucket * dimension, features->weights[index] * model->idf[bucket], dimension);
    }
}

/* Exact for finite values, including subnormals: the factor corrects the exponent bias. */
static inline float convert_half(uint16_t half) {
    uint32_t bits = (uint32_t)(half & 0x8000) << 16 | (uint32_t)(half & 0x7fff) << 13;
    float value;
    memcpy(&value, &bits, sizeof value);
    return value * 0x1p112f;
}

static inline void add_row_portable(float *restrict sum, const uint16_t *restrict row, float weight, size_t dimension) {
    for (size_t column = 0; column < dimension; column++) {
        sum[column] = fmaf(weight, convert_half(row[column]), sum[column]);
    }
}

static void sum_rows_portable(const Model *model, const Tokenizer *features, float *sum) {
    sum_rows(add_row_portable, model, features, sum);
}

#ifdef __x86_64__
/* Pooling is memory-bound: an AVX-512 kernel was no faster (journal/hashed-encoder.md). */
#define AVX2 __attribute__((target("avx2,fma,f16c")))

AVX2 static inline void add_row_avx2(float *restrict sum, const uint16_t *restrict row, float weight, size_t dimension) {
    __m256 weights = _mm256_set1_ps(weight);
    for (size_t column = 0; column < dimension; column += 8) {
        __m256 values = _mm256_cvtph_ps(_mm_loadu_si128((const __m128i *)(row + column)));
        _mm256_storeu_ps(sum + column, _mm256_fmadd_ps(weights, values, _mm256_loadu_ps(sum + column)));
    }
}

AVX2 static void sum_rows_avx2(const Model *model, const Tokenizer *features, float *sum) {
    sum_rows(add_row_avx2, model, features, sum);
}
#endif

size_t find_kernels(Kernel kernels[MAX_KERNEL_COUNT]) {
    size_t count = 0;
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma") && __builtin_cpu_supports("f16c")) {
        kernels[count++] = (Kernel){"avx2", sum_rows_avx2};
    }
#endif
    kernels[count++] = (Kernel){"portable", sum_rows_portable};
    return count;
}

void pool_features(Kernel kernel, const Model *model, const Tokenizer *features, float *vector) {
    size_t dimension = model->dimension;
    memset(vector, 0, dimension * sizeof(float));
    kernel.sum_rows(model, features, vector);

    double squared_norm = 0;
    for (size_t column = 0; column < dimension; column++) squared_norm += (double)vector[column] * vector[column];
    if (squared_norm == 0) {
        for (size_t column = 0; column < dimension; column++) vector[column] = 1;
        squared_norm = (double)dimension;
    }
    double scale = 1 / sqrt(squared_norm);
    for (size_t column = 0; column < dimension; column++) vector[column] = (float)(vector[column] * scale);
}
