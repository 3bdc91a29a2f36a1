#include "segment_bindings.h"

#include <sys/mman.h>

#include "background.h"
#include "checksummed_mapping.h"
#include "names.h"
#include "records.h"
#include "text_bindings.h"

#define REQUIRE(condition, ...) ((condition) || (PyErr_Format(PyExc_ValueError, __VA_ARGS__), false))

/* Below these sizes, a lookup takes less time than getting the GIL back would. A probe stops at its first row. */
enum { MAX_ROWS_WITH_GIL = 50000, MAX_PROBED_ROWS_WITH_GIL = 1000000, MAX_RANGE_BYTES_WITH_GIL = 2048 };

static bool parse_segment(PyObject *content, Py_ssize_t index, Segment *segment) {
    const Py_buffer *view = PyMemoryView_Check(content) ? PyMemoryView_GET_BUFFER(content) : NULL;
    return REQUIRE(view && PyBuffer_IsContiguous(view, 'C') && open_segment(segment, view->buf, view->len),
                   "segments[%zd] is not a memoryview of a valid segment", index) &&
           get_block_checksums(content, &segment->blocks);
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

/* Building */

typedef struct {
    Output output;
    SegmentFooter footer;
    const Source *sources;
    FoldingTable table;
    int omits_keys;
} Build;

static bool check_row_range(uint32_t start, uint32_t stop) {
    return REQUIRE(stop - start <= MAX_SEGMENT_ROWS, "rows [%u, %u) exceed the limit of %d", start, stop, MAX_SEGMENT_ROWS);
}

static bool parse_sources(Source *sources, const SegmentFooter *footer, PyObject *rows, PyObject *records) {
    long minimum_row = footer->start;
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(records); i++) {
        char *record;
        Py_ssize_t size;
        Span text, metadata;
        bool is_caseless;
        long row = PyLong_AsLong(PyTuple_GET_ITEM(rows, i));
        if (!REQUIRE(minimum_row <= row && row < footer->stop, "row=%ld is outside [%ld, %u)", row, minimum_row,
                     footer->stop) ||
            PyBytes_AsStringAndSize(PyTuple_GET_ITEM(records, i), &record, &size) < 0 ||
            !REQUIRE(read_record((Span){(const uint8_t *)record, size}, &text, &metadata, &is_caseless),
                     "records[%zd] is not an encoded document", i))
            return false;
        sources[i] = (Source){row, text, metadata, is_caseless};
        minimum_row = row + 1;
    }
    return true;
}

static bool run_build(void *context) {
    Build *build = context;
    build_segment(&build->output, build->footer, build->sources, &build->table, build->omits_keys);
    return !build->output.buffer.has_failed;
}

PyObject *bind_build_segment(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Build build = {0};
    SegmentFooter *footer = &build.footer;
    PyObject *rows, *records, *result = NULL;
    int in_background;
    if (!PyArg_ParseTuple(arguments, "IIO!O!O&p|p", &footer->start, &footer->stop, &PyTuple_Type, &rows, &PyTuple_Type,
                          &records, convert_folding_table, &build.table, &in_background, &build.omits_keys) ||
        !REQUIRE(PyTuple_GET_SIZE(rows) == PyTuple_GET_SIZE(records), "rows and records differ in length") ||
        !check_row_range(footer->start, footer->stop))
        return NULL;
    footer->stored_count = PyTuple_GET_SIZE(records);
    Source *sources = PyMem_New(Source, footer->stored_count);
    if (!sources) return PyErr_NoMemory();
    if (parse_sources(sources, footer, rows, records)) {
        build.sources = sources;
        PyThreadState *thread = PyEval_SaveThread();
        bool is_written = in_background ? run_in_background(run_build, &build) : run_build(&build);
        PyEval_RestoreThread(thread);
        const Buffer *content = &build.output.buffer;
        result = is_written ? PyBytes_FromStringAndSize((const char *)content->data, content->size) : PyErr_NoMemory();
    }
    free(build.output.buffer.data);
    PyMem_Free(sources);
    return result;
}

