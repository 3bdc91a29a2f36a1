#include "key_table.h"

_Static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "entries hold the low bytes of a difference");

/* A lookup decodes half a block on average, and each block costs a KeyBlock. */
enum { KEY_BLOCK_BYTES = 384 };

KeyCursor seek_key(const KeyTable *table, Key key, const BlockChecksums *checksums, bool *is_damaged) {
    if (!table->block_count) return (KeyCursor){.postings = table->end, table->end, table->end};
    const KeyBlock *found = table->blocks;
    for (size_t count = table->block_count; count > 1; count -= count / 2) {
        __builtin_prefetch(found + count / 4), __builtin_prefetch(found + count / 2 + count / 4);
        found += compare_keys(found[count / 2].previous_key, key) < 0 ? count / 2 : 0;
    }
    KeyBlock block = *found;
    const uint8_t *start = block.offset < (size_t)(table->end - table->entries) ? table->entries + block.offset : table->end;
    /* Any block before `key` gives the right result, whatever else the search has read. */
    bool is_before = found == table->blocks || compare_keys(block.previous_key, key) < 0;
    *is_damaged |= checksums->checksums && !(is_before && verify_blocks(checksums, found, found + 1));
    return (KeyCursor){block.previous_key, start, start, table->end};
}

void write_key_entry(KeyWriter *writer, Output *output, Key key) {
    size_t size = writer->postings.size;
    if (!size) return;
    Key previous_key = writer->previous_key;
    if (output->size >= writer->next_block_offset) {
        append_bytes(&writer->blocks, &(KeyBlock){previous_key, output->size}, sizeof(KeyBlock));
        writer->next_block_offset = output->size + KEY_BLOCK_BYTES;
    }
    bool has_new_field = key.field != previous_key.field, has_new_value = has_new_field && key.value != previous_key.value;
    uint64_t difference = has_new_field ? key.field - previous_key.field : key.value - previous_key.value;
    int last_byte = (63 - __builtin_clzll(difference | 1)) / 8;
    uint8_t header[KEY_TABLE_SLACK], *next = header + 1;
    header[0] = (size <= MAX_TAG_SIZE ? size << SIZE_SHIFT : 0) | has_new_value * NEW_VALUE | has_new_field * NEW_FIELD | last_byte;
    if (size > MAX_TAG_SIZE) next = encode_varint(next, size);
    memcpy(next, &difference, sizeof difference), next += last_byte + 1;
    if (has_new_value) memcpy(next, &key.value, sizeof key.value), next += sizeof key.value;
    write_bytes(output, header, next - header);
    write_bytes(output, writer->postings.data, size);
    writer->previous_key = key, writer->previous_row = writer->postings.size = 0;
}

size_t finish_key_table(KeyWriter *writer, Output *output) {
    size_t block_count = writer->blocks.size / sizeof(KeyBlock);
    write_padding(output, _Alignof(KeyBlock));
    write_buffer(output, &writer->postings);
    write_buffer(output, &writer->blocks);
    return block_count;
}
