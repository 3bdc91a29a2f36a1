#include "patterns.h"

#include <arpa/inet.h>

#include "hash.h"

enum { MAX_FRACTION_DIGITS = 2, MAX_ENTRY_LENGTH = 10 };

static const char CURRENCIES[] =
    " aed ars aud bgn brl cad chf clp cny cop czk dkk egp eur gbp hkd huf idr ils inr jpy kes krw kwd kzt mxn myr ngn"
    " nok nzd php pkr pln qar rmb ron rsd rub sar sek sgd thb twd uah usd vnd zar"
    " dollar dollars euro euros francs kr pounds rs tl zl ";

bool is_listed(const char *list, const uint32_t *characters, size_t length) {
    char entry[MAX_ENTRY_LENGTH + 3] = " ";
    if (!list || length > MAX_ENTRY_LENGTH) return false;
    for (size_t i = 0; i < length; i++) entry[i + 1] = characters[i] < 0x80 ? characters[i] : '?';
    entry[length + 1] = ' ';
    return strstr(list, entry);
}

uint64_t hash_characters(uint64_t hash, const uint32_t *characters, size_t length) {
    for (size_t i = 0; i < length; i++) hash = extend_hash(hash, characters[i]);
    return hash;
}

uint64_t extend_word_hash(uint64_t hash, const Word *first, const Word *stop) {
    for (const Word *word = first; word < stop; word++) hash = hash_characters(hash, word->characters, word->length);
    return hash;
}

JoinedWords join_words(const Word *first, const Word *stop) {
    JoinedWords words = {first->hash, first->length, first->digit_count};
    for (const Word *word = first + 1; word < stop; word++) {
        words.hash = hash_characters(words.hash, word->characters, word->length);
        words.length += word->length;
        words.digit_count += word->digit_count;
    }
    return words;
}

size_t count_leading_digits(const Word *word) {
    size_t count = 0;
    while (count < word->length && is_ascii_digit(word->characters[count])) count++;
    return count;
}

size_t count_trailing_digits(const Word *word) {
    size_t count = 0;
    while (count < word->length && is_ascii_digit(word->characters[word->length - 1 - count])) count++;
    return count;
}

unsigned parse_digits(const uint32_t *digits, size_t count) {
    unsigned value = 0;
    for (size_t i = 0; i < count; i++) value = 10 * value + digits[i] - '0';
    return value;
}

bool has_value(const Word *word, unsigned minimum, unsigned maximum) {
    size_t digit_count = count_leading_digits(word);
    if (!digit_count || digit_count > 4) return false;
    unsigned value = parse_digits(word->characters, digit_count);
    return minimum <= value && value <= maximum;
}

bool copy_characters(const Word *first, const Word *stop, Characters *output) {
    output->length = 0;
    for (const Word *word = first; word < stop; output->length += word++->length) {
        if (word->length > MAX_LENGTH - output->length) return false;
        memcpy(output->values + output->length, word->characters, word->length * sizeof *word->characters);
    }
    return true;
}

uint64_t hash_unprefixed_seed(void) { return extend_hash(HASH_SEED, UNPREFIXED_SALT); }

size_t count_leading_zeros(const uint32_t *digits, size_t length) {
    size_t count = 0;
    while (count < length && digits[count] == '0') count++;
    return count;
}

void add_unpadded_key(const uint32_t *digits, size_t length, Alternatives *keys) {
    size_t start = count_leading_zeros(digits, length);
    if (length - start >= MIN_DIGITS)
        add_alternative(keys, hash_characters(hash_unprefixed_seed(), digits + start, length - start));
}

/* Amounts */

/* Returns the digit count of a word that follows `separator`, or 0. A currency may be attached, as in "00EUR". */
static size_t measure_amount_group(const Word *word, uint32_t separator) {
    if (!continues_digits(word, separator)) return 0;
    size_t count = count_leading_digits(word);
    return count == word->length || is_listed(CURRENCIES, word->characters + count, word->length - count) ? count : 0;
}

