"""The containers of a hit's metadata are not created on the gateway's event loop."""

import sys

import msgspec
import pytest

from tenbridge.gateway.search.responses import _decode_metadata
from tenbridge.storage.cases import get_case_id

METADATA = msgspec.json.encode({"entries": [{"n": index, "r": ["é"]} for index in range(800)], "case_id": 7})


def test_large_metadata_reaches_the_response_without_becoming_objects():
    block_count = sys.getallocatedblocks()
    values = [_decode_metadata(METADATA) for _ in range(100)]
    assert sys.getallocatedblocks() - block_count < 10_000
    assert msgspec.json.encode(values[0]) == METADATA
    assert get_case_id(METADATA) == "7"


@pytest.mark.parametrize(
    "metadata", [METADATA + b',"text":"x"', b"[%b]" % METADATA, METADATA.replace("é".encode(), b"\xff")]
)
def test_large_metadata_of_another_site_must_be_one_object(metadata):
    with pytest.raises(ValueError):
        _decode_metadata(metadata)
