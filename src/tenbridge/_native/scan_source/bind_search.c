/* One call searches the segments and the tails of several shards, and returns the hit block. */
#include "bindings.h"

enum { MAX_LIMIT = 1 << 16, MAX_IDLE_WORKSPACES = 32 };

/* Guarded by the GIL. Reuse avoids page faults, and the last one released is the likeliest to be cached. */
static Workspace *idle_workspaces[MAX_IDLE_WORKSPACES];
static size_t idle_workspace_count;

static Workspace *acquire_workspace(void) {
    Workspace *workspace =
        idle_workspace_count ? idle_workspaces[--idle_workspace_count] : create_workspace();
    return workspace ? workspace : (Workspace *)PyErr_NoMemory();
}

static void release_workspace(Workspace *workspace) {
    if (idle_workspace_count < MAX_IDLE_WORKSPACES) idle_workspaces[idle_workspace_count++] = workspace;
    else destroy_workspace(workspace);
}

static const Segment *get_segment(PyObject *segments, Py_ssize_t index) {
    return &((SegmentView *)PyTuple_GET_ITEM(segments, index))->segment;
}

static bool parse_shards(PyObject *views, size_t dimension, const Shard **shards) {
    Py_ssize_t count = PyTuple_GET_SIZE(views);
    if (!REQUIRE(count <= MAX_SHARD_COUNT, "shard_count=%zd exceeds %d", count, MAX_SHARD_COUNT))
        return false;
    for (Py_ssize_t i = 0; i < count; i++) {
        ShardView *view = (ShardView *)PyTuple_GET_ITEM(views, i);
        if (!REQUIRE(Py_IS_TYPE(view, &shard_view_type) && view->shard.dimension == dimension,
                     "shards[%zd] is not a ShardView with dimension=%zu", i, dimension))
            return false;
        shards[i] = &view->shard;
    }
    return true;
}

static bool check_segments(PyObject *segments, size_t dimension) {
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(segments); i++)
        if (!REQUIRE(Py_IS_TYPE(PyTuple_GET_ITEM(segments, i), &segment_view_type) &&
                         get_segment(segments, i)->dimension == dimension,
                     "segments[%zd] is not a SegmentView with dimension=%zu", i, dimension))
            return false;
    return true;
}

/* Returns the rankings, their heaps and their filters in one allocation. */
static Ranking *create_rankings(const float *queries, size_t dimension, PyObject *limits) {
    Py_ssize_t query_count = PyTuple_GET_SIZE(limits), hit_count = 0;
    for (Py_ssize_t i = 0; i < query_count; i++) {
        Py_ssize_t limit = PyLong_AsSsize_t(PyTuple_GET_ITEM(limits, i));
        if (PyErr_Occurred() ||
            !REQUIRE(limit > 0 && limit <= MAX_LIMIT, "limit=%zd is outside 1..%d", limit, MAX_LIMIT))
            return NULL;
        hit_count += limit;
    }
    Ranking *rankings =
        PyMem_Malloc(query_count * sizeof(Ranking) + hit_count * (sizeof(Hit) + sizeof(uint64_t)));
    if (!rankings) return (Ranking *)PyErr_NoMemory();
    Hit *hits = (Hit *)(rankings + query_count);
    uint64_t *filters = memset(hits + hit_count, 0, hit_count * sizeof(uint64_t));
    for (Py_ssize_t i = 0, offset = 0; i < query_count; offset += rankings[i++].limit) {
        rankings[i] = (Ranking){
            .query = queries + i * dimension,
            .hits = hits + offset,
            .row_filter = filters + offset,
            .limit = PyLong_AsSize_t(PyTuple_GET_ITEM(limits, i)),
            .threshold = -INFINITY,
        };
    }
    return rankings;
}

static size_t find_tail_start(PyObject *segments, const Shard *shard) {
    if (PyTuple_GET_SIZE(segments) == 0) return 0;
    const Segment *last = get_segment(segments, PyTuple_GET_SIZE(segments) - 1);
    for (size_t i = 0; i < last->shard_count; i++)
        if (last->shard_numbers[i] == shard->number) return last->stops[i];
    return 0;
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

PyObject *bind_search(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *views, *segments, *limits, *lexical = Py_None, *result = NULL;
    Py_buffer queries;
    Py_ssize_t dimension;
    if (!PyArg_ParseTuple(arguments, "O!O!y*nO!|O", &PyTuple_Type, &views, &PyTuple_Type, &segments, &queries,
                          &dimension, &PyTuple_Type, &limits, &lexical))
        return NULL;
    size_t shard_count = PyTuple_GET_SIZE(views), query_count = PyTuple_GET_SIZE(limits);
    const Shard *shards[MAX_SHARD_COUNT];
    Ranking *rankings = NULL, *hybrid_rankings = NULL;
    LexicalBatch batch = {.dense_limits = limits};
    Workspace *workspace;
    if (check_dimension(dimension) && parse_shards(views, dimension, shards) &&
        check_segments(segments, dimension) && check_components("queries", &queries, query_count * dimension) &&
        (lexical == Py_None || (parse_lexical_batch(lexical, shards, shard_count, query_count, &batch) &&
                                (hybrid_rankings = create_rankings(queries.buf, dimension, limits)))) &&
        (rankings = create_rankings(queries.buf, dimension, batch.dense_limits)) &&
        (workspace = acquire_workspace())) {
        Counters counters = {0};
        PyThreadState *thread = PyEval_SaveThread();
        for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(segments); i++)
            search_segment(get_segment(segments, i), shards, shard_count, rankings, query_count, workspace,
                           &counters);
        for (size_t i = 0; i < shard_count; i++)
            rank_rows(shards[i], find_tail_start(segments, shards[i]), rankings, query_count);
        bool is_complete = true;
        for (size_t i = 0; hybrid_rankings && i < query_count; i++)
            is_complete &= rank_hybrid(&batch.queries[i], batch.parts, batch.part_count, &rankings[i],
                                       &hybrid_rankings[i], &counters);
        Ranking *results = hybrid_rankings ? hybrid_rankings : rankings;
        size_t size = finish_rankings(results, query_count);
        PyEval_RestoreThread(thread);
        release_workspace(workspace);
        PyObject *block = NULL;
        if (check_lexical_batch(&batch) && check_vectors(rankings, query_count) && check_vectors(results, query_count))
            block = is_complete ? PyBytes_FromStringAndSize(NULL, size) : PyErr_NoMemory();
        if (block) write_hit_block(results, query_count, PyBytes_AS_STRING(block));
        result = Py_BuildValue("NKK", block, counters.scanned_count, counters.reranked_count);
    }
    PyMem_Free(rankings);
    PyMem_Free(hybrid_rankings);
    PyMem_Free(batch.parts);
    PyMem_Free(batch.queries);
    PyBuffer_Release(&queries);
    return result;
}
