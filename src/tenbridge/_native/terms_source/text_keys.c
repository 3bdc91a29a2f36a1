#include "hash.h"
#include "keys.h"

/* Equal to CharacterClass in encoder/features.py. */
enum { SEPARATOR, SPACED, UNSPACED, MARK, IGNORED };
enum { LAST_IDEOGRAPH = 0x3ffff };
/* terms/text.py applies the same bounds to a query. */
enum { MIN_DIGITS = 4, MIN_LENGTH = 6, MAX_LENGTH = 40, MAX_GROUPS = 12, MAX_LETTER_GROUP = 4, MAX_GAP = 3 };

typedef enum { NOT_JOINED, SPACE_JOINED, DASH_JOINED } Joint;

static inline uint32_t read_code_point(const Text *text, size_t index) {
    if (text->width == 1) return ((const uint8_t *)text->data)[index];
    if (text->width == 2) return ((const uint16_t *)text->data)[index];
    return ((const uint32_t *)text->data)[index];
}

static inline int classify_code_point(const Text *text, uint32_t code_point) {
    if (code_point < text->class_count) return text->classes[code_point];
    return code_point <= LAST_IDEOGRAPH ? UNSPACED : IGNORED;
}

static inline bool is_digit(uint32_t code_point) { return code_point - '0' < 10; }

static inline uint32_t fold_case(uint32_t code_point) { return code_point + 32 * (code_point - 'A' < 26); }

bool read_word(const Text *text, Word *word) {
    size_t index = word->stop, digit_count = 0;
    int first_class = SEPARATOR;
    for (; index < text->length; index++) {
        first_class = classify_code_point(text, read_code_point(text, index));
        if (first_class == SPACED || first_class == UNSPACED) break;
    }
    if (index == text->length) return false;
    size_t start = index;
    uint64_t hash = HASH_SEED;
    for (; index < text->length; index++) {
        uint32_t code_point = read_code_point(text, index);
        int kind = classify_code_point(text, code_point);
        if (kind != SPACED || first_class != SPACED) {
            if (kind == IGNORED) continue;
            if (kind != MARK && index > start) break;
        }
        hash = extend_hash(hash, fold_case(code_point));
        digit_count += is_digit(code_point);
    }
    *word = (Word){start, index, digit_count, hash};
    return true;
}

static uint64_t hash_range(const Text *text, uint64_t hash, size_t start, size_t stop) {
    for (size_t index = start; index < stop; index++) {
        uint32_t code_point = read_code_point(text, index);
        if (classify_code_point(text, code_point) != IGNORED) hash = extend_hash(hash, fold_case(code_point));
    }
    return hash;
}

static Joint classify_joint(const Text *text, size_t start, size_t stop) {
    if (stop == start || stop - start > MAX_GAP) return NOT_JOINED;
    Joint joint = SPACE_JOINED;
    for (size_t index = start; index < stop; index++) {
        uint32_t code_point = read_code_point(text, index);
        if (code_point == '-' || code_point - 0x2010 < 6 || code_point == 0x2212) joint = DASH_JOINED;
        else if (code_point != ' ' && code_point - '\t' >= 5) return NOT_JOINED;
    }
    return joint;
}

/* Emits each run that starts with `word`. It may begin with any word, as in "ACCOUNT 1234 5678". */
static void emit_runs(const Text *text, Word word, KeyConsumer consume, void *context) {
    uint64_t hash = word.hash;
    size_t length = word.stop - word.start, digit_count = word.digit_count;
    for (size_t group_count = 1; group_count < MAX_GROUPS; group_count++) {
        Word previous = word;
        if (!read_word(text, &word)) return;
        Joint joint = classify_joint(text, previous.stop, word.start);
        length += word.stop - word.start;
        if (joint == NOT_JOINED || length > MAX_LENGTH) return;
        if (!word.digit_count && word.stop - word.start > MAX_LETTER_GROUP) return;
        if (!word.digit_count && !previous.digit_count && joint != DASH_JOINED) return;
        hash = hash_range(text, hash, word.start, word.stop);
        digit_count += word.digit_count;
        if (digit_count >= MIN_DIGITS && length >= MIN_LENGTH) consume(context, (Key){WORD_KIND, hash});
    }
}

/* "ACC12345678" also contains the number 12345678. */
static void emit_trailing_number(const Text *text, const Word *word, KeyConsumer consume, void *context) {
    size_t start = word->stop - word->digit_count;
    if (word->digit_count < MIN_LENGTH || start == word->start) return;
    for (size_t index = start; index < word->stop; index++)
        if (!is_digit(read_code_point(text, index))) return;
    consume(context, (Key){WORD_KIND, hash_range(text, HASH_SEED, start, word->stop)});
}

void emit_text_keys(const Text *text, KeyConsumer consume, void *context) {
    Word word = {0}, previous = {0};
    for (; read_word(text, &word); previous = word) {
        consume(context, (Key){WORD_KIND, word.hash});
        emit_trailing_number(text, &word, consume, context);
        /* Two words of letters with one space between them are the common case, and start no run. */
        bool is_prose = !previous.digit_count && !word.digit_count && word.start == previous.stop + 1 &&
                        read_code_point(text, previous.stop) == ' ';
        if (previous.stop && !is_prose) emit_runs(text, previous, consume, context);
    }
}
