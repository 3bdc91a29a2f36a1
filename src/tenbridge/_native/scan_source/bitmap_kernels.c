#include "bitmap_kernels.h"

#include <string.h>

#include "kernels.h"

enum { WORD_ROWS = 64, PREFETCHED_BYTES = 1024 };

/* At least WORD_ROWS bytes follow a dense list, so a word's codes may start at any index up to `count`. */
static inline const uint8_t *get_codes(const TermList *list, size_t index) {
    return list->codes + (index < list->count ? index : list->count);
}

static inline void prefetch_list(const uint64_t *word, const uint8_t *codes) {
    __builtin_prefetch((const void *)((uintptr_t)word + PREFETCHED_BYTES));
    __builtin_prefetch((const void *)((uintptr_t)codes + PREFETCHED_BYTES));
}

__attribute__((always_inline)) static inline size_t output_rows(uint64_t bits, Match first, Match *matches) {
    size_t count = 0;
    for (; bits; bits &= bits - 1) matches[count++] = (Match){first.row + __builtin_ctzll(bits), first.value};
    return count;
}

static size_t add_levels_portable(const TermList *list, size_t first_word, size_t word_count, size_t index,
                                  const uint8_t *table, uint8_t *levels) {
    for (const uint64_t *word = list->bitmap + first_word; word_count--; word++, levels += WORD_ROWS) {
        const uint8_t *start = get_codes(list, index), *code = start;
        prefetch_list(word, code);
        for (uint64_t bits = *word; bits; bits &= bits - 1) levels[__builtin_ctzll(bits)] += table[*code++];
        index += code - start;
    }
    return index;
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

/* AVX2 has no lookup in 256 bytes, so the codes of RANK_INTERVAL rows are first translated one by one. */
AVX2 static size_t add_levels_avx2(const TermList *list, size_t first_word, size_t word_count, size_t index,
                                   const uint8_t *table, uint8_t *levels) {
    enum { BLOCK_WORDS = RANK_INTERVAL / WORD_ROWS };
    uint8_t entries[RANK_INTERVAL + 16] = {0};
    for (const uint64_t *word = list->bitmap + first_word, *end = word + word_count; word < end;) {
        const uint64_t *stop = end - word < BLOCK_WORDS ? end : word + BLOCK_WORDS;
        const uint8_t *codes = get_codes(list, index), *next = entries;
        size_t count = 0, remaining_count = list->codes + list->count - codes;
        for (const uint64_t *each = word; each < stop; each++) count += __builtin_popcountll(*each);
        for (size_t first = 0; first < count && first < remaining_count; first += 8) {
            prefetch_list(word, codes + first);
#pragma GCC unroll 8
            for (size_t i = first; i < first + 8; i++) entries[i] = table[codes[i]];
        }
        index += count;
        for (const uint8_t *bits = (const uint8_t *)word; bits < (const uint8_t *)stop; bits += 2, levels += 16) {
            uint64_t offsets = __builtin_popcount(bits[0]) * UINT64_C(0x0101010101010101);
            __m128i shuffle = _mm_set_epi64x(expansions[bits[1]] + offsets, expansions[bits[0]]);
            __m128i expanded = _mm_shuffle_epi8(_mm_loadu_si128((const __m128i *)next), shuffle);
            _mm_storeu_si128((__m128i *)levels, _mm_add_epi8(_mm_loadu_si128((const __m128i *)levels), expanded));
            next += __builtin_popcount(bits[0] | bits[1] << 8);
        }
        word = stop;
    }
    return index;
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

AVX512 static size_t add_levels_avx512(const TermList *list_pointer, size_t first_word, size_t word_count, size_t index,
                                       const uint8_t *table, uint8_t *levels) {
    const TermList list = *list_pointer;
    __m512i quarters[4];
    for (size_t i = 0; i < 4; i++) quarters[i] = _mm512_loadu_si512(table + 64 * i);
    for (const uint64_t *word = list.bitmap + first_word; word_count--; word++, levels += WORD_ROWS) {
        const uint8_t *next = get_codes(&list, index);
        uint64_t bits = *word;
        prefetch_list(word, next);
        __m512i codes = _mm512_maskz_expand_epi8(bits, _mm512_loadu_si512(next)), sums = _mm512_loadu_si512(levels);
        __m512i entries = _mm512_mask_blend_epi8(_mm512_movepi8_mask(codes),
                                                 _mm512_permutex2var_epi8(quarters[0], codes, quarters[1]),
                                                 _mm512_permutex2var_epi8(quarters[2], codes, quarters[3]));
        _mm512_storeu_si512(levels, _mm512_mask_add_epi8(sums, bits, sums, entries));
        index += __builtin_popcountll(bits);
    }
    return index;
}

AVX512 static size_t select_rows_avx512(uint8_t *levels, size_t word_count, uint8_t min_level, Match first,
                                        Match *matches) {
    size_t count = 0;
    for (__m512i minimum = _mm512_set1_epi8(min_level); word_count--; levels += WORD_ROWS, first.row += WORD_ROWS) {
        count += output_rows(_mm512_cmpge_epu8_mask(_mm512_loadu_si512(levels), minimum), first, matches + count);
        _mm512_storeu_si512(levels, _mm512_setzero_si512());
    }
    return count;
}
#endif

const BitmapKernels *get_bitmap_kernels(void) {
#ifdef __x86_64__
    static const BitmapKernels avx512 = {add_levels_avx512, select_rows_avx512}, avx2 = {add_levels_avx2, select_rows_avx2};
    if (kernels == &avx512_kernels) return &avx512;
    if (kernels == &avx2_kernels) return &avx2;
#endif
    static const BitmapKernels portable = {add_levels_portable, select_rows_portable};
    return &portable;
}
