/* Chooses the identifiers of a query. A document has a key for every run of groups, so a query must look up only
 * whole identifiers: a part of one would match different numbers. */
#include "dates.h"
#include "hash.h"
#include "ibans.h"
#include "phones.h"
#include "queries.h"

enum { MAX_DOMESTIC_PREFIX_DIGITS = 4, MAX_SUBSCRIBER_DIGITS = 8, MAX_LETTER_GROUPS = 3 };

typedef struct {
    const Text *query;
    Buffer *keys;
    bool is_possible;
    /* The shortest international phone number that starts the current run, or an empty range. It is certain if it has
     * "+" and the whole run can be that number. */
    const Word *phone_first, *phone_stop;
    bool is_phone_certain;
} Output;

/* "12.345.678" can also be an identifier's groups, so it is not separate. */
static bool read_separate_amount(const Word *first, Amount *amount) {
    return first[1].continues_amount && read_amount(first, amount) && !amount->stop[-1].joint;
}

static bool is_attached_group(const Word *word) {
    return word->is_group && word->joint >= DOT_JOINED && !find_iban_stop(word) && !find_ip_address_stop(word);
}

/* A part is groups without a space between them. Groups of letters belong to it between two groups with digits,
 * where a dash attaches them, and as in "INV/2024/17", but not as in "ref/12345678" or "12345678.pdf". */
static const Word *find_part_stop(const Word *first) {
    if (!first->is_group) return NULL;
    const Word *word = first;
    for (; !word->digit_count; word++) {
        bool has_slashes =
            word[1].separator == '/' && word[1].digit_count && word[2].separator == '/' && word[2].digit_count;
        if (word - first == MAX_LETTER_GROUPS || !(word[1].joint == DASH_JOINED || has_slashes) ||
            !is_attached_group(word + 1))
            return NULL;
    }
    const Word *stop = ++word;
    for (; word - stop <= MAX_LETTER_GROUPS && is_attached_group(word); word++)
        if (word->digit_count || (word == stop && word->joint == DASH_JOINED)) stop = word + 1;
    return stop;
}

static bool starts_other_value(const Word *word) {
    Amount amount;
    return find_iban_stop(word) || find_date_stop(word) || find_ip_address_stop(word) ||
           read_separate_amount(word, &amount);
}

/* As in a document, a space between two groups of letters ends the run. */
static const Word *find_parts_stop(const Word *first) {
    const Word *stop = find_part_stop(first), *next;
    while (stop && stop->joint == SPACE_JOINED && (stop->digit_count || stop[-1].digit_count) &&
           !starts_other_value(stop) && (next = find_part_stop(stop)))
        stop = next;
    return stop;
}

static const Word *find_non_iban_stop(const Word *first) {
    /* An incomplete IBAN, or one of an unlisted country, still has its bank code. */
    bool has_bank_code = first->length == 4 && has_iban_prefix(first) && first[1].joint && first[1].is_group &&
                         !first[1].digit_count && first[2].joint;
    const Word *stop = has_bank_code && !starts_other_value(first + 2) ? find_parts_stop(first + 2) : NULL;
    return stop ? stop : find_parts_stop(first);
}

const Word *find_run_stop(const Word *first) {
    const Word *stop = find_iban_stop(first);
    return stop ? stop : find_non_iban_stop(first);
}

/* Words, dates and other identifiers can also add up to an IBAN's length. */
static bool is_unambiguous_iban(const Word *first, const Word *stop) {
    if (is_identifier(join_words(first, first + 1))) return stop == first + 1;
    const Word *word = first + 1;
    while (word < stop && is_ascii_digit(word->characters[0]) && !starts_other_value(word)) word++;
    return word == stop || has_iban_checksum(first, stop);
}

/* Adds the keys of the number with any padding, and without. A short number alone is no identifier. */
static void add_unpadded_number(const uint32_t *digits, size_t length, Alternatives *keys) {
    size_t start = count_leading_zeros(digits, length);
    if (length - start >= MIN_LENGTH) add_alternative(keys, hash_characters(HASH_SEED, digits + start, length - start));
    add_unpadded_key(digits, length, keys);
}

/* "ACC12345678" may be a label and a number. Short numbers are frequent inside codes such as hexadecimal digests, so
 * they count only if the identifier has no other digit. */
