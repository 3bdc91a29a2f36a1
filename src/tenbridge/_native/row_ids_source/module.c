/* An open-addressing table from ids to rows. See row_ids.pyi.
 *
 * A slot holds 32 bits of the id's hash above its row plus 1, and is 0 when empty. The hash is Python's, which has a
 * random key, so no choice of ids can fill one chain. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>

#define REQUIRE(condition, ...) ((condition) || (PyErr_Format(PyExc_ValueError, __VA_ARGS__), false))

typedef struct {
    Py_buffer slots, offsets, bytes;
} Table;

static size_t count_words(const Py_buffer *buffer) { return buffer->len / sizeof(uint64_t); }

/* The high bits choose the slot, so copying into a larger table writes nearly in sequence. */
static size_t get_home_index(uint32_t hash, size_t slot_count) { return (uint64_t)hash * slot_count >> 32; }

static bool check_slots(const Py_buffer *slots) {
    size_t count = count_words(slots);
    return REQUIRE(count && !(count & (count - 1)) && count <= UINT64_C(1) << 32,
                   "slot_count=%zu is not a power of two up to 2**32", count);
}

/* Also prefetches the slots of `ids`: in a large table, each is a cache miss. */
static bool check_ids(const Table *table, PyObject *ids) {
    const uint64_t *slots = table->slots.buf;
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(ids); i++) {
        PyObject *id = PyList_GET_ITEM(ids, i);
        if (!REQUIRE(PyBytes_CheckExact(id), "ids[%zd] is not bytes", i)) return false;
        __builtin_prefetch(slots + get_home_index(PyObject_Hash(id), count_words(&table->slots)));
    }
    return true;
}

static bool has_id(const Table *table, size_t row, PyObject *id) {
    if (row + 1 >= count_words(&table->offsets)) return false;
    const uint64_t *offsets = (const uint64_t *)table->offsets.buf + row;
    return offsets[0] <= offsets[1] && offsets[1] <= (size_t)table->bytes.len &&
           offsets[1] - offsets[0] == (size_t)PyBytes_GET_SIZE(id) &&
           !memcmp((const char *)table->bytes.buf + offsets[0], PyBytes_AS_STRING(id), PyBytes_GET_SIZE(id));
}

/* Returns the slot of `id` or the empty slot for it, or NULL with an exception set. */
static uint64_t *find_slot(const Table *table, PyObject *id) {
    uint32_t hash = PyObject_Hash(id);
    size_t slot_count = count_words(&table->slots), home_index = get_home_index(hash, slot_count);
    for (size_t step = 0; step < slot_count; step++) {
        uint64_t *slot = (uint64_t *)table->slots.buf + ((home_index + step) & (slot_count - 1));
        if (!*slot || (*slot >> 32 == hash && has_id(table, (uint32_t)(*slot - 1), id))) return slot;
    }
    PyErr_Format(PyExc_ValueError, "all of slot_count=%zu are in use", slot_count);
    return NULL;
}

static void release_table(Table *table) {
    PyBuffer_Release(&table->slots);
    PyBuffer_Release(&table->offsets);
    PyBuffer_Release(&table->bytes);
}

static bool is_live(const Py_buffer *liveness, size_t row) {
    return row >> 3 < (size_t)liveness->len && ((const uint8_t *)liveness->buf)[row >> 3] >> (row & 7) & 1;
}

/* Stores `id` after the ids of the earlier rows. */
static bool append_id(const Table *table, size_t row, PyObject *id) {
    uint64_t *offsets = table->offsets.buf;
    size_t size = PyBytes_GET_SIZE(id), capacity = table->bytes.len;
    if (!REQUIRE(row + 1 < count_words(&table->offsets) && size <= capacity && offsets[row] <= capacity - size,
                 "the id arrays have no capacity for row=%zu", row))
        return false;
    memcpy((char *)table->bytes.buf + offsets[row], PyBytes_AS_STRING(id), size);
    offsets[row + 1] = offsets[row] + size;
    return true;
}

static PyObject *find_live_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Table table;
    Py_buffer liveness;
    PyObject *ids;
    if (!PyArg_ParseTuple(arguments, "y*y*y*y*O!", &table.slots, &table.offsets, &table.bytes, &liveness, &PyList_Type, &ids))
        return NULL;
    PyObject *rows = check_slots(&table.slots) && check_ids(&table, ids) ? PyList_New(PyList_GET_SIZE(ids)) : NULL;
    for (Py_ssize_t i = 0; rows && i < PyList_GET_SIZE(rows); i++) {
        const uint64_t *slot = find_slot(&table, PyList_GET_ITEM(ids, i));
        bool is_found = slot && *slot && is_live(&liveness, (uint32_t)(*slot - 1));
        PyObject *row = !slot ? NULL : is_found ? PyLong_FromUnsignedLong((uint32_t)(*slot - 1)) : Py_NewRef(Py_None);
        if (row) PyList_SET_ITEM(rows, i, row);
        else Py_CLEAR(rows);
    }
    release_table(&table);
    PyBuffer_Release(&liveness);
    return rows;
}

static PyObject *insert_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Table table;
    PyObject *ids;
    Py_ssize_t first_row, new_count = 0;
    if (!PyArg_ParseTuple(arguments, "w*w*w*O!n", &table.slots, &table.offsets, &table.bytes, &PyList_Type, &ids,
                          &first_row))
        return NULL;
    Py_ssize_t count = PyList_GET_SIZE(ids);
    bool is_valid = check_slots(&table.slots) && check_ids(&table, ids) &&
                    REQUIRE(0 <= first_row && first_row <= UINT32_MAX - count, "first_row=%zd is out of range", first_row);
    for (Py_ssize_t i = 0; is_valid && i < count; i++) {
        PyObject *id = PyList_GET_ITEM(ids, i);
        uint64_t *slot = append_id(&table, first_row + i, id) ? find_slot(&table, id) : NULL;
        if (!(is_valid = slot != NULL)) break;
        new_count += !*slot;
        *slot = (uint64_t)PyObject_Hash(id) << 32 | (first_row + i + 1);
    }
    release_table(&table);
    return is_valid ? PyLong_FromSsize_t(new_count) : NULL;
}

static PyObject *copy_slots(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer source, destination;
    if (!PyArg_ParseTuple(arguments, "y*w*", &source, &destination)) return NULL;
    const uint64_t *old_slots = source.buf;
    uint64_t *slots = destination.buf;
    size_t slot_count = count_words(&destination);
    bool is_valid = check_slots(&destination);
    for (size_t i = 0; is_valid && i < count_words(&source); i++) {
        if (!old_slots[i]) continue;
        size_t index = get_home_index(old_slots[i] >> 32, slot_count), step = 0;
        for (; slots[index] && step < slot_count; step++) index = (index + 1) & (slot_count - 1);
        if ((is_valid = REQUIRE(!slots[index], "all of slot_count=%zu are in use", slot_count))) slots[index] = old_slots[i];
    }
    PyBuffer_Release(&source);
    PyBuffer_Release(&destination);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

static PyMethodDef methods[] = {
    {"find_live_rows", find_live_rows, METH_VARARGS, NULL},
    {"insert_rows", insert_rows, METH_VARARGS, NULL},
    {"copy_slots", copy_slots, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "row_ids", .m_methods = methods};

PyMODINIT_FUNC PyInit_row_ids(void) { return PyModule_Create(&definition); }
