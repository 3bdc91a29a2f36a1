/* A 64-bit hash that can be continued one code point or byte at a time. */
#pragma once

#include <stdint.h>

#define HASH_SEED UINT64_C(0xcbf29ce484222325)

static inline uint64_t extend_hash(uint64_t hash, uint64_t value) {
    hash = (hash ^ value) * UINT64_C(0x9e3779b97f4a7c15);
    return hash ^ hash >> 32;
}

/* The inverse of `extend_hash`. */
static inline uint64_t shorten_hash(uint64_t hash, uint64_t value) {
    return (hash ^ hash >> 32) * UINT64_C(0xf1de83e19937733d) ^ value;
}
