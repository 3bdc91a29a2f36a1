/* Access to a `ChecksummedMapping` of terms/segment.py, through a memoryview of it. Needs the GIL. */
#pragma once

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "checksums.h"

/* `view` is a memoryview of bytes or of such a mapping. Returns false with an exception set. */
static inline bool get_block_checksums(PyObject *view, BlockChecksums *blocks) {
    PyObject *owner = PyMemoryView_GET_BASE(view);
    *blocks = (BlockChecksums){0};
    if (PyBytes_Check(owner)) return true;
    Py_buffer content;
    if (PyObject_GetBuffer(owner, &content, PyBUF_SIMPLE) < 0) return false;
    /* The view keeps its owner mapped, and the owner keeps the checksums. */
    static PyObject *name;
    PyObject *checksums = name || (name = PyUnicode_InternFromString("block_checksums")) ? PyObject_GetAttr(owner, name) : NULL;
    if (checksums && PyBytes_Check(checksums) &&
        (size_t)PyBytes_GET_SIZE(checksums) == count_blocks(content.len) * sizeof(uint32_t))
        *blocks = (BlockChecksums){content.buf, content.len, (const uint32_t *)PyBytes_AS_STRING(checksums)};
    else if (checksums) PyErr_Format(PyExc_ValueError, "block_checksums does not fit size=%zd", content.len);
    Py_XDECREF(checksums);
    PyBuffer_Release(&content);
    return blocks->checksums;
}

/* Sets the exception for a block of `view` that failed its checksum, and returns false. */
static inline bool report_damage(PyObject *view) {
    Py_XDECREF(PyObject_CallMethod(PyMemoryView_GET_BASE(view), "report_damage", NULL));
    return false;
}
