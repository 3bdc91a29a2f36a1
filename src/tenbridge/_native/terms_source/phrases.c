/* The readings of a term, and their verification against a text. */
#include "dates.h"
#include "hash.h"
#include "ibans.h"
#include "queries.h"

enum { FILTER_SIZE = 4096, FULL_DATE_DIGITS = 8, MIN_GROUPED_ACCOUNT_DIGITS = 8 };

typedef struct {
    const Text *term;
    Buffer *values;
    bool is_possible;
    bool respells_words; /* A date and a punctuated name become the key that their spellings share */
} Output;

static void append_value(const Output *output, uint64_t value) { append_bytes(output->values, &value, sizeof value); }

static void append_alternatives(const Output *output, const Alternatives *keys) {
    for (size_t i = 0; i < keys->count; i++) {
        if (i) append_value(output, ALTERNATIVE);
        append_value(output, keys->hashes[i]);
    }
}

static void append_marker(const Output *output, uint64_t marker) {
    if (output->is_possible) append_value(output, GROUP_RANGE);
    append_value(output, marker);
}

static void append_amount_key(const Output *output, uint64_t marker, uint64_t hash, size_t digit_count) {
    append_marker(output, marker);
    Alternatives keys = {{hash}, 1};
    if (output->is_possible && digit_count > 3 && digit_count < MIN_LENGTH) add_alternative(&keys, hash_amount_prefix(hash));
    append_alternatives(output, &keys);
}

/* "73,710.00" must not match the integer part of "73,710.50". */
static void append_amount(const Output *output, const Amount *amount) {
    bool has_zero_fraction = amount->stop > amount->integer_stop && amount->hash == amount->integer_hash;
    append_amount_key(output, has_zero_fraction ? WHOLE_AMOUNT : SEPARATE_AMOUNT, amount->hash, amount->integer_digit_count);
}

static void append_words(const Output *output, const Word *first, const Word *stop) {
    for (const Word *word = first; word < stop; word++) {
        append_value(output, word->hash);
        if (!may_be_amount_group(word)) continue;
        append_value(output, ALTERNATIVE);
        append_value(output, hash_amount_group(word));
    }
}

static void append_identifier(const Output *output, const Word *first, const Word *stop) {
    Alternatives keys = {0};
    add_identifier_keys(first, stop, output->is_possible, &keys);
    append_alternatives(output, &keys);
}

static bool has_currency_symbol(const Word *first, const Word *stop) {
    const uint32_t *start = first->characters, *end = stop[-1].characters + stop[-1].length;
    return start[-1 - (start[-1] == ' ')] == '$' || (end[*end == ' '] == '$' && precedes_currency(stop - 1));
}

/* Appends "EUR950" as "EUR 950". */
static void append_currency_and_amount(const Output *output, const Word *first, const Word *stop) {
    size_t prefix_length = count_leading_digits(first) ? 0 : first->length - first->digit_count;
    Amount amount;
    if (prefix_length) append_value(output, hash_attached_currency(first));
    if (read_amount(first, &amount)) {
        append_amount(output, &amount);
    } else {
        uint64_t hash = hash_characters(HASH_SEED, first->characters + prefix_length, first->digit_count);
        append_amount_key(output, SEPARATE_AMOUNT, hash, first->digit_count);
    }
    if (!prefix_length) append_value(output, hash_attached_currency(stop - 1));
}

static bool is_amount_with_attached_currency(const Word *first, const Word *stop) {
    Amount amount;
    return (read_amount(first, &amount) ? amount.stop : first + 1) == stop &&
           has_attached_currency(first) != (stop > first + 1 && has_attached_currency(stop - 1));
}

/* A term that is one value of another kind than WORDS is not also read as a phrase of its words. */
typedef enum { WORDS, ADDRESS, AMOUNT, IDENTIFIER, IDENTIFIER_OR_AMOUNT } ValueKind;

/* "1/11/2024" and "11/1/2024" have the same digits, so a date of numbers is joined only if it has all eight. */
static bool is_joined_date(const Word *first, JoinedWords words) {
    return first[1].joint && words.length == FULL_DATE_DIGITS;
}

static ValueKind append_date(const Output *output, const Word *first, const Date *date) {
    JoinedWords words = join_words(first, date->stop);
    bool is_joined = date->stop == first + 1 || (is_numeric_date(first) && is_joined_date(first, words));
    Alternatives keys = {0};
    if (is_joined) add_alternative(&keys, words.hash);
    if (date->is_certain) add_stored_date_keys(date, &keys);
    if (output->is_possible) add_possible_date_keys(date, &keys);
    append_alternatives(output, &keys);
    return is_joined ? IDENTIFIER : WORDS;
}

