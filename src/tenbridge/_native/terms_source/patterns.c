#include "patterns.h"

#include "hash.h"

enum { MAX_FRACTION_DIGITS = 2, MAX_PHONE_DIGITS = 16, MAX_ENTRY_LENGTH = 7 };

static const char CURRENCIES[] =
    " aed ars aud bgn brl cad chf clp cny cop czk dkk egp eur gbp hkd huf idr ils inr jpy kes krw kwd kzt mxn myr ngn"
    " nok nzd php pkr pln qar rmb ron rsd rub sar sek sgd thb twd uah usd vnd zar"
    " dollar dollars euro euros francs kr pounds rs tl zl ";
static const char TWO_DIGIT_CALLING_CODES[] =
    " 20 27 30 31 32 33 34 36 39 40 41 43 44 45 46 47 48 49 51 52 53 54 55 56 57 58 60 61 62 63 64 65 66 81 82 84 86"
    " 90 91 92 93 94 95 98 ";
static const char *const COUNTRIES_BY_IBAN_LENGTH[] = {
    [15] = " no ",
    [16] = " be ",
    [18] = " dk fi fk fo gl nl sd ",
    [19] = " mk si ",
    [20] = " at ba ee kz lt lu mn xk ",
    [21] = " ch hr li lv ",
    [22] = " bg bh cr de gb ge ie me rs va ",
    [23] = " ae gi il iq om so tl ",
    [24] = " ad cz es md pk ro sa se sk tn vg ",
    [25] = " ly pt st ",
    [26] = " is tr ",
    [27] = " bi dj fr gr it mc mr sm ",
    [28] = " al az by cy do gt hn hu lb ni pl sv ",
    [29] = " br eg ps qa ua ",
    [30] = " jo kw mu ye ",
    [31] = " mt sc ",
    [32] = " lc ",
    [33] = " ru ",
};

