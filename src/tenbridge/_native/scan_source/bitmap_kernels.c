#include "bitmap_kernels.h"

#include <string.h>

#include "kernels.h"

enum { PREFETCHED_BYTES = 2048 };

static inline void prefetch_ahead(const void *address) {
    __builtin_prefetch((const void *)((uintptr_t)address + PREFETCHED_BYTES));
}

__attribute__((always_inline)) static inline size_t output_rows(uint64_t bits, Match first, Match *matches) {
    size_t count = 0;
    for (; bits; bits &= bits - 1) matches[count++] = (Match){first.row + __builtin_ctzll(bits), first.value};
    return count;
}

static void translate_codes_portable(const uint8_t *codes, size_t count, const uint8_t *table, uint8_t *entries) {
    for (const uint8_t *end = codes + count; codes < end; codes += WORD_ROWS, entries += WORD_ROWS) {
        prefetch_ahead(codes);
#pragma GCC unroll 64
        for (size_t i = 0; i < WORD_ROWS; i++) entries[i] = table[codes[i]];
    }
}

static void add_levels_portable(const uint64_t *bitmap, size_t word_count, const uint8_t *entries, uint8_t *levels) {
    for (; word_count--; bitmap++, levels += WORD_ROWS) {
        prefetch_ahead(bitmap);
        for (uint64_t bits = *bitmap; bits; bits &= bits - 1) levels[__builtin_ctzll(bits)] += *entries++;
    }
}

static size_t select_rows_portable(uint8_t *levels, size_t word_count, uint8_t min_level, Match first, Match *matches) {
    size_t count = 0;
    for (; word_count--; levels += WORD_ROWS, first.row += WORD_ROWS) {
        uint8_t max_level = 0;
        for (size_t i = 0; i < WORD_ROWS; i++) max_level = levels[i] > max_level ? levels[i] : max_level;
        for (size_t i = 0; max_level >= min_level && i < WORD_ROWS; i++)
            matches[count] = (Match){first.row + i, first.value}, count += levels[i] >= min_level;
        memset(levels, 0, WORD_ROWS);
    }
    return count;
}

#ifdef __x86_64__
#include <immintrin.h>

#define AVX2 __attribute__((target("avx2,popcnt")))
#define AVX512 __attribute__((target("avx512f,avx512bw,avx512vbmi,avx512vbmi2,popcnt")))

/* For each pattern of 8 rows, the shuffle that moves consecutive bytes to its set bits, and zeros to the others. */
static uint64_t expansions[256];

__attribute__((constructor)) static void compute_expansions(void) {
    for (size_t bits = 0; bits < 256; bits++)
        for (uint64_t row = 0, index = 0; row < 8; row++) expansions[bits] |= (bits >> row & 1 ? index++ : 0x80) << 8 * row;
}

AVX2 static void add_levels_avx2(const uint64_t *bitmap, size_t word_count, const uint8_t *entries, uint8_t *levels) {
    for (const uint8_t *bits = (const uint8_t *)bitmap, *end = bits + 8 * word_count; bits < end; bits += RANK_INTERVAL / 8) {
        prefetch_ahead(bits);
#pragma GCC unroll 8
        for (size_t i = 0; i < RANK_INTERVAL / 8; i += 2, levels += 16) {
            uint64_t low = bits[i], high = bits[i + 1], offsets = __builtin_popcount(low) * UINT64_C(0x0101010101010101);
            __m128i shuffle = _mm_set_epi64x(expansions[high] + offsets, expansions[low]);
            __m128i expanded = _mm_shuffle_epi8(_mm_loadu_si128((const __m128i *)entries), shuffle);
            _mm_storeu_si128((__m128i *)levels, _mm_add_epi8(_mm_loadu_si128((const __m128i *)levels), expanded));
            entries += __builtin_popcount(low | high << 8);
        }
    }
}

