/* Finds names in a text. A match assigns consecutive words of the text to the words of a name, in any order. */
#include "english.h"
#include "hash.h"
#include "names.h"
#include "patterns.h"

/* A name that repeats a word has exponentially many assignments. A short text may take the steps of 4,096 words. */
enum { MAX_STEPS_PER_WORD = 1 << 10, MIN_STEP_LIMIT = 1 << 22, EXTENDED_BITS = 12 };
/* After this many steps and one per word, a pass over the text excludes the names of which it lacks a required word. */
enum { MIN_STEPS_BEFORE_EXCLUSION = 1 << 10 };
/* After this many steps per word, that pass is repeated for each block of words, over the words that its matches can reach. */
enum { MIN_STEPS_PER_WORD_BEFORE_BLOCKS = 1 << 8, BLOCK_WORDS = 16 };
/* Of the text's parts between a name's words, one may be a middle name. The others are initials, particles and titles. */
enum { MAX_SKIPPED_PARTS = 3 };

/* The words [first, stop) of the text are the `words` of a name. `name` is -1 before the first. */
typedef struct {
    const Word *first, *stop;
    int name, last_index, skipped_count;
    uint32_t words, initial_words; /* The text agrees with `initial_words` only in the first letter. */
    bool has_edit, has_other_middle, has_middle_name, has_comma, is_reordered, needs_boundary;
} Assignment;

typedef struct {
    const Text *text;
    const NameTable *table;
    uint8_t *matches;
    ptrdiff_t remaining_steps;
    const uint32_t *absent_words; /* By name, the required words that the text lacks. May be NULL. */
    Assignment *extended;         /* A cache of the assignments that were extended. May be NULL. */
} Search;

static inline bool is_initial(const Word *first, const Word *stop) { return stop == first + 1 && first->length == 1; }

/* Returns the end of a middle name, initial, particle or title that starts at `first`, or NULL. */
static const Word *find_middle_stop(const Text *text, const Word *first) {
    const Word *stop = first + 1;
    while (stop < text->end && stop - first < MAX_NAME_WORDS && continues_part(stop)) stop++;
    if (continues_part(first) || join_words(first, stop).digit_count) return NULL;
    bool has_name_case = first->is_capitalized || !first[-1].is_capitalized;
    if (first->length == 1 && first->characters[1] == '.') return stop;
    if (is_initial(first, stop)) return has_name_case || is_particle(first) ? stop : NULL;
    bool is_plain_word = stop == first + 1 && is_context_word(first) && !is_title(first);
    return is_particle(first) || (has_name_case && !is_plain_word) ? stop : NULL;
}

/* Returns whether `neighbor` looks like a further word of the name that has the adjacent `word`. */
static bool is_name_word(const Word *neighbor, const Word *word) {
    return neighbor->length && !neighbor->digit_count && (neighbor->is_capitalized || !word->is_capitalized) &&
           (!is_context_word(neighbor) || (neighbor->length == 1 && neighbor->characters[1] == '.'));
}

static bool has_further_word_after(const Word *stop) {
    bool is_adjacent = stop->characters == stop[-1].characters + stop[-1].length || is_any_of(stop->separator, " -");
    return is_adjacent && is_name_word(stop, stop - 1);
}

static bool has_further_word_before(const Word *first) {
    if (!first[-1].length) return false;
    const uint32_t *gap = first[-1].characters + first[-1].length;
    gap += *gap == ',';
    bool is_adjacent = gap == first->characters || (gap + 1 == first->characters && is_any_of(*gap, " -"));
    return is_adjacent && is_name_word(first - 1, first);
}

/* "ROSSI MARIA ANNA" may be the "Maria Rossi" of a text, but "Maria Anna Rossi" is not its "Maria Anna Kowalska".
 * In another order, a word in capitals after the name is not where the missing one would be. */
static bool may_lack_family_name(const Text *text, const Assignment *assignment) {
    const Word *stop = assignment->stop;
    if (assignment->is_reordered)
        return !has_further_word_after(stop) || !stop->is_capitalized || has_capital_at(text, stop, 1);
    return !has_further_word_after(stop) && (assignment->has_comma || !has_further_word_before(assignment->first));
}

static bool is_complete(const Text *text, const Name *name, const Assignment *assignment) {
    uint32_t missing_words = name->words & ~assignment->words, whole_words = assignment->words & ~assignment->initial_words;
    bool splits_part = (missing_words ^ missing_words << 1) & name->words & ~name->part_starts;
    if (splits_part || (missing_words & ~(name->middle_words | name->family_words)) || (missing_words && assignment->has_other_middle))
        return false;
    if ((name->family_words & ~whole_words) && !((name->other_words & whole_words) && may_lack_family_name(text, assignment))) return false;
    bool needs_boundary = assignment->needs_boundary || name->flags & NEEDS_BOUNDARY;
    return !needs_boundary || !(has_further_word_after(assignment->stop) || has_further_word_before(assignment->first));
}

