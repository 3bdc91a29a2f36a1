/* Per-row checksums of vector columns, and per-block checksums of term segments. */
#include "bindings.h"

PyObject *bind_compute_checksums(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer vectors, rows = {0};
    Py_ssize_t row_size, first_row = 0;
    PyObject *row_argument, *result = NULL;
    if (!PyArg_ParseTuple(arguments, "y*nO", &vectors, &row_size, &row_argument)) return NULL;
    if (REQUIRE(row_size > 0 && vectors.len % row_size == 0, "row_size=%zd does not divide size=%zd",
                row_size, vectors.len) &&
        (PyLong_Check(row_argument) ? PyArg_Parse(row_argument, "n", &first_row)
                                    : PyArg_Parse(row_argument, "y*", &rows) &&
                                          check_array("rows", &rows, vectors.len / row_size, sizeof(int64_t))) &&
        (result = PyBytes_FromStringAndSize(NULL, vectors.len / row_size * sizeof(uint32_t)))) {
        uint32_t *checksums = (uint32_t *)PyBytes_AS_STRING(result);
        PyThreadState *thread = PyEval_SaveThread();
        for (Py_ssize_t i = 0; i < vectors.len / row_size; i++)
            checksums[i] = compute_checksum((const char *)vectors.buf + i * row_size, row_size,
                                            rows.buf ? ((const int64_t *)rows.buf)[i] : first_row + i);
        PyEval_RestoreThread(thread);
    }
    PyBuffer_Release(&vectors);
    PyBuffer_Release(&rows);
    return result;
}

PyObject *bind_compute_block_checksums(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer content;
    Py_ssize_t first_block;
    if (!PyArg_ParseTuple(arguments, "y*n", &content, &first_block)) return NULL;
    size_t block_count = count_blocks(content.len);
    PyObject *result = PyBytes_FromStringAndSize(NULL, block_count * sizeof(uint32_t));
    if (result) {
        uint32_t *checksums = (uint32_t *)PyBytes_AS_STRING(result);
        PyThreadState *thread = PyEval_SaveThread();
        for (size_t i = 0; i < block_count; i++) {
            size_t offset = i * CHECKSUM_BLOCK_BYTES;
            checksums[i] = compute_block_checksum((const char *)content.buf + offset, content.len - offset, first_block + i);
        }
        PyEval_RestoreThread(thread);
    }
    PyBuffer_Release(&content);
    return result;
}
