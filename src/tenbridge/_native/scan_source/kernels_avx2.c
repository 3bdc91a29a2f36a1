/* Kernels for x86-64 CPUs with AVX2, FMA and F16C. */
#include "kernels.h"

#ifdef __x86_64__
#include <immintrin.h>

#define TARGET __attribute__((target("avx2,fma,f16c")))

static bool is_supported(void) { return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"); }

TARGET static inline __m256 load_float16(const Float16 *values) {
    return _mm256_cvtph_ps(_mm_loadu_si128((const __m128i *)values));
}

TARGET static void score_vectors(const float *query, const Float16 *const *vectors, size_t count,
                                 size_t dimension, float *scores) {
    for (size_t i = 0; i < count; i++) {
        const Float16 *vector = vectors[i];
        __m256 even = _mm256_setzero_ps(), odd = even;
        size_t d = 0;
        for (; d + 16 <= dimension; d += 16) {
            even = _mm256_fmadd_ps(_mm256_loadu_ps(query + d), load_float16(vector + d), even);
            odd = _mm256_fmadd_ps(_mm256_loadu_ps(query + d + 8), load_float16(vector + d + 8), odd);
        }
        even += odd;
        __m128 sums = _mm256_castps256_ps128(even) + _mm256_extractf128_ps(even, 1);
        sums += _mm_movehl_ps(sums, sums);
        float score = sums[0] + sums[1];
        for (; d < dimension; d++) score += query[d] * _cvtsh_ss(vector[d]);
        scores[i] = score;
    }
}

const Kernels avx2_kernels = {"avx2", is_supported, score_vectors};
#endif
