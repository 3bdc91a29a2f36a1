/* Declarations shared by the files at the Python boundary. All bounds are checked in those files. */
#pragma once

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>

#include "checksummed_mapping.h"
#include "hybrid.h"

/* Evaluates to `condition`, and raises ValueError if it is false. */
#define REQUIRE(condition, ...) ((condition) || (PyErr_Format(PyExc_ValueError, __VA_ARGS__), false))

/* Both types hold their buffers from construction on, so that a search does not acquire them again. */
typedef struct {
    PyObject_HEAD
    Shard shard;
    Py_buffer buffers[5];
} ShardView;

typedef struct {
    PyObject_HEAD
    Segment segment;
    Py_buffer buffers[6];
} SegmentView;

/* A `LexicalSearch` of index/hybrid.py. Start zeroed, and free both arrays with PyMem_Free. */
typedef struct {
    TermPart *parts;
    LexicalQuery *queries;
    size_t part_count;
} LexicalBatch;

bool parse_lexical_batch(PyObject *arguments, const Shard *const *shards, size_t shard_count, size_t query_count,
                         LexicalBatch *batch);
/* Returns false, with an exception set, if a search of `batch` has read a damaged block. */
bool check_lexical_batch(const LexicalBatch *batch);

extern PyTypeObject shard_view_type, segment_view_type, postings_view_type, scan_pool_type, scan_task_type;

PyObject *bind_search(PyObject *module, PyObject *arguments);
PyObject *bind_assign_lists(PyObject *module, PyObject *arguments);
PyObject *bind_write_postings(PyObject *module, PyObject *arguments);
PyObject *bind_encode_sketches(PyObject *module, PyObject *arguments);
PyObject *bind_compute_checksums(PyObject *module, PyObject *arguments);
PyObject *bind_compute_block_checksums(PyObject *module, PyObject *arguments);
PyObject *bind_add_guard(PyObject *module, PyObject *arguments);
PyObject *bind_remove_guard(PyObject *module, PyObject *arguments);

static inline void release_buffers(Py_buffer *buffers, size_t count) {
    for (size_t i = 0; i < count; i++) PyBuffer_Release(&buffers[i]);
}

static inline bool check_dimension(Py_ssize_t dimension) {
    return REQUIRE(dimension > 0 && dimension <= MAX_DIMENSION, "dimension=%zd is outside 1..%d", dimension,
                   MAX_DIMENSION);
}

static inline bool parse_limit(PyObject *item, size_t *limit) {
    Py_ssize_t value = *limit = PyLong_AsSsize_t(item);
    return !PyErr_Occurred() && REQUIRE(value > 0 && value <= MAX_LIMIT, "limit=%zd is outside 1..%d", value, MAX_LIMIT);
}

static inline bool check_array(const char *name, const Py_buffer *buffer, size_t count, size_t item_size) {
    return REQUIRE((size_t)buffer->len == count * item_size, "%s has size=%zd; expected size=%zu", name,
                   buffer->len, count * item_size) &&
           REQUIRE(count == 0 || (uintptr_t)buffer->buf % item_size == 0, "%s is not aligned", name);
}

static const float MAX_COMPONENT = 1e6f; /* Keeps every score finite. */

static inline bool check_components(const char *name, const Py_buffer *buffer, size_t component_count) {
    if (!check_array(name, buffer, component_count, sizeof(float))) return false;
    const float *components = buffer->buf;
    int is_bounded = 1;
    for (size_t i = 0; i < component_count; i++) is_bounded &= fabsf(components[i]) <= MAX_COMPONENT;
    return REQUIRE(is_bounded, "%s has a component that is not finite or exceeds 1e6", name);
}

static inline bool check_list_count(size_t list_count) {
    return REQUIRE(list_count && list_count % LANE_COUNT == 0 && list_count <= MAX_LIST_COUNT,
                   "list_count=%zu is not a multiple of %d in 1..%d", list_count, LANE_COUNT, MAX_LIST_COUNT);
}

static inline bool check_postings(const Py_buffer *blocks, const Py_buffer *rows, size_t dimension) {
    size_t posting_count = rows->len / sizeof(uint32_t),
           block_count = (posting_count + LANE_COUNT - 1) / LANE_COUNT;
    return REQUIRE(posting_count <= INT32_MAX, "posting_count=%zu exceeds %d", posting_count, INT32_MAX) &&
           check_array("rows", rows, posting_count, sizeof(uint32_t)) &&
           check_array("blocks", blocks, block_count * compute_block_size(pad_dimension(dimension) / 8), 1);
}
