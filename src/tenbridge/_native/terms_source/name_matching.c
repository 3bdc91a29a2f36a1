/* Finds names in a text. A match assigns consecutive words of the text to all words of a name, in any order. */
#include "english.h"
#include "hash.h"
#include "names.h"
#include "patterns.h"

/* A name that repeats a word has factorially many assignments. */
enum { MAX_STEPS_PER_WORD = 1 << 10, MIN_STEP_LIMIT = 1 << 16 };
enum { MAX_ABBREVIATION_LENGTH = 2, IDEOGRAPHIC_FULL_STOP = 0x3002 };

static const char WHITESPACE[] = " \t\n\v\f\r";
static const char PARTICLES[] = " al bin bint da das de del della den der di dos du el ibn la le ten ter van von y zu ";

typedef struct {
    const Text *text;
    const NameTable *table;
    uint8_t *matches;
    ptrdiff_t remaining_steps;
} Search;

/* The words [first, stop) of the text are the `words` of a name. `name` is -1 before the first. */
typedef struct {
    const Word *first, *stop;
    int name, last_index;
    uint32_t words;
    bool has_edit, has_other_middle;
} Assignment;

static inline const uint32_t *get_gap(const Word *word) { return word[-1].characters + word[-1].length; }

uint64_t hash_spelling(const Word *first, const Word *stop) {
    uint64_t hash = HASH_SEED;
    for (const Word *word = first; word < stop; word++) {
        for (const uint32_t *next = get_gap(word); word > first && next < word->characters; next++)
            if (!is_any_of(*next, WHITESPACE)) hash = extend_hash(hash, *next);
        hash = extend_hash(hash, word->hash);
    }
    return hash;
}

/* The end of a sentence or paragraph also ends a name. "|" does not: `tenbridge load` writes it between cells. */
bool is_name_gap(const Word *word) {
    size_t line_count = 0;
    for (const uint32_t *next = get_gap(word); next < word->characters; next++) {
        line_count += *next == '\n';
        bool is_allowed = *next == '.' ? word->separator == '.' || word[-1].length <= MAX_ABBREVIATION_LENGTH
                          : *next < 0x80 ? is_any_of(*next, WHITESPACE) || is_any_of(*next, ",-'`\"/_&()|")
                                         : *next != IDEOGRAPHIC_FULL_STOP;
        if (!is_allowed) return false;
    }
    return line_count < 2;
}

bool continues_part(const Word *word) {
    bool joins_initials = is_any_of(word->separator, "./") && word->length == 1 && word[-1].length == 1;
    return get_gap(word) == word->characters || is_any_of(word->separator, "-'`") || joins_initials;
}

static bool has_only_whitespace_before(const Word *word) {
    const uint32_t *next = get_gap(word);
    while (next < word->characters && is_any_of(*next, WHITESPACE)) next++;
    return next == word->characters;
}

/* Returns the end of a middle name or initial that starts at `first`, or NULL. */
static const Word *find_middle_stop(const Text *text, const Word *first) {
    const Word *stop = first + 1;
    while (stop < text->end && stop - first < MAX_NAME_WORDS && continues_part(stop)) stop++;
    if (stop == text->end || continues_part(first) || join_words(first, stop).digit_count) return NULL;
    bool has_name_case = first->is_capitalized || !first[-1].is_capitalized;
    if (first->length == 1 && stop == first + 1) return has_name_case || first->characters[1] == '.' ? stop : NULL;
    bool is_name = is_listed(PARTICLES, first->characters, first->length) || (has_name_case && !is_stop_word(first));
    return is_name && has_only_whitespace_before(first) && has_only_whitespace_before(stop) ? stop : NULL;
}

/* Returns whether `words` are exactly one middle part of `name`. */
static bool is_middle_part(const Name *name, uint32_t words) {
    uint32_t first = words & -words, next_start = name->part_starts & -(first << 1);
    uint32_t part = ((next_start & -next_start) - 1) & -first & name->words;
    return words == part && (first & name->part_starts & name->middle_words);
}

