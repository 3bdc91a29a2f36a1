/* The stemmer removes suffixes in the stages of Porter's algorithm (1980), with fewer rules. */
#include "english.h"

#include "hash.h"

enum { MIN_STEMMED_LENGTH = 4, MAX_STEMMED_LENGTH = 32, MAX_STOP_WORD_LENGTH = 8, STOP_WORD_SLOT_BITS = 10 };

static const char STOP_WORDS[] =
    "a an and are as at be been but by did do does for from had has have how if in into is it its of on or s such "
    "that the their then there these they this to was were what when where which who whom with ";

/* An open-addressing set of words, each packed into an integer. */
static uint64_t stop_word_slots[1 << STOP_WORD_SLOT_BITS];

static inline uint64_t *find_stop_word_slot(uint64_t letters) {
    size_t index = extend_hash(HASH_SEED, letters) >> (64 - STOP_WORD_SLOT_BITS);
    while (stop_word_slots[index] && stop_word_slots[index] != letters) index = (index + 1) % (1 << STOP_WORD_SLOT_BITS);
    return &stop_word_slots[index];
}

__attribute__((constructor)) static void fill_stop_word_slots(void) {
    uint64_t letters = 0;
    for (const char *next = STOP_WORDS; *next; next++) {
        if (*next == ' ') *find_stop_word_slot(letters) = letters;
        letters = *next == ' ' ? 0 : letters << 8 | *next;
    }
}

bool is_stop_word(const Word *word) {
    if (word->length > MAX_STOP_WORD_LENGTH) return false;
    uint64_t letters = 0, bits = 0;
    for (size_t i = 0; i < word->length; i++) letters = letters << 8 | word->characters[i], bits |= word->characters[i];
    return bits < 0x80 && *find_stop_word_slot(letters);
}

/* `regions[i]` is the index after the (i + 1)-th consonant that follows a vowel. */
typedef struct {
    char letters[MAX_STEMMED_LENGTH];
    size_t length, first_vowel, regions[2];
} Stem;

static inline bool is_vowel(char letter) {
    enum { VOWELS = 1 | 1 << ('e' - 'a') | 1 << ('i' - 'a') | 1 << ('o' - 'a') | 1 << ('u' - 'a') | 1 << ('y' - 'a') };
    return VOWELS >> (letter - 'a') & 1;
}

static inline __attribute__((always_inline)) bool has_suffix(const Stem *stem, const char *suffix) {
    size_t length = strlen(suffix);
    return stem->length >= length && !memcmp(stem->letters + stem->length - length, suffix, length);
}

/* Replaces a suffix that starts at `min_start` or later. `replacement` is no longer than `suffix`. */
static inline __attribute__((always_inline)) bool replace_suffix(Stem *stem, const char *suffix,
                                                                 const char *replacement, size_t min_start) {
    if (stem->length < min_start + strlen(suffix) || !has_suffix(stem, suffix)) return false;
    stem->length -= strlen(suffix);
    memcpy(stem->letters + stem->length, replacement, strlen(replacement));
    stem->length += strlen(replacement);
    return true;
}

/* Whether the first `length` letters end like "hop" or are like "us". A final e then makes another word. */
static bool has_short_ending(const Stem *stem, size_t length) {
    const char *end = stem->letters + length;
    if (length < 2 || is_vowel(end[-1]) || !is_vowel(end[-2])) return false;
    return length == 2 || (!is_vowel(end[-3]) && !is_any_of(end[-1], "wx"));
}

