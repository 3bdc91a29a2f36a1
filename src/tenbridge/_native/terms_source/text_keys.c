/* The word keys of a document. Any of them may be what a query or a term looks up. Possible keys, which stand
 * for an uncertain reading, have salted hashes that no exact lookup uses. */
#include "dates.h"
#include "hash.h"
#include "ibans.h"
#include "keys.h"
#include "phones.h"

/* An account number may follow its bank code without a separator. Unrelated numbers, such as cards, often end with the
 * same eight or nine digits, so those count only after the SORT_CODE_DIGITS of Britain, Ireland and Australia. */
enum { MIN_ACCOUNT_DIGITS = 10, MAX_ACCOUNT_DIGITS = 12, MIN_BANK_CODE_DIGITS = 3, SORT_CODE_DIGITS = 6, MAX_JOINED_DIGITS = 24 };
enum { MAX_EXTENSION_DIGITS = 6 };

typedef struct {
    const Word *words;
    WordKeyConsumer consume;
    void *context;
} Output;

static inline void emit_key(const Output *output, uint64_t hash, const Word *first, const Word *stop) {
    output->consume(output->context, (WordKey){hash, first - output->words, stop - output->words});
}

static void emit_keys(const Output *output, const Alternatives *keys, const Word *first, const Word *stop) {
    for (size_t i = 0; i < keys->count; i++) emit_key(output, keys->hashes[i], first, stop);
}

/* A query cannot know how many zeros pad a stored number. [first, stop) are the words of `digits`. */
static void emit_padded_number(const Output *output, const uint32_t *digits, size_t length, const Word *first,
                               const Word *stop) {
    if (length < MIN_LENGTH || *digits != '0') return;
    Alternatives keys = {0};
    add_unpadded_key(digits, length, &keys);
    emit_keys(output, &keys, first, stop);
}

/* "60161331926819" may be the account 31926819. The possible keys are those of a padded number. */
static void emit_joined_accounts(const Output *output, const uint32_t *digits, size_t length, const Word *word) {
    if (length < MIN_BANK_CODE_DIGITS + MIN_ACCOUNT_DIGITS || length > MAX_JOINED_DIGITS) return;
    Alternatives keys = {0};
    for (size_t count = MIN_STANDALONE_DIGITS; count <= MAX_ACCOUNT_DIGITS && count + MIN_BANK_CODE_DIGITS <= length; count++)
        if (count >= MIN_ACCOUNT_DIGITS || count + SORT_CODE_DIGITS == length) add_unpadded_key(digits + length - count, count, &keys);
    emit_keys(output, &keys, word, word + 1);
}

/* The zeros that start a date or a later group of a number are no padding. */
static void emit_padded_run(const Output *output, const Word *first, const Word *stop, JoinedWords run) {
    Characters digits;
    if (first->characters[0] == '0' && run.digit_count == run.length && !(first->joint && first[-1].digit_count) &&
        !is_numeric_date(first) && copy_characters(first, stop, &digits))
        emit_padded_number(output, digits.values, digits.length, first, stop);
}

/* "ACC12345678" and "12345678EUR" also contain the number 12345678, and "EUR950" contains 950. */
static void emit_embedded_numbers(const Output *output, const Word *word) {
    if (word->digit_count == word->length) return;
    size_t min_length = has_attached_currency(word) ? 1 : MIN_LENGTH;
    if (word->digit_count < min_length) return;
    for (size_t start = 0, index = 0; index <= word->length; index++) {
        if (index < word->length && is_ascii_digit(word->characters[index])) continue;
        if (index - start >= min_length)
            emit_key(output, hash_characters(HASH_SEED, word->characters + start, index - start), word, word + 1);
        emit_padded_number(output, word->characters + start, index - start, word, word + 1);
        emit_joined_accounts(output, word->characters + start, index - start, word);
        start = index + 1;
    }
}

typedef void (*AlternativesFunction)(const Word *first, const Word *stop, Alternatives *keys);

static void emit_alternatives(const Output *output, AlternativesFunction add_keys, const Word *first, const Word *stop) {
    Alternatives keys;
    keys.count = 0;
    add_keys(first, stop, &keys);
    emit_keys(output, &keys, first, stop);
}

static inline void emit_phone_number(const Output *output, const Word *first, const Word *stop) {
    if (follows_plus(first) || starts_with_00(first)) emit_alternatives(output, add_stored_phone_keys, first, stop);
    else if (stop == first + 1) emit_alternatives(output, add_unprefixed_phone_key, first, stop);
}

/* Returns the number of digits before an attached extension, as in "900123x12" and "0123ext4", or 0. */
static size_t count_digits_before_extension(const Word *word) {
    if (word->digit_count == word->length) return 0;
    size_t count = count_leading_digits(word), extension_length = count_trailing_digits(word);
    if (!count || count + extension_length != word->digit_count || extension_length > MAX_EXTENSION_DIGITS) return 0;
    return is_listed(" x ext ", word->characters + count, word->length - word->digit_count) ? count : 0;
}

/* If `last` has an extension, emits the keys that the words from `first` to it would have without that. */
static void emit_number_before_extension(const Output *output, const Word *first, const Word *last) {
    size_t count = count_digits_before_extension(last), word_count = last + 1 - first;
    if (!count) return;
    Word words[MAX_GROUPS];
    memcpy(words, first, word_count * sizeof *words);
    Word *number = &words[word_count - 1];
    number->length = number->digit_count = count, number->hash = hash_characters(HASH_SEED, last->characters, count);
    JoinedWords run = join_words(words, number + 1);
    if (!is_identifier(run) || run.digit_count < run.length) return;
    Alternatives keys = {{run.hash}, 1};
    add_stored_phone_keys(words, number + 1, &keys);
    if (first == last && !follows_plus(first)) add_unprefixed_phone_key(words, number + 1, &keys);
    emit_keys(output, &keys, first, last + 1);
}

