/* Kernels for x86-64 CPUs with AVX2, FMA, F16C and BMI2. */
#include "kernels.h"

#ifdef __x86_64__
#include <immintrin.h>

#define TARGET __attribute__((target("avx2,fma,f16c")))
#define REGISTER_BYTES 32
#include "kernels_common.h"

static bool is_supported(void) {
    return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma") && __builtin_cpu_supports("f16c") &&
           __builtin_cpu_supports("bmi2");
}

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

TARGET static inline __m256i load_bytes(const void *bytes) { return _mm256_loadu_si256(bytes); }

/* The scores of eight centroids: one half of a group. Inlined with a constant `query_count` of at most 4, so that the
 * queries share the unpacked components and all sums stay in registers. */
TARGET __attribute__((always_inline)) static inline void score_half_group(
    const uint8_t *half, const QuantizedQuery *queries, size_t query_count, size_t padded_dimension, int16_t *scores,
    size_t score_stride) {
    __m256i sums[4], pairs[4], nibble = _mm256_set1_epi8(15);
#pragma GCC unroll 4
    for (size_t q = 0; q < query_count; q++) sums[q] = _mm256_set1_epi32(queries[q].bias);
    for (size_t base = 0; base < padded_dimension; base += 32) {
#pragma GCC unroll 4
        for (size_t d = 0; d < 32; d += 8, half += 4 * LANE_COUNT) {
            __m256i values = load_bytes(half), low = values & nibble, high = _mm256_srli_epi16(values, 4) & nibble;
#pragma GCC unroll 4
            for (size_t q = 0; q < query_count; q++) {
                const int8_t *components = queries[q].components + base + d;
                __m256i products = _mm256_add_epi16(
                    _mm256_maddubs_epi16(low, _mm256_broadcastd_epi32(_mm_loadu_si32(components))),
                    _mm256_maddubs_epi16(high, _mm256_broadcastd_epi32(_mm_loadu_si32(components + 4))));
                pairs[q] = d ? _mm256_add_epi16(pairs[q], products) : products; /* 16 products fit in 16 bits. */
                /* Without this, GCC 12 postpones all additions and spills the products. */
                __asm__("" : "+x"(pairs[q]));
            }
        }
#pragma GCC unroll 4
        for (size_t q = 0; q < query_count; q++)
            sums[q] = _mm256_add_epi32(sums[q], _mm256_madd_epi16(pairs[q], _mm256_set1_epi16(1)));
    }
#pragma GCC unroll 4
    for (size_t q = 0; q < query_count; q++) {
        __m256i cosines =
            _mm256_cvttps_epi32(_mm256_cvtepi32_ps(sums[q]) * _mm256_castsi256_ps(load_bytes(half)) * queries[q].step);
        _mm_storeu_si128((__m128i *)(scores + q * score_stride),
                         _mm_packs_epi32(_mm256_castsi256_si128(cosines), _mm256_extracti128_si256(cosines, 1)));
    }
}

TARGET static void score_centroids(const uint8_t *groups, size_t group_count, const QuantizedQuery *queries,
                                   size_t query_count, size_t padded_dimension, int16_t *scores,
                                   size_t score_stride) {
    for (size_t half = 0; half < 2 * group_count; half++) {
        const uint8_t *start = groups + half / 2 * compute_group_size(padded_dimension) + half % 2 * 32;
        int16_t *output = scores + half * LANE_COUNT / 2;
        size_t q = 0;
        for (; q + 4 <= query_count; q += 4)
            score_half_group(start, queries + q, 4, padded_dimension, output + q * score_stride, score_stride);
        for (; q < query_count; q++)
            score_half_group(start, queries + q, 1, padded_dimension, output + q * score_stride, score_stride);
    }
}

