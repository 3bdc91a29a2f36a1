/* One call searches the segments and the tails of several shards, and returns the hit block. */
#include "bindings.h"

enum { MAX_IDLE_WORKSPACES = 32 };

typedef struct {
    Workspace *dense;
    HybridWorkspace *hybrid;
} Workspaces;

/* Guarded by the GIL. Reuse avoids page faults, and the last one released is the likeliest to be cached. */
static Workspaces idle_workspaces[MAX_IDLE_WORKSPACES];
static size_t idle_workspace_count;

static void destroy_workspaces(Workspaces workspaces) {
    if (workspaces.dense) destroy_workspace(workspaces.dense);
    if (workspaces.hybrid) destroy_hybrid_workspace(workspaces.hybrid);
}

static bool acquire_workspaces(Workspaces *workspaces) {
    *workspaces = idle_workspace_count ? idle_workspaces[--idle_workspace_count]
                                       : (Workspaces){create_workspace(), create_hybrid_workspace()};
    if (workspaces->dense && workspaces->hybrid) return true;
    destroy_workspaces(*workspaces);
    return PyErr_NoMemory();
}

static void release_workspaces(Workspaces workspaces) {
    if (idle_workspace_count < MAX_IDLE_WORKSPACES) idle_workspaces[idle_workspace_count++] = workspaces;
    else destroy_workspaces(workspaces);
}

static bool parse_shards(PyObject *views, VectorSearch *search) {
    search->shard_count = PyTuple_GET_SIZE(views);
    if (!REQUIRE(search->shard_count <= MAX_SHARD_COUNT, "shard_count=%zu exceeds %d", search->shard_count,
                 MAX_SHARD_COUNT))
        return false;
    for (size_t i = 0; i < search->shard_count; i++) {
        ShardView *view = (ShardView *)PyTuple_GET_ITEM(views, i);
        if (!REQUIRE(Py_IS_TYPE(view, &shard_view_type) && view->shard.dimension == search->dimension,
                     "shards[%zu] is not a ShardView with dimension=%zu", i, search->dimension))
            return false;
        search->shards[i] = &view->shard;
    }
    return true;
}

static bool parse_segments(PyObject *views, VectorSearch *search) {
    search->segment_count = PyTuple_GET_SIZE(views);
    if (!REQUIRE(search->segment_count <= MAX_SEGMENT_COUNT, "segment_count=%zu exceeds %d", search->segment_count,
                 MAX_SEGMENT_COUNT))
        return false;
    for (size_t i = 0; i < search->segment_count; i++) {
        SegmentView *view = (SegmentView *)PyTuple_GET_ITEM(views, i);
        if (!REQUIRE(Py_IS_TYPE(view, &segment_view_type) && view->segment.dimension == search->dimension,
                     "segments[%zu] is not a SegmentView with dimension=%zu", i, search->dimension))
            return false;
        search->segments[i] = &view->segment;
    }
    return true;
}

/* Returns the rankings, their heaps and their filters in one allocation. */
static Ranking *create_rankings(const float *queries, size_t dimension, PyObject *limits) {
    size_t query_count = PyTuple_GET_SIZE(limits), hit_count = 0, limit;
    for (size_t i = 0; i < query_count; i++, hit_count += limit)
        if (!parse_limit(PyTuple_GET_ITEM(limits, i), &limit)) return NULL;
    Ranking *rankings = PyMem_Malloc(query_count * sizeof(Ranking) + hit_count * (sizeof(Hit) + sizeof(uint64_t)));
    if (!rankings) return (Ranking *)PyErr_NoMemory();
    Hit *hits = (Hit *)(rankings + query_count);
    uint64_t *filters = memset(hits + hit_count, 0, hit_count * sizeof(uint64_t));
    for (size_t i = 0, offset = 0; i < query_count; offset += rankings[i++].limit)
        rankings[i] = create_ranking(queries + i * dimension, hits + offset, filters + offset,
                                     PyLong_AsSize_t(PyTuple_GET_ITEM(limits, i)));
    return rankings;
}

static bool check_vectors(const Ranking *rankings, size_t count) {
    for (const Ranking *ranking = rankings; ranking < rankings + count; ranking++) {
        if (!ranking->invalid_shard) continue;
        PyObject *arguments = Py_BuildValue("HI", ranking->invalid_shard->number, ranking->invalid_row);
        if (arguments) PyErr_SetObject(PyExc_LookupError, arguments);
        Py_XDECREF(arguments);
        return false;
    }
    return true;
}

static bool check_status(SearchStatus status) {
    if (status == SEARCH_OUT_OF_MEMORY) PyErr_NoMemory();
    if (status == SEARCH_TIMEOUT) PyErr_SetString(PyExc_TimeoutError, "the search needs more than time_limit_s");
    return status == SEARCH_OK;
}

/* Without queries in `batch`, ranks by the inner product. */
static SearchStatus run_searches(const HybridIndex *index, const LexicalBatch *batch, Ranking *rankings, size_t count) {
    SearchStatus status = SEARCH_OK;
    if (!batch->queries) search_vectors(index->vectors, rankings, count);
    for (size_t i = 0; batch->queries && i < count && status == SEARCH_OK; i++)
        status = rank_hybrid(index, &batch->queries[i], &rankings[i]);
    return status;
}

PyObject *bind_search(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *shards, *segments, *limits, *lexical = Py_None, *result = NULL;
    Py_buffer queries;
    VectorSearch vectors;
    HybridIndex index = {.vectors = &vectors};
    double time_limit = INFINITY;
    if (!PyArg_ParseTuple(arguments, "O!O!y*nO!|Offfd", &PyTuple_Type, &shards, &PyTuple_Type, &segments, &queries,
                          &vectors.dimension, &PyTuple_Type, &limits, &lexical, &index.segment_seconds,
                          &index.exact_seconds, &index.miss_share, &time_limit))
        return NULL;
    index.deadline = read_clock() + time_limit;
    size_t query_count = PyTuple_GET_SIZE(limits);
    Ranking *rankings = NULL;
    LexicalBatch batch = {0};
    Workspaces workspaces;
    if (check_dimension(vectors.dimension) && parse_shards(shards, &vectors) && parse_segments(segments, &vectors) &&
        check_components("queries", &queries, query_count * vectors.dimension) &&
        (lexical == Py_None || parse_lexical_batch(lexical, vectors.shards, vectors.shard_count, query_count, &batch)) &&
        (rankings = create_rankings(queries.buf, vectors.dimension, limits)) && acquire_workspaces(&workspaces)) {
        vectors.workspace = workspaces.dense, vectors.counters = (Counters){0};
        index.workspace = workspaces.hybrid, index.parts = batch.parts, index.part_count = batch.part_count;
        PyThreadState *thread = PyEval_SaveThread();
        SearchStatus status = run_searches(&index, &batch, rankings, query_count);
        size_t size = finish_rankings(rankings, query_count);
        PyEval_RestoreThread(thread);
        release_workspaces(workspaces);
        PyObject *block = NULL;
        if (check_lexical_batch(&batch) && check_vectors(rankings, query_count) && check_status(status))
            block = PyBytes_FromStringAndSize(NULL, size);
        if (block) write_hit_block(rankings, query_count, PyBytes_AS_STRING(block));
        result = Py_BuildValue("NKK", block, vectors.counters.scanned_count, vectors.counters.reranked_count);
    }
    PyMem_Free(rankings);
    PyMem_Free(batch.parts);
    PyMem_Free(batch.queries);
    PyBuffer_Release(&queries);
    return result;
}