/* Appends a name without its punctuation, and returns its end, or NULL. Initials alone may be another word, as "U.S."
 * is "us". */
static const Word *append_punctuated_name(const Output *output, const Word *first) {
    const Word *stop = find_punctuated_stop(first);
    if (!stop) return NULL;
    JoinedWords words = join_words(first, stop);
    bool is_only_initials =
        first == output->term->words && stop == output->term->end && words.length == (size_t)(stop - first);
    if (is_only_initials && !output->is_possible) return NULL;
    append_value(output, words.hash);
    return stop;
}

/* Appends the keys of the value that starts at `first`, and sets `stop` to its end. */
static ValueKind append_joined_value(const Output *output, const Word *first, const Word **stop) {
    if ((*stop = find_email_address_stop(first)) || (*stop = find_ip_address_stop(first))) {
        append_value(output, hash_address(first, *stop));
        return ADDRESS;
    }
    const Word *date_stop = find_date_stop(first), *run_stop = date_stop ? date_stop : find_run_stop(first);
    Date date;
    if (output->respells_words && read_date(first, &date) && (date.is_certain || output->is_possible) &&
        (date_stop || !run_stop || run_stop <= date.stop)) {
        *stop = date.stop;
        return append_date(output, first, &date);
    }
    if (output->respells_words && !run_stop && (*stop = append_punctuated_name(output, first))) return WORDS;
    *stop = run_stop ? run_stop : first + 1;
    JoinedWords words = join_words(first, *stop);
    bool is_joined = is_identifier(words) && words.length <= MAX_LENGTH && *stop - first <= MAX_GROUPS &&
                     (!date_stop || is_joined_date(first, words));
    /* A currency's code also stands beside account numbers. Its symbol marks an amount. */
    bool is_account = is_joined && !has_currency_symbol(first, *stop) &&
                      (*stop == first + 1 || words.digit_count >= MIN_GROUPED_ACCOUNT_DIGITS);
    bool has_currency = !is_account && has_adjacent_currency(first, *stop);
    Amount amount;
    if (read_amount(first, &amount) && amount.stop >= *stop + (is_joined && !has_currency)) {
        append_amount(output, &amount);
        *stop = amount.stop;
        /* The "1.5" of a document's "1.5 million dollars" is only two words. */
        if (amount.integer_digit_count < 3 && amount.stop[-1].length == 1) return WORDS;
        if (has_adjacent_currency(first, *stop)) return AMOUNT;
        /* The words of "250,000" would match "1,250,000". "10.30" and "9 500" need not be amounts. */
        return first->digit_count <= 3 && amount.integer_digit_count >= 3 && !amount.is_spaced ? AMOUNT : WORDS;
    }
    if (has_currency && *stop == first + 1 && first->digit_count == first->length && !first->continues_amount &&
        !first[1].continues_amount) {
        append_amount_key(output, SEPARATE_AMOUNT, first->hash, first->length);
        return AMOUNT;
    }
    bool is_one_word = *stop == first + 1 && !first->continues_amount;
    if ((is_one_word && has_attached_currency(first)) ||
        (is_account && (is_one_word || first[1].continues_amount) && has_adjacent_currency(first, *stop))) {
        append_marker(output, ACCOUNT_OR_AMOUNT);
        append_identifier(output, first, *stop);
        return IDENTIFIER_OR_AMOUNT;
    }
    if (is_joined) append_identifier(output, first, *stop);
    else append_words(output, first, *stop);
    return is_joined && words.digit_count >= MIN_LENGTH ? IDENTIFIER : WORDS;
}

/* An amount stays one value, because the words of "250,000" would match "1 250 000". Returns its kind, or WORDS. */
static ValueKind append_words_and_amounts(const Output *output, const Text *term) {
    ValueKind amount_kind = WORDS;
    for (const Word *first = term->words, *stop; first < term->end; first = stop) {
        size_t initial_size = output->values->size;
        ValueKind kind = append_joined_value(output, first, &stop);
        if (is_amount_with_attached_currency(first, stop)) {
            output->values->size = initial_size;
            append_currency_and_amount(output, first, stop);
            if (kind == WORDS) kind = AMOUNT;
        }
        if (kind == AMOUNT || kind == IDENTIFIER_OR_AMOUNT) {
            amount_kind = kind;
            continue;
        }
        output->values->size = initial_size;
        append_words(output, first, stop);
    }
    return amount_kind;
}

