/* Kernels for x86-64 CPUs with AVX-512, VBMI and VNNI (Ice Lake, Zen 4 and later). */
#include "kernels.h"

#ifdef __x86_64__
#include <immintrin.h>

#define TARGET __attribute__((target("avx512f,avx512bw,avx512vl,avx512vbmi,avx512vnni")))

static bool is_supported(void) {
    return __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl") &&
           __builtin_cpu_supports("avx512vbmi") && __builtin_cpu_supports("avx512vnni");
}

TARGET static inline __m512 load_float16(const Float16 *values) {
    return _mm512_cvtph_ps(_mm256_loadu_si256((const __m256i *)values));
}

TARGET static void score_vectors(const float *query, const Float16 *const *vectors, size_t count,
                                 size_t dimension, float *scores) {
    for (size_t i = 0; i < count; i++) {
        const Float16 *vector = vectors[i];
        __m512 even = _mm512_setzero_ps(), odd = even;
        size_t d = 0;
        for (; d + 32 <= dimension; d += 32) {
            even = _mm512_fmadd_ps(_mm512_loadu_ps(query + d), load_float16(vector + d), even);
            odd = _mm512_fmadd_ps(_mm512_loadu_ps(query + d + 16), load_float16(vector + d + 16), odd);
        }
        for (; d < dimension; d += 16) {
            __mmask16 mask = dimension - d < 16 ? (1u << (dimension - d)) - 1 : 0xffff;
            __m512 values = _mm512_cvtph_ps(_mm256_maskz_loadu_epi16(mask, vector + d));
            even = _mm512_fmadd_ps(_mm512_maskz_loadu_ps(mask, query + d), values, even);
        }
        scores[i] = _mm512_reduce_add_ps(even + odd);
    }
}

const Kernels avx512_kernels = {"avx512", is_supported, score_vectors};
#endif
