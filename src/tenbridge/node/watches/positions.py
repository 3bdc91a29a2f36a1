"""A watcher's position in all shards of this site. It is encrypted, and its size does not follow the rows."""

import hashlib
import secrets
import struct
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from tenbridge.protocol.watches import PastVisibility, ShardCursor, Visibility

# Each costs one more selection per watch in a rescan.
MAX_KNOWN_VISIBILITIES = 4

_CURSOR = struct.Struct("<5Q")
_NONCE_BYTES = 12


class Position(NamedTuple):
    """A *rescan* follows a change of the visibility, and finds the documents which that has revealed.

    It omits the first `known_row_counts` rows of each shard, as far as they match under every visibility
    from that which ended at `known_revision` on.
    """

    cursors: list[ShardCursor]
    known_revision: int = 0
    known_row_counts: Sequence[int] = ()
    is_outdated: bool = False


class PositionCodec:
    """A position belongs to one member, one shard count, and one period between changes of the visibility."""

    def __init__(
        self,
        secret: str,
        calling_site: str,
        shard_count: int,
        visibility: Visibility | None,
        history: Sequence[PastVisibility] = (),
    ) -> None:
        self._scope = ("watch position", secret, calling_site, shard_count)
        self._shard_count = shard_count
        self._history = history
        self._visibilities = [*(each.visibility for each in history), visibility]
        self._rescan = struct.Struct(f"<{1 + shard_count}Q")

    def encode_position(self, position: Position) -> bytes:
        nonce = secrets.token_bytes(_NONCE_BYTES)
        content = b"".join(_CURSOR.pack(*msgspec.structs.astuple(cursor)) for cursor in position.cursors)
        if position.known_revision and not all(cursor.is_complete for cursor in position.cursors):
            content += self._rescan.pack(position.known_revision, *position.known_row_counts)
        return nonce + self._create_cipher(len(self._history)).encrypt(nonce, content, None)

    def decode_position(self, encoded: bytes) -> Position | None:
        """A position of an earlier period starts a rescan. Return None for any other."""
        for period in reversed(range(len(self._visibilities) if encoded else 0)):
            with suppress(InvalidTag, ValueError):
                content = self._create_cipher(period).decrypt(
                    encoded[:_NONCE_BYTES], encoded[_NONCE_BYTES:], None
                )
                return self._parse_content(content, period)
        return None

    def list_known_visibilities(self, position: Position) -> tuple[Visibility, ...]:
        revisions = [each.end_revision for each in self._history]
        if position.known_revision not in revisions:
            return ()
        known = {each.visibility: None for each in self._history[revisions.index(position.known_revision) :]}
        return tuple(known) if len(known) <= MAX_KNOWN_VISIBILITIES else ()

    def _parse_content(self, content: bytes, period: int) -> Position:
        size = self._shard_count * _CURSOR.size
        position = Position([ShardCursor(*values) for values in _CURSOR.iter_unpack(content[:size])])
        if content[size:]:
            revision, *row_counts = self._rescan.unpack(content[size:])
            position = Position(position.cursors, revision, row_counts)
        if period == len(self._history):
            return position
        return Position(
            [ShardCursor(cursor.generation) for cursor in position.cursors],
            position.known_revision or self._history[period].end_revision,
            position.known_row_counts or [cursor.start_row for cursor in position.cursors],
            is_outdated=True,
        )

    def _create_cipher(self, period: int) -> AESGCM:
        start = [self._history[period - 1].end_revision] if period else []
        scope = (*self._scope, self._visibilities[period], *start)
        return AESGCM(hashlib.sha256(msgspec.msgpack.encode(scope, order="deterministic")).digest())
