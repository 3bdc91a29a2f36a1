/* The Python boundary of the scan module: argument checks, buffer lifetimes and the GIL. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>

#include "ranking.h"

enum { MAX_DIMENSION = 1024, MAX_LIMIT = 1 << 16 };
static const float MAX_QUERY_COMPONENT = 1e6f; /* Keeps every score finite. */

static const Kernels *const all_kernels[] = {
#ifdef __x86_64__
    &avx512_kernels,
    &avx2_kernels,
#endif
    &portable_kernels,
};
const Kernels *kernels;

#define REQUIRE(condition, ...) ((condition) || (PyErr_Format(PyExc_ValueError, __VA_ARGS__), false))

/* ShardView: holds the buffers of a Shard, so that a search does not acquire them again. */

typedef struct {
    PyObject_HEAD
    Shard shard;
    Py_buffer vectors, presence, liveness, id_offsets, id_bytes;
} ShardView;

static void destroy_shard_view(PyObject *object) {
    ShardView *view = (ShardView *)object;
    Py_buffer *buffers[] = {&view->vectors, &view->presence, &view->liveness, &view->id_offsets, &view->id_bytes};
    for (size_t i = 0; i < Py_ARRAY_LENGTH(buffers); i++) PyBuffer_Release(buffers[i]);
    Py_TYPE(object)->tp_free(object);
}

static PyObject *create_shard_view(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    ShardView *view = (ShardView *)type->tp_alloc(type, 0);
    unsigned short number;
    Py_ssize_t dimension, row_count;
    if (!view ||
        !PyArg_ParseTuple(arguments, "Hnny*y*y*y*y*", &number, &dimension, &row_count, &view->vectors,
                          &view->presence, &view->liveness, &view->id_offsets, &view->id_bytes) ||
        !REQUIRE(dimension > 0 && dimension <= MAX_DIMENSION, "dimension=%zd is out of range", dimension) ||
        !REQUIRE(row_count >= 0 && row_count < UINT32_MAX && view->vectors.len >= row_count * dimension * 2 &&
                     view->presence.len * 8 >= row_count && view->liveness.len * 8 >= row_count &&
                     (row_count == 0 || view->id_offsets.len / 8 > row_count),
                 "row_count=%zd exceeds the length of an array", row_count)) {
        Py_XDECREF(view);
        return NULL;
    }
    view->shard = (Shard){number,           dimension,          row_count,          view->id_bytes.len,
                          view->vectors.buf, view->liveness.buf, view->presence.buf, view->id_offsets.buf,
                          view->id_bytes.buf};
    return (PyObject *)view;
}

static PyTypeObject shard_view_type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tenbridge._native.scan.ShardView",
    .tp_basicsize = sizeof(ShardView),
    .tp_new = create_shard_view,
    .tp_dealloc = destroy_shard_view,
};

/* search */

typedef struct {
    const Shard *shard;
    size_t tail_start;
    Py_buffer candidates; /* int64 rows below tail_start, equally many per query; -1 is padding */
} ShardSearch;

static bool parse_shard_search(PyObject *item, Py_ssize_t dimension, ShardSearch *search) {
    ShardView *view;
    if (!REQUIRE(PyTuple_Check(item), "shards must contain tuples") ||
        !PyArg_ParseTuple(item, "O!ny*", &shard_view_type, &view, &search->tail_start, &search->candidates))
        return false;
    search->shard = &view->shard;
    return REQUIRE(view->shard.dimension == (size_t)dimension, "dimension=%zd differs from the shard's", dimension);
}

/* Returns the rankings, followed by their heaps, in one allocation. */
static Ranking *create_rankings(const Py_buffer *queries, Py_ssize_t dimension, PyObject *limits) {
    Py_ssize_t query_count = PyTuple_GET_SIZE(limits), hit_count = 0;
    const float *components = queries->buf;
    if (!REQUIRE(dimension > 0 && dimension <= MAX_DIMENSION && queries->len == query_count * dimension * 4,
                 "queries has size=%zd; expected %zd float32 vectors of dimension=%zd", queries->len, query_count,
                 dimension))
        return NULL;
    int is_bounded = 1;
    for (Py_ssize_t i = 0; i < query_count * dimension; i++) is_bounded &= fabsf(components[i]) <= MAX_QUERY_COMPONENT;
    if (!REQUIRE(is_bounded, "queries has a component that is not finite or exceeds 1e6")) return NULL;
    for (Py_ssize_t i = 0; i < query_count; i++) {
        Py_ssize_t limit = PyLong_AsSsize_t(PyTuple_GET_ITEM(limits, i));
        if (PyErr_Occurred() || !REQUIRE(limit > 0 && limit <= MAX_LIMIT, "limit=%zd is out of range", limit))
            return NULL;
        hit_count += limit;
    }
    Ranking *rankings = PyMem_Malloc(query_count * sizeof(Ranking) + hit_count * sizeof(Hit));
    if (!rankings) return (Ranking *)PyErr_NoMemory();
    Hit *hits = (Hit *)(rankings + query_count);
    for (Py_ssize_t i = 0; i < query_count; hits += rankings[i++].limit)
        rankings[i] = (Ranking){components + i * dimension, hits, 0, PyLong_AsSize_t(PyTuple_GET_ITEM(limits, i)),
                                -INFINITY};
    return rankings;
}

