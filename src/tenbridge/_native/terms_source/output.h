/* The bytes of a segment, which is written from front to back. No function here needs the GIL. */
#pragma once

#include "buffer.h"

/* A multiple of CHECKSUM_BLOCK_BYTES, so that each chunk's checksums can be computed by themselves. */
enum { OUTPUT_CHUNK_BYTES = 4 << 20 };

/* Start zeroed. `buffer` accumulates everything, unless `write_chunk` is set, which then gets each full chunk. */
typedef struct Output {
    Buffer buffer;
    uint64_t size;
    bool (*write_chunk)(struct Output *output);
} Output;

static inline void flush_output(Output *output) {
    output->buffer.has_failed = output->buffer.has_failed || !output->write_chunk(output);
    output->buffer.size = 0;
}

static inline void write_bytes(Output *output, const void *content, size_t size) {
    const uint8_t *bytes = content;
    output->size += size;
    while (output->write_chunk && output->buffer.size + size >= OUTPUT_CHUNK_BYTES) {
        size_t count = OUTPUT_CHUNK_BYTES - output->buffer.size;
        append_bytes(&output->buffer, bytes, count);
        flush_output(output);
        bytes += count, size -= count;
    }
    if (size) append_bytes(&output->buffer, bytes, size);
}

static inline void write_padding(Output *output, size_t alignment) {
    while (output->size % alignment) write_bytes(output, &(uint8_t){0}, 1);
}

/* Moves `buffer` to the output, and frees it. */
static inline void write_buffer(Output *output, Buffer *buffer) {
    write_bytes(output, buffer->data, buffer->size);
    output->buffer.has_failed |= buffer->has_failed;
    free(buffer->data);
    *buffer = (Buffer){0};
}