/* Merging */

typedef struct {
    Output output; /* First, so that `pass_chunk` can cast it. */
    SegmentFooter footer;
    const Segment *segments;
    size_t segment_count;
    const uint8_t *liveness;
    PyObject *write_chunk;
    PyThreadState *thread;
} Merge;

static bool call_write_chunk(void *context) {
    Merge *merge = context;
    PyEval_RestoreThread(merge->thread);
    const Buffer *chunk = &merge->output.buffer;
    PyObject *result = PyObject_CallFunction(merge->write_chunk, "y#", chunk->data, (Py_ssize_t)chunk->size);
    Py_XDECREF(result);
    merge->thread = PyEval_SaveThread();
    return result;
}

static bool pass_chunk(Output *output) { return run_in_foreground(call_write_chunk, output); }

static bool run_merge(void *context) {
    Merge *merge = context;
    merge_segments(&merge->output, merge->footer, merge->segments, merge->segment_count, merge->liveness);
    if (merge->output.buffer.size) flush_output(&merge->output);
    free(merge->output.buffer.data);
    return !merge->output.buffer.has_failed;
}

static bool check_merge(const Segment *segments, Py_ssize_t count, const Py_buffer *liveness) {
    if (!REQUIRE(count > 0, "segments is empty")) return false;
    for (Py_ssize_t i = 1; i < count; i++)
        if (!REQUIRE(segments[i].footer.start == segments[i - 1].footer.stop, "segments[%zd] is not consecutive", i))
            return false;
    uint32_t stop = segments[count - 1].footer.stop;
    return check_row_range(segments->footer.start, stop) &&
           REQUIRE(8 * liveness->len >= stop, "liveness has %zd bytes for stop=%u", liveness->len, stop);
}

PyObject *bind_merge_segments(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *contents, *result = NULL;
    Py_buffer liveness;
    Merge merge = {.output.write_chunk = pass_chunk};
    if (!PyArg_ParseTuple(arguments, "O!y*IO", &PyTuple_Type, &contents, &liveness, &merge.footer.stored_count, &merge.write_chunk))
        return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(contents);
    Segment *segments = parse_segments(contents);
    if (segments && check_merge(segments, count, &liveness)) {
        merge.footer.start = segments[0].footer.start, merge.footer.stop = segments[count - 1].footer.stop;
        merge.segments = segments, merge.segment_count = count, merge.liveness = liveness.buf;
        merge.thread = PyEval_SaveThread();
        bool is_written = run_in_background(run_merge, &merge);
        PyEval_RestoreThread(merge.thread);
        result = is_written ? Py_NewRef(Py_None) : PyErr_Occurred() ? NULL : PyErr_NoMemory();
    }
    PyMem_Free(segments);
    PyBuffer_Release(&liveness);
    return result;
}

/* Reading */

