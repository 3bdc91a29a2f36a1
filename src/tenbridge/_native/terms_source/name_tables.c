#include "hash.h"
#include "names.h"
#include "occurrences.h"
#include "patterns.h"

/* Shorter words, such as "Annabel", are names by themselves. */
enum { MIN_JOINED_NAME_LENGTH = 10 };

_Static_assert(sizeof(NameKey) == sizeof(Occurrence), "keys are sorted as occurrences");

typedef struct {
    Buffer *keys;
    const FoldingTable *folding;
    const Word *words;
    size_t name;
    bool has_edits;
} KeyOutput;

static void add_key(const KeyOutput *output, uint64_t hash, const Word *first, const Word *stop, NameKeyKind kind, size_t length) {
    NameKey key = {hash, output->name, first - output->words, stop - 1 - output->words, kind, length};
    append_bytes(output->keys, &key, sizeof key);
}

/* Adds each deletion, transposition, substitution and insertion in the concatenation of [first, stop), if the longer
 * of the two words has MIN_EDITED_LENGTH letters. */
static void add_edits(const KeyOutput *output, const Word *first, const Word *stop) {
    JoinedWords joined = join_words(first, stop);
    if (!output->has_edits || joined.digit_count || joined.length + 1 < MIN_EDITED_LENGTH) return;
    bool is_long = joined.length >= MIN_EDITED_LENGTH;
    const FoldingTable *folding = output->folding;
    uint32_t letters[MAX_NAME_CHARACTERS], alphabet[MAX_ALPHABET_SIZE], *end = letters;
    for (const Word *word = first; word < stop; end += word->length, word++) memcpy(end, word->characters, word->length * sizeof *end);
    size_t alphabet_size = list_alphabet(folding, letters[0], alphabet);
    uint64_t prefix = HASH_SEED;
    for (const uint32_t *next = letters;; prefix = hash_word(folding, prefix, next, next + 1), next++) {
        for (const uint32_t *letter = alphabet; letter < alphabet + alphabet_size; letter++) {
            if (next < end && *letter == *next) continue;
            uint64_t extended = hash_word(folding, prefix, letter, letter + 1);
            add_key(output, hash_word(folding, extended, next, end), first, stop, EDIT_KEY, 0);
            if (next < end && is_long) add_key(output, hash_word(folding, extended, next + 1, end), first, stop, EDIT_KEY, 0);
        }
        if (next == end) return;
        if (!is_long) continue;
        add_key(output, hash_word(folding, prefix, next + 1, end), first, stop, EDIT_KEY, 0);
        if (next + 1 == end || next[0] == next[1]) continue;
        uint32_t swapped[] = {next[1], next[0]};
        add_key(output, hash_word(folding, hash_word(folding, prefix, swapped, swapped + 2), next + 2, end), first, stop, EDIT_KEY, 0);
    }
}

/* "DeLuca" is one edit from "De Luca". A short whole name must be written so, with its inner capital. */
static void add_space_edit(const KeyOutput *output, const Word *first, bool is_whole_name) {
    JoinedWords joined = join_words(first, first + 2);
    if (!output->has_edits || joined.digit_count || joined.length < MIN_EDITED_LENGTH) return;
    bool needs_capital = is_whole_name && joined.length < MIN_JOINED_NAME_LENGTH;
    add_key(output, joined.hash, first, first + 2, EDIT_KEY, needs_capital ? first->length : 0);
    uint64_t reversed_hash = extend_word_hash(first[1].hash, first, first + 1);
    if (is_whole_name) add_key(output, reversed_hash, first, first + 2, EDIT_KEY, needs_capital ? first[1].length : 0);
}

static void add_splits(const KeyOutput *output, const Word *word) {
    const uint32_t *start = word->characters, *end = start + word->length;
    for (const uint32_t *split = start + 1; split < end; split++) {
        add_key(output, hash_word(output->folding, HASH_SEED, start, split), word, word + 1, PREFIX_KEY, split - start);
        add_key(output, hash_word(output->folding, HASH_SEED, split, end), word, word + 1, SUFFIX_KEY, split - start);
    }
}

static inline bool is_touching(const Word *word) { return word->characters == word[-1].characters + word[-1].length; }

static void add_part_keys(const KeyOutput *output, const Word *first, const Word *stop, bool is_optional) {
    bool is_joinable = stop > first + 1;
    for (const Word *word = first; word < stop; word++) {
        add_key(output, word->hash, word, word + 1, WORD_KEY, 0);
        add_edits(output, word, word + 1);
        add_splits(output, word);
        for (const Word *last = word + 1; last < stop && !is_touching(last); last++)
            add_key(output, join_words(word, last + 1).hash, word, last + 1, WORD_KEY, 0);
        is_joinable &= word == first || !is_touching(word);
    }
    if (is_joinable) add_edits(output, first, stop);
    if (is_optional) add_key(output, hash_characters(HASH_SEED, first->characters, 1), first, stop, INITIAL_KEY, join_words(first, stop).length == 1);
}

