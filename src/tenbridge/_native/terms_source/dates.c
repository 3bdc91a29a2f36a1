#include "dates.h"

#include <string.h>

#include "hash.h"

enum { MONTH_COUNT = 12, MIN_MONTH_LENGTH = 3, SYLLABLE_LENGTH = 3 };

/* The word for a year, a month or a day: its Chinese and Japanese character, and its decomposed Korean syllable. */
typedef struct {
    uint32_t character, syllable[SYLLABLE_LENGTH];
} Unit;

static const Unit YEAR_UNIT = {0x5e74, {0x1102, 0x1167, 0x11ab}}, MONTH_UNIT = {0x6708, {0x110b, 0x116f, 0x11af}},
                  DAY_UNIT = {0x65e5, {0x110b, 0x1175, 0x11af}};

/* Folded names in English, German, French, Spanish, Italian, Portuguese and Dutch. Abbreviations that are also
 * English words, such as "set" and "out", are left out. */
static const char *const MONTH_NAMES[MONTH_COUNT] = {
    " january jan januar janner janvier janv enero ene gennaio janeiro januari ",
    " february feb februar fevrier fevr fev febrero febbraio fevereiro februari ",
    " march mar marz maerz mrz mars marzo marco maart mrt ",
    " april apr avril avr abril abr aprile ",
    " may mai mayo maggio maio mei ",
    " june jun juni juin junio giugno junho ",
    " july jul juli juillet juil julio luglio julho ",
    " august aug aout agosto augustus ",
    " september sep sept septembre septiembre settembre setembro ",
    " october oct oktober okt octobre octubre ottobre outubro ",
    " november nov novembre noviembre novembro ",
    " december dec dezember dez decembre diciembre dic dicembre dezembro ",
};

static bool is_year(const Word *word) { return has_value(word, 1900, 2099); }

static bool is_date_component(const Word *word, unsigned maximum) {
    return count_leading_digits(word) <= 2 && has_value(word, 1, maximum);
}

/* "12-03-24" is left to be a sort code. */
bool is_numeric_date(const Word *words) {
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
    if (!is_numeric_date(first)) return NULL;
    stop = skip_minutes(first + 3 + (first[3].separator == 't'));
    if (stop > first + 3) return stop;
    if (stop->joint < DOT_JOINED || !stop->digit_count) return stop;
    return stop->separator != first[1].separator && is_numeric_date(stop) ? stop + 3 : NULL;
}

static unsigned parse_number(const Word *word) { return parse_digits(word->characters, count_leading_digits(word)); }

/* Returns the month from 1 to 12, or 0. */
static unsigned find_month(const uint32_t *name, size_t length) {
    for (unsigned index = 0; length >= MIN_MONTH_LENGTH && index < MONTH_COUNT; index++)
        if (is_listed(MONTH_NAMES[index], name, length)) return index + 1;
    return 0;
}

static bool is_day(const Word *word) {
    return word->digit_count && word->digit_count == count_leading_digits(word) && is_date_component(word, 31) &&
           (word->digit_count == word->length ||
            is_listed(" st nd rd th er o ", word->characters + word->digit_count, word->length - word->digit_count));
}

/* The "2000" of "March 15 2000 EUR" is an amount. */
static bool is_full_year(const Word *word) { return is_number(word, 4, 4) && is_year(word) && !precedes_currency(word); }

static const Word *skip_preposition(const Word *word) {
    return word + (!word->digit_count && word->length <= 3 && is_listed(" of de del ", word->characters, word->length));
}

bool is_day_after_month(const Word *word) { return is_day(word) && find_month(word[-1].characters, word[-1].length); }

static bool set_date(Date *date, const Word *stop, unsigned year, unsigned month, unsigned day) {
    *date = (Date){stop, year, month, day, .is_certain = month && year >= 100};
    return true;
}

/* Dots put the day first. With slashes or dashes, the United States put the month first. */
static bool read_numeric_date(const Word *words, Date *date) {
    if (!is_numeric_date(words)) return false;
    unsigned left = parse_number(words), middle = parse_number(words + 1), right = parse_number(words + 2);
    if (is_year(words)) return set_date(date, words + 3, left, middle, right);
    if (middle > MONTH_COUNT) return set_date(date, words + 3, right, left, middle);
    set_date(date, words + 3, right, middle, left);
    date->may_be_swapped = left <= MONTH_COUNT && left != middle && words[1].separator != '.';
    date->is_certain &= !date->may_be_swapped;
    return true;
}

/* As "4th of March 2026" and "04-Mar-26". Any word before a full year may be a month of another language. */
static bool read_day_first_date(const Word *day, Date *date) {
    if (day[1].digit_count || !is_day(day)) return false;
    const Word *name = skip_preposition(day + 1);
    if (name->digit_count || name->length < MIN_MONTH_LENGTH) return false;
    const Word *year = skip_preposition(name + 1);
    if (!is_full_year(year) && !is_number(year, 2, 2)) return false;
    unsigned month = find_month(name->characters, name->length);
    if (!month && year->length == 2) return false;
    set_date(date, year + 1, parse_number(year), month, parse_number(day));
    /* The "30" of "10:30 March 2026" is probably no day. */
    date->is_certain &= !day->continues_amount && !continues_digits(day, ':');
    return true;
}

