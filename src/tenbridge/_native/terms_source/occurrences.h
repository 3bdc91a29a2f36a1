#pragma once

#include "buffer.h"

typedef struct __attribute__((packed, aligned(4))) {
    uint64_t key;
    uint32_t value;
} Occurrence;

/* A stable sort by key. `scratch` has room for `count` items. */
void sort_occurrences(Occurrence *items, Occurrence *scratch, size_t count);
