/* Writes rows of a vector column with one release of the GIL. See columns.pyi. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>
#include <stdbool.h>
#include <unistd.h>

#include "checksums.h"

enum { FLOAT16_EXPONENT_MASK = 0x7C00, HUGE_PAGE_BYTES = 2 << 20, MAX_RUN_ROWS = 4096 };

typedef struct {
    int vector_file, checksum_file;
    Py_ssize_t row_bytes;
    Py_buffer mapping, checksums, presence;
} Column;

static bool is_finite(const uint16_t *components, size_t count) {
    uint16_t has_special_value = 0;
    for (size_t i = 0; i < count; i++) has_special_value |= (components[i] & FLOAT16_EXPONENT_MASK) == FLOAT16_EXPONENT_MASK;
    return !has_special_value;
}

static bool write_fully(int descriptor, const void *content, size_t size, off_t offset) {
    for (size_t written = 0; written < size;) {
        ssize_t count = pwrite(descriptor, (const char *)content + written, size - written, offset + written);
        if (count < 0 && errno != EINTR) return false;
        if (count > 0) written += count;
    }
    return true;
}

static bool is_present(const Column *column, size_t row) { return ((uint8_t *)column->presence.buf)[row >> 3] >> (row & 7) & 1; }

/* The rows count as present only once both files have them. */
static bool write_run(const Column *column, const char *vectors, size_t first_row, size_t row_count) {
    size_t offset = first_row * column->row_bytes, size = row_count * column->row_bytes;
    /* A read fault allocates a huge page, and a write does not. */
    const volatile char *mapping = column->mapping.buf;
    for (size_t position = offset; position < offset + size; position += HUGE_PAGE_BYTES) (void)mapping[position];
    (void)mapping[offset + size - 1];

    uint32_t checksums[MAX_RUN_ROWS];
    for (size_t i = 0; i < row_count; i++)
        checksums[i] = compute_checksum(vectors + i * column->row_bytes, column->row_bytes, first_row + i);
    if (!write_fully(column->checksum_file, checksums, row_count * sizeof *checksums, first_row * sizeof *checksums) ||
        !write_fully(column->vector_file, vectors, size, offset))
        return false;
    memcpy((uint32_t *)column->checksums.buf + first_row, checksums, row_count * sizeof *checksums);
    for (size_t row = first_row; row < first_row + row_count; row++) ((uint8_t *)column->presence.buf)[row >> 3] |= 1 << (row & 7);
    return true;
}

static bool write_absent_rows(const Column *column, const char *vectors, size_t first_row, size_t stop_row) {
    for (size_t start = first_row, stop; start < stop_row; start = stop > start ? stop : start + 1) {
        for (stop = start; stop < stop_row && stop - start < MAX_RUN_ROWS && !is_present(column, stop);) stop++;
        if (stop > start && !write_run(column, vectors + (start - first_row) * column->row_bytes, start, stop - start)) return false;
    }
    return true;
}

static bool covers_rows(const Column *column, Py_ssize_t first_row, Py_ssize_t row_count) {
    Py_ssize_t capacity = Py_MIN(column->mapping.len / column->row_bytes, Py_MIN(column->checksums.len / 4, column->presence.len * 8));
    return first_row >= 0 && first_row <= capacity - row_count;
}

static PyObject *write_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Column column;
    Py_buffer vectors;
    Py_ssize_t first_row;
    if (!PyArg_ParseTuple(arguments, "iiny*w*w*ny*", &column.vector_file, &column.checksum_file, &column.row_bytes, &column.mapping,
                          &column.checksums, &column.presence, &first_row, &vectors))
        return NULL;
    if (column.row_bytes <= 0 || vectors.len % column.row_bytes || !covers_rows(&column, first_row, vectors.len / column.row_bytes)) {
        PyErr_Format(PyExc_ValueError, "size=%zd at first_row=%zd does not fit the column", vectors.len, first_row);
    } else if (!is_finite(vectors.buf, vectors.len / sizeof(uint16_t))) {
        PyErr_SetString(PyExc_ValueError, "a component is not finite");
    } else {
        PyThreadState *thread = PyEval_SaveThread();
        bool is_written = write_absent_rows(&column, vectors.buf, first_row, first_row + vectors.len / column.row_bytes);
        PyEval_RestoreThread(thread);
        if (!is_written) PyErr_SetFromErrno(PyExc_OSError);
    }
    PyBuffer_Release(&column.mapping);
    PyBuffer_Release(&column.checksums);
    PyBuffer_Release(&column.presence);
    PyBuffer_Release(&vectors);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef methods[] = {{"write_rows", write_rows, METH_VARARGS, NULL}, {NULL, NULL, 0, NULL}};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "columns", .m_methods = methods};

PyMODINIT_FUNC PyInit_columns(void) { return PyModule_Create(&definition); }
