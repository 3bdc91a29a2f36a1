"""The messages between a `ProcessEncoder` and its child: an 8-byte length, then MessagePack.

The child sends `Attributes` or `Failure` once on its first socket, and then one `Reply` for each `Request`.
"""

import socket
import struct
import time
from collections.abc import Iterable

import msgspec
import numpy as np
from numpy.typing import NDArray

_LENGTH = struct.Struct("<Q")


class Message(msgspec.Struct, frozen=True, tag=True):
    pass


class EncodeQueries(Message, frozen=True):
    texts: list[bytes]


class EncodeDocuments(Message, frozen=True):
    texts: list[bytes]


class ComputeFeatures(Message, frozen=True):
    texts: list[bytes]


class GetParameters(Message, frozen=True):
    pass


class Train(Message, frozen=True):
    """The pairs from `positive_count` on are negative."""

    queries: list[bytes]
    documents: list[bytes]
    seed: int
    positive_count: int


class ComputeStep(Message, frozen=True):
    mean_update: bytes
    contributor_count: int


class CountStatistics(Message, frozen=True):
    texts: list[bytes]


class Serialize(Message, frozen=True):
    parameters: bytes | None
    statistics: bytes | None


class Attributes(Message, frozen=True):
    dimension: int
    configuration: dict[str, str]
    statistics_size: int


class Result(Message, frozen=True):
    """`content` is the method's result: a model file, or the elements of an array."""

    content: bytearray


class Failure(Message, frozen=True):
    description: str


Request = (
    EncodeQueries
    | EncodeDocuments
    | ComputeFeatures
    | GetParameters
    | Train
    | ComputeStep
    | CountStatistics
    | Serialize
)
Reply = Result | Failure


def pack_texts(texts: Iterable[str]) -> list[bytes]:
    """A MessagePack string cannot hold a lone surrogate, which encoders accept."""
    return [text.encode(errors="surrogatepass") for text in texts]


def unpack_texts(texts: Iterable[bytes]) -> list[str]:
    return [text.decode(errors="surrogatepass") for text in texts]


def pack_array(array: NDArray[np.generic], dtype: type[np.generic]) -> bytes:
    return np.asarray(array, dtype).tobytes()


def send_message(connection: socket.socket, message: Message, deadline: float | None = None) -> None:
    """Raise TimeoutError at `deadline`, a time of `time.monotonic`. The socket is then unusable."""
    body = msgspec.msgpack.encode(message)
    _apply_deadline(connection, deadline)
    connection.sendall(_LENGTH.pack(len(body)) + body, socket.MSG_NOSIGNAL)


def receive_frame(connection: socket.socket, deadline: float | None = None) -> bytearray:
    """Return one message's body. Raise EOFError if the peer has closed, and TimeoutError at `deadline`."""
    (length,) = _LENGTH.unpack(_receive_bytes(connection, _LENGTH.size, deadline))
    return _receive_bytes(connection, length, deadline)


def _receive_bytes(connection: socket.socket, size: int, deadline: float | None) -> bytearray:
    content = bytearray(size)
    remainder = memoryview(content)
    while remainder:
        _apply_deadline(connection, deadline)
        if not (received_size := connection.recv_into(remainder)):
            raise EOFError(f"the socket closed with {len(remainder)} of size={size} bytes outstanding")
        remainder = remainder[received_size:]
    return content


def _apply_deadline(connection: socket.socket, deadline: float | None) -> None:
    if deadline is not None:
        # A timeout of zero would raise BlockingIOError instead of TimeoutError.
        connection.settimeout(max(deadline - time.monotonic(), 1e-3))