static const Word *skip_thousands(const Word *first, size_t digit_count) {
    const Word *word = first + 1;
    uint32_t separator = word->separator;
    if (digit_count > 3) return word;
    /* In India, only the last group has three digits: 12,34,567. */
    while (separator == ',' && word - first < MAX_GROUPS && measure_amount_group(word, separator) == 2) word++;
    if (measure_amount_group(word, separator) != 3) return first + 1;
    while (word - first < MAX_GROUPS && measure_amount_group(word, separator) == 3) word++;
    return word;
}

bool read_amount(const Word *first, Amount *amount) {
    if (!first[1].digit_count || !is_any_of(first[1].separator, " ,.'")) return false;
    size_t digit_count = count_trailing_digits(first), prefix_length = first->length - digit_count;
    bool is_zero = first->characters[prefix_length] == '0';
    if (!digit_count || (is_zero && digit_count > 1)) return false;
    if (first->continues_amount || continues_digits(first, '.')) return false;
    const Word *fraction = is_zero ? first + 1 : skip_thousands(first, digit_count);
    uint32_t mark = fraction->separator;
    bool has_mark = is_any_of(mark, ",.") && (fraction == first + 1 || mark != first[1].separator);
    size_t fraction_length = has_mark ? measure_amount_group(fraction, mark) : 0;
    if (fraction_length > MAX_FRACTION_DIGITS) fraction_length = 0;
    const Word *stop = fraction + (fraction_length > 0);
    if (stop == first + 1 || continues_digits(stop, '.')) return false;
    if (prefix_length && !is_listed(CURRENCIES, first->characters, prefix_length)) return false;
    uint64_t hash = hash_characters(HASH_SEED, first->characters + prefix_length, digit_count);
    for (const Word *word = first + 1; word < fraction; word++) {
        hash = hash_characters(hash, word->characters, word->digit_count);
        digit_count += word->digit_count;
    }
    bool has_currency = prefix_length || fraction->length > fraction_length || has_adjacent_currency(first, stop);
    if (fraction_length == 1 && digit_count < 3 && !has_currency) return false;
    *amount = (Amount){fraction, stop, hash, hash, digit_count, first[1].separator == ' '};
    while (fraction_length && fraction->characters[fraction_length - 1] == '0') fraction_length--;
    if (fraction_length) amount->hash = hash_characters(extend_hash(hash, '.'), fraction->characters, fraction_length);
    return true;
}

uint64_t hash_amount_group(const Word *word) { return extend_hash(word->hash, ','); }

uint64_t hash_amount_prefix(uint64_t integer_hash) { return extend_hash(integer_hash, AMOUNT_PREFIX_SALT); }

bool has_attached_currency(const Word *word) {
    if (!word->digit_count || word->digit_count == word->length) return false;
    size_t leading_count = count_leading_digits(word);
    return (leading_count == word->digit_count || count_trailing_digits(word) == word->digit_count) &&
           is_listed(CURRENCIES, word->characters + leading_count, word->length - word->digit_count);
}

uint64_t hash_attached_currency(const Word *word) {
    return hash_characters(HASH_SEED, word->characters + count_leading_digits(word), word->length - word->digit_count);
}

bool precedes_currency(const Word *word) {
    const uint32_t *next = word->characters + word->length;
    next += *next == ' ';
    if (*next == '$') next++;
    else if (next == word[1].characters && is_listed(CURRENCIES, next, word[1].length)) next += word[1].length;
    else return false;
    return !is_ascii_digit(next[*next == ' ']);
}

bool follows_currency(const Word *word) {
    const uint32_t *end = word->characters - (word->characters[-1] == ' ');
    if (end[-1] == '$') return true;
    /* As in "Rs. 500". */
    bool is_abbreviated = end[-1] == '.' && word[-1].length == 2 && word[-1].characters + 3 == end;
    return (word->separator == ' ' || is_abbreviated) && is_listed(CURRENCIES, word[-1].characters, word[-1].length);
}

bool has_adjacent_currency(const Word *first, const Word *stop) {
    return follows_currency(first) || precedes_currency(stop - 1);
}

