#include <string.h>

#include "hash.h"
#include "keys.h"

/* `terms/conditions.py` repeats these two. */
#define DIGITS_MASK UINT64_C(0x7ff)
#define SPELLING_MASK UINT64_C(0xffffff)

#define NO_BREAK_SPACE "\xc2\xa0"
#define MICROSECONDS_PER_DAY INT64_C(86400000000)

enum { LEADING_DIGIT_COUNT = 14, GROUP_DIGIT_COUNT = 3, MAX_EXPONENT = 20000, DATE_LENGTH = 10 };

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

/* Removes the zeros that end a fraction of one or two digits, as in "9000.00" and "12,50". */
static Cursor trim_fraction(Cursor text) {
    const char *fraction = text.end;
    while (fraction > text.next && text.end - fraction < 2 && is_digit(fraction[-1])) fraction--;
    if (fraction > text.next && (fraction[-1] == '.' || fraction[-1] == ','))
        while (text.end[-1] == '0') text.end--;
    return text;
}

/* The bits above SPELLING_MASK ignore ASCII letter case, spaces and punctuation. So a string's other spellings,
 * such as "Fraud" for "fraud" and "9,000.00" for "9000", are in one key range. */
static uint64_t hash_string(Cursor content) {
    uint64_t hash = HASH_SEED;
    for (Cursor text = trim_fraction(content); text.next < text.end; text.next++) {
        uint8_t byte = *text.next, lower = byte | 0x20;
        bool is_space = text.next + 1 < text.end && (byte == '\\' ? strchr("nrtf", text.next[1]) != NULL
                                                                  : !memcmp(text.next, NO_BREAK_SPACE, 2));
        if (is_space) text.next++;
        else if ('a' <= lower && lower <= 'z') hash = extend_hash(hash, lower);
        else if (byte >= 0x80 || is_digit(*text.next)) hash = extend_hash(hash, byte);
    }
    return (hash & ~SPELLING_MASK) | (hash_bytes(content) & SPELLING_MASK);
}

static KeyRange create_point(uint64_t field, uint64_t value) { return (KeyRange){field, value, value}; }

static void emit_string(uint64_t field, Cursor content, KeyConsumer consume, void *context) {
    uint64_t instant, duration = content.end - content.next == DATE_LENGTH ? MICROSECONDS_PER_DAY : 1;
    if (parse_date(content, &instant)) consume(context, (KeyRange){field | DATE_KIND, instant, instant + duration - 1});
    else consume(context, create_point(field | STRING_KIND, hash_string(content)));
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
static void emit_number(uint64_t field, Cursor number, KeyConsumer consume, void *context) {
    bool is_negative = skip_any(&number, "-");
    uint64_t biased_exponent = MAX_EXPONENT + normalize_number(&number), zero = UINT64_C(1) << 63;
    uint64_t magnitude = number.next < number.end ? append_digits(biased_exponent, &number, LEADING_DIGIT_COUNT) : 0;
    uint64_t value = is_negative ? zero - magnitude : zero + magnitude;
    consume(context, create_point(field | NUMBER_KIND, value));
    for (uint64_t hash = HASH_SEED; number.next < number.end;) {
        hash = extend_hash(hash, value);
        magnitude = append_digits(0, &number, GROUP_DIGIT_COUNT);
        value = is_negative ? DIGITS_MASK - magnitude : magnitude;
        consume(context, create_point(field | DIGITS_KIND, (hash & ~DIGITS_MASK) | value));
    }
}

static void emit_literal(uint64_t field, Cursor literal, KeyConsumer consume, void *context) {
    char first = *literal.next;
    if (first == 'n') consume(context, create_point(field | NULL_KIND, 0));
    else if (first == 't' || first == 'f') consume(context, create_point(field | BOOLEAN_KIND, first == 't'));
    else emit_number(field, literal, consume, context);
}

void emit_metadata_keys(const char *json, size_t length, KeyConsumer consume, void *context) {
    Cursor cursor = {json, json + length};
    uint64_t field = 0;
    for (int object_depth = 0; cursor.next < cursor.end;) {
        if (*cursor.next == '"') {
            Cursor content = read_string(&cursor);
            if (object_depth != 1) continue;
            if (skip_any(&cursor, ":")) field = hash_bytes(content) << KIND_BITS;
            else emit_string(field, content, consume, context);
        } else if (skip_any(&cursor, "{")) {
            object_depth++;
        } else if (skip_any(&cursor, "}")) {
            object_depth--;
        } else if (skip_any(&cursor, "[")) {
            if (object_depth == 1) consume(context, create_point(field | ARRAY_KIND, 0));
        } else if (!skip_any(&cursor, "],: ")) {
            Cursor literal = {cursor.next++, NULL};
            while (cursor.next < cursor.end && !strchr(",]}", *cursor.next)) cursor.next++;
            literal.end = cursor.next;
            if (object_depth == 1) emit_literal(field, literal, consume, context);
        }
    }
}
