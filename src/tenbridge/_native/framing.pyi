from collections.abc import Callable
from typing import Any

RECORD_BYTES: int
WRITE_PIECE_BYTES: int

class FrameParser:
    """Calls `handle_frame(kind, method_code, call_id, timeout_s, clock, body)` for each complete frame."""

    def __init__(self, handle_frame: Callable[[int, int, int, float, float, bytes], object]) -> None: ...
    def feed_bytes(self, data: bytes) -> None:
        """Raises CorruptionError at the header of a frame that exceeds `MAX_FRAME_BYTES`."""

class Flusher:
    """Queued frames leave at the end of the event-loop turn, or on leaving a `with` block."""

    def __enter__(self) -> None: ...
    def __exit__(self, *_: object) -> None: ...
    def run_writers(self) -> None:
        """Write the queued frames now, in the order in which their streams got their first."""

class FrameStream:
    """The frames of one TLS session, in both directions. A subclass defines these methods:

    - `continue_handshake()` runs for each read until it sets `is_open`.
    - `handle_frame`, as for `FrameParser`.
    - `finish_reading()` runs after the frames of one read, if `unhandled_frames` is not empty.
    - `handle_read_error(error)` gets an exception of decryption or `handle_frame`, which ends the read.
    - `close()` runs after a close_notify alert and after a failed write, and must clear `is_open`.

    Frames that are flushed while the stream is not open are dropped.
    """

    is_open: bool
    unhandled_frames: list[Any]

    def __init__(self, flusher: Flusher) -> None: ...
    def attach_session(self, session: object, write_records: Callable[[bytes], object]) -> None:
        """`session` is a `TlsSession`. Call this once, before `data_received`."""
    def data_received(self, data: bytes) -> None: ...
    def send_frame(self, header: bytes, body: bytes) -> None: ...
