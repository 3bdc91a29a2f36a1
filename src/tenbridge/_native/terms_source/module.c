/* The Python boundary: validates every size, then works without the GIL. See terms.pyi. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "background.h"
#include "checksummed_mapping.h"
#include "metadata_keys.h"
#include "postings.h"
#include "records.h"
#include "text_bindings.h"

#define REQUIRE(condition, ...) ((condition) || (PyErr_Format(PyExc_ValueError, __VA_ARGS__), false))

/* These bound the time that counting holds the GIL. */
enum { MAX_COUNTED_BYTES = 100000, MAX_RANGE_BYTES_WITH_GIL = 2048, MAX_ROWS_WITH_GIL = 1000000 };

typedef struct {
    Writer *writer;
    const Source *sources;
    const FoldingTable *table;
} Build;

typedef struct {
    Writer *writer;
    const Segment *segments;
    size_t segment_count;
    const uint8_t *liveness;
} Merge;

static bool run_build(void *context) {
    Build *build = context;
    return build_segment(build->writer, build->sources, build->writer->header.stored_count, build->table);
}

static bool run_merge(void *context) {
    Merge *merge = context;
    return merge_segments(merge->writer, merge->segments, merge->segment_count, merge->liveness);
}

static bool parse_segment(PyObject *content, Py_ssize_t index, Segment *segment) {
    const Py_buffer *view = PyMemoryView_Check(content) ? PyMemoryView_GET_BUFFER(content) : NULL;
    if (!REQUIRE(view && PyBuffer_IsContiguous(view, 'C') && (size_t)view->len >= sizeof(Header),
                 "segments[%zd] is not a memoryview of a valid segment", index))
        return false;
    bool is_valid = open_segment(segment, view->buf, view->len);
    if (!get_block_checksums(content, &segment->blocks)) return false;
    if (!verify_blocks(&segment->blocks, view->buf, (const char *)view->buf + sizeof(Header))) return report_damage(content);
    return REQUIRE(is_valid, "segments[%zd] is not a valid segment", index);
}

/* The caller's tuple keeps the segments alive. Returns NULL with an exception set. */
static Segment *parse_segments(PyObject *contents) {
    Segment *segments = PyMem_New(Segment, PyTuple_GET_SIZE(contents));
    if (!segments) return (Segment *)PyErr_NoMemory();
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(contents); i++)
        if (!parse_segment(PyTuple_GET_ITEM(contents, i), i, &segments[i])) {
            PyMem_Free(segments);
            return NULL;
        }
    return segments;
}

/* Frees `segments`, which may be NULL. Returns `result`, or NULL if it depends on a damaged block. */
static PyObject *finish_read(PyObject *contents, Segment *segments, PyObject *result) {
    for (Py_ssize_t i = 0; result && i < PyTuple_GET_SIZE(contents); i++)
        if (segments[i].is_damaged) {
            Py_CLEAR(result);
            report_damage(PyTuple_GET_ITEM(contents, i));
        }
    PyMem_Free(segments);
    return result;
}

static PyObject *release_segment(Writer *writer, bool is_written) {
    PyObject *content = is_written ? PyBytes_FromStringAndSize(NULL, measure_segment(writer)) : PyErr_NoMemory();
    Py_BEGIN_ALLOW_THREADS
    if (content) copy_segment(writer, PyBytes_AS_STRING(content));
    free_writer(writer);
    Py_END_ALLOW_THREADS
    return content;
}

static bool check_row_range(uint32_t start, uint32_t stop) {
    return REQUIRE(stop - start <= MAX_SEGMENT_ROWS, "rows [%u, %u) exceed the limit of %d", start, stop, MAX_SEGMENT_ROWS);
}

