/* The spellings of several words that documents, queries and terms recognise alike.
 *
 * A range of words is [first, stop). A `find_*_stop` function returns NULL unless its pattern starts at `first`. */
#pragma once

#include "words.h"

enum { MIN_DIGITS = 4, MIN_LENGTH = 6, MAX_LENGTH = 40, MAX_GROUPS = 12 };
/* A word with letters and fewer digits, such as "Q3", is no group of a number with letters attached. */
enum { MIN_ATTACHED_GROUP_DIGITS = 3 };
/* Among other numbers, a part with this many digits is an identifier by itself too. */
enum { MIN_STANDALONE_DIGITS = 8 };
enum { CARD_GROUPS = 4, CARD_GROUP_DIGITS = 4, MAX_ALTERNATIVES = 16 };
/* Above every code point, so that no word has the hash of a derived key. */
enum { AMOUNT_PREFIX_SALT = 0x300000, PREFIXED_PHONE_SALT, DATE_SALT, POSSIBLE_DATE_SALT, UNPREFIXED_SALT, IPV6_SALT };

typedef struct {
    const Word *integer_stop, *stop;
    /* Equal to the hash of the plain digits. `hash` differs if the fraction is not zero. */
    uint64_t integer_hash, hash;
    size_t integer_digit_count;
    bool is_spaced; /* As in "73 710,00", which may also be two numbers */
} Amount;

/* Keys of one value, any of which a document may have. */
typedef struct {
    uint64_t hashes[MAX_ALTERNATIVES];
    size_t count;
} Alternatives;

static inline void add_alternative(Alternatives *alternatives, uint64_t hash) {
    for (size_t i = 0; i < alternatives->count; i++)
        if (alternatives->hashes[i] == hash) return;
    if (alternatives->count < MAX_ALTERNATIVES) alternatives->hashes[alternatives->count++] = hash;
}

typedef struct {
    uint32_t values[MAX_LENGTH];
    size_t length;
} Characters;

typedef struct {
    uint64_t hash; /* Of the concatenation */
    size_t length, digit_count;
} JoinedWords;

uint64_t hash_characters(uint64_t hash, const uint32_t *characters, size_t length);
uint64_t extend_word_hash(uint64_t hash, const Word *first, const Word *stop);
JoinedWords join_words(const Word *first, const Word *stop);

static inline bool is_identifier(JoinedWords words) {
    return words.digit_count >= MIN_DIGITS && words.length >= MIN_LENGTH;
}

size_t count_leading_digits(const Word *word);
size_t count_trailing_digits(const Word *word);
unsigned parse_digits(const uint32_t *digits, size_t count);
/* Returns whether `word` starts with one to four digits whose value is within the bounds. */
bool has_value(const Word *word, unsigned minimum, unsigned maximum);
/* Spaces surround each entry of `list`, which may be NULL. */
bool is_listed(const char *list, const uint32_t *characters, size_t length);
/* Concatenates the words. Returns false if they have more than MAX_LENGTH characters. */
bool copy_characters(const Word *first, const Word *stop, Characters *output);

/* The seed of the possible key of a number without its prefix: padding zeros, or a calling code without "+". */
uint64_t hash_unprefixed_seed(void);
/* Returns the number of zeros that start `length` digits. */
size_t count_leading_zeros(const uint32_t *digits, size_t length);
/* Adds that key for `length` digits without their leading zeros, unless too few remain. */
void add_unpadded_key(const uint32_t *digits, size_t length, Alternatives *keys);

/* Returns whether `separator` precedes `word`, with a digit on each side. */
static inline bool continues_digits(const Word *word, uint32_t separator) {
    return word->separator == separator && is_ascii_digit(word->characters[-2]) && is_ascii_digit(word->characters[0]);
}

/* Reads a number with thousands separators, or a fraction of one or two digits. "2.0" needs a currency. */
bool read_amount(const Word *first, Amount *amount);
/* A short number has this key where it is a group of an amount, so that "$50" does not select every "$12.50". */
uint64_t hash_amount_group(const Word *word);
static inline bool may_be_amount_group(const Word *word) { return is_number(word, 1, 3); }
/* The possible key of the "1 250" in "1 250 120". A prefix with MIN_LENGTH digits has the key of a run instead. */
uint64_t hash_amount_prefix(uint64_t integer_hash);
/* Returns whether `word` is digits with a currency before or after them, as "EUR950" is. */
bool has_attached_currency(const Word *word);
uint64_t hash_attached_currency(const Word *word);
/* Returns whether a currency follows `word` and belongs to no later number. */
bool precedes_currency(const Word *word);
bool follows_currency(const Word *word);
bool has_adjacent_currency(const Word *first, const Word *stop);
/* Returns whether a dash, dot or slash attaches [first, stop) to a word with a digit. */
bool has_attached_number(const Word *first, const Word *stop);

/* The separators of an address matter, so hash_address includes them. */
const Word *find_ip_address_stop(const Word *first);
const Word *find_email_address_stop(const Word *first);
uint64_t hash_address(const Word *first, const Word *stop);
/* Returns the end of an IPv6 address of at least two words, or NULL. All its spellings have one `hash`. */
const Word *read_ipv6_address(const Word *first, uint64_t *hash);

/* A name that is also written without its punctuation, such as "O'Dwyer", "S.A." and "A/S". */
const Word *find_punctuated_stop(const Word *first);
/* As "d'une" is, which differs from "dune". */
bool is_elision(const Word *first);
