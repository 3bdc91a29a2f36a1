#include "phones.h"

#include "hash.h"

/* Of an international number without its "+" or "00". */
enum { MIN_PHONE_DIGITS = 10, MAX_PHONE_DIGITS = 16 };
/* Of a domestic number without its trunk prefix. Zone 7 has 10, after the trunk prefix 8. */
enum { MIN_NATIONAL_DIGITS = 8, MAX_NATIONAL_DIGITS = 11, ZONE_7_DIGITS = 10 };

static const char TWO_DIGIT_CALLING_CODES[] =
    " 20 27 30 31 32 33 34 36 39 40 41 43 44 45 46 47 48 49 51 52 53 54 55 56 57 58 60 61 62 63 64 65 66 81 82 84 86"
    " 90 91 92 93 94 95 98 ";

static const char TEN_DIGIT_CALLING_CODES[] = " 45 47 65 220 238 248 297 354 501 592 673 679 960 ";

/* The calling code is [code, code_end). The zero of "+44 (0)20" and "+39 06" lies between it and the subscriber number,
 * [subscriber, end). The pointers refer to `digits`. */
typedef struct {
    Characters digits;
    const uint32_t *code, *code_end, *subscriber, *end;
} PhoneNumber;

static bool copy_digits(const Word *first, const Word *stop, Characters *digits) {
    for (const Word *word = first; word < stop; word++)
        if (word->digit_count < word->length) return false;
    return copy_characters(first, stop, digits);
}

/* Reads `number->digits`, after the first `prefix_length`, as an international number. */
static bool split_number(PhoneNumber *number, size_t prefix_length) {
    size_t length = number->digits.length;
    if (length < prefix_length + MIN_PHONE_DIGITS || length > prefix_length + MAX_PHONE_DIGITS) return false;
    const uint32_t *code = number->code = number->digits.values + prefix_length;
    number->code_end = code + (is_any_of(*code, "17") ? 1 : is_listed(TWO_DIGIT_CALLING_CODES, code, 2) ? 2 : 3);
    number->subscriber = number->code_end + (*number->code_end == '0');
    number->end = number->digits.values + length;
    return *code != '0';
}

static bool read_international_number(const Word *first, const Word *stop, PhoneNumber *number) {
    return (follows_plus(first) || starts_with_00(first)) && copy_digits(first, stop, &number->digits) &&
           split_number(number, starts_with_00(first) ? 2 : 0);
}

bool is_international_number(const Word *first, const Word *stop) {
    PhoneNumber number;
    return read_international_number(first, stop, &number);
}

static uint64_t hash_prefix(const char *prefix) {
    uint64_t hash = HASH_SEED;
    while (*prefix) hash = extend_hash(hash, *prefix++);
    return hash;
}

static uint64_t append_subscriber(uint64_t hash, const PhoneNumber *number) {
    return hash_characters(hash, number->subscriber, number->end - number->subscriber);
}

static uint64_t hash_calling_code(const char *prefix, const PhoneNumber *number) {
    return hash_characters(hash_prefix(prefix), number->code, number->code_end - number->code);
}

static const char *get_trunk_prefix(const PhoneNumber *number) {
    if (number->code[0] == '1') return "";
    if (number->code[0] == '7') return "8";
    return number->code[0] == '3' && number->code[1] == '6' ? "06" : "0";
}

static uint64_t hash_domestic_number(const PhoneNumber *number) {
    return append_subscriber(hash_prefix(get_trunk_prefix(number)), number);
}

/* Continues `hash` with the national number: the domestic spelling without its leading 0 or 8. */
static uint64_t append_national_number(uint64_t hash, const PhoneNumber *number) {
    const char *trunk_prefix = get_trunk_prefix(number);
    return append_subscriber(*trunk_prefix && trunk_prefix[1] ? extend_hash(hash, trunk_prefix[1]) : hash, number);
}

/* The seeds of the keys under which a domestic spelling finds a number with "+" or "00", whatever its calling code. */
static uint64_t hash_plus_seed(void) { return hash_prefix("+"); }
static uint64_t hash_00_seed(void) { return extend_hash(HASH_SEED, PREFIXED_PHONE_SALT); }

