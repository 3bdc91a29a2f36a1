/* The per-message steps of the RPC transport. `framing.pyi` describes the types.
 *
 * Every call into Python may re-enter these types, so their state is consistent before each.
 * A function that returns bool returns false with an exception set.
 */
#pragma once

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>
#include <stdint.h>

/* A read of this size returns a whole TLS record. */
#define RECORD_BYTES (16 * 1024)
/* A memory buffer of `ssl` never shrinks, so large writes pass through it in pieces. */
#define WRITE_PIECE_BYTES (256 * 1024)

/* `transport.frames.HEADER`, which is little-endian. */
typedef struct __attribute__((packed)) {
    uint32_t length;
    uint8_t kind;
    uint32_t method_code, call_id;
    float timeout_s;
    double clock;
} FrameHeader;

_Static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "FrameHeader needs a little-endian machine");

/* The frame that is arriving. `body` is NULL until the header is complete and valid. */
typedef struct {
    FrameHeader header;
    PyObject *body;
    size_t header_size, body_size;
} PartialFrame;

typedef struct {
    PyObject_HEAD
    PyObject *streams; /* A list of the streams with queued frames, or NULL if there are none. */
    bool is_flush_due;
} Flusher;

typedef struct FrameStream FrameStream;

extern PyTypeObject FrameParserType, FlusherType, FrameStreamType;

/* Interned attribute names. */
extern struct Names {
    PyObject *call_soon, *close, *continue_handshake, *finish_reading, *handle_read_error, *pending, *run_writers;
} names;

bool initialize_parser(void);
bool initialize_stream(void);

/* Call `handle_frame` for each frame that the bytes object `data` completes. */
bool parse_frames(PartialFrame *frame, PyObject *data, PyObject *handle_frame);

bool add_stream(Flusher *flusher, FrameStream *stream);
/* Sets no exception, and keeps one that is set. */
void flush_streams(Flusher *flusher);
/* Sets no exception: a failure closes the stream. */
void write_queue(FrameStream *stream);

static inline bool check_result(PyObject *result) {
    Py_XDECREF(result);
    return result != NULL;
}

/* Append `item` to `*list`, which is created if it is NULL. */
static inline bool append_item(PyObject **list, PyObject *item) {
    if (!*list) {
        /* The allocation may run finalizers, which may create the list themselves. */
        PyObject *new_list = PyList_New(0);
        if (!new_list) return false;
        if (*list) Py_DECREF(new_list);
        else *list = new_list;
    }
    return PyList_Append(*list, item) == 0;
}

static inline PyObject *import_name(const char *module_name, const char *name) {
    PyObject *module = PyImport_ImportModule(module_name);
    PyObject *value = module ? PyObject_GetAttrString(module, name) : NULL;
    Py_XDECREF(module);
    return value;
}
