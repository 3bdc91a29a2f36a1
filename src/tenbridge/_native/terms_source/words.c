#include "words.h"

#include "dates.h"
#include "hash.h"
#include "ibans.h"
#include "phones.h"

/* The first five equal CharacterClass in encoder/features.py. The others are the ASCII part of SPACED. */
enum { SEPARATOR, SPACED, UNSPACED, MARK, IGNORED, LETTER, DIGIT };
enum { ZERO_WIDTH_SPACE = 0x200b, ZERO_WIDTH_NON_JOINER = 0x200c };
enum { EM_DASH = 0x2014, PROLONGED_SOUND_MARK = 0x30fc, LAST_IDEOGRAPH = 0x3ffff };
enum { MAX_LETTER_GROUP = 4, MAX_GAP = 3, MAX_AREA_CODE_DIGITS = 5, MAX_COUNTRY_CODE_DIGITS = 3, PADDING_WORDS = 4 };
enum { IBAN_LABEL_LENGTH = 4, GREEK_START = 0x370, CYRILLIC_START = 0x400, ARABIC_START = 0x600 };

static inline int classify_character(const FoldingTable *table, uint32_t character) {
    if (character - 'a' < 26) return LETTER;
    if (character < 0x80) return is_ascii_digit(character) ? DIGIT : SEPARATOR;
    if (character < table->size) return table->classes[character];
    return character <= LAST_IDEOGRAPH ? UNSPACED : IGNORED;
}

/* Removes a sequence of several bytes from the front of `content`. */
static uint32_t decode_sequence(Span *content) {
    uint8_t lead = content->data[0];
    size_t size = lead < 0xe0 ? 2 : lead < 0xf0 ? 3 : 4, index = 1;
    uint32_t code_point = lead & 0x7f >> size;
    for (; index < size && index < content->size; index++) code_point = code_point << 6 | (content->data[index] & 0x3f);
    *content = (Span){content->data + index, content->size - index};
    return code_point;
}

static inline void append_character(Text *text, uint32_t character, uint32_t source_index) {
    append_bytes(&text->characters, &character, sizeof character);
    append_bytes(&text->source_indexes, &source_index, sizeof source_index);
}

/* Folds the ASCII characters at the front of `content`, and returns their number. */
static size_t fold_ascii(Text *text, Span content, uint32_t source_index) {
    size_t count = 0;
    while (count < content.size && content.data[count] < 0x80) count++;
    size_t size = count * sizeof(uint32_t);
    if (!reserve_bytes(&text->characters, size) || !reserve_bytes(&text->source_indexes, size)) return count;
    uint32_t *characters = (uint32_t *)(text->characters.data + text->characters.size);
    uint32_t *source_indexes = (uint32_t *)(text->source_indexes.data + text->source_indexes.size);
    for (size_t i = 0; i < count; i++) characters[i] = content.data[i] + 32 * ((uint32_t)content.data[i] - 'A' < 26);
    for (size_t i = 0; i < count; i++)
        source_indexes[i] = (source_index + i) | (characters[i] != content.data[i] ? CHANGED_CHARACTER : 0);
    text->characters.size += size;
    text->source_indexes.size += size;
    return count;
}

static void fold_code_point(Text *text, const FoldingTable *table, uint32_t code_point, uint32_t source_index) {
    const uint32_t *next = &code_point, *end = next + 1;
    if (code_point < table->size) {
        size_t start = table->offsets[code_point], stop = table->offsets[code_point + 1];
        if (start < stop && stop <= table->replacement_count)
            next = table->replacements + start, end = table->replacements + stop;
    }
    /* A capitalised word gets fuzzy terms, which would rank one spelling of kaf above the other. */
    if (*next != code_point && code_point != PERSIAN_KAF) source_index |= CHANGED_CHARACTER;
    for (; next < end; next++)
        if (classify_character(table, *next) != IGNORED) append_character(text, *next, source_index);
}

bool fold_text(Text *text, Span content, const FoldingTable *table, bool splits_at_zero_width_space) {
    text->characters.size = text->source_indexes.size = text->word_buffer.size = 0;
    text->has_zero_width_space = false;
    uint32_t source_index = 0;
    append_character(text, 0, source_index);
    while (content.size) {
        if (content.data[0] < 0x80) {
            size_t count = fold_ascii(text, content, source_index);
            content = (Span){content.data + count, content.size - count};
            source_index += count;
            continue;
        }
        uint32_t code_point = decode_sequence(&content);
        bool is_zero_width_space = code_point == ZERO_WIDTH_SPACE || code_point == ZERO_WIDTH_NON_JOINER;
        text->has_zero_width_space |= is_zero_width_space;
        if (is_zero_width_space && splits_at_zero_width_space) code_point = ' ';
        /* One dash would attach the neighbouring word, as a hyphen does in an e-mail address. */
        if (code_point == EM_DASH) fold_code_point(text, table, code_point, source_index);
        fold_code_point(text, table, code_point, source_index++);
    }
    append_character(text, 0, source_index);
    return !text->characters.has_failed && !text->source_indexes.has_failed;
}

