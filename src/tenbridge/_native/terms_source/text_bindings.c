#include "text_bindings.h"

#include "names.h"
#include "queries.h"
#include "scored_text.h"

/* A shorter text takes a few microseconds, which is less than getting the GIL back can take. */
enum { MAX_TEXT_BYTES_WITH_GIL = 1024 };

typedef void (*TextFunction)(const Text *text, bool option, Buffer *output);

typedef struct {
    PyObject *content;
    PyThreadState *thread;
    Text text;
    Buffer output;
} TextCall;

int convert_folding_table(PyObject *object, void *output) {
    FoldingTable *table = output;
    Py_ssize_t size, offset_bytes, replacement_bytes;
    if (!PyTuple_Check(object)) return PyErr_Format(PyExc_TypeError, "table is not a FoldingTable"), false;
    if (!PyArg_ParseTuple(object, "y#y#y#", &table->classes, &size, &table->offsets, &offset_bytes,
                          &table->replacements, &replacement_bytes))
        return false;
    if ((size_t)offset_bytes != (size + 1) * sizeof(uint32_t))
        return PyErr_Format(PyExc_ValueError, "offsets has %zd bytes for %zd classes", offset_bytes, size), false;
    table->size = size;
    table->replacement_count = replacement_bytes / sizeof(uint32_t);
    return true;
}

/* Returns whether `call->text` is parsed. The GIL may be released until finish_call, which must follow. */
static bool start_call(TextCall *call, PyObject *string, const FoldingTable *table) {
    *call = (TextCall){.content = PyUnicode_AsEncodedString(string, "utf-8", "surrogatepass")};
    if (!call->content) return false;
    Span content = {(const uint8_t *)PyBytes_AS_STRING(call->content), PyBytes_GET_SIZE(call->content)};
    if (content.size > MAX_TEXT_BYTES_WITH_GIL) call->thread = PyEval_SaveThread();
    call->output.has_failed = !parse_text(&call->text, content, table, false);
    return !call->output.has_failed;
}

static PyObject *finish_call(TextCall *call) {
    if (!call->content) return NULL;
    free_text(&call->text);
    if (call->thread) PyEval_RestoreThread(call->thread);
    Py_DECREF(call->content);
    Buffer output = call->output;
    PyObject *result =
        output.has_failed ? PyErr_NoMemory() : PyBytes_FromStringAndSize((char *)output.data, output.size);
    free(output.data);
    return result;
}

static PyObject *call_text_function(TextFunction function, PyObject *arguments) {
    PyObject *string;
    FoldingTable table;
    TextCall call;
    int option = false;
    if (!PyArg_ParseTuple(arguments, "UO&|p", &string, convert_folding_table, &table, &option)) return NULL;
    if (start_call(&call, string, &table)) function(&call.text, option, &call.output);
    return finish_call(&call);
}

static void copy_folded_text(const Text *text, bool Py_UNUSED(option), Buffer *output) {
    size_t size = text->characters.size - 2 * sizeof(uint32_t);
    const uint32_t *characters = (const uint32_t *)text->characters.data + 1;
    for (size_t i = 0; i <= size / sizeof(uint32_t); i++)
        append_bytes(output, &(uint32_t){get_source_index(text, characters + i)}, sizeof(uint32_t));
    append_bytes(output, characters, size);
}

static size_t find_source_stop(const Text *text, const Word *word) {
    const uint32_t *end = word->characters + word->length;
    return Py_MAX(get_source_index(text, end - 1) + 1, get_source_index(text, end));
}

static void list_words(const Text *text, bool joins_punctuation, Buffer *output) {
    for (const Word *word = text->words, *stop; word < text->end; word = stop) {
        if (!joins_punctuation || !(stop = find_punctuated_stop(word))) stop = word + 1;
        SourceKey key = {join_words(word, stop).hash, get_source_index(text, word->characters),
                         find_source_stop(text, stop - 1)};
        append_bytes(output, &key, sizeof key);
    }
}

PyObject *bind_fold_text(PyObject *Py_UNUSED(module), PyObject *arguments) {
    return call_text_function(copy_folded_text, arguments);
}

PyObject *bind_list_words(PyObject *Py_UNUSED(module), PyObject *arguments) {
    return call_text_function(list_words, arguments);
}

