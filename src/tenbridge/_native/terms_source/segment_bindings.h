/* The functions of terms.pyi that build and read segments. */
#pragma once

#define PY_SSIZE_T_CLEAN
#include <Python.h>

PyObject *bind_build_segment(PyObject *module, PyObject *arguments);
PyObject *bind_merge_segments(PyObject *module, PyObject *arguments);
PyObject *bind_read_resident_part(PyObject *module, PyObject *arguments);
PyObject *bind_select_rows(PyObject *module, PyObject *arguments);
PyObject *bind_select_phrase_rows(PyObject *module, PyObject *arguments);
PyObject *bind_select_proven_rows(PyObject *module, PyObject *arguments);
PyObject *bind_build_name_filter(PyObject *module, PyObject *arguments);
PyObject *bind_select_name_rows(PyObject *module, PyObject *arguments);
PyObject *bind_probe_segments(PyObject *module, PyObject *arguments);
PyObject *bind_probe_ranges(PyObject *module, PyObject *arguments);