/* Spaces surround each entry of `list`. */
static bool is_listed(const char *list, const uint32_t *characters, size_t length) {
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

/* Returns whether `word` starts with one to four digits whose value is within the bounds. */
static bool has_value(const Word *word, unsigned minimum, unsigned maximum) {
    size_t digit_count = count_leading_digits(word);
    if (!digit_count || digit_count > 4) return false;
    unsigned value = 0;
    for (size_t i = 0; i < digit_count; i++) value = 10 * value + word->characters[i] - '0';
    return minimum <= value && value <= maximum;
}

/* Returns whether `separator` precedes `word`, with a digit on each side. */
static bool continues_digits(const Word *word, uint32_t separator) {
    return word->separator == separator && is_ascii_digit(word->characters[-2]) && is_ascii_digit(word->characters[0]);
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

/* IBANs */

bool has_iban_prefix(const Word *word) {
    const uint32_t *prefix = word->characters;
    return word->length >= 4 && is_ascii_digit(prefix[2]) && is_ascii_digit(prefix[3]) && prefix[0] - 'a' < 26 &&
           prefix[1] - 'a' < 26;
}

static unsigned extend_iban_checksum(unsigned remainder, const uint32_t *start, const uint32_t *end) {
    for (const uint32_t *next = start; next < end; next++)
        remainder = (is_ascii_digit(*next) ? 10 * remainder + *next - '0' : 100 * remainder + *next - 'a' + 10) % 97;
    return remainder;
}

/* ISO 7064 MOD 97-10, over the characters after the prefix and then the prefix. */
bool has_iban_checksum(const Word *first, const Word *stop) {
    const uint32_t *prefix_end = first->characters + 4;
    unsigned remainder = extend_iban_checksum(0, prefix_end, first->characters + first->length);
    for (const Word *word = first + 1; word < stop; word++)
        remainder = extend_iban_checksum(remainder, word->characters, word->characters + word->length);
    return extend_iban_checksum(remainder, first->characters, prefix_end) == 1;
}

const Word *find_iban_stop(const Word *first) {
    if (!has_iban_prefix(first)) return NULL;
    size_t length = 0;
    for (const Word *word = first; word - first < MAX_GROUPS && word->is_group && (word == first || word->joint);
         word++) {
        length += word->length;
        if (length >= sizeof COUNTRIES_BY_IBAN_LENGTH / sizeof *COUNTRIES_BY_IBAN_LENGTH) break;
        if (!is_listed(COUNTRIES_BY_IBAN_LENGTH[length], first->characters, 2)) continue;
        bool needs_checksum = word > first && is_identifier(join_words(first, first + 1));
        return !needs_checksum || has_iban_checksum(first, word + 1) ? word + 1 : NULL;
    }
    return NULL;
}

/* Dates */

static bool is_year(const Word *word) { return has_value(word, 1900, 2099); }

static bool is_date_component(const Word *word, unsigned maximum) {
    return count_leading_digits(word) <= 2 && has_value(word, 1, maximum);
}

/* "12-03-24" is left to be a sort code. */
static bool is_date(const Word *words) {
    uint32_t separator = words[1].separator;
    if (!is_any_of(separator, "-./") || words[2].separator != separator || !is_number(words, 1, 4) ||
        !is_number(words + 1, 1, 2))
        return false;
    if (!is_number(words + 2, 1, 4) && words[2].characters[count_leading_digits(words + 2)] != 't') return false;
    if (is_year(words)) return is_date_component(words + 1, 12) && is_date_component(words + 2, 31);
    return is_date_component(words, 31) && is_date_component(words + 1, is_date_component(words, 12) ? 31 : 12) &&
           (is_year(words + 2) || (separator != '-' && is_number(words + 2, 2, 2)));
}

/* Skips ":30", ":30:45" or ":30:45.123" at `first`. */
static const Word *skip_minutes(const Word *first) {
    const Word *word = first;
    while (word < first + 2 && word->separator == ':' && count_leading_digits(word) == 2) word++;
    return word + (word == first + 2 && continues_digits(word, '.'));
}

const Word *find_date_stop(const Word *first) {
    const Word *stop = skip_minutes(first + 1);
    if (stop > first + 1 && is_number(first, 1, 2)) return stop;
    if (!is_date(first)) return NULL;
    stop = skip_minutes(first + 3);
    if (stop > first + 3) return stop;
    if (stop->joint < DOT_JOINED || !stop->digit_count) return stop;
    return stop->separator != first[1].separator && is_date(stop) ? stop + 3 : NULL;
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

/* Phone numbers */

bool read_phone_number(const Word *first, const Word *stop, PhoneNumber *number) {
    if (first->characters[-1] != '+') return false;
    uint32_t digits[MAX_PHONE_DIGITS];
    size_t count = 0;
    for (const Word *word = first; word < stop; count += word++->length) {
        if (!is_number(word, 1, MAX_PHONE_DIGITS - count)) return false;
        memcpy(digits + count, word->characters, word->length * sizeof *digits);
    }
    if (count < MIN_PHONE_DIGITS) return false;
    size_t code_length = is_any_of(digits[0], "17") ? 1 : is_listed(TWO_DIGIT_CALLING_CODES, digits, 2) ? 2 : 3;
    const uint32_t *subscriber = digits + code_length + (digits[code_length] == '0');
    size_t length = digits + count - subscriber;
    /* North American numbers are written without a trunk prefix, and those of zone 7 with an 8. */
    uint64_t trunk_hash = digits[0] == '1' ? HASH_SEED : extend_hash(HASH_SEED, digits[0] == '7' ? '8' : '0');
    number->international_hash = hash_characters(hash_characters(HASH_SEED, digits, code_length), subscriber, length);
    uint64_t prefix_hash = hash_characters(hash_characters(HASH_SEED, U"00", 2), digits, code_length);
    number->prefixed_hash = hash_characters(prefix_hash, subscriber, length);
    number->domestic_hash = hash_characters(trunk_hash, subscriber, length);
    /* Only the trunk prefix 0 is shared by several calling codes. */
    number->subscriber_hash =
        code_length == 1 ? number->domestic_hash : hash_characters(extend_hash(HASH_SEED, '+'), subscriber, length);
    return true;
}

uint64_t hash_subscriber_number(const Word *first, const Word *stop) {
    uint64_t hash = hash_characters(extend_hash(HASH_SEED, '+'), first->characters + 1, first->length - 1);
    return extend_word_hash(hash, first + 1, stop);
}
