"""A Bloom filter of constant size for a range of stored keys that start with a hash."""

import mmap
from collections.abc import Callable, Iterator
from itertools import islice

_PREFIX_BYTES = 3


class HashFilter:
    """One bit for each value of a hash's first `_PREFIX_BYTES` bytes. Untouched pages use no memory.

    The stored keys are read in steps, so that neither a start nor one call takes long.
    """

    def __init__(self, scan_entries: Callable[[bytes], Iterator[tuple[bytes, bytes]]]) -> None:
        self._scan_entries = scan_entries
        self._bits = mmap.mmap(-1, 256**_PREFIX_BYTES // 8, flags=mmap.MAP_PRIVATE)
        self._first_unread_key: bytes | None = b""

    def read_stored_keys(self, key_count: int) -> None:
        if self._first_unread_key is not None:
            keys = [key for key, _ in islice(self._scan_entries(self._first_unread_key), key_count + 1)]
            self._first_unread_key = keys.pop() if len(keys) > key_count else None
            for key in keys:
                self.add_hash(key)

    def add_hash(self, key_hash: bytes) -> None:
        index = int.from_bytes(key_hash[:_PREFIX_BYTES])
        self._bits[index >> 3] |= 1 << (index & 7)

    def may_contain(self, key_hash: bytes) -> bool:
        prefix = key_hash[:_PREFIX_BYTES]
        if self._first_unread_key is not None and prefix >= self._first_unread_key[:_PREFIX_BYTES]:
            return True
        index = int.from_bytes(prefix)
        return bool(self._bits[index >> 3] >> (index & 7) & 1)
