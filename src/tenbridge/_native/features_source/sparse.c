#include "sparse.h"

#include "pooling.h"

#define PREFETCH_DISTANCE 6

bool is_valid_matrix(const SparseMatrix *matrix, size_t bucket_count) {
    bool is_valid = matrix->offsets[0] == 0 && (size_t)matrix->offsets[matrix->text_count] == matrix->feature_count;
    for (size_t text = 0; text < matrix->text_count; text++) {
        is_valid &= matrix->offsets[text] <= matrix->offsets[text + 1];
    }
    for (size_t index = 0; index < matrix->feature_count; index++) is_valid &= matrix->buckets[index] < bucket_count;
    return is_valid;
}

/* Inlined into one function per instruction set. DIMENSION_MULTIPLE floats are one cache line. */
static inline __attribute__((always_inline)) void
add_rows(const SparseMatrix *matrix, float *table, float *vectors, size_t dimension, bool is_transposed) {
    for (size_t text = 0; text < matrix->text_count; text++) {
        float *vector = vectors + text * dimension;
        for (size_t index = (size_t)matrix->offsets[text]; index < (size_t)matrix->offsets[text + 1]; index++) {
            size_t next_index = index + PREFETCH_DISTANCE < matrix->feature_count ? index + PREFETCH_DISTANCE : index;
            const float *next_row = table + matrix->buckets[next_index] * dimension;
            float *row = table + matrix->buckets[index] * dimension;
            float *restrict target = is_transposed ? row : vector;
            const float *restrict source = is_transposed ? vector : row;
            float weight = matrix->weights[index];
            for (size_t start = 0; start < dimension; start += DIMENSION_MULTIPLE) {
                __builtin_prefetch(next_row + start);
                float values[DIMENSION_MULTIPLE];
                for (size_t lane = 0; lane < DIMENSION_MULTIPLE; lane++) {
                    values[lane] = target[start + lane] + weight * source[start + lane];
                }
                __builtin_memcpy(target + start, values, sizeof values);
            }
        }
    }
}

#ifdef __x86_64__
__attribute__((target("avx2,fma"))) static void
add_rows_avx2(const SparseMatrix *matrix, float *table, float *vectors, size_t dimension, bool is_transposed) {
    add_rows(matrix, table, vectors, dimension, is_transposed);
}
#endif

void add_product(const SparseMatrix *matrix, float *table, float *vectors, size_t dimension, bool is_transposed) {
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma")) {
        add_rows_avx2(matrix, table, vectors, dimension, is_transposed);
        return;
    }
#endif
    add_rows(matrix, table, vectors, dimension, is_transposed);
}
