/* Per-row checksums of vector columns. */
#include "bindings.h"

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

PyObject *bind_compute_checksums(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer vectors;
    Py_ssize_t row_size, first_row;
    if (!PyArg_ParseTuple(arguments, "y*nn", &vectors, &row_size, &first_row)) return NULL;
    PyObject *result = NULL;
    if (REQUIRE(row_size > 0 && vectors.len % row_size == 0, "row_size=%zd does not divide size=%zd",
                row_size, vectors.len) &&
        (result = PyBytes_FromStringAndSize(NULL, vectors.len / row_size * sizeof(uint32_t)))) {
        uint32_t *checksums = (uint32_t *)PyBytes_AS_STRING(result);
        PyThreadState *thread = PyEval_SaveThread();
        for (Py_ssize_t i = 0; i < vectors.len / row_size; i++)
            checksums[i] =
                compute_checksum((const char *)vectors.buf + i * row_size, row_size, first_row + i);
        PyEval_RestoreThread(thread);
    }
    PyBuffer_Release(&vectors);
    return result;
}
