#include "vector_search.h"

static size_t find_tail_start(const VectorSearch *search, const Shard *shard) {
    if (!search->segment_count) return 0;
    const Segment *last = search->segments[search->segment_count - 1];
    for (size_t i = 0; i < last->shard_count; i++)
        if (last->shard_numbers[i] == shard->number) return last->stops[i];
    return 0;
}

void search_vectors(VectorSearch *search, Ranking *rankings, size_t ranking_count) {
    for (size_t i = 0; i < search->segment_count; i++)
        search_segment(search->segments[i], search->shards, search->shard_count, rankings, ranking_count,
                       search->workspace, &search->counters);
    for (size_t i = 0; i < search->shard_count; i++)
        rank_rows(search->shards[i], find_tail_start(search, search->shards[i]), rankings, ranking_count);
}
