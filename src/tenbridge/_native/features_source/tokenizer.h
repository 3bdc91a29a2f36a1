/* Converts normalised text to hashed features. No function here needs the GIL. */
#ifndef TENBRIDGE_TOKENIZER_H
#define TENBRIDGE_TOKENIZER_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* The storage of a Python string: `length` code points of `width` bytes each. */
typedef struct {
    const void *data;
    size_t length;
    int width;
} Text;

/* The distinct buckets of one text, in order of first occurrence. Reused for all texts of a batch. */
typedef struct {
    const uint8_t *character_classes;
    size_t class_count;
    uint32_t bucket_count;

    size_t feature_count;
    uint32_t *buckets;
    float *weights;

    uint32_t *occurrences;
    uint32_t *slots; /* Open-addressing map from a bucket to its feature index plus 1; 0 is empty. */
    uint32_t slot_mask;
} Tokenizer;

/* An upper bound of `feature_count` for a text of `length` code points. */
size_t bound_feature_count(size_t length, uint32_t bucket_count);

/* Returns false when out of memory. Call free_tokenizer in either case. */
bool allocate_tokenizer(Tokenizer *tokenizer, size_t max_length);
void free_tokenizer(Tokenizer *tokenizer);

/* Replaces `feature_count`, `buckets` and `weights`. `text.length` must not exceed `max_length`. */
void tokenize_text(Tokenizer *tokenizer, Text text);

#endif
