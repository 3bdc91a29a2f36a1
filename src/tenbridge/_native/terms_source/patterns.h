/* The spellings of several words that documents, queries and terms recognise alike.
 *
 * A range of words is [first, stop). A `find_*_stop` function returns NULL unless its pattern starts at `first`. */
#pragma once

#include "words.h"

enum { MIN_DIGITS = 4, MIN_LENGTH = 6, MAX_LENGTH = 40, MAX_GROUPS = 12 };
/* A word with letters and fewer digits, such as "Q3", is no group of a number with letters attached. */
enum { MIN_ATTACHED_GROUP_DIGITS = 3 };
enum { MIN_PHONE_DIGITS = 10, CARD_GROUPS = 4, CARD_GROUP_DIGITS = 4 };

typedef struct {
    const Word *integer_stop, *stop;
    /* Equal to the hash of the plain digits. `hash` differs if the fraction is not zero. */
    uint64_t integer_hash, hash;
    size_t integer_digit_count;
    bool is_spaced; /* As in "73 710,00", which may also be two numbers */
} Amount;

/* The hashes of a number that starts with "+", in its other spellings. */
typedef struct {
    uint64_t international_hash; /* Without the "(0)" of "+44 (0)20" */
    uint64_t prefixed_hash;      /* With "00" for the "+" */
    uint64_t domestic_hash;      /* As it is dialled in its country */
    uint64_t subscriber_hash;    /* See hash_subscriber_number */
} PhoneNumber;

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

/* Reads a number with thousands separators, or a fraction of one or two digits. "2.0" needs a currency. */
bool read_amount(const Word *first, Amount *amount);
/* A short number has this key where it is a group of an amount, so that "$50" does not select every "$12.50". */
uint64_t hash_amount_group(const Word *word);
static inline bool may_be_amount_group(const Word *word) { return is_number(word, 1, 3); }
/* Returns whether `word` is digits with a currency before or after them, as "EUR950" is. */
bool has_attached_currency(const Word *word);
uint64_t hash_attached_currency(const Word *word);
/* Returns whether a currency follows `word` and belongs to no later number. */
bool precedes_currency(const Word *word);
bool follows_currency(const Word *word);
bool has_adjacent_currency(const Word *first, const Word *stop);
/* Returns whether a dash, dot or slash attaches [first, stop) to a word with a digit. */
bool has_attached_number(const Word *first, const Word *stop);

/* Two letters and two digits start an IBAN. It ends at the length that its country prescribes. A word that is an
 * identifier by itself, such as a VAT number, starts a longer IBAN only if the checksum is valid. */
bool has_iban_prefix(const Word *word);
const Word *find_iban_stop(const Word *first);
bool has_iban_checksum(const Word *first, const Word *stop);

/* A date, a range of two dates, or a time. */
const Word *find_date_stop(const Word *first);

/* The separators of an address matter, so hash_address includes them. */
const Word *find_ip_address_stop(const Word *first);
const Word *find_email_address_stop(const Word *first);
uint64_t hash_address(const Word *first, const Word *stop);

/* Requires a "+": a number that starts with "00" may be a zero-padded account. */
bool read_phone_number(const Word *first, const Word *stop, PhoneNumber *number);
/* Returns the key that a domestic number, which starts with 0, shares with its international spelling. */
uint64_t hash_subscriber_number(const Word *first, const Word *stop);
