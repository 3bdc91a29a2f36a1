#include "scored_text.h"

#include "english.h"
#include "hash.h"
#include "patterns.h"

enum { MIN_NAME_LENGTH = 4, MAX_NAME_LENGTH = 24, SHORT_PART = 2, LONG_PART = 3, MIN_CONSONANT_COUNT = 3 };
enum { MAX_IDF_RATIO = 10, MAX_LOOKUP_STEM_COUNT = 3 };
enum { MIN_SLOT_COUNT = 512, CACHED_STEM_COUNT = 1 << 15, MIN_CACHED_TEXT_COUNT = 128 };

static inline uint32_t *find_slot(const TextTerms *terms, uint64_t hash) {
    uint32_t *slots = (uint32_t *)terms->slots.data;
    size_t mask = terms->slot_count - 1, index = hash & mask;
    while (slots[index] && terms->terms[slots[index] - 1].hash != hash) index = (index + 1) & mask;
    return &slots[index];
}

TextTerm *find_text_term(const TextTerms *terms, uint64_t hash) {
    uint32_t slot = *find_slot(terms, hash);
    return slot ? &terms->terms[slot - 1] : NULL;
}

/* A slot holds a term's index plus 1. At most half of the slots are used. */
static bool resize_slots(TextTerms *terms, size_t slot_count) {
    if (!reserve_bytes(&terms->slots, slot_count * sizeof(uint32_t)) ||
        !reserve_bytes(&terms->term_buffer, slot_count / 2 * sizeof(TextTerm)))
        return false;
    terms->terms = (TextTerm *)terms->term_buffer.data;
    terms->slot_count = slot_count;
    memset(terms->slots.data, 0, slot_count * sizeof(uint32_t));
    for (size_t i = 0; i < terms->count; i++) *find_slot(terms, terms->terms[i].hash) = i + 1;
    return true;
}

/* Returns NULL when out of memory. */
static inline TextTerm *add_term(TextTerms *terms, uint64_t hash, TermKind kind, const Word *first, const Word *stop) {
    if (2 * terms->count == terms->slot_count && !resize_slots(terms, 2 * terms->slot_count)) return NULL;
    uint32_t *slot = find_slot(terms, hash);
    if (!*slot) {
        terms->terms[terms->count] = (TextTerm){hash, first, stop, 0, kind, false};
        *slot = ++terms->count;
    }
    terms->terms[*slot - 1].frequency++;
    return &terms->terms[*slot - 1];
}

/* Adds the first two parts, the first with the last, and the last two. If the word is as long as three parts, one
 * of these survives any insertion, deletion or substitution. */
static void add_parts(TextTerms *terms, const Word *word, size_t part_length) {
    for (size_t prefix_length = 0; prefix_length <= 2 * part_length; prefix_length += part_length) {
        size_t suffix_length = 2 * part_length - prefix_length;
        uint64_t hash = hash_characters(extend_hash(HASH_SEED, PART_SALT + prefix_length), word->characters, prefix_length);
        hash = hash_characters(hash, word->characters + word->length - suffix_length, suffix_length);
        add_term(terms, hash, part_length == LONG_PART ? LONG_FUZZY_TERM : FUZZY_TERM, word, word + 1);
    }
}

/* The unordered consonants survive a transposition, a doubled letter and another transliteration of the vowels. */
static void add_consonants(TextTerms *terms, const Word *word) {
    uint64_t sum = 0;
    size_t count = 0;
    for (const uint32_t *next = word->characters; next < word->characters + word->length; next++) {
        if (*next == next[-1] || is_any_of(*next, "aeiouy")) continue;
        sum += extend_hash(extend_hash(HASH_SEED, *next), CONSONANT_SALT);
        count++;
    }
    if (count >= MIN_CONSONANT_COUNT) add_term(terms, extend_hash(sum, CONSONANT_SALT), FUZZY_TERM, word, word + 1);
}

/* A document's word has the parts of every query word whose length differs by at most 1. */
static void add_fuzzy_terms(TextTerms *terms, const Word *word, bool is_query) {
    if (word->digit_count || word->length < MIN_NAME_LENGTH || word->length > MAX_NAME_LENGTH) return;
    size_t tolerance = !is_query;
    if (word->length - tolerance < 3 * LONG_PART) add_parts(terms, word, SHORT_PART);
    if (word->length + tolerance >= 3 * LONG_PART) add_parts(terms, word, LONG_PART);
    add_consonants(terms, word);
}

