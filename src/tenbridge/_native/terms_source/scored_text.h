/* The terms by which hybrid ranking scores a text. No function here needs the GIL.
 * The rules are part of the segment format, of the model file format and of the protocol between sites. */
#pragma once

#include "hash.h"
#include "scored_terms.h"
#include "words.h"

typedef enum {
    STEM_TERM,  /* Every word but a stop word has one. */
    FORM_TERM,  /* The word itself, if it differs from its stem. */
    /* Parts of a name that a misspelling may leave intact. Far fewer other names share the long ones. */
    LONG_FUZZY_TERM,
    FUZZY_TERM,
} TermKind;

/* A distinct term of a text, which first occurs in the words [first, stop). */
typedef struct {
    uint64_t hash;
    const Word *first, *stop;
    uint32_t frequency;
    TermKind kind;
    bool is_word_key; /* The hash is that of a word of letters. The segment builder sets it for other word keys. */
} TextTerm;

typedef struct {
    uint64_t word_hash, stem;
} CachedStem;

/* Start zeroed, and end with free_text_terms. `length` is the number of occurrences of stems. */
typedef struct {
    TextTerm *terms;
    size_t count, length, slot_count;
    uint8_t length_level;
    Buffer term_buffer, slots;
    Buffer scored_words; /* One byte per word: 1 if it has only letters, and its own hash or its form is a term */
    CachedStem *stem_cache;
} TextTerms;

/* The IDF of a hash is the highest of its `IDF_ROW_COUNT` codes, times IDF_STEP. See encoder/lexical.py. */
enum { IDF_ROW_COUNT = 2, IDF_ROW_SHIFT = 24 };

typedef struct {
    const uint8_t *codes;
    size_t column_count;
    uint8_t rare_code; /* That of every unpublished term. */
    bool omits_frequent_terms;
} IdfTable;

typedef struct {
    const TextTerm *term;
    float priority, weight;
    uint8_t idf_code;
} ChosenTerm;

/* Reuses the buffers of `terms`, and returns false when out of memory. Any word of a query may be a name, but in a
 * document only a capitalised one. */
bool collect_text_terms(TextTerms *terms, const Text *text, bool is_query);
void free_text_terms(TextTerms *terms);
/* Speeds up the next `text_count` texts, if they are many. */
void enable_stem_cache(TextTerms *terms, size_t text_count);

/* Returns NULL if the text lacks the term. */
TextTerm *find_text_term(const TextTerms *terms, uint64_t hash);

/* Above every code point, so that the hashes of different kinds of term differ. */
enum { FORM_SALT = 0x200000, CONSONANT_SALT, PART_SALT };

/* Returns the hash of the FORM_TERM of a word. */
static inline uint64_t hash_form(uint64_t word_hash) { return extend_hash(word_hash, FORM_SALT); }
static inline uint64_t invert_form_hash(uint64_t form_hash) { return shorten_hash(form_hash, FORM_SALT); }

uint8_t compute_impact_code(const TextTerms *terms, const TextTerm *term);

/* Sets at most MAX_QUERY_TERMS terms, ordered by hash, and returns their number.
 * The weights are relative to the sum of the stems' IDF, including that of the omitted ones. */
size_t choose_query_terms(const TextTerms *terms, const IdfTable *table, ChosenTerm *chosen);