/* A digit and a letter of another script than Latin are in different words. */
static inline bool continues_word(int previous_class, int next_class) {
    if (previous_class == UNSPACED || next_class == UNSPACED || next_class == SEPARATOR) return false;
    return previous_class == next_class || previous_class == LETTER || next_class == LETTER;
}

static inline Word read_word(const FoldingTable *table, const uint32_t *start, int first_class, size_t max_length) {
    uint64_t hash = extend_hash(HASH_SEED, *start);
    uint32_t length = 1, digit_count = first_class == DIGIT;
    bool is_ascii = *start < 0x80;
    for (int previous_class = first_class; length < max_length; length++) {
        int next_class = classify_character(table, start[length]);
        if (next_class == MARK) {
            /* A sum does not depend on the order of the marks, so they need no sorting. */
            hash += extend_hash(HASH_SEED, start[length]);
        } else {
            if (!continues_word(previous_class, next_class)) break;
            hash = extend_hash(hash, start[length]);
            previous_class = next_class;
        }
        digit_count += next_class == DIGIT;
        is_ascii &= start[length] < 0x80;
    }
    bool is_group = is_ascii && (digit_count || length <= MAX_LETTER_GROUP);
    return (Word){start, hash, length, digit_count, .is_group = is_group};
}

uint64_t hash_word(const FoldingTable *table, uint64_t hash, const uint32_t *first, const uint32_t *stop) {
    for (; first < stop; first++)
        hash = classify_character(table, *first) == MARK ? hash + extend_hash(HASH_SEED, *first) : extend_hash(hash, *first);
    return hash;
}

/* Other scripts than Latin have an aligned block of 128 code points, or of 256 for Cyrillic and Arabic. */
size_t list_alphabet(const FoldingTable *table, uint32_t letter, uint32_t *alphabet) {
    uint32_t size = letter >> 8 == CYRILLIC_START >> 8 || letter >> 8 == ARABIC_START >> 8 ? 256 : 128, start = letter & -size;
    if (letter < GREEK_START) start = 'a', size = 26;
    size_t count = 0;
    for (uint32_t next = start; next < start + size && next < table->size; next++) {
        int next_class = classify_character(table, next);
        uint32_t offset = table->offsets[next], length = table->offsets[next + 1] - offset;
        bool is_folded = !length || (length == 1 && offset < table->replacement_count && table->replacements[offset] == next);
        if (is_folded && (next_class == LETTER || next_class == SPACED || next_class == MARK)) alphabet[count++] = next;
    }
    return count;
}

static Joint classify_joint(const uint32_t *gap, size_t length) {
    if (!length || length > MAX_GAP) return NOT_JOINED;
    if (length == 1 && (*gap == ' ' || *gap == '_')) return SPACE_JOINED;
    if (length == 1 && is_any_of(*gap, "-./")) return *gap == '-' ? DASH_JOINED : DOT_JOINED;
    for (size_t i = 0; i < length; i++)
        if (!is_any_of(gap[i], " \t\n\v\f\r-/")) return NOT_JOINED;
    return SPACE_JOINED;
}

/* As "44" and "0044" may be. */
static bool may_be_calling_code(const Word *word) {
    return is_number(word, 1, MAX_COUNTRY_CODE_DIGITS + (starts_with_00(word) ? 2 : 0));
}

/* Joins the words of "+1 (202) 555" or "(+49) 30" if `code` is the one in brackets. */
static void join_area_code(Word *code) {
    bool has_plus = code->characters[-1] == '+';
    const uint32_t *opening = code->characters - 1 - has_plus, *closing = code->characters + code->length;
    if (!is_number(code, 1, MAX_AREA_CODE_DIGITS) || !is_any_of(*opening, "([") || !is_any_of(*closing, ")]") ||
        !code[1].digit_count)
        return;
    /* An area code in brackets may follow, as in "(+44) (20) 7946". */
    bool precedes_bracket = (has_plus || starts_with_00(code)) && code[1].characters[-1] == '(';
    size_t gap_length = code[1].characters - (closing + 1) - precedes_bracket;
    if (gap_length && !classify_joint(closing + 1, gap_length)) return;
    code[1].joint = DASH_JOINED;
    if (has_plus || !may_be_calling_code(code - 1)) return;
    const uint32_t *gap = code[-1].characters + code[-1].length;
    if (gap == opening || classify_joint(gap, opening - gap)) code->joint = DASH_JOINED;
}

