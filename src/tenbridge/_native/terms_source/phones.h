/* The international and domestic spellings of a phone number.
 *
 * Only "+" marks a number as international. "00" may also pad an account number, and a number without a prefix may be
 * anything, so the keys that read those as phone numbers are possible keys. */
#pragma once

#include "patterns.h"

/* Returns whether `first` follows "+", as in "+49" and "+ 49". */
static inline bool follows_plus(const Word *first) {
    return first->characters[-1 - (first->characters[-1] == ' ')] == '+';
}

static inline bool starts_with_00(const Word *first) {
    return first->characters[0] == '0' && first->characters[1] == '0';
}

/* Returns whether [first, stop) is "+" or "00", a calling code and a subscriber number. */
bool is_international_number(const Word *first, const Word *stop);

/* Adds the keys that a document has for [first, stop), other than the hash of its characters. */
void add_stored_phone_keys(const Word *first, const Word *stop, Alternatives *keys);
/* Adds the possible key that a document has for digits that may be an international number without its "+". */
void add_unprefixed_phone_key(const Word *first, const Word *stop, Alternatives *keys);
/* Adds the keys that a search looks up for it. */
void add_phone_keys(const Word *first, const Word *stop, Alternatives *keys);
void add_possible_phone_keys(const Word *first, const Word *stop, Alternatives *keys);
