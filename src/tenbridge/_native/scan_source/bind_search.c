/* One call searches the segments and the tails of several shards, and returns the hit block. */
#include "search_call.h"

enum { MAX_IDLE_WORKSPACES = 32 };

/* Guarded by the GIL. Reuse avoids page faults, and the last one released is the likeliest to be cached. */
static Workspaces idle_workspaces[MAX_IDLE_WORKSPACES];
static size_t idle_workspace_count;

static void destroy_workspaces(Workspaces workspaces) {
    if (workspaces.dense) destroy_workspace(workspaces.dense);
    if (workspaces.hybrid) destroy_hybrid_workspace(workspaces.hybrid);
}

bool acquire_workspaces(Workspaces *workspaces) {
    *workspaces = idle_workspace_count ? idle_workspaces[--idle_workspace_count]
                                       : (Workspaces){create_workspace(), create_hybrid_workspace()};
    if (workspaces->dense && workspaces->hybrid) return true;
    destroy_workspaces(*workspaces);
    return PyErr_NoMemory();
}

void release_workspaces(Workspaces workspaces) {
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

/* Returns the rankings, their heaps and their filters in one allocation. Each keeps at least `min_limit` hits. */
static Ranking *create_rankings(const float *queries, size_t dimension, PyObject *limits, size_t min_limit) {
    size_t query_count = PyTuple_GET_SIZE(limits), hit_count = 0, limit;
    for (size_t i = 0; i < query_count; i++, hit_count += limit > min_limit ? limit : min_limit)
        if (!parse_limit(PyTuple_GET_ITEM(limits, i), &limit)) return NULL;
    Ranking *rankings = PyMem_Malloc(query_count * sizeof(Ranking) + hit_count * (sizeof(Hit) + sizeof(uint64_t)));
    if (!rankings) return (Ranking *)PyErr_NoMemory();
    Hit *hits = (Hit *)(rankings + query_count);
    uint64_t *filters = memset(hits + hit_count, 0, hit_count * sizeof(uint64_t));
    for (size_t i = 0, offset = 0; i < query_count; offset += rankings[i++].limit) {
        limit = PyLong_AsSize_t(PyTuple_GET_ITEM(limits, i));
        rankings[i] = create_ranking(queries + i * dimension, hits + offset, filters + offset, limit > min_limit ? limit : min_limit);
        rankings[i].result_limit = limit;
    }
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

bool parse_search_call(PyObject *arguments, SearchCall *call) {
    PyObject *shards, *segments, *limits, *lexical = Py_None;
    VectorSearch *vectors = &call->vectors;
    HybridIndex *index = &call->index;
    *call = (SearchCall){.time_limit = INFINITY};
    if (!PyArg_ParseTuple(arguments, "O!O!y*nO!|Offfd", &PyTuple_Type, &shards, &PyTuple_Type, &segments,
                          &call->queries, &vectors->dimension, &PyTuple_Type, &limits, &lexical,
                          &index->segment_seconds, &index->exact_seconds, &index->miss_share, &call->time_limit))
        return false;
    size_t count = call->query_count = PyTuple_GET_SIZE(limits);
    /* A segment's effort falls with the k-th score, and is calibrated for no lower k. */
    size_t min_limit = lexical == Py_None && PyTuple_GET_SIZE(segments) ? CALIBRATED_LIMIT : 0;
    return check_dimension(vectors->dimension) && parse_shards(shards, vectors) && parse_segments(segments, vectors) &&
           check_components("queries", &call->queries, count * vectors->dimension) &&
           (lexical == Py_None ||
            parse_lexical_batch(lexical, vectors->shards, vectors->shard_count, count, &call->batch)) &&
           (call->rankings = create_rankings(call->queries.buf, vectors->dimension, limits, min_limit));
}

SearchResult run_queries(const SearchCall *call, size_t start, size_t stop, TermPart *parts, Workspaces workspaces,
                         double time_limit) {
    VectorSearch vectors = call->vectors;
    HybridIndex index = call->index;
    vectors.workspace = workspaces.dense;
    index.vectors = &vectors, index.workspace = workspaces.hybrid, index.deadline = read_clock() + time_limit;
    index.parts = parts, index.part_count = call->batch.part_count;
    SearchStatus status = SEARCH_OK;
    if (!call->batch.queries) search_vectors(&vectors, call->rankings + start, stop - start);
    for (size_t i = start; call->batch.queries && i < stop && status == SEARCH_OK; i++)
        status = rank_hybrid(&index, &call->batch.queries[i], &call->rankings[i]);
    size_t size = finish_rankings(call->rankings + start, stop - start) - sizeof(uint32_t);
    return (SearchResult){status, size, vectors.counters};
}

PyObject *create_hit_block(const SearchCall *call, SearchResult result) {
    if (!check_lexical_batch(&call->batch) || !check_vectors(call->rankings, call->query_count) ||
        !check_status(result.status))
        return NULL;
    PyObject *block = PyBytes_FromStringAndSize(NULL, sizeof(uint32_t) + result.size);
    if (block) write_hit_block(call->rankings, call->query_count, PyBytes_AS_STRING(block));
    return block;
}

void release_search_call(SearchCall *call) {
    PyMem_Free(call->rankings);
    PyMem_Free(call->batch.parts);
    PyMem_Free(call->batch.queries);
    PyBuffer_Release(&call->queries);
}

PyObject *bind_search(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *value = NULL;
    SearchCall call;
    Workspaces workspaces;
    if (parse_search_call(arguments, &call) && acquire_workspaces(&workspaces)) {
        PyThreadState *thread = PyEval_SaveThread();
        SearchResult result = run_queries(&call, 0, call.query_count, call.batch.parts, workspaces, call.time_limit);
        PyEval_RestoreThread(thread);
        release_workspaces(workspaces);
        value = Py_BuildValue("NKK", create_hit_block(&call, result), result.counters.scanned_count,
                              result.counters.reranked_count);
    }
    release_search_call(&call);
    return value;
}
