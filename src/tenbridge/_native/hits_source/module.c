/* Validation, merging and decoding of hit blocks. Blocks come from other sites and are not trusted. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdbool.h>

#include "hit_block.h"

typedef struct {
    HitHeader header;
    const char *id;
} Hit;

/* Iterates over a validated block. `hit` is the current hit while `remaining_count` is positive. */
typedef struct {
    const char *position;
    uint32_t remaining_count;
    Hit hit;
} Cursor;

typedef struct {
    PyObject *blocks; /* A tuple, which keeps the bytes objects alive. */
    PyObject *limits;
    Cursor *cursors;
    Py_ssize_t block_count, query_count, total_size;
} Merge;

static uint32_t read_count(const char **position) {
    uint32_t count;
    memcpy(&count, *position, sizeof count);
    *position += sizeof count;
    return count;
}

static Hit read_hit(const char **position) {
    Hit hit = {.id = *position + sizeof(HitHeader)};
    memcpy(&hit.header, *position, sizeof hit.header);
    *position = hit.id + hit.header.id_length;
    return hit;
}

static int compare_hit_ids(const Hit *left, const Hit *right) {
    return compare_ids(left->id, left->header.id_length, right->id, right->header.id_length);
}

static bool is_ranked_before(const Hit *left, const Hit *right) {
    if (left->header.score != right->header.score) return left->header.score > right->header.score;
    return compare_hit_ids(left, right) < 0;
}

static bool has_valid_id(const Hit *hit) {
    unsigned char combined_bits = 0;
    for (size_t i = 0; i < hit->header.id_length; i++) combined_bits |= hit->id[i];
    if (combined_bits < 0x80) return true;
    PyObject *id = PyUnicode_DecodeUTF8(hit->id, hit->header.id_length, NULL);
    Py_XDECREF(id);
    PyErr_Clear();
    return id != NULL;
}

/* Returns the first defect, or NULL. A negative `expected_query_count` accepts any count. */
static inline const char *find_defect(const char *position, const char *end, Py_ssize_t expected_query_count,
                                      bool checks_hits) {
    if (end - position < 4) return "query_count is truncated";
    uint32_t query_count = read_count(&position);
    if (expected_query_count >= 0 && query_count != expected_query_count) return "query_count differs";
    for (uint32_t query = 0; query < query_count; query++) {
        if (end - position < 4) return "hit_count is truncated";
        uint32_t hit_count = read_count(&position);
        Hit previous = {.header.score = INFINITY, .id = ""};
        for (uint32_t i = 0; i < hit_count; i++) {
            HitHeader header;
            if ((size_t)(end - position) < sizeof header) return "a hit is truncated";
            memcpy(&header, position, sizeof header);
            if ((size_t)(end - position) < sizeof header + header.id_length) return "an id is truncated";
            Hit hit = read_hit(&position);
            if (!checks_hits) continue;
            if (!isfinite(header.score) || !isfinite(header.dense_score)) return "a score is not finite";
            if (is_ranked_before(&hit, &previous)) return "hits are out of order";
            if (!has_valid_id(&hit)) return "an id is not UTF-8";
            previous = hit;
        }
    }
    return position == end ? NULL : "bytes follow the last query";
}

/* Without `checks_hits`, only the counts and lengths are verified, which suffices to iterate safely. */
static bool validate_block(PyObject *block, Py_ssize_t query_count, bool checks_hits) {
    char *content;
    Py_ssize_t size;
    if (PyBytes_AsStringAndSize(block, &content, &size) < 0) return false;
    const char *defect = find_defect(content, content + size, query_count, checks_hits);
    if (defect) PyErr_Format(PyExc_ValueError, "hit block with size=%zd is malformed: %s", size, defect);
    return !defect;
}

static void advance_cursor(Cursor *cursor) {
    if (--cursor->remaining_count) cursor->hit = read_hit(&cursor->position);
}

static void close_merge(Merge *merge) {
    Py_XDECREF(merge->blocks);
    Py_XDECREF(merge->limits);
    PyMem_Free(merge->cursors);
}

/* The caller must call close_merge whatever the result. */
static bool open_merge(Merge *merge, PyObject *arguments) {
    PyObject *blocks, *limits;
    if (!PyArg_ParseTuple(arguments, "OO", &blocks, &limits)) return false;
    if (!(merge->blocks = PySequence_Tuple(blocks)) || !(merge->limits = PySequence_Tuple(limits)))
        return false;
    merge->block_count = PyTuple_GET_SIZE(merge->blocks);
    merge->query_count = PyTuple_GET_SIZE(merge->limits);
    if (!(merge->cursors = PyMem_Calloc(merge->block_count + 1, sizeof(Cursor)))) {
        PyErr_NoMemory();
        return false;
    }
    for (Py_ssize_t i = 0; i < merge->block_count; i++) {
        PyObject *block = PyTuple_GET_ITEM(merge->blocks, i);
        if (!validate_block(block, merge->query_count, true)) return false;
        merge->cursors[i].position = PyBytes_AS_STRING(block) + sizeof(uint32_t);
        merge->total_size += PyBytes_GET_SIZE(block);
    }
    return true;
}