/* Returns the first word of the given names, which follow the comma of "Rossi, Maria Anna". */
static const Word *find_given_name(const Text *text) {
    for (const Word *word = text->words + 1; word < text->end; word++)
        for (const uint32_t *gap = word[-1].characters + word[-1].length; gap < word->characters; gap++)
            if (*gap == ',') return word;
    return text->words;
}

static const Word *find_part_stop(const Text *text, const Word *first) {
    const Word *stop = first + 1;
    while (stop < text->end && continues_part(stop)) stop++;
    return stop;
}

/* Without a comma, the last part is a family name, or a middle name as in "ROSSI MARIA ANNA". */
static void mark_optional_words(Name *name, const Text *text) {
    const Word *given_name = find_given_name(text);
    bool has_comma = given_name > text->words, has_first_word = false;
    for (const Word *first = text->words, *stop; first < text->end; first = stop) {
        stop = find_part_stop(text, first);
        uint32_t part = ((UINT32_C(1) << (stop - first)) - 1) << (first - text->words);
        bool has_digit = join_words(first, stop).digit_count, is_last = stop == text->end;
        bool is_initials = first->length == 1 && stop[-1].length == 1 && !is_touching(stop - 1);
        bool is_whole = !has_digit && !is_initials && !(stop == first + 1 && is_particle(first) && !is_last);
        if (first > given_name && (has_comma || !is_last)) name->middle_words |= part;
        if (has_comma ? first < given_name && !has_digit : is_last && name->other_words && !has_digit) name->family_words |= part;
        if (is_whole && (has_comma ? first < given_name : has_first_word)) name->other_words |= part;
        has_first_word |= is_whole;
    }
    if (!name->other_words) name->family_words = 0;
}

bool add_name(NameTableBuilder *builder, const Text *text, const FoldingTable *folding, uint32_t flags, uint32_t owner_distance) {
    size_t word_count = text->end - text->words;
    if (!word_count || word_count > MAX_NAME_WORDS || join_words(text->words, text->end).length >= MAX_NAME_CHARACTERS) return false;
    KeyOutput output = {&builder->keys, folding, text->words, builder->names.size / sizeof(Name), !(flags & HAS_NO_EDITS)};
    Name name = {hash_spelling(text->words, text->end), (UINT32_C(1) << word_count) - 1, .flags = flags, .owner_distance = owner_distance};
    if (!(flags & NEEDS_ALL_WORDS)) mark_optional_words(&name, text);
    for (const Word *first = text->words, *stop; first < text->end; first = stop) {
        stop = find_part_stop(text, first);
        add_part_keys(&output, first, stop, (name.middle_words | name.family_words) >> (first - text->words) & 1);
        name.part_starts |= UINT32_C(1) << (first - text->words);
        for (const Word *word = first + (first == text->words); word < stop; word++) {
            name.touching_words |= (uint32_t)is_touching(word) << (word - text->words);
            if (word->separator == ' ') add_space_edit(&output, word - 1, word_count == 2);
            name.flags |= is_name_gap(word) ? 0 : ALLOWS_ANY_GAP;
        }
    }
    append_bytes(&builder->names, &name, sizeof name);
    return true;
}

void finish_name_table(NameTableBuilder *builder, Buffer *output) {
    Occurrence *scratch = malloc(builder->keys.size + 1);
    output->has_failed |= !scratch || builder->names.has_failed || builder->keys.has_failed;
    append_bytes(output, &(uint64_t){builder->names.size / sizeof(Name)}, sizeof(uint64_t));
    if (!output->has_failed && builder->names.size) {
        sort_occurrences((Occurrence *)builder->keys.data, scratch, builder->keys.size / sizeof(NameKey));
        append_bytes(output, builder->names.data, builder->names.size);
        append_bytes(output, builder->keys.data, builder->keys.size);
    }
    free(scratch), free(builder->names.data), free(builder->keys.data);
}

bool open_name_table(NameTable *table, Span content) {
    if (content.size < sizeof(uint64_t) || (uintptr_t)content.data % _Alignof(Name)) return false;
    uint64_t name_count = *(const uint64_t *)content.data;
    size_t key_offset = sizeof name_count + name_count * sizeof(Name);
    if (name_count > MAX_NAME_COUNT || key_offset > content.size || (content.size - key_offset) % sizeof(NameKey)) return false;
    *table = (NameTable){(const Name *)(content.data + sizeof name_count), (const NameKey *)(content.data + key_offset),
                         (const NameKey *)(content.data + content.size), name_count};
    return true;
}

const NameKey *find_name_key(const NameTable *table, uint64_t hash) {
    const NameKey *found = table->keys;
    size_t count = table->keys_end - found;
    for (; count > 1; count -= count / 2) found += found[count / 2 - 1].hash < hash ? count / 2 : 0;
    return found + (count && found->hash < hash);
}
