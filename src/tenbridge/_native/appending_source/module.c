/* A thread that appends to a file and syncs it without taking the GIL. appending.pyi has the API. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <errno.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { STATUS_RUNNING = -2, STATUS_FILE_CHANGED = -1 };

typedef struct {
    int descriptor;
    long long offset;
    const char *content;
    Py_ssize_t size;
} Write;

/* From `start_append` to `finish_append`, the object owns a reference to itself and one to `arguments`. */
typedef struct {
    PyObject_HEAD
    int event_file;
    pthread_t thread;
    sem_t wake_up;
    bool has_thread, is_stopping;
    PyObject *arguments, *sync_function;
    const char *path;
    unsigned long long inode;
    Write append, index_entry;
    double start_time, duration_s;
    int index_error;
    atomic_int status;
} AppendThread;

static double read_monotonic_clock(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

/* This and the next three functions return 0 or an error number. */
static int write_content(const Write *write) {
    for (Py_ssize_t size = 0; size < write->size;) {
        ssize_t count = pwrite(write->descriptor, write->content + size, write->size - size, write->offset + size);
        if (count < 0 && errno != EINTR) return errno;
        size += Py_MAX(count, 0);
    }
    return 0;
}

static int call_sync_function(PyObject *function, int descriptor) {
    PyGILState_STATE state = PyGILState_Ensure();
    PyObject *result = PyObject_CallFunction(function, "i", descriptor);
    long number = 0;
    if (!result) {
        PyObject *type, *error, *traceback;
        PyErr_Fetch(&type, &error, &traceback);
        PyErr_NormalizeException(&type, &error, &traceback);
        result = PyObject_GetAttrString(error, "errno");
        if (!result || (number = PyLong_AsLong(result)) <= 0) number = EIO;
        PyErr_Clear();
        Py_XDECREF(type);
        Py_XDECREF(error);
        Py_XDECREF(traceback);
    }
    Py_XDECREF(result);
    PyGILState_Release(state);
    return number;
}

static int sync_file(int descriptor) {
    while (fdatasync(descriptor))
        if (errno != EINTR) return errno;
    return 0;
}

static int append_content(AppendThread *self) {
    struct stat status;
    if (*self->path &&
        (stat(self->path, &status) || status.st_ino != self->inode || status.st_size != self->append.offset))
        return STATUS_FILE_CHANGED;
    int error = write_content(&self->append), descriptor = self->append.descriptor;
    if (error) return error;
    error = self->sync_function == Py_None ? sync_file(descriptor) : call_sync_function(self->sync_function, descriptor);
    self->index_error = !error && self->index_entry.descriptor >= 0 ? write_content(&self->index_entry) : 0;
    return error;
}

static void *run_thread(void *argument) {
    AppendThread *self = argument;
    pthread_setname_np(pthread_self(), "append");
    while (true) {
        while (sem_wait(&self->wake_up)) {}
        if (self->is_stopping) return NULL;
        int status = append_content(self);
        self->duration_s = read_monotonic_clock() - self->start_time;
        atomic_store(&self->status, status);
        eventfd_write(self->event_file, 1);
    }
}

static PyObject *create_thread(PyTypeObject *type, PyObject *Py_UNUSED(arguments), PyObject *Py_UNUSED(keywords)) {
    AppendThread *self = (AppendThread *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    sem_init(&self->wake_up, 0, 0);
    self->event_file = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
    self->has_thread = self->event_file >= 0 && !(errno = pthread_create(&self->thread, NULL, run_thread, self));
    if (self->has_thread) return (PyObject *)self;
    PyErr_SetFromErrno(PyExc_OSError);
    Py_DECREF(self);
    return NULL;
}

static void destroy_thread(AppendThread *self) {
    if (self->has_thread) {
        self->is_stopping = true;
        sem_post(&self->wake_up);
        pthread_join(self->thread, NULL);
    }
    if (self->event_file >= 0) close(self->event_file);
    sem_destroy(&self->wake_up);
    Py_TYPE(self)->tp_free(self);
}

static PyObject *start_append(AppendThread *self, PyObject *arguments) {
    if (self->arguments) return PyErr_Format(PyExc_RuntimeError, "the previous append has not been finished");
    Write *append = &self->append, *entry = &self->index_entry;
    PyObject *owner;
    if (!PyArg_ParseTuple(arguments, "OyKiLy#iLy#O", &owner, &self->path, &self->inode, &append->descriptor,
                          &append->offset, &append->content, &append->size, &entry->descriptor, &entry->offset,
                          &entry->content, &entry->size, &self->sync_function))
        return NULL;
    Py_INCREF(self);
    self->arguments = Py_NewRef(arguments), self->start_time = read_monotonic_clock();
    atomic_store(&self->status, STATUS_RUNNING);
    sem_post(&self->wake_up);
    Py_RETURN_NONE;
}

static PyObject *finish_append(AppendThread *self, PyObject *Py_UNUSED(arguments)) {
    eventfd_t count;
    eventfd_read(self->event_file, &count);
    int status = atomic_load(&self->status);
    if (!self->arguments || status == STATUS_RUNNING) Py_RETURN_NONE;
    PyObject *result = Py_BuildValue("id", status, self->duration_s);
    Py_CLEAR(self->arguments);
    Py_DECREF(self);
    return result;
}

static PyObject *has_succeeded(AppendThread *self, PyObject *Py_UNUSED(arguments)) {
    return PyBool_FromLong(self->arguments && atomic_load(&self->status) == 0);
}

static PyObject *get_index_error(AppendThread *self, PyObject *Py_UNUSED(arguments)) {
    return PyLong_FromLong(self->index_error);
}

static PyObject *get_event_file(AppendThread *self, PyObject *Py_UNUSED(arguments)) {
    return PyLong_FromLong(self->event_file);
}

static PyTypeObject append_thread_type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tenbridge._native.appending.AppendThread",
    .tp_basicsize = sizeof(AppendThread),
    .tp_new = create_thread,
    .tp_dealloc = (destructor)destroy_thread,
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_methods =
        (PyMethodDef[]){
            {"start_append", (PyCFunction)start_append, METH_VARARGS, NULL},
            {"finish_append", (PyCFunction)finish_append, METH_NOARGS, NULL},
            {"has_succeeded", (PyCFunction)has_succeeded, METH_NOARGS, NULL},
            {"get_index_error", (PyCFunction)get_index_error, METH_NOARGS, NULL},
            {"fileno", (PyCFunction)get_event_file, METH_NOARGS, NULL},
            {0},
        },
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "appending"};

PyMODINIT_FUNC PyInit_appending(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddType(module, &append_thread_type) || PyModule_AddIntMacro(module, STATUS_FILE_CHANGED)))
        Py_CLEAR(module);
    return module;
}
