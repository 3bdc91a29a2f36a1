/* The hit block format, written by the scan module and parsed by the hits module.
 *
 *   block = query_count:u32 query*
 *   query = hit_count:u32 hit*          hits are ordered by score descending, then by id
 *   hit   = score:f32 dense_score:f32 row:u32 shard:u16 matched_terms:u16 id_length:u16 id:UTF-8
 *
 * Bit i of `matched_terms` is set if the document has the query's i-th scored term.
 * Fields are little-endian and unaligned.
 */
#pragma once

#include <stdint.h>
#include <string.h>

_Static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "hit blocks require a little-endian CPU");

typedef struct __attribute__((packed)) {
    float score, dense_score;
    uint32_t row;
    uint16_t shard, matched_terms, id_length;
} HitHeader;

static inline char *write_count(char *output, uint32_t count) {
    memcpy(output, &count, sizeof count);
    return output + sizeof count;
}

static inline char *write_hit(char *output, HitHeader header, const char *id) {
    memcpy(output, &header, sizeof header);
    memcpy(output + sizeof header, id, header.id_length);
    return output + sizeof header + header.id_length;
}

/* Byte order of UTF-8 equals code point order, so this agrees with Python's string comparison. */
static inline int compare_ids(const char *left, size_t left_length, const char *right, size_t right_length) {
    int order = memcmp(left, right, left_length < right_length ? left_length : right_length);
    return order ? order : (left_length > right_length) - (left_length < right_length);
}
