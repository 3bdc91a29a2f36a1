/* Names of people and companies, in the spellings that docs/how-to/screening.md lists. No function here needs the GIL.
 *
 *   table = name_count:u64 Name[name_count] NameKey*
 *
 * A table holds only hashes, and is part of the protocol between sites. It lists every word at one edit from a name's
 * word, so the term index needs no keys for names. Keys ascend by hash, and then by name. A table may come from
 * another site, so every index in it is checked where it is used. */
#pragma once

#include "lookups.h"

enum { MAX_NAME_COUNT = 1 << 12, MAX_NAME_WORDS = 31, MAX_NAME_CHARACTERS = 1 << 7, MIN_EDITED_LENGTH = 5 };

/* Equal to `NameMatch` of terms/names.py. A higher value is a closer match. */
typedef enum { NO_MATCH, FUZZY_MATCH, VARIANT_MATCH, EXACT_MATCH } NameMatch;

/* Equal to `ReadingFlag` of terms/name_readings.py, except for the last. */
typedef enum {
    NEEDS_ALL_WORDS = 1, /* It has no middle name, neither as typed nor in the document. */
    NEEDS_BOUNDARY = 2, /* No further name may be adjacent in the document. */
    HAS_NO_EDITS = 4,
    IS_VARIANT = 8,
    IS_FUZZY = 16,
    ALLOWS_ANY_GAP = 32, /* The name itself has punctuation that would otherwise end it. */
} NameFlag;

/* Bit i of a mask is the name's word i. A *part* is the words that hyphens or apostrophes join, or that touch. */
typedef struct {
    uint64_t spelling_hash;
    uint32_t words, part_starts;
    uint32_t middle_words; /* A document may lack any part of these. */
    /* Each part of these may be the family name. A document that has a boundary may lack it, if it has one of `other_words`. */
    uint32_t family_words, other_words;
    uint32_t touching_words; /* They follow the previous word without a gap, as in Chinese, and keep their order. */
    uint32_t flags;
    uint32_t owner_distance; /* A match also counts for the name that is this far before, of which it is a reading. */
} Name;

typedef enum {
    WORD_KEY,
    EDIT_KEY,
    /* The two sides of a word that a document may write with a hyphen or a space. They only select candidates. */
    PREFIX_KEY,
    SUFFIX_KEY,
    /* The first letter of a middle name. `length` is 1 if the name has only that letter. */
    INITIAL_KEY,
} NameKeyKind;

/* `hash` stands for the words from `first` to `last` of a name, joined. `length` is that of a split word's prefix.
 * In an EDIT_KEY, it is that of the letters before a required capital, or 0. */
typedef struct __attribute__((packed, aligned(4))) {
    uint64_t hash;
    uint32_t name : 12, first : 5, last : 5, kind : 3, length : 7;
} NameKey;

typedef struct {
    const Name *names;
    const NameKey *keys, *keys_end;
    size_t name_count;
} NameTable;

/* Start zeroed. */
typedef struct {
    Buffer names, keys;
} NameTableBuilder;

static inline uint32_t get_key_words(const NameKey *key) { return ((UINT32_C(2) << key->last) - 1) >> key->first << key->first; }

/* name_tables.c */

/* Returns false if `text` has no word, or exceeds the limits above. */
bool add_name(NameTableBuilder *builder, const Text *text, const FoldingTable *folding, uint32_t flags, uint32_t owner_distance);
/* Appends the table to `output`, and frees `builder`. */
void finish_name_table(NameTableBuilder *builder, Buffer *output);
/* Returns false unless the sizes are consistent. */
bool open_name_table(NameTable *table, Span content);
/* Returns the first key whose hash is not below `hash`. */
const NameKey *find_name_key(const NameTable *table, uint64_t hash);

/* name_words.c */

/* Covers the punctuation between the words [first, stop), but not the amount of whitespace. */
uint64_t hash_spelling(const Word *first, const Word *stop);
/* Returns whether the characters before `word` can be inside a name. */
bool is_name_gap(const Word *word);
/* Returns whether `word` belongs to the part of the previous word. */
bool continues_part(const Word *word);
bool has_only_whitespace_before(const Word *word);
bool is_particle(const Word *word);
bool is_title(const Word *word);
/* Returns whether `word` is a title, a role or a function word, and so no part of an adjacent name. */
bool is_context_word(const Word *word);
bool has_capital_at(const Text *text, const Word *word, size_t index);

/* name_matching.c */

/* Raises each name's element of `matches` to its best NameMatch in `text`. Returns false if that takes too many steps. */
bool match_names(const Text *text, const NameTable *table, uint8_t *matches);

/* name_lookups.c */

enum { NAME_FILTER_BITS = 20, NAME_BUCKET_COUNT = 1 << (NAME_FILTER_BITS - 6) };

typedef struct {
    uint64_t bits[NAME_BUCKET_COUNT];   /* A bit for the high NAME_FILTER_BITS of each key's hash */
    uint32_t starts[NAME_BUCKET_COUNT]; /* For each element of `bits`, the index of its first key */
} NameFilter;

/* `filter` must be zeroed. */
void fill_name_filter(NameFilter *filter, const NameTable *table);
/* Adds the rows that have every required word of some name, in any position. `filter` may be NULL. */
void add_name_rows(RowSet *rows, Segment *segments, size_t segment_count, const NameTable *table, const NameFilter *filter);
