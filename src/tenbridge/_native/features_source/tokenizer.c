/* The hash functions and weights are part of the model format: changing one invalidates every model. */
#include "tokenizer.h"

#include <math.h>
#include <stdlib.h>
#include <string.h>

/* Equal to CharacterClass in encoder/features.py. */
enum { SEPARATOR, SPACED, UNSPACED, MARK, IGNORED };

#define WORD_WEIGHT 1.0f
#define BIGRAM_WEIGHT 0.5f
#define TRIGRAM_WEIGHT 0.5f

#define FNV_OFFSET 0xcbf29ce484222325ULL
#define FNV_PRIME 0x100000001b3ULL
#define BIGRAM_MULTIPLIER 0x9e3779b97f4a7c15ULL

#define CODE_POINT_BITS 21
#define TRIGRAM_MASK ((1ULL << 3 * CODE_POINT_BITS) - 1)
#define WORD_BOUNDARY ' '
#define LAST_IDEOGRAPH 0x3ffff

typedef struct {
    int kind; /* SPACED or UNSPACED inside a token, SEPARATOR between tokens. */
    uint64_t hash;
    uint64_t window; /* The last three code points. */
    uint64_t previous_hash;
    bool has_previous;
} Token;

size_t bound_feature_count(size_t length, uint32_t bucket_count) {
    /* A code point adds at most one word, one bigram and one trigram. */
    return 3 * length < bucket_count ? 3 * length : bucket_count;
}

/* A power of two that keeps the load factor below one half. */
static size_t choose_slot_count(size_t length, uint32_t bucket_count) {
    size_t slot_count = 1;
    while (slot_count <= 2 * bound_feature_count(length, bucket_count)) slot_count *= 2;
    return slot_count;
}

bool allocate_tokenizer(Tokenizer *tokenizer, size_t max_length) {
    size_t capacity = bound_feature_count(max_length, tokenizer->bucket_count) + 1;
    size_t slot_count = choose_slot_count(max_length, tokenizer->bucket_count);
    tokenizer->buckets = malloc(capacity * sizeof(uint32_t));
    tokenizer->weights = malloc(capacity * sizeof(float));
    tokenizer->occurrences = malloc(capacity * sizeof(uint32_t));
    tokenizer->slots = malloc(slot_count * sizeof(uint32_t));
    return tokenizer->buckets && tokenizer->weights && tokenizer->occurrences && tokenizer->slots;
}

void free_tokenizer(Tokenizer *tokenizer) {
    free(tokenizer->buckets);
    free(tokenizer->weights);
    free(tokenizer->occurrences);
    free(tokenizer->slots);
}

/* Sized per text, so that one long text does not slow down the rest of its batch. */
static void reset_slots(Tokenizer *tokenizer, size_t length) {
    size_t slot_count = choose_slot_count(length, tokenizer->bucket_count);
    memset(tokenizer->slots, 0, slot_count * sizeof(uint32_t));
    tokenizer->slot_mask = (uint32_t)slot_count - 1;
    tokenizer->feature_count = 0;
}

/* The SplitMix64 finaliser. */
static inline uint64_t mix_bits(uint64_t value) {
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9ULL;
    value = (value ^ value >> 27) * 0x94d049bb133111ebULL;
    return value ^ value >> 31;
}

static inline void add_feature(Tokenizer *tokenizer, uint64_t key, float weight) {
    uint32_t bucket = (uint32_t)((mix_bits(key) >> 32) * tokenizer->bucket_count >> 32);
    uint32_t slot = bucket & tokenizer->slot_mask;
    for (; tokenizer->slots[slot]; slot = (slot + 1) & tokenizer->slot_mask) {
        uint32_t index = tokenizer->slots[slot] - 1;
        if (tokenizer->buckets[index] == bucket) {
            tokenizer->occurrences[index]++;
            if (weight > tokenizer->weights[index]) tokenizer->weights[index] = weight;
            return;
        }
    }
    size_t index = tokenizer->feature_count++;
    tokenizer->slots[slot] = (uint32_t)index + 1;
    tokenizer->buckets[index] = bucket;
    tokenizer->occurrences[index] = 1;
    tokenizer->weights[index] = weight;
}

static inline void advance_window(Tokenizer *tokenizer, Token *token, uint32_t code_point) {
    token->window = (token->window << CODE_POINT_BITS | code_point) & TRIGRAM_MASK;
    bool is_full = token->window >> 2 * CODE_POINT_BITS;
    if (is_full && token->kind == SPACED) add_feature(tokenizer, token->window, TRIGRAM_WEIGHT);
}

static inline void finish_token(Tokenizer *tokenizer, Token *token) {
    if (token->kind == SEPARATOR) return;
    advance_window(tokenizer, token, WORD_BOUNDARY);
    add_feature(tokenizer, token->hash, WORD_WEIGHT);
    if (token->has_previous) {
        add_feature(tokenizer, token->previous_hash * BIGRAM_MULTIPLIER + token->hash, BIGRAM_WEIGHT);
    }
    token->previous_hash = token->hash;
    token->has_previous = true;
    token->kind = SEPARATOR;
}

static inline uint32_t read_code_point(Text text, size_t index) {
    if (text.width == 1) return ((const uint8_t *)text.data)[index];
    if (text.width == 2) return ((const uint16_t *)text.data)[index];
    return ((const uint32_t *)text.data)[index];
}

/* Beyond the table lie the ideographic planes, then tags, variation selectors and private use. */
static inline int classify_code_point(const Tokenizer *tokenizer, uint32_t code_point) {
    if (code_point < tokenizer->class_count) return tokenizer->character_classes[code_point];
    return code_point <= LAST_IDEOGRAPH ? UNSPACED : IGNORED;
}

void tokenize_text(Tokenizer *tokenizer, Text text) {
    reset_slots(tokenizer, text.length);
    Token token = {.kind = SEPARATOR};
    for (size_t index = 0; index < text.length; index++) {
        uint32_t code_point = read_code_point(text, index);
        int kind = classify_code_point(tokenizer, code_point);
        if (kind == IGNORED || (kind == MARK && token.kind == SEPARATOR)) continue;
        bool extends_token = kind == MARK || (kind == SPACED && token.kind == SPACED);
        if (!extends_token) {
            finish_token(tokenizer, &token);
            if (kind == SEPARATOR) continue;
            token.kind = kind;
            token.hash = FNV_OFFSET;
            token.window = WORD_BOUNDARY;
        }
        token.hash = (token.hash ^ code_point) * FNV_PRIME;
        advance_window(tokenizer, &token, code_point);
    }
    finish_token(tokenizer, &token);

    for (size_t index = 0; index < tokenizer->feature_count; index++) {
        uint32_t occurrences = tokenizer->occurrences[index];
        if (occurrences > 1) tokenizer->weights[index] *= 1.0f + logf((float)occurrences);
    }
}
