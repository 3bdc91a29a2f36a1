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
        for (uint64_t bits = *bitmap; bits; bits &= bits - 1) add_level(&levels[__builtin_ctzll(bits)], *entries++);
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

static void select_codes_portable(const uint8_t *codes, size_t count, const LengthLimits *limits, uint64_t *code_bits) {
    for (const uint8_t *end = codes + count; codes < end; codes += WORD_ROWS) {
        prefetch_ahead(codes);
        uint64_t bits = 0;
#pragma GCC unroll 8
        for (size_t i = WORD_ROWS; i--;)
            bits = 2 * bits + (codes[i] / FREQUENCY_LEVEL_COUNT < limits->lengths[codes[i] % FREQUENCY_LEVEL_COUNT]);
        *code_bits++ = bits;
    }
}

/* Moves the low bits of `bits` to the positions of the set bits of `mask`. */
static inline uint64_t deposit_bits_portable(uint64_t bits, uint64_t mask) {
    uint64_t result = 0;
    for (; bits && mask; bits >>= 1, mask &= mask - 1) result |= mask & -mask & -(bits & 1);
    return result;
}

/* Most words have at most one selected posting, so each stage avoids branches for those. */
__attribute__((always_inline)) static inline size_t extract_postings(
    const uint64_t *bitmap, size_t word_count, uint32_t first_row, CodeRange range, const uint64_t *code_bits,
    uint32_t *postings, size_t max_count, uint64_t (*deposit_bits)(uint64_t, uint64_t)) {
    enum { BATCH_WORDS = 256, UNROLLED_POSTINGS = 2 };
    struct {
        uint64_t rows;
        uint32_t word, first_index;
    } selections[BATCH_WORDS], *selection;
    size_t count = 0, index = 0;
    for (size_t word = 0; range.count && word < word_count;) {
        selection = selections;
        for (size_t stop = word + BATCH_WORDS < word_count ? word + BATCH_WORDS : word_count; word < stop;) {
            prefetch_ahead(bitmap + word);
#pragma GCC unroll 8
            for (size_t i = 0; i < WORDS_PER_RANK; i++, word++) {
                uint64_t bits = ((unsigned __int128)code_bits[index / 64 + 1] << 64 | code_bits[index / 64]) >> index % 64;
                uint64_t rows = deposit_bits(bits, bitmap[word]);
                selection->rows = rows, selection->word = word, selection->first_index = index;
                selection += rows != 0, index += __builtin_popcountll(bitmap[word]);
            }
        }
        for (__auto_type next = selections; next < selection; next++) {
            uint64_t rows = next->rows, all_rows = bitmap[next->word];
            uint32_t *output = postings + count, row = first_row + next->word * WORD_ROWS;
            count += __builtin_popcountll(rows);
            if (count > max_count) return count;
            do {
#pragma GCC unroll 2
                for (size_t i = 0; i < UNROLLED_POSTINGS; i++, rows &= rows - 1) {
                    uint64_t earlier_rows = (rows & -rows) - 1;
                    size_t code_index = next->first_index + __builtin_popcountll(all_rows & earlier_rows);
                    *output++ = (row + __builtin_popcountll(earlier_rows)) << IMPACT_BITS |
                                range.codes[code_index < range.count ? code_index : 0];
                }
            } while (rows);
        }
    }
    return count;
}

static size_t extract_postings_portable(const uint64_t *bitmap, size_t word_count, uint32_t first_row, CodeRange range,
                                        const uint64_t *code_bits, uint32_t *postings, size_t max_count) {
    return extract_postings(bitmap, word_count, first_row, range, code_bits, postings, max_count, deposit_bits_portable);
}

#ifdef __x86_64__
#include <immintrin.h>

#define AVX2 __attribute__((target("avx2,bmi,bmi2,popcnt")))
#define AVX512 __attribute__((target("avx512f,avx512bw,avx512vbmi,avx512vbmi2,popcnt")))

/* One shuffle looks up 16 codes, which are two length levels. Most lists use only a few of those ranges. */
AVX2 static void translate_codes_avx2(const uint8_t *codes, size_t count, const uint8_t *table, uint8_t *entries) {
    uint8_t min_code = UINT8_MAX, max_code = 0;
    for (size_t i = 0; i < count; i++)
        min_code = codes[i] < min_code ? codes[i] : min_code, max_code = codes[i] > max_code ? codes[i] : max_code;
    size_t first_code = min_code & -16;
    for (const uint8_t *end = codes + count; codes < end; codes += WORD_ROWS, entries += WORD_ROWS) {
        __builtin_prefetch((const void *)((uintptr_t)codes + count)); /* The next window's codes. */
        __m256i indexes[2], results[2] = {0};
        for (size_t i = 0; i < 2; i++)
            indexes[i] = _mm256_sub_epi8(_mm256_loadu_si256((const __m256i *)codes + i), _mm256_set1_epi8(first_code));
        for (size_t code = first_code; code <= max_code; code += 16) {
            __m256i range = _mm256_broadcastsi128_si256(_mm_loadu_si128((const __m128i *)(table + code)));
            for (size_t i = 0; i < 2; i++) {
                /* The addition sets the high bit of every index outside the range, which gives zero. */
                results[i] |= _mm256_shuffle_epi8(range, _mm256_adds_epu8(indexes[i], _mm256_set1_epi8(0x70)));
                indexes[i] = _mm256_sub_epi8(indexes[i], _mm256_set1_epi8(16));
            }
        }
        for (size_t i = 0; i < 2; i++) _mm256_storeu_si256((__m256i *)entries + i, results[i]);
    }
}

/* By the patterns of the first and the last 8 of 16 rows. Their sum is the shuffle that moves consecutive bytes to the set
 * bits, and zeros to the others. */