static bool parse_sources(Source *sources, const Header *header, PyObject *rows, PyObject *records) {
    long minimum_row = header->start;
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(records); i++) {
        char *record;
        Py_ssize_t size;
        Span text, metadata;
        bool is_caseless;
        long row = PyLong_AsLong(PyTuple_GET_ITEM(rows, i));
        if (!REQUIRE(minimum_row <= row && row < header->stop, "row=%ld is outside [%ld, %u)", row, minimum_row,
                     header->stop) ||
            PyBytes_AsStringAndSize(PyTuple_GET_ITEM(records, i), &record, &size) < 0 ||
            !REQUIRE(read_record((Span){(const uint8_t *)record, size}, &text, &metadata, &is_caseless),
                     "records[%zd] is not an encoded document", i))
            return false;
        sources[i] = (Source){row, text, metadata, is_caseless};
        minimum_row = row + 1;
    }
    return true;
}

static PyObject *bind_build_segment(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Writer writer = {0};
    Header *header = &writer.header;
    PyObject *rows, *records, *result = NULL;
    FoldingTable table;
    int in_background;
    if (!PyArg_ParseTuple(arguments, "IIO!O!O&p|p", &header->start, &header->stop, &PyTuple_Type, &rows, &PyTuple_Type,
                          &records, convert_folding_table, &table, &in_background, &writer.omits_keys) ||
        !REQUIRE(PyTuple_GET_SIZE(rows) == PyTuple_GET_SIZE(records), "rows and records differ in length") ||
        !check_row_range(header->start, header->stop))
        return NULL;
    header->stored_count = PyTuple_GET_SIZE(records);
    Source *sources = PyMem_New(Source, header->stored_count);
    if (!sources) return PyErr_NoMemory();
    if (parse_sources(sources, header, rows, records)) {
        PyThreadState *thread = PyEval_SaveThread();
        Build build = {&writer, sources, &table};
        bool is_written = in_background ? run_in_background(run_build, &build) : run_build(&build);
        PyEval_RestoreThread(thread);
        result = release_segment(&writer, is_written);
    }
    PyMem_Free(sources);
    return result;
}

static bool check_merge(const Segment *segments, Py_ssize_t count, const Py_buffer *liveness) {
    if (!REQUIRE(count > 0, "segments is empty")) return false;
    for (Py_ssize_t i = 1; i < count; i++)
        if (!REQUIRE(segments[i].header.start == segments[i - 1].header.stop, "segments[%zd] is not consecutive", i))
            return false;
    uint32_t stop = segments[count - 1].header.stop;
    return check_row_range(segments->header.start, stop) &&
           REQUIRE(8 * liveness->len >= stop, "liveness has %zd bytes for stop=%u", liveness->len, stop);
}

static PyObject *bind_merge_segments(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *contents, *result = NULL;
    Py_buffer liveness;
    Writer writer = {0};
    if (!PyArg_ParseTuple(arguments, "O!y*I", &PyTuple_Type, &contents, &liveness, &writer.header.stored_count))
        return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(contents);
    Segment *segments = parse_segments(contents);
    if (segments && check_merge(segments, count, &liveness)) {
        writer.header.start = segments[0].header.start;
        writer.header.stop = segments[count - 1].header.stop;
        PyThreadState *thread = PyEval_SaveThread();
        bool is_written = run_in_background(run_merge, &(Merge){&writer, segments, count, liveness.buf});
        PyEval_RestoreThread(thread);
        result = release_segment(&writer, is_written);
    }
    PyMem_Free(segments);
    PyBuffer_Release(&liveness);
    return result;
}

/* `fields` holds the hashes of the visible fields' names. Its `data` is NULL if all fields are visible. */
static bool is_key_visible(Key key, Span fields) {
    if (!fields.data || !is_identifier_key(key)) return true;
    for (size_t offset = 0; offset + sizeof key.value <= fields.size; offset += sizeof key.value)
        if (!memcmp(fields.data + offset, &key.value, sizeof key.value)) return true;
    return false;
}

