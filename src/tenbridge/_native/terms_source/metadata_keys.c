#include "metadata_keys.h"

#include <string.h>

#include "dates.h"
#include "hash.h"
#include "patterns.h"

/* `terms/conditions.py` repeats these two. */
#define DIGITS_MASK UINT64_C(0x7ff)
#define SPELLING_MASK UINT64_C(0xffffff)

#define MICROSECONDS_PER_DAY INT64_C(86400000000)

enum { LEADING_DIGIT_COUNT = 14, GROUP_DIGIT_COUNT = 3, MAX_EXPONENT = 20000, DATE_LENGTH = 10 };
enum { AMOUNT_FRACTION_DIGITS = 2, UUID_GROUPS = 5 };

typedef struct {
    const char *next, *end;
} Cursor;

static uint64_t hash_bytes(Cursor bytes) {
    uint64_t hash = HASH_SEED;
    for (; bytes.next < bytes.end; bytes.next++) hash = extend_hash(hash, (uint8_t)*bytes.next);
    return hash;
}

static bool is_digit(char character) { return '0' <= character && character <= '9'; }

static bool skip_any(Cursor *cursor, const char *characters) {
    bool is_found = cursor->next < cursor->end && *cursor->next && strchr(characters, *cursor->next);
    cursor->next += is_found;
    return is_found;
}

static bool skip_prefix(Cursor *cursor, const char *prefix) {
    size_t length = strlen(prefix);
    bool is_found = (size_t)(cursor->end - cursor->next) >= length && !memcmp(cursor->next, prefix, length);
    if (is_found) cursor->next += length;
    return is_found;
}

static bool read_digits(Cursor *cursor, int count, int minimum, int maximum, int *value) {
    if (cursor->end - cursor->next < count) return false;
    for (*value = 0; count--; cursor->next++) {
        if (!is_digit(*cursor->next)) return false;
        *value = 10 * *value + *cursor->next - '0';
    }
    return minimum <= *value && *value <= maximum;
}

/* Reads [[:]NN]. An absent component leaves `value` unchanged. */
static bool read_optional_component(Cursor *cursor, int maximum, int *value) {
    bool is_present = skip_any(cursor, ":") || (cursor->next < cursor->end && is_digit(*cursor->next));
    return !is_present || read_digits(cursor, 2, 0, maximum, value);
}

/* Reads HH[:]MM[[:]SS[.fraction]][ ][Z|UTC|GMT][+HH[[:]MM]] as microseconds after midnight UTC. */
static bool read_time(Cursor *cursor, int64_t *microseconds) {
    int hour, minute, second = 0, digit, zone_hour = 0, zone_minute = 0;
    if (!read_digits(cursor, 2, 0, 23, &hour)) return false;
    skip_any(cursor, ":");
    if (!read_digits(cursor, 2, 0, 59, &minute) || !read_optional_component(cursor, 60, &second)) return false;
    *microseconds = 0;
    if (skip_any(cursor, ".,"))
        for (int unit = 100000; read_digits(cursor, 1, 0, 9, &digit); unit /= 10) *microseconds += digit * unit;
    skip_any(cursor, " ");
    if (!skip_prefix(cursor, "UTC") && !skip_prefix(cursor, "GMT")) skip_any(cursor, "Zz");
    int sign = skip_any(cursor, "+") ? 1 : skip_any(cursor, "-") ? -1 : 0;
    if (sign && !(read_digits(cursor, 2, 0, 23, &zone_hour) && read_optional_component(cursor, 59, &zone_minute)))
        return false;
    *microseconds += INT64_C(1000000) * (((hour - sign * zone_hour) * 60 + minute - sign * zone_minute) * 60 + second);
    return true;
}

/* Reads an ISO 8601 date with an optional time as microseconds since an epoch before the year 0.
 * A date without dashes needs "T" and a time, which distinguish it from an account number. */
