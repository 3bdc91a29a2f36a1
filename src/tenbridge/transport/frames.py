"""The wire format: a fixed header followed by a MessagePack body."""

import struct
from collections.abc import Callable
from typing import Any

import msgspec

from tenbridge.errors import CorruptionError, IncompatiblePeerError, TenbridgeError, restore_error
from tenbridge.limits import MAX_FRAME_BYTES
from tenbridge.protocol.feature_levels import FIRST_LEVEL, SUPPORTED_LEVEL

# The wire versions by ALPN name. A server selects its first that the client offers, so the newest is first.
# Feature level 1 has version 4. Releases that are more than one level apart have no common version.
WIRE_VERSIONS = {
    f"tenbridge/{level + 3}": level + 3 for level in (SUPPORTED_LEVEL, max(SUPPORTED_LEVEL - 1, FIRST_LEVEL))
}

# Body length, kind, method code, call id, timeout in seconds, clock. A request carries the sender's clock.
# A reply carries that clock plus the service time, from which the caller derives the network round trip.
HEADER = struct.Struct("<IBIIfd")
# PROGRESS has no body, and says that the server is working on an open call.
REQUEST, NOTIFICATION, CANCEL, REPLY, ERROR, PROGRESS = range(6)

FrameHandler = Callable[[int, int, int, float, float, bytes], None]

_decode_error = msgspec.msgpack.Decoder(tuple[str, str, dict[str, Any]]).decode


def get_wire_version(selected_protocol: str | None) -> int:
    """`selected_protocol` is the result of ALPN."""
    if selected_protocol not in WIRE_VERSIONS:
        raise IncompatiblePeerError(f"the other end's release speaks none of protocols={list(WIRE_VERSIONS)}")
    return WIRE_VERSIONS[selected_protocol]


def encode_error(error: TenbridgeError) -> bytes:
    return msgspec.msgpack.encode((error.code, error.detail, error.fields))


def decode_error(body: bytes) -> TenbridgeError:
    return restore_error(*_decode_error(body))


class FrameParser:
    """Calls `handle_frame(kind, method_code, call_id, timeout_s, clock, body)` for each complete frame."""

    __slots__ = ("_handle_frame", "_missing_bytes", "_parts")

    def __init__(self, handle_frame: FrameHandler) -> None:
        self._handle_frame = handle_frame
        self._parts: list[bytes] = []
        self._missing_bytes = 0

    def feed_bytes(self, data: bytes) -> None:
        if self._parts:
            self._parts.append(data)
            self._missing_bytes -= len(data)
            if self._missing_bytes > 0:
                return
            data = b"".join(self._parts)
            self._parts = []
        offset, size = 0, len(data)
        while offset < size:
            end = start = offset + HEADER.size
            if start <= size:
                length, kind, method_code, call_id, timeout_s, clock = HEADER.unpack_from(data, offset)
                if length > MAX_FRAME_BYTES:
                    raise CorruptionError(f"frame length={length} exceeds the limit of {MAX_FRAME_BYTES}")
                end += length
            if end > size:
                self._parts.append(data[offset:])
                self._missing_bytes = end - size
                return
            self._handle_frame(kind, method_code, call_id, timeout_s, clock, data[start:end])
            offset = end