static void record_match(Search *search, Assignment assignment) {
    const Name *name = &search->table->names[assignment.name];
    if (!is_complete(search->text, name, &assignment)) return;
    bool is_exact = !(name->flags & IS_VARIANT) && hash_spelling(assignment.first, assignment.stop) == name->spelling_hash;
    NameMatch match = assignment.has_edit || name->flags & IS_FUZZY ? FUZZY_MATCH : is_exact ? EXACT_MATCH : VARIANT_MATCH;
    uint8_t *own_match = &search->matches[assignment.name];
    uint8_t *owner_match = own_match - (name->owner_distance <= (uint32_t)assignment.name ? name->owner_distance : 0);
    if (match > *own_match) *own_match = match;
    if (match > *owner_match) *owner_match = match;
}

static void extend_assignment(Search *search, Assignment assignment);

/* Returns the first key that is not before those of `hash` and `name`. The first word of an assignment may be any name's. */
static const NameKey *find_first_key(const NameTable *table, uint64_t hash, int name) {
    const NameKey *first = find_name_key(table, hash), *stop = table->keys_end;
    if (first == stop || first->hash != hash || (int)first->name >= name) return first;
    while (first < stop) {
        const NameKey *middle = first + (stop - first) / 2;
        if (middle->hash == hash && (int)middle->name < name) first = middle + 1;
        else stop = middle;
    }
    return first;
}

