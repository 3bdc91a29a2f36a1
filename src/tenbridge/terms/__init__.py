"""The term index: which rows contain a word, an identifier or a metadata value, under any model."""
