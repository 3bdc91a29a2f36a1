/* The Python boundary: validates every size, then works without the GIL. See features.pyi. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "pooling.h"
#include "sparse.h"

#define MAX_BUCKET_COUNT (1 << 24)
#define MAX_LENGTH_WITH_GIL 2048

/* The caller's tuple keeps the strings alive, and strings are immutable. */
typedef struct {
    Text *texts;
    size_t text_count;
    Tokenizer tokenizer;
} Batch;

/* Returns false with an exception set. Call close_batch in either case. */
static bool open_batch(Batch *batch, PyObject *texts, const char *classes, Py_ssize_t class_count,
                       Py_ssize_t bucket_count) {
    if (bucket_count < 1 || bucket_count > MAX_BUCKET_COUNT) {
        PyErr_Format(PyExc_ValueError, "bucket_count=%zd is outside [1, %d]", bucket_count, MAX_BUCKET_COUNT);
        return false;
    }
    batch->text_count = (size_t)PyTuple_GET_SIZE(texts);
    batch->texts = PyMem_Calloc(batch->text_count, sizeof(Text));
    if (!batch->texts) {
        PyErr_NoMemory();
        return false;
    }
    size_t max_length = 0;
    for (size_t index = 0; index < batch->text_count; index++) {
        PyObject *text = PyTuple_GET_ITEM(texts, index);
        Py_ssize_t length = PyUnicode_GetLength(text);
        if (length < 0) {
            PyErr_Format(PyExc_TypeError, "texts[%zu] has type %s, expected str", index, Py_TYPE(text)->tp_name);
            return false;
        }
        batch->texts[index] = (Text){PyUnicode_DATA(text), (size_t)length, PyUnicode_KIND(text)};
        max_length = Py_MAX(max_length, (size_t)length);
    }
    batch->tokenizer.character_classes = (const uint8_t *)classes;
    batch->tokenizer.class_count = (size_t)class_count;
    batch->tokenizer.bucket_count = (uint32_t)bucket_count;
    if (!allocate_tokenizer(&batch->tokenizer, max_length)) {
        PyErr_NoMemory();
        return false;
    }
    return true;
}

static void close_batch(Batch *batch) {
    PyMem_Free(batch->texts);
    free_tokenizer(&batch->tokenizer);
}

static PyObject *list_kernels(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(arguments)) {
    Kernel kernels[MAX_KERNEL_COUNT];
    size_t count = find_kernels(kernels);
    PyObject *names = PyList_New((Py_ssize_t)count);
    for (size_t index = 0; names && index < count; index++) {
        PyObject *name = PyUnicode_FromString(kernels[index].name);
        if (name) PyList_SET_ITEM(names, index, name);
        else Py_CLEAR(names);
    }
    return names;
}

/* Returns false with an exception set. */
static bool select_kernel(const char *name, Kernel *kernel) {
    Kernel kernels[MAX_KERNEL_COUNT];
    size_t count = find_kernels(kernels);
    for (size_t index = 0; index < count; index++) {
        *kernel = kernels[index];
        if (strcmp(kernel->name, name) == 0) return true;
    }
    PyErr_Format(PyExc_ValueError, "kernel='%s' is not supported by this CPU", name);
    return false;
}

static PyObject *extract_batch(Batch *batch) {
    Tokenizer *tokenizer = &batch->tokenizer;
    size_t capacity = 1;
    for (size_t index = 0; index < batch->text_count; index++) {
        capacity += bound_feature_count(batch->texts[index].length, tokenizer->bucket_count);
    }
    int64_t *offsets = calloc(batch->text_count + 1, sizeof(int64_t));
    uint32_t *buckets = malloc(capacity * sizeof(uint32_t));
    float *weights = malloc(capacity * sizeof(float));
    PyObject *result;
    if (offsets && buckets && weights) {
        size_t total = 0;
        Py_BEGIN_ALLOW_THREADS
        for (size_t index = 0; index < batch->text_count; index++) {
            tokenize_text(tokenizer, batch->texts[index]);
            memcpy(buckets + total, tokenizer->buckets, tokenizer->feature_count * sizeof(uint32_t));
            memcpy(weights + total, tokenizer->weights, tokenizer->feature_count * sizeof(float));
            total += tokenizer->feature_count;
            offsets[index + 1] = (int64_t)total;
        }
        Py_END_ALLOW_THREADS
        result = Py_BuildValue("y#y#y#", offsets, (Py_ssize_t)((batch->text_count + 1) * sizeof(int64_t)),
                               buckets, (Py_ssize_t)(total * sizeof(uint32_t)),
                               weights, (Py_ssize_t)(total * sizeof(float)));
    } else {
        result = PyErr_NoMemory();
    }
    free(offsets);
    free(buckets);
    free(weights);
    return result;
}

static PyObject *extract_features(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *texts;
    const char *classes;
    Py_ssize_t class_count, bucket_count;
    if (!PyArg_ParseTuple(arguments, "O!y#n", &PyTuple_Type, &texts, &classes, &class_count, &bucket_count)) {
        return NULL;
    }
    Batch batch = {0};
    PyObject *result = open_batch(&batch, texts, classes, class_count, bucket_count) ? extract_batch(&batch) : NULL;
    close_batch(&batch);
    return result;
}

