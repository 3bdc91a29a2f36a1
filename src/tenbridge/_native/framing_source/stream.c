/* Passes frames through the `ssl` module's objects of one connection. */
#include "framing.h"

#include <structmember.h>

static PyObject *want_read_error;

bool initialize_stream(void) { return (want_read_error = import_name("ssl", "SSLWantReadError")); }

/* The members of a `TlsSession`, and the callables that are fixed with them. */
enum {
    INCOMING, STORE_BYTES, READ_PLAINTEXT, WRITE_PLAINTEXT, TAKE_RECORDS, HANDLE_FRAME, WRITE_RECORDS, MEMBER_COUNT
};

struct FrameStream {
    PyObject_HEAD
    bool is_open;
    Flusher *flusher;
    PyObject *queue; /* A list of bytes objects while the stream is in `flusher->streams`, otherwise NULL. */
    PyObject *unhandled_frames;
    PyObject *members[MEMBER_COUNT]; /* `WRITE_RECORDS` is set last, and cleared first. */
    PartialFrame frame;
};

static bool check_attached(FrameStream *stream) {
    if (!stream->members[WRITE_RECORDS]) PyErr_SetString(PyExc_RuntimeError, "the stream has no TLS session");
    return stream->members[WRITE_RECORDS] != NULL;
}

/* Writing */

static bool write_piece(FrameStream *stream, PyObject *plaintext) {
    if (!check_result(PyObject_CallOneArg(stream->members[WRITE_PLAINTEXT], plaintext))) return false;
    PyObject *records = PyObject_CallNoArgs(stream->members[TAKE_RECORDS]);
    bool is_written = records && check_result(PyObject_CallOneArg(stream->members[WRITE_RECORDS], records));
    Py_XDECREF(records);
    return is_written;
}

/* Write the concatenation of `parts` in pieces of at most `WRITE_PIECE_BYTES`. */
static bool write_parts(FrameStream *stream, PyObject *parts) {
    Py_ssize_t remaining_size = 0, part_index = 0, part_offset = 0;
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(parts); i++)
        remaining_size += PyBytes_GET_SIZE(PyList_GET_ITEM(parts, i));
    while (remaining_size) {
        Py_ssize_t piece_size = Py_MIN(remaining_size, WRITE_PIECE_BYTES);
        PyObject *piece = PyBytes_FromStringAndSize(NULL, piece_size);
        if (!piece) return false;
        for (Py_ssize_t offset = 0; offset < piece_size;) {
            PyObject *part = PyList_GET_ITEM(parts, part_index);
            Py_ssize_t count = Py_MIN(PyBytes_GET_SIZE(part) - part_offset, piece_size - offset);
            memcpy(PyBytes_AS_STRING(piece) + offset, PyBytes_AS_STRING(part) + part_offset, count);
            offset += count;
            if ((part_offset += count) == PyBytes_GET_SIZE(part)) part_index++, part_offset = 0;
        }
        bool is_written = write_piece(stream, piece);
        Py_DECREF(piece);
        if (!is_written) return false;
        remaining_size -= piece_size;
    }
    return true;
}

/* After a lost or partial frame, no later one may be written. */
static void close_after_error(FrameStream *stream) {
    /* A transport that has failed raises RuntimeError until it has reported the loss of its connection. */
    if (PyErr_ExceptionMatches(PyExc_OSError) || PyErr_ExceptionMatches(PyExc_RuntimeError)) PyErr_Clear();
    else PyErr_WriteUnraisable((PyObject *)stream);
    stream->is_open = false;
    Py_CLEAR(stream->queue);
    if (!check_result(PyObject_CallMethodNoArgs((PyObject *)stream, names.close)))
        PyErr_WriteUnraisable((PyObject *)stream);
}

void write_queue(FrameStream *stream) {
    PyObject *parts = stream->queue;
    stream->queue = NULL;
    if (parts && stream->is_open && !(check_attached(stream) && write_parts(stream, parts))) close_after_error(stream);
    Py_XDECREF(parts);
}

