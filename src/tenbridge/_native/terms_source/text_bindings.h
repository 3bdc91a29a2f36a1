/* The Python functions on texts. See terms.pyi. */
#pragma once

#define PY_SSIZE_T_CLEAN
#include <Python.h>

/* An "O&" converter from the Python `FoldingTable` to the C one. */
int convert_folding_table(PyObject *object, void *table);

PyObject *bind_fold_text(PyObject *module, PyObject *arguments);
PyObject *bind_list_words(PyObject *module, PyObject *arguments);
PyObject *bind_find_identifiers(PyObject *module, PyObject *arguments);
PyObject *bind_hash_term(PyObject *module, PyObject *arguments);
PyObject *bind_match_terms(PyObject *module, PyObject *arguments);
PyObject *bind_encode_names(PyObject *module, PyObject *arguments);
PyObject *bind_match_names(PyObject *module, PyObject *arguments);
PyObject *bind_choose_query_terms(PyObject *module, PyObject *arguments);
PyObject *bind_extract_scored_terms(PyObject *module, PyObject *arguments);
PyObject *bind_compute_saturations(PyObject *module, PyObject *arguments);