static inline uint8_t find_nearest_level(const float *levels, size_t level_count, float value) {
    uint8_t index = 0;
    for (size_t i = 1; i < level_count; i++) index += 2 * value > levels[i - 1] + levels[i];
    return index;
}

/* The statistics of stored models count the "17T09" and "07Z" of a timestamp as words, which parse_text cuts. Adds
 * the uncut word that starts with `first`, and returns its last part. */
static const Word *add_timestamp_word(TextTerms *terms, const Word *first) {
    const Word *last = first + (first[1].separator == 't');
    size_t length = last->characters + last->length + (last == first) - first->characters;
    add_term(terms, hash_characters(HASH_SEED, first->characters, length), STEM_TERM, first, last + 1);
    return last;
}

void enable_stem_cache(TextTerms *terms, size_t text_count) {
    if (text_count < MIN_CACHED_TEXT_COUNT || !(terms->stem_cache = malloc(CACHED_STEM_COUNT * sizeof(CachedStem)))) return;
    /* No word's hash belongs in these slots. */
    for (size_t i = 0; i < CACHED_STEM_COUNT; i++) terms->stem_cache[i].word_hash = i + 1;
}

/* Returns 0 for a stop word. */
static inline uint64_t find_stem(TextTerms *terms, const Word *word) {
    CachedStem *entry = terms->stem_cache && !word->digit_count ? &terms->stem_cache[word->hash % CACHED_STEM_COUNT] : NULL;
    if (entry && entry->word_hash == word->hash) return entry->stem;
    uint64_t stem = is_stop_word(word) ? 0 : hash_stem(word);
    if (entry) *entry = (CachedStem){word->hash, stem};
    return stem;
}

bool collect_text_terms(TextTerms *terms, const Text *text, bool is_query) {
    terms->count = terms->length = 0;
    size_t word_count = text->end - text->words;
    if (!resize_slots(terms, MIN_SLOT_COUNT) || !reserve_bytes(&terms->scored_words, word_count + 1)) return false;
    memset(terms->scored_words.data, 0, word_count);
    for (const Word *word = text->words; terms->stem_cache && word < text->end; word++)
        __builtin_prefetch(&terms->stem_cache[word->hash % CACHED_STEM_COUNT]);
    for (const Word *word = text->words; word < text->end; word++) {
        uint64_t stem = find_stem(terms, word);
        if (!stem) continue;
        terms->length++;
        if (word->digit_count && is_any_of(word->characters[word->length], "tz")) {
            word = add_timestamp_word(terms, word);
            continue;
        }
        Amount amount;
        if (word[1].continues_amount && read_amount(word, &amount)) {
            add_term(terms, amount.hash, STEM_TERM, word, amount.stop);
            word = amount.stop - 1;
            continue;
        }
        TextTerm *term = add_term(terms, stem, STEM_TERM, word, word + 1);
        if (term) term->is_word_key |= stem == word->hash && !word->digit_count;
        terms->scored_words.data[word - text->words] = !word->digit_count;
        if (stem != word->hash) add_term(terms, hash_form(word->hash), FORM_TERM, word, word + 1);
        if (is_query || word->is_capitalized) add_fuzzy_terms(terms, word, is_query);
    }
    terms->length_level = find_nearest_level(LENGTH_LEVELS, LENGTH_LEVEL_COUNT, terms->length);
    return !terms->slots.has_failed && !terms->term_buffer.has_failed;
}

void free_text_terms(TextTerms *terms) {
    free(terms->term_buffer.data);
    free(terms->slots.data);
    free(terms->scored_words.data);
    free(terms->stem_cache);
}

uint8_t compute_impact_code(const TextTerms *terms, const TextTerm *term) {
    return terms->length_level * FREQUENCY_LEVEL_COUNT +
           find_nearest_level(FREQUENCY_LEVELS, FREQUENCY_LEVEL_COUNT, term->frequency);
}

/* Queries */

static uint8_t find_idf_code(const IdfTable *table, uint64_t hash) {
    uint8_t highest = 0;
    for (size_t row = 0; row < IDF_ROW_COUNT; row++) {
        uint8_t code = table->codes[row * table->column_count + (hash >> row * IDF_ROW_SHIFT) % table->column_count];
        if (code > highest) highest = code;
    }
    return highest;
}

/* Returns the IDF code of the stem of `word`. Models from before folding replaced the Persian kaf counted a Persian
 * word under the hash with that letter, and would otherwise take every such word for rare. */
