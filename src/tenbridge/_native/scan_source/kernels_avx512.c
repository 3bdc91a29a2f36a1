/* Kernels for x86-64 CPUs with AVX-512, VBMI2 and VNNI (Ice Lake, Zen 4 and later). */
#include "kernels.h"

#ifdef __x86_64__
#include <immintrin.h>

#define TARGET \
    __attribute__((target("avx512f,avx512bw,avx512vl,avx512vbmi,avx512vbmi2,avx512vnni,fma,popcnt")))
#define REGISTER_BYTES 64
#define HAS_OWN_LANE_MAXIMA
#include "kernels_common.h"

static bool is_supported(void) {
    return __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl") &&
           __builtin_cpu_supports("avx512vbmi") && __builtin_cpu_supports("avx512vbmi2") &&
           __builtin_cpu_supports("avx512vnni") && __builtin_cpu_supports("avx512f") &&
           __builtin_cpu_supports("fma") && __builtin_cpu_supports("popcnt");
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

/* With the intrinsic, GCC 12 copies the accumulators around every product. */
TARGET static inline __m512i add_products(__m512i sums, __m512i unsigned_bytes, __m512i signed_bytes) {
    __asm__("vpdpbusd %2, %1, %0" : "+v"(sums) : "v"(unsigned_bytes), "v"(signed_bytes));
    return sums;
}

/* Inlined with constant counts of at most 4, so that all sums stay in registers. For every 64 bytes of
 * components that it reads, it prefetches `ahead` and advances that by `ahead_step`. */
TARGET __attribute__((always_inline)) static inline void score_tile(
    const uint8_t *groups, size_t group_count, const QuantizedQuery *queries, size_t query_count,
    size_t padded_dimension, int16_t *scores, size_t score_stride, const uint8_t *ahead, size_t ahead_step) {
    size_t group_size = compute_group_size(padded_dimension);
    __m512i sums[16], nibble = _mm512_set1_epi8(15);
#pragma GCC unroll 16
    for (size_t i = 0; i < query_count * group_count; i++)
        sums[i] = _mm512_set1_epi32(queries[i / group_count].bias);
    for (size_t d = 0; d < padded_dimension; d += 8, groups += 4 * LANE_COUNT) {
#pragma GCC unroll 4
        for (size_t g = 0; g < group_count; g++) {
            __builtin_prefetch(ahead);
            ahead += ahead_step;
            __m512i values = _mm512_loadu_si512(groups + g * group_size);
            __m512i low = values & nibble, high = _mm512_srli_epi16(values, 4) & nibble;
#pragma GCC unroll 4
            for (size_t q = 0; q < query_count; q++) {
                __m512i *sum = &sums[q * group_count + g];
                *sum = add_products(*sum, low,
                                    _mm512_broadcastd_epi32(_mm_loadu_si32(queries[q].components + d)));
                *sum = add_products(*sum, high,
                                    _mm512_broadcastd_epi32(_mm_loadu_si32(queries[q].components + d + 4)));
            }
        }
    }
#pragma GCC unroll 16
    for (size_t i = 0; i < query_count * group_count; i++) {
        size_t q = i / group_count, g = i % group_count;
        __m512 cosines =
            _mm512_cvtepi32_ps(sums[i]) * _mm512_loadu_ps(groups + g * group_size) * queries[q].step;
        _mm256_storeu_si256((__m256i *)(scores + q * score_stride + g * LANE_COUNT),
                            _mm512_cvtsepi32_epi16(_mm512_cvttps_epi32(cosines)));
    }
}

TARGET static void score_centroids(const uint8_t *groups, size_t group_count, const QuantizedQuery *queries,
                                   size_t query_count, size_t padded_dimension, int16_t *scores,
                                   size_t score_stride) {
    size_t group_size = compute_group_size(padded_dimension);
    /* The calls for one tile share the prefetch of a later tile, so that loads and arithmetic overlap. At
     * 128 dimensions, a group has 68 bytes for every 64 bytes of components. */
    size_t call_count = query_count / 4 + query_count % 4, ahead_step = (68 + call_count - 1) / call_count;
    for (size_t group = 0, group_step; group < group_count; group += group_step) {
        group_step = group_count - group >= 4 ? 4 : 1;
        const uint8_t *tile = groups + group * group_size;
        const uint8_t *ahead = group_count - group >= 16 ? tile + 8 * group_size : groups;
        for (size_t q = 0, query_step; q < query_count; q += query_step) {
            int16_t *output = scores + q * score_stride + group * LANE_COUNT;
            query_step = group_step == 4 && query_count - q >= 4 ? 4 : 1;
            if (query_step == 4)
                score_tile(tile, 4, queries + q, 4, padded_dimension, output, score_stride, ahead,
                           ahead_step);
            else if (group_step == 4)
                score_tile(tile, 4, queries + q, 1, padded_dimension, output, score_stride, ahead,
                           ahead_step);
            else score_tile(tile, 1, queries + q, 1, padded_dimension, output, score_stride, groups, 0);
            ahead += ahead_step * padded_dimension / 2;
        }
    }
}

/* All queries share the unpacking of a tile's nibbles, and no score is stored. Past the last group or query, a tile
 * repeats that one, which changes no maximum. */
TARGET static void update_lane_maxima(const uint8_t *groups, size_t group_count, const QuantizedQuery *queries,
                                      size_t query_count, size_t padded_dimension, LaneMaxima *maxima) {
    size_t group_size = compute_group_size(padded_dimension);
    __m512i components[padded_dimension / 4][4], nibble = _mm512_set1_epi8(15), numbers[4];
    __m512 steps[4];
    for (size_t first_group = 0; first_group < group_count; first_group += 4) {
        for (size_t g = 0; g < 4; g++) {
            size_t number = first_group + g < group_count ? first_group + g : group_count - 1;
            const uint8_t *group = groups + number * group_size;
            for (size_t j = 0; j < padded_dimension / 4; j += 2, group += 4 * LANE_COUNT) {
                __m512i values = _mm512_loadu_si512(group);
                components[j][g] = values & nibble, components[j + 1][g] = _mm512_srli_epi16(values, 4) & nibble;
            }
            steps[g] = _mm512_loadu_ps(group), numbers[g] = _mm512_set1_epi32(number);
        }
        for (size_t first = 0; first < query_count; first += 4) {
            size_t indexes[4];
            __m512i sums[16];
#pragma GCC unroll 4
            for (size_t q = 0; q < 4; q++) indexes[q] = first + q < query_count ? first + q : query_count - 1;
#pragma GCC unroll 16
            for (size_t i = 0; i < 16; i++) sums[i] = _mm512_set1_epi32(queries[indexes[i / 4]].bias);
            for (size_t j = 0; j < padded_dimension / 4; j++)
#pragma GCC unroll 16
                for (size_t i = 0; i < 16; i++)
                    sums[i] = add_products(sums[i], components[j][i % 4],
                                           _mm512_broadcastd_epi32(_mm_loadu_si32(queries[indexes[i / 4]].components + 4 * j)));
#pragma GCC unroll 4
            for (size_t q = 0; q < 4; q++) {
                __m512i keys = _mm512_loadu_si512(maxima[indexes[q]].keys);
#pragma GCC unroll 4
                for (size_t g = 0; g < 4; g++) {
                    __m512 cosines = _mm512_cvtepi32_ps(sums[4 * q + g]) * steps[g] * queries[indexes[q]].step;
                    keys = _mm512_max_epi32(keys, _mm512_slli_epi32(_mm512_cvttps_epi32(cosines), 16) | numbers[g]);
                }
                _mm512_storeu_si512(maxima[indexes[q]].keys, keys);
            }
        }
    }
}

TARGET static size_t select_lists(const int16_t *scores, size_t list_count, int16_t low, int16_t high,
                                  uint16_t *lists) {
    __m512i numbers = _mm512_set_epi16(31, 30, 29, 28, 27, 26, 25, 24, 23, 22, 21, 20, 19, 18, 17, 16, 15, 14,
                                       13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0);
    size_t count = 0;
    for (size_t first = 0; first < list_count; first += 2 * LANE_COUNT) {
        __mmask32 mask = list_count - first > LANE_COUNT ? UINT32_MAX : UINT16_MAX;
        __m512i values = _mm512_maskz_loadu_epi16(mask, scores + first);
        mask = _mm512_mask_cmpge_epi16_mask(mask, values, _mm512_set1_epi16(low));
        mask = _mm512_mask_cmplt_epi16_mask(mask, values, _mm512_set1_epi16(high));
        _mm512_storeu_si512(lists + count, _mm512_mask_compress_epi16(numbers, mask, numbers));
        count += __builtin_popcount(mask);
        numbers = _mm512_add_epi16(numbers, _mm512_set1_epi16(2 * LANE_COUNT));
    }
    return count;
}

/* The sums of both nibbles' entries, for code bytes j to j + 3 of 16 postings. */
TARGET static inline __m512i look_up_codes(const LookupTables *tables, const uint8_t *block, size_t j) {
    __m512i codes = _mm512_loadu_si512(block + j * LANE_COUNT), nibble = _mm512_set1_epi8(15);
    return _mm512_add_epi8(
        _mm512_shuffle_epi8(_mm512_load_si512(tables->low[j]), codes & nibble),
        _mm512_shuffle_epi8(_mm512_load_si512(tables->high[j]), _mm512_srli_epi16(codes, 4) & nibble));
}

TARGET static inline __m512 load_factors(const uint8_t *bytes) {
    return _mm512_cvtepi32_ps(_mm512_cvtepu8_epi32(_mm_loadu_si128((const __m128i *)bytes)));
}

TARGET __attribute__((always_inline)) static inline size_t scan_blocks(
    const ScanParameters scan, size_t code_size, const uint8_t *blocks, uint32_t first, uint32_t stop,
    uint32_t *restrict positions, float *restrict bounds) {
    const __m512i lanes = _mm512_set_epi32(15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0);
    /* Moves byte 16 * j + lane to 4 * lane + j, where one instruction adds the four. */
    const __m512i transposition = _mm512_add_epi32(_mm512_mullo_epi32(lanes, _mm512_set1_epi32(0x01010101)),
                                                   _mm512_set1_epi32(0x30201000));
    size_t count = 0, block_size = compute_block_size(code_size);
    const uint8_t *block = blocks + first / LANE_COUNT * block_size;
    /* Positions relative to `first` wrap around before it, so one unsigned comparison checks both ends. */
    __m512i offsets = _mm512_sub_epi32(lanes, _mm512_set1_epi32(first % LANE_COUNT));
    for (uint32_t base = first & -LANE_COUNT; base < stop; base += LANE_COUNT, block += block_size) {
        __m512i sums = _mm512_setzero_si512();
        for (size_t j = 0; j < code_size; j += 8) {
            __m512i entries = _mm512_add_epi8(look_up_codes(scan.tables, block, j),
                                              look_up_codes(scan.tables, block, j + 4));
            sums = add_products(sums, _mm512_permutexvar_epi8(transposition, entries), _mm512_set1_epi8(1));
        }
        const uint8_t *factors = block + code_size * LANE_COUNT;
        __m512 scale = load_factors(factors + LANE_COUNT);
        __m512 bound = scan.base + scan.weight_factor * load_factors(factors) +
                       scale * scale * (scan.sum_base + scan.sum_factor * _mm512_cvtepi32_ps(sums));
        __mmask16 mask =
            _mm512_mask_cmp_ps_mask(_mm512_cmplt_epu32_mask(offsets, _mm512_set1_epi32(stop - first)), bound,
                                    _mm512_set1_ps(scan.threshold), _CMP_GE_OQ);
        /* Storing unconditionally is cheaper than the mispredictions of a branch on the mask. */
        __m512i block_positions = _mm512_add_epi32(offsets, _mm512_set1_epi32(first));
        _mm512_storeu_si512(positions + count,
                            _mm512_mask_compress_epi32(block_positions, mask, block_positions));
        _mm512_storeu_ps(bounds + count, _mm512_mask_compress_ps(bound, mask, bound));
        count += __builtin_popcount(mask);
        offsets = _mm512_add_epi32(offsets, _mm512_set1_epi32(LANE_COUNT));
    }
    return count;
}

TARGET static size_t scan_postings(const ScanParameters *parameters, const uint8_t *blocks, uint32_t first,
                                   uint32_t stop, uint32_t *positions, float *bounds) {
    /* At the default 128 dimensions, a constant size unrolls the loop over the code. */
    if (parameters->code_size == 16)
        return scan_blocks(*parameters, 16, blocks, first, stop, positions, bounds);
    return scan_blocks(*parameters, parameters->code_size, blocks, first, stop, positions, bounds);
}

DEFINE_KERNELS(avx512);
#endif
