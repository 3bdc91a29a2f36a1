/* The arithmetic kernels, with one implementation per instruction set. */
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

typedef uint16_t Float16;

typedef struct {
    const char *name;
    bool (*is_supported)(void);
    /* Inner products. A score depends on the two vectors alone, so equal vectors tie exactly. */
    void (*score_vectors)(const float *query, const Float16 *const *vectors, size_t count, size_t dimension,
                          float *scores);
} Kernels;

extern const Kernels portable_kernels, avx2_kernels, avx512_kernels;
extern const Kernels *kernels; /* The implementation in use. */

/* Exact for finite values, subnormal ones included. */
static inline float convert_float16(Float16 value) {
    union {
        uint32_t bits;
        float number;
    } shifted = {(uint32_t)(value & 0x8000) << 16 | (uint32_t)(value & 0x7fff) << 13};
    return shifted.number * 0x1p112f;
}
