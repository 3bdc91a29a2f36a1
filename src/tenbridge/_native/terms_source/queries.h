/* The word keys that a search looks up. No function here needs the GIL.
 *
 * An exact key gives a hit. A possible key stands for a reading that may be wrong, and gives only a notice. */
#pragma once

#include "keys.h"
#include "patterns.h"

/* A term is alternative readings, with NEXT_READING between them. A reading is the hashes of adjacent word keys.
 * The other markers precede a hash. terms/text.py repeats the values. */
enum {
    NEXT_READING,
    WHOLE_AMOUNT,      /* As SEPARATE_AMOUNT, and no fraction follows the key */
    SEPARATE_AMOUNT,   /* The key is no group of a longer number */
    ACCOUNT_OR_AMOUNT, /* As SEPARATE_AMOUNT where the text reads as an amount */
    ALTERNATIVE,       /* The hash may take the place of the previous one */
    GROUP_RANGE,       /* Precedes an amount's marker: the key may also be some groups of a spaced amount */
    MARKER_COUNT,
};

/* Returns the end of the step of a reading that starts at `value`: its markers, and its alternative hashes. */
static inline const uint64_t *find_step_stop(const uint64_t *value, const uint64_t *stop) {
    for (value++; value < stop && (value[-1] < MARKER_COUNT || *value == ALTERNATIVE);) value++;
    return value;
}

/* A key of the word or identifier that the code points [start, stop) of the source text spell. */
typedef struct {
    uint64_t hash, start, stop;
} SourceKey;

/* Appends the SourceKeys of the exact keys to `output`. `is_possible` adds the possible keys. */
void find_identifiers(const Text *query, bool is_possible, Buffer *output);

/* Returns the end of the longest possible identifier that starts at `first`, or NULL. */
const Word *find_run_stop(const Word *first);

/* Adds the keys under which documents have the identifier [first, stop). `is_possible` adds its possible keys too. */
void add_identifier_keys(const Word *first, const Word *stop, bool is_possible, Alternatives *keys);

/* Appends the term's values to `output`. With `is_possible`, they also match its uncertain readings. */
void hash_term(const Text *term, bool is_possible, Buffer *output);

/* `terms` holds each term's value count and then its values. Appends one byte per term to `output`: 1 if `text`
 * contains any of its readings, else 0. */
void match_terms(const Text *text, const uint64_t *terms, const uint64_t *terms_end, Buffer *output);
