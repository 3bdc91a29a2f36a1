/* The scan module and its choice of instruction set. scan.pyi documents the functions. */
#include "bindings.h"

static const Kernels *const all_kernels[] = {
#ifdef __x86_64__
    &avx512_kernels,
    &avx2_kernels,
#endif
    &portable_kernels,
};
const Kernels *kernels;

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
    {"search", bind_search, METH_VARARGS, NULL},
    {"assign_lists", bind_assign_lists, METH_VARARGS, NULL},
    {"write_postings", bind_write_postings, METH_VARARGS, NULL},
    {"encode_sketches", bind_encode_sketches, METH_VARARGS, NULL},
    {"compute_checksums", bind_compute_checksums, METH_VARARGS, NULL},
    {"compute_block_checksums", bind_compute_block_checksums, METH_VARARGS, NULL},
    {"add_guard", bind_add_guard, METH_VARARGS, NULL},
    {"remove_guard", bind_remove_guard, METH_VARARGS, NULL},
    {"select_instruction_set", select_instruction_set, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "tenbridge._native.scan", .m_size = -1,
                                 .m_methods = methods};

PyMODINIT_FUNC PyInit_scan(void) {
    for (size_t i = 0; !kernels; i++)
        if (all_kernels[i]->is_supported()) kernels = all_kernels[i];
    PyObject *module = PyModule_Create(&definition);
    PyTypeObject *types[] = {&shard_view_type, &segment_view_type, &postings_view_type, &scan_pool_type, &scan_task_type};
    for (size_t i = 0; module && i < Py_ARRAY_LENGTH(types); i++)
        if (PyModule_AddType(module, types[i]) < 0) Py_CLEAR(module);
    return module;
}
