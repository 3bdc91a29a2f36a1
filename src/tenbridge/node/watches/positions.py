"""A watcher's position in all shards of this site. It is encrypted, and its size is constant."""

import hashlib
import secrets
import struct
from collections.abc import Sequence

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from tenbridge.protocol.watches import ShardCursor, Visibility

_CURSOR = struct.Struct("<5Q")
_NONCE_BYTES = 12


class PositionCodec:
    """A position is valid for one member, shard count and visibility. Any other starts at the first row,
    so that the documents which a changed policy reveals are scanned too.
    """

    def __init__(
        self, secret: str, calling_site: str, shard_count: int, visibility: Visibility | None
    ) -> None:
        scope = ("watch position", secret, calling_site, shard_count, visibility)
        self._cipher = AESGCM(hashlib.sha256(msgspec.msgpack.encode(scope, order="deterministic")).digest())

    def encode_position(self, cursors: Sequence[ShardCursor]) -> bytes:
        nonce = secrets.token_bytes(_NONCE_BYTES)
        content = b"".join(_CURSOR.pack(*msgspec.structs.astuple(cursor)) for cursor in cursors)
        return nonce + self._cipher.encrypt(nonce, content, None)

    def decode_position(self, position: bytes) -> list[ShardCursor] | None:
        try:
            content = self._cipher.decrypt(position[:_NONCE_BYTES], position[_NONCE_BYTES:], None)
        except (InvalidTag, ValueError):
            return None
        return [ShardCursor(*values) for values in _CURSOR.iter_unpack(content)]
