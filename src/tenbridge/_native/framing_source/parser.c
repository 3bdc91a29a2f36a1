/* Splits a byte stream into frames. Each body is copied once, into its bytes object. */
#include "framing.h"

static PyObject *corruption_error;
static Py_ssize_t max_frame_bytes;

bool initialize_parser(void) {
    PyObject *limit = import_name("tenbridge.limits", "MAX_FRAME_BYTES");
    if (!limit) return false;
    max_frame_bytes = PyLong_AsSsize_t(limit);
    Py_DECREF(limit);
    return !PyErr_Occurred() && (corruption_error = import_name("tenbridge.errors", "CorruptionError"));
}

/* Copy input until `*size` reaches `capacity`, and return whether it has. */
static bool fill_bytes(void *destination, size_t *size, size_t capacity, const char **position, const char *end) {
    size_t count = Py_MIN(capacity - *size, (size_t)(end - *position));
    memcpy((char *)destination + *size, *position, count);
    *size += count;
    *position += count;
    return *size == capacity;
}

static bool deliver_frame(PartialFrame *frame, PyObject *handle_frame) {
    FrameHeader header = frame->header;
    /* The first element is free for the `self` of a bound method. */
    PyObject *values[7] = {[6] = frame->body};
    *frame = (PartialFrame){0};
    bool is_handled =
        (values[1] = PyLong_FromLong(header.kind)) && (values[2] = PyLong_FromUnsignedLong(header.method_code)) &&
        (values[3] = PyLong_FromUnsignedLong(header.call_id)) && (values[4] = PyFloat_FromDouble(header.timeout_s)) &&
        (values[5] = PyFloat_FromDouble(header.clock)) &&
        check_result(PyObject_Vectorcall(handle_frame, values + 1, 6 | PY_VECTORCALL_ARGUMENTS_OFFSET, NULL));
    for (size_t i = 1; i < Py_ARRAY_LENGTH(values); i++) Py_XDECREF(values[i]);
    return is_handled;
}

bool parse_frames(PartialFrame *frame, PyObject *data, PyObject *handle_frame) {
    if (!PyBytes_Check(data)) {
        PyErr_Format(PyExc_TypeError, "data has type=%s, expected bytes", Py_TYPE(data)->tp_name);
        return false;
    }
    const char *position = PyBytes_AS_STRING(data), *end = position + PyBytes_GET_SIZE(data);
    while (position < end) {
        if (!frame->body) {
            if (!fill_bytes(&frame->header, &frame->header_size, sizeof frame->header, &position, end)) break;
            if (frame->header.length > max_frame_bytes) {
                PyErr_Format(corruption_error, "frame length=%u exceeds the limit of %zd", frame->header.length,
                             max_frame_bytes);
                return false;
            }
            /* The pages of a large body stay untouched until their content arrives. */
            if (!(frame->body = PyBytes_FromStringAndSize(NULL, frame->header.length))) return false;
        }
        if (!fill_bytes(PyBytes_AS_STRING(frame->body), &frame->body_size, frame->header.length, &position, end)) break;
        if (!deliver_frame(frame, handle_frame)) return false;
    }
    return true;
}

typedef struct {
    PyObject_HEAD
    PyObject *handle_frame;
    PartialFrame frame;
} FrameParser;

static PyObject *create_parser(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    PyObject *handle_frame;
    static char *keyword_names[] = {"handle_frame", NULL};
    if (!PyArg_ParseTupleAndKeywords(arguments, keywords, "O", keyword_names, &handle_frame)) return NULL;
    FrameParser *parser = (FrameParser *)type->tp_alloc(type, 0);
    if (parser) parser->handle_frame = Py_NewRef(handle_frame);
    return (PyObject *)parser;
}

/* `handle_frame` never changes, so another object of each cycle clears it. */
static int visit_parser(PyObject *self, visitproc visit, void *arg) {
    Py_VISIT(((FrameParser *)self)->handle_frame);
    return 0;
}

static void free_parser(PyObject *self) {
    PyObject_GC_UnTrack(self);
    Py_XDECREF(((FrameParser *)self)->handle_frame);
    Py_XDECREF(((FrameParser *)self)->frame.body);
    Py_TYPE(self)->tp_free(self);
}

static PyObject *feed_bytes(PyObject *self, PyObject *data) {
    FrameParser *parser = (FrameParser *)self;
    return parse_frames(&parser->frame, data, parser->handle_frame) ? Py_NewRef(Py_None) : NULL;
}

PyTypeObject FrameParserType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tenbridge._native.framing.FrameParser",
    .tp_basicsize = sizeof(FrameParser),
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_HAVE_GC,
    .tp_new = create_parser,
    .tp_traverse = visit_parser,
    .tp_dealloc = free_parser,
    .tp_methods = (PyMethodDef[]){{"feed_bytes", feed_bytes, METH_O, NULL}, {0}},
};