static bool parse_date(Cursor cursor, uint64_t *instant) {
    static const int month_lengths[] = {31, 29, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31};
    int year, month, day;
    int64_t microseconds = 0;
    if (!read_digits(&cursor, 4, 1, 9999, &year)) return false;
    bool has_dashes = skip_any(&cursor, "-");
    if (!read_digits(&cursor, 2, 1, 12, &month) || skip_any(&cursor, "-") != has_dashes ||
        !read_digits(&cursor, 2, 1, month_lengths[month - 1], &day))
        return false;
    bool has_time = skip_any(&cursor, has_dashes ? "Tt " : "Tt");
    if (!(has_time ? read_time(&cursor, &microseconds) : has_dashes) || cursor.next != cursor.end) return false;
    /* Years begin in March here, so that a leap day is the last day of its year. */
    year -= month < 3;
    int64_t days = 365 * year + year / 4 - year / 100 + year / 400 + (153 * ((month + 9) % 12) + 2) / 5 + day;
    *instant = days * MICROSECONDS_PER_DAY + microseconds;
    return true;
}

/* Returns the content of the string at the cursor, with its escapes. */
static Cursor read_string(Cursor *cursor) {
    size_t length = 0, limit = cursor->end - ++cursor->next;
    while (length < limit && cursor->next[length] != '"') length += 1 + (cursor->next[length] == '\\');
    Cursor content = {cursor->next, length < limit ? cursor->next + length : cursor->end};
    cursor->next = content.end + (length < limit);
    return content;
}

/* Returns the UTF-8 of a JSON string's content. The encoder writes "\uXXXX" for control characters only. */
static Span unescape_string(MetadataReader *reader, Cursor content) {
    size_t size = content.end - content.next;
    if (!memchr(content.next, '\\', size)) return (Span){(const uint8_t *)content.next, size};
    reader->value.size = 0;
    while (content.next < content.end) {
        char character = *content.next++;
        if (character == '\\' && content.next < content.end) {
            character = *content.next++;
            for (int i = 0; character == 'u' && i < 4; i++) skip_any(&content, "0123456789abcdefABCDEF");
            character = is_any_of(character, "nrtf") ? '\n' : is_any_of(character, "ub") ? ' ' : character;
        }
        append_bytes(&reader->value, &character, 1);
    }
    reader->has_failed |= reader->value.has_failed;
    return (Span){reader->value.data, reader->value.size};
}

static bool parse_value(MetadataReader *reader, Span value, bool splits_at_zero_width_space) {
    reader->has_failed |= !parse_text(&reader->text, value, reader->table, splits_at_zero_width_space);
    return !reader->has_failed;
}

/* Returns `end` without the zeros that end a fraction of one or two digits, as in "9000.00" and "12,50". */
static const uint32_t *trim_fraction(const uint32_t *start, const uint32_t *end) {
    const uint32_t *fraction = end;
    while (fraction > start && end - fraction < 2 && is_ascii_digit(fraction[-1])) fraction--;
    if (is_any_of(fraction[-1], ".,"))
        while (end[-1] == '0') end--;
    return end;
}

/* Hashes folded characters without their spaces, ASCII punctuation and leading zeros. */
static uint64_t hash_spelling(const uint32_t *next, const uint32_t *end) {
    while (next < end && end[-1] <= ' ') end--;
    while (next < end && (*next <= ' ' || (*next == '0' && is_ascii_digit(next[1])))) next++;
    uint64_t hash = HASH_SEED;
    for (end = trim_fraction(next, end); next < end; next++)
        if (*next >= 0x80 || *next - 'a' < 26 || is_ascii_digit(*next)) hash = extend_hash(hash, *next);
    return hash;
}

/* The bits above SPELLING_MASK come from hash_spelling. So a string's other spellings, such as "Fraud" for "fraud"
 * and "9,000.00" for "9000", are in one key range. `text` is `content`, folded. */
static uint64_t hash_string(Cursor content, const Text *text) {
    const uint32_t *start = (const uint32_t *)text->characters.data + 1;
    uint64_t hash = hash_spelling(start, start + text->characters.size / sizeof *start - 2);
    /* Folding maps every currency symbol to "$", but a lone "€" is no spelling of "£". */
    bool is_symbol = hash == HASH_SEED;
    for (const char *byte = content.next; is_symbol && byte < content.end; byte++)
        if (*byte & 0x80) hash = extend_hash(hash, (uint8_t)*byte);
    return (hash & ~SPELLING_MASK) | (hash_bytes(content) & SPELLING_MASK);
}

