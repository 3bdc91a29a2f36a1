/* The ShardView and SegmentView types. */
#include "bindings.h"

static bool initialize_shard_view(ShardView *view, PyObject *arguments) {
    Py_buffer *vectors = view->buffers, *checksums = vectors + 1, *liveness = vectors + 2,
              *id_offsets = vectors + 3, *id_bytes = vectors + 4;
    unsigned short number;
    Py_ssize_t dimension, row_count;
    if (!PyArg_ParseTuple(arguments, "Hnny*z*y*y*y*", &number, &dimension, &row_count, vectors, checksums,
                          liveness, id_offsets, id_bytes))
        return false;
    view->shard = (Shard){
        .number = number,
        .dimension = dimension,
        .row_count = row_count,
        .id_byte_count = id_bytes->len,
        .vectors = vectors->buf,
        .liveness = liveness->buf,
        .checksums = checksums->buf,
        .id_offsets = id_offsets->buf,
        .id_bytes = id_bytes->buf,
    };
    return check_dimension(dimension) &&
           REQUIRE(row_count >= 0 && row_count < UINT32_MAX && vectors->len >= row_count * dimension * 2 &&
                       (!checksums->buf || checksums->len / 4 >= row_count) && liveness->len * 8 >= row_count &&
                       (row_count == 0 || id_offsets->len / 8 > row_count),
                   "row_count=%zd exceeds the length of an array", row_count);
}

static bool parse_shard_stops(PyObject *stops, Segment *segment) {
    segment->shard_count = PyDict_GET_SIZE(stops);
    if (!REQUIRE(segment->shard_count && segment->shard_count <= MAX_SHARD_COUNT,
                 "shard_count=%zu is outside 1..%d", segment->shard_count, MAX_SHARD_COUNT))
        return false;
    PyObject *number, *stop;
    for (Py_ssize_t position = 0, i = 0; !PyErr_Occurred() && PyDict_Next(stops, &position, &number, &stop);
         i++) {
        segment->shard_numbers[i] = PyLong_AsUnsignedLong(number);
        segment->stops[i] = PyLong_AsUnsignedLong(stop);
    }
    return !PyErr_Occurred();
}

/* A shard that is not in `counts` has no sketches. */
static bool parse_sketches(PyObject *counts, const Py_buffer *sketches, Segment *segment) {
    size_t offset = 0;
    for (size_t i = 0; i < segment->shard_count; i++) {
        PyObject *number = PyLong_FromUnsignedLong(segment->shard_numbers[i]);
        PyObject *item = number && counts ? PyDict_GetItemWithError(counts, number) : NULL;
        Py_XDECREF(number);
        size_t count = item ? PyLong_AsSize_t(item) : 0, stop = segment->stops[i];
        if (PyErr_Occurred() || !REQUIRE(count <= stop, "sketch_count=%zu exceeds stop=%zu", count, stop)) return false;
        size_t size = count * compute_sketch_size(segment->dimension);
        if (!REQUIRE(offset + size <= (size_t)sketches->len, "sketches has size=%zd, too few for sketch_counts", sketches->len))
            return false;
        if (count) segment->sketch_ranges[i] = (SketchRange){stop - count, stop, (const uint8_t *)sketches->buf + offset};
        offset += size;
    }
    return check_array("sketches", sketches, offset, 1);
}

static bool check_offsets(const Py_buffer *buffer, size_t count, size_t posting_count) {
    if (!check_array("offsets", buffer, count, sizeof(uint32_t))) return false;
    const uint32_t *offsets = buffer->buf;
    int is_sorted = offsets[count - 1] == posting_count;
    for (size_t i = 1; i < count; i++) is_sorted &= offsets[i - 1] <= offsets[i];
    return REQUIRE(is_sorted, "offsets does not ascend to posting_count=%zu", posting_count);
}

static bool initialize_segment_view(SegmentView *view, PyObject *arguments) {
    Py_buffer *codebook = view->buffers, *offsets = codebook + 1, *blocks = codebook + 2,
              *rows = codebook + 3, *mean = codebook + 4, *sketches = codebook + 5;
    Segment *segment = &view->segment;
    Effort *effort = &segment->effort;
    Py_ssize_t dimension;
    PyObject *stops, *sketch_counts = NULL;
    if (!PyArg_ParseTuple(arguments, "nO!(ffffIf)y*y*y*y*y*|y*O!", &dimension, &PyDict_Type, &stops,
                          &effort->log_list_count, &effort->threshold_exponent, &effort->reference_exponent,
                          &effort->max_score_ratio, &effort->reference_rank, &effort->error_margin, mean,
                          codebook, offsets, blocks, rows, sketches, &PyDict_Type, &sketch_counts) ||
        !check_dimension(dimension) || !parse_shard_stops(stops, segment) ||
        !check_components("mean", mean, dimension))
        return false;
    memcpy(segment->mean, mean->buf, mean->len);
    segment->dimension = dimension;
    segment->list_count = codebook->len / compute_group_size(pad_dimension(dimension)) * LANE_COUNT;
    segment->codebook = codebook->buf;
    segment->offsets = offsets->buf;
    segment->blocks = blocks->buf;
    segment->rows = rows->buf;
    if (!parse_sketches(sketch_counts, sketches, segment) || !check_list_count(segment->list_count) ||
        !check_postings(blocks, rows, dimension) ||
        !check_offsets(offsets, segment->list_count * segment->shard_count + 1, rows->len / sizeof(uint32_t)))
        return false;
    segment->mean_scores = PyMem_New(int16_t, segment->list_count);
    if (!segment->mean_scores) return PyErr_NoMemory();
    compute_mean_scores(segment);
    return true;
}

static PyObject *create_shard_view(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    PyObject *view = type->tp_alloc(type, 0);
    if (view && !initialize_shard_view((ShardView *)view, arguments)) Py_CLEAR(view);
    return view;
}

static PyObject *create_segment_view(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    PyObject *view = type->tp_alloc(type, 0);
    if (view && !initialize_segment_view((SegmentView *)view, arguments)) Py_CLEAR(view);
    return view;
}

static void destroy_shard_view(PyObject *object) {
    ShardView *view = (ShardView *)object;
    release_buffers(view->buffers, Py_ARRAY_LENGTH(view->buffers));
    Py_TYPE(object)->tp_free(object);
}

static void destroy_segment_view(PyObject *object) {
    SegmentView *view = (SegmentView *)object;
    PyMem_Free(view->segment.mean_scores);
    release_buffers(view->buffers, Py_ARRAY_LENGTH(view->buffers));
    Py_TYPE(object)->tp_free(object);
}

PyTypeObject shard_view_type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tenbridge._native.scan.ShardView",
    .tp_basicsize = sizeof(ShardView),
    .tp_new = create_shard_view,
    .tp_dealloc = destroy_shard_view,
};

PyTypeObject segment_view_type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tenbridge._native.scan.SegmentView",
    .tp_basicsize = sizeof(SegmentView),
    .tp_new = create_segment_view,
    .tp_dealloc = destroy_segment_view,
};