/* As "acc 00481516" is in "ACC00481516". */
static bool may_be_one_word(const Text *term) {
    for (const Word *word = term->words + 1; word < term->end; word++)
        if (word->joint != SPACE_JOINED && word->joint != DASH_JOINED) return false;
    return join_words(term->words, term->end).digit_count >= MIN_LENGTH;
}

void hash_term(const Text *term, bool is_possible, Buffer *values) {
    if (term->words == term->end) return;
    const Output *respelled = &(Output){term, values, is_possible, true};
    const Output *output = &(Output){term, values, is_possible, false};
    const Word *first = term->words, *stop;
    if (append_joined_value(respelled, first, &stop) != WORDS && stop == term->end &&
        !is_amount_with_attached_currency(first, stop))
        return;
    while (stop < term->end) append_joined_value(respelled, stop, &stop);
    append_value(output, NEXT_READING);
    for (stop = first; stop < term->end;) append_joined_value(output, stop, &stop);
    append_value(output, NEXT_READING);
    ValueKind amount_kind = append_words_and_amounts(output, term);
    /* Release 0.2.0 has no such key, so the address is a phrase too. */
    uint64_t address_hash;
    if (read_ipv6_address(first, &address_hash) == term->end) {
        append_value(output, NEXT_READING);
        append_value(output, address_hash);
    }
    if (may_be_one_word(term)) {
        append_value(output, NEXT_READING);
        if (amount_kind != WORDS) append_marker(output, amount_kind == AMOUNT ? SEPARATE_AMOUNT : ACCOUNT_OR_AMOUNT);
        append_value(output, join_words(term->words, term->end).hash);
    }
}

/* `keys` has the text's WordKeys that pass `filter`, ordered by start. Each step of a match has its own number, and
 * `steps[i]` is the latest step that ended before word i. */
typedef struct {
    const Text *text;
    bool filter[FILTER_SIZE];
    Buffer keys;
    size_t *steps, step;
} Matcher;

static void collect_key(void *context, WordKey key) {
    Matcher *matcher = context;
    if (matcher->filter[key.hash % FILTER_SIZE]) append_bytes(&matcher->keys, &key, sizeof key);
}

static bool continues_card_number(const Word *word) {
    return word->separator == ' ' && is_number(word, CARD_GROUP_DIGITS, CARD_GROUP_DIGITS) &&
           is_number(word - 1, CARD_GROUP_DIGITS, CARD_GROUP_DIGITS);
}

/* As "7627" is in "4417-7627" and in "4417 7627 5678 9012". Fewer groups may be a list of amounts. */
static bool is_identifier_group(const Word *word) {
    if (word->digit_count < word->length || has_adjacent_currency(word, word + 1)) return false;
    const Word *first = word, *stop = word + 1;
    while (stop - first < CARD_GROUPS && continues_card_number(first)) first--;
    while (stop - first < CARD_GROUPS && continues_card_number(stop)) stop++;
    return stop - first == CARD_GROUPS || has_attached_number(word, word + 1);
}

/* Returns whether the words before `stop` are an identifier, a date or a time. */
static bool ends_other_value(const Word *stop) {
    for (const Word *word = stop - 1; word->length && stop - word <= MAX_GROUPS; word--)
        if (find_date_stop(word) == stop || find_iban_stop(word) == stop) return true;
    return stop[-1].joint >= DOT_JOINED;
}

/* "15 500.00" may be two numbers, but "1 250 000" and "500 000" are taken for one. A group is no amount by itself if
 * only the other group has a currency, as "750" in "750 120 EUR". */
static bool is_separate_amount(const Word *first, const Word *stop) {
    Amount amount;
    bool is_later_group = first->separator == ' ' && read_amount(first - 1, &amount) && !ends_other_value(first);
    if (is_later_group && follows_currency(first - 1) && !precedes_currency(amount.stop - 1)) return false;
    if (!read_amount(first, &amount)) return stop == first + 1 && !is_identifier_group(first);
    if (amount.integer_stop <= stop) return !amount.is_spaced || !is_later_group;
    return amount.is_spaced && stop == first + 1 && stop->characters[0] != '0' &&
           (follows_currency(first) || has_attached_currency(first) || !precedes_currency(amount.stop - 1));
}

static bool satisfies_marker(uint64_t marker, const Word *first, const Word *stop) {
    if (marker == ACCOUNT_OR_AMOUNT) {
        Amount amount;
        while (first + 1 < stop && !first->digit_count) first++;
        return !first->continues_amount && (!read_amount(first, &amount) || is_separate_amount(first, stop));
    }
    if (marker != WHOLE_AMOUNT && marker != SEPARATE_AMOUNT) return true;
    return !first->continues_amount && !(marker == WHOLE_AMOUNT && stop->continues_amount) &&
           is_separate_amount(first, stop);
}