/* Moves every cursor to the first hit of the next query. Returns the merged hit count, or -1. */
static Py_ssize_t start_query(Merge *merge, Py_ssize_t query) {
    size_t limit = PyLong_AsSize_t(PyTuple_GET_ITEM(merge->limits, query)), hit_count = 0;
    if (limit == (size_t)-1 && PyErr_Occurred()) return -1;
    for (Cursor *cursor = merge->cursors; cursor < merge->cursors + merge->block_count; cursor++) {
        while (cursor->remaining_count) advance_cursor(cursor);
        cursor->remaining_count = read_count(&cursor->position);
        if (cursor->remaining_count) cursor->hit = read_hit(&cursor->position);
        hit_count += cursor->remaining_count;
    }
    return hit_count < limit ? hit_count : limit;
}

/* Equal scores are ordered by id if `ties_by_id`, else by block index. */
static Cursor *find_best_cursor(Merge *merge, bool ties_by_id) {
    Cursor *best = NULL;
    for (Cursor *cursor = merge->cursors; cursor < merge->cursors + merge->block_count; cursor++) {
        if (!cursor->remaining_count) continue;
        if (!best || (ties_by_id ? is_ranked_before(&cursor->hit, &best->hit)
                                 : cursor->hit.header.score > best->hit.header.score))
            best = cursor;
    }
    return best;
}

static PyObject *write_merged_block(Merge *merge) {
    PyObject *block = PyBytes_FromStringAndSize(NULL, merge->total_size + 4 * (merge->query_count + 1));
    if (!block) return NULL;
    char *output = write_count(PyBytes_AS_STRING(block), merge->query_count);
    for (Py_ssize_t query = 0; query < merge->query_count; query++) {
        Py_ssize_t hit_count = start_query(merge, query);
        if (hit_count < 0) {
            Py_DECREF(block);
            return NULL;
        }
        output = write_count(output, hit_count);
        while (hit_count--) {
            Cursor *best = find_best_cursor(merge, true);
            output = write_hit(output, best->hit.header, best->hit.id);
            advance_cursor(best);
        }
    }
    _PyBytes_Resize(&block, output - PyBytes_AS_STRING(block));
    return block;
}

static PyObject *select_query_hits(Merge *merge, Py_ssize_t query, const char *format) {
    Py_ssize_t hit_count = start_query(merge, query);
    PyObject *hits = hit_count < 0 ? NULL : PyList_New(hit_count);
    for (Py_ssize_t i = 0; hits && i < hit_count; i++) {
        Cursor *best = find_best_cursor(merge, false);
        HitHeader header = best->hit.header;
        PyObject *hit = Py_BuildValue(format, best - merge->cursors, best->hit.id, (Py_ssize_t)header.id_length,
                                      header.score, header.dense_score, header.matched_terms);
        if (hit) PyList_SET_ITEM(hits, i, hit);
        else Py_CLEAR(hits);
        advance_cursor(best);
    }
    return hits;
}

static PyObject *merge_blocks(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Merge merge = {0};
    PyObject *block = open_merge(&merge, arguments) ? write_merged_block(&merge) : NULL;
    close_merge(&merge);
    return block;
}

/* `format` builds a hit from the first values of: block index, id, score, dense score, matched terms. */
static PyObject *select_formatted_hits(PyObject *arguments, const char *format) {
    Merge merge = {0};
    PyObject *results = open_merge(&merge, arguments) ? PyList_New(merge.query_count) : NULL;
    for (Py_ssize_t query = 0; results && query < merge.query_count; query++) {
        PyObject *hits = select_query_hits(&merge, query, format);
        if (hits) PyList_SET_ITEM(results, query, hits);
        else Py_CLEAR(results);
    }
    close_merge(&merge);
    return results;
}

static PyObject *select_hits(PyObject *Py_UNUSED(module), PyObject *arguments) {
    return select_formatted_hits(arguments, "ns#f");
}

static PyObject *select_detailed_hits(PyObject *Py_UNUSED(module), PyObject *arguments) {
    return select_formatted_hits(arguments, "ns#ffH");
}