PyObject *bind_find_identifiers(PyObject *Py_UNUSED(module), PyObject *arguments) {
    return call_text_function(find_identifiers, arguments);
}

PyObject *bind_hash_term(PyObject *Py_UNUSED(module), PyObject *arguments) {
    return call_text_function(hash_term, arguments);
}

PyObject *bind_match_terms(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *string;
    FoldingTable table;
    const uint64_t *terms;
    Py_ssize_t size;
    TextCall call;
    if (!PyArg_ParseTuple(arguments, "UO&y#", &string, convert_folding_table, &table, &terms, &size)) return NULL;
    if (start_call(&call, string, &table)) match_terms(&call.text, terms, terms + size / sizeof *terms, &call.output);
    return finish_call(&call);
}

PyObject *bind_encode_names(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *names;
    FoldingTable table;
    size_t max_size;
    if (!PyArg_ParseTuple(arguments, "O!O&n", &PyTuple_Type, &names, convert_folding_table, &table, &max_size)) return NULL;
    NameTableBuilder builder = {0};
    Text text = {0};
    Buffer output = {0};
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(names) && !output.has_failed && !PyErr_Occurred(); i++) {
        Span name;
        unsigned flags, owner_distance;
        if (!PyArg_Parse(PyTuple_GET_ITEM(names, i), "(y#II)", &name.data, &name.size, &flags, &owner_distance)) break;
        if (!parse_text(&text, name, &table, false)) output.has_failed = true;
        else if (i == MAX_NAME_COUNT || !add_name(&builder, &text, &table, flags, owner_distance))
            PyErr_Format(PyExc_ValueError, "%zd", i);
        if (builder.keys.size > max_size) break;
    }
    free_text(&text);
    finish_name_table(&builder, &output);
    if (output.has_failed) PyErr_NoMemory();
    PyObject *result = PyErr_Occurred()         ? NULL
                       : output.size > max_size ? Py_NewRef(Py_None)
                                                : PyBytes_FromStringAndSize((char *)output.data, output.size);
    free(output.data);
    return result;
}

PyObject *bind_match_names(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *string;
    FoldingTable table;
    Span content;
    NameTable names;
    TextCall call;
    if (!PyArg_ParseTuple(arguments, "UO&y#", &string, convert_folding_table, &table, &content.data, &content.size)) return NULL;
    if (!open_name_table(&names, content)) return PyErr_Format(PyExc_ValueError, "names is not a valid table");
    bool is_complete = true;
    if (start_call(&call, string, &table) && reserve_bytes(&call.output, names.name_count + 1)) {
        call.output.size = names.name_count;
        is_complete = match_names(&call.text, &names, memset(call.output.data, NO_MATCH, names.name_count));
    }
    PyObject *result = finish_call(&call);
    if (is_complete || !result) return result;
    Py_DECREF(result);
    Py_RETURN_NONE;
}

/* Returns (mask, spelling) of each chosen stem, in the order of the query. */
static PyObject *list_chosen_words(PyObject *query, const Text *text, const ChosenTerm *chosen, size_t count) {
    size_t indexes[MAX_QUERY_TERMS], word_count = 0;
    for (size_t i = 0; i < count; i++) {
        if (chosen[i].term->kind != STEM_TERM) continue;
        size_t rank = word_count++;
        for (; rank && chosen[indexes[rank - 1]].term > chosen[i].term; rank--) indexes[rank] = indexes[rank - 1];
        indexes[rank] = i;
    }
    PyObject *words = PyTuple_New(word_count);
    for (size_t i = 0; words && i < word_count; i++) {
        const TextTerm *term = chosen[indexes[i]].term;
        size_t start = get_source_index(text, term->first->characters), stop = find_source_stop(text, term->stop - 1);
        PyObject *word = Py_BuildValue("iN", 1 << indexes[i], PyUnicode_Substring(query, start, stop));
        if (word) PyTuple_SET_ITEM(words, i, word);
        else Py_CLEAR(words);
    }
    return words;
}

