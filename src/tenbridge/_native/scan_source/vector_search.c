#include "vector_search.h"

/* Returns `shard_count` if the segment lacks the shard. */
static size_t find_shard_index(const Segment *segment, const Shard *shard) {
    size_t index = 0;
    while (index < segment->shard_count && segment->shard_numbers[index] != shard->number) index++;
    return index;
}

static size_t find_tail_start(const VectorSearch *search, const Shard *shard) {
    if (!search->segment_count) return 0;
    const Segment *last = search->segments[search->segment_count - 1];
    size_t index = find_shard_index(last, shard);
    return index < last->shard_count ? last->stops[index] : 0;
}

size_t find_sketch_ranges(const VectorSearch *search, const Shard *shard, SketchRange ranges[MAX_SEGMENT_COUNT]) {
    size_t count = 0;
    for (const Segment *const *segment = search->segments; segment < search->segments + search->segment_count; segment++) {
        size_t index = find_shard_index(*segment, shard);
        if (index < (*segment)->shard_count && (*segment)->sketch_ranges[index].sketches)
            ranges[count++] = (*segment)->sketch_ranges[index];
    }
    return count;
}

void search_vectors(VectorSearch *search, Ranking *rankings, size_t ranking_count) {
    for (size_t i = 0; i < search->segment_count; i++)
        search_segment(search->segments[i], i, search->shards, search->shard_count, rankings, ranking_count,
                       search->workspace, &search->counters);
    for (size_t i = 0; i < search->shard_count; i++)
        rank_rows(search->shards[i], find_tail_start(search, search->shards[i]), rankings, ranking_count);
}
