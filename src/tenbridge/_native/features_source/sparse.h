/* The forward and backward products of training, on a float32 table. No function here needs the GIL. */
#ifndef TENBRIDGE_SPARSE_H
#define TENBRIDGE_SPARSE_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* A CSR matrix with one row per text and one column per bucket. */
typedef struct {
    const int64_t *offsets;
    const uint32_t *buckets;
    const float *weights;
    size_t text_count;
    size_t feature_count;
} SparseMatrix;

/* Returns whether the offsets ascend from 0 to `feature_count`, and every bucket is below `bucket_count`. */
bool is_valid_matrix(const SparseMatrix *matrix, size_t bucket_count);

/* Computes vectors += matrix @ table or, if `is_transposed`, table += matrix.T @ vectors. */
void add_product(const SparseMatrix *matrix, float *table, float *vectors, size_t dimension, bool is_transposed);

#endif