static void emit_date(const Output *output, const Word *first) {
    Date date;
    if (!read_date(first, &date)) return;
    Alternatives keys = {0};
    add_stored_date_keys(&date, &keys);
    emit_keys(output, &keys, first, date.stop);
}

static void emit_amount(const Output *output, const Word *first) {
    Amount amount;
    if (!read_amount(first, &amount)) return;
    emit_key(output, amount.integer_hash, first, amount.integer_stop);
    emit_key(output, amount.hash, first, amount.stop);
    if (!amount.is_spaced || amount.integer_stop <= first + 2 || first->digit_count + first[1].length >= MIN_LENGTH) return;
    uint64_t hash = hash_characters(HASH_SEED, first->characters + first->length - first->digit_count, first->digit_count);
    emit_key(output, hash_amount_prefix(extend_word_hash(hash, first + 1, first + 2)), first, first + 2);
}

/* "1.250.000" contains neither 1250 nor 250000. */
static bool is_inside_amount(const Word *word) { return word->continues_amount && word->joint; }

/* The "50" of "50.25" is an amount by itself. */
static bool is_amount_group(const Word *word) {
    return may_be_amount_group(word) &&
           (word->continues_amount || (word[1].continues_amount && word[1].digit_count == 3));
}

/* Prose ends a run, but "AB-CD-1234" and an IBAN can have consecutive groups of letters. */
static bool continues_run(const Word *first, const Word *word) {
    return word->joint && word->is_group &&
           (word->digit_count || word[-1].digit_count || word->joint >= DOT_JOINED || has_iban_prefix(first));
}

static JoinedWords extend_run(JoinedWords run, const uint32_t *characters, size_t length, size_t digit_count) {
    return (JoinedWords){hash_characters(run.hash, characters, length), run.length + length,
                         run.digit_count + digit_count};
}

/* Emits each possible identifier of several words that starts with `run`, which is `first` or its end. */
static void emit_runs(const Output *output, const Word *first, JoinedWords run) {
    for (const Word *word = first + 1; word - first < MAX_GROUPS && continues_run(first, word); word++) {
        /* Letters may be attached to the last group: "1234 5678EUR". */
        size_t count = word->digit_count;
        if (count >= MIN_ATTACHED_GROUP_DIGITS && count < word->length && run.length + count <= MAX_LENGTH &&
            count_leading_digits(word) == count) {
            JoinedWords digits = extend_run(run, word->characters, count, count);
            if (is_identifier(digits)) emit_key(output, digits.hash, first, word + 1);
        }
        if (run.length + word->length > MAX_LENGTH) return;
        emit_number_before_extension(output, first, word);
        run = extend_run(run, word->characters, word->length, word->digit_count);
        if (!is_identifier(run) || is_inside_amount(word + 1)) continue;
        emit_key(output, run.hash, first, word + 1);
        emit_phone_number(output, first, word + 1);
        emit_padded_run(output, first, word + 1, run);
    }
}

static void emit_number_keys(const Output *output, const Word *word) {
    emit_embedded_numbers(output, word);
    emit_phone_number(output, word, word + 1);
    if (word->digit_count == word->length) {
        emit_padded_number(output, word->characters, word->length, word, word + 1);
        emit_joined_accounts(output, word->characters, word->length, word);
    }
    emit_number_before_extension(output, word, word);
    /* Letters may be attached to the first group: "No1234 5678". */
    size_t count = word->digit_count;
    if (count >= MIN_ATTACHED_GROUP_DIGITS && count < word->length && count_trailing_digits(word) == count)
        emit_runs(output, word,
                  extend_run((JoinedWords){.hash = HASH_SEED}, word->characters + word->length - count, count, count));
    emit_amount(output, word);
    const Word *stop = find_ip_address_stop(word);
    if (stop) emit_key(output, hash_address(word, stop), word, stop);
    if ((stop = find_iban_stop(word))) emit_alternatives(output, add_account_keys, word, stop);
}

/* The currency of "EUR950" has a key that spans no word, so that it is adjacent to the number's. */
void emit_text_keys(const Text *text, WordKeyConsumer consume, void *context) {
    Output output = {text->words, consume, context};
    for (const Word *word = text->words; word < text->end; word++) {
        bool has_currency = word->digit_count && has_attached_currency(word);
        if (has_currency && !count_leading_digits(word)) emit_key(&output, hash_attached_currency(word), word, word);
        emit_key(&output, is_amount_group(word) ? hash_amount_group(word) : word->hash, word, word + 1);
        uint64_t address_hash;
        const Word *stop = word->characters[word->length] == ':' ? read_ipv6_address(word, &address_hash) : NULL;
        if (stop) emit_key(&output, address_hash, word, stop);
        /* Two words of letters with one space between them are the common case, and start no other key. */
        if (!word->digit_count && !word[1].digit_count && word[1].separator == ' ') continue;
        if (word->digit_count) emit_number_keys(&output, word);
        if (!is_inside_amount(word)) emit_runs(&output, word, join_words(word, word + 1));
        if ((stop = find_email_address_stop(word))) emit_key(&output, hash_address(word, stop), word, stop);
        emit_date(&output, word);
        if (!word->digit_count && (stop = find_punctuated_stop(word)) && !is_elision(word))
            emit_key(&output, join_words(word, stop).hash, word, stop);
        if (has_currency && count_leading_digits(word))
            emit_key(&output, hash_attached_currency(word), word + 1, word + 1);
    }
}
