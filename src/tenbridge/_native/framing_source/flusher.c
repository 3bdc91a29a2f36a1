/* Writes the frames that a process has queued, in one write per connection. */
#include "framing.h"

static bool schedule_flush(Flusher *flusher) {
    static PyObject *get_running_loop;
    if (!get_running_loop && !(get_running_loop = import_name("asyncio", "get_running_loop"))) return false;
    PyObject *loop = PyObject_CallNoArgs(get_running_loop);
    PyObject *callback = loop ? PyObject_GetAttr((PyObject *)flusher, names.run_writers) : NULL;
    flusher->is_flush_due = callback && check_result(PyObject_CallMethodOneArg(loop, names.call_soon, callback));
    Py_XDECREF(callback);
    Py_XDECREF(loop);
    return flusher->is_flush_due;
}

bool add_stream(Flusher *flusher, FrameStream *stream) {
    return (flusher->is_flush_due || schedule_flush(flusher)) && append_item(&flusher->streams, (PyObject *)stream);
}

void flush_streams(Flusher *flusher) {
    PyObject *streams = flusher->streams, *type, *error, *traceback;
    flusher->streams = NULL;
    flusher->is_flush_due = false;
    if (!streams) return;
    PyErr_Fetch(&type, &error, &traceback);
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(streams); i++) write_queue((FrameStream *)PyList_GET_ITEM(streams, i));
    Py_DECREF(streams);
    PyErr_Restore(type, error, traceback);
}

static PyObject *defer_writes(PyObject *self, PyObject *Py_UNUSED(unused)) {
    ((Flusher *)self)->is_flush_due = true;
    Py_RETURN_NONE;
}

static PyObject *run_writers(PyObject *self, PyObject *const *Py_UNUSED(values), Py_ssize_t Py_UNUSED(count)) {
    flush_streams((Flusher *)self);
    Py_RETURN_NONE;
}

static int visit_flusher(PyObject *self, visitproc visit, void *arg) {
    Py_VISIT(((Flusher *)self)->streams);
    return 0;
}

static void free_flusher(PyObject *self) {
    PyObject_GC_UnTrack(self);
    Py_XDECREF(((Flusher *)self)->streams);
    Py_TYPE(self)->tp_free(self);
}

PyTypeObject FlusherType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tenbridge._native.framing.Flusher",
    .tp_basicsize = sizeof(Flusher),
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_HAVE_GC,
    .tp_new = PyType_GenericNew,
    .tp_traverse = visit_flusher,
    .tp_dealloc = free_flusher,
    .tp_methods = (PyMethodDef[]){{"__enter__", defer_writes, METH_NOARGS, NULL},
                                  {"__exit__", (PyCFunction)(void (*)(void))run_writers, METH_FASTCALL, NULL},
                                  {"run_writers", (PyCFunction)(void (*)(void))run_writers, METH_FASTCALL, NULL},
                                  {0}},
};