/* In "Mar 4 09:41:07 2026", the key spans the time, so a term with another time must not get a hit from it. */
static bool read_month_first_date(const Word *name, Date *date) {
    if (!is_day(name + 1)) return false;
    const Word *year = is_number(name + 2, 1, 2) && name[3].separator == ':' ? skip_minutes(name + 3) : name + 2;
    unsigned month = is_full_year(year) ? find_month(name->characters, name->length) : 0;
    if (!month) return false;
    set_date(date, year + 1, parse_number(year), month, parse_number(name + 1));
    date->is_certain &= year == name + 2;
    return true;
}

static bool follows_spaced_dot(const Word *word) {
    const uint32_t *gap = word[-1].characters + word[-1].length;
    return word->characters == gap + 2 && gap[0] == '.' && gap[1] == ' ' && is_number(word, 1, 4);
}

/* As "4. 3. 2026" and "2026. 3. 4." */
static bool read_spaced_date(const Word *words, Date *date) {
    if (!is_number(words, 1, 4) || !follows_spaced_dot(words + 1) || !follows_spaced_dot(words + 2)) return false;
    const Word *year = is_year(words) ? words : words + 2, *day = is_year(words) ? words + 2 : words;
    return is_full_year(year) && is_date_component(words + 1, MONTH_COUNT) && is_day(day) &&
           set_date(date, words + 3, parse_number(year), parse_number(words + 1), parse_number(day));
}

static bool is_unit(const Word *word, const Unit *unit) {
    if (word->length == 1) return word->characters[0] == unit->character;
    return word->length == SYLLABLE_LENGTH && !memcmp(word->characters, unit->syllable, sizeof unit->syllable);
}

/* As "2026-Mar-04", and the Chinese, Japanese and Korean spelling. */
static bool read_year_first_date(const Word *year, Date *date) {
    if (year[1].digit_count || !is_number(year, 4, 4) || !is_year(year) || !is_day(year + 2)) return false;
    if (is_unit(year + 1, &YEAR_UNIT))
        return is_date_component(year + 2, MONTH_COUNT) && is_unit(year + 3, &MONTH_UNIT) && is_day(year + 4) &&
               set_date(date, year + 5 + is_unit(year + 5, &DAY_UNIT), parse_number(year),
                        parse_number(year + 2), parse_number(year + 4));
    unsigned month = year[1].joint >= DOT_JOINED ? find_month(year[1].characters, year[1].length) : 0;
    return month && set_date(date, year + 3, parse_number(year), month, parse_number(year + 2));
}

/* As "04MAR2026". */
static bool read_one_word_date(const Word *word, Date *date) {
    if (word->digit_count == word->length || !is_date_component(word, 31)) return false;
    size_t day_length = count_leading_digits(word), year_length = count_trailing_digits(word);
    if (year_length != 2 && year_length != 4) return false;
    unsigned month = find_month(word->characters + day_length, word->length - day_length - year_length);
    unsigned year = parse_digits(word->characters + word->length - year_length, year_length);
    return month && set_date(date, word + 1, year, month, parse_number(word));
}

bool read_date(const Word *first, Date *date) {
    if (!first->digit_count) return read_month_first_date(first, date);
    return read_numeric_date(first, date) || read_day_first_date(first, date) || read_year_first_date(first, date) ||
           read_one_word_date(first, date) || read_spaced_date(first, date);
}

static uint64_t hash_date(uint64_t salt, unsigned year, unsigned month, unsigned day) {
    return extend_hash(extend_hash(HASH_SEED, salt), 10000 * year + 100 * month + day);
}

/* A possible key has no century, so one key serves both lengths of a year. */
static uint64_t hash_possible_date(unsigned year, unsigned month, unsigned day) {
    return hash_date(POSSIBLE_DATE_SALT, year % 100, month, day);
}

void add_stored_date_keys(const Date *date, Alternatives *keys) {
    add_alternative(keys, date->is_certain ? hash_date(DATE_SALT, date->year, date->month, date->day)
                                           : hash_possible_date(date->year, date->month, date->day));
    if (date->may_be_swapped) add_alternative(keys, hash_possible_date(date->year, date->day, date->month));
}

static void add_reading_keys(unsigned year, unsigned month, unsigned day, Alternatives *keys) {
    add_alternative(keys, hash_possible_date(year, month, day));
    add_alternative(keys, hash_possible_date(year, 0, day));
    add_alternative(keys, hash_date(DATE_SALT, year < 100 ? 1900 + year : year, month, day));
    if (year < 100) add_alternative(keys, hash_date(DATE_SALT, year += 2000, month, day));
    /* As in "20260304". */
    uint64_t hash = HASH_SEED;
    unsigned digits = 10000 * year + 100 * month + day;
    for (unsigned unit = 10000000; unit; unit /= 10) hash = extend_hash(hash, '0' + digits / unit % 10);
    add_alternative(keys, hash);
}

void add_possible_date_keys(const Date *date, Alternatives *keys) {
    if (date->month) {
        add_reading_keys(date->year, date->month, date->day, keys);
        if (date->may_be_swapped) add_reading_keys(date->year, date->day, date->month, keys);
        return;
    }
    add_stored_date_keys(date, keys);
    for (unsigned month = 1; month <= MONTH_COUNT; month++)
        add_alternative(keys, hash_date(DATE_SALT, date->year, month, date->day));
}
