/* Reads a stored record: the MessagePack array of a `Document` in protocol/documents.py. Needs no GIL. */
#pragma once

#include "words.h"

/* Removes one string or binary value from the front of `input`. Returns false if there is none. */
static inline bool read_span(Span *input, Span *value) {
    if (!input->size) return false;
    uint8_t tag = input->data[0];
    size_t header_size = 1, size = 0;
    if ((tag & 0xe0) == 0xa0) size = tag & 0x1f;
    else if (0xd9 <= tag && tag <= 0xdb) header_size += 1 << (tag - 0xd9);
    else if (0xc4 <= tag && tag <= 0xc6) header_size += 1 << (tag - 0xc4);
    else return false;
    if (input->size < header_size) return false;
    for (size_t i = 1; i < header_size; i++) size = size << 8 | input->data[i];
    if (input->size - header_size < size) return false;
    *value = (Span){input->data + header_size, size};
    *input = (Span){value->data + size, input->size - header_size - size};
    return true;
}

/* `fields` follows `metadata`: `private` and `is_chunk` of one byte each, then `source`. Old records lack them.
 * The value is OWN_CASE_SOURCE of protocol/chunk_ids.py. */
static inline bool has_own_case_source(Span fields) {
    return fields.size >= 6 && !memcmp(fields.data + 2, "\xa3row", 4);
}

/* The `case_id` in the metadata of a record that `is_caseless` names its row, and no case. */
static inline bool read_record(Span record, Span *text, Span *metadata, bool *is_caseless) {
    if (!record.size || (record.data[0] & 0xf0) != 0x90) return false;
    Span fields = {record.data + 1, record.size - 1}, id;
    if (!read_span(&fields, &id) || !read_span(&fields, text) || !read_span(&fields, metadata)) return false;
    *is_caseless = has_own_case_source(fields);
    return true;
}
