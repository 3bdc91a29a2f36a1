/* Folds text and splits it into words, in linear time and without the GIL. */
#pragma once

#include "buffer.h"

enum { MIN_CHECKED_DIGITS = 6, ARABIC_KAF = 0x643, PERSIAN_KAF = 0x6a9 };

/* `FoldingTable` of encoder/folding.py, for the code points below `size`. */
typedef struct {
    const uint8_t *classes;
    const uint32_t *offsets, *replacements;
    size_t size, replacement_count;
} FoldingTable;

typedef struct {
    const uint8_t *data;
    size_t size;
} Span;

/* How closely the characters between two words bind them into one identifier, in ascending order. */
typedef enum {
    NOT_JOINED,
    SPACE_JOINED, /* Whitespace, also around a dash or a slash, or one underscore */
    DOT_JOINED,   /* One dot or slash */
    DASH_JOINED,  /* One dash, or a bracket of an area code or a check character */
} Joint;

typedef struct {
    const uint32_t *characters;
    uint64_t hash;
    uint32_t length, digit_count;
    uint32_t separator;    /* The only character between the previous word and this one, or 0 */
    uint8_t joint;         /* To the previous word */
    bool is_group;         /* It can be part of an identifier: ASCII, with a digit or at most four letters */
    bool continues_amount; /* It is a later word of an amount that is no part of an identifier */
    bool is_capitalized;   /* Folding changed its first character, as it does an upper-case letter */
} Word;

/* Start zeroed, and end with free_text. Empty words precede `words` and follow `end`, and a zero precedes and
 * follows the characters, so patterns can look at neighbours without checking bounds. */
typedef struct {
    const Word *words, *end;
    bool has_zero_width_space; /* Or a zero-width non-joiner, which parse_text treats alike */
    Buffer characters, source_indexes, word_buffer;
} Text;

/* `content` is UTF-8. Reuses the buffers of `text`, and returns false when out of memory. */
bool parse_text(Text *text, Span content, const FoldingTable *table, bool splits_at_zero_width_space);
/* The first step of parse_text: sets the characters, but not the words. */
bool fold_text(Text *text, Span content, const FoldingTable *table, bool splits_at_zero_width_space);
void free_text(Text *text);

/* Continues a word's hash with the folded characters [first, stop). */
uint64_t hash_word(const FoldingTable *table, uint64_t hash, const uint32_t *first, const uint32_t *stop);

enum { MAX_ALPHABET_SIZE = 256 };
/* Sets the folded letters of the script of `letter`, and returns their number. */
size_t list_alphabet(const FoldingTable *table, uint32_t letter, uint32_t *alphabet);

/* Set in an element of `source_indexes` if folding changed the character. */
#define CHANGED_CHARACTER (UINT32_C(1) << 31)

/* Returns the index of the code point of `content` that gave the folded `character`. */
static inline size_t get_source_index(const Text *text, const uint32_t *character) {
    return ((const uint32_t *)text->source_indexes.data)[character - (const uint32_t *)text->characters.data] &
           ~CHANGED_CHARACTER;
}

static inline bool is_ascii_digit(uint32_t character) { return character - '0' < 10; }

static inline bool is_any_of(uint32_t character, const char *characters) {
    for (; *characters; characters++)
        if (character == (uint32_t)*characters) return true;
    return false;
}

static inline bool is_number(const Word *word, size_t min_length, size_t max_length) {
    return word->digit_count == word->length && min_length <= word->length && word->length <= max_length;
}

/* As the last word of "A123456(7)" is. */
static inline bool is_check_character(const Word *word) {
    return word->separator == '(' && word->length == 1 && word->characters[1] == ')' &&
           word[-1].digit_count >= MIN_CHECKED_DIGITS;
}
