/* A thread without the GIL that sends queued bytes in order. It aborts at a partial or failed send. */
#include <Python.h>
#include <pthread.h>
#include <sys/socket.h>

typedef struct Message {
    struct Message *next;
    int descriptor;
    size_t size;
    char content[];
} Message;

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t has_messages = PTHREAD_COND_INITIALIZER;
static Message *first_message, **queue_end = &first_message;

static void *send_messages(void *unused) {
    for (;;) {
        pthread_mutex_lock(&mutex);
        while (!first_message) pthread_cond_wait(&has_messages, &mutex);
        Message *message = first_message;
        first_message = NULL, queue_end = &first_message;
        pthread_mutex_unlock(&mutex);
        for (Message *next; message; message = next) {
            if (send(message->descriptor, message->content, message->size, MSG_NOSIGNAL) != (ssize_t)message->size)
                abort();
            next = message->next;
            free(message);
        }
    }
    return unused;
}

static PyObject *queue_bytes(PyObject *descriptor, PyObject *records) {
    size_t size = PyBytes_GET_SIZE(records);
    Message *message = malloc(sizeof *message + size);
    if (!message) return PyErr_NoMemory();
    *message = (Message){NULL, (int)PyLong_AsLong(descriptor), size};
    memcpy(message->content, PyBytes_AS_STRING(records), size);
    pthread_mutex_lock(&mutex);
    *queue_end = message, queue_end = &message->next;
    pthread_mutex_unlock(&mutex);
    pthread_cond_signal(&has_messages);
    Py_RETURN_NONE;
}

/* Return a replacement for the `write` of the transport that has the socket `descriptor`. */
PyObject *create_writer(PyObject *descriptor) {
    static PyMethodDef definition = {"queue_bytes", queue_bytes, METH_O, NULL};
    static pthread_t thread;
    if (!thread && pthread_create(&thread, NULL, send_messages, NULL)) abort();
    return PyCFunction_New(&definition, descriptor);
}
