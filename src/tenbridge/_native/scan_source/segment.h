/* Inverted lists over all of a node's shards: search and construction. Nothing here needs the GIL. */
#pragma once

#include "ranking.h"
#include "sketches.h"

enum { MAX_SHARD_COUNT = 64, MAX_LIST_COUNT = 1 << 16 };
/* The k for which an `Effort` is calibrated. Equals CALIBRATED_RANK of index/calibration.py. */
enum { CALIBRATED_LIMIT = 10 };

/* Calibrated for each segment; journal/native-index.md defines the rules that use these values. */
typedef struct {
    float log_list_count, threshold_exponent, reference_exponent, max_score_ratio;
    uint32_t reference_rank;
    float error_margin;
} Effort;

/* The postings of list l and the shard at index s are [offsets[l * shard_count + s], the next offset). */
typedef struct {
    size_t dimension, list_count, shard_count;
    uint32_t shard_numbers[MAX_SHARD_COUNT], stops[MAX_SHARD_COUNT];
    SketchRange sketch_ranges[MAX_SHARD_COUNT];
    const uint8_t *codebook, *blocks;
    const uint32_t *offsets, *rows;
    int16_t *mean_scores; /* The inner product of `mean` and each centroid, times UNIT_SCORE. */
    Effort effort;
    float mean[MAX_DIMENSION]; /* Zero-padded. */
} Segment;

typedef struct {
    uint64_t scanned_count, reranked_count;
} Counters;

/* Scratch memory for one search at a time. Only the pages in use become resident. */
typedef struct Workspace Workspace;
Workspace *create_workspace(void);
void destroy_workspace(Workspace *workspace);

/* Fills `mean_scores`. */
void compute_mean_scores(Segment *segment);

/* Offers the promising rows of `shards` in `segment` to every ranking. */
void search_segment(const Segment *segment, size_t segment_index, const Shard *const *shards, size_t shard_count,
                    Ranking *rankings, size_t ranking_count, Workspace *workspace, Counters *counters);

/* A codebook in the layout of kernels.h, and the same centroids as rows. It clusters vectors minus `mean`. */
typedef struct {
    size_t dimension, list_count;
    const uint8_t *groups;
    const Float16 *centroids;
    const float *mean;
} Codebook;

/* Writes `lists_per_vector` (1 or 2) list numbers per vector; the first is the nearest centroid's. With the
 * `weights`, their centroids add up to the best approximation of the centered vector. */
void assign_lists(const Codebook *codebook, const Float16 *vectors, size_t count, size_t lists_per_vector,
                  uint32_t *lists, float *weights);

/* Writes each vector's two postings at the cursors of its lists, and advances the cursors. Returns false if a
 * list number or a cursor is out of range. */
bool write_postings(const Codebook *codebook, const Float16 *vectors, const uint32_t *vector_rows,
                    const uint32_t *lists, size_t count, uint32_t *cursors, uint8_t *blocks, uint32_t *rows,
                    size_t posting_count);