bool has_attached_number(const Word *first, const Word *stop) {
    return (first->joint >= DOT_JOINED && first[-1].digit_count) || (stop->joint >= DOT_JOINED && stop->digit_count);
}

/* Addresses */

const Word *find_ip_address_stop(const Word *first) {
    for (const Word *word = first; word < first + 4; word++) {
        if (!is_number(word, 1, 3) || continues_digits(word, '.') != (word > first) || !has_value(word, 0, 255) ||
            (word->length > 1 && word->characters[0] == '0'))
            return NULL;
    }
    return continues_digits(first + 4, '.') ? NULL : first + 4;
}

const Word *find_email_address_stop(const Word *first) {
    if (is_any_of(first->separator, ".-_+")) return NULL;
    const Word *word = first + 1;
    while (is_any_of(word->separator, ".-_+")) word++;
    if (word->separator != '@') return NULL;
    do word++;
    while (is_any_of(word->separator, ".-"));
    return word[-1].separator == '.' ? word : NULL;
}

uint64_t hash_address(const Word *first, const Word *stop) {
    uint64_t hash = first->hash;
    for (const Word *word = first + 1; word < stop; word++)
        hash = extend_hash(extend_hash(hash, word->separator), word->hash);
    return hash;
}

static bool is_ipv6_character(uint32_t character) {
    return is_ascii_digit(character) || character - 'a' < 6 || character == ':';
}

static bool is_ipv6_group(const Word *word) {
    for (size_t i = 0; i < word->length; i++)
        if (i == 4 || !is_ipv6_character(word->characters[i])) return false;
    return word->length;
}

const Word *read_ipv6_address(const Word *first, uint64_t *hash) {
    const uint32_t *start = first->characters;
    if (start[first->length] != ':') return NULL;
    size_t colon_count = start[-1] == ':' ? 1 + (start[-2] == ':') : 0;
    /* A group before the colons belongs to the same address, but a label such as "ip:" does not. */
    if (colon_count && is_ipv6_group(first - 1) && first[-1].characters + first[-1].length + colon_count == start) return NULL;
    start -= colon_count == 2 ? 2 : 0;
    char spelling[INET6_ADDRSTRLEN];
    size_t length = 0;
    for (; length + 1 < sizeof spelling && is_ipv6_character(start[length]); length++) spelling[length] = start[length];
    /* A single colon after the address is punctuation. */
    length -= length > 1 && spelling[length - 1] == ':' && spelling[length - 2] != ':';
    spelling[length] = 0;
    const Word *stop = first;
    while (stop->length && stop->characters < start + length) stop++;
    uint8_t address[sizeof(struct in6_addr)];
    if (stop < first + 2 || stop[-1].characters + stop[-1].length > start + length || continues_digits(stop, '.') ||
        inet_pton(AF_INET6, spelling, address) != 1)
        return NULL;
    *hash = extend_hash(HASH_SEED, IPV6_SALT);
    for (size_t i = 0; i < sizeof address; i++) *hash = extend_hash(*hash, address[i]);
    return stop;
}

/* Names with punctuation */

static bool is_initial(const Word *word) { return word->length == 1 && !word->digit_count; }

static bool continues_initials(const Word *word) {
    return is_any_of(word->separator, "./") && is_initial(word) && is_initial(word - 1);
}

/* Without its apostrophe, an English contraction such as "we'll" is another word. */
static bool follows_apostrophe(const Word *word) {
    return is_any_of(word->separator, "'`") && word[-1].length && !word->digit_count && !word[-1].digit_count &&
           !is_listed(" d ll m re s t ve ", word->characters, word->length);
}

const Word *find_punctuated_stop(const Word *first) {
    if (continues_initials(first)) return NULL;
    const Word *word = first + 1;
    while (word - first < MAX_GROUPS && (follows_apostrophe(word) || continues_initials(word))) word++;
    return word > first + 1 ? word : NULL;
}

bool is_elision(const Word *first) {
    return follows_apostrophe(first + 1) && !first[1].is_capitalized &&
           is_listed(" c d j l m n qu s t ", first->characters, first->length);
}