static void emit_point(MetadataReader *reader, int kind, uint64_t value) {
    reader->consume(reader->context, (KeyRange){reader->field | kind, value, value});
}

/* Returns the first word of the UUID that `word` is a group of, or NULL. */
static const Word *find_uuid_start(const Text *text, const Word *word) {
    static const uint32_t lengths[UUID_GROUPS] = {8, 4, 4, 4, 12};
    for (const Word *first = word; first >= text->words && word - first < UUID_GROUPS; first--) {
        size_t count = 0;
        while (count < UUID_GROUPS && first[count].length == lengths[count] && first[count].is_group &&
               (!count || first[count].separator == '-'))
            count++;
        if (count == UUID_GROUPS) return first;
    }
    return NULL;
}

/* The random groups of a UUID identify nothing by themselves, and their keys would take 280 bytes. */
static bool splits_uuid(const Text *text, const Word *first, const Word *stop) {
    const Word *first_uuid = find_uuid_start(text, first), *last_uuid = find_uuid_start(text, stop - 1);
    return (first_uuid && first_uuid != first) || (last_uuid && last_uuid + UUID_GROUPS != stop);
}

/* Returns whether the whole `text` is a date with its century, or a fraction below 1. Its digits are then no identifier. */
static bool is_date_or_fraction(const Text *text) {
    const Word *first = text->words;
    if (text->end == first + 2)
        return is_number(first, 1, 1) && first->characters[0] == '0' && is_any_of(first[1].separator, ".,") &&
               first[1].digit_count == first[1].length;
    if (text->end < first + 3 || (first->length != 4 && count_leading_digits(first + 2) != 4)) return false;
    const Word *stop = is_numeric_date(first) ? find_date_stop(first) : NULL;
    return stop && (stop == text->end || find_date_stop(stop) == text->end);
}

/* Words and small amounts would cost memory, and `find_identifiers` never looks them up. */
static void emit_identifier_key(void *context, WordKey key) {
    MetadataReader *reader = context;
    const Word *first = reader->text.words + key.start, *stop = reader->text.words + key.stop;
    Amount amount;
    JoinedWords words = {0};
    for (const Word *word = first; word < stop; word++) words.length += word->length, words.digit_count += word->digit_count;
    uint64_t address_hash;
    bool is_ipv6_address = read_ipv6_address(first, &address_hash) && address_hash == key.hash;
    if (!is_ipv6_address && !is_identifier(words) && find_ip_address_stop(first) != stop && !(stop > first + 1 && find_email_address_stop(first) == stop))
        return;
    if (!is_ipv6_address && stop[-1].continues_amount && read_amount(first, &amount) && amount.integer_digit_count < MIN_LENGTH) return;
    bool has_dash = first->separator == '-' || first[1].separator == '-' || stop->separator == '-';
    if (has_dash && splits_uuid(&reader->text, first, stop)) return;
    reader->consume(reader->context, (KeyRange){create_identifier_field(key.hash), reader->field, reader->field});
}

/* The commas of "9,000.00" and "12,50" belong to the amount. */
static bool starts_list_item(const Word *word) {
    for (const uint32_t *gap = word[-1].characters + word[-1].length; gap < word->characters; gap++)
        if (is_any_of(*gap, ",;|\n")) return !word->continues_amount;
    return false;
}

/* A parsed string such as "aml, fraud" may be a list, so each item gets a possible key. */
static void emit_list_items(MetadataReader *reader) {
    const Text *text = &reader->text;
    for (const Word *first = text->words, *word = first + 1; first < text->end; word++) {
        if (word < text->end && !starts_list_item(word)) continue;
        if (first == text->words && word == text->end) return;
        emit_point(reader, ARRAY_KIND,
                   hash_spelling(first->characters, word[-1].characters + word[-1].length) | SPELLING_MASK);
        first = word;
    }
}

