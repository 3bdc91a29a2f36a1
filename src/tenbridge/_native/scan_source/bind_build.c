/* The steps of a segment build that run per vector. */
#include "bindings.h"

static bool parse_codebook(Py_ssize_t dimension, const Py_buffer *mean, const Py_buffer *centroids,
                           Codebook *codebook) {
    if (!check_dimension(dimension)) return false;
    *codebook =
        (Codebook){dimension, centroids->len / sizeof(Float16) / dimension, NULL, centroids->buf, mean->buf};
    return check_array("mean", mean, dimension, sizeof(float)) && check_list_count(codebook->list_count) &&
           check_array("centroids", centroids, codebook->list_count * dimension, sizeof(Float16));
}

PyObject *bind_assign_lists(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer buffers[6], *groups = buffers, *centroids = buffers + 1, *vectors = buffers + 2,
                          *lists = buffers + 3, *weights = buffers + 4, *mean = buffers + 5;
    Py_ssize_t dimension, lists_per_vector;
    if (!PyArg_ParseTuple(arguments, "ny*y*y*y*nw*w*", &dimension, mean, groups, centroids, vectors,
                          &lists_per_vector, lists, weights))
        return NULL;
    Codebook codebook;
    bool is_valid = parse_codebook(dimension, mean, centroids, &codebook);
    size_t count = is_valid ? vectors->len / sizeof(Float16) / dimension : 0;
    is_valid =
        is_valid &&
        check_array("groups", groups,
                    codebook.list_count / LANE_COUNT * compute_group_size(pad_dimension(dimension)), 1) &&
        REQUIRE(lists_per_vector == 1 || lists_per_vector == 2, "lists_per_vector=%zd is not 1 or 2",
                lists_per_vector) &&
        check_array("vectors", vectors, count * dimension, sizeof(Float16)) &&
        check_array("lists", lists, count * lists_per_vector, sizeof(uint32_t)) &&
        check_array("weights", weights, count * lists_per_vector, sizeof(float));
    if (is_valid) {
        codebook.groups = groups->buf;
        PyThreadState *thread = PyEval_SaveThread();
        assign_lists(&codebook, vectors->buf, count, lists_per_vector, lists->buf, weights->buf);
        PyEval_RestoreThread(thread);
    }
    release_buffers(buffers, Py_ARRAY_LENGTH(buffers));
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

PyObject *bind_write_postings(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer buffers[8], *centroids = buffers, *vectors = buffers + 1, *vector_rows = buffers + 2,
                          *lists = buffers + 3, *cursors = buffers + 4, *blocks = buffers + 5,
                          *rows = buffers + 6, *mean = buffers + 7;
    Py_ssize_t dimension;
    if (!PyArg_ParseTuple(arguments, "ny*y*y*y*y*w*w*w*", &dimension, mean, centroids, vectors, vector_rows,
                          lists, cursors, blocks, rows))
        return NULL;
    Codebook codebook;
    size_t count = vector_rows->len / sizeof(uint32_t);
    bool is_valid = parse_codebook(dimension, mean, centroids, &codebook) &&
                    check_array("vectors", vectors, count * dimension, sizeof(Float16)) &&
                    check_array("vector_rows", vector_rows, count, sizeof(uint32_t)) &&
                    check_array("lists", lists, 2 * count, sizeof(uint32_t)) &&
                    check_array("cursors", cursors, codebook.list_count, sizeof(uint32_t)) &&
                    check_postings(blocks, rows, dimension);
    if (is_valid) {
        PyThreadState *thread = PyEval_SaveThread();
        is_valid = write_postings(&codebook, vectors->buf, vector_rows->buf, lists->buf, count, cursors->buf,
                                  blocks->buf, rows->buf, rows->len / sizeof(uint32_t));
        PyEval_RestoreThread(thread);
        is_valid = REQUIRE(is_valid, "lists or cursors has a value that is out of range");
    }
    release_buffers(buffers, Py_ARRAY_LENGTH(buffers));
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

PyObject *bind_encode_sketches(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer vectors;
    Py_ssize_t dimension;
    if (!PyArg_ParseTuple(arguments, "ny*", &dimension, &vectors)) return NULL;
    PyObject *result = NULL;
    size_t count = check_dimension(dimension) ? vectors.len / sizeof(Float16) / dimension : 0;
    if (!PyErr_Occurred() && check_array("vectors", &vectors, count * dimension, sizeof(Float16)))
        result = PyBytes_FromStringAndSize(NULL, count * compute_sketch_size(dimension));
    if (result) {
        uint8_t *sketches = (uint8_t *)PyBytes_AS_STRING(result);
        PyThreadState *thread = PyEval_SaveThread();
        for (size_t i = 0; i < count; i++)
            encode_sketch((const Float16 *)vectors.buf + i * dimension, dimension, sketches + i * compute_sketch_size(dimension));
        PyEval_RestoreThread(thread);
    }
    PyBuffer_Release(&vectors);
    return result;
}