/* Returns whether [first, stop) is some groups of a spaced amount, and the rest can be other numbers: "15 250 000" may
 * be a day and an amount. No number starts with a zero. */
static bool is_group_range(const Word *first, const Word *stop) {
    Amount amount;
    bool is_first_group = read_amount(first, &amount) && amount.is_spaced;
    if (first->continues_amount || (stop > first + 1 && !is_first_group && first[1].separator == ' ')) return false;
    if (is_first_group && amount.integer_stop > stop) return stop->characters[0] != '0';
    bool is_whole = !read_amount(first, &amount) || amount.is_spaced || amount.integer_stop <= stop;
    return is_whole && first->separator == ' ' && read_amount(first - 1, &amount) && amount.is_spaced;
}

/* `values` is a step of a reading, which starts with its markers. */
static bool satisfies_markers(const uint64_t *values, const uint64_t *values_end, const Word *first, const Word *stop) {
    if (*values != GROUP_RANGE || values + 1 == values_end) return satisfies_marker(*values, first, stop);
    return satisfies_marker(values[1], first, stop) ||
           (is_group_range(first, stop) && !(values[1] == WHOLE_AMOUNT && stop->continues_amount));
}

/* Returns whether the amount of the step `values` is probably the last group of a larger one, as in "9 500" and
 * "9 500,00". Spaces between thousands seldom go with a decimal point, so "101 750.25" is taken for two numbers. */
static bool is_probable_last_group(const uint64_t *values, const Word *first) {
    Amount amount;
    if ((*values != WHOLE_AMOUNT && *values != SEPARATE_AMOUNT) || first->separator != ' ' || !read_amount(first - 1, &amount))
        return false;
    bool has_decimal_point = amount.stop > amount.integer_stop && amount.integer_stop->separator == '.';
    return !has_decimal_point && !follows_currency(first - 1) && !ends_other_value(first) && !is_day_after_month(first - 1);
}

static bool contains_value(const uint64_t *first, const uint64_t *stop, uint64_t value) {
    while (first < stop && *first != value) first++;
    return first < stop;
}

static bool match_reading(Matcher *matcher, const uint64_t *first, const uint64_t *stop) {
    const Word *words = matcher->text->words;
    const WordKey *keys = (const WordKey *)matcher->keys.data;
    size_t first_step = matcher->step + 1;
    for (const uint64_t *value = first, *step_stop; value < stop; value = step_stop) {
        step_stop = find_step_stop(value, stop);
        bool has_match = false;
        size_t step = ++matcher->step;
        /* In descending order, a key overwrites only entries that no remaining key reads. */
        for (size_t index = matcher->keys.size / sizeof *keys; index--;) {
            WordKey key = keys[index];
            if (!contains_value(value, step_stop, key.hash)) continue;
            if (step > first_step && matcher->steps[key.start] != step - 1) continue;
            if (!satisfies_markers(value, step_stop, words + key.start, words + key.stop)) continue;
            /* In a later step, the term itself has the earlier group. A possible reading starts with GROUP_RANGE. */
            if (step == first_step && is_probable_last_group(value, words + key.start)) continue;
            matcher->steps[key.stop] = step;
            has_match = true;
        }
        if (!has_match) return false;
    }
    return true;
}

static bool match_term(Matcher *matcher, const uint64_t *first, const uint64_t *stop) {
    for (const uint64_t *value = first; value < stop; value++) {
        if (*value != NEXT_READING) continue;
        if (match_reading(matcher, first, value)) return true;
        first = value + 1;
    }
    return match_reading(matcher, first, stop);
}

void match_terms(const Text *text, const uint64_t *terms, const uint64_t *terms_end, Buffer *output) {
    Matcher matcher = {text, .steps = calloc(text->end - text->words + 1, sizeof(size_t))};
    for (const uint64_t *value = terms; value < terms_end; value++) matcher.filter[*value % FILTER_SIZE] = true;
    emit_text_keys(text, collect_key, &matcher);
    output->has_failed |= !matcher.steps || matcher.keys.has_failed;
    for (; !output->has_failed && terms < terms_end && *terms < (size_t)(terms_end - terms); terms += 1 + *terms)
        append_bytes(output, &(uint8_t){match_term(&matcher, terms + 1, terms + 1 + *terms)}, 1);
    free(matcher.steps);
    free(matcher.keys.data);
}
