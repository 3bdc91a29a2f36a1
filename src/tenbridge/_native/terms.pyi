"""Posting segments, in the format of `terms_source/segments.h`. Inconsistent sizes raise ValueError.

`ranges` holds inclusive key ranges as native uint64: (field, low value, high value). A range of words
is the one word `low`.
`visible_fields` holds the uint64 hashes of the metadata fields whose identifiers count, or is None for all.
`table` is the `FoldingTable` of `encoder/folding.py`. `terms_source/queries.h` describes terms.
"""

import mmap
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

def build_segment(
    start: int,
    stop: int,
    rows: tuple[int, ...],
    records: tuple[bytes, ...],
    table: tuple[bytes, bytes, bytes],
    in_background: bool,
    omits_keys: bool = False,
    /,
) -> bytes:
    """`records` are the encoded `Document`s of ascending `rows`.

    `in_background` does the work at a low CPU priority. `omits_keys` builds only the scored postings.
    """

def merge_segments(
    segments: tuple[memoryview, ...],
    liveness: NDArray[np.uint8],
    live_count: int,
    write_chunk: Callable[[bytes], object],
    /,
) -> None:
    """Join consecutive segments and drop their dead rows, at a low CPU priority.

    The calling thread runs `write_chunk`. Every chunk but the last has whole checksum blocks.
    """

def read_resident_part(mapping: mmap.mmap, descriptor: int, offset: int, /) -> None:
    """Replace the pages from `offset` on by a private copy of the file's content."""

def select_rows(
    segments: tuple[memoryview, ...],
    ranges: bytes,
    mask: NDArray[np.uint8],
    row_count: int,
    visible_fields: bytes | None = None,
    /,
) -> tuple[bytes, int] | None:
    """Return the bitmap and the number of the rows that are set in `mask` and have a key in `ranges`."""

def select_phrase_rows(
    segments: tuple[memoryview, ...], term: bytes, mask: NDArray[np.uint8], row_count: int, /
) -> tuple[bytes, int] | None:
    """Like `select_rows`, for the rows whose text contains `term`, and a few others."""

def select_proven_rows(
    segments: tuple[memoryview, ...], words: bytes, mask: NDArray[np.uint8], row_count: int, /
) -> tuple[bytes, int] | None:
    """Like `select_rows`, for most rows whose text has the uint64 `words` in this order, and for no other.

    Each row of `mask` must have the keys of all `words`. No segment may be of release 0.2.0.
    """

def build_name_filter(names: bytes, /) -> bytes:
    """Return the 192 KiB that `select_name_rows` otherwise computes in each call."""

def select_name_rows(
    segments: tuple[memoryview, ...],
    names: bytes,
    mask: NDArray[np.uint8],
    row_count: int,
    name_filter: bytes | None,
    /,
) -> tuple[bytes, int] | None:
    """Like `select_rows`, for the rows whose text has the words of one of `names`, in any position."""

def probe_segments(segments: tuple[memoryview, ...], ranges: bytes, visible_fields: bytes | None, /) -> bytes:
    """Return one byte per segment: 1 if a row, live or dead, has a key in `ranges`, else 0."""

def probe_ranges(
    segments: tuple[memoryview, ...],
    ranges: bytes,
    mask: NDArray[np.uint8],
    row_count: int,
    visible_fields: bytes | None = None,
    /,
) -> bytes:
    """Return one byte per range: 1 if a row that is set in `mask` has a key in that range, else 0."""

def fold_text(text: str, table: tuple[bytes, bytes, bytes], /) -> bytes:
    """Return uint32 values: each folded character's index in `text`, `len(text)`, then the characters."""

def list_words(text: str, table: tuple[bytes, bytes, bytes], joins_punctuation: bool, /) -> bytes:
    """Return the uint64 values (hash, start, stop) of each word."""

def find_identifiers(query: str, table: tuple[bytes, bytes, bytes], is_possible: bool, /) -> bytes:
    """Return the uint64 values (hash, start, stop) of each key of each identifier."""

def hash_term(term: str, table: tuple[bytes, bytes, bytes], is_possible: bool, /) -> bytes: ...
def match_terms(text: str, table: tuple[bytes, bytes, bytes], terms: bytes, /) -> bytes: ...
def encode_names(
    names: tuple[tuple[bytes, int, int], ...], table: tuple[bytes, bytes, bytes], max_size: int, /
) -> bytes | None:
    """Return the table of `terms_source/names.h`, or None if it would exceed `max_size` bytes.

    Each name has its `flags` and its `owner_distance`.
    A ValueError's text is the index of an invalid name.
    """

def match_names(text: str, table: tuple[bytes, bytes, bytes], names: bytes, /) -> bytes | None:
    """Return each name's best `NameMatch`, or None if deciding that takes too many steps."""

def encode_key_ranges(metadata: bytes, table: tuple[bytes, bytes, bytes], /) -> bytes:
    """Return (field, low, high) for each key by which a filter finds `metadata`, in order."""

def encode_value_ranges(metadata: bytes, table: tuple[bytes, bytes, bytes], /) -> bytes:
    """Return sorted, distinct key ranges that match the scalars of `metadata`, with the exact keys."""

def choose_query_terms(
    query: str,
    table: tuple[bytes, bytes, bytes],
    idf_codes: NDArray[np.uint8],
    rare_code: int,
    weight: float,
    average_length: float,
    omits_frequent_terms: bool,
    /,
) -> tuple[bytes, tuple[tuple[int, str], ...]]:
    """Return the fields of a `LexicalQuery` (`encoder/lexical.py`)."""

def extract_scored_terms(
    texts: tuple[bytes, ...], table: tuple[bytes, bytes, bytes], /
) -> tuple[bytes, bytes, bytes, int]:
    """Return the fields of the `DocumentTerms` (`encoder/lexical.py`) of UTF-8 `texts`."""

def compute_saturations(average_length: float, /) -> bytes:
    """Return one float32 per impact code."""
