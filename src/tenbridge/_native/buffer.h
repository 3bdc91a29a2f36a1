/* A growable array. After a failed allocation, `has_failed` is set and appends do nothing. */
#pragma once

#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

typedef struct {
    uint8_t *data;
    size_t size, capacity;
    bool has_failed;
} Buffer;

static inline bool reserve_bytes(Buffer *buffer, size_t size) {
    if (buffer->size + size > buffer->capacity && !buffer->has_failed) {
        size_t capacity = 2 * (buffer->size + size);
        uint8_t *data = realloc(buffer->data, capacity);
        if (data) buffer->data = data, buffer->capacity = capacity;
        buffer->has_failed = !data;
    }
    return !buffer->has_failed;
}

static inline void append_bytes(Buffer *buffer, const void *content, size_t size) {
    if (!reserve_bytes(buffer, size)) return;
    memcpy(buffer->data + buffer->size, content, size);
    buffer->size += size;
}
