#include "framing.h"

struct Names names;

#define INTERN_NAME(name) (names.name = PyUnicode_InternFromString(#name))

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "framing", .m_size = -1};

PyMODINIT_FUNC PyInit_framing(void) {
    bool is_initialized = INTERN_NAME(call_soon) && INTERN_NAME(close) && INTERN_NAME(continue_handshake) &&
                          INTERN_NAME(finish_reading) && INTERN_NAME(handle_read_error) && INTERN_NAME(pending) &&
                          INTERN_NAME(run_writers) && initialize_parser() && initialize_stream();
    PyObject *module = is_initialized ? PyModule_Create(&definition) : NULL;
    if (module && (PyModule_AddType(module, &FrameParserType) < 0 || PyModule_AddType(module, &FlusherType) < 0 ||
                   PyModule_AddType(module, &FrameStreamType) < 0 || PyModule_AddIntMacro(module, RECORD_BYTES) < 0 ||
                   PyModule_AddIntMacro(module, WRITE_PIECE_BYTES) < 0))
        Py_CLEAR(module);
    return module;
}
