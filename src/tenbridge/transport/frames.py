"""The wire format: a fixed header followed by a MessagePack body."""

import struct
from typing import Any

import msgspec

from tenbridge._native import framing
from tenbridge.errors import IncompatiblePeerError, TenbridgeError, restore_error
from tenbridge.protocol.feature_levels import FIRST_LEVEL, SUPPORTED_LEVEL

# The wire versions by ALPN name. A server selects its first that the client offers, so the newest is first.
# Feature level 1 has version 4. Releases that are more than one level apart have no common version.
WIRE_VERSIONS = {
    f"tenbridge/{level + 3}": level + 3 for level in (SUPPORTED_LEVEL, max(SUPPORTED_LEVEL - 1, FIRST_LEVEL))
}

# Body length, kind, method code, call id, timeout in seconds, clock. A request carries the sender's clock.
# A reply carries that clock plus the service time, from which the caller derives the network round trip.
# `_native/framing_source/framing.h` has the same layout.
HEADER = struct.Struct("<IBIIfd")
# PROGRESS has no body, and says that the server is working on an open call.
REQUEST, NOTIFICATION, CANCEL, REPLY, ERROR, PROGRESS = range(6)

FrameParser = framing.FrameParser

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