static void add_embedded_numbers(const Characters *identifier, size_t digit_count, Alternatives *keys) {
    size_t min_length = digit_count < MIN_LENGTH ? MIN_LENGTH : digit_count;
    if (min_length > MIN_STANDALONE_DIGITS) min_length = MIN_STANDALONE_DIGITS;
    for (size_t start = 0, index = 0; index <= identifier->length; index++) {
        if (index < identifier->length && is_ascii_digit(identifier->values[index])) continue;
        if (index - start >= min_length) {
            add_alternative(keys, hash_characters(HASH_SEED, identifier->values + start, index - start));
            add_unpadded_number(identifier->values + start, index - start, keys);
        }
        start = index + 1;
    }
}

/* A long group may be an account beside its bank code or suffix, as in "161803398874-01". The subscriber number of
 * a phone is not, and eight digits before another group are often a date, as in "20240315-0001". */
static void add_long_groups(const Word *first, const Word *stop, Alternatives *keys) {
    if (follows_plus(first) || (first->characters[0] == '0' && first->length <= MAX_DOMESTIC_PREFIX_DIGITS)) return;
    for (const Word *word = first; word < stop; word++)
        if (word->length >= MIN_STANDALONE_DIGITS + (word + 1 < stop)) add_alternative(keys, word->hash);
}

void add_identifier_keys(const Word *first, const Word *stop, bool is_possible, Alternatives *keys) {
    JoinedWords words = join_words(first, stop);
    add_alternative(keys, words.hash);
    add_phone_keys(first, stop, keys);
    Characters characters;
    if (!is_possible || !copy_characters(first, stop, &characters)) return;
    if (find_iban_stop(first) == stop) {
        /* Another bank may have an account with the same number. */
        add_account_keys(first, stop, keys);
    } else if (words.digit_count < words.length) {
        add_embedded_numbers(&characters, words.digit_count, keys);
    } else {
        add_possible_phone_keys(first, stop, keys);
        add_unpadded_number(characters.values, characters.length, keys);
        add_long_groups(first, stop, keys);
    }
}

static bool is_unambiguous_phone_number(const Word *first, const Word *stop) {
    return first->characters[-1] == '+' && is_international_number(first, stop);
}

static void emit_key(const Output *output, uint64_t hash, const Word *first, const Word *stop) {
    const uint32_t *start = first->characters, *end = stop[-1].characters + stop[-1].length;
    bool has_bracket = stop > first + 1 && is_any_of(start[first->length], ")]");
    start -= has_bracket || is_unambiguous_phone_number(first, stop);
    start -= has_bracket && *start == '+' && is_any_of(start[-1], "([");
    end += is_check_character(stop - 1);
    SourceKey key = {hash, get_source_index(output->query, start), get_source_index(output->query, end - 1) + 1};
    append_bytes(output->keys, &key, sizeof key);
}

/* No document has a key for a longer run, unless it is one word there. */
static const Word *find_indexed_stop(const Word *first, const Word *stop) {
    const Word *word = first + 1;
    for (size_t length = first->length; word < stop && word - first < MAX_GROUPS; word++)
        if ((length += word->length) > MAX_LENGTH) break;
    return word;
}

static void emit_identifier(const Output *output, const Word *first, const Word *stop) {
    if (stop <= first || find_indexed_stop(first, stop) < stop || !is_identifier(join_words(first, stop))) return;
    /* A subscriber number without its area code is another number, and so is the start of one. */
    bool cuts_phone_number = first < output->phone_stop && (first > output->phone_first || stop < output->phone_stop);
    if (cuts_phone_number && (output->is_phone_certain || !output->is_possible)) return;
    Alternatives keys = {0};
    /* Such a part is uncertain already, so only its exact keys are possible ones. */
    add_identifier_keys(first, stop, output->is_possible && !cuts_phone_number, &keys);
    /* "12345678EUR" is a number and its currency, as "12345678 EUR" is. */
    if (stop == first + 1 && first->digit_count >= MIN_LENGTH && has_attached_currency(first)) {
        size_t start = count_leading_digits(first) ? 0 : first->length - first->digit_count;
        add_alternative(&keys, hash_characters(HASH_SEED, first->characters + start, first->digit_count));
    }
    for (size_t i = 0; i < keys.count; i++) emit_key(output, keys.hashes[i], first, stop);
}