/* Tries each key of `hash`, with a kind in the mask `kinds`, for the text's words from `assignment.stop` to `stop`. */
static void assign_words(Search *search, Assignment assignment, uint64_t hash, const Word *stop, unsigned kinds) {
    const NameTable *table = search->table;
    for (const NameKey *key = find_first_key(table, hash, assignment.name); key < table->keys_end && key->hash == hash; key++) {
        if ((assignment.name >= 0 && key->name != assignment.name) || --search->remaining_steps < 0) return;
        uint32_t words = get_key_words(key);
        if (!(kinds >> key->kind & 1) || key->name >= table->name_count || search->matches[key->name] == EXACT_MATCH ||
            (search->absent_words && search->absent_words[key->name]) || !words || (words & assignment.words))
            continue;
        if (table->names[key->name].touching_words >> key->first & 1 && assignment.last_index + 1 != key->first) continue;
        if (key->kind == INITIAL_KEY && key->length != 1 && assignment.stop->length != 1) continue;
        if (key->kind == EDIT_KEY && key->length &&
            (!has_capital_at(search->text, assignment.stop, key->length) || has_capital_at(search->text, assignment.stop, key->length - 1)))
            continue;
        Assignment next = assignment;
        next.stop = stop, next.name = key->name, next.last_index = key->last, next.words |= words;
        next.initial_words |= key->kind == INITIAL_KEY ? words : 0;
        next.has_edit |= key->kind == EDIT_KEY;
        next.is_reordered |= key->first < assignment.last_index;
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

/* Beyond a comma or a cell's end, a further word may belong to the next person of a list. */
static void skip_middle_part(Search *search, Assignment assignment, const Word *stop) {
    const Word *first = assignment.stop;
    /* A bare "a" may be an article, so it is the only middle name. */
    bool has_initials = first->length == 1 && stop[-1].length == 1 && (first->is_capitalized || first->characters[1] == '.');
    bool is_one_word = stop == first + 1;
    bool is_filler = is_one_word && (is_particle(first) || is_title(first)), is_name = !is_filler && !has_initials;
    if (stop == search->text->end || ++assignment.skipped_count > MAX_SKIPPED_PARTS) return;
    if (is_name && (assignment.has_middle_name || search->table->names[assignment.name].flags & NEEDS_ALL_WORDS)) return;
    bool is_enclosed = is_any_of(first->characters[-1], "\"(") && is_any_of(stop[-1].characters[stop[-1].length], "\")");
    assignment.needs_boundary |= is_name && !is_enclosed && !(has_only_whitespace_before(first) && has_only_whitespace_before(stop));
    assignment.stop = stop, assignment.has_other_middle |= !is_filler, assignment.has_middle_name |= is_name;
    extend_assignment(search, assignment);
}

static uint64_t pack_state(const Assignment *assignment) {
    return (uint64_t)assignment->name << 16 | assignment->last_index << 9 | assignment->skipped_count << 6 | assignment->has_edit << 5 |
           assignment->has_other_middle << 4 | assignment->has_middle_name << 3 | assignment->has_comma << 2 |
           assignment->is_reordered << 1 | assignment->needs_boundary;
}

/* Every order of a name's equal words leads to the same assignment. Returns whether it is new, and remembers it. */
static bool record_extension(Search *search, const Assignment *assignment) {
    if (!search->extended) return true;
    uint64_t state = pack_state(assignment), words = (uint64_t)assignment->words << 32 | assignment->initial_words;
    uint64_t hash = extend_hash(extend_hash(extend_hash(HASH_SEED, state), words), assignment->stop - assignment->first);
    Assignment *slot = &search->extended[hash * UINT64_C(0x9e3779b97f4a7c15) >> (64 - EXTENDED_BITS)];
    if (slot->first == assignment->first && slot->stop == assignment->stop && slot->words == assignment->words &&
        slot->initial_words == assignment->initial_words && pack_state(slot) == state)
        return false;
    *slot = *assignment;
    return true;
}

static void extend_assignment(Search *search, Assignment assignment) {
    const Name *name = &search->table->names[assignment.name];
    const Word *word = assignment.stop, *middle_stop;
    if (!(name->words & ~assignment.words) || word == search->text->end || !(name->flags & ALLOWS_ANY_GAP || is_name_gap(word))) return;
    if (!record_extension(search, &assignment)) return;
    assignment.has_comma |= !continues_part(word) && !has_only_whitespace_before(word);
    assign_next_words(search, assignment);
    if (!(middle_stop = find_middle_stop(search->text, word))) return;
    assign_words(search, assignment, hash_characters(HASH_SEED, word->characters, 1), middle_stop, 1 << INITIAL_KEY);
    skip_middle_part(search, assignment, middle_stop);
}

static void clear_absent_words(Search *search, uint32_t *absent_words, uint64_t hash) {
    const NameTable *table = search->table;
    for (const NameKey *key = find_name_key(table, hash); key < table->keys_end && key->hash == hash && --search->remaining_steps >= 0; key++)
        if (key->name < table->name_count) absent_words[key->name] &= ~get_key_words(key);
}

/* Tries at least the hashes of `assign_next_words`. An initial stands only for a word that is not required. */
static void find_absent_words(Search *search, uint32_t *absent_words, const Word *first, const Word *end) {
    for (size_t index = 0; index < search->table->name_count; index++) {
        const Name *name = &search->table->names[index];
        absent_words[index] = name->words & ~(name->middle_words | name->family_words);
    }
    for (const Word *word = first; word < end; word++) {
        const Word *stop = find_punctuated_stop(word);
        clear_absent_words(search, absent_words, word->hash);
        if (stop) clear_absent_words(search, absent_words, join_words(word, stop).hash);
        if (word + 1 < search->text->end) clear_absent_words(search, absent_words, join_words(word, word + 2).hash);
    }
    search->absent_words = absent_words;
}

/* Returns a bound on the end of the matches that start before `stop`, from `first` on. */
static const Word *find_match_bound(const Search *search, const Word *first, const Word *stop) {
    uint32_t words = 0;
    for (size_t index = 0; index < search->table->name_count; index++) words |= search->table->names[index].words;
    const Word *end = search->text->end;
    /* Each round adds the longest step of `assign_next_words` or `find_middle_stop` from any word up to `stop`. */
    for (int count = __builtin_popcount(words) + MAX_SKIPPED_PARTS; count && stop < end; count--)
        for (const Word *last = stop; first <= last; first++) {
            const Word *part_stop = first + 1, *punctuated_stop = find_punctuated_stop(first);
            while (part_stop < end && part_stop - first < MAX_NAME_WORDS && continues_part(part_stop)) part_stop++;
            if (first + 2 > stop) stop = first + 2;
            if (part_stop > stop) stop = part_stop;
            if (punctuated_stop && punctuated_stop > stop) stop = punctuated_stop;
        }
    return stop < end ? stop : end;
}

bool match_names(const Text *text, const NameTable *table, uint8_t *matches) {
    ptrdiff_t word_count = text->end - text->words, step_limit = MIN_STEP_LIMIT + MAX_STEPS_PER_WORD * word_count;
    Search search = {text, table, matches, step_limit, NULL, NULL};
    uint32_t absent_words[MAX_NAME_COUNT];
    const Word *block_stop = NULL;
    for (const Word *word = text->words; word < text->end && search.remaining_steps >= 0; word++) {
        ptrdiff_t step_count = step_limit - search.remaining_steps;
        if (!search.absent_words && step_count > MIN_STEPS_BEFORE_EXCLUSION + word_count) {
            find_absent_words(&search, absent_words, text->words, text->end);
            search.extended = calloc(1 << EXTENDED_BITS, sizeof *search.extended);
        } else if (block_stop ? word == block_stop : search.absent_words && step_count > MIN_STEPS_PER_WORD_BEFORE_BLOCKS * word_count) {
            block_stop = text->end - word > BLOCK_WORDS ? word + BLOCK_WORDS : text->end;
            find_absent_words(&search, absent_words, word, find_match_bound(&search, word, block_stop));
        }
        assign_next_words(&search, (Assignment){word, word, .name = -1, .last_index = -1});
    }
    free(search.extended);
    return search.remaining_steps >= 0;
}
