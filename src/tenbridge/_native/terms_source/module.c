/* The Python boundary: validates every size, then works without the GIL. See terms.pyi. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "metadata_keys.h"
#include "segment_bindings.h"
#include "text_bindings.h"

/* An array in a condition lists alternatives, so it must not match every stored array. */
static void append_range(void *context, KeyRange range) {
    if (range.field % (1 << KIND_BITS) != ARRAY_KIND) append_bytes(context, &range, sizeof range);
}

/* A number's last key identifies it, and so replaces the previous one. A string keeps its exact key. */
static void append_last_range(void *context, KeyRange range) {
    Buffer *ranges = context;
    if (range.field % (1 << KIND_BITS) == DIGITS_KIND && !ranges->has_failed) ranges->size -= sizeof range;
    if (range.field % (1 << KIND_BITS) != ARRAY_KIND || range.low) append_bytes(ranges, &range, sizeof range);
}

static int compare_ranges(const void *left_range, const void *right_range) {
    const KeyRange *left = left_range, *right = right_range;
    int order = compare_keys((Key){left->field, left->low}, (Key){right->field, right->low});
    return order ? order : (left->high > right->high) - (left->high < right->high);
}

static void sort_distinct_ranges(Buffer *buffer) {
    KeyRange *ranges = (KeyRange *)buffer->data;
    size_t count = buffer->size / sizeof *ranges, distinct_count = 0;
    if (count) qsort(ranges, count, sizeof *ranges, compare_ranges);
    for (size_t i = 0; i < count; i++)
        if (!i || compare_ranges(&ranges[distinct_count - 1], &ranges[i])) ranges[distinct_count++] = ranges[i];
    buffer->size = distinct_count * sizeof *ranges;
}

static PyObject *encode_ranges(PyObject *arguments, bool is_value_set) {
    Span json;
    FoldingTable table;
    if (!PyArg_ParseTuple(arguments, "y#O&", &json.data, &json.size, convert_folding_table, &table)) return NULL;
    Buffer ranges = {0};
    MetadataReader reader = {&table, is_value_set ? append_last_range : append_range, .context = &ranges};
    emit_metadata_keys(&reader, json);
    free_metadata_reader(&reader);
    ranges.has_failed |= reader.has_failed;
    if (is_value_set) sort_distinct_ranges(&ranges);
    PyObject *result =
        ranges.has_failed ? PyErr_NoMemory() : PyBytes_FromStringAndSize((char *)ranges.data, ranges.size);
    free(ranges.data);
    return result;
}

static PyObject *encode_key_ranges(PyObject *Py_UNUSED(module), PyObject *arguments) {
    return encode_ranges(arguments, false);
}

static PyObject *encode_value_ranges(PyObject *Py_UNUSED(module), PyObject *arguments) {
    return encode_ranges(arguments, true);
}

static PyMethodDef methods[] = {
    {"build_segment", bind_build_segment, METH_VARARGS, NULL},
    {"merge_segments", bind_merge_segments, METH_VARARGS, NULL},
    {"read_resident_part", bind_read_resident_part, METH_VARARGS, NULL},
    {"select_rows", bind_select_rows, METH_VARARGS, NULL},
    {"select_phrase_rows", bind_select_phrase_rows, METH_VARARGS, NULL},
    {"select_proven_rows", bind_select_proven_rows, METH_VARARGS, NULL},
    {"build_name_filter", bind_build_name_filter, METH_VARARGS, NULL},
    {"select_name_rows", bind_select_name_rows, METH_VARARGS, NULL},
    {"probe_segments", bind_probe_segments, METH_VARARGS, NULL},
    {"probe_ranges", bind_probe_ranges, METH_VARARGS, NULL},
    {"fold_text", bind_fold_text, METH_VARARGS, NULL},
    {"list_words", bind_list_words, METH_VARARGS, NULL},
    {"find_identifiers", bind_find_identifiers, METH_VARARGS, NULL},
    {"hash_term", bind_hash_term, METH_VARARGS, NULL},
    {"match_terms", bind_match_terms, METH_VARARGS, NULL},
    {"encode_names", bind_encode_names, METH_VARARGS, NULL},
    {"match_names", bind_match_names, METH_VARARGS, NULL},
    {"choose_query_terms", bind_choose_query_terms, METH_VARARGS, NULL},
    {"extract_scored_terms", bind_extract_scored_terms, METH_VARARGS, NULL},
    {"compute_saturations", bind_compute_saturations, METH_VARARGS, NULL},
    {"encode_key_ranges", encode_key_ranges, METH_VARARGS, NULL},
    {"encode_value_ranges", encode_value_ranges, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "terms", .m_methods = methods};

PyMODINIT_FUNC PyInit_terms(void) { return PyModule_Create(&definition); }