/* The trunk prefix 0 with an area code, and a subscriber number, as in "030/12345678". */
static bool starts_domestic_number(const Word *first) {
    return is_number(first, 2, MAX_DOMESTIC_PREFIX_DIGITS) && first->characters[0] == '0' &&
           first->characters[1] != '0' && is_number(first + 1, MIN_STANDALONE_DIGITS, MAX_SUBSCRIBER_DIGITS);
}

/* Splits [first, stop) at each `joint`, and emits the pieces that count alone. */
static void emit_standalone_parts(const Output *output, const Word *first, const Word *stop, Joint joint) {
    for (const Word *start = first, *word = first + 1; start < stop; word++) {
        if (word < stop && (word->joint != joint || (word == first + 1 && starts_domestic_number(first)))) continue;
        if (word - start < stop - first && join_words(start, word).digit_count >= MIN_STANDALONE_DIGITS)
            emit_identifier(output, start, word);
        if (joint == SPACE_JOINED) emit_standalone_parts(output, start, word, DOT_JOINED);
        start = word;
    }
}

static const Word *find_line_stop(const Word *first, const Word *stop) {
    for (const Word *word = first + 1; word < stop; word++)
        for (const uint32_t *gap = word[-1].characters + word[-1].length; gap < word->characters; gap++)
            if (is_any_of(*gap, "\t\n\r")) return word;
    return stop;
}

/* Lines or table cells are a list, not one wrapped identifier, if several are longer than half a card number. */
static void emit_listed_identifiers(const Output *output, const Word *first, const Word *stop) {
    const Word *start, *line_stop;
    size_t long_line_count = 0;
    for (start = first; start < stop; start = line_stop) {
        line_stop = find_line_stop(start, stop);
        long_line_count += join_words(start, line_stop).digit_count > MIN_STANDALONE_DIGITS;
    }
    for (start = first; long_line_count > 1 && start < stop; start = line_stop) {
        line_stop = find_line_stop(start, stop);
        emit_identifier(output, start, line_stop);
    }
}

/* Four groups of four digits that pass the Luhn check. */
static bool is_card_number(const Word *first) {
    unsigned sum = 0;
    for (const Word *word = first; word < first + CARD_GROUPS; word++) {
        if (!is_number(word, CARD_GROUP_DIGITS, CARD_GROUP_DIGITS)) return false;
        for (size_t i = 0; i < CARD_GROUP_DIGITS; i++) {
            unsigned product = (word->characters[i] - '0') * (2 - i % 2);
            sum += product / 10 + product % 10;
        }
    }
    return sum % 10 == 0;
}

/* The Luhn check outweighs an uncertain phone number, as in "+500 4417 1234 5678 9113". */
static void emit_card_numbers(const Output *output, const Word *first, const Word *stop) {
    Output card_output = *output;
    if (!output->is_phone_certain) card_output.phone_stop = output->phone_first;
    for (const Word *word = first; stop - word >= CARD_GROUPS; word++)
        if (is_card_number(word)) emit_identifier(&card_output, word, word + CARD_GROUPS);
}

/* The last groups of "1234 5678 9 500 EUR" may be an amount. Emits what precedes each reading of that amount. */
static void emit_identifiers_before_amount(const Output *output, const Word *first, const Word *stop) {
    Amount amount;
    const Word *start = stop - 1;
    while (start > first && start->continues_amount) start--;
    bool is_amount =
        start < stop - 1 || stop->continues_amount || read_amount(start, &amount) || precedes_currency(start);
    if (!is_amount || start->joint != SPACE_JOINED) return;
    emit_identifier(output, first, start);
    while (start > first && start->joint == SPACE_JOINED && is_number(start, 3, 3)) start--;
    if (start->joint != SPACE_JOINED || !is_number(start, 1, 2)) start++;
    if (start < stop && read_amount(start, &amount) && amount.is_spaced) emit_identifier(output, first, start);
}

static void emit_run(const Output *output, const Word *first, const Word *stop) {
    size_t initial_size = output->keys->size;
    emit_identifier(output, first, stop);
    emit_standalone_parts(output, first, stop, SPACE_JOINED);
    if (first == output->phone_first && output->phone_stop < stop &&
        output->phone_stop->digit_count >= MIN_STANDALONE_DIGITS)
        emit_identifier(output, first, output->phone_stop);
    emit_listed_identifiers(output, first, stop);
    emit_card_numbers(output, first, stop);
    const Word *indexed_stop = find_indexed_stop(first, stop);
    if (indexed_stop < stop && output->keys->size == initial_size && is_identifier(join_words(first, indexed_stop))) {
        emit_identifier(output, first, indexed_stop);
        emit_key(output, join_words(first, stop).hash, first, indexed_stop);
    }
    emit_identifiers_before_amount(output, first, stop);
}

