/* The keys of a document's metadata and of a filter's values. No function here needs the GIL. */
#pragma once

#include "keys.h"

/* Start with `table`, `consume` and `context` set and the rest zeroed, and end with free_metadata_reader. */
typedef struct {
    const FoldingTable *table;
    KeyConsumer consume;
    void *context;
    bool emits_identifiers;
    const char *omitted_field; /* The name of a field that gets no keys, or NULL */
    bool has_failed;           /* Out of memory */
    uint64_t field;
    Buffer value;
    Text text;
} MetadataReader;

/* Emits the scalars of a compact JSON object that are values of its fields or elements of such arrays.
 * Each is indexed under `low`, and equals the values up to `high`: a date without a time is its whole day.
 * A field that holds an array also emits the value 0 of ARRAY_KIND. A string also emits its *exact key*, a hash of
 * its bytes, under that kind, because the key of STRING_KIND tells its spellings apart only by the same hash's low 24 bits.
 *
 * With `emits_identifiers`, also emits the identifiers in each field's strings and numbers, at any depth, and
 * for each item of a string that may be a list, a key of ARRAY_KIND with all bits of the spelling mask set. */
void emit_metadata_keys(MetadataReader *reader, Span json);
void free_metadata_reader(MetadataReader *reader);

/* The key of an identifier in metadata has the identifier's hash in `field`, and the hash of the field's name in
 * `value`. So one range finds it in every field, and a search skips the fields that its caller may not see.
 * `terms/conditions.py` repeats this function. */
static inline uint64_t create_identifier_field(uint64_t hash) { return (hash >> KIND_BITS | 1) << KIND_BITS; }

static inline bool is_identifier_key(Key key) { return key.field && key.field % (1 << KIND_BITS) == WORD_KIND; }