static bool replace_pages(char *start, size_t size, int descriptor, off_t offset) {
    if (mmap(start, size, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED) return false;
#ifdef MADV_HUGEPAGE
    madvise(start, size, MADV_HUGEPAGE);
#endif
    for (ssize_t count = 1; size && count; start += count, offset += count, size -= count)
        if ((count = pread(descriptor, start, size, offset)) < 0) return false;
    return true;
}

PyObject *bind_read_resident_part(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer mapping;
    int descriptor;
    Py_ssize_t offset;
    if (!PyArg_ParseTuple(arguments, "y*in", &mapping, &descriptor, &offset)) return NULL;
    PyObject *result = NULL;
    if (REQUIRE(0 <= offset && offset < mapping.len, "offset=%zd is outside size=%zd", offset, mapping.len)) {
        PyThreadState *thread = PyEval_SaveThread();
        bool is_read = replace_pages((char *)mapping.buf + offset, mapping.len - offset, descriptor, offset);
        PyEval_RestoreThread(thread);
        result = is_read ? Py_NewRef(Py_None) : PyErr_SetFromErrno(PyExc_OSError);
    }
    PyBuffer_Release(&mapping);
    return result;
}

typedef struct {
    PyObject *contents;
    Segment *segments;
    Span values;
    Py_buffer mask;
    RowSet rows;
} Lookup;

/* Parses (segments, values, mask, row_count[, visible_fields]). After it succeeds, call `finish_lookup`. */
static bool start_lookup(PyObject *arguments, Lookup *lookup, Span *visible_fields) {
    unsigned int row_count;
    *lookup = (Lookup){0}, *visible_fields = (Span){0};
    if (!PyArg_ParseTuple(arguments, "O!y#y*I|z#", &PyTuple_Type, &lookup->contents, &lookup->values.data, &lookup->values.size,
                          &lookup->mask, &row_count, &visible_fields->data, &visible_fields->size))
        return false;
    lookup->rows = (RowSet){.mask = lookup->mask.buf, row_count};
    if (REQUIRE(8 * lookup->mask.len >= row_count, "mask has %zd bytes for row_count=%u", lookup->mask.len, row_count) &&
        (lookup->segments = parse_segments(lookup->contents)))
        return true;
    PyBuffer_Release(&lookup->mask);
    return false;
}

static PyObject *finish_lookup(Lookup *lookup, PyObject *result) {
    free(lookup->rows.bitmap);
    PyBuffer_Release(&lookup->mask);
    return finish_read(lookup->contents, lookup->segments, result);
}

static PyObject *finish_selection(Lookup *lookup) {
    const RowSet *rows = &lookup->rows;
    if (rows->has_failed) return finish_lookup(lookup, PyErr_NoMemory());
    Py_ssize_t size = measure_row_bitmap(rows->row_count);
    return finish_lookup(lookup, rows->count ? Py_BuildValue("y#n", (const char *)rows->bitmap, size, (Py_ssize_t)rows->count) : Py_NewRef(Py_None));
}

static KeyRange get_range(Span ranges, size_t index) {
    KeyRange range;
    memcpy(&range, ranges.data + index * sizeof range, sizeof range);
    return range;
}

static void add_rows_of_range(Lookup *lookup, size_t index, Span visible_fields) {
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(lookup->contents); i++)
        add_range_rows(&lookup->rows, &lookup->segments[i], get_range(lookup->values, index), visible_fields);
}

static PyThreadState *release_gil_if_slow(const Lookup *lookup) {
    return lookup->values.size > MAX_RANGE_BYTES_WITH_GIL || lookup->rows.row_count > MAX_ROWS_WITH_GIL ? PyEval_SaveThread() : NULL;
}

PyObject *bind_select_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Lookup lookup;
    Span visible_fields;
    if (!start_lookup(arguments, &lookup, &visible_fields)) return NULL;
    PyThreadState *thread = release_gil_if_slow(&lookup);
    for (size_t index = 0; index < lookup.values.size / sizeof(KeyRange); index++) add_rows_of_range(&lookup, index, visible_fields);
    finish_row_set(&lookup.rows);
    if (thread) PyEval_RestoreThread(thread);
    return finish_selection(&lookup);
}

static PyObject *select_sequence_rows(PyObject *arguments, void (*add_rows)(RowSet *, Segment *, const uint64_t *, const uint64_t *)) {
    Lookup lookup;
    Span visible_fields;
    if (!start_lookup(arguments, &lookup, &visible_fields)) return NULL;
    if (!REQUIRE((uintptr_t)lookup.values.data % sizeof(uint64_t) == 0, "term is not aligned")) return finish_lookup(&lookup, NULL);
    const uint64_t *term = (const uint64_t *)lookup.values.data;
    PyThreadState *thread = PyEval_SaveThread();
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(lookup.contents); i++)
        add_rows(&lookup.rows, &lookup.segments[i], term, term + lookup.values.size / sizeof *term);
    finish_row_set(&lookup.rows);
    PyEval_RestoreThread(thread);
    return finish_selection(&lookup);
}