/* As in "(1) 55779911", which may also be a phone number, and "2. " at the start of a line. */
static bool is_list_marker(const Word *word) {
    const uint32_t *end = word->characters + word->length;
    if (is_number(word, 1, 2) && word->characters[-1] == '\n' && end[0] == '.' && end[1] == ' ' && word[1].digit_count)
        return true;
    return is_number(word, 1, 1) && word->characters[0] != '0' && is_any_of(word->characters[1], ")]") &&
           !is_check_character(word);
}

/* As "FY24", "3rd" and "EUR500" are. */
static bool is_label(const Word *word) {
    return word->digit_count < word->length &&
           (word->digit_count < MIN_ATTACHED_GROUP_DIGITS || has_attached_currency(word));
}

/* Returns whether `word` differs in kind from the previous word of its run. */
static bool starts_subrun(const Word *word) {
    if (is_list_marker(word) || is_list_marker(word - 1)) return true;
    return word->joint == SPACE_JOINED && (!is_ascii_digit(word->characters[0]) || is_label(word) ||
                                           is_label(word - 1) || follows_currency(word - 1));
}

/* Returns the end of the shortest international phone number in [first, stop) that starts at `first`, or `first`. A
 * long word that starts with "00" is an account by itself. */
static const Word *find_phone_stop(const Word *first, const Word *stop) {
    if (!follows_plus(first) && !(starts_with_00(first) && first->length < MIN_STANDALONE_DIGITS)) return first;
    for (const Word *word = first + 1; word <= stop && word - first <= MAX_GROUPS; word++)
        if (is_international_number(first, word)) return word;
    return first;
}

/* Emits the run, and each of its subruns as a run of its own. */
static void emit_run_readings(const Output *query_output, const Word *first, const Word *stop) {
    const Output *output = &(Output){query_output->query, query_output->keys, query_output->is_possible, first,
                                     find_phone_stop(first, stop), is_unambiguous_phone_number(first, stop)};
    emit_run(output, first, stop);
    for (const Word *start = first, *word = first + 1; start < stop; word++) {
        if (word < stop && !starts_subrun(word)) continue;
        if (word - start < stop - first) emit_run(output, start, word);
        start = word;
    }
}

/* "12345678,50" may also be two cells of a table. */
static void emit_amount(const Output *output, const Word *first, const Amount *amount) {
    if (first->digit_count >= MIN_STANDALONE_DIGITS || (amount->integer_stop == first + 1 && first[1].separator == ','))
        emit_identifier(output, first, first + 1);
    if (amount->integer_digit_count >= MIN_LENGTH) emit_key(output, amount->hash, first, amount->stop);
}

/* Returns the first word that it has not read. */
static const Word *emit_identifiers_at(const Output *output, const Word *first) {
    const Word *stop;
    Amount amount;
    if ((stop = find_date_stop(first))) return stop;
    if ((stop = find_ip_address_stop(first))) {
        emit_key(output, hash_address(first, stop), first, stop);
        return stop;
    }
    if (read_separate_amount(first, &amount)) {
        emit_amount(output, first, &amount);
        return amount.stop;
    }
    if ((stop = find_iban_stop(first))) {
        emit_identifier(output, first, stop);
        if (is_unambiguous_iban(first, stop)) return stop;
    }
    if (first->continues_amount || !(stop = find_non_iban_stop(first))) return first + 1;
    emit_run_readings(output, first, stop);
    /* A check character may be omitted, or be a footnote's number. */
    if (stop > first + 1 && is_check_character(stop - 1)) emit_run_readings(output, first, stop - 1);
    if (read_amount(first, &amount) && amount.stop > stop) emit_amount(output, first, &amount);
    return stop;
}

void find_identifiers(const Text *query, bool is_possible, Buffer *keys) {
    Output output = {query, keys, is_possible, query->words, query->words, false};
    for (const Word *word = query->words; word < query->end;) word = emit_identifiers_at(&output, word);
}
