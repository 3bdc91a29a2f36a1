/* The lexical arguments of a search. Queries come from other sites, so every value is checked. */
#include "bindings.h"

static const float MIN_TERM_WEIGHT = 1e-20f, MAX_TERM_WEIGHT = 1e6f;

static bool parse_query(PyObject *item, LexicalQuery *query) {
    const char *content;
    Py_ssize_t size;
    if (!PyArg_Parse(item, "y#", &content, &size)) return false;
    *query = (LexicalQuery){.average_length = 1};
    if (!size) return true;
    query->term_count = size / sizeof(QueryTerm);
    if (!REQUIRE(size % sizeof(QueryTerm) == sizeof(float) && query->term_count <= MAX_QUERY_TERMS,
                 "a query's terms have size=%zd, expected at most %d whole terms", size, MAX_QUERY_TERMS))
        return false;
    memcpy(&query->average_length, content, sizeof(float));
    memcpy(query->terms, content + sizeof(float), size - sizeof(float));
    bool is_valid = query->average_length >= 1;
    for (size_t i = 0; i < query->term_count; i++)
        is_valid &= query->terms[i].weight >= MIN_TERM_WEIGHT && query->terms[i].weight <= MAX_TERM_WEIGHT;
    return REQUIRE(is_valid, "a query's average_length is below 1, or a term's weight is outside [1e-20, 1e6]");
}

static bool parse_parts(PyObject *contents, const Shard *shard, LexicalBatch *batch) {
    size_t stop = 0;
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(contents); i++) {
        PyObject *content = PyTuple_GET_ITEM(contents, i);
        const Py_buffer *view = PyMemoryView_Check(content) ? PyMemoryView_GET_BUFFER(content) : NULL;
        TermPart *part = &batch->parts[batch->part_count++];
        *part = (TermPart){.shard = shard, .owner = content};
        if (!REQUIRE(view && PyBuffer_IsContiguous(view, 'C'),
                     "postings[%zd] of shard=%u is not a memoryview of a section", i, shard->number) ||
            !get_block_checksums(content, &part->blocks))
            return false;
        if (!REQUIRE(open_scored_postings(&part->scored, view->buf, view->len) && part->scored.footer.start == stop,
                     "postings[%zd] of shard=%u is not a valid section that starts at row=%zu", i,
                     shard->number, stop))
            return false;
        stop = part->scored.footer.stop;
    }
    return REQUIRE(stop >= shard->row_count, "the postings of shard=%u end before row_count=%zu", shard->number,
                   shard->row_count);
}

static bool parse_postings(PyObject *postings, const Shard *const *shards, size_t shard_count, LexicalBatch *batch) {
    if (!REQUIRE(PyTuple_Check(postings) && (size_t)PyTuple_GET_SIZE(postings) == shard_count,
                 "postings does not fit shard_count=%zu", shard_count))
        return false;
    size_t part_count = 0;
    for (size_t i = 0; i < shard_count; i++) {
        if (!REQUIRE(PyTuple_Check(PyTuple_GET_ITEM(postings, i)), "postings[%zu] is not a tuple", i)) return false;
        part_count += PyTuple_GET_SIZE(PyTuple_GET_ITEM(postings, i));
    }
    if (!(batch->parts = PyMem_New(TermPart, part_count))) return PyErr_NoMemory();
    for (size_t i = 0; i < shard_count; i++)
        if (!parse_parts(PyTuple_GET_ITEM(postings, i), shards[i], batch)) return false;
    return true;
}

/* `batch` points into `arguments`, and has no queries. */
typedef struct {
    PyObject_HEAD
    PyObject *arguments;
    const Shard *shards[MAX_SHARD_COUNT];
    size_t shard_count;
    LexicalBatch batch;
} PostingsView;

static bool initialize_postings_view(PostingsView *view, PyObject *arguments) {
    PyObject *shards, *postings;
    view->arguments = Py_NewRef(arguments);
    if (!PyArg_ParseTuple(arguments, "O!O", &PyTuple_Type, &shards, &postings)) return false;
    view->shard_count = PyTuple_GET_SIZE(shards);
    if (!REQUIRE(view->shard_count <= MAX_SHARD_COUNT, "shard_count=%zu exceeds %d", view->shard_count, MAX_SHARD_COUNT))
        return false;
    for (size_t i = 0; i < view->shard_count; i++) {
        PyObject *shard = PyTuple_GET_ITEM(shards, i);
        if (!REQUIRE(Py_IS_TYPE(shard, &shard_view_type), "shards[%zu] is not a ShardView", i)) return false;
        view->shards[i] = &((ShardView *)shard)->shard;
    }
    return parse_postings(postings, view->shards, view->shard_count, &view->batch);
}

static PyObject *create_postings_view(PyTypeObject *type, PyObject *arguments, PyObject *Py_UNUSED(keywords)) {
    PyObject *view = type->tp_alloc(type, 0);
    if (view && !initialize_postings_view((PostingsView *)view, arguments)) Py_CLEAR(view);
    return view;
}

static void destroy_postings_view(PostingsView *view) {
    PyMem_Free(view->batch.parts);
    Py_XDECREF(view->arguments);
    Py_TYPE(view)->tp_free(view);
}

PyTypeObject postings_view_type = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tenbridge._native.scan.PostingsView",
    .tp_basicsize = sizeof(PostingsView),
    .tp_new = create_postings_view,
    .tp_dealloc = (destructor)destroy_postings_view,
};

/* A search marks damage in its parts, so it gets a copy. */
static bool copy_postings(const PostingsView *view, const Shard *const *shards, size_t shard_count, LexicalBatch *batch) {
    if (!REQUIRE(view->shard_count == shard_count && !memcmp(view->shards, shards, shard_count * sizeof *shards),
                 "postings is a view of other shards"))
        return false;
    if (!(batch->parts = PyMem_New(TermPart, view->batch.part_count))) return PyErr_NoMemory();
    batch->part_count = view->batch.part_count;
    memcpy(batch->parts, view->batch.parts, batch->part_count * sizeof(TermPart));
    return true;
}

bool parse_lexical_batch(PyObject *arguments, const Shard *const *shards, size_t shard_count, size_t query_count,
                         LexicalBatch *batch) {
    PyObject *postings, *queries, *dense_limits;
    if (!REQUIRE(PyTuple_Check(arguments), "lexical is not a tuple") ||
        !PyArg_ParseTuple(arguments, "OO!O!", &postings, &PyTuple_Type, &queries, &PyTuple_Type, &dense_limits) ||
        !REQUIRE((size_t)PyTuple_GET_SIZE(queries) == query_count && (size_t)PyTuple_GET_SIZE(dense_limits) == query_count,
                 "lexical does not fit query_count=%zu", query_count) ||
        !(Py_IS_TYPE(postings, &postings_view_type) ? copy_postings((PostingsView *)postings, shards, shard_count, batch)
                                                    : parse_postings(postings, shards, shard_count, batch)))
        return false;
    if (!(batch->queries = PyMem_New(LexicalQuery, query_count))) return PyErr_NoMemory();
    for (size_t i = 0; i < query_count; i++)
        if (!parse_query(PyTuple_GET_ITEM(queries, i), &batch->queries[i]) ||
            !parse_limit(PyTuple_GET_ITEM(dense_limits, i), &batch->queries[i].dense_limit))
            return false;
    return true;
}

bool check_lexical_batch(const LexicalBatch *batch) {
    for (size_t i = 0; i < batch->part_count; i++)
        if (batch->parts[i].is_damaged) return report_damage(batch->parts[i].owner);
    return true;
}