static void search_shard(const ShardSearch *search, Ranking *rankings, size_t query_count) {
    const int64_t *row = search->candidates.buf;
    RowBatch batch = {0};
    for (Ranking *ranking = rankings; ranking < rankings + query_count; ranking++) {
        for (size_t count = search->candidates.len / sizeof *row / query_count; count; count--, row++)
            if (is_live(search->shard, *row) && append_row(&batch, search->shard, *row)) rank_batch(&batch, ranking, 1);
        rank_batch(&batch, ranking, 1);
    }
    rank_row_range(search->shard, search->tail_start, SIZE_MAX, rankings, query_count);
}

static PyObject *search(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *shards, *limits, *block = NULL;
    Py_buffer queries;
    Py_ssize_t dimension;
    if (!PyArg_ParseTuple(arguments, "O!y*nO!", &PyTuple_Type, &shards, &queries, &dimension, &PyTuple_Type, &limits))
        return NULL;
    Py_ssize_t shard_count = PyTuple_GET_SIZE(shards), query_count = PyTuple_GET_SIZE(limits);
    ShardSearch *searches = PyMem_Calloc(shard_count, sizeof *searches);
    Ranking *rankings = searches ? create_rankings(&queries, dimension, limits) : (Ranking *)PyErr_NoMemory();
    bool is_valid = rankings;
    for (Py_ssize_t i = 0; is_valid && i < shard_count; i++)
        is_valid = parse_shard_search(PyTuple_GET_ITEM(shards, i), dimension, &searches[i]);
    if (is_valid) {
        PyThreadState *thread = PyEval_SaveThread();
        for (Py_ssize_t i = 0; i < shard_count; i++) search_shard(&searches[i], rankings, query_count);
        size_t size = finish_rankings(rankings, query_count);
        PyEval_RestoreThread(thread);
        block = PyBytes_FromStringAndSize(NULL, size);
        if (block) write_hit_block(rankings, query_count, PyBytes_AS_STRING(block));
    }
    for (Py_ssize_t i = 0; searches && i < shard_count; i++) PyBuffer_Release(&searches[i].candidates);
    PyMem_Free(searches);
    PyMem_Free(rankings);
    PyBuffer_Release(&queries);
    return block;
}

/* compute_checksums */

/* Never zero, which marks an absent row. Depends on `row`, so a vector at the wrong offset fails. */
static uint32_t compute_checksum(const char *vector, size_t size, uint64_t row) {
    uint64_t state = row + 1;
    for (size_t offset = 0; offset < size; offset += 8) {
        uint64_t word = 0;
        if (size - offset >= 8) memcpy(&word, vector + offset, 8);
        else memcpy(&word, vector + offset, size - offset);
        state = (state ^ word) * UINT64_C(0x9e3779b97f4a7c15);
        state ^= state >> 32;
    }
    return (uint32_t)state ? (uint32_t)state : 1;
}

static PyObject *compute_checksums(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer vectors;
    Py_ssize_t row_size, first_row;
    if (!PyArg_ParseTuple(arguments, "y*nn", &vectors, &row_size, &first_row)) return NULL;
    PyObject *result = NULL;
    if (REQUIRE(row_size > 0 && vectors.len % row_size == 0, "row_size=%zd does not divide size=%zd", row_size,
                vectors.len) &&
        (result = PyBytes_FromStringAndSize(NULL, vectors.len / row_size * sizeof(uint32_t)))) {
        uint32_t *checksums = (uint32_t *)PyBytes_AS_STRING(result);
        PyThreadState *thread = PyEval_SaveThread();
        for (Py_ssize_t i = 0; i < vectors.len / row_size; i++)
            checksums[i] = compute_checksum((const char *)vectors.buf + i * row_size, row_size, first_row + i);
        PyEval_RestoreThread(thread);
    }
    PyBuffer_Release(&vectors);
    return result;
}

/* Dispatch */

static PyObject *select_instruction_set(PyObject *Py_UNUSED(module), PyObject *arguments) {
    const char *name;
    if (!PyArg_ParseTuple(arguments, "s", &name)) return NULL;
    for (size_t i = 0; i < Py_ARRAY_LENGTH(all_kernels); i++) {
        if (strcmp(name, all_kernels[i]->name) == 0 && all_kernels[i]->is_supported()) {
            const char *previous_name = kernels->name;
            kernels = all_kernels[i];
            return PyUnicode_FromString(previous_name);
        }
    }
    return PyErr_Format(PyExc_ValueError, "instruction set name=%s is not supported by this CPU", name);
}

static PyMethodDef methods[] = {
    {"search", search, METH_VARARGS, NULL},
    {"compute_checksums", compute_checksums, METH_VARARGS, NULL},
    {"select_instruction_set", select_instruction_set, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "tenbridge._native.scan", .m_size = -1,
                                 .m_methods = methods};

PyMODINIT_FUNC PyInit_scan(void) {
    for (size_t i = 0; !kernels; i++)
        if (all_kernels[i]->is_supported()) kernels = all_kernels[i];
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &shard_view_type) < 0) Py_CLEAR(module);
    return module;
}
