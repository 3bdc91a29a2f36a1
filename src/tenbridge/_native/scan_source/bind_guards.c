/* Turns a failed read of a guarded mapping, which is SIGBUS, into zeros. They then fail their checksums. */
#include "bindings.h"

#include <signal.h>
#include <stdatomic.h>
#include <sys/mman.h>

/* Each replaced region splits the mapping, so single pages could exceed the kernel's limit of mappings. */
enum { MAX_GUARD_COUNT = 1 << 16, REPLACED_REGION_BYTES = 2 << 20 };

/* Written under the GIL, and read by the handler in any thread. `stop` is 0 in a free slot. */
static struct {
    _Atomic uintptr_t start, stop;
} guards[MAX_GUARD_COUNT];
static struct sigaction previous_action;
static bool is_handler_installed;

static bool replace_region(uintptr_t address) {
    for (size_t slot = 0; slot < MAX_GUARD_COUNT; slot++) {
        uintptr_t stop = guards[slot].stop, start = guards[slot].start;
        if (address < start || address >= stop || stop != guards[slot].stop) continue;
        start += (address - start) / REPLACED_REGION_BYTES * REPLACED_REGION_BYTES;
        return mmap((void *)start, Py_MIN(stop - start, REPLACED_REGION_BYTES), PROT_READ,
                    MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED;
    }
    return false;
}

static void handle_bus_error(int number, siginfo_t *details, void *Py_UNUSED(context)) {
    if (details->si_code == BUS_ADRERR && replace_region((uintptr_t)details->si_addr)) return;
    sigaction(number, &previous_action, NULL);
    raise(number);
}

PyObject *bind_add_guard(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer mapping;
    if (!PyArg_ParseTuple(arguments, "y*", &mapping)) return NULL;
    uintptr_t start = (uintptr_t)mapping.buf, stop = start + mapping.len;
    PyBuffer_Release(&mapping);
    struct sigaction action = {.sa_sigaction = handle_bus_error, .sa_flags = SA_SIGINFO};
    if (!is_handler_installed && sigaction(SIGBUS, &action, &previous_action) < 0)
        return PyErr_SetFromErrno(PyExc_OSError);
    is_handler_installed = true;
    for (size_t slot = 0; slot < MAX_GUARD_COUNT; slot++) {
        if (guards[slot].stop) continue;
        guards[slot].start = start, guards[slot].stop = stop;
        return PyLong_FromSize_t(slot);
    }
    return PyErr_Format(PyExc_OSError, "more than %d index files are mapped", MAX_GUARD_COUNT);
}

PyObject *bind_remove_guard(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_ssize_t slot;
    if (!PyArg_ParseTuple(arguments, "n", &slot) ||
        !REQUIRE(slot >= 0 && slot < MAX_GUARD_COUNT, "slot=%zd is outside [0, %d)", slot, MAX_GUARD_COUNT))
        return NULL;
    guards[slot].stop = 0;
    Py_RETURN_NONE;
}
