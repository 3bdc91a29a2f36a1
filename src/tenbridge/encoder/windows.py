"""Splits texts into windows that fit a transformer's token limit, and groups the windows by length."""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from tokenizers import Tokenizer

from tenbridge.encoder.base import InvalidModelError
from tenbridge.encoder.model_file import ModelFile
from tenbridge.encoder.transformer_file import TOKENIZER_TENSOR, read_options

# A model that truncates cuts a text before tokenising it, too.
_MAX_CHARACTERS_PER_TOKEN = 32


class WindowGroup(NamedTuple):
    """One input of the network. Row i is a window of text `text_indexes[i]`, and `mask` is 0 at padding."""

    text_indexes: NDArray[np.int64]
    token_ids: NDArray[np.int64]
    mask: NDArray[np.int64]


class WindowTokenizer:
    """Every window has the prefix and the special tokens, so a short text is one ordinary input."""

    def __init__(self, model: ModelFile) -> None:
        options = read_options(model)
        self._max_tokens = int(options.max_tokens)
        self._tokenizer = Tokenizer.from_buffer(model.get_tensor(TOKENIZER_TENSOR, np.uint8, 1).tobytes())
        if (padding := self._tokenizer.padding) is None:
            raise InvalidModelError(f"tensor {TOKENIZER_TENSOR!r} defines no padding token")
        self.padding_id: int = padding["pad_id"]
        self._tokenizer.no_padding()
        self._tokenizer.no_truncation()
        self._max_characters = None
        if options.long_texts == "truncate":
            self._max_characters = self._max_tokens * _MAX_CHARACTERS_PER_TOKEN
            self._tokenizer.enable_truncation(self._max_tokens)
        self._trailing_count: int = self._tokenizer.encode("a").special_tokens_mask[::-1].index(0)
        # A prefix's last space can belong to the text's first token.
        self._leading_counts = {
            prefix: len(self._tokenizer.encode(prefix.rstrip(" ")).ids) - self._trailing_count
            for prefix in (options.query_prefix, options.document_prefix)
        }
        for prefix, count in self._leading_counts.items():
            if options.long_texts == "windows" and 2 * (count + self._trailing_count) > self._max_tokens:
                raise InvalidModelError(f"prefix={prefix!r} takes over half of max_tokens={self._max_tokens}")

    def group_windows(
        self, texts: Sequence[str], prefix: str, token_budget: int, max_windows: int | None = None
    ) -> Iterator[WindowGroup]:
        """A group has one window, or at most `token_budget` padded tokens. `max_windows` is per text."""
        windows = [
            (text_index, window)
            for text_index, text in enumerate(texts)
            for window in self._split_text(text, prefix)[:max_windows]
        ]
        windows.sort(key=lambda item: -len(item[1]))
        start = 0
        while start < len(windows):
            length = max(len(windows[start][1]), 1)
            group = windows[start : start + max(token_budget // length, 1)]
            start += len(group)
            token_ids = np.full((len(group), length), self.padding_id, np.int64)
            mask = np.zeros_like(token_ids)
            for row, (_, window) in enumerate(group):
                token_ids[row, : len(window)], mask[row, : len(window)] = window, 1
            yield WindowGroup(np.array([text_index for text_index, _ in group]), token_ids, mask)

    def create_longest_window(self) -> WindowGroup:
        """Return `max_tokens` repetitions of the highest token id, with which a network can be checked."""
        mask = np.ones((1, self._max_tokens), np.int64)
        return WindowGroup(np.zeros(1, np.int64), mask * (self._tokenizer.get_vocab_size() - 1), mask)

    def sample_texts(self, text_count: int, token_count: int) -> list[str]:
        """Return texts of random tokens. Every call gives the same ones."""
        ids = np.random.default_rng(0).integers(
            self._tokenizer.get_vocab_size(), size=(text_count, token_count)
        )
        return list(self._tokenizer.decode_batch(ids.tolist()))

    def _split_text(self, text: str, prefix: str) -> list[NDArray[np.int64]]:
        """Windows have equal lengths, because a short last one would give its tokens little context."""
        # The tokenizer refuses lone surrogates. Unlike `encode`, `encode_batch` releases the GIL.
        text = prefix + text[: self._max_characters].encode(errors="replace").decode()
        ids = np.array(self._tokenizer.encode_batch([text])[0].ids, np.int64)
        if len(ids) <= self._max_tokens:
            return [ids]
        leading, body, trailing = np.split(
            ids, [self._leading_counts[prefix], len(ids) - self._trailing_count]
        )
        window_count = math.ceil(len(body) / (self._max_tokens - len(leading) - len(trailing)))
        return [np.concatenate([leading, part, trailing]) for part in np.array_split(body, window_count)]
