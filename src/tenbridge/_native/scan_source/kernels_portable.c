/* Plain C kernels for any CPU. */
#include "kernels.h"

enum { LANE_COUNT = 8 }; /* Independent sums let the compiler vectorise without reassociation. */

static bool is_supported(void) { return true; }

static void score_vectors(const float *query, const Float16 *const *vectors, size_t count, size_t dimension,
                          float *scores) {
    for (size_t i = 0; i < count; i++) {
        float sums[LANE_COUNT] = {0}, score = 0;
        size_t d = 0;
        for (; d + LANE_COUNT <= dimension; d += LANE_COUNT)
            for (size_t lane = 0; lane < LANE_COUNT; lane++)
                sums[lane] += query[d + lane] * convert_float16(vectors[i][d + lane]);
        for (; d < dimension; d++) score += query[d] * convert_float16(vectors[i][d]);
        for (size_t lane = 0; lane < LANE_COUNT; lane++) score += sums[lane];
        scores[i] = score;
    }
}

const Kernels portable_kernels = {"portable", is_supported, score_vectors};