static void record_match(Search *search, Assignment assignment) {
    const Name *name = &search->table->names[assignment.name];
    uint32_t missing_words = name->words & ~assignment.words;
    if (missing_words && (assignment.has_other_middle || !is_middle_part(name, missing_words))) return;
    NameMatch match = assignment.has_edit                                                       ? FUZZY_MATCH
                      : hash_spelling(assignment.first, assignment.stop) == name->spelling_hash ? EXACT_MATCH
                                                                                                : VARIANT_MATCH;
    if (match > search->matches[assignment.name]) search->matches[assignment.name] = match;
}

static void extend_assignment(Search *search, Assignment assignment);

/* Tries each key of `hash`, with a kind in the mask `kinds`, for the text's words from `assignment.stop` to `stop`. */
static void assign_words(Search *search, Assignment assignment, uint64_t hash, const Word *stop, unsigned kinds) {
    const NameTable *table = search->table;
    for (const NameKey *key = find_name_key(table, hash); key < table->keys_end && key->hash == hash; key++) {
        if (--search->remaining_steps < 0) return;
        uint32_t words = get_key_words(key);
        if (!(kinds >> key->kind & 1) || key->name >= table->name_count || search->matches[key->name] == EXACT_MATCH ||
            (assignment.name >= 0 && key->name != assignment.name) || !words || (words & assignment.words))
            continue;
        if (table->names[key->name].touching_words >> key->first & 1 && assignment.last_index + 1 != key->first) continue;
        if (key->kind == INITIAL_KEY && key->length != 1 && assignment.stop->length != 1) continue;
        Assignment next = {assignment.first, stop, key->name, key->last, assignment.words | words,
                           assignment.has_edit || key->kind == EDIT_KEY, assignment.has_other_middle || key->kind == INITIAL_KEY};
        record_match(search, next);
        extend_assignment(search, next);
    }
}

/* Only what the term index has as one key may hold an edit. */
static void assign_next_words(Search *search, Assignment assignment) {
    const Word *word = assignment.stop, *stop = find_punctuated_stop(word);
    unsigned kinds = 1 << WORD_KEY | !assignment.has_edit << EDIT_KEY;
    assign_words(search, assignment, word->hash, word + 1, kinds);
    if (stop && !is_elision(word)) assign_words(search, assignment, join_words(word, stop).hash, stop, kinds);
    else if (is_any_of(word[1].separator, "-'`")) assign_words(search, assignment, join_words(word, word + 2).hash, word + 2, 1 << WORD_KEY);
    if (assignment.has_edit || word[1].separator != ' ') return;
    /* An inserted space, as in "Mc Donald", is an edit too. */
    JoinedWords joined = join_words(word, word + 2);
    assignment.has_edit = true;
    if (!joined.digit_count && joined.length >= MIN_EDITED_LENGTH) assign_words(search, assignment, joined.hash, word + 2, 1 << WORD_KEY);
}

static void extend_assignment(Search *search, Assignment assignment) {
    const Name *name = &search->table->names[assignment.name];
    const Word *word = assignment.stop, *middle_stop;
    if (!(name->words & ~assignment.words) || word == search->text->end || !(name->allows_any_gap || is_name_gap(word))) return;
    assign_next_words(search, assignment);
    if (assignment.has_other_middle || !(middle_stop = find_middle_stop(search->text, word))) return;
    assign_words(search, assignment, hash_characters(HASH_SEED, word->characters, 1), middle_stop, 1 << INITIAL_KEY);
    assignment.stop = middle_stop, assignment.has_other_middle = true;
    if (is_name_gap(middle_stop)) assign_next_words(search, assignment);
}

bool match_names(const Text *text, const NameTable *table, uint8_t *matches) {
    Search search = {text, table, matches, MIN_STEP_LIMIT + MAX_STEPS_PER_WORD * (text->end - text->words)};
    for (const Word *word = text->words; word < text->end; word++)
        assign_next_words(&search, (Assignment){word, word, .name = -1, .last_index = -1});
    return search.remaining_steps >= 0;
}
