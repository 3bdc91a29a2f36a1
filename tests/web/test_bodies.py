"""Compression, `Expect`, HEAD and the write budget on a real TLS listener."""

import gzip
import json
import os
import tracemalloc
import zlib

import pytest

from tenbridge.errors import InvalidRequestError, LimitExceededError
from tenbridge.gateway.writes import bodies
from tenbridge.web.json import decode_json
from tests.support.async_waiting import wait_until
from tests.web.support import MAX_ECHO_BYTES, format_request, run_on_uvloop, start_server

CONTENT = b"".join(b'{"id": "%d"}\n' % index for index in range(50))
COMPRESSED = gzip.compress(CONTENT)


def encode_chunks(body):
    return b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body)


@pytest.mark.parametrize(
    ("encoding", "compress"), [("gzip", gzip.compress), ("X-Gzip", gzip.compress), ("deflate", zlib.compress)]
)
@run_on_uvloop
async def test_compressed_body_cut_at_any_byte_is_refused(tmp_path, encoding, compress):
    member = compress(CONTENT)
    async with start_server(tmp_path) as state:
        client = await state.open_client()
        for size in range(2 * len(member) + 1):
            response = await client.send_request(
                "POST", "/write", (member * 2)[:size], Content_Encoding=encoding
            )
            if size in (len(member), 2 * len(member)):
                assert response.body == CONTENT * (size // len(member))
            else:
                assert response.status == 400
                assert "truncated" in response.problem["detail"]


@pytest.mark.parametrize(
    ("encoding", "body", "expected_status"),
    [
        ("gzip", COMPRESSED[:-8] + bytes(4) + COMPRESSED[-4:], 400),
        ("gzip", COMPRESSED + CONTENT, 400),
        ("gzip", CONTENT, 400),
        ("gzip", gzip.compress(bytes(MAX_ECHO_BYTES + 1)), 413),
        ("br", CONTENT, 415),
        ("zstd", CONTENT, 415),
        ("gzip, gzip", gzip.compress(COMPRESSED), 415),
    ],
    ids=["checksum", "trailing bytes", "uncompressed", "too large", "br", "zstd", "nested"],
)
@run_on_uvloop
async def test_undecodable_body_gets_a_problem_and_keeps_the_connection(
    tmp_path, encoding, body, expected_status
):
    async with start_server(tmp_path) as state:
        client = await state.open_client()
        response = await client.send_request("POST", "/echo", body, Content_Encoding=encoding)
        assert response.problem["status"] == expected_status
        body = bytes(MAX_ECHO_BYTES)
        assert (
            await client.send_request("POST", "/echo", gzip.compress(body), Content_Encoding="gzip")
        ).body == body


@run_on_uvloop
async def test_continue_follows_authentication_and_the_size_check(tmp_path):
    async with start_server(tmp_path) as state:
        for headers, expected_status in (
            ({"Content_Length": 4, "Authorization": None}, 401),
            ({"Content_Length": MAX_ECHO_BYTES + 1}, 413),
            ({"Content_Length": 4, "Content_Encoding": "br"}, 415),
            ({"Content_Length": 4}, 100),
        ):
            client = await state.open_client()
            response = await client.send_request("POST", "/echo", Expect="100-Continue", **headers)
            assert response.status == expected_status
            assert ("Connection: close" in response.headers) == (expected_status != 100)
        client.writer.write(b"body")
        assert (await client.read_response()).body == b"body"


@run_on_uvloop
async def test_head_returns_the_headers_of_get(tmp_path):
    async with start_server(tmp_path) as state:
        client = await state.open_client()
        for path in ("/livez", "/large", "/openapi.json"):
            head, get = await client.send_request("HEAD", path), await client.send_request("GET", path)
            assert head.status == 200
            assert f"Content-Length: {len(get.body)}\r\n" in head.headers
        assert (await client.send_request("HEAD", "/echo")).status == 405


@run_on_uvloop
async def test_only_large_bodies_use_the_large_budget(tmp_path, monkeypatch):
    monkeypatch.setattr(bodies, "MAX_WAIT_S", 0.01)
    large_body = os.urandom(1024) * 2048

    async def get_statuses(body):
        responses = [
            await (await state.open_client()).send_request("POST", "/write", data, **headers)
            for data, headers in (
                (encode_chunks(body), {"Transfer_Encoding": "chunked"}),
                (gzip.compress(body), {"Content_Encoding": "gzip"}),
            )
        ]
        assert all(response.problem or response.body == body for response in responses)
        return [response.status for response in responses]

    async def open_uploads(**headers):
        expected_count = state.started_count + 4
        for _ in range(4):
            await state.open_client(format_request("POST", "/write", **headers))
        await wait_until(lambda: state.started_count == expected_count)

    async with start_server(tmp_path) as state:
        await open_uploads(Transfer_Encoding="chunked")
        assert await get_statuses(CONTENT) == await get_statuses(large_body) == [200, 200]
        await open_uploads(Content_Length=bodies.LARGE_BUDGET_BYTES // 4)
        assert await get_statuses(CONTENT) == [200, 200]
        assert await get_statuses(large_body) == [429, 429]


@pytest.mark.parametrize("value", [1, "", ",[{", '",', "\\", '\\",'])
def test_value_limit_counts_members_and_ignores_the_content_of_strings(value):
    def encode_bodies(count):
        return [json.dumps(each).encode() for each in ([value] * count, dict.fromkeys(range(count), value))]

    for body in encode_bodies(10):
        assert decode_json(body, object, 10) == json.loads(body)
    for body in encode_bodies(11) + encode_bodies(100):
        with pytest.raises(LimitExceededError, match="10 JSON values"):
            decode_json(body, object, 10)


def test_large_invalid_body_is_not_decoded_for_its_error_message():
    body = b'{"ids": [' + b"[]," * 500_000 + b"[]]}"
    tracemalloc.start()
    try:
        with pytest.raises(InvalidRequestError, match="Expected `str`, got `array`"):
            decode_json(body, dict[str, list[str]])
        assert tracemalloc.get_traced_memory()[1] < len(body)
    finally:
        tracemalloc.stop()