static _Alignas(16) uint8_t low_expansions[256][16], high_expansions[256][16];

__attribute__((constructor)) static void compute_expansions(void) {
    for (size_t bits = 0; bits < 256; bits++)
        for (size_t row = 0, index = 0; row < 8; row++) {
            low_expansions[bits][row] = high_expansions[bits][8 + row] = bits >> row & 1 ? index++ : 0x80;
            low_expansions[bits][8 + row] = __builtin_popcount(bits);
        }
}

AVX2 static void add_levels_avx2(const uint64_t *bitmap, size_t word_count, const uint8_t *entries, uint8_t *levels) {
    for (const uint64_t *end = bitmap + word_count; bitmap < end; bitmap++) {
        prefetch_ahead(bitmap);
        uint64_t word = *bitmap;
#pragma GCC unroll 4
        for (size_t shift = 0; shift < WORD_ROWS; shift += 16, levels += 16) {
            __m128i shuffle = _mm_add_epi8(_mm_load_si128((const __m128i *)low_expansions[word >> shift & 255]),
                                           _mm_load_si128((const __m128i *)high_expansions[word >> shift >> 8 & 255]));
            size_t offset = shift ? __builtin_popcountll(word << (WORD_ROWS - shift)) : 0;
            __m128i expanded = _mm_shuffle_epi8(_mm_loadu_si128((const __m128i *)(entries + offset)), shuffle);
            _mm_storeu_si128((__m128i *)levels, _mm_adds_epu8(_mm_loadu_si128((const __m128i *)levels), expanded));
        }
        entries += __builtin_popcountll(word);
    }
}

AVX2 static inline uint32_t compare_levels(__m256i levels, __m256i minimum) {
    return _mm256_movemask_epi8(_mm256_cmpeq_epi8(_mm256_max_epu8(levels, minimum), levels));
}

AVX2 static size_t select_rows_avx2(uint8_t *levels, size_t word_count, uint8_t min_level, Match first, Match *matches) {
    size_t count = 0;
    __m256i minimum = _mm256_set1_epi8(min_level), *next = (__m256i *)levels;
    for (__m256i *end = next + 2 * word_count; next < end; next += 2 * WORDS_PER_RANK, first.row += RANK_INTERVAL) {
        uint32_t words = 0;
#pragma GCC unroll 8
        for (size_t i = 0; i < WORDS_PER_RANK; i++) {
            __m256i maxima = _mm256_max_epu8(_mm256_loadu_si256(next + 2 * i), _mm256_loadu_si256(next + 2 * i + 1));
            words |= (compare_levels(maxima, minimum) != 0) << i;
        }
        for (; words; words &= words - 1) {
            size_t i = __builtin_ctz(words);
            uint64_t bits = compare_levels(_mm256_loadu_si256(next + 2 * i), minimum) |
                            (uint64_t)compare_levels(_mm256_loadu_si256(next + 2 * i + 1), minimum) << 32;
            count += output_rows(bits, (Match){first.row + i * WORD_ROWS, first.value}, matches + count);
        }
#pragma GCC unroll 16
        for (size_t i = 0; i < 2 * WORDS_PER_RANK; i++) {
            _mm256_storeu_si256(next + i, _mm256_setzero_si256());
            __asm__("" ::: "memory"); /* Prevents a slower `rep stos`. */
        }
    }
    return count;
}

AVX2 static void select_codes_avx2(const uint8_t *codes, size_t count, const LengthLimits *limits, uint64_t *code_bits) {
    __m256i table = _mm256_broadcastq_epi64(_mm_loadu_si64(limits->lengths));
    for (const uint8_t *end = codes + count; codes < end;) {
        prefetch_ahead(codes);
        uint64_t bits = 0;
        for (size_t shift = 0; shift < WORD_ROWS; shift += 32, codes += 32) {
            __m256i values = _mm256_loadu_si256((const __m256i *)codes);
            __m256i lengths = _mm256_srli_epi16(values, 3) & _mm256_set1_epi8(LENGTH_LEVEL_COUNT - 1);
            __m256i max_lengths = _mm256_shuffle_epi8(table, values & _mm256_set1_epi8(FREQUENCY_LEVEL_COUNT - 1));
            bits |= (uint64_t)(uint32_t)_mm256_movemask_epi8(_mm256_cmpgt_epi8(max_lengths, lengths)) << shift;
        }
        *code_bits++ = bits;
    }
}

AVX2 static inline uint64_t deposit_bits_avx2(uint64_t bits, uint64_t mask) { return _pdep_u64(bits, mask); }

AVX2 static size_t extract_postings_avx2(const uint64_t *bitmap, size_t word_count, uint32_t first_row, CodeRange range,
                                         const uint64_t *code_bits, uint32_t *postings, size_t max_count) {
    return extract_postings(bitmap, word_count, first_row, range, code_bits, postings, max_count, deposit_bits_avx2);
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
            _mm512_storeu_si512(levels, _mm512_mask_adds_epu8(sums, bits, sums, values));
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
    static const BitmapKernels avx512 = {translate_codes_avx512, add_levels_avx512, select_rows_avx512,
                                         select_codes_avx2, extract_postings_avx2, 200};
    static const BitmapKernels avx2 = {translate_codes_avx2, add_levels_avx2, select_rows_avx2,
                                       select_codes_avx2, extract_postings_avx2, 40};
    if (kernels == &avx512_kernels) return &avx512;
    if (kernels == &avx2_kernels) return &avx2;
#endif
    static const BitmapKernels portable = {translate_codes_portable, add_levels_portable, select_rows_portable,
                                           select_codes_portable, extract_postings_portable, 20};
    return &portable;
}