TARGET static size_t select_lists(const int16_t *scores, size_t list_count, int16_t low, int16_t high,
                                  uint16_t *lists) {
    size_t count = 0;
    for (size_t first = 0; first < list_count; first += LANE_COUNT) {
        __m256i values = load_bytes(scores + first);
        __m256i is_selected = _mm256_andnot_si256(_mm256_cmpgt_epi16(_mm256_set1_epi16(low), values),
                                                  _mm256_cmpgt_epi16(_mm256_set1_epi16(high), values));
        for (uint32_t mask = _mm256_movemask_epi8(is_selected) & 0x55555555; mask; mask &= mask - 1)
            lists[count++] = first + __builtin_ctz(mask) / 2;
    }
    return count;
}

/* The sums of both nibbles' entries, for code bytes j and j + 1 of 16 postings. */
TARGET static inline __m256i look_up_codes(const LookupTables *tables, const uint8_t *block, size_t j) {
    __m256i codes = load_bytes(block + j * LANE_COUNT), nibble = _mm256_set1_epi8(15);
    return _mm256_add_epi8(
        _mm256_shuffle_epi8(load_bytes(tables->low[j]), codes & nibble),
        _mm256_shuffle_epi8(load_bytes(tables->high[j]), _mm256_srli_epi16(codes, 4) & nibble));
}

TARGET static inline __m256 load_factors(const uint8_t *bytes) {
    return _mm256_cvtepi32_ps(_mm256_cvtepu8_epi32(_mm_loadu_si64(bytes)));
}

/* The lanes of the block that starts at posting `base` whose postings are in [first, stop). */
static inline uint32_t compute_lane_mask(uint32_t base, uint32_t first, uint32_t stop) {
    uint32_t mask = base < first ? 0xffff << (first - base) & 0xffff : 0xffff;
    return stop - base < LANE_COUNT ? mask & ((1u << (stop - base)) - 1) : mask;
}

TARGET static size_t scan_postings(const ScanParameters *parameters, const uint8_t *blocks, uint32_t first,
                                   uint32_t stop, uint32_t *positions, float *bounds) {
    const ScanParameters scan = *parameters;
    size_t count = 0, block_size = compute_block_size(scan.code_size);
    const uint8_t *block = blocks + first / LANE_COUNT * block_size;
    for (uint32_t base = first & -LANE_COUNT; base < stop; base += LANE_COUNT, block += block_size) {
        __m256i sums[2] = {0}, zero = _mm256_setzero_si256(); /* Postings 0-7 and 8-15, in 16-bit lanes. */
        for (size_t j = 0; j < scan.code_size; j += 4) {
            __m256i entries = _mm256_add_epi8(look_up_codes(scan.tables, block, j),
                                              look_up_codes(scan.tables, block, j + 2));
            sums[0] = _mm256_add_epi16(sums[0], _mm256_unpacklo_epi8(entries, zero));
            sums[1] = _mm256_add_epi16(sums[1], _mm256_unpackhi_epi8(entries, zero));
        }
        float block_bounds[LANE_COUNT];
        uint32_t mask = 0;
        for (size_t half = 0; half < 2; half++) {
            const uint8_t *factors = block + scan.code_size * LANE_COUNT + 8 * half;
            __m128i total =
                _mm_add_epi16(_mm256_castsi256_si128(sums[half]), _mm256_extracti128_si256(sums[half], 1));
            __m256 sum = _mm256_cvtepi32_ps(_mm256_cvtepu16_epi32(total)),
                   scale = load_factors(factors + LANE_COUNT);
            __m256 bound = scan.base + scan.weight_factor * load_factors(factors) +
                           scale * scale * (scan.sum_base + scan.sum_factor * sum);
            _mm256_storeu_ps(block_bounds + 8 * half, bound);
            mask |= _mm256_movemask_ps(_mm256_cmp_ps(bound, _mm256_set1_ps(scan.threshold), _CMP_GE_OQ))
                    << 8 * half;
        }
        for (mask &= compute_lane_mask(base, first, stop); mask; mask &= mask - 1) {
            positions[count] = base + __builtin_ctz(mask);
            bounds[count++] = block_bounds[__builtin_ctz(mask)];
        }
    }
    return count;
}

DEFINE_KERNELS(avx2);
#endif
