/* The word keys that a search looks up. No function here needs the GIL. */
#pragma once

#include "keys.h"

/* A term is alternative readings, with NEXT_READING between them. A reading is the hashes of adjacent word keys.
 * The other markers precede a hash. terms/text.py repeats the values. */
enum {
    NEXT_READING,
    WHOLE_AMOUNT,      /* As SEPARATE_AMOUNT, and no fraction follows the key */
    SEPARATE_AMOUNT,   /* The key is no group of a longer number */
    ACCOUNT_OR_AMOUNT, /* As SEPARATE_AMOUNT where the text reads as an amount */
    ALTERNATIVE,       /* The hash may take the place of the previous one */
    MARKER_COUNT,
};
enum { MAX_IDENTIFIER_HASHES = 3 };

/* A key of the word or identifier that the code points [start, stop) of the source text spell. */
typedef struct {
    uint64_t hash, start, stop;
} SourceKey;

/* Appends SourceKeys to `output`. */
void find_identifiers(const Text *query, Buffer *output);

/* Returns the end of the longest possible identifier that starts at `first`, or NULL. */
const Word *find_run_stop(const Word *first);

/* Sets the hashes under which documents have the identifier [first, stop), and returns their number. */
size_t hash_identifier(const Word *first, const Word *stop, uint64_t hashes[MAX_IDENTIFIER_HASHES]);

/* Appends the term's values to `output`. */
void hash_term(const Text *term, Buffer *output);

/* `terms` holds each term's value count and then its values. Appends one byte per term to `output`: 1 if `text`
 * contains any of its readings, else 0. */
void match_terms(const Text *text, const uint64_t *terms, const uint64_t *terms_end, Buffer *output);