/* Returns whether a number is attached to [first, stop), other than the other bound of a range of amounts. */
static bool is_identifier_part(const Word *first, const Word *stop) {
    Amount next;
    if (first->separator == '-' && (first[-1].continues_amount || (first[-1].length && follows_currency(first - 1))))
        return stop->joint >= DOT_JOINED && stop->digit_count;
    return has_attached_number(first, stop->separator == '-' && read_amount(stop, &next) ? next.stop : stop);
}

/* A decimal point joins nothing: 1234.56 is not 123456. */
static void mark_amount(Word *first) {
    Amount amount;
    if (!read_amount(first, &amount) || is_identifier_part(first, amount.stop)) return;
    for (Word *word = first + 1; word < amount.stop; word++) {
        if (word->separator == ' ') continue;
        word->continues_amount = true;
        if (word == amount.integer_stop) word->joint = NOT_JOINED;
    }
}

/* "IBANNL91" is two words. */
static bool has_iban_label(const Word *word) {
    return word->digit_count && word->length > IBAN_LABEL_LENGTH &&
           !memcmp(word->characters, U"iban", IBAN_LABEL_LENGTH * sizeof *word->characters) &&
           has_iban_prefix(&(Word){word->characters + IBAN_LABEL_LENGTH, .length = word->length - IBAN_LABEL_LENGTH});
}

/* The "T" and "Z" of "2023-08-17T09:41:07Z" are separators, so that the date and time have the words of any other
 * spelling. Ends `word` before such a letter, and returns whether it had one. `index` counts the earlier words. */
static bool cut_timestamp_letter(const FoldingTable *table, Word *word, size_t index) {
    size_t count = count_leading_digits(word);
    const uint32_t *letter = word->characters + count;
    bool ends_date = *letter == 't' && is_ascii_digit(letter[1]) && count && index >= 2 && is_numeric_date(word - 2);
    bool ends_time = *letter == 'z' && count == 2 && word->length == 3 && continues_digits(word, ':');
    if (!ends_date && !ends_time) return false;
    Word digits = read_word(table, word->characters, DIGIT, count);
    word->hash = digits.hash, word->length = word->digit_count = count, word->is_group = true;
    return true;
}

static bool split_words(Text *text, const FoldingTable *table) {
    uint32_t *characters = (uint32_t *)text->characters.data, *next = characters + 1;
    const uint32_t *gap = characters, *end = characters + text->characters.size / sizeof *characters - 1;
    Buffer *buffer = &text->word_buffer;
    append_bytes(buffer, &(Word){.characters = next}, sizeof(Word));
    while (next < end) {
        /* Japanese keyboards produce this letter for a dash. */
        if (*next == PROLONGED_SOUND_MARK && is_ascii_digit(next[-1]) && is_ascii_digit(next[1])) *next = '-';
        int first_class = classify_character(table, *next);
        if (first_class == SEPARATOR || first_class == MARK) {
            next++;
            continue;
        }
        if (!reserve_bytes(buffer, sizeof(Word))) return false;
        Word *word = (Word *)(buffer->data + buffer->size);
        buffer->size += sizeof *word;
        *word = read_word(table, next, first_class, SIZE_MAX);
        if (has_iban_label(word)) *word = read_word(table, next, first_class, IBAN_LABEL_LENGTH);
        word->is_capitalized = ((const uint32_t *)text->source_indexes.data)[next - characters] & CHANGED_CHARACTER;
        word->separator = next - gap == 1 ? *gap : 0;
        word->joint = classify_joint(gap, next - gap);
        bool has_letter = word->digit_count && word->digit_count < word->length &&
                          cut_timestamp_letter(table, word, word - (Word *)buffer->data - 1);
        gap = next + word->length;
        next += word->length + has_letter;
    }
    for (size_t i = 0; i < PADDING_WORDS; i++) append_bytes(buffer, &(Word){.characters = end}, sizeof(Word));
    return !buffer->has_failed;
}

bool parse_text(Text *text, Span content, const FoldingTable *table, bool splits_at_zero_width_space) {
    if (!fold_text(text, content, table, splits_at_zero_width_space) || !split_words(text, table)) return false;
    Word *words = (Word *)text->word_buffer.data + 1;
    Word *end = (Word *)(text->word_buffer.data + text->word_buffer.size) - PADDING_WORDS;
    for (Word *word = words; word < end; word++) {
        if (!word->digit_count) continue;
        if (is_check_character(word + 1)) word[1].joint = DASH_JOINED;
        if (!is_check_character(word)) join_area_code(word);
        mark_amount(word);
    }
    text->words = words, text->end = end;
    return true;
}

void free_text(Text *text) {
    free(text->characters.data);
    free(text->source_indexes.data);
    free(text->word_buffer.data);
}
