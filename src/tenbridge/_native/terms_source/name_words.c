/* Classifies the words in and beside a name, and the gaps between them. */
#include "english.h"
#include "hash.h"
#include "names.h"
#include "patterns.h"

enum { MAX_ABBREVIATION_LENGTH = 2, IDEOGRAPHIC_FULL_STOP = 0x3002 };

static const char WHITESPACE[] = " \t\n\v\f\r";
static const char PARTICLES[] = " al bin bint binti da das de del della den der di dos du el ibn la le ten ter van von y zu ";
static const char TITLES[] = " dr frau herr herrn jnr jr miss mme mr mrs ms prof sir snr sr ";
static const char CONTEXT_WORDS[] =
    " about account after against applicant before between borrower called can client could customer debtor director "
    "guarantor he her him his holder kunde kundin name no not over owner paid payee payer recipient remitter said sender "
    "she should than through under until via we while without would ";

bool is_particle(const Word *word) { return is_listed(PARTICLES, word->characters, word->length); }

bool is_title(const Word *word) { return is_listed(TITLES, word->characters, word->length); }

bool is_context_word(const Word *word) {
    return is_stop_word(word) || is_title(word) || is_listed(CONTEXT_WORDS, word->characters, word->length);
}

bool has_capital_at(const Text *text, const Word *word, size_t index) {
    size_t offset = word->characters - (const uint32_t *)text->characters.data;
    return index < word->length && ((const uint32_t *)text->source_indexes.data)[offset + index] & CHANGED_CHARACTER;
}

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
        bool is_allowed = *next == '.' ? word->separator == '.' || word[-1].length <= MAX_ABBREVIATION_LENGTH || is_title(word - 1)
                          : *next == '>' ? line_count == 1 /* the quote mark of a reply */
                          : *next < 0x80 ? is_any_of(*next, WHITESPACE) || is_any_of(*next, ",-'`\"/_&()|*")
                                         : *next != IDEOGRAPHIC_FULL_STOP;
        if (!is_allowed) return false;
    }
    return line_count < 2;
}

bool continues_part(const Word *word) {
    bool joins_initials = is_any_of(word->separator, "./") && word->length == 1 && word[-1].length == 1;
    return get_gap(word) == word->characters || is_any_of(word->separator, "-'`") || joins_initials;
}

bool has_only_whitespace_before(const Word *word) {
    const uint32_t *next = get_gap(word);
    while (next < word->characters && is_any_of(*next, WHITESPACE)) next++;
    return next == word->characters;
}