void add_stored_phone_keys(const Word *first, const Word *stop, Alternatives *keys) {
    PhoneNumber number;
    if (!read_international_number(first, stop, &number)) return;
    /* A search takes so short a number for no phone number, but for one without its padding. */
    if (number.end - number.subscriber < MIN_NATIONAL_DIGITS)
        add_alternative(keys, append_subscriber(hash_unprefixed_seed(), &number));
    if (!follows_plus(first)) {
        add_alternative(keys, append_national_number(hash_00_seed(), &number));
        return;
    }
    add_alternative(keys, append_subscriber(hash_calling_code("", &number), &number));
    /* Only the trunk prefix 0 is shared by several calling codes. */
    bool is_shared = *get_trunk_prefix(&number) == '0';
    add_alternative(keys, is_shared ? append_national_number(hash_plus_seed(), &number) : hash_domestic_number(&number));
}

/* Spreadsheets and mobile networks omit the "+". Other lengths are left to accounts, cards and times in milliseconds.
 * The zones 1 and 7, whose calling codes have one digit, have national numbers of one length. */
static bool read_unprefixed_number(const Word *first, const Word *stop, PhoneNumber *number) {
    if (!copy_digits(first, stop, &number->digits)) return false;
    size_t length = number->digits.length;
    return length > MIN_PHONE_DIGITS && length < MAX_PHONE_DIGITS - 2 && split_number(number, 0) &&
           (number->code_end > number->code + 1 || length == 1 + ZONE_7_DIGITS);
}

/* Ten digits are mostly an account, so only the calling codes whose numbers usually have that length count. */
static bool read_short_unprefixed_number(const Word *first, const Word *stop, PhoneNumber *number) {
    return copy_digits(first, stop, &number->digits) && number->digits.length == MIN_PHONE_DIGITS && split_number(number, 0) &&
           is_listed(TEN_DIGIT_CALLING_CODES, number->code, number->code_end - number->code);
}

void add_unprefixed_phone_key(const Word *first, const Word *stop, Alternatives *keys) {
    PhoneNumber number;
    if (read_unprefixed_number(first, stop, &number) || read_short_unprefixed_number(first, stop, &number))
        add_alternative(keys, append_national_number(hash_unprefixed_seed(), &number));
}

static void add_spellings(const PhoneNumber *number, Alternatives *keys) {
    add_alternative(keys, append_subscriber(hash_calling_code("", number), number));
    add_alternative(keys, hash_domestic_number(number));
    uint64_t prefix_hash = hash_calling_code("00", number);
    add_alternative(keys, append_subscriber(prefix_hash, number));
    if (*get_trunk_prefix(number) == '0') add_alternative(keys, append_subscriber(extend_hash(prefix_hash, '0'), number));
}

void add_phone_keys(const Word *first, const Word *stop, Alternatives *keys) {
    PhoneNumber number;
    const Characters *digits = &number.digits;
    if (follows_plus(first) && read_international_number(first, stop, &number))
        add_spellings(&number, keys);
    else if (first->characters[0] == '0' && copy_digits(first, stop, &number.digits) &&
             digits->length > MIN_NATIONAL_DIGITS && digits->values[1] != '0')
        add_alternative(keys, hash_characters(hash_plus_seed(), digits->values + 1, digits->length - 1));
}

void add_possible_phone_keys(const Word *first, const Word *stop, Alternatives *keys) {
    PhoneNumber number;
    if (read_international_number(first, stop, &number)) {
        add_spellings(&number, keys);
        /* About half of all countries have no trunk prefix, and a spreadsheet drops a leading zero. */
        add_alternative(keys, append_subscriber(HASH_SEED, &number));
        return;
    }
    if (!copy_digits(first, stop, &number.digits) || number.digits.length < MIN_NATIONAL_DIGITS) return;
    const uint32_t *digits = number.digits.values;
    size_t length = number.digits.length;
    bool has_zero = digits[0] == '0';
    if (has_zero || length <= MAX_NATIONAL_DIGITS) {
        add_alternative(keys, hash_characters(hash_00_seed(), digits + has_zero, length - has_zero));
        add_alternative(keys, hash_characters(hash_plus_seed(), digits + has_zero, length - has_zero));
    }
    if (digits[0] == '8' && length == 1 + ZONE_7_DIGITS) {
        add_alternative(keys, hash_characters(hash_00_seed(), digits + 1, ZONE_7_DIGITS));
        add_unpadded_key(digits + 1, ZONE_7_DIGITS, keys);
    }
    if (read_unprefixed_number(first, stop, &number)) {
        add_alternative(keys, hash_domestic_number(&number));
        add_alternative(keys, append_subscriber(HASH_SEED, &number));
        add_alternative(keys, append_national_number(hash_00_seed(), &number));
    }
}