static PyObject *send_frame(PyObject *self, PyObject *const *values, Py_ssize_t count) {
    FrameStream *stream = (FrameStream *)self;
    if (count != 2 || !PyBytes_Check(values[0]) || !PyBytes_Check(values[1]))
        return PyErr_Format(PyExc_TypeError, "send_frame expects header and body as bytes");
    if (!check_attached(stream)) return NULL;
    bool is_first = !stream->queue;
    if (!append_item(&stream->queue, values[0]) || !append_item(&stream->queue, values[1]) ||
        (is_first && !add_stream(stream->flusher, stream)))
        close_after_error(stream);
    Py_RETURN_NONE;
}

/* Reading */

/* Handle the frames of all complete records. `received_size` is the size of the last read from the socket. */
static bool read_frames(FrameStream *stream, Py_ssize_t received_size) {
    /* OpenSSL allocates the requested size, and most messages are much smaller than a full record. */
    for (Py_ssize_t size = received_size ? Py_MIN(received_size, RECORD_BYTES) : RECORD_BYTES;; size = RECORD_BYTES) {
        PyObject *size_object = PyLong_FromSsize_t(size);
        PyObject *plaintext = size_object ? PyObject_CallOneArg(stream->members[READ_PLAINTEXT], size_object) : NULL;
        Py_XDECREF(size_object);
        if (!plaintext) {
            if (!PyErr_ExceptionMatches(want_read_error)) return false;
            PyErr_Clear();
            return true;
        }
        bool is_parsed = parse_frames(&stream->frame, plaintext, stream->members[HANDLE_FRAME]);
        Py_ssize_t plaintext_size = is_parsed ? PyBytes_GET_SIZE(plaintext) : 0;
        Py_DECREF(plaintext);
        if (!is_parsed) return false;
        if (!plaintext_size) return check_result(PyObject_CallMethodNoArgs((PyObject *)stream, names.close));
        if (plaintext_size == size && size < RECORD_BYTES) continue; /* The record may have more. */
        PyObject *pending_size = PyObject_GetAttr(stream->members[INCOMING], names.pending);
        int is_drained = pending_size ? PyObject_Not(pending_size) : -1;
        Py_XDECREF(pending_size);
        if (is_drained) return is_drained > 0;
    }
}

static bool report_read_error(PyObject *stream) {
    PyObject *type, *error, *traceback;
    PyErr_Fetch(&type, &error, &traceback);
    PyErr_NormalizeException(&type, &error, &traceback);
    if (traceback) PyException_SetTraceback(error, traceback);
    bool is_handled = check_result(PyObject_CallMethodOneArg(stream, names.handle_read_error, error));
    Py_XDECREF(type);
    Py_XDECREF(error);
    Py_XDECREF(traceback);
    return is_handled;
}

static bool handle_records(FrameStream *stream, Py_ssize_t received_size) {
    PyObject *self = (PyObject *)stream;
    if (!stream->is_open && !check_result(PyObject_CallMethodNoArgs(self, names.continue_handshake))) return false;
    if (!stream->is_open) return true;
    if (!read_frames(stream, received_size) && !report_read_error(self)) return false;
    return !PyList_GET_SIZE(stream->unhandled_frames) ||
           check_result(PyObject_CallMethodNoArgs(self, names.finish_reading));
}

static PyObject *receive_bytes(PyObject *self, PyObject *data) {
    FrameStream *stream = (FrameStream *)self;
    Py_ssize_t size = PyBytes_Size(data);
    if (size < 0 || !check_attached(stream) || !check_result(PyObject_CallOneArg(stream->members[STORE_BYTES], data)))
        return NULL;
    stream->flusher->is_flush_due = true;
    bool is_handled = handle_records(stream, size);
    flush_streams(stream->flusher);
    return is_handled ? Py_NewRef(Py_None) : NULL;
}

