#include "text_bindings.h"

#include "queries.h"

/* A shorter text takes a few microseconds, which is less than getting the GIL back can take. */
enum { MAX_TEXT_BYTES_WITH_GIL = 1024 };

typedef void (*TextFunction)(const Text *text, Buffer *output);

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
    if (!PyArg_ParseTuple(arguments, "UO&", &string, convert_folding_table, &table)) return NULL;
    if (start_call(&call, string, &table)) function(&call.text, &call.output);
    return finish_call(&call);
}

static void copy_folded_text(const Text *text, Buffer *output) {
    size_t size = text->characters.size - 2 * sizeof(uint32_t);
    append_bytes(output, text->source_indexes.data + sizeof(uint32_t), size + sizeof(uint32_t));
    append_bytes(output, text->characters.data + sizeof(uint32_t), size);
}

static void list_words(const Text *text, Buffer *output) {
    for (const Word *word = text->words; word < text->end; word++) {
        const uint32_t *end = word->characters + word->length;
        size_t stop = Py_MAX(get_source_index(text, end - 1) + 1, get_source_index(text, end));
        SourceKey key = {word->hash, get_source_index(text, word->characters), stop};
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
