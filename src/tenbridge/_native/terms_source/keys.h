/* The keys under which a document is indexed. No function here needs the GIL.
 * Hashes and key rules are part of the segment format and of the protocol between sites. */
#pragma once

#include "words.h"

/* Ordered by field, then value, so a range of numbers or dates is a range of keys. */
typedef struct {
    uint64_t field, value;
} Key;

typedef struct {
    uint64_t field, low, high;
} KeyRange;

/* The low KIND_BITS of `field`. Words have field 0; the others add the hash of a metadata field's name.
 * `terms/conditions.py` repeats the kinds, and `metadata_keys.c` describes their values. */
enum { WORD_KIND, STRING_KIND, NUMBER_KIND, DATE_KIND, BOOLEAN_KIND, NULL_KIND, DIGITS_KIND, ARRAY_KIND };
enum { KIND_BITS = 3 };

/* The value of a key of WORD_KIND that stands for the words [start, stop) of a text. */
typedef struct {
    uint64_t hash;
    uint32_t start, stop;
} WordKey;

typedef void (*WordKeyConsumer)(void *context, WordKey key);
typedef void (*KeyConsumer)(void *context, KeyRange range);

static inline int compare_keys(Key left, Key right) {
    if (left.field != right.field) return left.field < right.field ? -1 : 1;
    return (left.value > right.value) - (left.value < right.value);
}

/* Emits every word, amount and address, and every run of words that could be one identifier, ordered by start. */
void emit_text_keys(const Text *text, WordKeyConsumer consume, void *context);