AVX2 static size_t select_rows_avx2(uint8_t *levels, size_t word_count, uint8_t min_level, Match first, Match *matches) {
    size_t count = 0;
    for (__m256i *next = (__m256i *)levels, minimum = _mm256_set1_epi8(min_level); word_count--; first.row += WORD_ROWS) {
        uint64_t bits = 0;
        for (size_t shift = 0; shift < WORD_ROWS; shift += 32, next++) {
            __m256i values = _mm256_loadu_si256(next);
            bits |= (uint64_t)(uint32_t)_mm256_movemask_epi8(_mm256_cmpeq_epi8(_mm256_max_epu8(values, minimum), values)) << shift;
            _mm256_storeu_si256(next, _mm256_setzero_si256());
        }
        count += output_rows(bits, first, matches + count);
    }
    return count;
}

AVX512 static void translate_codes_avx512(const uint8_t *codes, size_t count, const uint8_t *table, uint8_t *entries) {
    __m512i quarters[4];
    for (size_t i = 0; i < 4; i++) quarters[i] = _mm512_loadu_si512(table + 64 * i);
    for (const uint8_t *end = codes + count; codes < end; codes += WORD_ROWS, entries += WORD_ROWS) {
        prefetch_ahead(codes);
        __m512i indexes = _mm512_loadu_si512(codes);
        _mm512_storeu_si512(entries, _mm512_mask_blend_epi8(_mm512_movepi8_mask(indexes),
                                                            _mm512_permutex2var_epi8(quarters[0], indexes, quarters[1]),
                                                            _mm512_permutex2var_epi8(quarters[2], indexes, quarters[3])));
    }
}

AVX512 static void add_levels_avx512(const uint64_t *bitmap, size_t word_count, const uint8_t *entries, uint8_t *levels) {
    for (const uint64_t *end = bitmap + word_count; bitmap < end; bitmap += WORDS_PER_RANK) {
        prefetch_ahead(bitmap);
#pragma GCC unroll 8
        for (size_t i = 0; i < WORDS_PER_RANK; i++, levels += WORD_ROWS) {
            uint64_t bits = bitmap[i];
            __m512i values = _mm512_loadu_si512(entries), sums = _mm512_loadu_si512(levels);
            /* On Zen 4 and 5, the zeroing form waits for the previous value of its output register. */
            values = _mm512_mask_expand_epi8(values, bits, values);
            _mm512_storeu_si512(levels, _mm512_mask_add_epi8(sums, bits, sums, values));
            entries += __builtin_popcountll(bits);
        }
    }
}

AVX512 static size_t select_rows_avx512(uint8_t *levels, size_t word_count, uint8_t min_level, Match first,
                                        Match *matches) {
    size_t count = 0;
    __m512i minimum = _mm512_set1_epi8(min_level), *next = (__m512i *)levels;
    for (__m512i *end = next + word_count; next < end; next += WORDS_PER_RANK, first.row += RANK_INTERVAL) {
        __m512i maxima = _mm512_loadu_si512(next);
        for (size_t i = 1; i < WORDS_PER_RANK; i++) maxima = _mm512_max_epu8(maxima, _mm512_loadu_si512(next + i));
        if (_mm512_cmpge_epu8_mask(maxima, minimum))
            for (size_t i = 0; i < WORDS_PER_RANK; i++)
                count += output_rows(_mm512_cmpge_epu8_mask(_mm512_loadu_si512(next + i), minimum),
                                     (Match){first.row + i * WORD_ROWS, first.value}, matches + count);
        for (size_t i = 0; i < WORDS_PER_RANK; i++) {
            _mm512_storeu_si512(next + i, _mm512_setzero_si512());
            __asm__("" ::: "memory"); /* Prevents a slower `rep stos`. */
        }
    }
    return count;
}
#endif

const BitmapKernels *get_bitmap_kernels(void) {
#ifdef __x86_64__
    static const BitmapKernels avx512 = {translate_codes_avx512, add_levels_avx512, select_rows_avx512, 200};
    static const BitmapKernels avx2 = {translate_codes_portable, add_levels_avx2, select_rows_avx2, 40};
    if (kernels == &avx512_kernels) return &avx512;
    if (kernels == &avx2_kernels) return &avx2;
#endif
    static const BitmapKernels portable = {translate_codes_portable, add_levels_portable, select_rows_portable, 20};
    return &portable;
}