/* Returns the posting bytes of the visible keys in `ranges`. With a `bitmap`, also sets their rows below `row_count`. */
static size_t visit_ranges(Segment *segments, size_t segment_count, const char *ranges, size_t range_bytes,
                           Span visible_fields, uint8_t *bitmap, size_t row_count) {
    size_t posting_bytes = 0, indexes[MAX_SEARCHED_SEGMENTS];
    for (size_t offset = 0; offset + sizeof(KeyRange) <= range_bytes; offset += sizeof(KeyRange)) {
        KeyRange range;
        memcpy(&range, ranges + offset, sizeof range);
        Key low = {range.field, range.low}, high = {range.field, range.high};
        for (size_t i = 0; i < segment_count; i++) {
            Segment *segment = segments + i;
            if (i % MAX_SEARCHED_SEGMENTS == 0)
                find_key(segment, Py_MIN(segment_count - i, MAX_SEARCHED_SEGMENTS), low, indexes);
            size_t first = indexes[i % MAX_SEARCHED_SEGMENTS], index = first;
            const uint8_t *postings_end = NULL;
            for (; index < segment->header.key_count && compare_keys(segment->keys[index], high) <= 0; index++) {
                if (!is_key_visible(segment->keys[index], visible_fields)) continue;
                PostingReader reader = open_postings(segment, index);
                posting_bytes += reader.end - reader.next;
                if (!bitmap && posting_bytes >= MAX_COUNTED_BYTES) break;
                while (bitmap && read_posting(&reader) && reader.row < row_count)
                    bitmap[reader.row >> 3] |= 1 << (reader.row & 7);
                if (bitmap) postings_end = reader.next;
            }
            verify_key_range(segment, low, first, index, postings_end);
            if (!bitmap && posting_bytes >= MAX_COUNTED_BYTES) return posting_bytes;
        }
    }
    return posting_bytes;
}

static PyObject *count_posting_bytes(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *contents;
    const char *ranges;
    Py_ssize_t range_bytes;
    Span fields = {0};
    if (!PyArg_ParseTuple(arguments, "O!y#|z#", &PyTuple_Type, &contents, &ranges, &range_bytes, &fields.data, &fields.size))
        return NULL;
    Segment *segments = parse_segments(contents);
    if (!segments) return NULL;
    size_t row_count = 0;
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(contents); i++) row_count += segments[i].header.stop - segments[i].header.start;
    bool is_slow = range_bytes > MAX_RANGE_BYTES_WITH_GIL || row_count > MAX_ROWS_WITH_GIL;
    PyThreadState *thread = is_slow ? PyEval_SaveThread() : NULL;
    size_t posting_bytes = visit_ranges(segments, PyTuple_GET_SIZE(contents), ranges, range_bytes, fields, NULL, 0);
    if (thread) PyEval_RestoreThread(thread);
    return finish_read(contents, segments, PyLong_FromSize_t(posting_bytes));
}

/* Returns the number of bits that remain set in `bitmap`. */
static size_t intersect_bitmaps(uint8_t *bitmap, const uint8_t *mask, size_t size) {
    size_t count = 0;
    for (size_t offset = 0; offset < size; offset += 8) {
        uint64_t bits, mask_bits = 0;
        memcpy(&bits, bitmap + offset, 8);
        if (!bits) continue;
        if (size - offset >= 8) memcpy(&mask_bits, mask + offset, 8);
        else memcpy(&mask_bits, mask + offset, size - offset);
        bits &= mask_bits;
        memcpy(bitmap + offset, &bits, 8);
        count += __builtin_popcountll(bits);
    }
    return count;
}

static PyObject *select_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *contents, *bitmap = NULL, *result = NULL;
    const char *ranges;
    Py_ssize_t range_bytes;
    unsigned int row_count;
    Py_buffer mask;
    Span fields = {0};
    if (!PyArg_ParseTuple(arguments, "O!y#y*I|z#", &PyTuple_Type, &contents, &ranges, &range_bytes, &mask, &row_count,
                          &fields.data, &fields.size))
        return NULL;
    Py_ssize_t size = ((Py_ssize_t)row_count + 7) / 8, padded_size = (size + 8) & ~(Py_ssize_t)7;
    Segment *segments = parse_segments(contents);
    if (segments && REQUIRE(mask.len >= size, "mask has %zd bytes for row_count=%u", mask.len, row_count) &&
        (bitmap = PyBytes_FromStringAndSize(NULL, padded_size))) {
        uint8_t *bits = (uint8_t *)PyBytes_AS_STRING(bitmap);
        PyThreadState *thread = PyEval_SaveThread();
        memset(bits, 0, padded_size);
        visit_ranges(segments, PyTuple_GET_SIZE(contents), ranges, range_bytes, fields, bits, row_count);
        Py_ssize_t count = intersect_bitmaps(bits, mask.buf, size);
        PyEval_RestoreThread(thread);
        result = Py_BuildValue("Nn", bitmap, count);
    }
    PyBuffer_Release(&mask);
    return finish_read(contents, segments, result);
}