static PyObject *encode_batch(Batch *batch, Kernel kernel, Py_buffer *idf, Py_buffer *table, Py_buffer *output) {
    size_t column_bytes = batch->tokenizer.bucket_count * sizeof(uint16_t);
    size_t dimension = (size_t)table->len / column_bytes;
    if (dimension == 0 || dimension % DIMENSION_MULTIPLE || dimension * column_bytes != (size_t)table->len) {
        return PyErr_Format(PyExc_ValueError, "table has %zd bytes, expected %u rows of a multiple of %d float16 values",
                            table->len, batch->tokenizer.bucket_count, DIMENSION_MULTIPLE);
    }
    size_t output_bytes = batch->text_count * dimension * sizeof(float);
    if ((size_t)output->len != output_bytes) {
        return PyErr_Format(PyExc_ValueError, "output has %zd bytes, expected %zu", output->len, output_bytes);
    }
    Model model = {table->buf, idf->buf, dimension};
    /* Short texts take less time than waiting to reacquire the GIL from a busy thread. */
    size_t total_length = 0;
    for (size_t index = 0; index < batch->text_count; index++) total_length += batch->texts[index].length;
    PyThreadState *thread_state = total_length > MAX_LENGTH_WITH_GIL ? PyEval_SaveThread() : NULL;
    for (size_t index = 0; index < batch->text_count; index++) {
        tokenize_text(&batch->tokenizer, batch->texts[index]);
        pool_features(kernel, &model, &batch->tokenizer, (float *)output->buf + index * dimension);
    }
    if (thread_state) PyEval_RestoreThread(thread_state);
    Py_RETURN_NONE;
}

static PyObject *encode_texts(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *texts;
    const char *classes, *kernel_name;
    Py_ssize_t class_count;
    Py_buffer idf, table, output;
    if (!PyArg_ParseTuple(arguments, "O!y#y*y*w*s", &PyTuple_Type, &texts, &classes, &class_count, &idf, &table,
                          &output, &kernel_name)) {
        return NULL;
    }
    Kernel kernel;
    Batch batch = {0};
    PyObject *result = NULL;
    Py_ssize_t bucket_count = idf.len / (Py_ssize_t)sizeof(float);
    if (select_kernel(kernel_name, &kernel) && open_batch(&batch, texts, classes, class_count, bucket_count)) {
        result = encode_batch(&batch, kernel, &idf, &table, &output);
    }
    close_batch(&batch);
    PyBuffer_Release(&idf);
    PyBuffer_Release(&table);
    PyBuffer_Release(&output);
    return result;
}

static PyObject *multiply_buffers(Py_buffer *offsets, Py_buffer *buckets, Py_buffer *weights, Py_buffer *table,
                                  Py_buffer *vectors, Py_ssize_t dimension, bool is_transposed) {
    if (dimension < 1 || dimension > MAX_BUCKET_COUNT || dimension % DIMENSION_MULTIPLE) {
        return PyErr_Format(PyExc_ValueError, "dimension=%zd is not a positive multiple of %d", dimension,
                            DIMENSION_MULTIPLE);
    }
    size_t row_bytes = (size_t)dimension * sizeof(float);
    SparseMatrix matrix = {offsets->buf, buckets->buf, weights->buf, (size_t)vectors->len / row_bytes,
                           (size_t)buckets->len / sizeof(uint32_t)};
    if ((size_t)offsets->len != (matrix.text_count + 1) * sizeof(int64_t) || weights->len != buckets->len ||
        !is_valid_matrix(&matrix, (size_t)table->len / row_bytes)) {
        return PyErr_Format(PyExc_ValueError, "features are not a CSR matrix of %zu rows and %zu columns",
                            matrix.text_count, (size_t)table->len / row_bytes);
    }
    Py_BEGIN_ALLOW_THREADS
    add_product(&matrix, table->buf, vectors->buf, (size_t)dimension, is_transposed);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *add_sparse_product(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer buffers[5];
    Py_ssize_t dimension;
    int is_transposed;
    if (!PyArg_ParseTuple(arguments, "y*y*y*w*w*np", &buffers[0], &buffers[1], &buffers[2], &buffers[3], &buffers[4],
                          &dimension, &is_transposed)) {
        return NULL;
    }
    PyObject *result =
        multiply_buffers(&buffers[0], &buffers[1], &buffers[2], &buffers[3], &buffers[4], dimension, is_transposed);
    for (size_t index = 0; index < Py_ARRAY_LENGTH(buffers); index++) PyBuffer_Release(&buffers[index]);
    return result;
}

static PyMethodDef methods[] = {
    {"list_kernels", list_kernels, METH_NOARGS, NULL},
    {"extract_features", extract_features, METH_VARARGS, NULL},
    {"encode_texts", encode_texts, METH_VARARGS, NULL},
    {"add_sparse_product", add_sparse_product, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "features", .m_methods = methods};

PyMODINIT_FUNC PyInit_features(void) { return PyModule_Create(&definition); }
