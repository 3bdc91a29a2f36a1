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

bool parse_lexical_batch(PyObject *arguments, const Shard *const *shards, size_t shard_count, size_t query_count,
                         LexicalBatch *batch) {
    PyObject *postings, *queries, *dense_limits;
    if (!REQUIRE(PyTuple_Check(arguments), "lexical is not a tuple") ||
        !PyArg_ParseTuple(arguments, "O!O!O!", &PyTuple_Type, &postings, &PyTuple_Type, &queries, &PyTuple_Type,
                          &dense_limits) ||
        !REQUIRE((size_t)PyTuple_GET_SIZE(postings) == shard_count && (size_t)PyTuple_GET_SIZE(queries) == query_count &&
                     (size_t)PyTuple_GET_SIZE(dense_limits) == query_count,
                 "lexical does not fit shard_count=%zu and query_count=%zu", shard_count, query_count))
        return false;
    size_t part_count = 0;
    for (size_t i = 0; i < shard_count; i++) {
        if (!REQUIRE(PyTuple_Check(PyTuple_GET_ITEM(postings, i)), "postings[%zu] is not a tuple", i)) return false;
        part_count += PyTuple_GET_SIZE(PyTuple_GET_ITEM(postings, i));
    }
    batch->parts = PyMem_New(TermPart, part_count);
    batch->queries = PyMem_New(LexicalQuery, query_count);
    if (!batch->parts || !batch->queries) return PyErr_NoMemory();
    for (size_t i = 0; i < shard_count; i++)
        if (!parse_parts(PyTuple_GET_ITEM(postings, i), shards[i], batch)) return false;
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