PyObject *bind_select_phrase_rows(PyObject *Py_UNUSED(module), PyObject *arguments) { return select_sequence_rows(arguments, add_phrase_rows); }

PyObject *bind_select_proven_rows(PyObject *Py_UNUSED(module), PyObject *arguments) { return select_sequence_rows(arguments, add_proven_rows); }

PyObject *bind_build_name_filter(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Span content;
    NameTable names;
    if (!PyArg_ParseTuple(arguments, "y#", &content.data, &content.size)) return NULL;
    if (!REQUIRE(open_name_table(&names, content), "names is not a valid table")) return NULL;
    PyObject *result = PyBytes_FromStringAndSize(NULL, sizeof(NameFilter));
    if (result) fill_name_filter(memset(PyBytes_AS_STRING(result), 0, sizeof(NameFilter)), &names);
    return result;
}

PyObject *bind_select_name_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Lookup lookup;
    Span filter;
    NameTable names;
    if (!start_lookup(arguments, &lookup, &filter)) return NULL;
    if (!REQUIRE(open_name_table(&names, lookup.values), "names is not a valid table") ||
        !REQUIRE(!filter.data || filter.size == sizeof(NameFilter), "filter has %zu bytes", filter.size))
        return finish_lookup(&lookup, NULL);
    PyThreadState *thread = PyEval_SaveThread();
    add_name_rows(&lookup.rows, lookup.segments, PyTuple_GET_SIZE(lookup.contents), &names, (const NameFilter *)filter.data);
    finish_row_set(&lookup.rows);
    PyEval_RestoreThread(thread);
    return finish_selection(&lookup);
}

PyObject *bind_probe_segments(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *contents;
    Span ranges, visible_fields;
    if (!PyArg_ParseTuple(arguments, "O!y#z#", &PyTuple_Type, &contents, &ranges.data, &ranges.size, &visible_fields.data,
                          &visible_fields.size))
        return NULL;
    Segment *segments = parse_segments(contents);
    if (!segments) return NULL;
    size_t segment_count = PyTuple_GET_SIZE(contents), row_count = 0;
    for (size_t i = 0; i < segment_count; i++) row_count += segments[i].footer.stop - segments[i].footer.start;
    PyObject *result = PyBytes_FromStringAndSize(NULL, segment_count);
    bool is_slow = ranges.size > MAX_RANGE_BYTES_WITH_GIL || row_count > MAX_PROBED_ROWS_WITH_GIL;
    PyThreadState *thread = is_slow ? PyEval_SaveThread() : NULL;
    for (size_t i = 0; result && i < segment_count; i++) {
        RowSet rows = {.row_count = SIZE_MAX, .stops_at_first = true};
        for (size_t index = 0; index < ranges.size / sizeof(KeyRange); index++)
            add_range_rows(&rows, &segments[i], get_range(ranges, index), visible_fields);
        PyBytes_AS_STRING(result)[i] = rows.count;
    }
    if (thread) PyEval_RestoreThread(thread);
    return finish_read(contents, segments, result);
}

PyObject *bind_probe_ranges(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Lookup lookup;
    Span visible_fields;
    if (!start_lookup(arguments, &lookup, &visible_fields)) return NULL;
    size_t range_count = lookup.values.size / sizeof(KeyRange);
    PyObject *result = PyBytes_FromStringAndSize(NULL, range_count);
    PyThreadState *thread = release_gil_if_slow(&lookup);
    lookup.rows.stops_at_first = true;
    for (size_t index = 0; result && index < range_count; index++) {
        lookup.rows.count = 0;
        add_rows_of_range(&lookup, index, visible_fields);
        PyBytes_AS_STRING(result)[index] = lookup.rows.count;
    }
    if (thread) PyEval_RestoreThread(thread);
    return finish_lookup(&lookup, result);
}
