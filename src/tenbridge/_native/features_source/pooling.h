/* The weighted sum of float16 table rows. No function here needs the GIL. */
#ifndef TENBRIDGE_POOLING_H
#define TENBRIDGE_POOLING_H

#include "tokenizer.h"

#define DIMENSION_MULTIPLE 16
#define MAX_KERNEL_COUNT 2

typedef struct {
    const uint16_t *table;
    const float *idf;
    size_t dimension; /* A multiple of DIMENSION_MULTIPLE. */
} Model;

/* All kernels apply the same fused multiply-adds in the same order, so their results are identical. */
typedef struct {
    const char *name;
    void (*sum_rows)(const Model *model, const Tokenizer *features, float *sum);
} Kernel;

/* Writes the kernels that this CPU supports, fastest first, and returns their count. */
size_t find_kernels(Kernel kernels[MAX_KERNEL_COUNT]);

/* Writes a unit vector. A zero sum, as from a text without features, gives equal coordinates. */
void pool_features(Kernel kernel, const Model *model, const Tokenizer *features, float *vector);

#endif
