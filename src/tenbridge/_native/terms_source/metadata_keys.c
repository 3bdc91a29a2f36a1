#include <stdlib.h>
#include <string.h>

#include "hash.h"
#include "keys.h"

/* A double holds every integer of this many characters exactly. */
enum { MAX_EXACT_LENGTH = 15, MAX_NUMBER_LENGTH = 400 };

typedef struct {
    const char *next, *end;
} Cursor;

static uint64_t hash_bytes(Cursor bytes) {
    uint64_t hash = HASH_SEED;
    for (; bytes.next < bytes.end; bytes.next++) hash = extend_hash(hash, (uint8_t)*bytes.next);
    return hash;
}

/* Maps doubles to integers of the same order. Adding zero turns -0 into 0. */
static uint64_t encode_ordered(double number) {
    uint64_t bits;
    number += 0.0;
    memcpy(&bits, &number, sizeof bits);
    return bits >> 63 ? ~bits : bits | UINT64_C(1) << 63;
}

static bool skip_any(Cursor *cursor, const char *characters) {
    bool is_found = cursor->next < cursor->end && *cursor->next && strchr(characters, *cursor->next);
    cursor->next += is_found;
    return is_found;
}

static bool read_digits(Cursor *cursor, int count, int minimum, int maximum, int *value) {
    if (cursor->end - cursor->next < count) return false;
    for (*value = 0; count--; cursor->next++) {
        if (*cursor->next < '0' || *cursor->next > '9') return false;
        *value = 10 * *value + *cursor->next - '0';
    }
    return minimum <= *value && *value <= maximum;
}

/* Reads HH:MM[:SS[.fraction]][Z|+HH[[:]MM]] as microseconds after midnight UTC. */
static bool read_time(Cursor *cursor, int64_t *microseconds) {
    int hour, minute, second = 0, digit, zone_hour = 0, zone_minute = 0;
    if (!read_digits(cursor, 2, 0, 23, &hour) || !skip_any(cursor, ":") || !read_digits(cursor, 2, 0, 59, &minute) ||
        (skip_any(cursor, ":") && !read_digits(cursor, 2, 0, 60, &second)))
        return false;
    *microseconds = 0;
    if (skip_any(cursor, ".,"))
        for (int unit = 100000; read_digits(cursor, 1, 0, 9, &digit); unit /= 10) *microseconds += digit * unit;
    int sign = skip_any(cursor, "+") ? 1 : skip_any(cursor, "-") ? -1 : 0;
    if (!sign) {
        skip_any(cursor, "Zz");
    } else {
        if (!read_digits(cursor, 2, 0, 23, &zone_hour)) return false;
        skip_any(cursor, ":");
        if (cursor->next < cursor->end && !read_digits(cursor, 2, 0, 59, &zone_minute)) return false;
    }
    *microseconds += INT64_C(1000000) * (((hour - sign * zone_hour) * 60 + minute - sign * zone_minute) * 60 + second);
    return true;
}

/* Reads an ISO 8601 date with an optional time as microseconds since an epoch before the year 0. */
static bool parse_date(Cursor cursor, uint64_t *instant) {
    static const int month_lengths[] = {31, 29, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31};
    int year, month, day;
    int64_t microseconds = 0;
    if (!read_digits(&cursor, 4, 1, 9999, &year) || !skip_any(&cursor, "-") || !read_digits(&cursor, 2, 1, 12, &month) ||
        !skip_any(&cursor, "-") || !read_digits(&cursor, 2, 1, month_lengths[month - 1], &day) ||
        (skip_any(&cursor, "Tt ") && !read_time(&cursor, &microseconds)) || cursor.next != cursor.end)
        return false;
    /* Years begin in March here, so that a leap day is the last day of its year. */
    year -= month < 3;
    int64_t days = 365 * year + year / 4 - year / 100 + year / 400 + (153 * ((month + 9) % 12) + 2) / 5 + day;
    *instant = days * INT64_C(86400000000) + microseconds;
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

/* Strings are hashed with their opening quote, which keeps "true" apart from true. */
static void emit_string(uint64_t field, Cursor content, KeyConsumer consume, void *context) {
    uint64_t instant;
    if (parse_date(content, &instant)) consume(context, (Key){field | DATE_KIND, instant});
    else consume(context, (Key){field | STRING_KIND, hash_bytes((Cursor){content.next - 1, content.end})});
}

/* A long integer also gets a hashed key, and it comes first, because its double is not exact. */
static void emit_literal(uint64_t field, Cursor literal, KeyConsumer consume, void *context) {
    size_t length = literal.end - literal.next;
    char copy[MAX_NUMBER_LENGTH + 1] = "";
    if (length <= MAX_NUMBER_LENGTH) memcpy(copy, literal.next, length);
    bool is_number = copy[0] == '-' || (copy[0] >= '0' && copy[0] <= '9');
    if (!is_number || (length > MAX_EXACT_LENGTH && !strpbrk(copy, ".eE")))
        consume(context, (Key){field | STRING_KIND, hash_bytes(literal)});
    if (is_number) consume(context, (Key){field | NUMBER_KIND, encode_ordered(strtod(copy, NULL))});
}

void emit_metadata_keys(const char *json, size_t length, KeyConsumer consume, void *context) {
    Cursor cursor = {json, json + length};
    uint64_t field = 0;
    for (int object_depth = 0; cursor.next < cursor.end;) {
        if (*cursor.next == '"') {
            Cursor content = read_string(&cursor);
            if (object_depth != 1) continue;
            if (skip_any(&cursor, ":")) field = hash_bytes(content) << 2;
            else emit_string(field, content, consume, context);
        } else if (skip_any(&cursor, "{")) {
            object_depth++;
        } else if (skip_any(&cursor, "}")) {
            object_depth--;
        } else if (!skip_any(&cursor, "[],: ")) {
            Cursor literal = {cursor.next++, NULL};
            while (cursor.next < cursor.end && !strchr(",]}", *cursor.next)) cursor.next++;
            literal.end = cursor.next;
            if (object_depth == 1) emit_literal(field, literal, consume, context);
        }
    }
}
