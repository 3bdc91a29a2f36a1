"""A pure Python and NumPy implementation of the hashed features, for comparison with the C code."""

import math
from collections import Counter
from itertools import pairwise

import numpy as np

from tenbridge.encoder.features import CharacterClass, get_character_classes, normalize_text

UINT64_MASK = (1 << 64) - 1


def classify_character(character):
    classes = get_character_classes()
    if ord(character) < len(classes):
        return classes[ord(character)]
    return CharacterClass.UNSPACED if ord(character) <= 0x3FFFF else CharacterClass.IGNORED


def split_tokens(text):
    """Return [token, class of its first character] for each token."""
    tokens = []
    open_class = CharacterClass.SEPARATOR
    for character in normalize_text(text):
        character_class = classify_character(character)
        if character_class == CharacterClass.IGNORED:
            continue
        if character_class == CharacterClass.MARK or character_class == open_class == CharacterClass.SPACED:
            if open_class != CharacterClass.SEPARATOR:
                tokens[-1][0] += character
            continue
        open_class = character_class
        if character_class != CharacterClass.SEPARATOR:
            tokens.append([character, character_class])
    return tokens


def hash_word(word):
    value = 0xCBF29CE484222325
    for character in word:
        value = (value ^ ord(character)) * 0x100000001B3 & UINT64_MASK
    return value


def compute_bucket(key, bucket_count):
    key = (key ^ key >> 30) * 0xBF58476D1CE4E5B9 & UINT64_MASK
    key = (key ^ key >> 27) * 0x94D049BB133111EB & UINT64_MASK
    return ((key ^ key >> 31) >> 32) * bucket_count >> 32


def compute_term_weights(text, bucket_count):
    tokens = split_tokens(text)
    word_keys = [hash_word(token) for token, _ in tokens]
    keys = word_keys + [
        (left * 0x9E3779B97F4A7C15 + right) & UINT64_MASK for left, right in pairwise(word_keys)
    ]
    for token, character_class in tokens:
        if character_class == CharacterClass.SPACED:
            points = [ord(character) for character in f" {token} "]
            keys += [
                points[index] << 42 | points[index + 1] << 21 | points[index + 2]
                for index in range(len(token))
            ]
    word_buckets = {compute_bucket(key, bucket_count) for key in word_keys}
    return {
        bucket: (1.0 if bucket in word_buckets else 0.5) * (1 + math.log(count))
        for bucket, count in Counter(compute_bucket(key, bucket_count) for key in keys).items()
    }


def encode_text(text, idf, table):
    weights = compute_term_weights(text, len(table))
    rows = [weight * idf[bucket] * table[bucket].astype(np.float64) for bucket, weight in weights.items()]
    vector = np.sum(rows, axis=0) if rows else np.ones(table.shape[1])
    return vector / np.linalg.norm(vector)
