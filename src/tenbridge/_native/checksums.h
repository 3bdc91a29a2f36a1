/* Checksums of mapped files, which can change under a running process. Nothing here needs the GIL. */
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

enum { CHECKSUM_BLOCK_BYTES = 256, CHECKSUM_LANE_COUNT = 8 };

static inline uint64_t extend_checksum(uint64_t state, const char *bytes, size_t size) {
    uint64_t word = 0;
    memcpy(&word, bytes, size);
    state = (state ^ word) * UINT64_C(0x9e3779b97f4a7c15);
    /* Prevents vectorization, whose emulated 64-bit multiplication is slower. */
    __asm__("" : "+r"(state));
    return state ^ state >> 32;
}

/* Sets the checksums of `count` <= CHECKSUM_LANE_COUNT consecutive items of `size` bytes. They advance in step, so
 * that their multiplications overlap. A checksum is never zero, which marks an absent row, and depends on the
 * item's number, so an item at the wrong offset fails. */
static inline void compute_checksums(const void *items, size_t size, size_t count, const uint32_t *numbers,
                                     uint32_t *checksums) {
    uint64_t states[CHECKSUM_LANE_COUNT];
    for (size_t i = 0; i < count; i++) states[i] = (uint64_t)numbers[i] + 1;
    size_t offset = 0;
    for (; size - offset >= 8; offset += 8)
#pragma GCC unroll 8
        for (size_t i = 0; i < count; i++) states[i] = extend_checksum(states[i], (const char *)items + i * size + offset, 8);
    for (size_t i = 0; offset < size && i < count; i++)
        states[i] = extend_checksum(states[i], (const char *)items + i * size + offset, size - offset);
    for (size_t i = 0; i < count; i++) checksums[i] = (uint32_t)states[i] ? (uint32_t)states[i] : 1;
}

static inline uint32_t compute_checksum(const void *item, size_t size, uint32_t number) {
    uint32_t checksum;
    compute_checksums(item, size, 1, &number, &checksum);
    return checksum;
}

/* One checksum per CHECKSUM_BLOCK_BYTES of `content`. `checksums` is NULL for content that no file backs. */
typedef struct {
    const char *content;
    size_t size;
    const uint32_t *checksums;
} BlockChecksums;

static inline size_t count_blocks(size_t size) { return (size + CHECKSUM_BLOCK_BYTES - 1) / CHECKSUM_BLOCK_BYTES; }

#ifdef __x86_64__
/* Assembly, because the intrinsic cannot be inlined into code that is compiled for every x86-64 CPU. */
static inline uint64_t extend_crc32c(uint64_t state, const char *bytes) {
    __asm__("crc32q %1, %0" : "+r"(state) : "m"(*(const char(*)[8])bytes));
    return state;
}

/* One CRC32C per cache line, so that their latencies overlap. The odd factors keep any change of one CRC visible. */
static inline uint32_t compute_block_crc32c(const char *bytes, size_t block) {
    enum { LINE_BYTES = 64, LINE_COUNT = CHECKSUM_BLOCK_BYTES / LINE_BYTES };
    uint32_t checksum = 0;
#pragma GCC unroll 4
    for (size_t line = 0; line < LINE_COUNT; line++) {
        uint64_t state = (uint32_t)~block;
#pragma GCC unroll 8
        for (size_t offset = 0; offset < LINE_BYTES; offset += 8) state = extend_crc32c(state, bytes + line * LINE_BYTES + offset);
        checksum = checksum * UINT32_C(0x9e3779b1) + (uint32_t)state;
    }
    return checksum;
}
#endif

/* The result depends on the CPU, so it is never stored. Without a CRC32C instruction, `compute_checksum` is faster. */
static inline uint32_t compute_block_checksum(const char *bytes, size_t remaining_size, size_t block) {
    if (__builtin_expect(remaining_size < CHECKSUM_BLOCK_BYTES, false)) return compute_checksum(bytes, remaining_size, block);
#ifdef __x86_64__
    if (__builtin_expect(__builtin_cpu_supports("sse4.2"), true)) return compute_block_crc32c(bytes, block);
#endif
    return compute_checksum(bytes, CHECKSUM_BLOCK_BYTES, block);
}

/* Prefetches `address`, and all that `verify_blocks` reads for it. */
static inline void prefetch_block(const BlockChecksums *blocks, const void *address) {
    __builtin_prefetch(address);
    if (!blocks->checksums) return;
    size_t block = ((const char *)address - blocks->content) / CHECKSUM_BLOCK_BYTES;
    for (size_t offset = 0; offset < CHECKSUM_BLOCK_BYTES; offset += 64)
        __builtin_prefetch(blocks->content + block * CHECKSUM_BLOCK_BYTES + offset);
    __builtin_prefetch(blocks->checksums + block);
}

/* Call it after reading [start, stop), so that it also detects damage during the read. */
static inline bool verify_blocks(const BlockChecksums *blocks, const void *start, const void *stop) {
    if (!blocks->checksums) return true;
    size_t stop_block = count_blocks((const char *)stop - blocks->content);
    bool is_intact = true;
    for (size_t block = ((const char *)start - blocks->content) / CHECKSUM_BLOCK_BYTES; block < stop_block; block++) {
        size_t offset = block * CHECKSUM_BLOCK_BYTES;
        is_intact &= compute_block_checksum(blocks->content + offset, blocks->size - offset, block) == blocks->checksums[block];
    }
    return is_intact;
}