static bool has_row_in_range(Segment *segment, KeyRange range, const uint8_t *mask, size_t row_count) {
    Key low = {range.field, range.low}, high = {range.field, range.high};
    size_t first;
    find_key(segment, 1, low, &first);
    size_t index = first;
    PostingReader reader = {0};
    bool has_row = false;
    for (; !has_row && index < segment->header.key_count && compare_keys(segment->keys[index], high) <= 0; index++)
        for (reader = open_postings(segment, index); !has_row && read_posting(&reader) && reader.row < row_count;)
            has_row = mask[reader.row >> 3] >> (reader.row & 7) & 1;
    verify_key_range(segment, low, first, index, reader.next);
    return has_row;
}

static PyObject *probe_ranges(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *contents, *result = NULL;
    const char *ranges;
    Py_ssize_t range_bytes;
    unsigned int row_count;
    Py_buffer mask;
    if (!PyArg_ParseTuple(arguments, "O!y#y*I", &PyTuple_Type, &contents, &ranges, &range_bytes, &mask, &row_count))
        return NULL;
    size_t range_count = range_bytes / sizeof(KeyRange), segment_count = PyTuple_GET_SIZE(contents);
    Segment *segments = parse_segments(contents);
    if (segments && REQUIRE(8 * mask.len >= row_count, "mask has %zd bytes for row_count=%u", mask.len, row_count) &&
        (result = PyBytes_FromStringAndSize(NULL, range_count))) {
        char *flags = PyBytes_AS_STRING(result);
        PyThreadState *thread = PyEval_SaveThread();
        for (size_t index = 0; index < range_count; index++) {
            KeyRange range;
            memcpy(&range, ranges + index * sizeof range, sizeof range);
            flags[index] = false;
            for (size_t i = 0; i < segment_count && !flags[index]; i++)
                flags[index] = has_row_in_range(&segments[i], range, mask.buf, row_count);
        }
        PyEval_RestoreThread(thread);
    }
    PyBuffer_Release(&mask);
    return finish_read(contents, segments, result);
}

/* An array in a condition lists alternatives, so it must not match every stored array. */
static void append_range(void *context, KeyRange range) {
    if (range.field % (1 << KIND_BITS) != ARRAY_KIND) append_bytes(context, &range, sizeof range);
}

/* A number's last key identifies it, and so replaces the previous one. */
static void append_last_range(void *context, KeyRange range) {
    Buffer *ranges = context;
    if (range.field % (1 << KIND_BITS) == DIGITS_KIND && !ranges->has_failed) ranges->size -= sizeof range;
    append_range(ranges, range);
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
    {"count_posting_bytes", count_posting_bytes, METH_VARARGS, NULL},
    {"select_rows", select_rows, METH_VARARGS, NULL},
    {"probe_ranges", probe_ranges, METH_VARARGS, NULL},
    {"fold_text", bind_fold_text, METH_VARARGS, NULL},
    {"list_words", bind_list_words, METH_VARARGS, NULL},
    {"find_identifiers", bind_find_identifiers, METH_VARARGS, NULL},
    {"hash_term", bind_hash_term, METH_VARARGS, NULL},
    {"match_terms", bind_match_terms, METH_VARARGS, NULL},
    {"choose_query_terms", bind_choose_query_terms, METH_VARARGS, NULL},
    {"extract_scored_terms", bind_extract_scored_terms, METH_VARARGS, NULL},
    {"compute_saturations", bind_compute_saturations, METH_VARARGS, NULL},
    {"encode_key_ranges", encode_key_ranges, METH_VARARGS, NULL},
    {"encode_value_ranges", encode_value_ranges, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "terms", .m_methods = methods};

PyMODINIT_FUNC PyInit_terms(void) { return PyModule_Create(&definition); }