static uint8_t find_stem_idf_code(const IdfTable *table, const Word *word, uint64_t stem) {
    uint8_t code = find_idf_code(table, stem);
    uint64_t persian_hash = HASH_SEED;
    bool has_kaf = false;
    for (const uint32_t *next = word->characters; next < word->characters + word->length; next++) {
        has_kaf |= *next == ARABIC_KAF;
        persian_hash = extend_hash(persian_hash, *next == ARABIC_KAF ? PERSIAN_KAF : *next);
    }
    uint8_t persian_code = has_kaf ? find_idf_code(table, persian_hash) : code;
    return persian_code < code ? persian_code : code;
}

/* Among words of equal IDF, as all are without statistics, a longer one is probably rarer. */
static bool is_preferred(ChosenTerm left, ChosenTerm right) {
    if (left.term->kind != right.term->kind) return left.term->kind < right.term->kind;
    if (left.priority != right.priority) return left.priority > right.priority;
    const Word *left_word = left.term->first, *right_word = right.term->first;
    if (left_word->is_capitalized != right_word->is_capitalized) return left_word->is_capitalized;
    return left_word->length != right_word->length ? left_word->length > right_word->length
                                                   : left.term->hash < right.term->hash;
}

static int compare_hashes(const void *left, const void *right) {
    uint64_t left_hash = ((const ChosenTerm *)left)->term->hash, right_hash = ((const ChosenTerm *)right)->term->hash;
    return (left_hash > right_hash) - (left_hash < right_hash);
}

/* The factor of a term's IDF. Variants decide a short query, but would add noise to a sentence. */
static float compute_weight_factor(ChosenTerm chosen, const IdfTable *table, float stem_count) {
    if (chosen.term->kind == FUZZY_TERM) return 0.2f * fminf(4 / stem_count, 1);
    if (chosen.term->kind == LONG_FUZZY_TERM) return 0.33f * fminf(3 / stem_count, 1);
    float form_factor = 2 / (stem_count * stem_count);
    if (chosen.term->kind == FORM_TERM) return form_factor;
    bool is_rare_form = chosen.term->hash == chosen.term->first->hash && chosen.weight == table->rare_code;
    return is_rare_form ? 1 + form_factor : 1;
}

/* Such a term hardly changes a ranking, but has the longest postings (journal/omitted-terms.md). A rare stem is the
 * subject of a short query. In a longer one it may match no document, and the other stems then decide the ranking. */
static size_t omit_frequent_terms(ChosenTerm *chosen, size_t count, size_t stem_count, uint8_t rare_code) {
    size_t max_code = 0, kept_count = 0;
    for (size_t i = 0; i < stem_count; i++) {
        if (chosen[i].idf_code == rare_code && stem_count > MAX_LOOKUP_STEM_COUNT) continue;
        if (chosen[i].idf_code > max_code) max_code = chosen[i].idf_code;
    }
    for (size_t i = 0; i < count; i++)
        if (MAX_IDF_RATIO * (size_t)chosen[i].idf_code >= max_code) chosen[kept_count++] = chosen[i];
    return kept_count;
}

size_t choose_query_terms(const TextTerms *terms, const IdfTable *table, ChosenTerm *chosen) {
    size_t count = 0;
    for (const TextTerm *term = terms->terms; term < terms->terms + terms->count; term++) {
        /* A frequent word is not misspelt, and a frequent form identifies no document. */
        if (term->kind >= LONG_FUZZY_TERM &&
            find_stem_idf_code(table, term->first, hash_stem(term->first)) < table->rare_code)
            continue;
        uint8_t code =
            term->kind == STEM_TERM ? find_stem_idf_code(table, term->first, term->hash) : find_idf_code(table, term->hash);
        if (term->kind == FORM_TERM && code < table->rare_code) continue;
        ChosenTerm next = {term, code * sqrtf(term->frequency), code, code};
        if (count == MAX_QUERY_TERMS && !is_preferred(next, chosen[count - 1])) continue;
        size_t index = count < MAX_QUERY_TERMS ? count++ : count - 1;
        for (; index && is_preferred(next, chosen[index - 1]); index--) chosen[index] = chosen[index - 1];
        chosen[index] = next;
    }
    float stem_weight = 0;
    size_t stem_count = 0;
    while (stem_count < count && chosen[stem_count].term->kind == STEM_TERM) stem_weight += chosen[stem_count++].weight;
    for (size_t i = 0; i < count; i++) chosen[i].weight *= compute_weight_factor(chosen[i], table, stem_count) / stem_weight;
    if (table->omits_frequent_terms) count = omit_frequent_terms(chosen, count, stem_count, table->rare_code);
    qsort(chosen, count, sizeof *chosen, compare_hashes);
    return count;
}