static PyObject *list_rows(PyObject *Py_UNUSED(module), PyObject *block) {
    if (!validate_block(block, -1, false)) return NULL;
    PyObject *rows = PyList_New(0);
    const char *position = PyBytes_AS_STRING(block);
    for (uint32_t query_count = read_count(&position); rows && query_count; query_count--) {
        for (uint32_t hit_count = read_count(&position); rows && hit_count; hit_count--) {
            HitHeader header = read_hit(&position).header;
            PyObject *row = Py_BuildValue("HI", header.shard, header.row);
            if (!row || PyList_Append(rows, row) < 0) Py_CLEAR(rows);
            Py_XDECREF(row);
        }
    }
    return rows;
}

/* Writes a MessagePack type byte and a big-endian length of `size` bytes. */
static char *write_length(char *output, unsigned char type, uint32_t length, int size) {
    for (*output++ = type; size--;) *output++ = length >> 8 * size;
    return output;
}

static PyObject *encode_ids(PyObject *Py_UNUSED(module), PyObject *block) {
    enum { STR8 = 0xD9, STR16 = 0xDA, ARRAY32 = 0xDD };
    if (!validate_block(block, -1, false)) return NULL;
    const char *position = PyBytes_AS_STRING(block);
    uint32_t query_count = read_count(&position);
    PyObject *result = PyBytes_FromStringAndSize(NULL, PyBytes_GET_SIZE(block) + query_count + 1);
    if (!result) return NULL;
    char *output = write_length(PyBytes_AS_STRING(result), ARRAY32, query_count, 4);
    while (query_count--) {
        uint32_t hit_count = read_count(&position);
        for (output = write_length(output, ARRAY32, hit_count, 4); hit_count; hit_count--) {
            Hit hit = read_hit(&position);
            uint16_t length = hit.header.id_length;
            output = length > UINT8_MAX ? write_length(output, STR16, length, 2) : write_length(output, STR8, length, 1);
            output = (char *)memcpy(output, hit.id, length) + length;
        }
    }
    _PyBytes_Resize(&result, output - PyBytes_AS_STRING(result));
    return result;
}

static PyObject *list_offsets(PyObject *Py_UNUSED(module), PyObject *block) {
    if (!validate_block(block, -1, false)) return NULL;
    const char *start = PyBytes_AS_STRING(block), *position = start;
    Py_ssize_t query_count = read_count(&position);
    PyObject *offsets = PyList_New(query_count + 1);
    for (Py_ssize_t query = 0; offsets && query <= query_count; query++) {
        PyObject *offset = PyLong_FromSsize_t(position - start);
        if (offset) PyList_SET_ITEM(offsets, query, offset);
        else Py_CLEAR(offsets);
        if (query < query_count)
            for (uint32_t hit_count = read_count(&position); hit_count; hit_count--) read_hit(&position);
    }
    return offsets;
}

static PyObject *clear_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *block;
    int clears_terms;
    if (!PyArg_ParseTuple(arguments, "Op", &block, &clears_terms) || !validate_block(block, -1, false)) return NULL;
    PyObject *result = PyBytes_FromStringAndSize(NULL, PyBytes_GET_SIZE(block));
    if (!result) return NULL;
    const char *position = PyBytes_AS_STRING(block);
    uint32_t query_count = read_count(&position);
    for (char *output = write_count(PyBytes_AS_STRING(result), query_count); query_count; query_count--) {
        uint32_t hit_count = read_count(&position);
        for (output = write_count(output, hit_count); hit_count; hit_count--) {
            Hit hit = read_hit(&position);
            hit.header.row = hit.header.shard = 0;
            if (clears_terms) hit.header.matched_terms = 0;
            output = write_hit(output, hit.header, hit.id);
        }
    }
    return result;
}

static PyObject *check_block(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *block;
    Py_ssize_t query_count;
    if (!PyArg_ParseTuple(arguments, "On", &block, &query_count) || !validate_block(block, query_count, true))
        return NULL;
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"merge_blocks", merge_blocks, METH_VARARGS, NULL},
    {"select_hits", select_hits, METH_VARARGS, NULL},
    {"select_detailed_hits", select_detailed_hits, METH_VARARGS, NULL},
    {"list_rows", list_rows, METH_O, NULL},
    {"encode_ids", encode_ids, METH_O, NULL},
    {"list_offsets", list_offsets, METH_O, NULL},
    {"clear_rows", clear_rows, METH_VARARGS, NULL},
    {"check_block", check_block, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "tenbridge._native.hits",
                                 .m_methods = methods};

PyMODINIT_FUNC PyInit_hits(void) { return PyModuleDef_Init(&definition); }
