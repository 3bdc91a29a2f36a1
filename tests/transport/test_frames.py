import pytest
from hypothesis import given
from hypothesis import strategies as st

from tenbridge.errors import CorruptionError, NotLeaderError
from tenbridge.limits import MAX_FRAME_BYTES
from tenbridge.transport.frames import HEADER, REQUEST, FrameParser, decode_error, encode_error


@given(st.lists(st.binary(max_size=100), max_size=10), st.lists(st.integers(1, 80), min_size=1))
def test_frames_survive_any_segmentation(bodies, chunk_sizes):
    stream = b"".join(HEADER.pack(len(body), REQUEST, 7, 1, 1, 0) + body for body in bodies)
    received = []
    parser = FrameParser(lambda *frame: received.append(frame[-1]))
    for size in [*chunk_sizes, len(stream)]:
        parser.feed_bytes(stream[:size])
        stream = stream[size:]
    assert received == bodies


def test_oversized_frame_is_refused_before_its_body_arrives():
    with pytest.raises(CorruptionError, match=str(MAX_FRAME_BYTES)):
        FrameParser(print).feed_bytes(HEADER.pack(MAX_FRAME_BYTES + 1, REQUEST, 7, 1, 1, 0))


def test_error_keeps_its_class_and_fields():
    error = decode_error(encode_error(NotLeaderError("detail", leader="node-1")))
    assert (type(error), error.detail, error.fields) == (NotLeaderError, "detail", {"leader": "node-1"})
