/* Sketches: two bits per component of a randomly rotated vector, addressed by row. One cache line then gives an upper
 * confidence bound of an inner product, which spares most reads of vectors. Nothing here needs the GIL.
 *
 * A sketch is a sequence of blocks of 32 bytes. Bits 2 * i and 2 * i + 1 of byte j hold component 32 * i + j of a block.
 */
#pragma once

#include "kernels.h"

enum { SKETCH_BLOCK_DIMENSION = 128, SKETCH_BLOCK_BYTES = SKETCH_BLOCK_DIMENSION / 4, SKETCH_BATCH_SIZE = 64 };

/* The sketches of one shard's rows in [start, stop). */
typedef struct {
    uint32_t start, stop;
    const uint8_t *sketches;
} SketchRange;

/* estimate = base + step * inner product of `components` and a sketch */
typedef struct {
    _Alignas(32) int8_t components[MAX_DIMENSION];
    size_t sketch_size;
    float base, step;
    float deviation; /* The standard deviation of an estimate's error. */
} SketchQuery;

static inline size_t compute_sketch_size(size_t dimension) {
    return (dimension + SKETCH_BLOCK_DIMENSION - 1) / SKETCH_BLOCK_DIMENSION * SKETCH_BLOCK_BYTES;
}

/* Returns the prefetched sketch of a row, or NULL if `range` lacks it. */
static inline const uint8_t *find_sketch(const SketchRange *range, uint32_t row, size_t sketch_size) {
    if (row - range->start >= range->stop - range->start) return NULL;
    const uint8_t *sketch = range->sketches + (row - range->start) * sketch_size;
    __builtin_prefetch(sketch);
    for (size_t offset = SKETCH_BLOCK_BYTES; offset < sketch_size; offset += SKETCH_BLOCK_BYTES)
        __builtin_prefetch(sketch + offset);
    return sketch;
}

void encode_sketch(const Float16 *vector, size_t dimension, uint8_t *sketch);

void prepare_sketch_query(const float *vector, size_t dimension, SketchQuery *query);

/* Outputs each estimate plus `margin`, or INFINITY for a NULL sketch. A sketch has only the direction of a vector of at
 * most unit length, so no bound is negative. */
void bound_inner_products(const SketchQuery *query, const uint8_t *const *sketches, size_t count, float margin, float *bounds);