PyObject *bind_choose_query_terms(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *query;
    FoldingTable table;
    Py_buffer codes;
    uint8_t rare_code;
    float weight, average_length;
    int omits_frequent_terms;
    if (!PyArg_ParseTuple(arguments, "UO&y*bffp", &query, convert_folding_table, &table, &codes, &rare_code, &weight,
                          &average_length, &omits_frequent_terms))
        return NULL;
    IdfTable idf = {codes.buf, codes.len / IDF_ROW_COUNT, rare_code, omits_frequent_terms};
    TextCall call = {0};
    TextTerms terms = {0};
    ChosenTerm chosen[MAX_QUERY_TERMS];
    size_t count = 0;
    if (!idf.column_count) PyErr_Format(PyExc_ValueError, "idf_codes has no column");
    else if (start_call(&call, query, &table) && collect_text_terms(&terms, &call.text, true))
        count = choose_query_terms(&terms, &idf, chosen);
    else call.output.has_failed = true;
    if (count) append_bytes(&call.output, &average_length, sizeof average_length);
    for (size_t i = 0; i < count; i++)
        append_bytes(&call.output, &(QueryTerm){chosen[i].term->hash, weight * chosen[i].weight}, sizeof(QueryTerm));
    if (call.thread) PyEval_RestoreThread(call.thread);
    call.thread = NULL;
    PyObject *words = list_chosen_words(query, &call.text, chosen, count);
    free_text_terms(&terms);
    PyBuffer_Release(&codes);
    return Py_BuildValue("NN", finish_call(&call), words);
}

typedef struct {
    Buffer offsets, hashes, codes;
    Py_ssize_t total_length;
} TermMatrix;

/* `texts` is a tuple of bytes. Both are immutable, so this needs no GIL. */
static bool fill_term_matrix(TermMatrix *matrix, PyObject *texts, const FoldingTable *table) {
    Text text = {0};
    TextTerms terms = {0};
    bool is_complete = true;
    append_bytes(&matrix->offsets, &(int64_t){0}, sizeof(int64_t));
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(texts); i++) {
        PyObject *item = PyTuple_GET_ITEM(texts, i);
        Span content = {(const uint8_t *)PyBytes_AS_STRING(item), PyBytes_GET_SIZE(item)};
        if (!(is_complete = parse_text(&text, content, table, false) && collect_text_terms(&terms, &text, false))) break;
        for (const TextTerm *term = terms.terms; term < terms.terms + terms.count; term++) {
            append_bytes(&matrix->hashes, &term->hash, sizeof term->hash);
            append_bytes(&matrix->codes, &(uint8_t){compute_impact_code(&terms, term)}, 1);
        }
        append_bytes(&matrix->offsets, &(int64_t){matrix->codes.size}, sizeof(int64_t));
        matrix->total_length += terms.length;
    }
    free_text(&text);
    free_text_terms(&terms);
    return is_complete && !matrix->offsets.has_failed && !matrix->hashes.has_failed && !matrix->codes.has_failed;
}

static PyObject *copy_buffer(void *buffer) {
    return PyBytes_FromStringAndSize((char *)((Buffer *)buffer)->data, ((Buffer *)buffer)->size);
}

PyObject *bind_extract_scored_terms(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *texts;
    FoldingTable table;
    if (!PyArg_ParseTuple(arguments, "O!O&", &PyTuple_Type, &texts, convert_folding_table, &table)) return NULL;
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(texts); i++)
        if (!PyBytes_Check(PyTuple_GET_ITEM(texts, i))) return PyErr_Format(PyExc_TypeError, "texts[%zd] is not bytes", i);
    TermMatrix matrix = {0};
    PyThreadState *thread = PyEval_SaveThread();
    bool is_complete = fill_term_matrix(&matrix, texts, &table);
    PyEval_RestoreThread(thread);
    PyObject *result = is_complete ? Py_BuildValue("O&O&O&n", copy_buffer, &matrix.offsets, copy_buffer, &matrix.hashes,
                                                   copy_buffer, &matrix.codes, matrix.total_length)
                                   : PyErr_NoMemory();
    free(matrix.offsets.data);
    free(matrix.hashes.data);
    free(matrix.codes.data);
    return result;
}

PyObject *bind_compute_saturations(PyObject *Py_UNUSED(module), PyObject *arguments) {
    float average_length, saturations[IMPACT_CODE_COUNT];
    if (!PyArg_ParseTuple(arguments, "f", &average_length)) return NULL;
    compute_saturations(average_length, saturations);
    return PyBytes_FromStringAndSize((char *)saturations, sizeof saturations);
}
