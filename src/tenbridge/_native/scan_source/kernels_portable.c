/* Plain C kernels for any CPU. */
#define TARGET
#define REGISTER_BYTES 16
#include "kernels_common.h"

static bool is_supported(void) { return true; }

static void score_vectors(const float *query, const Float16 *const *vectors, size_t count, size_t dimension,
                          float *scores) {
    for (size_t i = 0; i < count; i++) {
        float sums[FLOAT_COUNT] = {0}, score = 0; /* Independent sums vectorise without reassociation. */
        size_t d = 0;
        for (; d + FLOAT_COUNT <= dimension; d += FLOAT_COUNT)
            for (size_t lane = 0; lane < FLOAT_COUNT; lane++)
                sums[lane] += query[d + lane] * convert_float16(vectors[i][d + lane]);
        for (; d < dimension; d++) score += query[d] * convert_float16(vectors[i][d]);
        scores[i] = score + add_lanes((const Floats *)sums);
    }
}

static void score_centroids(const uint8_t *groups, size_t group_count, const QuantizedQuery *queries,
                            size_t query_count, size_t padded_dimension, int16_t *scores,
                            size_t score_stride) {
    for (size_t group = 0; group < group_count; group++, groups += compute_group_size(padded_dimension)) {
        float steps[LANE_COUNT];
        memcpy(steps, groups + padded_dimension / 2 * LANE_COUNT, sizeof steps);
        for (size_t q = 0; q < query_count; q++) {
            int32_t sums[LANE_COUNT] = {0};
            const uint8_t *values = groups;
            for (size_t d = 0; d < padded_dimension; d += 8) {
                const int8_t *query = queries[q].components + d;
                for (size_t lane = 0; lane < LANE_COUNT; lane++, values += 4) {
                    int16_t sum = 0;
                    for (size_t b = 0; b < 4; b++)
                        sum += (values[b] & 15) * query[b] + (values[b] >> 4) * query[4 + b];
                    sums[lane] += sum;
                }
            }
            for (size_t lane = 0; lane < LANE_COUNT; lane++)
                scores[q * score_stride + group * LANE_COUNT + lane] = clamp_value(
                    (sums[lane] + queries[q].bias) * steps[lane] * queries[q].step, INT16_MIN, INT16_MAX);
        }
    }
}

static size_t select_lists(const int16_t *scores, size_t list_count, int16_t low, int16_t high,
                           uint16_t *lists) {
    size_t count = 0;
    for (size_t list = 0; list < list_count; list++) {
        lists[count] = list;
        count += (scores[list] >= low) & (scores[list] < high);
    }
    return count;
}

static size_t scan_postings(const ScanParameters *parameters, const uint8_t *blocks, uint32_t first,
                            uint32_t stop, uint32_t *positions, float *bounds) {
    size_t count = 0, block_size = compute_block_size(parameters->code_size);
    for (uint32_t position = first; position < stop; position++) {
        const uint8_t *code = blocks + position / LANE_COUNT * block_size + position % LANE_COUNT;
        int32_t sum = 0;
        for (size_t j = 0; j < parameters->code_size; j++, code += LANE_COUNT)
            sum += parameters->tables->low[j][*code & 15] + parameters->tables->high[j][*code >> 4];
        float scale = code[LANE_COUNT];
        positions[count] = position;
        bounds[count] = parameters->base + parameters->weight_factor * code[0] +
                        scale * scale * (parameters->sum_base + parameters->sum_factor * sum);
        count += bounds[count] >= parameters->threshold;
    }
    return count;
}

DEFINE_KERNELS(portable);
