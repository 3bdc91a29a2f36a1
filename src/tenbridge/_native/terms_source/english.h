/* English stop words and stems. The rules are part of the segment format and of the model file format. */
#pragma once

#include "words.h"

bool is_stop_word(const Word *word);

/* Returns `word->hash` if the word is its own stem, as is every word with other characters than a to z. */
uint64_t hash_stem(const Word *word);
