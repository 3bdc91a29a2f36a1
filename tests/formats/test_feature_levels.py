"""A message of a later feature level is refused whole, and any other keeps its encoding."""

from typing import Annotated

import msgspec
import pytest
from msgspec import Struct

from tenbridge.errors import FeatureLevelError
from tenbridge.fanout.state import classify_error
from tenbridge.protocol import feature_levels
from tenbridge.protocol.feature_levels import (
    SUPPORTED_LEVEL,
    MessageDecoder,
    compute_required_level,
    encode_gated_message,
    gate_field,
)
from tests.formats.schema import get_message_types, list_roots

NEXT_LEVEL = SUPPORTED_LEVEL + 1


class Options(Struct, array_like=True, tag=4):
    exact: bool
    limit: Annotated[int, gate_field(NEXT_LEVEL)] = 0


class Move(Struct, tag=1):
    since_level = NEXT_LEVEL


class Request(Struct):
    options: dict[str, list[Options]] = {}
    action: Move | None = None
    figure: Annotated[int, gate_field(NEXT_LEVEL, is_ignorable=True)] = 0


NEWER_REQUEST = Request({"a": [Options(True), Options(False, 5)]})


@pytest.mark.parametrize(
    ("message", "expected_level"),
    [
        (Request({"a": [Options(True)]}, figure=7), 1),
        (NEWER_REQUEST, NEXT_LEVEL),
        (Request(action=Move()), NEXT_LEVEL),
        ((3, [NEWER_REQUEST]), NEXT_LEVEL),
    ],
)
def test_level_is_that_of_the_newest_feature_in_use(message, expected_level):
    assert compute_required_level(message) == expected_level


def test_unused_field_is_not_sent():
    body = encode_gated_message(Request({"a": [Options(True)]}))
    assert msgspec.msgpack.decode(body) == {"options": {"a": [[4, True]]}, "action": None, "figure": 0}


@pytest.mark.parametrize("method", list_roots()[0], ids=lambda method: method.name)
def test_every_method_refuses_a_newer_request_and_reply(method):
    body = encode_gated_message(NEWER_REQUEST)
    decoders = (method.decode_request, method.decode_reply)
    for decode, message_type in zip(decoders, get_message_types(method), strict=True):
        if message_type is msgspec.Raw:
            # A forwarded reply keeps its level for the process that decodes it.
            assert bytes(decode(body)) == body
            continue
        with pytest.raises(FeatureLevelError) as failure:
            decode(body)
        assert classify_error(failure.value) == "incompatible"


def test_release_of_that_level_decodes_the_message(monkeypatch):
    monkeypatch.setattr(feature_levels, "SUPPORTED_LEVEL", NEXT_LEVEL)
    assert MessageDecoder(Request).decode(encode_gated_message(NEWER_REQUEST)) == NEWER_REQUEST
