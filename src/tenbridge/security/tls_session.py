"""TLS on memory buffers, for a protocol that runs over a plain TCP transport.

The event loop's own TLS layer costs half as much again per exchange (journal/transport-cost.md).
"""

import ssl
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from tenbridge._native import framing

RECORD_BYTES, WRITE_PIECE_BYTES = framing.RECORD_BYTES, framing.WRITE_PIECE_BYTES


class TlsSession:
    """One end of a connection. Its owner passes received bytes to `store_bytes`.

    `is_ended` says whether the other end has closed the session, or the session has failed with `error`.
    A `FrameStream` replaces `decrypt_bytes` and `encrypt_bytes`, and sets neither attribute.
    """

    def __init__(
        self,
        context: ssl.SSLContext,
        write_records: Callable[[bytes], None],
        *,
        server_side: bool,
        server_hostname: str | None = None,
    ) -> None:
        self.incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.ssl_object = context.wrap_bio(self.incoming, self._outgoing, server_side, server_hostname)
        self.read_plaintext: Callable[[int], bytes] = self.ssl_object.read
        self.write_plaintext: Callable[[Any], int] = self.ssl_object.write
        self.store_bytes: Callable[[bytes | memoryview], object] = self.incoming.write
        self.take_records = self._outgoing.read
        self.is_ended = False
        self.error: ssl.SSLError | None = None
        self._write_records = write_records

    def continue_handshake(self) -> bool:
        """Return whether the handshake is complete. Raises `ssl.SSLError` if it has failed."""
        try:
            self.ssl_object.do_handshake()
        except ssl.SSLWantReadError:
            return False
        finally:
            # Also after a failure: the alert tells the other end why.
            if self._outgoing.pending:
                self._write_records(self._outgoing.read())
        return True

    def send_close_notify(self) -> None:
        # `unwrap` raises while the other end's alert has yet to arrive.
        with suppress(ssl.SSLError):
            self.ssl_object.unwrap()
        self._write_records(self._outgoing.read())

    def decrypt_bytes(self, expected_bytes: int = RECORD_BYTES) -> bytes:
        """Return the plaintext of all complete records, up to the end or the failure of the session."""
        parts: list[bytes] = []
        # OpenSSL allocates the requested size, and most messages are much smaller than a full record.
        size = expected_bytes if 0 < expected_bytes < RECORD_BYTES else RECORD_BYTES
        has_unread_plaintext = False
        try:
            while has_unread_plaintext or self.incoming.pending:
                if not (part := self.read_plaintext(size)):
                    self.is_ended = True
                    break
                if not parts and len(part) < size and not self.incoming.pending:
                    return part
                parts.append(part)
                has_unread_plaintext = len(part) == size < RECORD_BYTES
                size = RECORD_BYTES
        except ssl.SSLWantReadError:
            pass  # No complete record remains.
        except ssl.SSLError as error:
            self.is_ended, self.error = True, error
        return b"".join(parts)

    def encrypt_bytes(self, plaintext: "bytes | bytearray | memoryview[Any]") -> bytes:
        """Return the records that remain to be written. Those of a large `plaintext` are written at once."""
        if len(plaintext) <= WRITE_PIECE_BYTES:
            self.write_plaintext(plaintext)
            return self._outgoing.read()
        for offset in range(0, len(plaintext), WRITE_PIECE_BYTES):
            self.write_plaintext(plaintext[offset : offset + WRITE_PIECE_BYTES])
            self._write_records(self._outgoing.read())
        return b""
