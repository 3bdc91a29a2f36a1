/* The hashes by which a search cursor remembers ids. They are part of the protocol between sites. See id_hashes.pyi. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>

#define REQUIRE(condition, ...) ((condition) || (PyErr_Format(PyExc_ValueError, __VA_ARGS__), false))

_Static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "a hash is stored as its low bytes");

enum { HASH_BYTES = 6, MIN_SLOT_COUNT = 1 << 12, SLOTS_PER_HASH = 2, FILTER_BITS_PER_SLOT = 32, MAX_ROWS_WITH_GIL = 50000 };

/* As in protocol/chunk_ids.py. */
static const char CHUNK_MARKER[] = "#chunk=";

static inline uint64_t mix_words(uint64_t left, uint64_t right) {
    unsigned __int128 product = (unsigned __int128)(left ^ UINT64_C(0xd6e8feb86659fd93)) * (right ^ UINT64_C(0x9e3779b97f4a7c15));
    return (uint64_t)product ^ (uint64_t)(product >> 64);
}

static inline uint64_t load_bytes(const char *bytes, size_t count) {
    uint64_t word = 0;
    memcpy(&word, bytes, count);
    return word;
}

/* Two loads, which may overlap, cover the last 16 bytes. */
static inline uint64_t hash_id(const char *id, size_t size) {
    const char *end = id + size;
    uint64_t hash = 0, left = 0, right = 0;
    for (; end - id > 16; id += 16) hash = mix_words(load_bytes(id, 8), load_bytes(id + 8, 8) ^ hash);
    if (size >= 8) left = load_bytes(end - id >= 8 ? id : end - 8, 8), right = load_bytes(end - 8, 8);
    else if (size >= 4) left = load_bytes(id, 4), right = load_bytes(end - 4, 4);
    else if (size) left = load_bytes(id, 1) << 8 | load_bytes(id + size / 2, 1), right = load_bytes(end - 1, 1);
    return mix_words(mix_words(left, right ^ hash), size) & ((UINT64_C(1) << 8 * HASH_BYTES) - 1);
}

static inline size_t measure_record_id(const char *id, size_t size) {
    size_t stop = size, marker_size = sizeof CHUNK_MARKER - 1;
    while (stop && (unsigned)id[stop - 1] - '0' < 10) stop--;
    bool is_chunk = stop < size && stop > marker_size && !memcmp(id + stop - marker_size, CHUNK_MARKER, marker_size);
    return is_chunk ? stop - marker_size : size;
}

static PyObject *bind_hash_id(PyObject *Py_UNUSED(module), PyObject *id) {
    Py_ssize_t size;
    const char *content = PyUnicode_AsUTF8AndSize(id, &size);
    return content ? PyBytes_FromStringAndSize((const char *)&(uint64_t){hash_id(content, size)}, HASH_BYTES) : NULL;
}

/* Open addressing. A slot holds a hash plus 1. Another site chooses the hashes, so `seed` is secret.
 * `filter` has a bit for the low bits of each hash. It is so sparse that a test costs the same for any number of them. */
typedef struct {
    uint64_t *slots, *filter, filter_mask, seed;
    int shift;
} HashSet;

static inline uint64_t *find_slot(const HashSet *set, uint64_t hash) {
    size_t index = hash * set->seed >> set->shift;
    while (set->slots[index] && set->slots[index] != hash + 1) index = (index + 1) & UINT64_MAX >> set->shift;
    return &set->slots[index];
}

static bool fill_hash_set(HashSet *set, const char *hashes, size_t count) {
    set->shift = __builtin_clzll(Py_MAX(SLOTS_PER_HASH * count, MIN_SLOT_COUNT) - 1);
    size_t slot_count = (UINT64_MAX >> set->shift) + 1, bit_count = FILTER_BITS_PER_SLOT * slot_count;
    if (!(set->slots = calloc(slot_count + bit_count / 64, sizeof *set->slots))) return false;
    set->filter = set->slots + slot_count, set->filter_mask = bit_count - 1;
    for (size_t i = 0; i < count; i++) {
        uint64_t hash = load_bytes(hashes + i * HASH_BYTES, HASH_BYTES);
        *find_slot(set, hash) = hash + 1;
        set->filter[(hash & set->filter_mask) / 64] |= UINT64_C(1) << hash % 64;
    }
    return true;
}

static inline bool contains_id(const HashSet *set, const char *id, size_t size) {
    uint64_t hash = hash_id(id, size);
    return set->filter[(hash & set->filter_mask) / 64] >> hash % 64 & 1 && *find_slot(set, hash);
}

typedef struct {
    Py_buffer offsets, bytes, liveness;
    unsigned int row_count;
    int matches_records;
} Rows;

/* Returns the number of bits that it has cleared. */
static size_t clear_rows(const Rows *restrict rows, const HashSet *restrict set) {
    const uint64_t *offsets = rows->offsets.buf;
    uint8_t *liveness = rows->liveness.buf;
    size_t count = 0;
    for (size_t base = 0; base < rows->row_count; base += 8) {
        for (unsigned bits = liveness[base / 8]; bits; bits &= bits - 1) {
            size_t row = base + __builtin_ctz(bits);
            if (row >= rows->row_count || offsets[row] > offsets[row + 1] || offsets[row + 1] > (size_t)rows->bytes.len) continue;
            const char *id = (const char *)rows->bytes.buf + offsets[row];
            size_t size = offsets[row + 1] - offsets[row];
            size_t record_size = rows->matches_records ? measure_record_id(id, size) : size;
            if (contains_id(set, id, size) || (record_size < size && contains_id(set, id, record_size)))
                liveness[base / 8] &= ~(1 << row % 8), count++;
        }
    }
    return count;
}

static PyObject *bind_clear_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Rows rows;
    HashSet set = {0};
    const char *hashes;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(arguments, "y*y*w*Iy#pK", &rows.offsets, &rows.bytes, &rows.liveness, &rows.row_count, &hashes, &size,
                          &rows.matches_records, &set.seed))
        return NULL;
    PyObject *result = NULL;
    if (REQUIRE(8 * rows.liveness.len >= rows.row_count && rows.offsets.len / sizeof(uint64_t) > rows.row_count,
                "the arrays are too short for row_count=%u", rows.row_count)) {
        PyThreadState *thread = rows.row_count + size / HASH_BYTES > MAX_ROWS_WITH_GIL ? PyEval_SaveThread() : NULL;
        set.seed |= 1;
        size_t count = fill_hash_set(&set, hashes, size / HASH_BYTES) ? clear_rows(&rows, &set) : 0;
        if (thread) PyEval_RestoreThread(thread);
        result = set.slots ? PyLong_FromSize_t(count) : PyErr_NoMemory();
    }
    free(set.slots);
    PyBuffer_Release(&rows.offsets), PyBuffer_Release(&rows.bytes), PyBuffer_Release(&rows.liveness);
    return result;
}

static PyMethodDef methods[] = {
    {"hash_id", bind_hash_id, METH_O, NULL},
    {"clear_rows", bind_clear_rows, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "id_hashes", .m_methods = methods};

PyMODINIT_FUNC PyInit_id_hashes(void) { return PyModule_Create(&definition); }