static void remove_inflection(Stem *stem) {
    if (!replace_suffix(stem, "ies", "i", 2) && !replace_suffix(stem, "sses", "ss", 0) && !has_suffix(stem, "ss") &&
        !has_suffix(stem, "us"))
        replace_suffix(stem, "s", "", 3);
    size_t min_start = stem->first_vowel + 1;
    if (has_suffix(stem, "eed")) {
        replace_suffix(stem, "eed", "ee", stem->regions[0]);
    } else if (replace_suffix(stem, "ed", "", min_start) || replace_suffix(stem, "ing", "", min_start)) {
        const char *end = stem->letters + stem->length;
        if (stem->length > 3 && end[-1] == end[-2] && is_any_of(end[-1], "bdgmnprt")) stem->length--;
        else if (has_suffix(stem, "at") || has_suffix(stem, "bl") || has_suffix(stem, "iz") || has_suffix(stem, "is") ||
                 (stem->length <= stem->regions[0] && has_short_ending(stem, stem->length)))
            stem->letters[stem->length++] = 'e';
    }
    if (stem->length > 2 && !is_vowel(stem->letters[stem->length - 2])) replace_suffix(stem, "y", "i", 2);
}

#define REPLACE(suffix, replacement) replace_suffix(stem, suffix, replacement, stem->regions[0])
#define REMOVE(suffix) replace_suffix(stem, suffix, "", stem->regions[1])

static void remove_derivation(Stem *stem) {
    if (stem->length < stem->regions[0] + 2) return;
    if (!REPLACE("bli", "ble") && !REPLACE("alli", "al") && !REPLACE("fulli", "ful") &&
        is_any_of(stem->letters[stem->length - 3], "cdeghkmnrst"))
        REPLACE("li", "");
    (void)(REPLACE("ization", "ize") || REPLACE("isation", "ise") || REPLACE("ational", "ate") ||
           REPLACE("tional", "tion") || REPLACE("ation", "ate") || REPLACE("ator", "ate") || REPLACE("enci", "ence") ||
           REPLACE("anci", "ance") || REPLACE("alism", "al") || REPLACE("aliti", "al") || REPLACE("iviti", "ive") ||
           REPLACE("biliti", "ble") || REPLACE("logi", "log") || REPLACE("ness", ""));
    (void)(REPLACE("alize", "al") || REPLACE("alise", "al") || REPLACE("icate", "ic") || REPLACE("iciti", "ic") ||
           REPLACE("ical", "ic") || REPLACE("ful", ""));
    if (stem->length < stem->regions[1] + 2) return;
    (void)(REMOVE("ative") || REMOVE("ement") || REMOVE("ment") || REMOVE("ance") || REMOVE("ence") || REMOVE("able") ||
           REMOVE("ible") || REMOVE("ant") || REMOVE("ent") || REMOVE("ism") || REMOVE("ate") || REMOVE("iti") ||
           REMOVE("ous") || REMOVE("ive") || REMOVE("ize") || REMOVE("ise") || REMOVE("al") || REMOVE("er") ||
           REMOVE("ic") || ((has_suffix(stem, "sion") || has_suffix(stem, "tion")) && REMOVE("ion")));
}

static void remove_final_letter(Stem *stem) {
    if (has_suffix(stem, "ll")) REMOVE("l");
    else if (has_suffix(stem, "e") && !REMOVE("e") && !has_short_ending(stem, stem->length - 1)) REPLACE("e", "");
}

uint64_t hash_stem(const Word *word) {
    if (word->length < MIN_STEMMED_LENGTH || word->length > MAX_STEMMED_LENGTH) return word->hash;
    Stem stem = {.length = word->length};
    uint64_t vowels = 0, end = UINT64_C(1) << word->length;
    for (size_t i = 0; i < word->length; i++) {
        if (word->characters[i] - 'a' >= 26) return word->hash;
        vowels |= (uint64_t)is_vowel(stem.letters[i] = word->characters[i]) << i;
    }
    uint64_t region_starts = (vowels << 1 & ~vowels) << 1;
    stem.first_vowel = __builtin_ctzll(vowels | end);
    stem.regions[0] = __builtin_ctzll(region_starts | end);
    stem.regions[1] = __builtin_ctzll((region_starts & (region_starts - 1)) | end);
    remove_inflection(&stem);
    remove_derivation(&stem);
    remove_final_letter(&stem);
    uint64_t hash = HASH_SEED;
    for (size_t i = 0; i < stem.length; i++) hash = extend_hash(hash, stem.letters[i]);
    return hash;
}