static bool may_have_identifier(const Text *text) {
    size_t digit_count = 0;
    for (const Word *word = text->words; word < text->end; word++)
        if ((digit_count += word->digit_count) >= MIN_DIGITS || word->separator == '@' || word->characters[word->length] == ':') return true;
    return false;
}

/* A name in a value is a possible match. Its words' keys are inverted, so that no term matches them.
 * A word with several digits is a code, and most of those would be keys of one row. */
static void emit_name_words(MetadataReader *reader) {
    const Text *text = &reader->text;
    for (const Word *word = text->words; word < text->end; word++)
        if (word->digit_count < word->length && word->digit_count <= 1 && !(word->is_group && find_uuid_start(text, word)))
            reader->consume(reader->context, (KeyRange){create_identifier_field(~word->hash), reader->field, reader->field});
}

/* As in a text, a zero-width space has two readings. */
static void emit_identifiers(MetadataReader *reader, Span value, bool emits_list_items) {
    if (!parse_value(reader, value, false)) return;
    if (emits_list_items) emit_list_items(reader);
    emit_name_words(reader);
    if (!may_have_identifier(&reader->text) || is_date_or_fraction(&reader->text)) return;
    emit_text_keys(&reader->text, emit_identifier_key, reader);
    if (reader->text.has_zero_width_space && parse_value(reader, value, true))
        emit_text_keys(&reader->text, emit_identifier_key, reader);
}

static bool is_case_field(uint64_t field) {
    static const char name[] = "case_id";
    return field == hash_bytes((Cursor){name, name + sizeof name - 1}) << KIND_BITS;
}

/* A date is no identifier. A nested string cannot be filtered. Each spelling of a date is another case. */
static void emit_string(MetadataReader *reader, Cursor content, bool is_nested) {
    uint64_t instant, duration = content.end - content.next == DATE_LENGTH ? MICROSECONDS_PER_DAY : 1;
    if (parse_date(content, &instant)) {
        if (!is_nested)
            reader->consume(reader->context, (KeyRange){reader->field | DATE_KIND, instant, instant + duration - 1});
        if (!is_nested && is_case_field(reader->field)) emit_point(reader, ARRAY_KIND, hash_bytes(content));
        return;
    }
    Span value = unescape_string(reader, content);
    reader->has_failed |= !is_nested && !fold_text(&reader->text, value, reader->table, false);
    if (!is_nested && !reader->has_failed) emit_point(reader, STRING_KIND, hash_string(content, &reader->text));
    if (!is_nested) emit_point(reader, ARRAY_KIND, hash_bytes(content));
    if (reader->emits_identifiers) emit_identifiers(reader, value, !is_nested);
}

/* Reduces an unsigned JSON number to its significant digits, and returns the exponent of 0.DIGITS. */
static int64_t normalize_number(Cursor *number) {
    Cursor rest = *number;
    int64_t exponent = 0, written_exponent = 0;
    while (skip_any(&rest, "0123456789")) exponent++;
    while (skip_any(&rest, ".0123456789")) continue;
    number->end = rest.next;
    int sign = skip_any(&rest, "eE") && !skip_any(&rest, "+") && skip_any(&rest, "-") ? -1 : 1;
    for (int digit; written_exponent < MAX_EXPONENT && read_digits(&rest, 1, 0, 9, &digit);)
        written_exponent = 10 * written_exponent + digit;
    exponent += sign * written_exponent;
    while (skip_any(number, "0.")) exponent -= number->next[-1] == '0';
    while (number->next < number->end && (number->end[-1] == '0' || number->end[-1] == '.')) number->end--;
    return exponent < -MAX_EXPONENT ? -MAX_EXPONENT : exponent > MAX_EXPONENT ? MAX_EXPONENT : exponent;
}

/* Appends `count` digits to `value`, padded with zeros, and then a bit that is set if digits remain. */
static uint64_t append_digits(uint64_t value, Cursor *digits, int count) {
    while (count--) {
        skip_any(digits, ".");
        value = 10 * value + (digits->next < digits->end ? *digits->next++ - '0' : 0);
    }
    return 2 * value + (digits->next < digits->end);
}

