"""Seeded mutation fuzzing of the frame parser, of every message decoder, and of a test node's handlers."""

import asyncio
import contextlib
import random
from datetime import UTC, datetime

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import inspect

from tenbridge.errors import CorruptionError, FeatureLevelError, TenbridgeError
from tenbridge.protocol.audit_copies import FILE_ID_PATTERN
from tenbridge.protocol.method import Caller
from tenbridge.protocol.search import SEARCH_SITE, QueryBatch, SearchOptions, SiteRequest
from tenbridge.replication.messages import Message, decode_messages
from tenbridge.storage.commands import decode_command
from tenbridge.transport.frames import HEADER, FrameParser, decode_error
from tests.security.support import list_methods, open_network
from tests.support import wait_until

MUTATIONS_PER_DECODER = 1_500
MUTATIONS_PER_HANDLER = 1_500
# The transport turns exactly these into an error reply.
DECODING_ERRORS = (ValueError, RecursionError, FeatureLevelError)

DECODERS = {
    **{f"{name}-request": method.decode_request for name, method in list_methods().items()},
    **{f"{name}-reply": method.decode_reply for name, method in list_methods().items()},
    "replication": decode_messages,
    "command": decode_command,
}


def create_value(generator, info):
    """Return a random value of the type that `info` describes, ignoring its constraints."""

    def create_items(item_type):
        return [create_value(generator, item_type) for _ in range(generator.randrange(3))]

    match info:
        case inspect.StructType():
            return info.cls(**{each.name: create_value(generator, each.type) for each in info.fields})
        case inspect.NamedTupleType():
            return [create_value(generator, each.type) for each in info.fields]
        case inspect.TupleType():
            return tuple(create_value(generator, each) for each in info.item_types)
        case inspect.CollectionType():
            return create_items(info.item_type)
        case inspect.DictType():
            return {key: create_value(generator, info.value_type) for key in create_items(info.key_type)}
        case inspect.UnionType():
            return create_value(generator, generator.choice(info.types))
        case inspect.Metadata():
            return create_value(generator, info.type)
        case inspect.EnumType():
            return generator.choice(list(info.cls))
        case inspect.LiteralType():
            return generator.choice(info.values)
        case inspect.StrType() if FILE_ID_PATTERN in (info.pattern or ""):
            return generator.choice([f"{0:016}-{0:016}", "../file"])
    choices = {
        inspect.IntType: [0, 1, 2, 1, -1, 2**63 - 1],
        inspect.FloatType: [0.0, 1.5, float("nan"), float("inf")],
        inspect.StrType: ["", "site-00", "\u00e9\0" * 20],
        inspect.BytesType: [b"", generator.randbytes(32)],
        inspect.BoolType: [False, True],
        inspect.DateTimeType: [datetime(2030, 1, 1, tzinfo=UTC)],
    }
    return generator.choice(choices.get(type(info), [None]))


def create_message(generator, decode):
    message_type = list[Message] if decode is decode_messages else decode.__self__.type
    return msgspec.msgpack.encode(create_value(generator, inspect.type_info(message_type)))


def mutate_bytes(generator, content):
    mutated = bytearray(content)
    for _ in range(generator.randrange(4)):
        start = generator.randrange(len(mutated) + 1)
        insertions = [
            b"",
            generator.randbytes(1),
            b"\xdd\xff\xff\xff\xff",
            b"\xc6\x7f\xff\xff\xff",
            b"\x91" * 2_000,
        ]
        mutated[start : start + generator.randrange(3)] = generator.choices(insertions, [5, 20, 1, 1, 1])[0]
    return bytes(mutated)


@pytest.mark.parametrize("name", DECODERS)
def test_decoder_returns_a_message_or_a_decoding_error(name):
    generator, decode = random.Random(name), DECODERS[name]
    messages = [create_message(generator, decode) for _ in range(100)]
    accepted_count = 0
    for _ in range(MUTATIONS_PER_DECODER):
        with contextlib.suppress(*DECODING_ERRORS):
            decode(mutate_bytes(generator, generator.choice(messages)))
            accepted_count += 1
    assert 0 < accepted_count < MUTATIONS_PER_DECODER


@settings(derandomize=True)
@given(
    st.text(), st.dictionaries(st.sampled_from(["detail", "self", "code", "leader"]), st.none() | st.text())
)
def test_error_reply_may_have_any_code_and_fields(code, fields):
    error = decode_error(msgspec.msgpack.encode((code, "detail", fields)))
    assert isinstance(error, TenbridgeError)
    assert error.fields == fields


def parse_frames(chunks):
    frames = []
    parser = FrameParser(lambda *frame: frames.append(repr(frame)))
    try:
        for chunk in chunks:
            parser.feed_bytes(chunk)
    except CorruptionError:
        frames.append("corrupt")
    return frames


def test_mutated_stream_parses_alike_in_any_segmentation():
    generator = random.Random(1)
    corrupt_count = 0
    for _ in range(5_000):
        bodies = [generator.randbytes(generator.randrange(40)) for _ in range(4)]
        stream = b"".join(HEADER.pack(len(body), 0, 1, 2, 3, 4) + body for body in bodies)
        stream = mutate_bytes(generator, stream)
        size = generator.randrange(1, 60)
        frames = parse_frames([stream])
        assert parse_frames(stream[start : start + size] for start in range(0, len(stream), size)) == frames
        corrupt_count += "corrupt" in frames
    assert corrupt_count > 0


def test_node_keeps_serving_after_malformed_requests_of_another_member(start_cluster):
    cluster = start_cluster(sites=2, shards=1, settings={"encoder_buckets": 4096})
    cluster.create_client(role="loader").put_document("case-1", "canarydocument")
    model = cluster.create_coordinator_client().list_models().models[0]
    generator = random.Random(2)

    def create_body(method):
        if method is not SEARCH_SITE:
            return create_message(generator, method.decode_request)
        options = generator.choice(
            [SearchOptions(), create_value(generator, inspect.type_info(SearchOptions))]
        )
        batch = QueryBatch(model.version, model.sha256, bytes(512), [10], options)
        return msgspec.msgpack.encode(SiteRequest(batch, origins=generator.randbytes(30)))

    async def send_requests():
        results = asyncio.Queue()
        with open_network(cluster, "site-01-gateway-0") as network:
            for method in list_methods().values():
                for _ in range(MUTATIONS_PER_HANDLER if Caller.FOREIGN_GATEWAY in method.callers else 0):
                    body = mutate_bytes(generator, create_body(method))
                    network.get_peer("site-00-node-0").start_call(method, body, 5, results.put_nowait)
                    assert "canarydocument" not in repr(await asyncio.wait_for(results.get(), 30))

    asyncio.run(send_requests())
    assert (
        wait_until(lambda: cluster.create_client("site-01").search("canarydocument").hits)[0].id == "case-1"
    )
    assert "Traceback" not in cluster.read_log("site-00-node-0")
    assert not cluster.create_client(role="auditor").query_audit().problems
