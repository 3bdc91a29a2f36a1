/* The stages of `scan.search`, which `ScanPool` runs in different threads. Only `run_queries` needs no GIL. */
#pragma once

#include "bindings.h"

typedef struct {
    Workspace *dense;
    HybridWorkspace *hybrid;
} Workspaces;

/* It points into the arguments, which must outlive it. */
typedef struct {
    VectorSearch vectors;
    HybridIndex index;
    LexicalBatch batch;
    Py_buffer queries;
    Ranking *rankings;
    size_t query_count;
    double time_limit;
} SearchCall;

/* `size` is that of the queries' parts of the hit block. */
typedef struct {
    SearchStatus status;
    size_t size;
    Counters counters;
} SearchResult;

bool acquire_workspaces(Workspaces *workspaces);
void release_workspaces(Workspaces workspaces);

/* Returns false with an exception set. `release_search_call` must follow in either case. */
bool parse_search_call(PyObject *arguments, SearchCall *call);
/* Fills the rankings [start, stop). It marks damage in `parts`, which are those of the call or a copy of them. */
SearchResult run_queries(const SearchCall *call, size_t start, size_t stop, TermPart *parts, Workspaces workspaces,
                         double time_limit);
/* `result` covers all queries. Returns NULL, with an exception set, if the search has failed. */
PyObject *create_hit_block(const SearchCall *call, SearchResult result);
void release_search_call(SearchCall *call);