/* A number is a sequence of keys, and numbers compare as those sequences do, at any precision. The first key holds the
 * sign, the exponent and the leading digits. Each further key holds a hash of the earlier keys, and the next digits
 * under DIGITS_MASK. So the last key alone identifies the number. */
static void emit_number(MetadataReader *reader, Cursor number) {
    bool is_negative = skip_any(&number, "-");
    uint64_t biased_exponent = MAX_EXPONENT + normalize_number(&number), zero = UINT64_C(1) << 63;
    uint64_t magnitude = number.next < number.end ? append_digits(biased_exponent, &number, LEADING_DIGIT_COUNT) : 0;
    uint64_t value = is_negative ? zero - magnitude : zero + magnitude;
    emit_point(reader, NUMBER_KIND, value);
    for (uint64_t hash = HASH_SEED; number.next < number.end;) {
        hash = extend_hash(hash, value);
        magnitude = append_digits(0, &number, GROUP_DIGIT_COUNT);
        value = is_negative ? DIGITS_MASK - magnitude : magnitude;
        emit_point(reader, DIGITS_KIND, (hash & ~DIGITS_MASK) | value);
    }
}

/* Reads a number as plain digits. Only an amount's fraction is kept: that of 0.87341298 is no account number. */
static void emit_number_identifiers(MetadataReader *reader, Cursor number) {
    skip_any(&number, "-");
    int64_t integer_length = normalize_number(&number), size = 0;
    if (integer_length < MIN_LENGTH || integer_length > MAX_LENGTH) return;
    uint8_t digits[MAX_LENGTH + 1 + AMOUNT_FRACTION_DIGITS];
    while (size < integer_length || (number.next < number.end && size <= integer_length + AMOUNT_FRACTION_DIGITS)) {
        if (size == integer_length) digits[size++] = '.';
        skip_any(&number, ".");
        digits[size++] = number.next < number.end ? *number.next++ : '0';
    }
    emit_identifiers(reader, (Span){digits, number.next < number.end ? integer_length : size}, false);
}

static void emit_literal(MetadataReader *reader, Cursor literal, bool is_nested) {
    char first = *literal.next;
    if (reader->emits_identifiers && !is_any_of(first, "ntf")) emit_number_identifiers(reader, literal);
    if (is_nested) return;
    if (first == 'n') emit_point(reader, NULL_KIND, 0);
    else if (first == 't' || first == 'f') emit_point(reader, BOOLEAN_KIND, first == 't');
    else emit_number(reader, literal);
}

void emit_metadata_keys(MetadataReader *reader, Span json) {
    Cursor cursor = {(const char *)json.data, (const char *)json.data + json.size};
    const char *name = reader->omitted_field;
    bool is_omitted = false;
    reader->field = 0;
    for (int object_depth = 0; cursor.next < cursor.end;) {
        if (*cursor.next == '"') {
            Cursor content = read_string(&cursor);
            if (object_depth == 1 && skip_any(&cursor, ":")) {
                reader->field = hash_bytes(content) << KIND_BITS;
                is_omitted = name && skip_prefix(&content, name) && content.next == content.end;
            } else if (!is_omitted) {
                emit_string(reader, content, object_depth != 1);
            }
        } else if (skip_any(&cursor, "{")) {
            object_depth++;
        } else if (skip_any(&cursor, "}")) {
            object_depth--;
        } else if (skip_any(&cursor, "[")) {
            if (object_depth == 1 && !is_omitted) emit_point(reader, ARRAY_KIND, 0);
        } else if (!skip_any(&cursor, "],: ")) {
            Cursor literal = {cursor.next++, NULL};
            while (cursor.next < cursor.end && !strchr(",]}", *cursor.next)) cursor.next++;
            literal.end = cursor.next;
            if (!is_omitted) emit_literal(reader, literal, object_depth != 1);
        }
    }
}

void free_metadata_reader(MetadataReader *reader) {
    free(reader->value.data);
    free_text(&reader->text);
}