/* Lifetime. References are set once, so that none is released during a call that borrows it. */

static int set_flusher(PyObject *self, PyObject *arguments, PyObject *keywords) {
    FrameStream *stream = (FrameStream *)self;
    PyObject *flusher;
    static char *keyword_names[] = {"flusher", NULL};
    if (!PyArg_ParseTupleAndKeywords(arguments, keywords, "O!", keyword_names, &FlusherType, &flusher)) return -1;
    if (stream->flusher) {
        PyErr_SetString(PyExc_RuntimeError, "the stream has a flusher already");
        return -1;
    }
    if (!(stream->unhandled_frames = PyList_New(0))) return -1;
    stream->flusher = (Flusher *)Py_NewRef(flusher);
    return 0;
}

static PyObject *attach_session(PyObject *self, PyObject *arguments) {
    static const char *member_names[] = {[INCOMING] = "incoming", [STORE_BYTES] = "store_bytes",
                                         [READ_PLAINTEXT] = "read_plaintext", [WRITE_PLAINTEXT] = "write_plaintext",
                                         [TAKE_RECORDS] = "take_records", [HANDLE_FRAME] = "handle_frame"};
    FrameStream *stream = (FrameStream *)self;
    PyObject *session, *write_records;
    if (!PyArg_ParseTuple(arguments, "OO", &session, &write_records)) return NULL;
    if (!stream->flusher || stream->members[INCOMING])
        return PyErr_Format(PyExc_RuntimeError, "attach_session must be called once, after __init__");
    for (size_t i = 0; i < Py_ARRAY_LENGTH(member_names); i++)
        if (!(stream->members[i] = PyObject_GetAttrString(i == HANDLE_FRAME ? self : session, member_names[i])))
            return NULL;
    stream->members[WRITE_RECORDS] = Py_NewRef(write_records);
    Py_RETURN_NONE;
}

static int visit_stream(PyObject *self, visitproc visit, void *arg) {
    FrameStream *stream = (FrameStream *)self;
    Py_VISIT(stream->flusher);
    Py_VISIT(stream->queue);
    Py_VISIT(stream->unhandled_frames);
    for (size_t i = 0; i < MEMBER_COUNT; i++) Py_VISIT(stream->members[i]);
    return 0;
}

static int clear_stream(PyObject *self) {
    FrameStream *stream = (FrameStream *)self;
    for (size_t i = MEMBER_COUNT; i--;) Py_CLEAR(stream->members[i]);
    Py_CLEAR(stream->flusher);
    Py_CLEAR(stream->queue);
    Py_CLEAR(stream->unhandled_frames);
    Py_CLEAR(stream->frame.body);
    return 0;
}

static void free_stream(PyObject *self) {
    PyObject_GC_UnTrack(self);
    clear_stream(self);
    Py_TYPE(self)->tp_free(self);
}

PyTypeObject FrameStreamType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tenbridge._native.framing.FrameStream",
    .tp_basicsize = sizeof(FrameStream),
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_HAVE_GC | Py_TPFLAGS_BASETYPE,
    .tp_new = PyType_GenericNew,
    .tp_init = set_flusher,
    .tp_traverse = visit_stream,
    .tp_clear = clear_stream,
    .tp_dealloc = free_stream,
    .tp_methods = (PyMethodDef[]){{"attach_session", attach_session, METH_VARARGS, NULL},
                                  {"data_received", receive_bytes, METH_O, NULL},
                                  {"send_frame", (PyCFunction)(void (*)(void))send_frame, METH_FASTCALL, NULL},
                                  {0}},
    .tp_members = (PyMemberDef[]){{"is_open", T_BOOL, offsetof(FrameStream, is_open), 0, NULL},
                                  {"unhandled_frames", T_OBJECT_EX, offsetof(FrameStream, unhandled_frames), READONLY,
                                   NULL},
                                  {0}},
};
